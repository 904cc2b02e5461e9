"""The transport under real managers, with FSDP2 inside each replica."""

import importlib.util
import threading
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from tests.ports import free_address
from tests.torch.nodes import PATIENCE_S, hear, tell, whole

pytestmark = pytest.mark.skipif(not importlib.util.find_spec("torchft"), reason="needs torchft")

TIMEOUT = timedelta(seconds=PATIENCE_S)


def lighthouse(address):
    from torchft.coordination import LighthouseServer

    server = LighthouseServer(bind="127.0.0.1:0", min_replicas=2, join_timeout_ms=10_000)
    address.write_text(server.address().rpartition(":")[2])
    tell("lit")
    hear("dark")


def replica(index, credentials, addresses, lighthouse_port):
    import torchft

    from swarmfill.torch.torchft import Transport

    torch.manual_seed(index)
    rank, mesh, threads = dist.get_rank(), dist.init_device_mesh("cpu", (2,)), set()
    model = nn.Sequential(nn.Linear(5, 7), nn.Linear(7, 1))
    for module in (*model, model):
        fully_shard(module, mesh=mesh)
    inner = torch.optim.AdamW(model.parameters(), 0.1)

    def read():
        threads.add(threading.current_thread().name)
        return {"model": model.state_dict(), "optimizer": inner.state_dict()}

    def load(state):
        model.load_state_dict(state["model"])
        inner.load_state_dict(state["optimizer"])

    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    dist.broadcast(port := torch.tensor(store.port), 0)
    hear("under way" if index == 2 else "lit")
    transport = Transport(credentials, addresses[rank][index], addresses[rank])
    manager = torchft.Manager(
        *(torchft.ProcessGroupGloo(TIMEOUT), load, read, 1),
        timeout=TIMEOUT,
        quorum_timeout=TIMEOUT,
        rank=rank,
        world_size=2,
        store_addr="127.0.0.1",
        store_port=int(port),
        lighthouse_addr=f"http://127.0.0.1:{lighthouse_port.read_text()}",
        replica_id=f"r{index}",
        hostname="127.0.0.1",
        checkpoint_transport=transport,
    )
    transport.serve(manager)
    optimizer, together = torchft.Optimizer(manager, inner), 0
    while together < 3:
        optimizer.zero_grad()
        model(torch.randn(4, 5)).square().mean().backward()
        for param in model.parameters():
            if param.grad.to_local().numel():
                manager.allreduce(param.grad.to_local()).wait()
        optimizer.step()
        together += manager.num_participants() == 3
        if manager.current_step() >= 2:
            tell("under way")
    tensors = [*model.parameters(), *(t for s in inner.state.values() for t in s.values())]
    end = manager.current_step(), list(map(whole, tensors))
    tell(f"{index} {rank} done")
    hear(*(f"{each} {rank} done" for each in range(3)))
    return end, threads, transport.pulled and transport.pulled.step


def healed_slice():
    from torch.distributed.tensor import Shard, distribute_tensor

    from swarmfill.torch import torchft
    from swarmfill.torch.state import tensors

    mesh = dist.init_device_mesh("cpu", (2, 1, 2), mesh_dim_names=("pp", "cp", "dp"))
    for names in "pp", "dp", ("cp", "dp"):
        placements = [Shard(0)] * mesh[names].ndim
        sent = distribute_tensor(torch.arange(6.0), mesh[names], placements)
        flat = torchft._flat(sent)
        got = tensors.rebuild(flat.values, flat.tensors.get, torchft._rebuild_sharded)
        assert torch.zeros_like(sent).copy_(got).full_tensor().tolist() == [0, 1, 2, 3, 4, 5]


def test_a_shard_on_a_slice_of_a_mesh_loads_into_the_healers_own(lab):
    lab.results(lab.start(4, healed_slice))


def test_a_late_replica_heals_its_uneven_shards_and_nothing_reshards_off_the_main_thread(lab):
    port, addresses = lab.folder / "port", [[free_address() for _ in "abc"] for _ in range(2)]
    lab.start(1, lighthouse, port)
    started = [
        lab.start(2, replica, index, lab.config(name).credentials, addresses, port)
        for index, name in enumerate("abc")
    ]
    ranks = [rank for each in started for rank in lab.results(each)]
    assert all(end == ranks[0][0] for end, *_ in ranks)
    assert [threads for _, threads, _ in ranks] == [{"MainThread"}] * 6
    assert all(step >= 2 for *_, step in ranks[4:])
