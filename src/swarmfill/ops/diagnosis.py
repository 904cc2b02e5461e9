"""From measured links to a predicted join and step, and to what limits it. No I/O."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, fields
from typing import Literal

from swarmfill.bulk.streams import stream_count
from swarmfill.group.events import STRIPED_BYTES
from swarmfill.ops.wire import Host
from swarmfill.transfer.division import shard_bytes

Limit = Literal[
    "round trips", "processor", "shared link", "kernel buffers", "links", "updates", "budget"
]

GBPS = 125e6
"""In bytes a second."""
_ADMISSION_ROUND_TRIPS = 3
"""After the transfer: a member's digest, the request, and the vote."""
_SYNC_ROUND_TRIPS = 3
"""With the nearest member: the plan, the sum, and the vote."""
_SIDECAR_START_S = 0.2
_STEADY_S, _STEADY_BYTES = 0.05, 1 << 20
_STEADY_ROUND_TRIPS = 16
"""From a sample's first bytes to its last."""
_FAR_S = 0.01
_SLOW_OPENSSL = "3.0."
_BUFFERED_UPDATES = (
    "They may be too small for the updates, which have one stream from each neighbor. A join "
    "can then take many times as long as the state alone."
)


@dataclass(frozen=True)
class Sample:
    """The first part of one pull."""

    curve: tuple[tuple[float, int], ...]
    """Seconds since the call, and bytes verified by then."""
    state_bytes: int
    cores: float
    """How many this process kept busy."""

    @property
    def bytes_per_s(self) -> float:
        """Past slow start, and short of the tail, in which most links have nothing left to do."""
        points = [point for point in self.curve if point[1] <= 0.95 * self.state_bytes]
        if len(points) < 3:
            return max(self.curve[-1][1], 1) / self.curve[-1][0]
        (from_s, from_bytes), (to_s, to_bytes) = points[len(points) // 3], points[-1]
        return max(to_bytes - from_bytes, 1) / (to_s - from_s)

    def transfer_s(self, size_bytes: int) -> float:
        for at_s, verified_bytes in self.curve:
            if verified_bytes >= size_bytes:
                return at_s
        return at_s + (size_bytes - verified_bytes) / self.bytes_per_s


@dataclass(frozen=True)
class Neighbor:
    name: str
    address: str
    rtt_s: float
    host: Host
    alone: Sample

    @property
    def steady(self) -> bool:
        """False if the sample ended too soon to fill the link, which is then faster than seen."""
        span_s = self.alone.curve[-1][0] - self.alone.curve[0][0]
        long = span_s > max(_STEADY_S, _STEADY_ROUND_TRIPS * self.rtt_s)
        return long and self.alone.curve[-1][1] >= _STEADY_BYTES


@dataclass(frozen=True)
class Updates:
    """As a member's trainer sees them. The defaults are for a group that makes none."""

    update_bytes: float = 0.0
    period_s: float = math.inf
    sync_s: float = 0.0
    """From its contribution until the update arrives."""
    apply_s: float = 0.0
    parts: float = 1.0
    """Of the state. With several, a joiner applies updates while it pulls."""

    @classmethod
    def of(cls, figures: Mapping[str, float]) -> Updates:
        return cls(
            **{each.name: figures[each.name] for each in fields(cls) if each.name in figures}
        )


@dataclass(frozen=True)
class Room:
    """What the donors can hold of one step."""

    budgets_bytes: tuple[int | None, ...] = (None,)
    part_bytes: int = 0
    """Of the largest part. 0 if the state is pulled at one step."""

    def lacks(self, state_bytes: int) -> bool:
        each = shard_bytes(state_bytes)
        shards = sum(
            math.ceil(budget / each) if budget else math.inf for budget in self.budgets_bytes
        )
        return shards < math.ceil((self.part_bytes or state_bytes) / each)


@dataclass(frozen=True)
class Measured:
    host: Host
    neighbors: tuple[Neighbor, ...]
    together: Sample
    failures: Mapping[str, str]
    updates: Updates = Updates()
    room: Room = Room()
    local: tuple[Neighbor, ...] = ()
    """The donors on this machine. They are the `neighbors` only if no other member can serve."""
    with_local: Sample | None = None
    """All of a join's donors at once, if those are not the `neighbors`."""

    @property
    def pull(self) -> Sample:
        return self.with_local or self.together


@dataclass(frozen=True)
class Diagnosis:
    state_bytes: int
    gbps: float
    transfer_s: float
    """Of the state alone."""
    join_s: float
    """With the updates that pass meanwhile. Infinite if a joiner would never gain on them, or
    would be refused. NaN if the samples cannot tell."""
    update_bytes: int
    sync_s: float
    """How long one update would take with a member here."""
    step_s: float
    """The time between updates then, if the trainers wait for each. Infinite if it is not known."""
    overlapped_step_s: float
    """The same if they train on meanwhile, as under streaming DiLoCo."""
    limit: Limit
    explanation: str
    advice: tuple[str, ...]


def diagnose(measured: Measured, state_bytes: int) -> Diagnosis:
    updates = measured.updates  # They cross the links even if the state need not.
    transfer_s, rate = measured.pull.transfer_s(state_bytes), measured.together.bytes_per_s
    far_s = max(neighbor.rtt_s for neighbor in measured.neighbors)
    quiet_s = max(transfer_s, _SIDECAR_START_S) + _ADMISSION_ROUND_TRIPS * far_s
    join_s = _among_updates(quiet_s, updates, rate)
    limit, explanation = _limit(measured, state_bytes, quiet_s)
    buffered = _buffers_hold_updates(measured)
    if measured.room.lacks(state_bytes):
        limit, explanation = "budget", _blame_budgets(measured.room, state_bytes)
        join_s = math.inf if measured.room.part_bytes else quiet_s
    elif join_s > 2 * quiet_s:
        steady = any(each.steady for each in measured.neighbors)
        if steady or _among_updates(quiet_s, updates, math.inf) > 2 * quiet_s:
            limit, explanation = "updates", _blame_updates(updates, rate)
        else:
            join_s = math.nan  # The rate that was seen is mostly the time to connect.
    elif buffered:
        limit, explanation, join_s = "kernel buffers", _BUFFERED_UPDATES, math.nan
    near_s = min(neighbor.rtt_s for neighbor in measured.neighbors)
    sync_s = 2 * updates.update_bytes / rate + _SYNC_ROUND_TRIPS * near_s  # Out and back.
    return Diagnosis(
        state_bytes=state_bytes,
        gbps=rate / GBPS,
        transfer_s=transfer_s,
        join_s=join_s,
        update_bytes=int(updates.update_bytes),
        sync_s=sync_s,
        step_s=updates.period_s + max(sync_s - updates.sync_s, 0),
        overlapped_step_s=max(updates.period_s, sync_s + updates.apply_s),
        limit=limit,
        explanation=explanation,
        advice=tuple(_advice(measured, state_bytes, quiet_s, buffered)),
    )


def _buffers_hold_updates(measured: Measured) -> bool:
    """The state has many streams from each neighbor, and updates that are not striped have one."""
    updates = measured.updates
    rate = sum(_stream_rate(each, measured.host) for each in measured.neighbors)
    return rate * updates.period_s < updates.update_bytes < STRIPED_BYTES


def _among_updates(quiet_s: float, updates: Updates, rate: float) -> float:
    """They take their share of the links throughout, and `apply` takes its share of the time."""
    fetch_s, apply_s, period_s = updates.update_bytes / rate, updates.apply_s, updates.period_s
    if max(fetch_s, apply_s) >= period_s:
        return math.inf
    join_s = quiet_s / (1 - fetch_s / period_s)
    if updates.parts == 1:  # Replay begins only after the pull.
        join_s /= 1 - apply_s / period_s
    # The last one overlaps with nothing. A short join may meet none.
    return join_s + min(join_s / period_s, 1) * (fetch_s + apply_s)


def _blame_budgets(room: Room, state_bytes: int) -> str:
    what = "The largest part" if room.part_bytes else "The state has no parts to roll in, and it"
    outcome = "A join is refused" if room.part_bytes else "Training would wait for the whole pull"
    return (
        f"{what} has {room.part_bytes or state_bytes:,} bytes, and the donors' budgets hold "
        f"{sum(filter(None, room.budgets_bytes)):,} together. {outcome}. Raise "
        "`snapshot_budget_bytes` on the members, or declare smaller `parts`."
    )


def _blame_updates(updates: Updates, rate: float) -> str:
    needed = updates.update_bytes / updates.period_s
    return (
        f"They take {needed / GBPS:.3g} of these links' {rate / GBPS:.3g} Gbps, and applying them "
        f"takes {updates.apply_s / updates.period_s:.0%} of a member's time. Fewer or smaller ones "
        "would help, as with streaming DiLoCo."
    )


def _limit(measured: Measured, state_bytes: int, join_s: float) -> tuple[Limit, str]:
    together, rate = measured.pull, measured.pull.bytes_per_s
    offered = sum(neighbor.alone.bytes_per_s for neighbor in measured.neighbors)
    capped = [each for each in measured.neighbors if _fills_its_buffers(each, measured.host)]
    if state_bytes / rate < join_s / 2:
        return "round trips", "Most of the time goes to starting up, slow start and admission."
    if together.cores > 0.7 * measured.host.cores:
        return "processor", (
            f"Receiving kept {together.cores:.1f} of the {measured.host.cores} cores here busy."
        )
    if rate < 0.6 * offered and all(neighbor.steady for neighbor in measured.neighbors):
        return "shared link", (
            f"One at a time the neighbors add up to {offered / GBPS:.3g} Gbps, but together they "
            f"give {rate / GBPS:.3g}. They share something, most likely this machine's own link."
        )
    if sum(neighbor.alone.bytes_per_s for neighbor in capped) > offered / 2:
        return "kernel buffers", ("The fastest links carry all that their TCP buffers can hold.")
    return "links", "Each neighbor gives what it can. More or faster ones would help."


def _stream_rate(neighbor: Neighbor, here: Host) -> float:
    """The kernel counts its bookkeeping against a buffer, and that takes most of a small one."""
    buffer_bytes = min(neighbor.host.send_buffer_bytes, here.receive_buffer_bytes)
    usable_bytes = buffer_bytes * (0.5 if buffer_bytes >= 1 << 20 else 0.15)
    return usable_bytes / neighbor.rtt_s if usable_bytes and neighbor.rtt_s else math.inf


def _fills_its_buffers(neighbor: Neighbor, here: Host) -> bool:
    streams = stream_count(neighbor.rtt_s, neighbor.alone.state_bytes)
    return neighbor.alone.bytes_per_s / streams > _stream_rate(neighbor, here)


def _tuning_advice(measured: Measured) -> Iterator[str]:
    """A joiner counts on its neighbors' tuning only if its own host is tuned."""
    far = {each.name: each.host for each in measured.neighbors if each.rtt_s > _FAR_S}
    if not far:
        return
    hosts = {"this machine": measured.host} | far
    if stock := [name for name, host in hosts.items() if not host.tuned]:
        yield (
            "Far links spend several round trips of each join in slow start. To skip it, run "
            f"`swarmfill tune --port N` as root, with the worker's port, on {', '.join(stock)}."
        )
    if not measured.host.opens_wide:
        yield "This machine cannot receive a join that skips slow start. That needs Linux 6.10."


def _advice(measured: Measured, state_bytes: int, join_s: float, buffered: bool) -> Iterator[str]:
    """`buffered` says that TCP's buffers hold back the updates."""
    here = measured.host
    if local := ", ".join(f"{each.name} at {each.address}" for each in measured.local):
        yield f"A join would pull from this machine's own {local}. " + (
            "The rates and the step are those of the links to other machines."
            if measured.with_local
            else "No member elsewhere could serve, so its links were not measured."
        )
    for neighbor in measured.neighbors:
        there = neighbor.host
        if buffered or _fills_its_buffers(neighbor, here):
            sender = there.send_buffer_bytes <= here.receive_buffer_bytes
            setting, where = ("wmem", neighbor.name) if sender else ("rmem", "this machine")
            size = max(4 * min(there.send_buffer_bytes, here.receive_buffer_bytes), 64 << 20)
            yield (
                f"TCP buffers hold back {neighbor.name}. On {where}, run "
                f"sysctl -w net.ipv4.tcp_{setting}='4096 131072 {size}'"
            )
        if there.congestion_control != "bbr" and neighbor.rtt_s > _FAR_S:
            yield (
                f"{neighbor.name} sends with {there.congestion_control}, which slows down sharply "
                "when a far link loses packets. There, run "
                "modprobe tcp_bbr && sysctl -w net.ipv4.tcp_congestion_control=bbr"
            )
    yield from _tuning_advice(measured)
    hosts = {"this machine": here} | {each.name: each.host for each in measured.neighbors}
    if old := [name for name, host in hosts.items() if host.openssl.startswith(_SLOW_OPENSSL)]:
        yield (
            f"Streams are encrypted with OpenSSL 3.0 on {', '.join(old)}. Later versions are four "
            "times faster on processors with AVX-512. There, install a wheel from `make wheel` "
            "with `pip install --force-reinstall`, or build again with "
            "SWARMFILL_OPENSSL=conda-forge."
        )
    if not all(each.steady for each in measured.neighbors):
        yield "The samples were too short to fill every link, so a join or a step may be faster."
    if join_s > 2:
        yield (
            f"A 2 s join needs over {state_bytes / 2 / GBPS:.3g} Gbps. A standby fetches the state "
            "ahead of need, and then joins in under a second."
        )
