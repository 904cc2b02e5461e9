"""Whether a learner's updates arrive as fast as the group makes them."""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from swarmfill.group.context import Context
from swarmfill.group.events import Crowded
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import View

CLOSE_STEPS = 2
"""A learner this near to the group's step has caught up."""
_CROWDED_S = 1.5
_RELAYED_S = 10.0
"""In a large crowd a few seconds are only the way from learner to learner."""
_DROWNED_S = 3.0
_WARM_UP_S = 1.0
"""New links and their slow start come first, and are no part of a trial."""
_TRIAL_S = 2.5
_TRIAL_STEPS = 4
_LAST_CHANCE_S = 1.0
_PULL_MARGIN = 1.25
"""The pull counts whole blocks, which can hide this much."""


class Shortfall(NamedTuple):
    """Bytes a second over one trial, in which the learner lost ground."""

    needed: float
    carried: float
    """By all links, with the state's bytes."""
    lag: int


class _Count(NamedTuple):
    at: float
    fed_bytes: int
    pulled_bytes: int
    made_bytes: int
    """By the group, as far as it has heard."""

    def since(self, earlier: _Count) -> tuple[int, int]:
        return self.fed_bytes - earlier.fed_bytes, max(0, self.pulled_bytes - earlier.pulled_bytes)


@dataclass
class _Trial:
    start: _Count
    failed: _Count | None = None
    steps: dict[tuple[str, int], list[tuple[float, int, int]]] = field(default_factory=dict)
    """The first, second and last step that each member announced, with the bytes made by then.
    They are timed by its own clock, since heartbeats arrive in bursts. The first may be old
    news."""
    bytes_per_s: float = 0.0

    def note(self, peer: Peer) -> None:
        seen = self.steps.setdefault((peer.name, peer.incarnation), [])
        if not seen or peer.state.step > seen[-1][1]:
            seen[2:] = [(peer.heartbeat_at, peer.state.step, peer.state.made_bytes)]
            if len(seen) == 3 and seen[2][1] - seen[1][1] >= _TRIAL_STEPS:
                self.bytes_per_s = (seen[2][2] - seen[1][2]) / max(seen[2][0] - seen[1][0], 1e-6)


class LearnerPace:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.pulled = False
        self.pulled_bytes: dict[str, int] = {}
        self.behind_s = 0.0
        """How long ago it first heard of the oldest step that it lacks."""
        self.is_relayed = False
        """Its updates pass through several learners, so their delay says little of its own link."""
        self._announced: deque[tuple[int, _Count]] = deque(maxlen=1 << 14)
        self._crowded = False
        self._trial: _Trial | None = None
        self._lagging_since: float | None = None
        self._heartbeat_at = self._heartbeat_seen_at = 0.0

    def finish_pull(self) -> None:
        if not self.pulled:
            self.pulled, self._trial = True, None
            self._crowd(False)

    def restart(self) -> None:
        self.behind_s, self._trial, self._lagging_since = 0.0, None, None
        self._announced.clear()

    def unheard(self, for_s: float) -> None:
        """No member's heartbeat has got through. The pull may have filled a slow link's queue."""
        if for_s > _DROWNED_S:
            self._crowd(True)

    def measure(
        self, view: View, members: list[Peer], update_bytes: int, fed_bytes: int
    ) -> Shortfall | None:
        """Holds the pull while it crowds out the updates. Something only if that is no help."""
        now, foremost = self._context.clock.now, max(members, key=lambda peer: peer.state.step)
        lag, made_bytes = foremost.state.step - view.step, foremost.state.made_bytes
        count = _Count(now, fed_bytes, sum(self.pulled_bytes.values()), made_bytes)
        trial, lacking_bytes = self._trial, made_bytes - view.made_bytes
        log = self._context.log
        kept_bytes = log.fetched_cap_bytes if self.is_relayed else log.cap_bytes
        self._note_delay(view.step, foremost, count)
        if lag <= CLOSE_STEPS:
            self._trial = self._lagging_since = None
            # Then it only seems to be close.
            self._crowd(now - self._heartbeat_seen_at > _DROWNED_S)
            return None
        self._lagging_since = self._lagging_since or now
        if trial and trial.failed:
            self._crowd(False)  # A pull that is held cannot say what it has received.
        elif self._is_held_up(members) or lacking_bytes > kept_bytes // 2:
            self._crowd(True)  # Or the sources would drop updates that have yet to be sent.
        else:
            self.unheard(now - self._heartbeat_seen_at)
        if trial is None:
            self._trial = _Trial(count) if now - self._lagging_since > _WARM_UP_S else None
            return None
        for peer in members:
            trial.note(peer)
        return self._judge(trial, count, update_bytes, lag)

    def overtaken(self, refused_at: float) -> Shortfall | None:
        """Whether the links are why its updates were dropped. Large ones are, before any trial.

        Nothing is sent after a refusal, so the time since then says nothing of the links. Nor does
        a source that has sent nothing at all, as one does that has fallen behind itself.
        """
        if not (announced := [each for each in self._announced if each[1].at <= refused_at]):
            return None
        (first_step, first), (last_step, last) = announced[0], announced[-1]
        if last_step - first_step < CLOSE_STEPS or (took_s := last.at - first.at) < _WARM_UP_S:
            return None
        needed = (last.made_bytes - first.made_bytes) / took_s
        carried = sum(last.since(first)) / took_s
        lag = last_step - first_step + 1
        return Shortfall(needed, carried, lag) if 0 < _PULL_MARGIN * carried < needed else None

    def _is_held_up(self, members: list[Peer]) -> bool:
        """A member's heartbeats show the queue of this learner's own link."""
        if not self.is_relayed or self.behind_s > _RELAYED_S:
            return self.behind_s > _CROWDED_S
        echoes = [each.echo for each in members if self._context.is_member(each)]
        return self._context.clock.now - max(echoes, default=0.0) > _CROWDED_S

    def _note_delay(self, step: int, foremost: Peer, count: _Count) -> None:
        now, announced = self._context.clock.now, self._announced
        if foremost.heartbeat_at != self._heartbeat_at:
            self._heartbeat_at, self._heartbeat_seen_at = foremost.heartbeat_at, now
        if not announced or foremost.state.step > announced[-1][0]:
            announced.append((foremost.state.step, count))
        while announced and announced[0][0] <= step:
            announced.popleft()
        self.behind_s = now - announced[0][1].at if announced else 0.0

    def _judge(self, trial: _Trial, count: _Count, update_bytes: int, lag: int) -> Shortfall | None:
        """A trial goes on until it is a whole update short, however narrow the miss. Then it goes
        on a little more, since links that were only down for a moment soon make up for it."""
        took_s, needed = count.at - trial.start.at, trial.bytes_per_s
        if took_s < _TRIAL_S or not needed:
            return None
        fed_bytes, pulled_bytes = count.since(trial.start)
        due_bytes: float = count.made_bytes - trial.start.made_bytes
        if due_bytes >= _TRIAL_STEPS * update_bytes:  # Fewer updates than that give no true rate.
            due_bytes = needed * took_s
        if self._context.ranked and (last := self._context.last_plan) and last[0].needed_rate:
            # A group that repays a backlog is faster than its training, but not for long.
            due_bytes = min(due_bytes, last[0].needed_rate * took_s)
        missed_bytes = due_bytes - fed_bytes - _PULL_MARGIN * pulled_bytes
        if missed_bytes <= 0:
            self._trial = _Trial(count)
        elif trial.failed is None:
            trial.failed = count if missed_bytes > update_bytes else None
        elif (since_s := count.at - trial.failed.at) >= _LAST_CHANCE_S:
            self._trial = _Trial(count)
            recovering = count.fed_bytes - trial.failed.fed_bytes >= needed * since_s
            if missed_bytes > update_bytes and not recovering:
                return Shortfall(needed, (fed_bytes + pulled_bytes) / took_s, lag)
        return None

    def _crowd(self, active: bool) -> None:
        if (active := active and not self.pulled) != self._crowded:
            self._crowded = active
            self._context.outputs.append(Crowded(active))
