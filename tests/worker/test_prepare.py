"""`prepare`, with real sidecars and sockets."""

import contextlib
import dataclasses
import os
import shutil
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import psutil
import pytest
import uvloop

import swarmfill
from swarmfill.net import address as addresses
from swarmfill.net.loop import Loop
from swarmfill.transfer.fetch import dialer, donor_link
from swarmfill.worker.checking.hasher import Hasher
from tests.ports import free_address
from tests.worker.groups import Trainer, commit_until_used, group  # noqa: F401

FORGETS_IT = """
import os, sys, swarmfill
swarmfill.prepare(swarmfill.Config(credentials=sys.argv[1], listen="127.0.0.1:0"))
print("torch" in sys.modules, flush=True)
sys.stdin.read()
"""


def until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


def children():
    return set(psutil.Process().children())


def sidecar_of(worker):
    return worker._engine.sidecar._process.result().pid


@pytest.fixture
def dials(monkeypatch):
    """The links that this process has opened for pulls."""
    made, connect = [], donor_link.connect

    async def noting(*arguments):
        made.append(await connect(*arguments))
        return made[-1]

    monkeypatch.setattr(donor_link, "connect", noting)
    return made


@pytest.fixture
def config(group):  # noqa: F811
    group.start("a")
    return group.config("new")


def prepared(config, dials):
    """Returns once the link is open, with the sidecar's process."""
    before = children()
    preparation = swarmfill.prepare(config)
    until(lambda: dials and children() - before)
    (sidecar,) = children() - before
    return preparation, sidecar


@pytest.mark.parametrize("enter", [swarmfill.join, swarmfill.standby])
def test_a_join_takes_over_the_sidecar_and_the_links(config, dials, enter):
    preparation, sidecar = prepared(config, dials)
    trainer, before = Trainer(9), children()
    with enter(trainer.state, trainer.apply, dataclasses.replace(config, region="r")) as worker:
        preparation.close()
        assert (children(), len(dials)) == (before, 1) and sidecar.is_running()
        assert trainer.state["steps"] == worker.step
    assert not sidecar.is_running()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may raise a priority")
def test_a_sidecar_goes_first_only_once_its_pull_has_ended(config, dials):
    (_, sidecar), seen, usual = prepared(config, dials), set(), os.nice(0)
    trainer = Trainer(9)

    def look(progress):
        until(lambda: sidecar.num_threads() > 3)  # It has started its work.
        seen.add(sidecar.nice())

    with swarmfill.join(trainer.state, trainer.apply, config, on_progress=look):
        assert seen == {usual} and sidecar.nice() == max(usual - 10, -20)


def test_an_unprepared_join_dials_before_the_rest_of_its_start(config, dials, monkeypatch):
    def after_the_dial():
        until(lambda: dials)
        return Hasher()

    monkeypatch.setattr("swarmfill.worker.keeping.arrays.Hasher", after_the_dial)
    trainer = Trainer(9)
    with swarmfill.join(trainer.state, trainer.apply, config):
        assert len(dials) == 1


def test_a_rolling_join_takes_them_over_too(group, dials):  # noqa: F811
    ours, theirs = ({"a": Trainer(seed).state["weights"]} for seed in (1, 2))
    with swarmfill.found(theirs, print, group.config("a"), parts={"a": "a"}) as founder:
        config = group.config("new", neighbors=[founder.address])
        prepared(config, dials)
        with swarmfill.join(ours, print, config, parts={"a": "a"}) as worker:
            assert (len(dials), worker.report.fallback) == (1, "")
    assert ours["a"].tobytes() == theirs["a"].tobytes()


def test_a_fork_has_none_of_the_warm_streams_and_does_them_no_harm(config, dials):
    preparation, _ = prepared(config, dials)
    (link,) = preparation._prepared.dialer._early.values()
    until(lambda: link.warm_rate and link.counters.streams == link.counters.threads > 1)
    port = addresses.parse(link.address)[1]
    if not (child := os.fork()):
        held = [each for each in psutil.Process().net_connections() if port in each.raddr[1:]]
        os._exit(len(held))
    assert os.waitpid(child, 0)[1] == 0
    trainer = Trainer(9)
    with swarmfill.join(trainer.state, trainer.apply, config):
        assert link.counters.stored_bytes


def test_the_sidecar_opens_its_link_ahead_and_then_joins(config, dials):
    _, sidecar = prepared(config, dials)
    port = addresses.parse(config.neighbors[0])[1]

    def links():
        return {each.laddr for each in sidecar.net_connections() if port in each.raddr[1:]}

    until(links)
    trainer = Trainer(9)
    with swarmfill.join(trainer.state, trainer.apply, config) as worker:
        assert trainer.state["steps"] == worker.step


def test_a_reset_of_a_handshake_that_was_given_up_is_no_error(caplog):
    """uvloop leaves its future behind if the dial is cancelled in the same turn."""
    context = {"message": "never retrieved", "exception": ConnectionResetError(), "future": None}
    with contextlib.closing(Loop()) as loop:
        loop.call_exception_handler(context)
        assert "ERROR" not in caplog.text
        loop.call_exception_handler(context | {"exception": KeyError()})
        assert "ERROR" in caplog.text


def test_a_sidecar_and_a_link_that_have_died_are_made_again(config, dials):
    preparation, sidecar = prepared(config, dials)
    sidecar.kill()
    dials[0]._loop.call_soon_threadsafe(dials[0].abort)
    until(lambda: dials[0].closed and preparation._prepared.sidecar.failed)
    trainer = Trainer(9)
    with swarmfill.join(trainer.state, trainer.apply, config) as worker:
        assert trainer.state["steps"] == worker.step


@pytest.fixture
def idle_neighbor(group):  # noqa: F811
    """One that trains, in this process, starts a thread for its hashes once they are slow."""
    with swarmfill.found({}, print, group.config("a")) as founder:
        yield group.config("new", neighbors=[founder.address])


def test_links_that_were_made_under_another_name_are_not_used(group, config, dials):  # noqa: F811
    with swarmfill.prepare(config):
        until(lambda: dials)
        prepared = children()
        shutil.copytree(group.keys["b"], config.credentials, dirs_exist_ok=True)
        trainer = Trainer(1)
        with swarmfill.join(trainer.state, trainer.apply, config) as worker:
            assert worker.name == "b" and sidecar_of(worker) not in {each.pid for each in prepared}
            assert "b" in commit_until_used(worker, np.ones(4)).contributors


def test_one_that_is_closed_leaves_nothing_and_never_took_a_call(idle_neighbor, dials):
    uvloop.new_event_loop().close()  # libuv keeps a pipe from its first loop on.
    files, threads = set(os.listdir("/proc/self/fd")), set(threading.enumerate())
    preparation, sidecar = prepared(idle_neighbor, dials)
    with preparation, pytest.raises(ConnectionRefusedError):
        socket.create_connection(addresses.parse(preparation._prepared.sidecar.address))
    assert not sidecar.is_running()
    until(lambda: set(threading.enumerate()) <= threads)
    until(lambda: set(os.listdir("/proc/self/fd")) <= files)


def test_links_that_are_not_used_are_closed_after_a_while(config, dials, monkeypatch):
    monkeypatch.setattr(dialer, "WARM_S", 2.0)
    with prepared(config, dials)[0]:
        until(lambda: dials[0].closed)


def test_a_founder_closes_the_links_that_it_has_no_use_for(config, dials):
    prepared(config, dials)
    trainer, before = Trainer(9), children()
    with swarmfill.found(trainer.state, trainer.apply, config):
        assert children() == before
        until(lambda: dials[0].closed)


@pytest.mark.parametrize("killed", [False, True])
def test_one_that_is_forgotten_ends_with_its_program(group, killed):  # noqa: F811
    command = [sys.executable, "-c", FORGETS_IT, group.keys["new"]]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        assert program.stdout.readline() == b"False\n"
        until(psutil.Process(program.pid).children)
        (sidecar,) = psutil.Process(program.pid).children()
        if killed:
            program.kill()

    def ended():
        try:
            return sidecar.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    until(ended)
    assert program.returncode == (-9 if killed else 0)


def test_bad_credentials_are_refused_at_once_and_leave_no_sidecar(tmp_path):
    before = children()
    with pytest.raises(swarmfill.CredentialsError):
        swarmfill.prepare(swarmfill.Config(credentials=tmp_path, listen="127.0.0.1:0"))
    assert children() == before


SPAWNS = """
import multiprocessing, os, swarmfill
config = swarmfill.Config.load()
swarmfill.prepare(config)

def main(method):
    context = multiprocessing.get_context(method)
    context.set_forkserver_preload([__name__])
    with swarmfill.found({}, print, config), context.Pool(1) as pool:
        print(pool.apply_async(abs, [-7]).get(60))

if __name__ == "__main__":
    main(os.environ["METHOD"])
"""


@pytest.mark.parametrize(
    ("method", "arguments"),
    [
        ("spawn", ["program.py"]),
        ("forkserver", ["program.py"]),
        ("forkserver", ["-c", "import program; program.main('forkserver')"]),
    ],
)
def test_a_program_that_prepares_can_be_imported_again(group, tmp_path, method, arguments):  # noqa: F811
    (tmp_path / "program.py").write_text(SPAWNS)
    address = free_address()
    settings = {"SWARMFILL_CREDENTIALS": str(group.keys["new"]), "SWARMFILL_LISTEN": address}
    environment = os.environ | settings | {"METHOD": method}
    command = [sys.executable, *arguments]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, timeout=100)
    assert (done.stdout, done.stderr) == (b"7\n", b"")
