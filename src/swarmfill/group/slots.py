"""The offers that a trainer has deposited, each in its slot."""

from __future__ import annotations

import itertools

from msgspec.structs import replace

from swarmfill.group.events import MAX_DEPOSITS, Contribute, Deposit, Flaw


class Deposits:
    def __init__(self) -> None:
        self._held: dict[int, Deposit] = {}

    def put(self, deposit: Deposit) -> None:
        """Beyond the limit, the lowest slot is emptied."""
        self._held.pop(deposit.slot, None)
        if deposit.payload:
            held = self._held | {deposit.slot: deposit}
            self._held = dict(sorted(held.items())[-MAX_DEPOSITS:])

    def draw(self, contribution: Contribute) -> Contribute:
        """Fills in its offers. A commit that was paused may name some that have been replaced.

        It then gives none, since its note describes those that it names.
        """
        if not (slots := contribution.slots):
            return contribution
        held = {each.ticket: each for each in map(self._held.get, slots.numbers) if each}
        offers = tuple(map(held.get, contribution.tickets))
        lengths = {len(each.payload) for each in offers if each}
        is_whole = len(offers) == slots.count and held.keys() >= {*contribution.tickets} - {0}
        if is_whole and lengths == {slots.offer_bytes} and not contribution.flaw:
            return replace(contribution, offers=offers)
        return replace(contribution, flaw=Flaw.DECLARED, offers=(None,) * slots.count)

    def deposits(self, entered: Contribute | None) -> tuple[Deposit, ...]:
        """A slot that a commit has drawn on holds what it held then."""
        if not (entered and entered.slots):
            return tuple(self._held.values())
        later = (each for each in self._held.values() if each.slot not in entered.slots.numbers)
        return tuple(itertools.chain(filter(None, entered.offers), later))[:MAX_DEPOSITS]
