"""Which copies of a stopped group are saved, also when the group changes during the pull."""

import asyncio
import contextlib
import threading
import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import salvage, saving
from swarmfill.group.consensus.recovery import Survivor
from swarmfill.group.status import GroupStatus, Traffic
from swarmfill.ops import survey as surveying
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from tests.worker.test_checkpoint import donor, noise  # noqa: F401
from tests.worker.test_checkpoint_writers import vouched_by_two
from tests.worker.test_trust import run  # noqa: F401


@pytest.mark.parametrize(
    ("held", "saved"),
    [
        ("A5x B5x C5y", ["AB"]),
        ("A5x B4y", ["A"]),
        ("A5x b4y c4y", ["bc", "A?"]),
        ("A5x B5y", ["A?", "B?"]),
        ("A5w B5x C5y D5z", ["A?", "B?", "C?"]),
        ("A5x B5y C4z D4z E3w", ["CD", "A?", "B?"]),
        ("A5x b5y c5y d5y e5z f5z", ["bcd?", "ef?", "A?"]),
        ("A7x B6y C6y d5z e5z f5z", ["BC", "A?"]),
        ("A7x B6y C6y D6z E6z", ["BC?", "DE?", "A?"]),
        ("a6x b6x C5y D5y", ["CD", "ab?"]),
        ("A6x b6x c6x D5y E5y", ["DE", "Abc?"]),
        ("A7x b6y c6y D5z E5z", ["DE", "A?", "bc?"]),
        ("A6x b6x C5y d5y", ["Ab"]),
        ("", []),
    ],
)
def test_what_a_person_might_choose_is_saved(held, saved):
    """A name, in capitals for a juror, its step and its root. `?` marks a copy that is in doubt."""
    survivors = [
        Survivor(name, "run", juror, juror, "majority", int(step), (int(step), root.encode()))
        for name, step, root in held.split()
        for juror in [name.isupper()]
    ]
    found = salvage._contenders(survivors, None)
    assert ["".join(each.agreeing) + "?" * bool(doubt) for each, doubt in found] == saved


@pytest.mark.parametrize(
    ("cause", "idle_s"), [("waiting", 900), ("founding", 20), ("majority", 20), ("majority", 900)]
)
def test_the_present_run_is_saved_and_not_a_former_one_at_a_later_step(monkeypatch, cause, idle_s):
    def status(name, **group):
        trainer = {"entered_at_s": 1000.0 if name == "new" else 500.0}
        group = GroupStatus(name, Traffic(), **group)
        return SimpleNamespace(name=name, unit="step", group=group, trainer=trainer)

    given = {
        "old": status("old", run="x", step=400, stall_cause="majority", idle_s=300),
        "new": status("new", run="y", step=20, stall_cause=cause, idle_s=idle_s, member=True),
    }

    async def ask_all(*_):
        return given, {}

    async def survey(*_):
        return given

    async def examine(found, _):
        return [each.group.survivor((each.group.step, b"root")) for each in found.values()]

    for each in ask_all, survey, examine:
        monkeypatch.setattr(salvage, each.__name__, each)
    plan = asyncio.run(salvage.plan(list(given), SimpleNamespace(name="timer"), None))
    assert (plan.neighbors, [[*each.holders] for each in plan.copies]) == (["new"], [["new"]])


@contextlib.contextmanager
def training(run, name, step):  # noqa: F811
    def train():
        while not stop.wait(0.05):
            worker.commit(np.ones(4))

    stop = threading.Event()
    with swarmfill.found({"w": np.full(4, step)}, id, run.config(name), step=step) as worker:
        (thread := threading.Thread(target=train)).start()
        try:
            yield worker
        finally:
            stop.set()
            thread.join()


@pytest.mark.parametrize("saved_before", [False, True])
def test_of_two_runs_that_train_one_is_saved_and_the_other_named(run, saved_before, caplog):  # noqa: F811
    """The later one is saved, unless it is behind the file, as when founded by mistake."""
    with training(run, "a", 90_000) as former:
        if saved_before:
            checkpoint.pull(run.config("timer", former), run.file)
        with training(run, "b", 7) as later:
            _, placed = checkpoint.pull(run.config("timer", former, later), run.file)
            assert f"apart, at {(later if saved_before else former).address}," in caplog.text
    assert placed.path == run.file

    def began_at(path):
        swarmfill.restore(state := {"w": np.full(4, 0)}, path)
        return state["w"][0]

    assert {*map(began_at, run.file.parent.glob("step.*"))} == {90_000 if saved_before else 7}


@pytest.mark.parametrize(
    "saved_before",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                reason="Only one run is tried.", raises=ValueError, strict=True
            ),
        ),
    ],
)
def test_a_later_run_that_cannot_be_pulled_does_not_cost_the_other_its_file(
    run,  # noqa: F811
    monkeypatch,
    saved_before,
):
    def refused_by_b(saver, draft, reuse, neighbors, *rest):
        if later.address in neighbors:
            raise swarmfill.JoinRefused("it has no step to give")
        return fetch(saver, draft, reuse, neighbors, *rest)

    fetch = saving._Saver._fetch
    with training(run, "a", 90_000) as former:
        if saved_before:
            checkpoint.pull(run.config("timer", former), run.file)
        step = former.step
        monkeypatch.setattr(saving._Saver, "_fetch", refused_by_b)
        with training(run, "b", 95_000) as later, contextlib.suppress(swarmfill.JoinRefused):
            while former.step < step + 2:
                time.sleep(0.01)
            checkpoint.pull(run.config("timer", former, later), run.file)
    saved = [checkpoint.read(each, "read")[0].step for each in run.file.parent.glob("step.*")]
    assert step < max(saved) < 95_000


def planned(monkeypatch, last, changes=None, **runs):
    """Each run is its step and its number of members. They were entered in this order."""
    given = {
        name: SimpleNamespace(
            name=name,
            unit="step",
            trainer={"entered_at_s": float(at)},
            group=GroupStatus(name, Traffic(), name.encode().hex(), True, step, 0, (None,) * size),
        )
        for at, (name, (step, size)) in enumerate(runs.items())
    }
    for name, fields in (changes or {}).items():
        given[name].group = msgspec.structs.replace(given[name].group, **fields)

    async def ask_all(*_):
        return given, {}

    monkeypatch.setattr(salvage, "ask_all", ask_all)
    timer = SimpleNamespace(name="timer")
    return asyncio.run(salvage.plan(list(given), timer, None, salvage.Last(*last)))


@pytest.mark.parametrize(
    ("last", "runs"),
    [
        ((b"real", 50), {"real": (60, 1), "stray": (4, 3)}),
        ((b"real", 50), {"real": (60, 3), "stray": (55, 1)}),
        ((b"real", 50), {"real": (60, 1), "stray": (70, 1)}),
        ((b"woken", 50), {"woken": (900, 1), "real": (60, 3)}),
        ((b"real", 50), {"woken": (900, 1), "real": (60, 1)}),
        ((b"stray", 900, b"real"), {"real": (60, 3), "stray": (910, 1)}),
        ((b"real", 900, b"woken"), {"woken": (60, 1), "real": (910, 1)}),
        pytest.param(
            (b"woken", 50),
            {"woken": (60, 1), "real": (70, 1)},
            marks=pytest.mark.xfail(reason="It looks just like the third.", strict=True),
        ),
    ],
)
def test_of_two_runs_that_train_the_real_one_is_chosen(monkeypatch, last, runs):
    assert planned(monkeypatch, last, **runs).run == b"real"


@pytest.mark.parametrize(
    ("last", "old", "new", "expected"),
    [
        ((b"old", 50), (60, 1), (70, 1), b"new"),
        ((b"old", 50), (60, 2), (40, 3), b"new"),
        ((b"new", 50, b"old"), (40, 2), (60, 1), b"new"),
        ((b"old", 50), (60, 150), (60, 2), b"old"),
    ],
)
def test_a_recovered_run_is_chosen_unless_most_went_on_without_it(
    monkeypatch, last, old, new, expected
):
    recovered = {"new": {"formers": (b"old".hex(),)}}
    assert planned(monkeypatch, last, recovered, old=old, new=new, stray=(55, 1)).run == expected


@pytest.mark.parametrize(
    ("own", "other", "doubted"),
    [
        ({"stall_cause": "waiting"}, {}, True),
        ({"stall_cause": "majority"}, {}, True),
        ({"member": False}, {}, True),
        ({"stall_cause": "ended", "member": False}, {}, False),
        ({"stall_cause": "majority"}, {"formers": (b"own".hex(),)}, False),
        ({"stall_cause": "majority"}, {"members": (None, None)}, False),
    ],
)
def test_only_a_lone_stranger_is_in_doubt_beside_the_files_run(monkeypatch, own, other, doubted):
    changes = {"own": own, "other": other}
    plan = planned(monkeypatch, (b"own", 50), changes, own=(60, 3), other=(70, 1))
    assert (plan.neighbors, bool(plan.doubt)) == (["other"], doubted)


def test_a_stall_does_not_hand_the_file_to_a_stray(run, monkeypatch):  # noqa: F811
    """The stall ends during the pull."""

    async def stalled_once(*given):
        monkeypatch.setattr(salvage, "ask_all", ask_all)
        found, failed = await ask_all(*given)
        own = found[real.address]
        group = msgspec.structs.replace(own.group, stall_cause="majority")
        return found | {real.address: msgspec.structs.replace(own, group=group)}, failed

    ask_all = salvage.ask_all
    with training(run, "a", 7) as real, training(run, "b", 90_000) as stray:
        checkpoint.pull(run.config("timer", real), run.file)
        before, both = run.file.read_bytes(), run.config("timer", real, stray)
        monkeypatch.setattr(salvage, "ask_all", stalled_once)
        assert real.address in checkpoint.pull(both, run.file)[1].reason
        assert run.file.read_bytes() == before
        pulled, placed = checkpoint.pull(both, run.file)
        assert pulled.step < 90_000 and placed.path == run.file


def test_a_run_whose_confirmed_file_a_stray_has_displaced_is_saved_again(run, monkeypatch):  # noqa: F811
    """No worker of the real run answered that one pull."""

    async def of_two(*given):
        found, failed = await ask_all(*given)
        own = found[real.address]
        group = msgspec.structs.replace(own.group, members=own.group.members * 2)
        return found | {real.address: msgspec.structs.replace(own, group=group)}, failed

    ask_all = salvage.ask_all
    with training(run, "a", 7) as real, training(run, "b", 90_000) as stray:
        with monkeypatch.context() as patch:
            vouched_by_two(patch)
            first, _ = checkpoint.pull(run.config("timer", real), run.file)
        assert checkpoint.pull(run.config("timer", stray), run.file)[1].path == run.file
        monkeypatch.setattr(salvage, "ask_all", of_two)
        assert checkpoint.pull(run.config("timer", real, stray), run.file)[0].run == first.run


def test_a_survivor_whose_trainer_hangs_is_named_and_left_out(monkeypatch, caplog):
    found = {
        name: SimpleNamespace(name=name, held=None, group=GroupStatus(name, Traffic(), run="x"))
        for name in ("sound", "hung")
    }

    async def ask_all(addresses, *_):
        if "hung" in addresses:
            await asyncio.sleep(60)
        return {"sound": SimpleNamespace(**vars(found["sound"]) | {"held": (3, b"root")})}, {}

    monkeypatch.setattr(surveying, "ask_all", ask_all)
    monkeypatch.setattr(surveying, "_LEAST_S", 0.1)
    assert [each.held for each in asyncio.run(surveying.examine(found, None))] == [
        (3, b"root"),
        None,
    ]
    assert "of hung is left out" in caplog.text


@pytest.mark.parametrize(("name", "run_id"), [("new", "x"), ("b", "y")])
def test_a_worker_that_is_replaced_during_the_survey_is_not_weighed(monkeypatch, name, run_id):
    def status(name, run_id, step, held=None):
        group = GroupStatus(name, Traffic(), run_id, True, step, stall_cause="majority")
        return SimpleNamespace(name=name, unit="step", group=group, trainer={}, held=held)

    first = {"here": status("a", "x", 3), "there": status("b", "x", 3)}
    then = {"here": status("a", "x", 3, (3, b"a")), "there": status(name, run_id, 3, (3, b"a"))}

    async def ask_all(addresses, _, question, *__):
        return {at: (then if question.examine else first)[at] for at in addresses}, {}

    async def survey(*_):
        return first

    monkeypatch.setattr(salvage, "survey", survey)
    for module in salvage, surveying:
        monkeypatch.setattr(module, "ask_all", ask_all)
    plan = asyncio.run(salvage.plan(list(first), SimpleNamespace(name="timer"), None))
    assert [each.holders for each in plan.copies] == [{"a": "here"}]


def plans(monkeypatch, *answers):
    left = list(answers)

    async def plan(*_):
        return left.pop(0) if len(left) > 1 else left[0]

    monkeypatch.setattr(salvage, "plan", plan)


def holding(address, step, state):
    held = step, root_of(Tree(state).capture())
    return salvage.Plan([address], [salvage.Copy(held, {"donor": address, "other": address})])


def test_other_bytes_than_were_chosen_are_not_saved(donor, monkeypatch):  # noqa: F811
    plans(monkeypatch, holding(donor.server.address, 1, noise(2)))
    with pytest.raises(swarmfill.JoinRefused, match="changed after it was compared"):
        donor.pull(1, noise(1))
    assert not donor.path.exists()


def test_a_group_that_goes_on_meanwhile_is_saved_as_any_other(donor, monkeypatch):  # noqa: F811
    address = donor.server.address
    plans(monkeypatch, holding(address, 1, noise(2)), salvage.Plan([address]))
    donor.pull(2, noise(1))
    donor.assert_holds(2, noise(1))


def test_one_workers_word_is_weighed_if_the_group_has_stopped_since(donor, monkeypatch):  # noqa: F811
    address = donor.server.address
    plans(monkeypatch, salvage.Plan([address]), holding(address, 1, noise(1)))
    assert donor.pull(1, noise(1))[0].witnesses == ("donor", "other")


@pytest.mark.parametrize(
    ("witnesses", "outvoted", "doubted"), [("a", "s", True), ("a", "", False), ("ab", "s", False)]
)
def test_one_word_that_another_contradicts_is_in_doubt(witnesses, outvoted, doubted):
    pulled = SimpleNamespace(witnesses=tuple(witnesses), outvoted=tuple(outvoted))
    assert bool(saving._doubt(pulled)) == doubted
