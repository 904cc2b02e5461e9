"""The program's loading code may read the name of the folder that it is given."""

from pathlib import Path

import pytest
import torch

from tests.torch.integrations.kills import Killed, dead_writer_of, kill
from tests.torch.integrations.pairs import hear, tell
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Loop, with_weights_by_hooks
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import alone as alone
from tests.torch.integrations.tools import assert_same, trainer_of

pytestmark = pytest.mark.filterwarnings("ignore")


def counting(group, prefix):
    """The hooks keep a sum in a file, and a number only in the folder's name."""

    def save(_, __, folder):
        int(Path(folder).name.removeprefix(prefix))
        torch.save(kept["sum"], Path(folder, "sum.pt"))

    def load(_, folder):
        kept["sum"] = torch.load(Path(folder, "sum.pt"))
        kept["number"] = int(Path(folder).name.removeprefix(prefix))

    loop, kept = Loop(group, [torch.ones(2)] * 400), {"number": 0, "sum": 0}
    loop.accelerator.register_save_state_pre_hook(save)
    loop.accelerator.register_load_state_pre_hook(load)
    return loop, kept


@pytest.mark.parametrize(
    ("prefix", "saved_at", "resumed"),
    [
        ("checkpoint-", None, False),
        ("checkpoint-", 0, False),
        ("v2-after", 2, False),
        ("v2-after", 2, True),
        ("epoch_", 2, False),
    ],
)
def test_a_joiners_hook_reads_the_present_number_from_the_name(
    together, group, prefix, saved_at, resumed
):
    def run(own, steps, resume=False):
        def save():
            if own.founds and own.step == saved_at and not resume:
                loop.accelerator.save_state(f"{prefix}{kept['number']:03}")

        loop, kept = counting(own, prefix)
        if resume:
            loop.accelerator.load_state(f"{prefix}002")
        for _ in loop.accelerator.epochs(steps=steps):
            for batch in loop.loader:
                save()
                if own.founds and own.step == 5:
                    tell("under way")
                    hear("1 entered")
                loop.usual(batch)
                kept["sum"] += 2
                kept["number"] += prefix != "epoch_"
        return kept

    def work(make, index):
        if index:
            hear("under way")
        return run(make(), 30, resumed and not index)

    if resumed:
        run(group(), 2 + 1)
    assert together(work, size=1) == [{"number": 30 * (prefix != "epoch_"), "sum": 60}] * 2


def test_a_hook_gets_the_checkpoints_name_for_its_spare_copy(group):
    kills = []
    first = with_weights_by_hooks(Loop(group()), lambda: kills and kill())
    first.run(epochs=1)
    first.accelerator.save_state("out/step_7")
    Path("out/beside").touch()
    kills.append(True)
    with pytest.raises(Killed):
        first.accelerator.save_state("out/step_7")

    second, given = with_weights_by_hooks(Loop(group())), []
    second.accelerator.register_load_state_pre_hook(lambda _, folder: given.append(Path(folder)))
    second.accelerator.load_state("out/step_7")
    assert given[0].name == "step_7" and given[0].with_name("beside").exists()
    assert_same(first.models, second.models)


def test_a_trainers_subclass_gets_the_checkpoints_name_for_its_spare_copy(group):
    dead_writer_of(folder := Path("out/checkpoint-2"))
    trainer_of(group(), max_steps=2).train()
    (folder / "optimizer.pt").write_text("of a writer that woke")

    trainer, given = trainer_of(group(), max_steps=4), []
    load = trainer._load_rng_state
    trainer._load_rng_state = lambda folder: (given.append(Path(folder).name), load(folder))
    assert (trainer.train(True).global_step, given) == (4, ["checkpoint-2"])
