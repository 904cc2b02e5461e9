"""A revoked name gets nothing from anybody, and `revoke` succeeds only if that is so."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

import swarmfill
from swarmfill.net import authority, revocation, signatures
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.ops import revoking, wire
from swarmfill.ops.lost import Lost
from swarmfill.transfer import Server, pull
from tests.cli.site import eventually
from tests.ops.runs import run as run
from tests.ports import free_address


def test_a_worker_refuses_the_revoked_from_the_moment_at_which_it_holds_the_state(run, tmp_path):
    with run.found("a") as a, contextlib.ExitStack() as stack:
        run.revoke("thief", a)
        thief = Credentials.load(run.keys["thief"])
        for name in "b", "c", "timer":
            spare = stack.enter_context(swarmfill.standby({}, id, run.config(name, a)))
            with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
                asyncio.run(wire.ask(spare.address, thief, wire.AskStatus(), wire.Status))


def test_a_server_takes_the_revocations_of_those_whom_it_pulls_from(run):
    first, second = (Credentials.load(run.keys[name]) for name in "ab")
    first.revocations.add([run.authority.revoke("thief")])
    with Server(first, "127.0.0.1:0") as source, Server(second, "127.0.0.1:0") as healed:
        source.publish(3, {})
        healed.publish(pull({}, second, [source.address]).step, {})
        with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
            pull({}, run.keys["thief"], [healed.address])


def test_a_standby_that_only_the_revoked_leader_knows_of_confirms_too(run):
    with (
        run.found("thief") as leader,
        swarmfill.standby({}, id, run.config("b", leader)) as spare,
        swarmfill.join({}, id, run.config("a", leader)) as a,
    ):
        eventually(lambda: run.ask(leader, wire.AskStatus(), wire.Status).standbys)
        signed = revocation.Revocations(run.file.parent / "authority/run.pem")
        signed.add([run.authority.revoke("thief")])
        operator = Credentials.load(run.keys["operator"])
        seen = asyncio.run(revoking.look([a.address], operator))
        outcome = asyncio.run(revoking.spread(signed, seen, operator))
        assert outcome.enforced and {"a", "b"} <= outcome.confirmed
        assert run.revoked_at(spare) == ("thief",)


def test_revoke_fails_and_names_a_standby_that_does_not_confirm(run, monkeypatch):
    ask = wire.ask

    async def losing(address, credentials, request, *rest):
        if address == spare.address:
            raise wire.NoAnswer("It is cut off.")
        answer = await ask(address, credentials, request, *rest)
        if isinstance(answer, wire.Shared):
            return msgspec.structs.replace(answer, holders=("a",))
        return answer

    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)) as spare:
        eventually(lambda: run.ask(a, wire.AskStatus(), wire.Status).standbys)
        monkeypatch.setattr(revoking, "CONFIRM_S", 0)
        for module in wire, revoking:
            monkeypatch.setattr(module, "ask", losing)
        done = run.revoke_as_operator("thief", a)
    assert done.exit_code == 1 and f"b, at {spare.address}, has not confirmed" in done.stdout


def test_revoke_fails_while_a_given_address_is_silent(run):
    with run.found("a") as a, socket.create_server(("127.0.0.1", 0)) as paused:
        address = f"127.0.0.1:{paused.getsockname()[1]}"
        done = run.revoke_as_operator(f"thief {address}", a)
        assert run.revoked_at(a) == ("thief",)
    assert done.exit_code == 1 and f"worker at {address} would still accept" in done.stderr


@contextlib.contextmanager
def paused(worker):
    os.kill(pid := worker._engine.sidecar._process.result().pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_revoke_names_a_paused_standby_that_the_group_has_forgotten(run):
    def learners():
        return run.ask(a, wire.AskStatus(), wire.Status).group.learners

    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)) as spare:
        eventually(learners)
        with paused(spare):
            eventually(lambda: not learners())
            done = run.revoke_as_operator("thief", a)
        assert f"b, last at {spare.address}, was lost earlier and is silent." in done.stdout
        eventually(lambda: run.revoked_at(spare) == ("thief",))


def test_a_standby_that_is_lost_with_its_feeder_is_remembered_by_its_address():
    lost, feeder = Lost(), SimpleNamespace(name="a", address="a:1")
    lost.note(SimpleNamespace(members=[feeder], learners=()), ["spare:1", "other:1"])
    lost.note(SimpleNamespace(members=(), learners=()), ["other:1"])
    assert sorted(lost.places()) == [("a", "a:1"), ("spare:1", "spare:1")]


def test_revoke_tells_a_lost_worker_that_only_the_operator_reaches(run, monkeypatch):
    async def answering(address, *rest):
        answer = await ask(address, *rest)
        if isinstance(answer, wire.Shared) and address == a.address:
            return msgspec.structs.replace(answer, lost=(("b", apart.address),))
        return answer

    ask = wire.ask
    with run.found("a") as a, run.found("b") as apart:
        monkeypatch.setattr(wire, "ask", answering)
        done = run.revoke_as_operator("thief", a)
        assert done.exit_code == 0 and run.revoked_at(apart) == ("thief",)
    assert "silent" not in done.stdout


def test_revoke_fails_for_a_member_that_is_dropped_before_it_has_confirmed(run, monkeypatch):
    async def before_its_eviction(*arguments):
        (address, status), *_ = (await look(*arguments)).items()
        member = msgspec.structs.replace(status.group.members[0], name="c", address=silent_at)
        group = msgspec.structs.replace(status.group, members=(*status.group.members, member))
        return {address: msgspec.structs.replace(status, group=group)}

    look = revoking.look
    monkeypatch.setattr(revoking, "look", before_its_eviction)
    monkeypatch.setattr(revoking, "CONFIRM_S", 0)
    with run.found("a") as a, socket.create_server(("127.0.0.1", 0)) as silent:
        silent_at = f"127.0.0.1:{silent.getsockname()[1]}"
        done = run.revoke_as_operator("thief", a)
    assert done.exit_code == 1 and f"c, at {silent_at}, has not confirmed" in done.stdout


def test_a_moved_workers_old_address_is_remembered():
    lost = Lost()
    for address in "old:1", "new:1", "old:1", "new:1":
        member = SimpleNamespace(name="a", address=address)
        lost.note(SimpleNamespace(members=[member], learners=()), [])
    assert lost.places() == (("a", "old:1"),)


def test_revoke_names_a_moved_workers_old_self(run):
    with run.found("a") as a, swarmfill.standby({}, id, run.config("b", a)) as old:
        eventually(lambda: run.ask(a, wire.AskStatus(), wire.Status).standbys)
        with paused(old):
            eventually(lambda: not run.ask(a, wire.AskStatus(), wire.Status).group.learners)
            with swarmfill.standby({}, id, run.config("b", a)) as new:
                eventually(lambda: run.ask(a, wire.AskStatus(), wire.Status).standbys)
                done = run.revoke_as_operator("thief", a)
                assert run.revoked_at(new) == ("thief",)
    assert f"b, last at {old.address}, was lost earlier and is silent." in done.stdout


@pytest.mark.parametrize("enter", [swarmfill.join, swarmfill.standby])
def test_revoke_names_a_predecessor_that_had_its_successors_address(run, enter):
    def is_known():
        group = run.ask(a, wire.AskStatus(), wire.Status).group
        return "b" in [each.name for each in (*group.members, *group.learners)]

    with run.found("a") as a:
        config = dataclasses.replace(run.config("b", a), listen=free_address())
        for is_successor in False, True:
            with enter({}, id, config):
                eventually(is_known)
                done = run.revoke_as_operator("thief", a)
            assert done.exit_code == 0
            assert (f"b at {config.listen}#earlier" in done.stdout) == is_successor


def add_to_first_view(monkeypatch, **fields):
    """One more member, which is dropped just after `revoke` has looked."""

    async def with_member(*arguments):
        seen = await look(*arguments)
        address, status = next(iter(seen.items()))
        member = msgspec.structs.replace(status.group.members[0], **fields)
        group = msgspec.structs.replace(status.group, members=(*status.group.members, member))
        return seen | {address: msgspec.structs.replace(status, group=group)}

    look = revoking.look
    monkeypatch.setattr(revoking, "look", with_member)
    monkeypatch.setattr(revoking, "CONFIRM_S", 0)


def test_a_namesake_does_not_confirm_for_a_silent_member(run, monkeypatch):
    with run.found("a") as a, run.found("c") as c, socket.create_server(("127.0.0.1", 0)) as silent:
        address = f"127.0.0.1:{silent.getsockname()[1]}"
        add_to_first_view(monkeypatch, name="c", address=address)
        done = run.revoke_as_operator("thief", a, c)
    assert done.exit_code == 1 and f"c, at {address}, has not confirmed" in done.stdout


@pytest.mark.parametrize(
    ("hidden", "words"), [(True, "c, at {}, has not confirmed"), (False, "hides them: c at {}.")]
)
def test_a_refused_connection_is_no_proof_of_death(run, monkeypatch, hidden, words):
    add_to_first_view(monkeypatch, name="c", address=(address := free_address()), undialable=hidden)
    with run.found("a") as a:
        done = run.revoke_as_operator("thief", a)
    assert done.exit_code == hidden and words.format(address) in done.stdout


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_revoke_succeeds_although_a_listed_member_that_has_confirmed_is_silent(run, host):
    with socket.create_server(("127.0.0.1", 0)) as firewall:
        port, tunnel = firewall.getsockname()[1], free_address()
        advertised = f"127.0.0.1:{port}#a"
        config = dataclasses.replace(run.config("a"), listen=tunnel, advertise=advertised)
        with swarmfill.found({}, id, config):
            assert run.revoke_as_operator(f"thief {tunnel} {host}:{port}").exit_code == 0


def test_revoke_succeeds_although_a_listed_machine_only_waits(run, tmp_path):
    def says_that_it_waits():
        with pytest.raises(wire.NoAnswer) as raised:
            run.ask(SimpleNamespace(address=address), wire.AskStatus(), wire.Status)
        return "holds no state" in str(raised.value)

    address = free_address()
    own = {"CREDENTIALS": run.keys["c"], "LISTEN": address, "NEIGHBORS": free_address()}
    env = os.environ | {f"SWARMFILL_{key}": str(value) for key, value in own.items()}
    command = [sys.executable, "-m", "swarmfill", "wait"]
    with run.found("a") as a, subprocess.Popen(command, env=env, cwd=tmp_path) as waiter:
        try:
            eventually(says_that_it_waits)
            done = run.revoke_as_operator(f"thief {address}", a)
        finally:
            waiter.kill()
    assert done.exit_code == 0 and "holds no state" in done.stdout


def test_a_revoked_standby_is_listed_as_shut_out(run):
    with run.found("a") as a, swarmfill.standby({}, id, run.config("thief", a)):
        eventually(lambda: run.ask(a, wire.AskStatus(), wire.Status).standbys)
        assert "shut out: thief." in run.revoke_as_operator("thief", a).stdout


@pytest.mark.parametrize(
    ("words", "missed"),
    [
        ("olso/a1", "oslo/a1"),
        ("lima", "lima/"),
        ("olso/", "anybody"),
        ("theif", "anybody"),
        ("lima/b1", "anybody"),
        ("lima/b1 --absent", ""),
        ("lima/", ""),
        ("thief", ""),
    ],
)
def test_revoke_fails_for_a_name_that_neither_the_run_nor_the_authority_knows(
    run, tmp_path, words, missed
):
    run.keys["oslo/a1"] = tmp_path / "a1"
    run.authority.issue(tmp_path / "a1", "oslo/a1")
    run.authority.issue(tmp_path / "lima", "lima/")
    with run.found("oslo/a1") as a:
        done = run.revoke_as_operator(words, a)
    assert done.exit_code == bool(missed), done.output
    assert (f"does not shut out {missed}" in done.stderr) == bool(missed)


def test_a_key_is_never_certified_under_a_second_name(run, tmp_path):
    with pytest.raises(swarmfill.CredentialsError, match="is the key of thief"):
        authority.request(run.keys["thief"], "fresh")
    (run.keys["thief"] / "worker.pem").unlink()
    with pytest.raises(swarmfill.CredentialsError, match="has the key of thief"):
        run.authority.sign(authority.request(run.keys["thief"], "fresh"), "fresh")
    assert run.authority.sign(authority.request(run.keys["a"], "a"), "a")


def test_a_labs_worker_does_not_install_its_key_under_a_bare_name(run, tmp_path):
    run.authority.issue(tmp_path / "oslo", "oslo/")
    Authority.load(tmp_path / "oslo").issue(folder := tmp_path / "a1", "a1")
    (answer := tmp_path / "x.pem").write_bytes(
        run.authority.sign(authority.request(folder, "a1"), "a1")
    )
    with pytest.raises(swarmfill.CredentialsError, match="key of oslo/a1, not of a1"):
        authority.install(folder, signatures.read_chain(answer))


def test_revoke_succeeds_through_another_address_than_the_advertised_one(run):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        public, tunnel = f"127.0.0.1:{silent.getsockname()[1]}", free_address()
        config = dataclasses.replace(run.config("a"), listen=tunnel, advertise=public)
        with swarmfill.found({}, id, config):
            assert run.revoke_as_operator(f"thief {tunnel}").exit_code == 0


def test_an_expired_answer_does_not_replace_a_certificate(run, tmp_path):
    request, answer = authority.request(run.keys["a"], "a"), tmp_path / "answer.pem"
    answer.write_bytes(run.authority.sign(request, "a", days=-1))
    with pytest.raises(swarmfill.CredentialsError, match="expired on"):
        authority.install(run.keys["a"], signatures.read_chain(answer))
    assert Credentials.load(run.keys["a"]).name == "a"


def test_a_process_keeps_its_authority_when_another_runs_credentials_are_installed(
    run, tmp_path, caplog
):
    other, credentials = Authority.create(tmp_path / "other"), Credentials.load(run.keys["a"])
    for name in "a", "stranger":
        other.issue(tmp_path / name, name)
    with Server(credentials, "127.0.0.1:0") as server:
        server.publish(3, {})
        shutil.copytree(tmp_path / "a", run.keys["a"], dirs_exist_ok=True)
        credentials.renew()
        with pytest.raises(swarmfill.CredentialsError, match="not valid for this run"):
            pull({}, tmp_path / "stranger", [server.address])
        credentials.revocations.adopt([other.revoke("b"), run.authority.revoke("thief")])
        assert pull({}, run.keys["b"], [server.address]).step == 3
        assert credentials.revocations.covers("thief")
    assert "is not used" in caplog.text


@pytest.mark.parametrize("start", [b"\xef\xbb\xbf", "Troms\u00f8's copy\n".encode()])
def test_an_authoritys_file_as_an_editor_saves_it_is_the_same_authority(run, tmp_path, start):
    credentials = Credentials.load(run.keys["a"])
    run.authority.issue(new := tmp_path / "new", "a")
    (new / "run.pem").write_bytes(start + (new / "run.pem").read_bytes().replace(b"\n", b"\r\n"))
    shutil.copytree(new, run.keys["a"], dirs_exist_ok=True)
    credentials.renew()
    assert credentials.identity == Credentials.load(new).identity
