"""One step's deal: which of the pool's batches go to the workers that are running out."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Collection, Sequence

from swarmfill.data import quarantine
from swarmfill.data.balance import Balance
from swarmfill.data.hands import Hands, Screen
from swarmfill.data.pool import BatchPool
from swarmfill.data.spans import Span
from swarmfill.updates.results import Update


class Deal:
    """Each stream is dealt among its own readers, as if they were the whole group."""

    def __init__(
        self,
        pool: BatchPool,
        update: Update,
        holders: tuple[str, ...],
        wants: dict[str, int],
        screen: Screen,
        holds_suspects: Callable[[str], bool],
    ) -> None:
        self._holds_suspects = holds_suspects
        self._pool, self._update, self._hands = pool, update, Hands(wants)
        self._streams, catalog = pool.supply.streams, pool.catalog
        members, departed = (
            (*update.contributors, *update.nonfinite, *update.absent),
            {*update.departed},
        )
        members = tuple(name for name in members if name not in departed) if departed else members
        self._holders = holders
        self._checkers = [
            screen(catalog.readers(stream, members), pool.has_fresh(stream))
            for stream in self._streams
        ]
        self._takers = [
            set(catalog.readers(stream, tuple(wants))).difference(checkers.barred)
            for stream, checkers in enumerate(self._checkers)
        ]
        self._firsts: dict[str, list[Span]] = {}
        self._refill = min(wants.values())
        self._reserving: set[int] = set()
        """The streams whose fresh batches come from each worker's own reserve."""
        self._on_trial: set[str] = set()
        """The workers that may get or have a sole suspect, and so get no other of any stream."""
        self._doubtful: dict[int, set[str]] = {}
        """By stream, the workers that need fresh batches to show whether they are broken."""

    def hands(
        self, lent: Sequence[Span], pace: int, joiners: Collection[str], most: int
    ) -> dict[str, list[Span]]:
        """Each of the `joiners` begins with a fresh batch. `most` is the length of a full lease."""
        pool, hands, streams = self._pool, self._hands, self._streams
        leases = most * len(self._holders)
        balance = self._without_the_held() if len(streams) > 1 else None
        self._reserving = {
            stream
            for stream in streams
            if self._takers[stream] and pool.reserves.serve(stream, self._readers(stream), leases)
        }
        ready = pool.take_ready(lent, pace, unread={at for at in streams if not self._takers[at]})
        for span in filter(quarantine.is_sole_suspect, (*ready, *lent)):
            self._on_trial.update(self._readers(pool.stream_of(span)))
        self._firsts.update((name, self._first(name)) for name in joiners)
        for stream, own in itertools.groupby(sorted(ready, key=pool.stream_of), pool.stream_of):
            self._deal_again(stream, list(own))
        size = pool.supply.batch_size
        for stream in balance.by_readers() if balance else ():
            assert balance
            self._deal_plain(stream, balance.quotas(stream, self._room(stream), size))
        for stream in 0, *(balance.by_credit() if balance else ()):
            self._deal_plain(stream, self._room(stream))
        if balance:
            pool.balance = balance.after(pool.out(), self._refill * size, most * size)
        return {name: self.of(name) for name in hands.wants}

    def of(self, name: str) -> list[Span]:
        """What that worker has been dealt so far."""
        hands = self._hands
        return [*self._firsts.get(name, ()), *hands.of(name)] if name in hands.wants else []

    def _without_the_held(self) -> Balance:
        """A worker that is held or looks broken clears itself on the common data, while it can.

        Its lab's batches may be what it was held for, and nobody else may be there to take them.
        """
        pool, streams, broken = self._pool, self._streams, self._pool.health.broken()
        held = {*self._checkers[0].held, *broken}
        readers = list(map(self._readers, streams))
        sound = [len({*each}.difference(held)) if held else len(each) for each in readers]
        weights = [pool.supply.weight(stream) for stream in streams]
        balance = Balance(pool.balance, weights, [len(readers[0]), *sound[1:]])
        for stream in streams[1:]:
            # If every trainer is held, no lab is to blame, and the run waits for a sound one.
            is_any_held = bool(sound[0]) and sound[stream] < len(readers[stream])
            is_any_trusted = any(name not in broken for name in self._checkers[stream].usual)
            balance.note_readers(stream, is_any_held, is_any_trusted)
            if is_any_held and pool.has_fresh(stream):
                self._doubtful[stream] = broken
            if held and (pool.has_fresh(0) or balance.is_given_up(stream)):
                self._takers[stream].difference_update(held)
        return balance

    def _readers(self, stream: int) -> Collection[str]:
        return self._pool.catalog.readers(stream, self._holders)

    def _room(self, stream: int) -> dict[str, int]:
        return self._hands.room(self._takers[stream])

    def _first(self, name: str) -> list[Span]:
        for stream in self._streams:
            if name not in self._takers[stream]:
                continue
            first = self._pool.take_fresh(1, stream, name) if stream in self._reserving else []
            if first := first or self._pool.take_fresh(1, stream):
                self._hands.wants[name] -= 1
                return first
        return []

    def _deal_plain(self, stream: int, room: dict[str, int]) -> None:
        pool, hands = self._pool, self._hands
        if stream in self._reserving:
            room = hands.deal_evenly(pool.take_returned(sum(room.values()), stream), room)
            for name, count in room.items():
                room[name] -= hands.give(name, pool.take_fresh(count, stream, name))
        if wanted := sum(room.values()):
            hands.deal_evenly(pool.take(wanted, stream), room)

    def _deal_again(self, stream: int, ready: Sequence[Span]) -> None:
        """Deals the quarantine's `ready` batches, and puts back those that nobody takes."""
        pool, hands, checkers = self._pool, self._hands, self._checkers[stream]
        once, suspects, held, pressing, others = (list[Span]() for _ in range(5))
        for span in ready:
            if span.record.strikes == 1 and stream in self._reserving:
                once.append(span)  # Each worker that gets any must read their blocks.
            elif span.record.lost:
                suspects.append(span)
            elif quarantine.held_size(span):
                (pressing if pool.is_pressing(span) else held).append(span)
            else:
                others.append(span)
        takers = self._takers[stream]
        pool.put(hands.deal_held(pressing, checkers.last, checkers.held, takers))
        pool.put(hands.deal_held(held, checkers.usual, checkers.held, takers))
        witnesses = self._witnesses(stream)
        if any(map(quarantine.is_sole_suspect, suspects)):  # The stream's others are held back.
            witnesses -= {name for name in witnesses & takers if self._holds_suspects(name)}
        else:
            witnesses -= self._on_trial
        pool.put(hands.deal_suspects(suspects, witnesses, takers))
        pool.put(hands.deal_suspects(once, witnesses, takers, ways=2))
        pool.put(
            hands.deal_failed(
                others, takers.difference(checkers.held, self._doubtful.get(stream, ()))
            )
        )

    def _witnesses(self, stream: int) -> set[str]:
        """Who may get a batch that has lost a worker. A newcomer may be one that dies on any."""
        health, update = self._pool.health, self._update
        heard = set(self._pool.catalog.readers(stream, (*update.contributors, *update.nonfinite)))
        present = heard - {*update.departed, *health.absent}
        if health.lives_are_short:  # Its death would not count, and its lease has room in front.
            return present | self._takers[stream].difference(health.unfit)
        return present & health.proven or present.difference(health.unfit) or heard
