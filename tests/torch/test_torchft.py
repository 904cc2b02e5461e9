"""The transport, by torchft's own test and under a real lighthouse and managers."""

import contextlib
import gc
import threading
import time
import types
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch

from swarmfill.errors import JoinRefused, UnsupportedValue
from swarmfill.net.authority import throwaway_run
from tests.transfer.proxy import Proxy
from tests.transfer.streams import wait_until

torchft = pytest.importorskip("torchft")

from torchft.checkpointing.transport_test import run_multi_recovery_test  # noqa: E402
from torchft.coordination import LighthouseServer  # noqa: E402

from swarmfill.torch.torchft import Transport, _Watched  # noqa: E402

TIMEOUT = timedelta(seconds=60)


@pytest.fixture(autouse=True)
def no_garbage_left():
    """gloo's groups and torchft's servers crash a later test's forked child that collects them."""
    yield
    gc.collect()


@pytest.fixture
def transports(tmp_path):
    folders = throwaway_run(tmp_path / "run", [f"r{index}" for index in range(4)])
    with contextlib.ExitStack() as stack:
        made = [Transport(folder, "127.0.0.1:0") for folder in folders.values()]
        for transport in made:
            stack.callback(transport.shutdown)
            transport.peers = [each.address for each in made]
        yield made


def test_torchfts_own_recovery_test(transports):
    run_multi_recovery_test(unittest.TestCase(), lambda r, _: transports[r], torch.device("cpu"))


@pytest.mark.parametrize("differing", ["buffer", "weights"])
def test_the_chosen_source_wins_even_against_a_majority(transports, differing):
    states = [{"weights": torch.ones(4_000_000), "buffer": torch.ones(3)} for _ in range(3)]
    states[0][differing] += 1
    for transport, state in zip(transports, states, strict=False):
        transport.send_checkpoint([3], 5, state, TIMEOUT)
    got = transports[3].recv_checkpoint(0, transports[0].metadata(), 5, TIMEOUT)
    torch.testing.assert_close(got, states[0], rtol=0, atol=0)


def test_a_buffer_that_differs_costs_none_of_the_other_replicas_blocks(transports):
    weights = torch.rand(40, 100_000)
    for index, transport in enumerate(transports[:3]):
        state = {f"{at}": (each, torch.full((3,), index)) for at, each in enumerate(weights)}
        transport.send_checkpoint([3], 5, state, TIMEOUT)
    with contextlib.closing(Proxy(transports[0].metadata(), rate=20e6)) as slow:
        transports[3].peers = [each.address for each in transports[1:3]]
        got = transports[3].recv_checkpoint(0, slow.address, 5, TIMEOUT)
    assert not any(buffer.any() for _, buffer in got.values())
    assert transports[3].pulled.bytes_by_source["r0"] < 0.9 * weights.nbytes
    assert sum(transports[3].pulled.bytes_by_source.values()) == transports[3].pulled.state_bytes


@pytest.mark.parametrize("size", [3, 1_000_000], ids=["a buffer", "the weights"])
def test_a_source_that_trains_on_heals_another(transports, size):
    state, healed = {"frozen": torch.rand(4_000_000), "live": torch.zeros(size)}, threading.Event()

    def train():
        while not healed.is_set():
            (state["live"].data if size == 3 else state["live"]).add_(1)

    transports[0].send_checkpoint([1], 1, state, TIMEOUT)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(train)
        try:
            got = transports[1].recv_checkpoint(0, transports[0].metadata(), 1, TIMEOUT)
        finally:
            healed.set()
    assert got["frozen"].equal(state["frozen"])


@pytest.mark.parametrize("seen_after_s", [0, 2])
def test_a_source_whose_large_buffer_changes_through_data_heals_another(
    transports, monkeypatch, seen_after_s
):
    have_changed = _Watched.have_changed
    monkeypatch.setattr(
        _Watched, "have_changed", lambda self: time.sleep(seen_after_s) or have_changed(self)
    )
    state, healed = {"codebook": torch.zeros(8_000_000)}, threading.Event()

    def train():
        while not healed.is_set():
            state["codebook"].data.add_(1)

    transports[0].send_checkpoint(
        [1], 1, state, timeout := TIMEOUT if seen_after_s else timedelta(seconds=3)
    )
    with ThreadPoolExecutor(1) as pool:
        pool.submit(train)
        try:
            transports[1].recv_checkpoint(0, transports[0].metadata(), 1, timeout)
        finally:
            healed.set()


def test_a_heal_outlasts_one_write_through_data_in_its_middle(transports):
    source, healer = transports[:2]
    state, healer.peers = {"codebook": torch.rand(2_000_001)}, ()
    source.send_checkpoint([1], 1, state, TIMEOUT)
    slow = Proxy(source.metadata(), rate=10e6)
    with contextlib.closing(slow), ThreadPoolExecutor(1) as pool:
        healed = pool.submit(healer.recv_checkpoint, 0, slow.address, 1, TIMEOUT)
        wait_until(lambda: source._server.statistics().sent_bytes)
        state["codebook"].data[-1] += 1
        assert healed.result()["codebook"][:-1].equal(state["codebook"][:-1])


def test_the_state_is_not_read_while_nobody_heals(transports):
    transport, reads = transports[0], []
    transport._manager = types.SimpleNamespace(
        current_step=lambda: step, _manager_state_dict=lambda: reads.append(step) or torch.ones(3)
    )
    for step in range(20):  # noqa: B007
        transport.metadata()
        wait_until(lambda: reads)
        transport._server.statistics()  # The state reader's thread gets its turn.
        transport.disallow_checkpoint()
    assert reads == [0]


def test_a_replica_whose_state_has_grown_unread_still_helps(transports):
    source, helper, healer, _ = transports
    states, reads = [{}, {"w": torch.rand(4_000_000)}], []
    helper._manager = types.SimpleNamespace(
        current_step=lambda: step, _manager_state_dict=lambda: reads.append(step) or states[step]
    )
    for step in range(2):  # noqa: B007
        helper.metadata()
        wait_until(lambda: reads)
    source.send_checkpoint([2], 1, states[1], TIMEOUT)
    healer.peers = [helper.address]
    with contextlib.closing(Proxy(source.address, rate=10e6)) as slow:
        healer.recv_checkpoint(0, slow.address, 1, TIMEOUT)
    assert healer.pulled.bytes_by_source.get("r1")


def test_a_source_at_another_step_is_refused(transports):
    transports[0].send_checkpoint([1], 6, {"w": torch.ones(3)}, TIMEOUT)
    with pytest.raises(JoinRefused, match="at step 6, and not at 5"):
        transports[1].recv_checkpoint(0, transports[0].metadata(), 5, TIMEOUT)


def test_nothing_is_served_once_the_checkpoint_is_disallowed(transports):
    transports[0].send_checkpoint([1], 1, {"w": torch.ones(3)}, TIMEOUT)
    transports[0].disallow_checkpoint()
    with pytest.raises(TimeoutError):
        transports[1].recv_checkpoint(0, transports[0].metadata(), 1, timedelta(seconds=0.3))


def test_disallowing_waits_for_a_heal_that_is_under_way(transports):
    source, healer = transports[:2]
    state, healer.peers = {"w": torch.rand(2_000_000)}, ()
    source.send_checkpoint([1], 1, sent := {"w": state["w"].clone()}, TIMEOUT)
    slow = Proxy(source.metadata(), rate=10e6)
    with contextlib.closing(slow), ThreadPoolExecutor(1) as pool:
        healed = pool.submit(healer.recv_checkpoint, 0, slow.address, 1, timedelta(seconds=20))
        wait_until(lambda: source._server.statistics().sent_bytes)
        source.disallow_checkpoint()
        sent["w"] += 1
        assert healed.result()["w"].equal(state["w"])


def test_a_value_that_only_pickle_could_send_is_named(transports):
    with pytest.raises(UnsupportedValue, match=r"user\.hook"):
        transports[0].send_checkpoint([1], 1, {"user": {"hook": print}}, TIMEOUT)


def test_a_late_replica_heals_from_several_under_real_managers(transports):
    lighthouse = LighthouseServer(bind="127.0.0.1:0", min_replicas=3, join_timeout_ms=10_000)
    port = lighthouse.address().rpartition(":")[2]
    under_way, ends = threading.Event(), []

    def replica(index):
        model = torch.nn.Sequential(torch.nn.Linear(1500, 1500), torch.nn.BatchNorm1d(1500))
        inner = torch.optim.AdamW(model.parameters())
        store = torch.distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)

        def load(state):
            model.load_state_dict(state["model"])
            inner.load_state_dict(state["optimizer"])

        if index == 3:
            assert under_way.wait(120)
        manager = torchft.Manager(
            torchft.ProcessGroupGloo(TIMEOUT),
            load,
            lambda: {"model": model.state_dict(), "optimizer": inner.state_dict()},
            min_replica_size=1,
            rank=0,
            world_size=1,
            store_addr="127.0.0.1",
            store_port=store.port,
            lighthouse_addr=f"http://127.0.0.1:{port}",
            replica_id=f"r{index}",
            hostname="127.0.0.1",
            checkpoint_transport=transports[index],
        )
        transports[index].serve(manager)
        optimizer, together = torchft.Optimizer(manager, inner), 0
        while together < 3:
            optimizer.zero_grad()
            model(torch.randn(4, 1500)).abs().mean().backward()
            for param in model.parameters():
                manager.allreduce(param.grad).wait()
            optimizer.step()
            together += manager.num_participants() == 4
            if manager.current_step() >= 2:
                under_way.set()
        ends.append(manager)
        tensors = [*model.parameters(), *(t for s in inner.state.values() for t in s.values())]
        return manager.current_step(), [tensor.detach().numpy().tobytes() for tensor in tensors]

    try:
        with ThreadPoolExecutor(4) as pool:
            first, *others = pool.map(replica, range(4))
    finally:
        for manager in ends:
            manager.shutdown()
        lighthouse.shutdown()
    assert all(other == first for other in others)
    assert transports[3].pulled.step >= 2
    assert set(transports[3].pulled.sources) == {"r0", "r1", "r2"}


def test_a_healed_tensor_has_its_sources_strides_and_overlaps(transports):
    basis = torch.arange(6.0).view(2, 3).T
    transports[0].send_checkpoint([1], 1, {"basis": basis, "row": basis[1]}, TIMEOUT)
    got = transports[1].recv_checkpoint(0, transports[0].metadata(), 1, TIMEOUT)
    assert torch.equal(got["basis"], basis)
    assert got["basis"].stride() == basis.stride()
    assert got["row"].data_ptr() == got["basis"][1].data_ptr()
