"""The outer state: what a worker with no model needs, and which arithmetic a trainer uses."""

import dataclasses
import pickle
import subprocess
import sys

import pytest
import torch

import swarmfill
from swarmfill.outer import last_word
from swarmfill.outer.state import OuterState
from swarmfill.state import codec
from swarmfill.torch.schemes.quantizer import Quantizer
from tests.outer import follower
from tests.outer.recorded import KINDS, Program
from tests.torch.conftest import configs, one_thread  # noqa: F401
from tests.torch.support import bits, replicated, together


def published(replica):
    flat, _ = replica.state.survey()
    specs = [spec for spec in flat.specs if spec.name.startswith("synced.")]
    contents = [flat.tensors[spec.name].view(torch.uint8).numpy().tobytes() for spec in specs]
    return specs, flat.values, contents


def fields_of(update):
    names = (field.name for field in dataclasses.fields(update) if field.name[0] != "_")
    return {name: getattr(update, name) for name in names} | {"payload": bytes(update.payload)}


@pytest.mark.parametrize("kind", KINDS)
def test_a_process_with_no_torch_follows_a_run_to_the_trainers_own_state(kind, configs):  # noqa: F811
    programs = [Program(kind, sampler=swarmfill.Sampler(9, 2, epochs=6)) for _ in range(2)]
    replica, first, updates = programs[0].replica, [], []
    apply = replica.apply

    def recording(update):
        first.extend([] if updates else published(replica))
        updates.append(fields_of(update))
        apply(update)

    def loop(index, worker):
        for rows in worker.batches(range(9)):
            programs[index].step(worker, rows.tolist())

    replica.apply = recording
    together(configs, [each.replica for each in programs], loop)
    command, sent = [sys.executable, follower.__file__], pickle.dumps((*first, updates))
    outer, sampler, arrays = pickle.loads(subprocess.check_output(command, input=sent))
    _, values, contents = published(replica)
    values = codec.decode(values)
    assert (outer, sampler, arrays) == (values["outer"], values["sampler"], contents)
    assert outer["syncs"] > 9 and outer["padding"] and arrays != first[2]


def test_a_worker_with_no_model_reads_a_last_word_as_no_offer():
    state, said = OuterState([5], "float32", 4), {0: last_word.note(7)}
    update = swarmfill.Update(1, (), 0.0, b"", nonfinite=("a",), nonfinite_ranks=(0,), notes=said)
    assert not state.touches(update) and not state.apply(update).syncs


@pytest.mark.parametrize("paddings", [(3, None), (None, 3), (3, 4)])
def test_a_joiner_with_other_padding_rows_applies_what_the_founder_applies(paddings, configs):  # noqa: F811
    programs = [Program("float32", padding) for padding in paddings]

    def loop(index, worker):
        while worker.step < 12:
            programs[index].step(worker, [0, 1, 2, 5, 6])
        return worker.statistics().reloads

    assert together(configs, [each.replica for each in programs], loop) == [0, 0]
    assert replicated(programs[0].replica.state) == replicated(programs[1].replica.state)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
def test_a_sync_on_the_host_runs_none_of_the_tensor_code(dtype, configs, monkeypatch):  # noqa: F811
    """That code takes ten times as long, and cannot keep pace at 7B on one thread."""
    monkeypatch.delattr(Quantizer, "encode")
    monkeypatch.delattr(Quantizer, "decode")
    model = torch.nn.Linear(70, 3, dtype=dtype)
    optimizer, before = torch.optim.SGD(model.parameters(), 0.5), bits(model.parameters())
    replica = swarmfill.torch.StreamingDiLoCo(model, optimizer, inner_steps=2, overlap=0)
    with replica.found(configs[0]) as worker:
        for _ in range(4):
            model(torch.ones(70, dtype=dtype)).sum().backward()
            worker.commit()
    assert (replica.synced()["weight"] < -1).all() and bits(model.parameters()) != before
