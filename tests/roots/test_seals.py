"""A worker's check of its own parts, and the table of logged roots."""

import pytest

from swarmfill.roots import Seals, Table
from swarmfill.roots.seals import SCRUB_S


class Memory:
    """Its bytes are their own hashes. The last part group holds two tensors."""

    def __init__(self):
        self.held, self.scanned, self.pulled = [b"v", b"a", b"b", b"cd"], [], {}
        self.time_s = 0.0

    def now(self):
        return self.time_s

    def part_groups(self):
        return len(self.held)

    def home(self, tensor):
        return {"a": (1, True), "b": (2, True)}.get(tensor, (3, False))

    def scan(self, part_groups):
        self.scanned += part_groups
        return {each: self.held[each] for each in part_groups}

    def root(self, hashes):
        return b"root of " + hashes

    def known(self, part_group):
        return self.pulled.get(part_group)


@pytest.fixture
def sealed():
    seals, memory = Seals(), Memory()
    seals.bind(memory)
    seals.seal()
    memory.scanned.clear()
    return seals, memory


def test_a_step_hashes_only_what_it_touched_and_has_not_hashed_itself(sealed):
    seals, memory = sealed
    memory.held[1:3] = b"A", b"B"
    seals.wrote("a", b"A")
    seals.seal([1, 2])
    assert memory.scanned == [0, 2] and seals.roots[1] == b"root of A" and seals.verify()


def test_another_thread_does_not_take_what_apply_has_just_written_for_damage(sealed):
    seals, memory = sealed
    memory.held[3] = b"CD"
    seals.wrote("c")
    assert seals.check("d")
    seals.seal()
    assert seals.roots[3] == b"root of CD"


def test_a_part_stays_broken_through_an_apply(sealed):
    seals, memory = sealed
    assert seals.check("a", b"a") and not seals.check("a", b"flipped")
    memory.held[1] = b"flipped and stepped"
    seals.seal([1])
    assert seals.broken == {1} and not seals.check("a")
    assert seals.check("b")


def test_hashes_of_a_tensor_that_shares_its_part_group_are_not_taken(sealed):
    seals, memory = sealed
    assert not seals.takes("c") and seals.check("c", b"c")
    memory.held[3] = b"cD"
    assert not seals.check("c", b"c")


def test_a_bit_that_flips_after_a_pull_has_verified_it_is_not_sealed(sealed):
    seals, memory = sealed
    seals.clear()
    assert seals.check("a", b"anything")
    memory.pulled[1], memory.held[1] = b"a", b"flipped"
    seals.seal()
    assert not seals.verify() and seals.broken == {1}


def test_a_part_that_nothing_reads_is_scrubbed(sealed):
    seals, memory = sealed
    memory.held[3] = b"flipped"
    seals.scrub()
    assert memory.scanned == [0] and not seals.broken
    memory.time_s = SCRUB_S
    for _ in range(3):
        seals.scrub()
    assert seals.broken == {3}


@pytest.fixture
def lent():
    """Its program can reach all but `a`."""
    seals, memory = Seals(own=["a"]), Memory()
    seals.bind(memory)
    seals.seal()
    seals.is_lent = True
    return seals, memory


def test_plain_values_are_free_and_the_librarys_own_tensors_are_not(lent):
    seals, memory = lent
    memory.held[0] = b"another flag"
    seals.scrub()
    assert seals.verify()
    memory.held[1] = b"flipped"
    seals.seal()
    assert seals.roots[0] == b"root of another flag" and not seals.verify() and seals.broken == {1}


def test_a_swap_outlasts_steps_unserved_and_is_no_damage_once_it_is_undone(lent):
    seals, memory = lent
    memory.held[2] = b"merged"
    for _ in range(3):
        seals.seal()
        seals.scrub()
        assert seals.is_altered() and not seals.verify() and not seals.check_shard(2, 0, b"merged")
    assert seals.roots[2] == b"root of b" and seals.unfit == {2}
    memory.held[2] = b"b"
    assert not seals.settle() and not seals.unfit and not seals.is_altered()


@pytest.mark.parametrize(("groups", "broken"), [([2], {2}), ([2, 3], set())])
def test_one_block_that_a_commit_finds_changed_is_damage_and_more_are_an_edit(lent, groups, broken):
    seals, memory = lent
    for each in groups:
        memory.held[each] = b"other"
    seals.scrub()
    assert seals.settle().keys() == {*groups} - broken and seals.broken == broken


def test_with_no_program_running_any_change_is_damage_at_once(lent):
    seals, memory = lent
    seals.is_lent, memory.held[2] = False, b"flipped"
    seals.scrub()
    assert seals.broken == {2}


def test_a_declared_edit_is_right_at_once_and_has_its_root_once_an_update_takes_it(lent):
    seals, memory = lent
    memory.held[2] = b"merged"
    seals.edit()
    assert seals.verify() and seals.roots[2] == b"root of b" and not seals.attested_roots()
    seals.seal()  # An update that was decided without the editor.
    assert seals.edited == {2} and seals.roots[2] == b"root of b"
    seals.take_edit()
    assert not seals.edited and seals.attested_roots()[2] == b"root of merged"


def test_the_bytes_from_before_an_edit_repair_no_damage_to_it(lent):
    seals, memory = lent
    memory.held[2] = b"merged"
    seals.edit()
    seals.is_lent, memory.held[2] = False, b"flipped"
    assert not seals.verify() and seals.damage() == {2: b"root of merged"}


def test_a_pass_may_check_only_the_blocks_that_it_reads(sealed):
    seals, memory = sealed
    memory.held[1] = b"weights, momentum"
    seals.seal([1])
    assert seals.check("a", b"weights", prefix=True) and not seals.check("a", b"W", prefix=True)


def test_the_table_knows_from_which_step_each_part_has_had_its_root():
    table = Table().after(3, b"r3", ("w0",), {0: b"v3", 1: b"a", 2: b"b"})
    table = table.after(5, b"r5", ("w0", "w1"), {0: b"v5", 1: b"A", 2: b"b"})
    assert [table.root_at(1, step) for step in (4, 5, 6)] == [None, b"A", None]
    assert table.root_at(2, 4) == b"b" and table.parts[2].by == ("w0",)
    assert table.differing(5, {0: b"v5", 1: b"a", 2: b"b"}) == {1}
    assert table.differing(4, {0: b"v5", 1: b"A", 2: b"b"}) is None
    assert table.differing(5, {0: b"v5"}) is None


def test_a_fused_state_that_names_a_part_and_does_not_write_it_seals_no_damage(sealed):
    seals, memory = sealed
    seals.fused, memory.held[1] = True, b"flipped"
    seals.seal([1])
    assert not seals.check("a")
