"""Two real stable standbys lag while a bit flips in one `apply`, and the only trainer leaves."""

import threading
import time

import numpy as np
import pytest

import swarmfill
from tests.worker.groups import Trainer, commit_until_used
from tests.worker.groups import group as group


@pytest.mark.timeout(120)
@pytest.mark.parametrize("flipped", ["a", "b"])
def test_the_run_goes_on_from_the_state_that_two_have_computed(group, flipped):
    trainers = {name: Trainer(seed) for seed, name in enumerate(["a", "b", "c", "new"])}
    flip_at, may_apply = [], threading.Event()

    def terms(name, **settings):
        def apply(update):
            if name != "a" and flip_at and update.step >= flip_at[0]:
                may_apply.wait()
            trainers[name].apply(update)
            if name == flipped and [update.step] == flip_at:
                flip_at[0] -= 1  # Only once.
                trainers[name].state["weights"].view(np.uint32)[7] ^= 1 << 20

        return trainers[name].state, apply, group.config(name, **settings)

    spares = []
    try:
        with swarmfill.found(*terms("a")) as founder:
            for name in "bc":
                config = {"neighbors": [founder.address], "stable": True}
                spares.append(swarmfill.standby(*terms(name, **config)))
            waits = [group.threads.submit(each.wait) for each in spares]
            lives = [each._engine.life for each in spares]
            while not all(life.member and life.verification.is_sure for life in lives):
                founder.commit(np.ones(4))
                time.sleep(0.02)
            flip_at.append(founder.step + 1)
            for _ in range(3):
                founder.commit(np.ones(4))
            last = founder.step
        may_apply.set()
        while not all(life.step == last and life.is_verified for life in lives) or any(
            life.verification.disputes for life in lives
        ):
            assert not any(each.done() for each in waits)
            time.sleep(0.02)
        neighbors = [each.address for each in spares]
        with swarmfill.join(*terms("new", neighbors=neighbors)) as heir:
            commit_until_used(heir, np.ones(4))
            step = heir.step
            while not all(step in trainers[name].history for name in "bc"):  # One may be pulling.
                assert not any(each.done() for each in waits)
                step = heir.commit(np.ones(4)).step
                time.sleep(0.05)
        assert len({trainers[name].history[step] for name in ("b", "c", "new")}) == 1
        assert (trainers["a"].history[last] == trainers["c"].history[last]) == (flipped == "b")
    finally:
        may_apply.set()
        for each in spares:
            each.close()
