"""A donor with a large budget keeps its parts packed, and never serves a stale one."""

import functools

import numpy as np
import pytest

from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader, standalone
from swarmfill.transfer.division import COMMON, divided
from swarmfill.transfer.serve import pool
from swarmfill.transfer.serve.step_reader import StepReader
from swarmfill.transfer.versions import Versions
from tests.transfer.rig import Member, roll
from tests.transfer.streams import wait_until

PARTS, PART_BYTES = 4, 1 << 20


class Seals:
    is_lent, roots, unfit, broken = False, {}, frozenset(), frozenset()

    def verify(self, part_groups=None):
        return True

    def check_shard(self, *_):
        return True


def tree_of(state):
    return Tree(state, parts={name: name for name in state})


def noise(seed):
    return np.random.default_rng(seed).standard_normal(PART_BYTES // 4, np.float32)


class Stocking:
    """One donor, whose last update left all parts alone."""

    def __init__(self, rig, monkeypatch, share=pool.STOCKING_BUDGET, guard=Seals):
        self.rig, self.state = rig, {f"p{n}": noise(n) for n in range(PARTS)}
        self.tree, self.copied, copy = tree_of(self.state), set(), StepReader.copy

        def noted(reader, places, yields):
            self.copied.update(each.part_group for each, _ in places if each.join)
            return copy(reader, places, yields)

        monkeypatch.setattr(StepReader, "copy", noted)
        reader = functools.partial(StateReader, parts=self.tree.parts, guard=guard and guard())
        monkeypatch.setattr(standalone, "StateReader", reader)
        rig.members.append(member := Member(rig, "w0", round(share * PARTS * PART_BYTES)))
        self.member, self.reader = member, member.server.state_reader
        layout = divided(self.tree.capture().describe().tensors, self.tree.parts).shape.layout
        self.step, self.versions = 5, Versions(layout, (5, *[1] * PARTS))
        self.publish()

    def publish(self):
        self.reader.publish(self.step, self.tree.capture(), versions=self.versions)

    def take_step(self, part):
        with self.reader.changing(touched=(touched := frozenset({COMMON, 1 + part}))):
            self.step += 1
            self.state[f"p{part}"][:] = noise(self.step)
        self.versions = self.versions.after(self.step, touched)
        self.publish()

    def stocks(self, parts):
        def count():
            return self.member.server.statistics().stocked_bytes // PART_BYTES

        wait_until(lambda: count() == parts)

    def join(self):
        """Checks what a joiner gets, and returns the parts that were copied for it."""
        ours = {name: np.zeros_like(each) for name, each in self.state.items()}
        self.copied.clear()
        with self.rig.puller([self.member]) as puller:
            pulled = roll(puller, tree_of(ours))
        assert all(np.array_equal(ours[name], self.state[name]) for name in ours)
        assert pulled.wasted_bytes < PARTS * PART_BYTES
        return {part_group - 1 for part_group in self.copied}


def test_a_join_copies_only_what_the_last_update_wrote(rig, monkeypatch):
    donor = Stocking(rig, monkeypatch)
    donor.stocks(PARTS)
    assert donor.join() == set()
    for part in (2, 0, 2):
        donor.take_step(part)
        wait_until(lambda: donor.member.server._donor._server.orders.step == donor.step)
        donor.stocks(PARTS - 1)
        assert donor.join() == {part}


@pytest.mark.parametrize("end", ["rewrite", "withdraw"])
def test_a_part_that_is_repaired_under_its_old_version_is_packed_anew(rig, monkeypatch, end):
    donor = Stocking(rig, monkeypatch)
    donor.stocks(PARTS)
    getattr(donor.reader, end)()
    donor.stocks(0)
    donor.state["p1"][:] = noise(99)
    donor.publish()
    donor.stocks(PARTS)
    assert donor.join() == set()


def test_a_flipped_bit_in_the_only_donors_stock_costs_only_time(rig, monkeypatch):
    donor = Stocking(rig, monkeypatch)
    donor.stocks(PARTS)
    writable = donor.reader._layouts.latest.pool
    writable.slot(writable.sizes.most)[1000] ^= 1
    donor.join()


def test_the_stock_takes_only_what_the_budget_has_to_spare(rig, monkeypatch):
    donor = Stocking(rig, monkeypatch, share=1.75)
    donor.stocks(2)
    made = donor.member.pool.made
    assert (made.most + made.stocked - 1) * made.slot_bytes <= 1.75 * PARTS * PART_BYTES
    assert made.most * made.slot_bytes > PARTS * PART_BYTES and len(donor.join()) == 2


def test_a_state_without_seals_is_not_stocked(rig, monkeypatch):
    donor = Stocking(rig, monkeypatch, guard=None)
    assert len(donor.join()) == PARTS and not donor.member.pool.made.stocked
