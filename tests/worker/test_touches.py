"""Programs that say which parts an update touches, through the public API."""

import time

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.state.tree import Tree
from tests.worker import rolling
from tests.worker.rolling import Group, Trainer
from tests.worker.trickle import one_part_group_at_a_time


class Turns(Trainer):
    """Each step writes one part. A `wrong` claim leaves out a second one."""

    wrong = False

    def touches(self, update):
        return [f"l{self.state['steps'] % len(self.parts)}"]

    def apply(self, update):
        written = {*self.touches(update), *["l7"] * self.wrong}
        self.state["steps"] += 1
        for name in written.intersection(update.scope):
            self.state["layers"][name]["w"][::100] -= update.mean[0] * update.step
        if update.partial:
            self.partial.append(update.scope)
        else:
            self.digests[update.step] = self.digest()


class Touching(Group):
    def enter(self, name, trainer, *arguments, **options):
        options.setdefault("touches", trainer.touches)
        return super().enter(name, trainer, *arguments, **options)


@pytest.fixture
def group(tmp_path, monkeypatch):
    monkeypatch.setattr(rolling, "Trainer", Turns)
    one_part_group_at_a_time(monkeypatch)
    yield (group := Touching(tmp_path / "keys"))
    group.stop()


@pytest.mark.parametrize("wrong", [False, True])
def test_a_join_that_steps_overtake_is_right_even_if_the_claim_is_wrong(
    group, wrong, monkeypatch, caplog
):
    def slowly(progress):
        """A whole pull holds training up, so waiting in it for a step would only spoil it."""
        if "pulled whole" not in caplog.text:
            group.slowly(progress)

    monkeypatch.setattr(Turns, "wrong", wrong)
    group.start()
    caplog.clear()  # A member's own join may have fallen back too.
    trainer = Turns(seed=9)
    with group.enter("x", trainer, on_progress=slowly) as worker:
        assert trainer.partial
        assert wrong or (worker.report.parts, worker.report.fallback) == (len(trainer.parts), "")
        group.assert_trains_alike(worker, trainer)


def test_a_joiner_takes_on_the_versions(group):
    group.start("ab")
    group.pass_steps(30)
    with group.enter("x", trainer := Turns(seed=9)) as worker:
        own = worker._engine._arrays._versioning
        names = [part_group.parts for part_group in own.division.part_groups]
        version = own.versions.steps[names.index(("l3",))]
        assert version == max(range(4, worker.step + 1, len(trainer.parts)))


@pytest.mark.parametrize("others", ["", "b"])
def test_a_checkpoint_is_confirmed_if_the_log_names_two_workers_for_it(group, others, tmp_path):
    """Whoever else computed the step has left by the time of the pull."""

    def enter(name, *neighbors):
        trainer = Turns()
        state = Tree(trainer.state, parts=trainer.parts, touches=trainer.touches)
        state.touches_exactly = True
        config = swarmfill.Config(
            credentials=group.keys[name], listen="127.0.0.1:0", neighbors=neighbors
        )
        return (swarmfill.join if neighbors else swarmfill.found)(state, trainer.apply, config)

    def train(worker):
        while worker.step < 10:
            worker.commit(np.ones(4))
        deadline = time.monotonic() + 60
        while others and worker._engine.life.table.step < 10:
            assert time.monotonic() < deadline
            worker.poll()
            time.sleep(0.01)

    with enter("a") as last:
        workers = [last, *(enter(name, last.address) for name in others)]
        list(group.threads.map(train, workers))
        for worker in workers[1:]:
            worker.close()
        config = swarmfill.Config(credentials=group.keys["x"], neighbors=[last.address])
        pulled = checkpoint.pull(config, tmp_path / "file")[0]
    assert (pulled.step, sorted(pulled.witnesses)) == (10, ["a", *others])


def test_a_name_that_is_no_part_is_refused_before_apply(group):
    trainer = Turns()
    with group.enter("a", trainer, touches=lambda update: ["l1", "head"]) as worker:
        with pytest.raises(swarmfill.ConfigError, match="'head', which is not in `parts`"):
            worker.commit(np.ones(4))
        assert trainer.state["steps"] == 0


@pytest.mark.parametrize("options", [{"parts": None}, {"touches": ["l1"]}])
def test_touches_is_a_function_and_needs_parts(group, options):
    with pytest.raises(swarmfill.ConfigError, match="needs `parts`"):
        group.enter("a", Turns(), **options)
