"""Which copies of a stopped group are saved, also when the group changes during the pull."""

import asyncio
from types import SimpleNamespace

import pytest

import swarmfill
from swarmfill.checkpoint import salvage, saving
from swarmfill.group.node.status import GroupStatus, Traffic
from swarmfill.group.paxos.recovery import Survivor
from swarmfill.ops import survey as surveying
from swarmfill.roots import Lineage
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from tests.checkpoint.donors import donor, noise  # noqa: F401
from tests.ops.runs import run  # noqa: F401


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
        ("A5! b5!", ["Ab?"]),
        ("A5! B5!", ["AB"]),
        ("", []),
    ],
)
def test_what_a_person_might_choose_is_saved(held, saved):
    """A name, in capitals for a proven member, its step and its root. `?` marks a copy that is in
    doubt, and `!` a root that differs from one that was computed for it."""
    survivors = [
        Survivor(
            name,
            "run",
            proven_member,
            proven_member,
            "majority",
            int(step),
            (int(step), root.encode()),
            is_suspect=root == "!" and proven_member,
        )
        for name, step, root in held.split()
        for proven_member in [name.isupper()]
    ]
    found = salvage._contenders(survivors, None)
    assert ["".join(each.agreeing) + "?" * bool(doubt) for each, doubt in found] == saved


@pytest.mark.parametrize("names", ["a", "ab"])
@pytest.mark.parametrize("matched", [4, 5])
def test_newcomers_are_in_doubt_once_their_apply_has_run_uncompared(names, matched):
    terms = "run", False, False, "majority", 5, (5, b"x")
    survivors = [Survivor(name, *terms, lineage=Lineage(matched=matched)) for name in names]
    ((_, doubt),) = salvage._contenders(survivors, None)
    assert bool(doubt) == (matched == 4)


def test_a_survivor_whose_trainer_hangs_is_named_and_left_out(monkeypatch, caplog):
    found = {
        name: SimpleNamespace(
            name=name, held=None, report=None, group=GroupStatus(name, Traffic(), run="x")
        )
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
        group = GroupStatus(
            name, Traffic(), run_id.encode().hex(), True, step, stall_cause="majority"
        )
        return SimpleNamespace(
            name=name, unit="step", group=group, trainer={}, held=held, report=None
        )

    first = {"here": status("a", "x", 3), "there": status("b", "x", 3)}
    then = {"here": status("a", "x", 3, (3, b"a")), "there": status(name, run_id, 3, (3, b"a"))}

    async def ask_all(addresses, _, question, *__):
        return {at: (then if question.examine else first)[at] for at in addresses}, {}

    async def survey(*_):
        return first

    monkeypatch.setattr(salvage, "survey", survey)
    for module in salvage, surveying:
        monkeypatch.setattr(module, "ask_all", ask_all)
    plan = asyncio.run(salvage.plan(list(first), SimpleNamespace(name="timer"), first, b"x", None))
    assert [each.holders for each in plan.copies] == [{"a": "here"}]


def plans(monkeypatch, *answers):
    left = list(answers)

    async def plan(*_):
        return left.pop(0) if len(left) > 1 else left[0]

    monkeypatch.setattr(salvage, "plan", plan)


def holding(address, step, state):
    held = step, root_of(Tree(state).capture())
    return salvage.SalvagePlan(
        [address], [salvage.SalvageCopy(held, {"donor": address, "other": address})]
    )


def test_other_bytes_than_were_chosen_are_not_saved(donor, monkeypatch):  # noqa: F811
    plans(monkeypatch, holding(donor.server.address, 1, noise(2)))
    with pytest.raises(swarmfill.JoinRefused, match="changed after it was compared"):
        donor.pull(1, noise(1))
    assert not donor.path.exists()


def test_a_group_that_goes_on_meanwhile_is_saved_as_any_other(donor, monkeypatch):  # noqa: F811
    address = donor.server.address
    plans(monkeypatch, holding(address, 1, noise(2)), salvage.SalvagePlan([address]))
    donor.pull(2, noise(1))
    donor.assert_holds(2, noise(1))


def test_one_workers_word_is_weighed_if_the_group_has_stopped_since(donor, monkeypatch):  # noqa: F811
    address = donor.server.address
    plans(monkeypatch, salvage.SalvagePlan([address]), holding(address, 1, noise(1)))
    assert donor.pull(1, noise(1))[0].witnesses == ("donor", "other")


@pytest.mark.parametrize(
    ("witnesses", "outvoted", "doubted"), [("a", "s", True), ("a", "", False), ("ab", "s", False)]
)
def test_one_word_that_another_contradicts_is_in_doubt(witnesses, outvoted, doubted):
    pulled = SimpleNamespace(witnesses=tuple(witnesses), outvoted=tuple(outvoted))
    assert bool(saving._doubt(pulled)) == doubted


def test_a_later_rival_that_the_same_pull_saves_leaves_the_first_copy_its_name(donor, monkeypatch):  # noqa: F811
    """The pull reports that name, and a person has yet to choose between the two."""
    address, fetch_copy = donor.server.address, saving._Saver.fetch_copy
    first, rival = (holding(address, step, noise(step)).copies[0] for step in (4, 5))
    doubted = [each._replace(doubt="they differ") for each in (first, rival)]
    plans(monkeypatch, salvage.SalvagePlan([address], doubted))

    def from_its_holder(saver, draft, reuse, copy):
        donor.server.withdraw()
        donor.server.publish(copy.held[0], Tree(noise(copy.held[0])))
        return fetch_copy(saver, draft, reuse, copy)

    monkeypatch.setattr(saving._Saver, "fetch_copy", from_its_holder)
    _, placed = donor.pull(4, noise(4))
    assert swarmfill.restore(noise(4), placed.path) == 4
    assert len([*donor.path.parent.iterdir()]) == 2
