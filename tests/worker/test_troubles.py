"""A join gets through ordinary trouble, and one that cannot work ends soon and says why."""

import contextlib
import re
import socket
import threading
import time
from pathlib import Path

import pytest

import swarmfill
from swarmfill.errors import JoinRefused, SwarmfillError
from swarmfill.net import address as addresses
from swarmfill.net import names
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service
from swarmfill.ops.probe import measure
from swarmfill.ops.wire import NoAnswer
from swarmfill.transfer.fetch import join
from swarmfill.worker.sidecar import launcher
from tests.ports import free_port
from tests.worker.firewall import Firewall
from tests.worker.rolling import Trainer, group  # noqa: F401


@pytest.fixture
def behind(group):  # noqa: F811
    """Starts a member that is reached only through the firewall that it returns."""
    with contextlib.ExitStack() as stack:

        def start(name):
            wall = stack.enter_context(contextlib.closing(Firewall()))
            wall.target = f"127.0.0.1:{free_port()}"
            group.settings[name] = {"listen": wall.target, "advertise": wall.address}
            group.start(name)
            return wall

        yield start
        group.stop()


@pytest.fixture
def dns(monkeypatch):
    """Each lookup of localhost gets the next of these: hosts, or an error. The last stays."""
    answers, real = [], socket.getaddrinfo

    def getaddrinfo(host, port, *more, flags=0, **hints):
        if host != "localhost" or flags & socket.AI_NUMERICHOST:
            return real(host, port, *more, flags=flags | socket.AI_NUMERICHOST, **hints)
        if isinstance(answer := answers.pop(0) if answers[1:] else answers[0], int):
            raise socket.gaierror(answer, "no name server answers")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (each, port)) for each in answer]

    monkeypatch.setattr(names, "_latest", {})
    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    return answers


def doctor(group, *neighbors):  # noqa: F811
    return measure(Credentials.load(group.keys["y"]), neighbors, 60, 1 << 30, 0, discovery=False)


@pytest.mark.parametrize("shards", [None, 8], ids=["in parts", "whole"])
def test_a_join_does_without_a_neighbor_whose_trainer_hangs(group, shards, request):  # noqa: F811
    if shards:
        request.getfixturevalue("wide_margin")
    group.budget_bytes = 30 << 20
    group.start("abc")
    hung, woken, apply = (
        threading.Event(),
        threading.Event(),
        group.workers["c"]._engine._arrays._apply,
    )
    group.workers["c"]._engine._arrays._apply = lambda update: (
        hung.set(),
        woken.wait(),
        apply(update),
    )
    group.settings["x"] = {"shards": shards}
    try:
        assert hung.wait(60)
        worker = group.enter("x", trainer := Trainer(seed=9))
    finally:
        woken.set()
    group.assert_trains_alike(worker, trainer)
    step, woke = group.workers["a"].step, group.workers["c"]
    while not (woke.step > step and woke.ranked):  # Or it would wait for a group that has left.
        group.pass_steps(1)
    assert worker.report.retries == 0 and "c" not in worker.report.bytes_by_source


def test_every_address_of_a_name_is_a_neighbor_though_the_first_is_the_joiners(group, dns):  # noqa: F811
    port, hosts = free_port(), {"x": "127.0.0.1", "a": "127.0.0.2", "b": "127.0.0.3"}
    group.settings = {name: {"listen": f"{host}:{port}"} for name, host in hosts.items()}
    group.start("ab")
    dns.append(list(hosts.values()))
    group.settings["x"] |= {"neighbors": [f"localhost:{port}"], "discovery": False}
    worker = group.enter("x", trainer := Trainer(seed=9), on_progress=group.slowly)
    assert worker.report.sources.keys() == {"a", "b"}
    group.assert_trains_alike(worker, trainer)


def test_workers_that_start_before_their_founder_wait_for_it(group, monkeypatch, caplog):  # noqa: F811
    monkeypatch.setattr("swarmfill.transfer.fetch.join.PATIENCE_S", 0.5)
    places = {name: f"127.0.0.1:{free_port()}" for name in "axy"}
    everyone = {"neighbors": list(places.values())}
    group.settings = {name: {"listen": place} | everyone for name, place in places.items()}
    early = group.threads.submit(group.enter, "x", trainer := Trainer(seed=9), swarmfill.join)
    group.settings["y"]["founder_wait_s"] = 0
    with pytest.raises(JoinRefused, match=f"{places['a']}.*Nothing was loaded"):
        group.enter("y", Trainer(seed=8), swarmfill.join)
    while caplog.text.count("more for a founder") < 2:
        assert not early.done(), early.result()
        time.sleep(0.05)
    monkeypatch.undo()
    group.start("a")
    group.assert_trains_alike(early.result(), trainer)


def test_a_join_stops_waiting_for_a_founder_when_its_sidecar_dies(group, monkeypatch):  # noqa: F811
    monkeypatch.setattr("swarmfill.transfer.fetch.join.PATIENCE_S", 0.2)
    spawn = launcher._spawn
    monkeypatch.setattr(launcher, "_spawn", lambda each: (p := spawn(each), p.kill())[0])
    group.settings["x"] = {"neighbors": [f"127.0.0.1:{free_port()}"]}
    with pytest.raises(swarmfill.WorkerClosed):
        group.enter("x", Trainer(seed=9), swarmfill.join)


def test_a_lookup_that_fails_is_tried_again(group, dns):  # noqa: F811
    group.start("a")
    host, port = addresses.parse(group.workers["a"].address)
    dns += [socket.EAI_AGAIN, socket.EAI_AGAIN, [host]]
    group.settings["x"] = {"neighbors": [f"localhost:{port}"]}
    group.assert_trains_alike(group.enter("x", trainer := Trainer(seed=9)), trainer)


@pytest.mark.parametrize("shards", [None, 8], ids=["in parts", "whole"])
def test_streams_give_way_to_the_groups_link_under_a_limit(group, behind, monkeypatch, shards):  # noqa: F811
    monkeypatch.setattr("swarmfill.bulk.streams.stream_count", lambda *_: 16)
    group.budget_bytes, group.settings["x"] = 30 << 20, {"shards": shards}
    wall = behind("a")
    wall.limit = 4
    worker = group.enter("x", trainer := Trainer(seed=9))
    assert wall.refused and worker.report.retries == 0
    group.assert_trains_alike(worker, trainer)


def test_a_starved_joiners_refusal_does_not_blame_the_mtu(group, behind, monkeypatch):  # noqa: F811
    def late(self, now, tick=join.Join.tick):
        time.sleep(join._LONGEST_TICK_S + 0.05)
        tick(self, now)

    monkeypatch.setattr(join, "PATIENCE_S", 2.0)
    monkeypatch.setattr(join.Join, "tick", late)
    behind("a").black_hole = True
    with pytest.raises(JoinRefused, match=r"for 2 s\. .*host is overloaded") as refusal:
        group.enter("x", Trainer(seed=9))
    assert "MTU" not in str(refusal.value)


def test_a_path_that_drops_blocks_ends_a_join_and_doctor(group, behind, monkeypatch):  # noqa: F811
    monkeypatch.setattr("swarmfill.transfer.fetch.join.PATIENCE_S", 2.0)
    monkeypatch.setattr("swarmfill.transfer.fetch.join._LONGEST_TICK_S", 1e9)  # Blames no pause.
    wall = behind("a")
    wall.black_hole = True
    with pytest.raises(JoinRefused, match=r"for 2 s.*MTU"):
        group.enter("x", Trainer(seed=9))
    with pytest.raises(NoAnswer, match=r"for 2 s.*MTU"):
        doctor(group, wall.address)
    group.pass_steps(3)


@pytest.mark.parametrize("held", [False, True])
def test_a_join_that_outlives_the_group_is_refused(group, monkeypatch, caplog, held):  # noqa: F811
    group.start("a")
    alive = [group.workers["a"]._engine.sidecar._process.result()]
    if held:  # As when the dead member's port is taken by a worker that follows no run yet.
        monkeypatch.setattr(launcher, "_HOLD_S", 1.0)
        monkeypatch.setattr(launcher.Launcher, "_steer_pull", lambda x, *_: x._uncrowded.clear())

    def progressed(_):
        if alive:
            group.pass_steps(100)
            alive.pop().kill()

    with pytest.raises(JoinRefused):
        group.enter("x", Trainer(seed=9), on_progress=progressed)
    assert isinstance(group.jobs.pop().exception(), SwarmfillError)
    assert "The group has stopped" not in caplog.text


def test_doctor_measures_each_neighbors_own_link_in_the_room_that_it_has(group, behind):  # noqa: F811
    walls = [behind(name) for name in "abc"]
    for wall in walls:
        wall.sent_bytes.clear()
    measured = doctor(group, walls[1].address)
    (neighbor,) = measured.neighbors
    state_bytes = neighbor.alone.state_bytes
    assert neighbor.alone.curve[-1][1] == state_bytes > 2 * 3 * group.budget_bytes
    sent = [wall.sent_bytes[Service.BULK] for wall in walls]
    assert sent[0] == sent[2] == 0 and sent[1] > state_bytes / 2
    assert len(doctor(group, *(wall.address for wall in walls)).neighbors) == 3


def test_nothing_outside_the_lab_reads_the_hosts_load():
    """The other cores of a shared host say nothing of a joiner's own."""
    root = Path(swarmfill.__file__).parent
    sources = [each for each in root.rglob("*.py") if root / "lab" not in each.parents]
    load = re.compile(r"loadavg|/proc/stat\b|/proc/pressure")
    assert sources and not [each for each in sources if load.search(each.read_text())]
