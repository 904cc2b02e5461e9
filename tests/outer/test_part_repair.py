"""Streaming workers that are all damaged, in different parts, repair each other."""

import pytest

from tests.outer.flipping import LARGE, MOMENTUM, PARTS
from tests.outer.workers import digest, entered, finish, name_the_end
from tests.torch.conftest import lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.nodes import hear, tell, told


def damaged(config, names, size, part):
    """No repair begins until each of `names` has found its flip, and any other worker has left."""
    trainer, worker = entered(config, LARGE, size)
    core, name = worker.core, config.credentials.name
    commit, fetch = core.commit, core._engine._arrays.pulls.fetch_part

    def flipping(*arguments, **options):
        if core.step >= 2 * PARTS:
            core.commit = commit
            trainer.flip(MOMENTUM, part - trainer.synced.syncs)
            trainer.synced.seals.verify()
        return commit(*arguments, **options)

    def late(*arguments):
        tell(f"{name} repairs")
        hear(*(f"{each} repairs" for each in names), *["left"] * (size > len(names)))
        return fetch(*arguments)

    core.commit, core._engine._arrays.pulls.fetch_part = flipping, late
    with worker:
        trainer.until(worker, lambda _: trainer.reloads)
        trainer.until(worker, lambda commit: name in commit.contributors)
        tell(f"{name} counts")
        if name == names[0]:
            trainer.until(worker, lambda _: all(told(f"{each} counts") for each in names))
            name_the_end(worker)
        finish(trainer, worker)
    return digest(trainer)


def last_sound_one(config):
    """It takes no step after the flips, which would leave it with the only copy of their parts."""
    trainer, worker = entered(config, LARGE, 3)
    core, commit = worker.core, worker.core.commit

    def leaving(*arguments, **options):
        if core.step < 2 * PARTS:
            return commit(*arguments, **options)
        hear("a repairs", "b repairs")
        raise InterruptedError

    core.commit = leaving
    with pytest.raises(InterruptedError), worker:
        trainer.until(worker, lambda _: False)
    tell("left")


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_workers_with_flips_in_different_parts_repair_each_other(lab, names):  # noqa: F811
    configs = [lab.config(name, "" if name == "a" else "a") for name in names]
    workers = [lab.start(1, damaged, c, names, len(names), n) for n, c in enumerate(configs, 1)]
    first, *others = (lab.results(each) for each in workers)
    assert all(other == first for other in others)


def test_two_that_are_in_mid_repair_when_the_last_sound_one_leaves_go_on(lab):  # noqa: F811
    first = lab.start(1, damaged, lab.config("a"), "ab", 3, 2)
    second = lab.start(1, damaged, lab.config("b", "a"), "ab", 3, 3)
    lab.run(1, last_sound_one, lab.config("c", "a"))
    assert lab.results(first) == lab.results(second)
