"""A small DeepSeek-V3 for torchtitan 0.3.0, and what makes that run on a CPU."""

import dataclasses
import inspect
import os
import types

import torch
from torch.distributed.fsdp import FSDPModule
from torchtitan.tools import utils

from swarmfill.torch.compat.timeouts import supply_set_timeout

LENGTH, VOCABULARY, WIDTH, ROPE = 32, 128, 32, 8
SAMPLES = torch.tensor(list(inspect.getsource(inspect).encode("ascii", "replace")))
SAMPLES = SAMPLES.unfold(0, LENGTH + 1, LENGTH)


def nothing(*_, **__):
    pass


def run_on_cpu():
    """torchtitan expects an accelerator. Call this before importing any other part of it."""
    utils.device_type, utils.get_local_device = "cpu", lambda: torch.device("cpu")
    utils.device_module = types.SimpleNamespace(
        **dict.fromkeys(["set_device", "reset_peak_memory_stats", "empty_cache"], nothing),
        synchronize=nothing,
        current_device=int,
        get_device_name=lambda _: "cpu",
        get_device_properties=lambda _: types.SimpleNamespace(total_memory=1 << 30),
        memory_stats=lambda _: {},
    )
    from torchtitan.models.common import attention, config_utils

    # FlexAttention has no backward pass on a CPU, and gloo cannot scale as it sums.
    config_utils.get_attention_config = lambda _: attention.ScaledDotProductAttention.Config()
    divide = FSDPModule.set_gradient_divide_factor

    def divide_afterwards(module, factor):
        divide(module, factor)
        module.set_force_sum_reduction_for_comms(True)

    FSDPModule.set_gradient_divide_factor = divide_afterwards


if not torch.accelerator.is_available():
    run_on_cpu()
supply_set_timeout()  # For torchtitan's own Trainer, on any device. Swarmfill's does it by itself.

from torchtitan.components.tokenizer import BaseTokenizer  # noqa: E402
from torchtitan.models import deepseek_v3  # noqa: E402
from torchtitan.models.deepseek_v3.config_registry import deepseek_v3_debugmodel  # noqa: E402


class Bytes(BaseTokenizer):
    @dataclasses.dataclass(kw_only=True, slots=True)
    class Config(BaseTokenizer.Config):
        pass

    def __init__(self, config, **_):
        super().__init__()

    def encode(self, text, **_):
        return list(text.encode("ascii", "replace"))

    def decode(self, tokens, **_):
        return bytes(tokens).decode()

    def get_vocab_size(self):
        return VOCABULARY


def small_moe(steps, tensor=1, expert=1, backend="partial_dtensor"):
    """A worker's batch has 8 samples, in two microbatches, whatever its ranks."""
    config = deepseek_v3_debugmodel()
    model = config.model_spec.model
    rope = dataclasses.replace(model.layers[0].attention.rope, dim=ROPE)
    model.dim, model.vocab_size = WIDTH, VOCABULARY
    model.tok_embeddings.num_embeddings = model.lm_head.out_features = VOCABULARY
    model.tok_embeddings.embedding_dim = model.lm_head.in_features = WIDTH
    model.norm.normalized_shape, config.loss.loss_fn.global_vocab_size = WIDTH, VOCABULARY
    model.layers = deepseek_v3._build_dsv3_layers(
        n_layers=2,
        n_dense_layers=1,
        dim=WIDTH,
        n_heads=4,
        q_lora_rank=0,
        kv_lora_rank=16,
        qk_nope_head_dim=8,
        qk_rope_head_dim=ROPE,
        v_head_dim=16,
        mscale=0.7,
        dense_hidden_dim=64,
        moe_hidden_dim=32,
        num_experts=4,
        num_shared_experts=1,
        router_top_k=2,
        router_score_func="softmax",
        attn_backend="flex",
        moe_comm_backend="standard",
        non_blocking_capacity_factor=None,
        rope=rope,
    )
    config.tokenizer, config.activation_checkpoint = Bytes.Config(), None
    config.parallelism.spmd_backend = backend
    config.parallelism.tensor_parallel_degree = tensor
    config.parallelism.expert_parallel_degree = expert
    training, data_ranks = config.training, int(os.environ["WORLD_SIZE"]) // tensor
    training.global_batch_size, training.local_batch_size = 8, 4 // data_ranks
    training.seq_len, training.steps, training.disable_cuda_graphs = LENGTH, steps, True
    config.optimizer.param_groups[0].optimizer_kwargs["lr"] = 5e-3
    config.checkpoint.enable = config.checkpoint.last_save_model_only = True
    config.checkpoint.interval, config.metrics.log_freq = 50, 10
    return config
