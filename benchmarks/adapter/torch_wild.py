"""A small transformer's held-out loss under DiLoCo, while one worker has a far too high rate.

Each worker is a process on loopback. The text is the documentation that comes with Python.
"""

import argparse
import logging
import multiprocessing
import socket
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import torch
from torch import nn

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, StreamingDiLoCo

WIDTH, CONTEXT, BATCH, ROUND, WARM_UP = 48, 32, 16, 50, 100


class Transformer(nn.Module):
    def __init__(self):
        super().__init__()
        self.bytes, self.places = nn.Embedding(256, WIDTH), nn.Embedding(CONTEXT, WIDTH)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0.0, batch_first=True, norm_first=True)
            for _ in range(2)
        )
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256))

    def forward(self, rows):
        x = self.bytes(rows[:, :-1]) + self.places.weight
        for layer in self.layers:
            x = layer(x, nn.Transformer.generate_square_subsequent_mask(CONTEXT), is_causal=True)
        return nn.functional.cross_entropy(self.head(x).flatten(0, 1), rows[:, 1:].flatten())


def text():
    """Rows for training, and held-out ones."""
    values = torch.tensor(list("".join(topics.values()).encode()))
    rows = values.unfold(0, CONTEXT + 1, CONTEXT + 1)
    rows = rows[torch.randperm(len(rows), generator=torch.Generator().manual_seed(0))]
    return rows[256:], rows[:256]


def batches(worker, rows, sampler):
    if sampler:
        yield from worker.batches(rows)
    while not sampler:
        yield rows[torch.randint(len(rows), (BATCH,))]


def work(options, index, config, progress):
    torch.set_num_threads(1)
    torch.manual_seed(options.seed * 100 + index)
    logging.basicConfig(level=logging.ERROR if index else logging.WARNING, format="%(message)s")
    last = index == options.workers - 1
    model, judge, (rows, held_out) = Transformer(), Transformer(), text()
    optimizer = torch.optim.AdamW(model.parameters(), 3e-3 * (options.factor if last else 1))
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda n: min((n + 1) / WARM_UP, 1))
    share = {"inner_steps": ROUND} if options.plain else {}
    sampler = swarmfill.Sampler(len(rows), BATCH, epochs=None, **share) if options.sampler else None
    scheme, more = (DiLoCo, {}) if options.plain else (StreamingDiLoCo, {"parts": 10})
    terms = {"inner_steps": ROUND, "clip_norm": 1.0, "sampler": sampler, **more}
    replica = scheme(model, optimizer, scheduler, inner_differs=last, **terms)
    while last and progress.value < options.joins_at:
        time.sleep(0.05)
    size, next_look = options.workers - bool(options.joins_at), 0
    with replica.join(config) if index else replica.found(config, size=size) as worker:
        for batch in batches(worker, rows, sampler):
            (loss := model(batch)).backward()
            worker.commit(loss)
            if not index:
                progress.value = worker.step
            if not index and worker.step >= next_look + 2 * ROUND:
                next_look = worker.step // ROUND * ROUND
                judge.load_state_dict(model.state_dict() if options.plain else replica.synced())
                print(f"step {worker.step}: held-out loss {judge(held_out):.3f}", flush=True)
            if worker.step >= options.steps:
                break


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--factor", type=float, default=100, help="of the last worker's rate")
    parser.add_argument("--joins-at", type=int, default=300, help="the step at which it joins")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--steps", type=int, default=900)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--plain", action="store_true", help="DiLoCo, and not StreamingDiLoCo")
    parser.add_argument("--sampler", action="store_true")
    options, spawn = parser.parse_args(), multiprocessing.get_context("spawn")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        first = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        names = [f"w{index}" for index in range(options.workers)]
        keys, progress = throwaway_run(Path(folder) / "run", names), spawn.Value("i", 0)
        processes = []
        for index, name in enumerate(names):
            place = {"listen": "127.0.0.1:0", "neighbors": [first]} if index else {"listen": first}
            config = swarmfill.Config(credentials=keys[name], **place)
            processes.append(spawn.Process(target=work, args=(options, index, config, progress)))
            processes[-1].start()
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
