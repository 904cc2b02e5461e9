"""Judges a recorded run of a fleet against the promises."""

import collections

import numpy as np

from tests.faults.fleet.lives import SAMPLES
from tests.faults.recording import PARTS, forged, steps


def of(rows, kind):
    return [each for each in rows if each["kind"] == kind]


def judge(rows):
    """Raises at a violation. Otherwise it gives some counts."""
    history, (handover,) = steps(rows), of(rows, "handover")
    numbers = [step for _, step in history]
    assert numbers == list(range(numbers[0], numbers[-1] + 1)), "a step is lost or repeated"
    founders = sorted(each["run"] for each in of(rows, "enters") if each["founds"])
    assert founders == [0, 1], "the handover did not lead to one run"
    last, first = (history.get((run, handover["step"] + run)) for run in (0, 1))
    assert last and first and last["weights"] == first["weights"], "the handover lost a step"
    assert all(x["run"] == (x["protocol"] == 99) for x in of(rows, "enters")), "no new release"
    names = [each["name"] for each in of(rows, "enters")]
    assert len(names) == len({*names}), "two instances had one name"
    _judge_samples(rows, history.values())
    weights = {step: each["weights"] for (_, step), each in history.items()}
    reads, saved = of(rows, "reads"), of(rows, "saved")
    assert all(x["weights"] in weights.values() for x in reads), "no step had what was read"
    assert all(x["weights"] == weights[x["step"]] for x in saved), "a checkpoint is not its step's"
    _judge_revocations(rows, history)
    return {
        "instances": len(names),
        "steps": len(history),
        "epochs": [*history.values()][-1]["epoch"],
        "readings": len(reads),
        "checkpoints": len(saved),
    }


def _judge_samples(rows, history):
    epochs, trainers = collections.defaultdict(set), collections.defaultdict(set)
    for each in of(rows, "batch"):
        for sample in each["samples"]:
            epochs[sample].add(each["epoch"]), trainers[sample].add(each["name"])
    counts, synced = np.zeros((PARTS, SAMPLES), int), 0
    for step in history:
        for sync in step["syncs"]:
            assert (sync["number"], sync["noise"] < 0.4) == (synced, True), "a sync is unsound"
            synced += 1
            for sample, count in sync["counts"]:
                counts[sync["number"] % PARTS, sample] += count
                assert count > 0 and trainers[sample] & {*sync["offers"]}, "nobody trained on it"
        assert counts.min() >= step["epoch"] and not step["skipped"], "a sample is lost"
    begun = np.array([len(epochs[sample]) for sample in range(SAMPLES)])
    assert (counts <= begun).all(), "a sample reached a part twice"


def _judge_revocations(rows, history):
    """A revoked worker's last offer may be in a step that was under way."""
    revoked = of(rows, "revoked")
    for each in revoked:
        later = (step for (_, number), step in history.items() if number > each["step"] + 2)
        offers = {name for step in later for sync in step["syncs"] for name in sync["offers"]}
        assert offers, "the run has not gone on"
        assert not any(name.startswith(each["name"]) for name in offers), "the revoked train on"
    for each in of(rows, "error"):
        is_revoked = "has been revoked" in each["text"] and each["run"] == 1
        assert is_revoked or (each["type"], each["run"]) == ("HandedOver", 0), each


def forgeries(rows):
    """Records with one fault each, which `judge` must refuse."""
    syncs = [sync for each in steps(rows).values() for sync in each["syncs"] if sync["counts"]]
    number, (sample, _) = syncs[5]["number"], syncs[5]["counts"][0]

    def twice(sync):
        sync["counts"] += [[sample, 1]] * (sync["number"] == number)

    def lost(sync):
        del sync["counts"][: sync["number"] == number]

    def after_its_revocation(sync):
        sync["offers"] += ["oslo/spot+0"]

    def changed(kind, **facts):
        return [each | facts if each["kind"] == kind else each for each in rows]

    yield from (forged(rows, each) for each in (twice, lost, after_its_revocation))
    yield from (changed("enters", founds=True), changed("handover", step=1))
    yield from (changed("reads", weights=""), changed("saved", step=syncs[5]["number"]))
