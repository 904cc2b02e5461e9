"""Proves from a recorded run's sums that each sample reached each part once."""

import collections

from tests.faults.mixture.life import DATA, SAMPLES
from tests.faults.recording import PARTS, forged, steps


def judge(rows, skip):
    """Raises at a violation. Otherwise it gives some counts."""
    kept, undone = _history(rows)
    assert [each["number"] for each in kept] == list(range(len(kept))), "a sync is missing"
    parts = [collections.Counter() for _ in range(PARTS)]
    for sync in kept:
        assert sync["noise"] < 0.4, "a sum is no whole number of samples"
        parts[sync["number"] % PARTS].update(dict(sync["counts"]))
        if not any(name.startswith("oslo/") for name in sync["offers"]):
            assert not dict(sync["counts"]).keys() & DATA["clinical"], "another lab has its data"
    assert all({*each.values()} == {1} for each in parts), "a sample reached a part twice"
    assert all(each == parts[0] for each in parts), "a sample reached only some parts"
    (end,) = {(each["skipped"], each["used"]) for each in rows if each["kind"] == "ends"}
    assert end == (SAMPLES - len(parts[0]), SAMPLES), "a sample is lost, and not counted"
    for each in (each for each in rows if each["kind"] == "batch"):
        is_private = any(sample in DATA["clinical"] for sample in each["samples"])
        assert each["name"].startswith("oslo/") or not is_private, "another lab has its data"
    before = {index for sync in kept[: undone[0]["number"]] for index, _ in sync["counts"]}
    followed = dict.fromkeys(i for sync in undone for i, _ in sync["counts"] if i not in before)
    assert len(followed) > skip, "the undone run was too short to show the skip"
    assert not parts[0].keys() & list(followed)[:skip], "a skipped sample was trained on"
    gone = [name for each in steps(rows).values() for name in each["gone"]]
    return {
        "syncs": len(kept),
        "trained": len(parts[0]),
        "skipped": end[0],
        "departures": len(gone),
    }


def _history(rows):
    """The syncs that the final weights hold, and those that the restore undid."""
    (restored,) = (each["syncs"] for each in rows if each["kind"] == "founds" and each["run"] == 2)
    kept, undone = [], []
    for (run, _), step in steps(rows).items():
        for sync in step["syncs"]:
            (undone if run == 1 and sync["number"] >= restored else kept).append(sync)
    return kept, undone


def forgeries(rows):
    """Records with one fault each, which `judge` must refuse."""

    kept, _ = _history(rows)
    full = next(each for each in kept[len(kept) // 4 :] if each["counts"])
    number, (sample, _) = full["number"], full["counts"][0]

    def twice(sync):
        sync["counts"] += [[sample, 1]] * (sync["number"] == number + PARTS)

    def in_one_part_less(sync):
        del sync["counts"][: sync["number"] == number]

    def lost(sync):
        sync["counts"] = [each for each in sync["counts"] if each[0] != sample]

    def from_another_lab(sync):
        sync["offers"] = ["lima/a"]

    return (forged(rows, each) for each in (twice, in_one_part_less, lost, from_another_lab))
