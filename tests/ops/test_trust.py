"""Revocation and expiry, with real sidecars."""

import asyncio
import contextlib
import dataclasses
import errno
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest
import uvloop

import swarmfill
from swarmfill import checkpoint
from swarmfill.net import revocation
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.net.listener import Listener
from swarmfill.ops import revoking, trust, wire
from swarmfill.transfer import Server, pull
from tests.ops.runs import Run
from tests.ops.runs import run as run
from tests.ports import free_address
from tests.transfer.streams import wait_until

pytestmark = pytest.mark.timeout(120)


def train(worker):
    while True:
        worker.commit(np.ones(4))


def test_a_revoked_standby_raises_and_cannot_start_again(run):
    with run.found("a") as a, swarmfill.standby({}, id, run.config("thief", a)) as spare:
        run.revoke("thief", a)
        with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
            spare.wait()
        assert a.commit(np.ones(4)).used
    with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
        Credentials.load(run.keys["thief"])


def test_a_revoked_member_raises_in_commit(run):
    with run.found("a") as a, swarmfill.join({}, id, run.config("thief", a)) as thief:
        run.revoke("thief", a)
        with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
            train(thief)


@pytest.mark.parametrize(
    ("name", "missed"),
    [("oslo", "oslo/"), ("a1", "oslo/a1"), ("oslo --absent", ""), ("os", "anybody"), ("b", "")],
)
def test_a_bare_name_does_not_pass_for_a_labs_or_its_workers(run, tmp_path, name, missed):
    for each in "oslo/a1", "oslo/b":
        run.keys[each] = tmp_path / each.replace("/", "-")
        run.authority.issue(run.keys[each], each)
    with contextlib.ExitStack() as stack:
        a = stack.enter_context(run.found("oslo/a1"))
        for each in ("b", "oslo/b") if name == "b" else ():
            stack.enter_context(swarmfill.standby({}, id, run.config(each, a)))
            wait_until(lambda each=each: each in run.ask(a, wire.AskStatus(), wire.Status).standbys)
        result = run.revoke_as_operator(name, a)
        assert result.exit_code == bool(missed), result.output
        assert (f"does not shut out {missed}" in result.stderr) == bool(missed)
        assert run.revoked_at(a) == (name.split()[0],)


def test_a_bare_name_is_compared_with_the_standbys_that_other_members_feed(run, monkeypatch):
    async def spread(*_):
        return revoking.Outcome(known={"a", "oslo/s1"})

    monkeypatch.setattr(revoking, "spread", spread)
    with run.found("a") as a:
        result = run.revoke_as_operator("s1", a)
    assert result.exit_code == 1 and "does not shut out oslo/s1" in result.stderr


def test_a_revoked_standby_that_another_member_feeds_is_not_called_absent(run, monkeypatch):
    """The member that is asked learns of both standbys only as the revocation spreads."""

    async def ask(*given):
        answer = await wire.ask(*given)
        if isinstance(answer, wire.Shared):
            fed = ("s1", "127.0.0.1:1"), ("oslo/s1", "127.0.0.1:2")
            return msgspec.structs.replace(answer, learners=fed)
        return answer

    monkeypatch.setattr(revoking, "ask", ask)
    with run.found("a") as a:
        result = run.revoke_as_operator("s1", a)
    assert result.exit_code == 0, result.output


def test_the_only_member_answers_its_own_revocation_first(run):
    with run.found("a") as a:
        run.revoke("a", a)
        with pytest.raises(swarmfill.CredentialsError, match="a has been revoked"):
            train(a)


def test_a_refusal_that_the_run_has_not_signed_ends_nobody(run, tmp_path, monkeypatch):
    monkeypatch.setattr(trust, "_LOOK_EVERY_S", 0.01)
    ours, mistaken = (Credentials.load(run.keys[name]) for name in "ab")
    mistaken.revocations.add([Authority.create(tmp_path / "other").revoke("a")])

    async def main():
        with contextlib.closing(Listener("127.0.0.1:0", mistaken)) as listener:
            listener.handle(Service.STATUS, None)
            listener.start()
            revoker = trust.Revoker(ours, tuple)
            assert not await revoker.compare(f"127.0.0.1:{listener.port}")
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(revoker.run([]), 0.5)

    uvloop.run(main())
    assert not ours.revocations.entries


def test_a_newcomer_teaches_a_run_what_it_has_forgotten(run):
    Credentials.load(run.keys["b"]).revocations.adopt([run.authority.revoke("thief")])
    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)):
        while not run.revoked_at(a):
            time.sleep(0.05)
        run.assert_thief_is_refused(a)


def test_an_exchange_leaves_every_survivor_with_every_revocation(run):
    operator = Credentials.load(run.keys["operator"])
    operator.revocations.adopt([run.authority.revoke("x")])
    with run.found("a") as a, run.found("b") as b:
        run.revoke("y", a)
        run.revoke("z", b)
        with run.found("c") as gone:
            pass
        assert asyncio.run(trust.exchange([a.address, gone.address, b.address], operator)) == 2
        assert run.revoked_at(a) == run.revoked_at(b) == ("x", "y", "z")


def test_an_expired_member_trains_on_and_an_expired_standby_follows(run):
    applied, ends_at_s = [], time.time() + 20
    for name in "member", "spare":
        run.keys[name] = run.keys["a"].with_name(name)
        run.authority.issue(run.keys[name], name, days=20 / 86400)
    with run.found("member") as member, contextlib.ExitStack() as stack:
        spare = swarmfill.standby({}, lambda x: applied.append(x.step), run.config("spare", member))
        stack.enter_context(spare)
        stack.enter_context(ThreadPoolExecutor()).submit(spare.wait)
        stack.callback(spare.interrupt)
        while time.time() < ends_at_s + 15:
            assert member.commit(np.ones(4)).used
            time.sleep(0.2)
        wait_until(lambda: member.step in applied)


def test_an_expired_member_that_loses_its_majority_keeps_its_state_until_it_is_renewed(run):
    run.keys["brief"] = folder = run.keys["a"].with_name("brief")
    with run.found("a") as a:
        run.authority.issue(folder, "brief", days=15 / 86400)
        expires_at_s = Credentials.load(folder).identity.expires_at_s
        with swarmfill.join({}, id, run.config("brief", a)) as brief:
            a._engine.sidecar._process.result().kill()
            time.sleep(expires_at_s + 15 - time.time())
            run.renew("brief")
            timer = Credentials.load(run.keys["timer"])
            wait_until(lambda: asyncio.run(trust.exchange([brief.address], timer)))
            assert checkpoint.pull(run.config("timer", brief), run.file)[0].step == brief.step


def test_a_run_that_has_expired_is_saved_once_its_certificate_is_renewed(run):
    run.keys["brief"] = folder = run.keys["a"].with_name("brief")
    run.authority.issue(folder, "brief", days=10 / 86400)
    expires_at_s = Credentials.load(folder).identity.expires_at_s
    with run.found("brief") as brief:
        wait_until(lambda: time.time() > expires_at_s + 1)
        with pytest.raises(swarmfill.CredentialsError):
            checkpoint.pull(run.config("timer", brief), run.file)
        run.renew("brief")
        timer = Credentials.load(run.keys["timer"])
        wait_until(lambda: asyncio.run(trust.exchange([brief.address], timer)))
        assert brief.commit(np.ones(4)).used
        assert checkpoint.pull(run.config("timer", brief), run.file)[0].step == brief.step


@pytest.mark.parametrize("other", [None, "b"])
def test_a_damaged_certificate_or_another_workers_is_not_taken_up(run, caplog, other):
    credentials = Credentials.load(run.keys["a"])
    before = credentials.identity, credentials.trust
    for name in ("worker.pem", "worker.key"):
        (run.keys["a"] / name).write_bytes((run.keys[other] / name).read_bytes() if other else b"?")
    credentials.renew(), credentials.renew()
    assert (credentials.identity, credentials.trust) == before
    assert caplog.text.count("is not used") == 1


def test_a_revocation_outlives_a_restore_on_a_machine_that_never_knew(run):
    with run.found("a") as a:
        run.revoke("thief", a)
        checkpoint.pull(run.config("timer", a), run.file)
    with run.found("b", restore=True) as b:
        run.assert_thief_is_refused(b)
    with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
        run.found("thief", restore=True)


@pytest.mark.parametrize("writable", [True, False])
def test_a_workers_own_save_carries_the_revocations(run, writable):
    with run.found("a") as a:
        if not writable:
            (run.keys["a"] / "revoked.json").mkdir()
        run.revoke("thief", a)
        a.commit(np.ones(4))
        saved = checkpoint.read(a.save(run.file), "read")[0]
    assert [each.name for each in saved.revocations] == ["thief"]


def test_another_runs_list_revokes_nobody_and_spoils_no_other_entry(run, tmp_path):
    other = Authority.create(tmp_path / "other")
    foreign = other.revoke("b"), other.revoke("thief")
    (run.keys["a"] / "revoked.json").write_bytes(msgspec.json.encode(foreign))
    with run.found("a") as a:
        assert run.revoked_at(a) == ()
        run.ask(a, wire.Share(b"", (*foreign, run.authority.revoke("thief"))), wire.Shared)
        assert run.revoked_at(a) == ("thief",)


def test_a_list_of_028297a_opens_whole():
    kept = revocation.Revocations(Path(__file__).parents[1] / "stored/core/028297a/trust/run.pem")
    assert [each.name for each in kept.entries] == ["thief"]


def test_revoke_succeeds_only_with_the_live_run_and_not_with_a_leftover(run):
    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)) as leftover:
        a._engine.sidecar._process.result().kill()
        wait_until(lambda: run.ask(leftover, wire.AskStatus(), wire.Status).group.stall_cause)
        alone = run.revoke_as_operator("x", leftover)
        assert (alone.exit_code, f"a, at {a.address}, has not" in alone.stdout) == (1, True)
        with run.found("c") as live:
            assert run.revoke_as_operator("thief", leftover, live).exit_code == 0
            run.assert_thief_is_refused(live)


def test_revoke_waits_for_a_member_that_cannot_be_dialled(run, monkeypatch):
    with run.found("a") as a:
        status = run.ask(a, wire.AskStatus(), wire.Status)
        replace, real, waits = msgspec.structs.replace, revoking.ask, []
        undialable = replace(
            status.group.members[0], name="b", address="127.0.0.1:1", undialable=True
        )
        status = replace(
            status, group=replace(status.group, members=(*status.group.members, undialable))
        )
        signed = revocation.Revocations(run.file.parent / "authority/run.pem")
        signed.add([run.authority.revoke("thief")])
        own, operator = (Credentials.load(run.keys[name]) for name in ("b", "operator"))

        async def ask(address, credentials, request, kind, *rest):
            if kind is wire.Shared:
                return await real(address, credentials, request, kind, *rest)
            waits.append(revoking.CONFIRM_S and await trust.Revoker(own, tuple).compare(address))
            return status

        monkeypatch.setattr(revoking, "ask", ask)
        with monkeypatch.context() as patch:
            patch.setattr(revoking, "CONFIRM_S", 0)
            outcome = asyncio.run(revoking.spread(signed, {a.address: status}, operator))
        assert (outcome.enforced, outcome.unconfirmed) == (False, {("b", undialable.address)})
        assert asyncio.run(revoking.spread(signed, {a.address: status}, operator)).enforced
        assert own.revocations.covers("thief")


def test_a_command_with_a_copy_of_a_members_key_does_not_confirm_for_it(run, monkeypatch):
    with run.found("a") as a:
        status = run.ask(a, wire.AskStatus(), wire.Status)
        replace, real = msgspec.structs.replace, revoking.ask
        undialable = replace(
            status.group.members[0], name="b", address="127.0.0.1:1", undialable=True
        )
        members = *status.group.members, undialable
        status = replace(status, group=replace(status.group, members=members))
        copy = Credentials.load(run.keys["b"])
        copy.revocations.add([run.authority.revoke("thief")])

        async def ask(address, credentials, request, kind, *rest):
            answer = await real(address, credentials, request, kind, *rest)
            return answer if kind is wire.Shared else status

        monkeypatch.setattr(revoking, "ask", ask)
        monkeypatch.setattr(revoking, "CONFIRM_S", 0)
        assert asyncio.run(trust.exchange([a.address], copy)) == 1  # As `pull` does.
        outcome = asyncio.run(revoking.spread(copy.revocations, {a.address: status}, copy))
        assert (outcome.enforced, outcome.unconfirmed) == (False, {("b", undialable.address)})


def test_a_renewal_whose_key_comes_later_is_taken_up(run, tmp_path):
    credentials = Credentials.load(run.keys["a"])
    run.authority.issue(new := tmp_path / "new", "a")
    for name in ("worker.pem", "worker.key"):
        shutil.copy(new / name, run.keys["a"])
        credentials.renew()
    assert credentials.identity == Credentials.load(new).identity


def test_public_files_can_be_read_by_the_service_under_a_strict_umask(run):
    former = os.umask(0o077)
    try:
        run.authority.issue(folder := run.file.parent / "new", "a")
        Credentials.load(folder).revocations.adopt([run.authority.revoke("thief")])
    finally:
        os.umask(former)
    modes = {each.name: each.stat().st_mode & 0o777 for each in folder.iterdir()}
    assert modes == dict.fromkeys(["run.pem", "worker.pem", "revoked.json"], 0o644) | {
        "worker.key": 0o600
    }


def test_a_neighbor_that_has_expired_is_no_fault_of_the_joiners(run):
    run.authority.issue(folder := run.keys["a"].with_name("brief"), "brief", days=8 / 86400)
    credentials = Credentials.load(folder)
    with Server(credentials, "127.0.0.1:0") as server:
        server.publish(3, {})
        wait_until(lambda: time.time() > credentials.identity.expires_at_s + 1)
        with pytest.raises(swarmfill.JoinRefused, match="has expired"):
            pull({}, run.keys["b"], [server.address], patience_s=1)


def test_nobody_is_told_to_found_beside_a_live_run_whose_certificates_have_expired(run, caplog):
    run.keys["brief"] = folder = run.keys["a"].with_name("brief")
    run.authority.issue(folder, "brief", days=15 / 86400)
    ends_at_s = Credentials.load(folder).identity.expires_at_s
    with ThreadPoolExecutor() as threads, run.found("brief") as worker:
        time.sleep(max(0, ends_at_s + 1 - time.time()))
        answer = threads.submit(swarmfill.should_found, run.config("b", worker))
        wait_until(lambda: answer.done() or "waits to found" in caplog.text)
        run.renew("brief")
        assert answer.result() is False


def test_going_back_to_an_earlier_file_keeps_a_later_revocation(run):
    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        run.revoke("thief", a)
        a.commit(np.ones(4))
        run.file = checkpoint.pull(run.config("timer", a), run.file)[1].kept
    with run.found("b", restore=True) as b:
        run.assert_thief_is_refused(b)


@pytest.mark.parametrize("bringer", ["a worker", "pull", "revoke"])
def test_a_lone_older_file_lacks_a_revocation_only_until_anybody_brings_it(run, bringer):
    """Nothing that its founder can read has changed, so only a later contact can tell it."""

    def readable():
        return {each: each.read_bytes() for each in (run.file, *run.keys["b"].iterdir())}

    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        before = readable()
        assert not run.revoke_as_operator("thief", a).exit_code
    assert readable() == before
    with contextlib.ExitStack() as stack:
        b = stack.enter_context(run.found("b", restore=True))
        thief = stack.enter_context(swarmfill.standby({}, id, run.config("thief", b)))
        if bringer == "a worker":
            stack.enter_context(swarmfill.standby({}, id, run.config("a", b)))
        elif bringer == "pull":
            checkpoint.pull(run.config("operator", b), run.file.with_name("later.safetensors"))
        else:
            assert not run.revoke_as_operator("thief", b).exit_code
        with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
            thief.wait()
        assert b.commit(np.ones(4)).used
        wait_until((run.keys["b"] / revocation.REVOKED_FILE).exists)
    # The steps that the revoked worker could have touched can be made again without it.
    assert run.file.read_bytes() == before[run.file]
    (run.keys["thief"] / revocation.REVOKED_FILE).unlink()
    with run.found("b", restore=True) as b:
        assert run.revoked_at(b) == ("thief",)
        run.assert_thief_is_refused(b)


@pytest.mark.parametrize("way", ["should_restore", "should_found", "by hand"])
def test_a_founder_first_takes_the_revocations_of_the_machines_that_wait(run, way):
    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        run.revoke("thief", a)
    at = {name: free_address() for name in "ab"}
    a, b = (dataclasses.replace(run.config(x, *at.values()), listen=at[x]) for x in "ab")
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(swarmfill.should_restore, a, run.file.with_name("none"))
        wait_until(lambda: run.waits(at["a"]))
        if way == "should_restore":
            assert swarmfill.should_restore(b, run.file)
        elif way == "should_found":
            assert swarmfill.should_found(b)
        with swarmfill.found({}, id, b, step=swarmfill.restore({}, run.file)) as founder:
            assert not waiting.result()
            run.assert_thief_is_refused(founder)


@pytest.mark.parametrize(("days", "closed"), [(1, False), (8, True), (400, False)])
def test_a_valid_worker_hangs_up_on_one_that_expired_a_week_ago(run, monkeypatch, days, closed):
    monkeypatch.setattr(trust, "_EXPIRY_LOOK_S", 0.001)
    run.authority.issue(folder := run.keys["a"].with_name("brief"), "brief", days=0.01)
    ours, then_s = Credentials.load(run.keys["a"]), time.time() + days * 86400

    async def main():
        with contextlib.closing(Listener("127.0.0.1:0", Credentials.load(folder))) as listener:
            listener.handle(Service.STATUS, lambda _: asyncio.sleep(60))
            listener.start()
            link = await connect(f"127.0.0.1:{listener.port}", Service.STATUS, ours)
            looks = []
            monkeypatch.setattr(time, "time", lambda: looks.append(None) or then_s)
            watching = asyncio.create_task(trust.watch_expiry(ours))
            while len(looks) < 10:
                await asyncio.sleep(0.001)
            watching.cancel()
            assert link.closed == closed
            link.close()

    uvloop.run(main())


def test_a_server_takes_up_a_renewal(run, tmp_path):
    credentials = Credentials.load(run.keys["a"])
    with Server(credentials, "127.0.0.1:0") as server:
        run.authority.issue(new := tmp_path / "new", "a")
        shutil.copytree(new, run.keys["a"], dirs_exist_ok=True)
        wait_until(lambda: credentials.identity == Credentials.load(new).identity)
        server.publish(3, {})
        assert pull({}, run.keys["b"], [server.address]).step == 3


def test_the_event_loop_never_reads_the_credentials_folder(run, monkeypatch):
    credentials, threads = Credentials.load(run.keys["a"]), []

    def look(*_):
        threads.append(threading.current_thread())

    monkeypatch.setattr(credentials, "renew", look)
    monkeypatch.setattr(credentials.revocations, "reread", look)

    async def main():
        with contextlib.closing(Listener("127.0.0.1:0", credentials)) as listener:
            listener.handle(Service.STATUS, lambda _: asyncio.sleep(60))
            listener.start()
            while len(threads) < 2:
                await asyncio.sleep(0.05)
            (await connect(f"127.0.0.1:{listener.port}", Service.STATUS, credentials)).close()

    asyncio.run(main())
    assert threading.current_thread() not in threads


@pytest.mark.parametrize("mode", [0o604, 0o660])
def test_a_key_that_others_can_use_is_refused(run, mode):
    for key in run.keys["a"] / "worker.key", run.file.parent / "authority/run.key":
        key.chmod(mode)
        with pytest.raises(swarmfill.CredentialsError, match="open to other users"):
            (Credentials if key.stem == "worker" else Authority).load(key.parent)


def test_a_pull_carries_revocations_from_the_last_file_into_a_run_that_lacks_them(run):
    with run.found("a") as a:
        run.revoke("thief", a)
        checkpoint.pull(run.config("timer", a), run.file)
    with run.found("b") as b:
        checkpoint.pull(run.config("c", b), run.file)
        run.assert_thief_is_refused(b)
    with run.found("operator", restore=True) as again:
        run.assert_thief_is_refused(again)


def test_a_restore_under_another_authority_revokes_nobody_there(run, tmp_path):
    with run.found("a") as a:
        run.revoke("thief", a)
        checkpoint.pull(run.config("timer", a), run.file)
    other = Run(tmp_path / "other")
    other.file = run.file
    with other.found("thief", restore=True) as namesake:
        assert other.revoked_at(namesake) == ()


def test_a_pull_takes_nothing_from_a_revoked_neighbor(run):
    with run.found("a") as a, run.found("thief") as thief:
        run.revoke("thief", a)
        for _ in range(3):
            thief.commit(np.ones(4))
        pulled, _ = checkpoint.pull(run.config("timer", thief, a), run.file)
    assert pulled.step == 0
    assert Credentials.load(run.keys["timer"]).revocations.covers("thief")


def test_a_list_that_the_authority_cannot_save_is_enforced_all_the_same(run, monkeypatch):
    def read_only(_):
        raise OSError(errno.EROFS, "Read-only file system")

    with run.found("a") as a:
        monkeypatch.setattr(revocation.Revocations, "save", read_only)
        done = run.revoke_as_operator("thief", a)
        assert (done.exit_code, run.revoked_at(a)) == (1, ("thief",))
        assert "Revoked thief" in done.stdout and "cert issue" in done.stderr


def test_a_member_names_a_revoked_standby_that_it_forgets_while_it_saves(tmp_path, monkeypatch):
    """The standby's links are closed first, and a slow disk outlasts the patience for it."""
    authority, fed = Authority.create(tmp_path / "run"), {"s1": "127.0.0.1:1"}
    authority.issue(tmp_path / "a", "a")
    monkeypatch.setattr(revocation.Revocations, "try_to_save", lambda _: fed.clear())
    revoker = trust.Revoker(Credentials.load(tmp_path / "a"), tuple, fed.items)
    shared = asyncio.run(revoker.answer(wire.Share(b"", (authority.revoke("s1"),))))
    assert not fed and "s1" in dict(shared.learners)


def test_a_standby_that_is_shut_out_before_its_feeder_is_asked_is_not_called_absent(
    run, tmp_path, monkeypatch
):
    """The operator asks a member that feeds neither standby, whose gossip outruns the command."""
    look, spread = revoking.look, revoking.spread

    async def looking_elsewhere(*given):
        seen = await look(*given)
        return {at: msgspec.structs.replace(each, standbys=()) for at, each in seen.items()}

    async def spreading_late(signed, seen, credentials):
        async def fed():
            shared = await wire.ask(a.address, credentials, notice, wire.Shared)
            return dict(shared.learners)

        notice = wire.Share(b"", tuple(signed.entries))
        while "b" in await fed():
            await asyncio.sleep(0.05)
        return await spread(signed, seen, credentials)

    run.keys["oslo/b"] = tmp_path / "oslo-b"
    run.authority.issue(run.keys["oslo/b"], "oslo/b")
    monkeypatch.setattr(revoking, "look", looking_elsewhere)
    monkeypatch.setattr(revoking, "spread", spreading_late)
    with run.found("a") as a, contextlib.ExitStack() as stack:
        for each in "b", "oslo/b":
            stack.enter_context(swarmfill.standby({}, id, run.config(each, a)))
            wait_until(lambda each=each: each in run.ask(a, wire.AskStatus(), wire.Status).standbys)
        result = run.revoke_as_operator("b", a)
    assert result.exit_code == 0, result.output
