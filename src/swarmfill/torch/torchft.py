"""A torchft `CheckpointTransport` that heals a replica from all healthy replicas at once."""

from __future__ import annotations

import copy
import functools
import logging
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch.distributed.tensor._dtensor_spec import DTensorSpec, TensorMeta
from torch.utils import _pytree as pytree
from torchft import Manager
from torchft.checkpointing.transport import CheckpointTransport

from swarmfill import shortage
from swarmfill.errors import JoinRefused, UnsupportedValue
from swarmfill.net.credentials import Credentials
from swarmfill.state.layout import Capture, Description, Load
from swarmfill.state.placement import Placement, Places, plan
from swarmfill.torch.device import devices
from swarmfill.torch.state import places, tensors
from swarmfill.torch.state.stream import TensorCapture, TensorLoad
from swarmfill.transfer import Progress, Pulled, Server, pull

log = logging.getLogger(__name__)

_SMALL_BYTES = 1 << 20
_SUMMING_SHARE = 0.2
"""Of the time for which a source serves."""
_PLACEMENTS: dict[str, Any] = {kind.__name__: kind for kind in (Shard, Replicate, Partial)}


class Transport(CheckpointTransport[Any]):  # type: ignore[misc]
    """Give it to `Manager(checkpoint_transport=...)`, then call `serve(manager)`.

    `peers` are the `listen` addresses of this rank in the other replicas; dead ones do no harm.
    torchft's chosen source says what the state is, and the others' blocks count where they match.
    """

    def __init__(
        self,
        credentials: Path | str,
        listen: str = "0.0.0.0:7400",
        peers: Sequence[str] = (),
        *,
        advertise: str | None = None,
    ) -> None:
        self._credentials = Credentials.load(credentials)
        self._server = Server(self._credentials, listen)
        self._server.state_reader.watches_size = False  # The program's callback may be slow.
        self.address = advertise or self._server.address
        self.peers = peers
        self.pulled: Pulled | None = None
        """How the last healing went."""
        self._manager: Manager | None = None
        self._offered: int | None = None
        self._sending_until = 0.0
        """If this is the chosen source: the end of the healers' time."""
        self._lock = threading.Lock()

    def serve(self, manager: Manager) -> None:
        """Offers this replica's state at every step, and not only when it is the chosen source."""
        self._manager = manager
        _read_shards_between_steps(manager)

    def metadata(self) -> str:
        """torchft calls it before each quorum, and the optimizer will not step before the next."""
        if manager := self._manager:
            step, read = manager.current_step(), manager._manager_state_dict
            with self._lock:
                if step != self._offered:
                    self._publish(step, _Offered(lambda: _flat(read())))
        return self.address

    def send_checkpoint(
        self, dst_ranks: list[int], step: int, state_dict: Any, timeout: timedelta
    ) -> None:
        """The source trains on meanwhile, so it serves copies of what may change.

        Those are the small tensors, such as BatchNorm's statistics, and all of them once a large
        one has been seen to change.
        """
        live = _flat(state_dict)  # An unsupported value is raised here, where torchft sees it.
        large = _Watched([each for each in live.tensors.values() if not _is_small(each)])
        offered = _Offered(functools.partial(_copied, live, _is_small))
        offered.capture().describe()
        with self._lock:
            self._publish(step, offered)
        self._sending_until = until = time.monotonic() + timeout.total_seconds()

        def watch() -> None:
            while self._sending_until == until > time.monotonic():
                if large.have_changed():
                    whole = _Offered(functools.partial(_copied, live, torch.is_tensor))
                    whole.capture().describe()
                    with self._lock:
                        if self._sending_until == until:
                            self._publish(step, whole)
                    return
                time.sleep(0.01)

        shortage.start(threading.Thread(target=watch, name="swarmfill-watch", daemon=True))

    def disallow_checkpoint(self) -> None:
        """The chosen source waits for the heals under way. The other replicas are only help."""
        while time.monotonic() < self._sending_until and self._server.statistics().joins:
            time.sleep(0.005)
        self._sending_until = 0.0
        with self._lock:
            self._offered = None
            self._server.withdraw()

    def recv_checkpoint(self, src_rank: int, metadata: str, step: int, timeout: timedelta) -> Any:
        self._sending_until = 0.0
        self.disallow_checkpoint()  # What this replica holds is about to be replaced.
        deadline = time.monotonic() + timeout.total_seconds()
        late = TimeoutError(f"Healing to step {step} from {metadata} timed out after {timeout}.")
        received, elsewhere = _Received(), False

        def check(progress: Progress) -> None:
            nonlocal elsewhere
            if elsewhere := progress.step != step:
                raise JoinRefused(f"{metadata} is at step {progress.step}, and not at {step}")
            if time.monotonic() > deadline:
                raise late

        result: Future[Pulled] = Future()

        def run() -> None:
            try:
                peers = [peer for peer in self.peers if peer != self.address]
                patience_s = timeout.total_seconds()
                options: dict[str, Any] = {"authority": metadata, "patience_s": patience_s}
                options |= {"min_step": step, "on_progress": check}
                while not result.done():
                    try:
                        result.set_result(pull(received, self._credentials, peers, **options))
                    except JoinRefused as refusal:
                        # A source whose tensors changed under the pull will soon offer copies.
                        if elsewhere or not refusal.state_changed or time.monotonic() > deadline:
                            raise
            except Exception as error:
                result.set_exception(error)

        # It writes only tensors of its own, so after a timeout it can be left to give up.
        shortage.start(threading.Thread(target=run, name="swarmfill-heal", daemon=True))
        try:
            self.pulled = result.result(timeout.total_seconds())
        except TimeoutError:
            raise late from None
        except JoinRefused as refusal:  # Its patience ends at the same moment.
            if time.monotonic() < deadline:
                raise
            raise late from refusal
        log.info("Healed to step %d from %s.", step, dict(self.pulled.bytes_by_source))
        return received.state_dict

    def shutdown(self, wait: bool = True) -> None:
        with self._lock:
            self._sending_until = 0.0
        self._server.close()

    def _publish(self, step: int, offered: _Offered) -> None:
        if self._offered is not None:
            self._server.withdraw()
        self._offered = step
        self._server.publish(step, offered)


def _flat(state_dict: Any) -> tensors.Flat:
    return tensors.Flat(reduce=_reduce_sharded).of(state_dict)


def _is_small(tensor: torch.Tensor) -> bool:
    return tensor.untyped_storage().nbytes() <= _SMALL_BYTES


class _Watched:
    """A write through `.data` moves no version, so the bytes are summed too, but more seldom."""

    def __init__(self, live: Sequence[torch.Tensor]) -> None:
        self._live, self._sum_at = live, 0.0
        self._versions, self._sums = self._read_versions(), self._read_sums()

    def have_changed(self) -> bool:
        return self._read_versions() != self._versions or (
            time.monotonic() > self._sum_at and self._read_sums() != self._sums
        )

    def _read_versions(self) -> list[int]:
        return [each._version for each in self._live if not each.is_inference()]

    def _read_sums(self) -> list[int]:
        began, sums = time.monotonic(), []
        for storage in {each.untyped_storage(): None for each in self._live}:
            content = torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)
            words = len(content) // 8 * 8
            sums += [int(content[:words].view(torch.int64).sum()), int(content[words:].sum())]
        self._sum_at = began + (time.monotonic() - began) / _SUMMING_SHARE
        return sums


def _copied(live: tensors.Flat, chosen: Callable[[torch.Tensor], bool]) -> tensors.Flat:
    """With copies in the host's memory of the chosen tensors, which lie and overlap as those do."""
    flat, copies = copy.copy(live), {}
    flat.tensors = dict(live.tensors)
    for name, tensor in live.tensors.items():
        if chosen(tensor) and not (tensor.is_conj() or tensor.is_neg()):
            storage = tensor.untyped_storage()
            if (key := (storage.device, storage.data_ptr())) not in copies:
                room = torch.empty(storage.nbytes(), dtype=torch.uint8, device="cpu")
                copies[key] = room.untyped_storage().copy_(storage)
            place = tensor.storage_offset(), tensor.shape, tensor.stride()
            empty = torch.empty(0, dtype=tensor.dtype, device="cpu")
            flat.tensors[name] = empty.set_(copies[key], *place)
    return flat


def _read_shards_between_steps(manager: Manager) -> None:
    """FSDP2's `state_dict` reshards the model, which would pull it from under a forward pass.

    So a state with DTensors is asked for as each step begins, on the training thread, and the
    threads of torchft and of this transport get that. Any other is asked for only when needed.
    """
    start, read = manager.start_quorum, manager._manager_state_dict

    def start_quorum(*arguments: Any, **options: Any) -> Any:
        state_dict = read()
        if pytree.tree_any(lambda leaf: isinstance(leaf, DTensor), state_dict):
            manager._manager_state_dict = lambda: state_dict
        else:
            manager.start_quorum, manager._manager_state_dict = start, read
        return start(*arguments, **options)

    manager.start_quorum = start_quorum


class _Offered:
    """A state dict that is only read, and is not even asked for until it is needed."""

    def __init__(self, read: Callable[[], tensors.Flat]) -> None:
        in_use = torch.cuda.is_initialized()  # type: ignore[no-untyped-call]
        gpus = [devices.at(torch.device("cuda", torch.cuda.current_device()))] if in_use else []
        flatten = functools.cache(read)
        self._capture = TensorCapture(
            flatten, lambda: Placement(b"", places.places_of(flatten())).encode(), gpus
        )

    def capture(self) -> Capture:
        return self._capture

    def load(self, description: Description) -> Load:
        raise UnsupportedValue("state", "a checkpoint that is being served cannot be loaded")


class _Received:
    """A state dict that is built from the manifest, on the CPU as torchft's own transport does."""

    state_dict: Any = None

    def capture(self) -> Capture:
        return _Offered(lambda: _flat(self.state_dict)).capture()

    def load(self, description: Description) -> Load:
        made = {spec.name: tensors.allocate(spec) for spec in description.tensors}
        theirs = Placement.decode(description.seeded).places
        places.lay_out(made, (), theirs, plan({}, theirs, ()))
        return TensorLoad(list(made.values()), functools.partial(self._finish, made, theirs))

    def _finish(
        self, made: dict[str, torch.Tensor], theirs: Places, description: Description
    ) -> None:
        self.state_dict = tensors.rebuild(
            description.values, made.__getitem__, _rebuild_sharded, theirs
        )


def _reduce_sharded(value: Any, path: str) -> Any:
    """torchft heals each rank from the same rank of other replicas, so a shard can go as it is."""
    if not isinstance(value, DTensor):
        return NotImplemented
    placements = []
    for placement in value.placements:
        kind = type(placement).__name__
        if kind not in _PLACEMENTS:
            raise UnsupportedValue(path, f"its placement, {kind}, is not supported")
        given = [getattr(placement, key) for key in ("dim", "reduce_op") if hasattr(placement, key)]
        placements.append((kind, given))
    mesh = value.device_mesh
    axes = getattr(getattr(mesh, "_layout", None), "axes", None)
    return {
        # A slice of a mesh equals only one that lies in the same way among its root's ranks.
        "layout": axes and (mesh._rank_map.tolist(), [(at.shape, at.stride) for at in axes]),
        "local": value._local_tensor,
        "mesh": (mesh.device_type, mesh.mesh.tolist(), mesh.mesh_dim_names),
        "groups": getattr(mesh, "_dim_group_names", None),
        "placements": placements,
        "shape": value.shape,
        "stride": value.stride(),
    }


def _rebuild_sharded(plain: dict[str, Any]) -> DTensor:
    device_type, ranks, names = plain["mesh"]
    mesh = DeviceMesh(device_type, ranks, mesh_dim_names=names, _init_backend=False)
    if plain.get("layout"):
        root, axes = plain["layout"]
        layout: Any = type(mesh._layout)
        axis = type(mesh._layout[0])
        mesh = DeviceMesh(
            device_type,
            mesh_dim_names=names,
            _init_backend=False,
            _layout=layout([axis(shape or (1,), stride or (0,)) for shape, stride in axes]),
            _rank_map=torch.tensor(root, dtype=torch.int, device="cpu"),
        )
    if plain["groups"] is not None:  # Every replica makes its groups alike, so under these names.
        mesh._dim_group_names = plain["groups"]
    placements = tuple(_PLACEMENTS[kind](*given) for kind, given in plain["placements"])
    meta = TensorMeta(plain["shape"], plain["stride"], plain["local"].dtype)
    return DTensor(plain["local"], DTensorSpec(mesh, placements, meta), requires_grad=False)
