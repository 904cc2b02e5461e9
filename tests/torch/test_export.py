"""`swarmfill export`, on checkpoints that were pulled from a real group."""

import os
from pathlib import Path

import numpy as np
import pytest
import torch
from click.testing import CliRunner
from safetensors.torch import load_file

import swarmfill
from swarmfill import checkpoint
from swarmfill.cli import main
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from tests.torch.support import Net, loss_of

DATA = Path(__file__).parents[1] / "stored/torch"
TOKENS = torch.arange(8)[None]


def export(*words):
    return CliRunner().invoke(main, ["export", *map(str, words)], catch_exceptions=False)


@pytest.fixture
def trained(configs, tmp_path):
    """Trains alone for some steps, and gives the checkpoint."""

    def train(training, loss, steps=4):
        path = tmp_path / "checkpoint.safetensors"
        with training.found(configs[0]) as worker:
            for step in range(steps):
                loss(step).backward()
                worker.commit()
            checkpoint.pull(configs[1], path)
        return path

    return train


def assert_same(found, wanted):
    torch.testing.assert_close(dict(found), dict(wanted), rtol=0, atol=0)


def test_the_weights_have_the_mode_of_any_new_file(tmp_path):
    before = os.umask(0o027)
    try:
        assert export(DATA / "sampled-2.safetensors", tmp_path / "out").exit_code == 0
    finally:
        os.umask(before)
    assert (tmp_path / "out" / "model.safetensors").stat().st_mode & 0o777 == 0o640


def test_it_is_the_whole_state_dict_with_buffers_and_tied_weights(trained, tmp_path):
    model = Net(0)
    replica = Replica(torch.compile(model), torch.optim.AdamW(model.parameters()), ema_decay=0.5)
    path = trained(replica, lambda step: loss_of(model, step, 0))
    assert export(path, tmp_path / "last").exit_code == 0
    assert os.listdir(tmp_path / "last") == ["model.safetensors"]
    assert_same(load_file(tmp_path / "last/model.safetensors"), model.state_dict())

    assert export(path, tmp_path / "mean", "--ema").exit_code == 0
    averages = replica.ema() | {"head.weight": replica.ema()["embed.weight"]}
    assert not averages["head.weight"].equal(model.head.weight)
    assert_same(load_file(tmp_path / "mean/model.safetensors"), model.state_dict() | averages)


def test_diloco_gives_the_weights_of_the_round_and_not_the_local_ones(trained, tmp_path):
    model, seen = Net(0), []
    diloco = DiLoCo(model, torch.optim.SGD(model.parameters(), 0.1), inner_steps=3)

    def loss(step):
        seen.append({name: each.detach().clone() for name, each in model.named_parameters()})
        return loss_of(model, step, 0)

    assert export(trained(diloco, loss), tmp_path / "out").exit_code == 0
    found = load_file(tmp_path / "out/model.safetensors")
    assert found.keys() == model.state_dict().keys()
    assert_same({name: found[name] for name in seen[3]}, seen[3])


@pytest.mark.parametrize("parts", [1, 3, 8])
def test_streaming_gives_the_synced_weights_under_their_names(trained, tmp_path, parts):
    model = Net(0)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    path = trained(
        StreamingDiLoCo(model, optimizer, inner_steps=8, parts=parts),
        lambda step: loss_of(model, step, 0),
        steps=20,
    )
    assert export(path, tmp_path / "out").exit_code == 0
    found, other = load_file(tmp_path / "out/model.safetensors"), Net(1)
    optimizer = torch.optim.SGD(other.parameters(), 0.1)
    restored = StreamingDiLoCo(other, optimizer, inner_steps=8, parts=parts)
    swarmfill.restore(restored.state, path)
    synced, buffers = restored.synced(), dict(other.named_buffers())
    synced = {name: each if name in buffers else each.bfloat16() for name, each in synced.items()}
    assert_same(found, other.state_dict() | synced | {"head.weight": synced["embed.weight"]})
    assert not found["hidden.weight"].equal(Net(0).hidden.weight.bfloat16())


@pytest.mark.parametrize(
    ("kind", "settings"),
    [
        ("gpt2", {"n_embd": 16, "n_layer": 2, "n_head": 2, "bos_token_id": 0, "eos_token_id": 0}),
        (
            "mixtral",
            {"hidden_size": 16, "intermediate_size": 8, "num_hidden_layers": 1, "dtype": "bfloat16"}
            | {"num_attention_heads": 2, "num_key_value_heads": 1, "num_local_experts": 3},
        ),
    ],
)
def test_from_pretrained_loads_it_exactly(trained, tmp_path, kind, settings):
    transformers = pytest.importorskip("transformers")
    config = transformers.AutoConfig.for_model(kind, vocab_size=32, **settings)
    model, tokens = transformers.AutoModelForCausalLM.from_config(config), torch.arange(8)[None]
    replica = Replica(model.float(), torch.optim.AdamW(model.parameters()))
    path = trained(replica, lambda _: model(tokens, labels=tokens).loss)
    assert export(path, tmp_path / "out").exit_code == 0
    loaded, report = transformers.AutoModelForCausalLM.from_pretrained(
        tmp_path / "out", output_loading_info=True
    )
    assert not any(report.values())
    assert_same(loaded.state_dict(), model.state_dict())
    assert (loaded.lm_head.weight is loaded.get_input_embeddings().weight) == (kind == "gpt2")


def llama(**settings):
    transformers = pytest.importorskip("transformers")
    sizes = {"hidden_size": 16, "intermediate_size": 8, "num_hidden_layers": 1}
    config = transformers.LlamaConfig(vocab_size=32, num_attention_heads=2, **sizes | settings)
    return transformers.LlamaForCausalLM(config)


class Holder(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.llm = llama()
        self.config = self.llm.config

    def forward(self, *args, **kwargs):
        return self.llm(*args, **kwargs)


def of_tokens(trained, model):
    optimizer = torch.optim.AdamW([p for p in model.parameters() if p.requires_grad], 0.1)
    return trained(Replica(model, optimizer), lambda _: model(TOKENS, labels=TOKENS).loss)


def loaded_from(folder):
    return pytest.importorskip("transformers").AutoModelForCausalLM.from_pretrained(folder)


def test_settings_for_generation_that_json_cannot_hold_do_not_stop_a_run(trained, caplog):
    (model := llama()).generation_config.own = object()
    assert of_tokens(trained, model).exists()
    assert "generation_config.json" in caplog.text


@pytest.mark.parametrize("tokens", [[2, 7], torch.tensor([2, 7]), range(2, 8, 5)])
def test_the_settings_for_generation_are_exported(trained, tmp_path, tokens):
    (model := llama()).generation_config.eos_token_id = tokens
    assert export(of_tokens(trained, model), tmp_path / "out").exit_code == 0
    assert loaded_from(tmp_path / "out").generation_config.eos_token_id == [2, 7]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("injected", "options"),
    [(False, {}), (False, {"use_dora": True, "modules_to_save": ["norm"]}), (True, {})],
    ids=["lora", "dora", "add_adapter"],
)
def test_an_adapter_loads_as_the_trained_model(trained, tmp_path, injected, options):
    peft = pytest.importorskip("peft")
    llama(tie_word_embeddings=True).save_pretrained(tmp_path / "base")
    llama().save_pretrained(tmp_path / "out")
    model = loaded_from(tmp_path / "base")
    config = peft.LoraConfig(r=2, target_modules="all-linear", task_type="CAUSAL_LM", **options)
    if injected:
        model.add_adapter(config)
    else:
        model = peft.get_peft_model(model, config)
    assert export(of_tokens(trained, model), tmp_path / "out", "--force").exit_code == 0
    assert not model(TOKENS).logits.allclose(loaded_from(tmp_path / "base")(TOKENS).logits)
    found = peft.PeftModel.from_pretrained(loaded_from(tmp_path / "base"), tmp_path / "out")
    torch.testing.assert_close(found(TOKENS).logits, model(TOKENS).logits)
    model.save_pretrained(tmp_path / "own")
    torch.testing.assert_close(*(loaded_from(tmp_path / n)(TOKENS).logits for n in ("out", "own")))
    assert_same(load_file(tmp_path / "out/model.safetensors"), model.state_dict())


def test_an_adapter_is_not_put_beside_a_config_that_may_be_a_models(trained, tmp_path):
    peft = pytest.importorskip("peft")
    model = peft.get_peft_model(llama(), peft.LoraConfig(r=2, target_modules="all-linear"))
    (folder := tmp_path / "out").mkdir()
    (folder / "config.json").write_text('{"model_type": "llama"}')
    result = export(of_tokens(trained, model), folder, "--force")
    assert result.exit_code != 0 and "model_type" in result.output
    assert os.listdir(folder) == ["config.json"]


def test_a_module_that_holds_a_model_does_not_pose_as_it(trained, tmp_path):
    model = Holder()
    assert export(of_tokens(trained, model), tmp_path / "out").exit_code == 0
    assert os.listdir(tmp_path / "out") == ["model.safetensors"]
    assert_same(load_file(tmp_path / "out/model.safetensors"), model.state_dict())


def test_a_programs_own_config_file_stays(trained, tmp_path):
    (model := Net(0)).config = {"width": 4}
    replica = Replica(model, torch.optim.AdamW(model.parameters()))
    path = trained(replica, lambda step: loss_of(model, step, 0))
    (tmp_path / "config.json").write_text("{}")
    assert [export(path, tmp_path, *more).exit_code for more in ([], ["--force"])] == [0, 0]
    assert (tmp_path / "config.json").read_text() == "{}"


@pytest.mark.parametrize("name", ["holder", "lora"])
@pytest.mark.parametrize("own", ['{"rate": 0.1}', '{"model_type": "llama"}', "rate: 0.1"])
def test_a_programs_own_config_file_stays_beside_a_hugging_face_model(name, own, tmp_path):
    pytest.importorskip("transformers")
    (tmp_path / "config.json").write_text(own)
    assert export(DATA / f"028297a/exports/{name}.safetensors", tmp_path, "--force").exit_code == 0
    assert (tmp_path / "config.json").read_text() == own


def test_a_models_config_with_no_version_does_not_stay_beside_an_adapter(tmp_path):
    pytest.importorskip("transformers")
    config, path = tmp_path / "config.json", DATA / "028297a/exports/lora.safetensors"
    config.write_text('{"model_type": "llama", "architectures": ["LlamaForCausalLM"]}')
    assert export(path, tmp_path).exit_code != 0
    assert export(path, tmp_path, "--force").exit_code == 0
    assert not config.exists()


@pytest.mark.parametrize(("name", "loads"), [("llama", True), ("holder", False), ("lora", False)])
def test_a_config_of_028297a_is_written_only_if_it_fits_the_weights(name, loads, tmp_path, caplog):
    pytest.importorskip("transformers")
    assert export(DATA / f"028297a/exports/{name}.safetensors", tmp_path).exit_code == 0
    assert (tmp_path / "config.json").exists() == loads
    assert ("has no generation_config.json" in caplog.text) == loads
    if loads:
        assert_same(loaded_from(tmp_path).state_dict(), load_file(tmp_path / "model.safetensors"))


def test_a_checkpoint_of_028297a_loses_the_wrappers_names(tmp_path):
    assert export(DATA / "028297a/sampled-wrapped.safetensors", tmp_path).exit_code == 0
    assert not any("wrapped" in name for name in load_file(tmp_path / "model.safetensors"))


@pytest.mark.parametrize(
    ("package", "name"),
    [
        ("schedulefree", "AdamWScheduleFree"),
        ("schedulefree", "SGDScheduleFree"),
        ("schedulefree", "AdamWScheduleFreeReference"),
        ("schedulefree", "ScheduleFreeWrapper"),
        ("pytorch_optimizer", "ScheduleFreeAdamW"),
        ("pytorch_optimizer", "SPlus"),
        ("pytorch_optimizer", "ScheduleFreeWrapper"),
    ],
)
def test_a_schedule_free_run_gives_the_weights_of_its_eval(trained, tmp_path, package, name):
    model, kind = torch.nn.Linear(3, 3), getattr(pytest.importorskip(package), name)
    params = model.parameters()
    optimizer = kind(torch.optim.SGD(params, 0.1)) if "Wrapper" in name else kind(params, 0.1)
    path = trained(Replica(model, optimizer), lambda _: model(torch.ones(3)).square().sum())
    assert export(path, tmp_path / "out").exit_code == 0
    before = model.weight.detach().clone()
    optimizer.eval()
    assert not before.equal(model.weight)
    assert_same(load_file(tmp_path / "out/model.safetensors"), model.state_dict())


@pytest.mark.parametrize("path", sorted(DATA.glob("*.safetensors")), ids=lambda path: path.stem)
def test_checkpoints_of_earlier_releases_export(path, tmp_path):
    assert export(path, tmp_path).exit_code == 0
    found = {f"model.{n}": each for n, each in load_file(tmp_path / "model.safetensors").items()}
    saved = {name: each for name, each in load_file(path).items() if name.startswith("model.")}
    assert saved
    assert_same({name: found[name] for name in saved}, saved)


def test_a_mistake_gets_one_line_and_replaces_nothing(configs, tmp_path):
    good = (DATA / "scheduled-2.safetensors").read_bytes()
    (own := tmp_path / "model.safetensors").write_bytes(good)
    (cut := tmp_path / "cut").write_bytes(good[:-1])
    with swarmfill.found({"w": np.ones(3)}, id, configs[0]):
        checkpoint.pull(configs[1], arrays := tmp_path / "arrays")
    for words, message in [
        ((own, tmp_path, "--force"), "is the checkpoint itself"),
        ((DATA / "by_hand-2.safetensors", tmp_path), "pass --force"),
        ((cut, tmp_path, "--force"), "truncated"),
        ((arrays, tmp_path, "--force"), "holds no PyTorch model"),
        ((own, tmp_path / "out", "--ema"), "holds no moving average"),
    ]:
        result = export(*words)
        assert (result.exit_code, result.stderr.count("\n")) == (2, 1)
        assert message in result.stderr
    assert own.read_bytes() == good
