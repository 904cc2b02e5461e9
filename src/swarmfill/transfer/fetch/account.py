"""Who gave how much in one pull, and when. Pure."""

from __future__ import annotations

import math
from collections.abc import Iterable
from dataclasses import dataclass

from swarmfill.bulk.streams import Counters
from swarmfill.transfer.division import COMMON
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.roster import Line, Member
from swarmfill.transfer.report import Progress, Pulled, Source


@dataclass
class _Use:
    """This pull's use of one link, whose counters may include earlier pulls."""

    before: Counters
    latest: Counters
    streams: int = 0
    first_byte_at: float | None = None
    last_byte_at: float | None = None

    def has_come(self, counters: Counters) -> bool:
        """Whether anything but handshakes and padding has arrived."""
        return counters.received_bytes > self.before.received_bytes


class PullAccount:
    def __init__(self, now: float) -> None:
        self._began = self._pinned_at = now
        self.step = self.retries = 0
        self._numbers: dict[str, int] = {}
        self._uses: dict[Line, _Use] = {}

    def source(self, name: str) -> int:
        """Returns the number by which a sink knows this donor."""
        return self._numbers.setdefault(name, len(self._numbers) + 1)

    def pinned(self, now: float, step: int) -> None:
        self._pinned_at, self.step = now, step

    def observe(self, now: float, members: Iterable[Member]) -> bool:
        """Reads the links' counters, and returns whether any new byte has arrived."""
        fresh = {each.line: each.counters for each in members}
        for line, counters in fresh.items():
            if line not in self._uses:
                self._uses[line] = _Use(counters, counters)
        moved = False
        for line, use in self._uses.items():
            counters = fresh.get(line) or line.counters
            if counters.read_bytes > use.latest.read_bytes and use.has_come(counters):
                first_s, last_s = (age if age < math.inf else 0.0 for age in counters.ages_s)
                use.first_byte_at = use.first_byte_at or max(now - first_s, self._began)
                use.last_byte_at, moved = max(now - last_s, use.first_byte_at), True
            use.latest, use.streams = counters, max(use.streams, counters.streams)
        return moved

    def progress(self, ledger: Ledger, verified_bytes: int) -> Progress:
        by_source = {name: ledger.used[number] for name, number in self._numbers.items()}
        common_bytes = 0
        for describer in ledger.sources[COMMON]:
            common_bytes = ledger.shape.part_group_bytes[COMMON]
            by_source[describer] = by_source.get(describer, 0) + common_bytes
        pairs = [(line.counters, use.before) for line, use in self._uses.items()]
        come = sum(
            a.stored_bytes + a.wasted_bytes - b.stored_bytes - b.wasted_bytes for a, b in pairs
        )
        useful = ledger.shape.nbytes - sum(ledger.left) - ledger.used[0]
        return Progress(
            step=self.step,
            verified_bytes=verified_bytes,
            total_bytes=ledger.shape.nbytes,
            bytes_by_source={name: size for name, size in by_source.items() if size},
            wasted_bytes=max(
                0, come + common_bytes - (sum(by_source.values()) if ledger.landed else useful)
            ),
            wire_bytes=common_bytes + sum(now.wire_bytes - then.wire_bytes for now, then in pairs),
            retries=self.retries,
        )

    def pulled(
        self,
        ledger: Ledger,
        run: bytes,
        root: bytes,
        witnesses: Iterable[str],
        outvoted: Iterable[str],
    ) -> Pulled:
        final = self.progress(ledger, ledger.shape.nbytes)
        uses = sorted(self._uses.items(), key=lambda each: each[1].latest.stored_bytes)
        sources = {  # Of several lines to one member, the busiest stands for it.
            line.name: Source(
                address=line.address,
                rtt_s=line.rtt_s,
                streams=use.streams,
                first_byte_s=use.first_byte_at and use.first_byte_at - self._began,
                last_byte_s=use.last_byte_at and use.last_byte_at - self._began,
                bytes=final.bytes_by_source.get(line.name, 0),
            )
            for line, use in uses
        }
        return Pulled(
            run=run,
            step=self.step,
            root=root,
            retries=self.retries,
            wasted_bytes=final.wasted_bytes,
            wire_bytes=final.wire_bytes,
            state_bytes=final.total_bytes,
            bytes_by_source=final.bytes_by_source,
            sources=sources,
            pinned_s=self._pinned_at - self._began,
            outvoted=tuple(sorted(outvoted)),
            witnesses=tuple(witnesses),
        )
