"""Carries large states of a program's hooks from a teller to a joiner.

The joiner asks in a note, and sits steps out. The teller attaches the states to its description at
its next commit, and says so in its note. The joiner fetches them while the group waits for its next
gradient. So the states are of a known point in the loop, and cost nothing while nobody joins.
"""

from __future__ import annotations

import time

from swarmfill.torch.integrations.hooked import Hooked
from swarmfill.torch.integrations.planned import PlannedReplica
from swarmfill.torch.member import Worker
from swarmfill.torch.state import tensors
from swarmfill.transfer import Puller, wire

_ASKING_STEPS = 8
_PATIENCE_S, _POLL_S = 120.0, 0.005


def attach(hooked: Hooked, replica: PlannedReplica, worker: Worker) -> None:
    """For each commit. The states stay for one step more, in case the joiner is slow to ask."""
    state, (step, name, _) = replica.state, replica.attachment
    replica.attaching = ""
    if (step, name) == (worker.step, worker.core.name):
        return
    state.attached = b""
    tells = replica.teller in ("", worker.core.name) and not hooked.lacks_large(replica.hooked)
    if replica.attachment_is_wanted and tells:
        shared = {each.untyped_storage().data_ptr() for each in state.survey()[0].tensors.values()}
        state.attached, replica.attaching = hooked.pack_large(shared - {0}), worker.address


def fetch(hooked: Hooked, replica: PlannedReplica, worker: Worker) -> None:
    """For a joiner that has just committed. In a later epoch it tries again."""
    for _ in range(_ASKING_STEPS):
        if not hooked.lacks_large(replica.hooked) or replica.has_left_epoch:
            return
        step, name, address = replica.attachment
        if name and step == worker.step:
            hooked.load_large(_attached_by(worker, name, address))
            return
        if not replica.steps_left():
            break
        replica.ask_for_attachment(worker.core)
    hooked.load_large(b"")


def _attached_by(worker: Worker, name: str, address: str) -> bytes:
    engine, give_up_at = worker.core._engine, time.monotonic() + _PATIENCE_S
    with Puller(engine.credentials, [address], run=engine.life.run) as puller:
        asking = puller.describe(worker.step, name)
        while not asking.outline:
            teller = asking.roster.members.get(address)
            if (teller and teller.failure) or time.monotonic() > give_up_at:
                return b""
            time.sleep(_POLL_S)
        seeded = wire.unpack_description(asking.outline.description).seeded
    return bytes(tensors.unpack(seeded).get("attached", b""))
