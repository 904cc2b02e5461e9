"""Whatever a tool's checkpoint holds of the program's objects, a joiner has too."""

import collections
import copy
import dataclasses
import enum
import random
from pathlib import Path

import pytest
import safetensors.torch
import torch

from swarmfill.torch.integrations.hooked import Hooked, Kept
from tests.torch.integrations.pairs import hear, hooks, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import (
    Counting,
    Judged,
    Large,
    Loop,
    Steps,
    callbacks,
    lightning_trainer,
)
from tests.torch.integrations.tools import DATA, lightning, loader_of, trainer_of, transformers

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("kind", [Steps, Large])
def test_those_who_begin_a_run_take_the_founders_state(together, kind):
    def work(group, index):
        loop, steps = Loop(own := group(), [torch.ones(2)] * 40), kind()
        steps.count = 1000 * (index + 1)
        loop.accelerator.register_for_checkpointing(steps)
        loop.run(lambda loop, batch: (loop.usual(batch), steps.step(0)))
        return steps.count - own.step, own.began_afresh

    assert together(work) == [(1000, True)] * 2


@pytest.mark.parametrize("alike", [True, False])
def test_a_worker_outlives_a_founder_that_leaves_before_it_gives_a_large_state(together, alike):
    def work(group, index):
        loop, large = Loop(own := group(), [torch.ones(2)] * 40), Large()
        large.count = 0 if alike else index
        loop.accelerator.register_for_checkpointing(large)
        for _ in loop.accelerator.epochs(1):
            if not index:
                hear("entered")
                own.close()
                return None
            tell("entered")
            for batch in loop.loader:
                loop.usual(batch)
        return own.replica.steps_left(), own.save()._counts().stale

    assert together(work) == [None, (0, not alike)]


class Converting(Counting):
    def state(self):
        return {"args": {"begun": self.begun}, "attributes": {"ended": int(self.ended)}}


class Stopping(Converting, transformers.EarlyStoppingCallback):
    early_stopping_patience, early_stopping_patience_counter = 9, 0

    def on_train_begin(self, *_, **__):
        pass


@pytest.mark.parametrize("kind", [Converting, Stopping])
def test_a_trainers_callback_is_shared_whatever_its_types_and_bases(together, kind):
    def work(group, index):
        trainer, counting = trainer_of(group(), max_steps=2, save_strategy="no"), kind()
        counting.begun, counting.ended = 100 * (index + 1), torch.tensor(100 * (index + 1))
        trainer.add_callback(counting)
        trainer.train()
        return counting.begun, counting.ended.item()

    assert together(work) == [(102, 102)] * 2


def test_a_trainer_counts_the_groups_tokens(together):
    """One worker repeats a batch in the second step, which does not count."""

    def work(group, _):
        options = {"num_train_epochs": 1, "include_num_input_tokens_seen": "all"}
        trainer = trainer_of(group(), dataset=DATA[:12], save_strategy="no", **options)
        trainer.add_callback(Counting())
        trainer.train()
        return trainer.state.num_input_tokens_seen

    assert together(work) == [sum(len(each["input_ids"]) for each in DATA[:12])] * 2


def test_a_trainer_counts_the_groups_operations_also_after_a_resume(together):
    """One worker repeats a batch in each epoch's second step, which does not count."""

    def run(group, epochs, resume=None):
        trainer = trainer_of(group, dataset=DATA[:12], num_train_epochs=epochs)
        trainer.add_callback(Counting())
        trainer.train(resume)
        return trainer.state.total_flos

    def work(group, _):
        return run(group(), 1), run(group(), 2, "out/checkpoint-2")

    found, plain = together(work), run(None, 1)
    assert plain and found == [(plain, 2 * plain)] * 2


class ByHooks:
    def on_save_checkpoint(self, *given):
        del given[-1]["state_dict"][min(given[-1]["state_dict"])]
        given[-1]["own"] = {"count": self.count}

    def on_load_checkpoint(self, *given):
        self.count = given[-1]["own"]["count"]


class Stopper(callbacks.EarlyStopping):
    def state_dict(self):
        return {**super().state_dict(), "count": self.count}

    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.count = state["count"]


def test_all_that_lightning_saves_of_the_programs_objects_is_shared(together):
    class Data(Steps, lightning.LightningDataModule):
        def train_dataloader(self):
            return loader_of()

        def val_dataloader(self):
            return loader_of(DATA[:2])

    def work(group, index):
        module, data = type("Module", (ByHooks, Judged), {})(), Data()
        own = [type("Callback", (ByHooks, lightning.Callback), {})(), Stopper("loss")]
        for each in (holders := (module, data, *own)):
            each.count = index
        lightning_trainer(group(), callbacks=own, max_epochs=2).fit(module, data)
        return [each.count for each in holders]

    assert together(work) == [[0] * 4] * 2


def test_what_the_hooks_of_save_state_keep_is_shared(together):
    def work(group, index):
        loop, kept = Loop(group(), [torch.ones(2)] * 40), {"average": index}
        loop.accelerator.register_save_state_pre_hook(
            lambda _, __, folder: torch.save(kept, Path(folder, "own.pt"))
        )
        loop.accelerator.register_load_state_pre_hook(
            lambda _, folder: kept.update(torch.load(Path(folder, "own.pt")))
        )
        loop.run()
        return kept

    assert together(work) == [{"average": 0}] * 2


@pytest.mark.parametrize("name", ["checkpoint-", "step_", "after"])
def test_a_hook_of_save_state_may_read_its_folders_name(together, name):
    """The last is no usual name, so only the program's own save can show it."""

    def work(group, index):
        def save(_, __, folder):
            torch.save(kept, folder / f"{int(folder.name.removeprefix(name))}.pt")

        def load(_, folder):
            kept.update(torch.load(folder / f"{folder.name.removeprefix(name)}.pt"))

        loop, kept = Loop(own := group(), [torch.ones(2)] * 40), {"average": index}
        loop.accelerator.register_save_state_pre_hook(save)
        loop.accelerator.register_load_state_pre_hook(load)
        if name == "after":
            loop.accelerator.save_state(Path("after0"))
        loop.run()
        return kept, own.save()._counts().stale

    assert together(work) == [({"average": 0}, False)] * 2


@pytest.mark.parametrize("among_weights", [False, True])
def test_a_hook_of_load_state_may_read_accelerates_own_files(together, among_weights):
    def work(group, index):
        def save(_, weights, folder):
            weights[0].update(kept) if among_weights else torch.save(kept, f"{folder}/own.pt")

        def load(models, folder):
            found = safetensors.torch.load_file(f"{folder}/model.safetensors")
            own = found if among_weights else torch.load(f"{folder}/own.pt")
            models.pop(0).load_state_dict(found, strict=False)
            assert "param_groups" in torch.load(f"{folder}/optimizer.bin")
            kept["average"] = own["average"].clone()

        loop, kept = Loop(group(), [torch.ones(2)] * 40), {"average": torch.tensor([index])}
        loop.accelerator.register_save_state_pre_hook(save)
        loop.accelerator.register_load_state_pre_hook(load)
        return loop.run()[0].weight.tolist(), kept["average"].item()

    first, second = together(work)
    assert first == second and first[1] == 0


class Saver(callbacks.ModelCheckpoint):
    def state_dict(self):
        return {**super().state_dict(), "count": self.count, "files": self.files}

    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.count, self.files = state["count"], state["files"]


def test_a_subclass_of_model_checkpoint_shares_all_but_the_paths_of_its_files(together):
    def work(group, index):
        saver = Saver(f"of{index}")
        saver.count, saver.files = index, [Path(saver.dirpath, "first")]
        lightning_trainer(group(), callbacks=[saver], enable_checkpointing=True).fit(
            Judged(), loader_of()
        )
        return saver.count, saver.files[0].parent.name, Path(saver.best_model_path).parent.name

    assert together(work) == [(0, "of0", "of0"), (0, "of1", "of1")]


class SyncRefModelCallback(transformers.TrainerCallback):
    """It has the name and the attribute of TRL's."""

    def __init__(self):
        self.ref_model = torch.nn.Embedding.from_pretrained(torch.zeros(100, 100))

    def on_step_end(self, *_, **__):
        self.ref_model.weight.data.add_(1)


def test_a_joiner_takes_a_reference_model_that_a_callback_moves(together):
    def meet(step, _):
        if step == 3:
            tell("under way")
            hear("1 entered")

    def work(group, index):
        if index:
            hear("under way")
        trainer = trainer_of(group(), max_steps=30, save_strategy="no")
        trainer.add_callback(syncing := SyncRefModelCallback())
        trainer.add_callback(hooks(on_step_end=meet))
        trainer.train()
        return syncing.ref_model.weight.mean().item()

    assert together(work, size=1) == [30, 30]


def test_a_state_that_can_be_read_only_after_the_join_is_taken_then(together):
    class Late(Steps):
        def state_dict(self):
            return {"count": self.count, "best": self.best}

    def work(group, index):
        if index:
            hear("under way")
        loop, late = Loop(own := group(), [torch.ones(2)] * 400), Late()
        loop.accelerator.register_for_checkpointing(late)
        for _ in loop.accelerator.epochs(steps=60):
            for batch in loop.loader:
                if index:
                    tell("joined")
                elif own.step == 5:
                    tell("under way")
                    hear("joined")
                loop.usual(batch)
                late.count += 1
                if own.step >= 50:
                    late.best = 0
        return late.count, own.save()._counts().stale

    assert together(work, size=1) == [(60, False)] * 2


class Task(enum.StrEnum):
    TEXT, CODE = "text", "code"


@dataclasses.dataclass
class Opaque:
    count: int
    seconds: float = 0.0


def state_of(seed, count, seconds, opaque):
    """One seed gives one shape. Gives the state, and whether it has a count that none can send."""
    draw, hidden = random.Random(seed), []

    def make(depth):
        if not depth or draw.random() < 0.3:
            leaves = [count, seconds, torch.tensor([count]), Task.CODE, Path("out"), None, {count}]
            hidden.append(leaf := draw.choice(leaves + [Opaque(count, seconds)] * opaque))
            return leaf
        items = [make(depth - 1) for _ in range(draw.randint(1, 3))]
        keys = draw.sample(["a", "b", 1, (2, 3), Task.TEXT, Path("key")], len(items))
        named = dict(zip(keys, items, strict=True))
        kinds = collections.OrderedDict(named), collections.defaultdict(int, named), named
        return draw.choice([items, tuple(items), collections.deque(items, 5), *kinds])

    return make(3), any(isinstance(each, Opaque) for each in hidden)


@pytest.mark.parametrize("opaque", [False, True])
def test_a_joiner_has_the_founders_state_but_for_its_clocks_or_is_refused(opaque):
    def hooked(box):
        return Hooked([Kept(box, lambda: copy.deepcopy(box[-1]), box.append)])

    for seed in range(150):
        ours, hidden = state_of(seed, 7, 1.5, opaque)
        founder = hooked(first := [ours])
        joiner = hooked(second := [state_of(seed, 0, 9.5, opaque)[0]])
        before = founder.read()
        first.append(state_of(seed, 7, 2.5, opaque)[0])
        founder.note_commit(before)
        left = joiner.load(founder.read(), {})
        whys = [why or joiner.load_large(name, founder.read_large()) for name, why in left.items()]
        assert any(whys) == hidden, seed
        assert hidden or repr(second[-1]) == repr(state_of(seed, 7, 9.5, opaque)[0]), seed


def test_a_state_that_contains_itself_counts_as_missing():
    state = {"count": 1}
    state["again"] = state
    founder, joiner = (Hooked([Kept(each, each.copy, each.update)]) for each in (state, {}))
    assert "contains itself" in joiner.load(founder.read(), {})["dict 1"]
