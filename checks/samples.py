"""The account of the data: in each epoch, a sample is used once, shown to be bad, or owed."""

from collections import Counter, defaultdict

from checks.history import Findings, History
from checks.model import BATCH, SAMPLES
from checks.records import Record

Batch = tuple[int, ...]
FAILURES, PROOFS = 3, 2
OWED_FOR_A_DEATH = 2 * BATCH
"""Its batch, and its share of the samples that are kept to fill a trial."""


def batches(history: History, step: int, names: list[str]) -> list[tuple[str, Batch]]:
    offers = ((name, history.offer(name, step)) for name in names)
    return [(name, tuple(found[1]["batch"])) for name, found in offers if found]


class Evidence:
    """What the failures have shown against each sample since it was last used."""

    def __init__(self) -> None:
        self._failures = Counter[Batch]()
        self._sound = set[str]()
        # A sample's batches that have failed three times, and whether a sound worker confirmed it.
        self._against: dict[int, dict[Batch, bool]] = defaultdict(dict)

    def used(self, name: str, batch: Batch) -> None:
        self._sound.add(name)
        del self._failures[batch]
        for sample in batch:
            self._against.pop(sample, None)

    def failed(self, name: str, batch: Batch) -> None:
        self._failures[batch] += 1
        for sample in batch if self._failures[batch] >= FAILURES else ():
            own = self._against[sample]
            own[batch] = own.get(batch, False) or name in self._sound

    def has_suspect(self, batch: Batch) -> bool:
        return any(self._against.get(sample) for sample in batch)

    def convict(self) -> int | None:
        """A sample that has twice failed apart from the other suspects. That uses the proofs up."""
        for sample, own in self._against.items():
            tried, proofs = list(own), 0
            for index, batch in enumerate(tried):
                suspects = set(batch).intersection(tried[max(index - 1, 0)])
                proofs += own[batch] and suspects == {sample}
                if proofs == PROOFS:
                    for spent in tried[: index + 1]:
                        del own[spent], self._failures[spent]
                    return sample
        return None


class Deaths:
    """The departures that may explain a debt.

    No sample is fatal, so a newcomer ends it, unless a batch can have lost three workers.
    """

    def __init__(self) -> None:
        self.count, self._members = 0, set[str]()
        self._has_newcomer = False
        self._calm_ends = 0

    def note(self, update: Record, ends_epoch: bool, is_in_debt: bool) -> None:
        self._has_newcomer |= not self._members.issuperset(update["names"])
        self._members.update(update["names"])
        can_repay = self._has_newcomer and update["size"] > 1 and self.count < FAILURES
        if departed := update["departed"]:
            self.count += len(departed)
            self._members.difference_update(departed)
            self._has_newcomer, self._calm_ends = False, 0
        elif ends_epoch and (can_repay or not is_in_debt):
            self._calm_ends += 1
            self.count *= self._calm_ends < 2


def account(history: History) -> Findings:
    """Only the batches that are still out, and the samples that are owed, may lag behind."""
    uses, evidence = Counter(dict.fromkeys(range(SAMPLES), 0)), Evidence()
    out = BATCH * max(update["size"] for update in history.updates.values())
    skipped = epoch = 0
    debt = 0  # What was owed when an epoch last ended during a trial.
    deaths, has_late_trial, is_on_trial = Deaths(), False, False
    for step, update in history.updates.items():
        for name, batch in batches(history, step, update["names"]):
            evidence.used(name, batch)
            uses.update(batch)
        for name, batch in batches(history, step, update["nonfinite"]):
            evidence.failed(name, batch)
            if evidence.has_suspect(batch):  # At the epoch's end, its trial may find no filler.
                left = sum(count <= epoch for count in uses.values())
                has_late_trial |= left <= 2 * out + update["owed"]
                is_on_trial = True
        while skipped < update["skipped"] and (bad := evidence.convict()) is not None:
            skipped, is_on_trial = skipped + 1, False
            uses[bad] += 1
        if (ends_epoch := update["epoch"] > epoch) and has_late_trial:
            debt, has_late_trial = update["owed"], is_on_trial  # It may outlast its epoch.
        epoch = update["epoch"]
        least, most = min(uses.values()), max(uses.values())
        missing = sum(max(epoch - count, 0) for count in uses.values())
        lagging = sum(count < epoch for count in uses.values())
        deaths.note(update, ends_epoch, missing > 0)
        if skipped != update["skipped"]:
            wrong = "gave up a sample that had not twice failed apart from the other suspects"
        elif least > epoch or missing > update["owed"]:
            wrong = f"is in epoch {epoch} and owes {update['owed']}, and a sample has {least} uses"
        elif (lagging if deaths.count else missing) > debt + OWED_FOR_A_DEATH * deaths.count:
            wrong = "owes a sample that could have been used"
        elif sum(count < most - 1 for count in uses.values()) > out + lagging:
            wrong = "comes after a sample was used twice in one epoch"
        else:
            continue
        yield "data", f"step {step} {wrong}"
        return


CHECKS = [account]
