"""Workers of several real processes over gloo, and a model whose rows do not divide evenly.

The ranks are forked from one process that has imported PyTorch, since each import takes seconds.
"""

import contextlib
import gc
import itertools
import multiprocessing
import os
import pickle
import signal
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import torch
import torch._dynamo  # An optimizer imports it.
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.ports import free_address
from tests.seeds import seed_everything

PATIENCE_S = 200
SCHEMES = {
    "replica": (Replica, {}),
    "streaming": (StreamingDiLoCo, {"inner_steps": 4, "outer_momentum": 0.3}),
    "diloco": (DiLoCo, {"inner_steps": 4}),
}


class Model(nn.Module):
    """Tied and frozen weights, and buffers. Four ranks leave one with no row of `narrow`."""

    def __init__(self, seed):
        super().__init__()
        torch.manual_seed(seed)
        self.embed, self.head = nn.Embedding(11, 7), nn.Linear(7, 11, bias=False)
        self.head.weight = self.embed.weight
        self.frozen = nn.Linear(7, 7).requires_grad_(False)
        self.block = nn.ModuleDict({"narrow": nn.Linear(7, 3), "wide": nn.Linear(3, 7)})
        self.register_buffer("shift", torch.rand(7))
        self.register_buffer("table", torch.rand(7) + 0.5, persistent=False)

    def forward(self, samples):
        x = self.frozen(self.embed(samples % 11)) * self.table + self.shift
        x = x + self.block["wide"](self.block["narrow"](x).tanh())
        return nn.functional.cross_entropy(self.head(x), (samples * 3 + 1) % 11)


def spread(model, kind):
    if kind == "ddp":
        return DistributedDataParallel(model)
    if kind in ("fsdp", "hsdp"):
        size = dist.get_world_size()
        shape, names = ((size,), None) if kind == "fsdp" else ((2, size // 2), ("copy", "shard"))
        mesh = dist.init_device_mesh("cpu", shape, mesh_dim_names=names)
        for module in (*model.block.values(), model):
            fully_shard(module, mesh=mesh)
    return model


class Job:
    """`kind` is "fsdp", "hsdp", "ddp" or "plain". With no `seed`, the model is on `meta`."""

    def __init__(self, scheme, kind, seed=0, length=None, optimizer=torch.optim.AdamW, **options):
        with torch.device("meta" if seed is None else "cpu"):
            self.bare = Model(seed or 0)
        self.model, self.scheme = spread(self.bare, kind), scheme
        options.pop("prepare", id)(self.model)
        self.optimizer = optimizer(self.model.parameters(), lr=0.05)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.99)
        make, own = SCHEMES[scheme]
        inner_steps = 4 if scheme == "diloco" else 1
        self.sampler = length and swarmfill.Sampler(length, 8, inner_steps=inner_steps)
        options = {"clip_norm": 1.0, "sampler": self.sampler, **own, **options}
        self.replica = make(self.model, self.optimizer, self.scheduler, **options)
        self.seen, self.losses, self.contributors = [], [], []

    def step(self, worker, samples=None):
        """With no `samples`, its ranks divide the same eight, whatever their number."""
        if samples is None:
            samples = (torch.arange(8) + worker.step).chunk(dist.get_world_size())[dist.get_rank()]
        loss = self.model(samples)
        loss.backward()
        result = worker.commit(loss)
        self.losses.append(loss.item())
        self.contributors.append(result.contributors)
        self.seen += samples.tolist() if result.used else []
        return result

    def weights(self):
        """Gathered from the program's own shards, and not through the adapter."""
        found = {**self.bare.state_dict(), "table": self.bare.table}
        found |= self.replica.synced() if self.scheme == "streaming" else {}
        return {name: whole(each) for name, each in found.items() if name != "head.weight"}


def whole(tensor):
    return (tensor.full_tensor() if isinstance(tensor, DTensor) else tensor).detach().tolist()


def tell(news):
    Path(news).touch()


def told(news):
    """The same on every rank of a worker."""
    flag = torch.tensor(int(Path(news).exists()))
    dist.all_reduce(flag, dist.ReduceOp.MAX)
    return bool(flag)


def hear(*news):
    deadline = time.monotonic() + PATIENCE_S
    while not all(Path(each).exists() for each in news):
        assert time.monotonic() < deadline, f"{news} never came"
        time.sleep(0.01)


def meet(place):
    """A barrier after which a rank may die: gloo's can still fail on the others then."""
    tell(f"{place} {dist.get_rank()}")
    hear(*(f"{place} {rank}" for rank in range(dist.get_world_size())))


def die():
    os.kill(os.getpid(), signal.SIGKILL)


class Ended(NamedTuple):
    """A rank that left no result."""

    status: int


KILLED = Ended(-signal.SIGKILL)


class Lab:
    """Starts workers in a folder, where their processes leave news and results."""

    def __init__(self, parent, folder):
        self._parent, self.folder, self._numbers = parent, folder, itertools.count()
        self._keys = throwaway_run(folder / "run", [*"abcde", "operator"])
        self._addresses = {name: free_address() for name in self._keys}
        self.running = set()

    def config(self, name, neighbors="", **options):
        listed = [self._addresses[each] for each in neighbors]
        listen = self._addresses[name]
        return swarmfill.Config(
            credentials=self._keys[name], listen=listen, neighbors=listed, **options
        )

    def start(self, size, program, *arguments):
        """Runs `program(*arguments)` on so many ranks."""
        label = self.folder / f"worker{next(self._numbers)}"
        calls = [(label, rank, size, program, arguments) for rank in range(size)]
        pids = [self._parent.submit(_fork, *call).result() for call in calls]
        self.running.update(pids)
        return [(pid, Path(f"{label}.{rank}")) for rank, pid in enumerate(pids)]

    def ends(self, ranks):
        """For each rank, its result, its error, or how it `Ended`."""
        deadline, ends = time.monotonic() + PATIENCE_S, []
        for pid, path in ranks:
            while (status := self._parent.submit(_poll, pid).result()) is None:
                assert time.monotonic() < deadline, f"{path.name} hangs"
                time.sleep(0.02)
            self.running.remove(pid)
            ends.append(pickle.loads(path.read_bytes()) if path.exists() else Ended(status))
        return ends

    def results(self, ranks):
        ends = self.ends(ranks)
        assert not any(isinstance(each, Exception | Ended) for each in ends), ends
        return ends

    def run(self, size, program, *arguments):
        return self.results(self.start(size, program, *arguments))

    def close(self):
        for pid in self.running:
            os.kill(pid, signal.SIGKILL)
            self._parent.submit(os.waitpid, pid, 0).result()


@contextlib.contextmanager
def parent_process():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as parent:
        yield parent


def _poll(pid):
    ended, status = os.waitpid(pid, os.WNOHANG)
    return os.waitstatus_to_exitcode(status) if ended else None


def _fork(label, rank, size, program, arguments):
    gc.freeze()  # A collection in the child would copy every page of the imported modules.
    if pid := os.fork():
        return pid
    try:
        os.chdir(label.parent)
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        torch.set_num_threads(1)
        seed_everything()
        dist.init_process_group("gloo", f"file://{label}.store", rank=rank, world_size=size)
        end = program(*arguments)
        meet(label.name)  # Its end would break a collective that another has yet to finish.
    except BaseException as error:  # pytest's failures are no `Exception`.
        traceback.print_exc()
        end = error if isinstance(error, swarmfill.SwarmfillError) else AssertionError(repr(error))
    try:
        Path(f"{label}.{rank}").write_bytes(pickle.dumps(end))
    finally:
        os._exit(0)
