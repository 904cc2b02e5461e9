"""Plants one violation at a time in a real run's records, and requires the judge to find it."""

import argparse
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from checks.commands import FILE
from checks.history import Files, History, Life, load
from checks.model import POISON
from checks.promises import judge, lost_times
from checks.records import Record
from checks.samples import batches

Plant = Callable[[History, Life], object]


def middle(life: Life, kind: str) -> Record:
    return life[kind][len(life[kind]) // 2]


def used_offer(history: History, life: Life) -> Record:
    step = next(r["offered"] for r in life["commit"] if r["used"] and r["offered"] > 5)
    return history.offers[life.name, step + 1][-1][1]


def joiner(history: History) -> Life:
    joined = (
        x
        for x in history.lives.values()
        if len(x["state"]) > 1 and x["commit"] and x["member"][0]["report"]
        if x.build == "sound" and not x.records[0]["founding"]
    )
    return next(life for life in joined if not life["flip"])


def sample(history: History) -> Record:
    """A hash taken in training. One after a join or a reload falls under promise 1."""
    unflipped = (x for x in history.lives.values() if x.build == "sound" and not x["flip"])
    return next(r for life in unflipped for r in life["state"] if r["why"] == "sample")


def change(records: list[Record], **fields: object) -> None:
    for record in records:
        record.update(fields)


def everybody(history: History, kind: str) -> list[Record]:
    return [record for life in history.lives.values() for record in life[kind]]


def stall(history: History, _: Life) -> None:
    for record in everybody(history, "apply"):
        record["t"] += 4 * (record["step"] > max(history.updates) - 50)


def never_repair(history: History, life: Life) -> None:
    life.records.insert(1, {"kind": "flip", "t": life.records[0]["t"]})
    change(life["state"], digest="wrong")
    spare(history, life)


def never_use(history: History, life: Life) -> None:
    change(life["commit"], used=False)
    spare(history, life)


def spare(history: History, life: Life) -> None:
    """Removes the faults that would excuse it."""
    change([f for f in history.notes["fault"] if f["life"] == life.id], life="")
    change(history.notes["outside"], names=[])


def refuse(history: History, _: Life) -> None:
    joined = (x for x in history.lives.values() if x["member"] and x.build == "sound")
    life = max(joined, key=lambda x: x.records[0]["t"])  # The furthest from any fault.
    addresses = [member["address"] for member in everybody(history, "member")]
    life.records[0]["neighbors"] = addresses
    life.records[1:] = [error("JoinRefused", life.records[0]["t"] + 1)]


def error(name: str, t: float) -> Record:
    return {"kind": "error", "t": t, "type": name, "text": "planted"}


def leak(measure: str, each: int) -> Plant:
    return lambda _, life: [r.update({measure: n * each}) for n, r in enumerate(life["usage"])]


def misbuild(build: str) -> Plant:
    """Calls a worker whose gradients were used misbuilt, and gives it a wrong state."""

    def plant(history: History, life: Life) -> None:
        life.records[0]["build"] = build
        used_offer(history, life).update(digest="wrong")

    return plant


def never_fail(history: History, life: Life) -> None:
    life.records[0]["build"] = "apply"
    life.records[:] = [r for r in life.records if r["kind"] != "error"]
    change(history.notes["disaster"], kind="")


def flip_while_rolling(history: History, _: Life) -> None:
    life = joiner(history)
    entry = life["state"][0]
    entry.update(digest="wrong")
    rolled = {**life["apply"][0], "t": entry["t"] - 0.001, "partial": True, "left_out": 1}
    life.records[1:1] = [{"kind": "flip", "t": entry["t"] - 0.002}, rolled]


def spoil_a_new_copy(history: History, _: Life) -> None:
    life = next(
        x
        for x in history.lives.values()
        if x.records[0]["role"] == "join" and x.build == "sound" and not x["flip"]
        if any(r["used"] for r in x["commit"])
    )
    change(life["state"] + life["offer"], digest="wrong")


def costly_join(history: History, _: Life) -> None:
    """Everything waits as a join begins, for less than the limit on a gap."""
    since = history.lives[lost_times(history)[0][1]].records[0]["t"]
    records = [r for life in history.lives.values() for r in life.records]
    for record in records + history.notes["fault"] + history.notes["outside"]:
        record["t"] += 2.5 * (record["t"] > since)


def fall_back(history: History, _: Life) -> None:
    spare(history, joiner(history))
    joiner(history)["member"][0]["report"].update(parts=1, fallback="planted")


def never_roll(history: History, _: Life) -> None:
    change(everybody(history, "start"), parts=True)
    joiner(history)["member"][0]["report"].update(parts=1, fallback="")


def repeat_a_sample(history: History, life: Life) -> None:
    batch = used_offer(history, life)["batch"]
    batch.append(batch[0])


def give_up(history: History, _: Life) -> None:
    step = next(step for step, update in history.updates.items() if not update["nonfinite"])
    change([r for _, r in history.applies[step]], skipped=99)


def poisoned(history: History) -> list[tuple[int, tuple[int, ...]]]:
    """(step, batch) for each failure of the bad sample, until it is first given up."""
    last = next(step for step, update in history.updates.items() if update["skipped"])
    return [
        (step, batch)
        for step, update in history.updates.items()
        for _, batch in batches(history, step, update["nonfinite"])
        if step <= last and POISON in batch
    ]


def skip_a_neighbor(history: History, _: Life) -> None:
    """It failed beside the bad sample at least three times, and the counts still add up."""
    neighbor = next(sample for sample in poisoned(history)[0][1] if sample != POISON)
    step, offer = next(
        (step, found[1])
        for step, update in history.updates.items()
        for name in update["names"]
        if (found := history.offer(name, step)) and neighbor in found[1]["batch"]
    )
    offer["batch"].remove(neighbor)
    for record in everybody(history, "apply"):
        record["skipped"] += record["step"] >= step


def skip_after_one_proof(history: History, _: Life) -> None:
    """As soon as it has failed beside its first filler."""
    failures = poisoned(history)
    suspects = set(failures[0][1])
    first = next(batch for _, batch in failures if suspects.intersection(batch) == {POISON})
    step = max(step for step, batch in failures if batch == first)
    for record in everybody(history, "apply"):
        record["skipped"] = max(record["skipped"], int(record["step"] >= step))


def owe_needlessly(history: History, life: Life) -> None:
    used_offer(history, life)["batch"].pop()
    for record in everybody(history, "apply"):
        record.update(owed=record["owed"] + 1, departed=[])


def blame(history: History, life: Life) -> None:
    offer = used_offer(history, life)
    applies = [r for _, r in history.applies[offer["step"] + 1]]
    change(applies, nonfinite=[life.name], nonfinite_ranks=[offer["rank"]])


def recovery(history: History, needed: bool = True) -> Record:
    return next(note for note in history.notes["recover"] if note["needed"] == needed)


def last_pull(history: History) -> Record:
    return next(note for note in reversed(history.notes["pull"]) if note["code"] == 0)


def fail_pull(history: History, _: Life) -> None:
    change(history.notes["fault"] + history.notes["disaster"], t=0)
    last_pull(history).update(code=1, doomed=False, salvage=False)


def last_save(history: History) -> Record:
    return everybody(history, "save")[-1]["file"]


def go_back(history: History, _: Life) -> None:
    files = last_pull(history)["files"]
    newest = next(file for file in files if file["name"] == FILE)
    oldest = min(files, key=lambda file: file["step"])
    newest["name"], oldest["name"] = oldest["name"], newest["name"]


def drop_oldest(history: History, _: Life) -> None:
    files = [file for file in last_pull(history)["files"] if "-earlier" in file["name"]]
    min(files, key=lambda file: file["step"])["step"] = max(file["step"] for file in files)


def keep_none(history: History, _: Life) -> None:
    for note in history.notes["pull"]:
        note["files"] = [file for file in note["files"] if file["name"] == FILE]


PLANTS: list[tuple[str, str, Plant]] = [
    ("1", "a joiner's bytes differ", lambda h, _: joiner(h)["state"][0].update(digest="wrong")),
    ("2", "a donor's bytes change", lambda h, _: sample(h).update(digest="wrong")),
    ("2", "a donor skips a step", lambda _, x: x.records.remove(x["apply"][-5])),
    ("3", "a needless refusal", refuse),
    ("4", "a gradient from before the join", lambda h, x: used_offer(h, x).update(ranked=False)),
    (
        "4",
        "a shared rank",
        lambda _, x: change(x["offer"], rank=1) or change(x["offer"][::2], rank=0),
    ),
    ("4", "dead workers keep ranks", lambda h, _: change(everybody(h, "offer"), size=999)),
    ("5", "a long pause", lambda h, _: change(everybody(h, "commit"), pause_s=1.2)),
    (
        "5",
        "slow joins",
        lambda h, _: change([r["report"] or {} for r in everybody(h, "member")], join_s=2.1),
    ),
    ("5", "a join costs the group 2.5 s", costly_join),
    ("6", "two updates at one step", lambda _, x: middle(x, "apply").update(hash="other")),
    ("6", "an update on the wrong state", lambda _, x: middle(x, "apply").update(key="other")),
    ("6", "a wrong reduction", lambda h, x: used_offer(h, x).update(values=[1001] * 5, crc=0)),
    ("6", "a wrong weight", lambda h, x: used_offer(h, x).update(weight=7)),
    ("6", "commit misreports", lambda _, x: change(x["commit"], used=False)),
    ("api", "a wrong step", lambda _, x: middle(x, "commit").update(steps=[0, 0])),
    ("seeded", "torn seeded state", lambda h, _: joiner(h)["seeded"][0].update(whole=False)),
    ("repair", "a flip that stays", never_repair),
    ("gap", "a stall of 4 s", stall),
    ("live", "a member never used again", never_use),
    ("live", "training stops early", lambda h, _: change(h.notes["plan"], end=h.plan["end"] + 60)),
    (
        "exit",
        "an orphaned sidecar",
        lambda h, _: h.notes["exit"][0].update(kind="lingered", left=["sidecar"], fault="kill"),
    ),
    ("crash", "an exception", lambda _, x: x.records.append(error("KeyError", x.records[-1]["t"]))),
    ("flat", "a memory leak", leak("private_bytes", 2_000_000)),
    ("flat", "a descriptor leak", leak("descriptors", 4)),
    ("1", "a flip in mid-roll survives", flip_while_rolling),
    ("4", "wrong `Update.ranks`", lambda h, _: change(everybody(h, "apply"), ranks=[])),
    ("6", "`used=None` with no reload", lambda _, x: change(x["commit"], used=None)),
    ("6", "wrong `contributors`", lambda _, x: change(x["commit"], names="other")),
    ("parts", "`partial` is wrong", lambda _, x: x["apply"][-1].update(partial=False, left_out=1)),
    ("parts", "a needless fallback", fall_back),
    ("parts", "no roll and no reason", never_roll),
    ("audit", "a wrong state goes on contributing", lambda _, x: change(x["offer"], digest="bad")),
    (
        "audit",
        "a wild gradient of a wrong state is used",
        lambda h, x: used_offer(h, x).update(digest="wrong", wild=True),
    ),
    ("newcomer", "a copy that came wrong contributes", spoil_a_new_copy),
    ("newcomer", "a wrong `apply` contributes", misbuild("apply")),
    ("newcomer", "a wrong length contributes", misbuild("length")),
    ("newcomer", "a wrong layout is admitted", misbuild("layout")),
    ("newcomer", "a misbuilt worker never fails", never_fail),
    ("finite", "a NaN is used", lambda h, x: used_offer(h, x).update(finite=False)),
    ("finite", "a sound worker is blamed", blame),
    ("data", "a sample is missed", lambda h, x: used_offer(h, x)["batch"].pop()),
    ("data", "a sample is repeated", repeat_a_sample),
    ("data", "sound samples are given up", give_up),
    ("data", "a bad sample's sound neighbor is skipped", skip_a_neighbor),
    ("data", "a sample is skipped after one proof", skip_after_one_proof),
    ("data", "a missed sample is called owed", owe_needlessly),
    ("stall", "a wrong cause", lambda h, _: h.notes["stall"][0].update(cause="waiting")),
    ("stall", "no names", lambda h, _: h.notes["stall"][0].update(text="Stopped.")),
    ("salvage", "no copy is saved", lambda h, _: last_pull(h).update(code=1, salvage=True)),
    ("recover", "a live run is restarted", lambda h, _: recovery(h, False).update(code=0)),
    ("recover", "a refusal", lambda h, _: recovery(h).update(code=1)),
    (
        "recover",
        "a survivor's step is lost",
        lambda h, _: recovery(h).update(step=recovery(h)["step"] - 1),
    ),
    ("saved", "wrong bytes", lambda h, _: last_pull(h)["files"][0].update(digest="wrong")),
    ("saved", "a torn file", lambda h, _: last_pull(h)["files"][0].update(error="planted")),
    (
        "saved",
        "a better copy is lost",
        lambda h, _: last_pull(h).update(files=[], code=-9, doomed=True),
    ),
    ("saved", "a confirmed step is missing", lambda h, _: last_pull(h)["said"].update(step=10**9)),
    ("saved", "a needless failure", fail_pull),
    (
        "saved",
        "one worker's word displaces several's",
        lambda h, _: change(last_pull(h)["files"], witnesses=["nobody"]),
    ),
    ("saved", "an older step takes the file over", go_back),
    ("own", "a save fails", lambda h, _: last_save(h).update(error="planted")),
    ("own", "a save has other bytes", lambda h, _: last_save(h).update(digest="wrong")),
    ("own", "a save claims witnesses", lambda h, _: last_save(h).update(witnesses=["x", "y"])),
    ("earlier", "the oldest file goes", drop_oldest),
    ("earlier", "no earlier file is kept", keep_none),
    (
        "drill",
        "an outcome is missed",
        lambda h, _: h.notes["exit"][0].update(kind="expected", what="planted", met=False),
    ),
]


def trials(
    folders: list[Path], plants: list[tuple[str, str, Plant]]
) -> Iterator[tuple[str, str, bool]]:
    """(promise, name, whether the judge found something new) for each plant."""
    sound = History(load(folders))
    before = judge(sound)
    for promise, name, plant in plants:
        files: Files = load(folders)
        history = History(files)
        lives = [life for life in history.lives.values() if life.build == "sound"]
        plant(history, max(lives, key=lambda life: len(life["commit"])))
        history = History(files)
        history.truth = sound.truth  # No plant changes the majority's updates.
        new = set(judge(history).get(promise, [])) - set(before.get(promise, []))
        yield promise, name, bool(new)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    missed = 0
    for promise, name, caught in trials(parser.parse_args().folders, PLANTS):
        print(f"{'caught' if caught else 'MISSED'}  {promise:8}  {name}")
        missed += not caught
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
