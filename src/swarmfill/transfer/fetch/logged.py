"""Checks each part group against its logged root, as soon as both are there. Pure.

The log's roots were computed by the members when they wrote those part groups. So one donor is
enough, and nobody hashes anything for the joiner.
"""

from __future__ import annotations

from collections.abc import Mapping

from swarmfill.roots import Table
from swarmfill.transfer.division import COMMON
from swarmfill.transfer.fetch.check import Faults, Remedies
from swarmfill.transfer.fetch.ledger import Ledger


class LogCheck:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._remedies = ledger, Remedies()
        self.wrong: set[int] = set()
        """The part groups that the log has contradicted, and that have yet to be fetched again."""
        self._matched: set[int] = set()
        """The part groups that have matched their logged root since they arrived."""
        self._own: set[int] = set()
        """The part groups that went wrong after a match, for which no donor can be blamed."""
        self.avoided: set[str] = set()
        """The donors that the wrong part groups should not come from again."""

    def judge(self, table: Table, ours: Mapping[int, bytes], complete: bool) -> Faults | None:
        """Compares our roots at the joiner's step with the log's, and returns any faults.

        Wrong parts are reported only once the state is `complete`, since a second sink would cut
        off the part groups that are on their way.
        """
        ledger, step = self._ledger, min(table.step, self._ledger.step)
        logged = {
            part_group: root
            for part_group in ours
            if ledger.versions[part_group] <= step and (root := table.root_at(part_group, step))
        }
        found = {part_group for part_group, root in logged.items() if root != ours[part_group]}
        self._own |= found & self._matched
        self.wrong |= found
        self._matched = (self._matched | logged.keys()) - self.wrong
        if not (self.wrong and (complete or COMMON in self.wrong)):
            return None
        wrong, self.wrong = self.wrong, set()
        return Faults(wrong, set(), wrong & self._own, self._remedies.choose(wrong, self._own))

    def blame(self, faults: Faults, donors: set[str]) -> Faults:
        """Avoids as many of the wrong part groups' sources as it can, and always leaves a donor.

        A bit may have flipped on this side, so nothing proves a donor wrong.
        """
        sources = [self._ledger.sources[part_group] for part_group in faults.wrong - faults.own]
        suspects = set[str]().union(*sources)
        alone = set[str]().union(*(each for each in sources if len(each) == 1))
        choices = self.avoided | suspects, alone or {*sorted(suspects)[1:]}
        self.avoided = next((each for each in choices if donors - each), set())
        return faults._replace(corrupt=self.avoided)

    def has_passed(self, table: Table, ours: Mapping[int, bytes]) -> bool:
        """Every part group has the root that the log holds for the joiner's step."""
        return self._ledger.landed and table.differing(self._ledger.step, ours) == set()
