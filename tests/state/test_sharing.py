"""A load keeps which paths lead to one object, and the program's own references stay good."""

import copy as copying
import os
import random
from collections import OrderedDict

import msgspec
import numpy as np
import pytest

from swarmfill.errors import LayoutMismatch, NotReproducible, UnsupportedValue
from swarmfill.state import codec, restoring
from swarmfill.state.placement import Placement
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.backup import Backup
from tests.state.loading import begun
from tests.state.support import copy, root


def restore(source, target, described=lambda description: description):
    capture = source.capture()
    contents = [memoryview(bytes(each)) for each in capture.buffers()]
    restoring.restore(target, restoring.Saved(described(capture.describe()), contents, 0))


def as_028297a_saved_it(description):
    said = codec.decode(description.seeded)
    now = Placement.decode(said["placement"])
    said["placement"] = msgspec.msgpack.encode((now.origin, now.places))
    return msgspec.structs.replace(description, seeded=codec.encode(said))


def everything(value, path=()):
    """Each array and mutable container, by path."""
    found = {path: value} if isinstance(value, np.ndarray | dict | list) else {}
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            found |= everything(item, (*path, key))
    return found


def shape_of(state):
    """Its values, which paths lead to one object, and which arrays overlap."""
    found = everything(state)
    arrays = {path: each for path, each in found.items() if isinstance(each, np.ndarray)}
    return (
        repr(state),
        {path: [p for p in found if found[p] is each] for path, each in found.items()},
        {path: [p for p in arrays if np.shares_memory(a, arrays[p])] for path, a in arrays.items()},
    )


def build():
    layer, log = {"w": np.arange(4.0), "n": 0}, {"n": 0}
    return {
        "best": {"w": np.zeros(4), "n": 0},
        "target": layer,
        "layer": layer,
        "experts": [np.ones(4), {"w": np.full(4, 2.0)}],
        "logs": [log, log, []],
        "pair": (log, 1),
    }


def change(state, draw):
    """One thing that an `apply` may do."""
    found = everything(state)
    holders = [(path, each) for path, each in found.items() if not isinstance(each, np.ndarray)]
    where, holder = draw.choice(holders)
    keys = [*holder, "new"] if isinstance(holder, dict) else range(len(holder))
    source = draw.choice([each for path, each in found.items() if path])
    kind = draw.choice(["share", "share", "copy", "view", "count"])
    if kind == "count" or not keys:
        for each in found.values():
            if isinstance(each, np.ndarray):
                each[:1] += draw.random()
        holder.append(1) if isinstance(holder, list) else holder.update(n=draw.random())
    elif kind == "copy":
        holder[draw.choice(keys)] = copying.deepcopy(source)
    elif kind == "view" and isinstance(source, np.ndarray):
        holder[draw.choice(keys)] = source[::-1]
    elif len(where) < 3 and not any(each is holder for each in everything(source).values()):
        holder[draw.choice(keys)] = source


@pytest.mark.parametrize("load", [copy, restore])
@pytest.mark.parametrize("first", range(0, 400, 100))
def test_a_load_follows_whatever_apply_has_shared_or_parted(load, first):
    for seed in range(first, first + 100):
        draw, ours, theirs = random.Random(seed), build(), build()
        target, source = begun(ours), begun(theirs)
        for state in (theirs, ours):
            for _ in range(draw.randrange(6)):
                change(state, draw)
        before, backup = shape_of(ours), Backup(target)
        load(source, target)
        assert shape_of(ours) == shape_of(theirs), seed
        assert root(target) == root(source), seed
        assert backup.put_back(target) and shape_of(ours) == before, seed


def keep_a_copy(state):
    state["target"] = copying.deepcopy(state["layer"])


MOVES = {
    "a copy takes the first path": keep_a_copy,
    "an array gets an earlier path": lambda s: s["best"].update(w=s["experts"][0]),
    "a dict gets an earlier path": lambda s: s.update(best=s["experts"][1]),
    "a plain dict is parted": lambda s: s["logs"].__setitem__(0, {"n": 7}),
}


@pytest.mark.parametrize("through_a_restore", [False, True])
@pytest.mark.parametrize("move", MOVES)
def test_what_apply_has_left_at_its_path_stays_the_programs_own(move, through_a_restore):
    ours, theirs = build(), build()
    built, own = everything(theirs), everything(ours)
    target, source = begun(ours), begun(theirs)
    MOVES[move](theirs)
    change(theirs, random.Random(5))
    stayed = [path for path, each in everything(theirs).items() if built.get(path) is each]
    if through_a_restore:
        restore(source, restored := Tree(state := build()))
        restored.release()
        source = begun(state)
    copy(source, target)
    assert shape_of(ours) == shape_of(theirs)
    assert [path for path in stayed if everything(ours)[path] is not own[path]] == []


def test_an_array_that_apply_has_untied_from_the_programs_own_is_the_one_replaced():
    def make():
        weights = np.arange(4.0)
        return {"head": weights[:], "w": weights}

    ours, theirs = make(), make()
    target, source, weights = begun(ours), begun(theirs), ours["w"]
    theirs["head"] = theirs["w"] + 1
    copy(source, target)
    assert ours["w"] is weights and shape_of(ours) == shape_of(theirs)


@pytest.mark.parametrize("parted", [False, True])
def test_a_checkpoint_that_does_not_tell_its_twins_keeps_ours_where_they_are_equal(parted):
    ours, theirs = build(), build()
    source = begun(theirs)
    if parted:
        keep_a_copy(theirs)
    theirs["layer"]["w"] += 10
    restore(source, Tree(ours), as_028297a_saved_it)
    assert shape_of(ours) == shape_of(theirs)


@pytest.mark.parametrize("kind", ["state", "seeded"])
def test_a_root_of_another_type_is_refused_before_anything_is_written(kind):
    ours, theirs = ([{"w": np.full(2, fill)}, {}] for fill in (5, 1))
    theirs[kind == "seeded"] = OrderedDict(theirs[kind == "seeded"])
    with pytest.raises(LayoutMismatch, match=f"'{kind}' is of type dict here"):
        copy(Tree(*theirs), Tree(*ours))
    assert ours[0]["w"].tolist() == [5, 5]


RECORDS = np.rec.fromarrays([[1, 2], [0.5, 1.5]], names="n,x").view(np.ndarray)


@pytest.mark.parametrize(
    "value",
    [
        np.array(["web", "books"])[0],
        np.str_(""),
        np.str_("a\0"),
        np.bytes_(b"a\0"),
        np.datetime64("2027-01-06"),
        np.timedelta64(3, "s"),
        np.void(b"ab"),
        np.ones(1, "i4, f8")[0],
        RECORDS[1],
        RECORDS,
        os.fsdecode(b"caf\xe9"),
        {os.fsdecode(b"caf\xe9"): 1},
    ],
    ids=ascii,
)
def test_any_numpy_scalar_record_or_text_that_apply_adds_is_loaded(value):
    ours, theirs = ({"w": np.ones(1)} for _ in range(2))
    target, source = begun(ours), begun(theirs)
    theirs["best"] = value
    restore(source, target)
    assert (type(ours["best"]), repr(ours["best"])) == (type(value), repr(value))
    assert root(target) == root(source)


def test_an_array_whose_path_is_no_text_is_refused_by_name():
    with pytest.raises(UnsupportedValue, match="caf"):
        Tree({os.fsdecode(b"caf\xe9"): np.ones(1)}).prepare()


def frozen(array):
    array.flags.writeable = False
    return array


def test_a_founder_whose_first_arrays_were_read_only_can_be_loaded():
    ours = {"w": frozen(np.zeros(3)), "table": frozen(np.arange(3))}
    (target := begun(ours)).capture()
    ours["w"] = ours["w"] + 1
    copy(begun({"w": np.full(3, 2.0), "table": np.arange(3)}), target)
    assert ours["w"].tolist() == [2, 2, 2]


def test_a_repair_of_read_only_results_writes_into_the_state_itself():
    tree = begun(state := {"a": np.zeros(2), "b": np.zeros(2)})
    state.update(a=frozen(np.ones(2)), b=frozen(np.full(2, 2.0)))
    load = tree.load(tree.capture().describe())
    load.buffers()[0][:] = np.full(2, 7.0).tobytes()
    load.settle([0])
    assert (state["a"].tolist(), state["b"].tolist()) == ([7, 7], [2, 2])


def test_a_second_try_to_found_a_grown_state_keeps_the_layout_that_the_run_began_with():
    first, restored, joiner = ({"w": np.zeros(2)} for _ in range(3))
    source = begun(first)
    first["moment"] = np.ones(2)
    restore(source, tree := Tree(restored))
    tree.release()
    begun(restored)  # Its port was in use.
    copy(begun(restored), Tree(joiner))
    assert repr(joiner) == repr(first)


def test_a_restore_that_leaves_other_bytes_than_were_saved_says_so(monkeypatch):
    fill, state = restoring.Saved.fill, {"w": np.zeros(3)}

    def disturbed(saved, load):
        fill(saved, load)
        state["w"][1] = 9

    monkeypatch.setattr(restoring.Saved, "fill", disturbed)
    with pytest.raises(NotReproducible, match="'w' has other bytes"):
        restore(Tree({"w": np.ones(3)}), Tree(state))


@pytest.mark.parametrize("load", [copy, restore])
def test_an_array_that_kept_one_of_its_paths_stays_beside_a_new_view_of_it(load):
    def built():
        return {"w": (w := np.zeros(8)), "best": w, "head": np.zeros(8)}

    ours, theirs = built(), built()
    own, target, source = ours["w"], begun(ours), begun(theirs)
    theirs["w"] += 1
    theirs["best"], theirs["head"] = theirs["w"].copy(), theirs["w"][:]
    load(source, target)
    assert ours["w"] is own and shape_of(ours) == shape_of(theirs)


@pytest.mark.parametrize("load", [copy, restore])
def test_an_array_whose_other_path_was_dropped_gives_way_to_one_that_was_not_replaced(load):
    def built():
        return {"w": np.zeros(8), "head": (head := np.zeros(8)), "initial": head}

    ours, theirs = built(), built()
    own, target, source = ours["w"], begun(ours), begun(theirs)
    theirs["w"] += 1
    theirs["head"], theirs["initial"] = theirs["w"][:], None
    load(source, target)
    assert ours["w"] is own and own.all() and np.shares_memory(own, ours["head"])
