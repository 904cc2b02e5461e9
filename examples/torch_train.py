"""A small transformer learns Python's help text. The worker without neighbors founds the run.

python examples/torch_train.py CREDENTIALS LISTEN [NEIGHBOR ...] [--scheme quantized] [--portable]
"""

import argparse
import functools
from pydoc_data.topics import topics

import torch
from torch import nn

import swarmfill
from swarmfill.torch import DiLoCo, Quantized, Replica, optim

TEXT = "\n".join(topics.values())
CONTEXT, BATCH = 32, 16


class Transformer(nn.Module):
    def __init__(self, width=64, layers=2):
        super().__init__()
        self.tokens, self.positions = nn.Embedding(128, width), nn.Embedding(CONTEXT, width)
        options = {"dropout": 0.0, "batch_first": True, "norm_first": True}
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 4 * width, **options) for _ in range(layers)
        )
        self.norm, self.head = nn.LayerNorm(width), nn.Linear(width, 128, bias=False)
        self.tokens.weight = self.head.weight
        nn.init.normal_(self.positions.weight, std=0.02)

    def forward(self, tokens):
        x = self.tokens(tokens) + self.positions.weight
        for layer in self.layers:
            x = layer(x, nn.Transformer.generate_square_subsequent_mask(CONTEXT), is_causal=True)
        return self.head(self.norm(x))


class Job:
    """Everything that an ordinary training script has, and one `Replica` or `DiLoCo` over it."""

    def __init__(self, options):
        self.steps = options.steps
        if options.model == "small":
            self.model, rate, batch = Transformer(), 5e-3, BATCH
            tokens = torch.tensor(list(TEXT.encode("ascii", "replace")))
        else:
            from transformers import AutoModelForCausalLM, AutoTokenizer

            self.model = AutoModelForCausalLM.from_pretrained(options.model).train()
            rate, batch = 1e-4, BATCH // 2
            tokenizer = AutoTokenizer.from_pretrained(options.model)
            tokens = torch.tensor(tokenizer(TEXT, verbose=False).input_ids)
        self.windows = tokens.unfold(0, CONTEXT + 1, 1)
        inner_steps = options.inner_steps if options.scheme == "diloco" else 1
        sampler = swarmfill.Sampler(len(self.windows), batch, epochs=None, inner_steps=inner_steps)
        kind = optim.AdamW if options.portable else torch.optim.AdamW
        self.optimizer = kind(self.model.parameters(), lr=rate)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(
            self.optimizer, self.steps, rate / 10
        )
        parts = self.model, self.optimizer, scheduler
        if options.scheme == "diloco":
            # The default momentum of 0.9 is for hundreds of rounds, and this run has 20.
            outer = functools.partial(optim.SGD, lr=0.7, momentum=0.6, nesterov=True)
            self.replica = DiLoCo(
                *parts, clip_norm=1.0, sampler=sampler, inner_steps=inner_steps, outer=outer
            )
        else:
            compression = Quantized() if options.scheme == "quantized" else None
            self.replica = Replica(*parts, clip_norm=1.0, sampler=sampler, compression=compression)

    def loss(self, window):
        output = self.model(window[:, :-1])
        logits = getattr(output, "logits", output)
        return nn.functional.cross_entropy(logits.flatten(0, 1), window[:, 1:].flatten())

    def train(self, config, size=1):
        """Yields the worker once it is a member, and after each step."""
        replica = self.replica
        with (
            replica.join(config) if config.neighbors else replica.found(config, size=size) as worker
        ):
            yield worker
            batches = worker.batches(self.windows)
            while worker.step < self.steps:
                loss = self.loss(next(batches))
                loss.backward()
                worker.commit(loss)
                yield worker


def add_options(parser):
    parser.add_argument("--scheme", choices=["dense", "quantized", "diloco"], default="dense")
    parser.add_argument("--model", default="small", help="or a name such as distilbert/distilgpt2")
    parser.add_argument("--portable", action="store_true", help="the same bits on any machine")
    parser.add_argument("--steps", type=int, default=400)
    parser.add_argument("--inner-steps", type=int, default=20, help="in each DiLoCo round")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("credentials")
    parser.add_argument("listen")
    parser.add_argument("neighbors", nargs="*")
    add_options(parser)
    options = parser.parse_args()
    config = swarmfill.Config(
        credentials=options.credentials, listen=options.listen, neighbors=options.neighbors
    )
    for worker in Job(options).train(config):
        if worker.step and worker.step % 20 == 0:
            print(f"step {worker.step}, {worker.size} workers, loss {worker.loss:.3f}", flush=True)
