"""A run of each tool goes through joins, a kill, a handover, a notice and a restore."""

import itertools
import os
import signal
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import swarmfill
from swarmfill.torch.connectors import Swarm
from swarmfill.torch.export import export
from tests.torch.connectors.tools import BATCH, JOBS, TOOLS, llama, weights_of
from tests.torch.nodes import KILLED, die, hear, tell
from tests.torch.operators import hand_over

STEPS, LENGTH = 36, 400
SAMPLES = STEPS * 2 * BATCH
RANKS = {"a": 2, "b": 1, "c": 1}


def life(config, tool, stage):
    """After three batches it goes ever more slowly, until the test says that the run may end."""
    name, read, rests_s = config.credentials.name, [], (0.1 * 1.5**n for n in itertools.count())

    def on_read(index):
        read.append(index)
        batches, within = divmod(len(read), BATCH // RANKS[name])
        if batches > 3 and not (within or dist.get_rank()):
            tell(f"{name} {stage}")
            if name == "c":
                die()
            until = time.monotonic() + min(next(rests_s), 4)
            while time.monotonic() < until and not Path("go on").exists():
                time.sleep(0.02)

    swarm = Swarm(2, "checkpoint", config=config, inner_steps=4, outer_momentum=0.3)
    layout = {"expert": RANKS[name]} if tool == "titan" else {}
    job = JOBS[tool](swarm, STEPS, LENGTH, on_read, evaluate_every=10, **layout)
    try:
        job.trainer.train()
    except (swarmfill.HandedOver, SystemExit) as error:
        return type(error), read, job.logs
    counts = swarm.worker.samples_used, swarm.worker.tokens_used
    return weights_of(job.model), counts, job.logs, job.evaluations


def loaded(tool):
    """By the tool's own loader."""
    if tool == "transformers":
        export("checkpoint", "exported")
        return weights_of(type(llama()).from_pretrained("exported"))
    job = JOBS[tool](None, 1, BATCH)
    (folder,) = Path("titan-out/checkpoint").iterdir()
    torch.distributed.checkpoint.load(weights := job.model.state_dict(), checkpoint_id=folder)
    job.model.load_state_dict(weights)
    return weights_of(job.model)


@pytest.mark.parametrize("tool", TOOLS)
def test_every_sample_counts_once_and_all_end_with_the_exported_model(lab, tool):
    def start(name, stage):
        others = "".join(sorted({*"ab"} - {name}))
        config = lab.config(name, others, handover_folder=lab.folder / "kept")
        return lab.start(RANKS[name], life, config, tool, stage)

    def founding(order, stage):
        Path("found").write_text(order)
        first = start("a", stage)
        hear(f"a {stage}")
        return first, start("b", stage)

    a, b = founding("new", "began")
    hear("b began")
    assert lab.ends(start("c", "began")) == [KILLED]
    hand_over(lab.config("operator"), lab.config("a").listen)
    kinds, reads, logs = zip(*lab.results(a), *lab.results(b), strict=True)
    assert set(kinds) == {swarmfill.HandedOver}
    assert not {*reads[0][1:12], *reads[1][1:12]} & {*reads[2][1:]}
    assert logs[2][0][0] > 1 and logs[2][0][1] > logs[0][0][1] / 2

    a, b = start("a", "resumed"), start("b", "resumed")
    hear("a resumed", "b resumed")
    for worker in (b, a):
        for pid, _ in worker:
            os.kill(pid, signal.SIGTERM)
        assert {kind for kind, *_ in lab.results(worker)} == {SystemExit}

    a, b = founding("", "restored")
    hear("b restored")
    tell("go on")
    weights, counts, last_logs, evaluations = zip(*lab.results(a), *lab.results(b), strict=True)
    assert weights[0] == weights[1] == weights[2] == lab.run(1, loaded, tool)[0]
    labels = sum(33 - index % LENGTH % 5 * 4 for index in range(SAMPLES))
    assert set(counts) == {(SAMPLES, 32 * SAMPLES if tool == "titan" else labels)}
    _, losses, _, rates = zip(*last_logs[0], strict=True)
    assert losses[-1] < 0.85 * logs[0][0][1] and 0 < min(rates) == rates[-1] < rates[0]
    assert all(evaluations)
