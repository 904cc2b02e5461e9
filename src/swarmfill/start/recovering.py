"""What `recover` learns from the machines that hold no state, just before it starts a run."""

from __future__ import annotations

from swarmfill.config import Config
from swarmfill.descent import Descent, choosing, continuing
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import Stage
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import require_no_handover
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking, wire
from swarmfill.start import notes
from swarmfill.start.choosing import has_ended, overtaking


async def descent_of_recovery(
    config: Config,
    credentials: Credentials,
    stopped: GroupStatus,
    is_chosen: bool,
    ends_handover: bool = False,
) -> Descent:
    """Raises `SwarmfillError` if the run has gone on, unless its survivor `is_chosen` by name."""
    addresses = (*(each.address for each in stopped.members), *config.neighbors)
    _, answers = await looking.glance(addresses, credentials, lambda _: False)
    waiters, states = looking.waiters_in(answers), looking.states_in(answers)
    shared = any(each.run == stopped.run for each in notes.shared(config).values())
    votes = any(
        isinstance(x, wire.Candidate) and x.has_copy_of(stopped.run) for x in answers.values()
    )
    is_saved = notes.shared_copy_step(config, stopped.run) >= 0
    if votes or is_saved or has_ended(stopped, waiters):
        require_no_handover(Stage.ENDED, False)
    heard = (each for each in looking.notes_in(answers) if not each.is_provisional)
    if shared or any(each.run == stopped.run for each in heard):  # A missing one may have saved.
        require_no_handover(Stage.DRAINED, ends_handover)
    if not (later := overtaking(stopped, waiters)):
        return continuing(stopped.origin, states)
    if is_chosen:
        return choosing(stopped.origin, stopped.step, states)
    raise SwarmfillError(
        f"The survivors are at step {stopped.step}, but {later}, a later checkpoint. Restart them, "
        f"and the job goes on from that. To give it up instead, pass `--from {stopped.name}`. "
        "Nothing was changed."
    )
