"""What it costs `Replica` in loss that its quantized gradients are quantized again when summed.

python -m benchmarks.curves.gradients TEXT WORKERS SEED
"""

import math
import sys
from pathlib import Path

import torch

from benchmarks.curves import text
from benchmarks.curves.model import Transformer
from swarmfill.torch.schemes.quantizer import Quantizer

STEPS, BATCH, CONTEXT, REGIONS = 1000, 128, 32, 4


def final_loss(source, workers, seed, bits, sums):
    """`sums` is how often a value is quantized again: never, in the group, or in its region too."""
    model = Transformer(32, 2, CONTEXT, "cpu", False)
    generator = torch.Generator().manual_seed(seed)
    weights = model.initial(generator)
    optimizer = torch.optim.AdamW([weights], 0.01, (0.9, 0.99), weight_decay=0.1)
    remainders = torch.zeros(workers, model.size)

    def rounded(values):
        if not bits:
            return values
        quantizer = Quantizer(bits)
        return quantizer.decode(quantizer.encode(values.view(-1))).view_as(values)

    for step in range(STEPS):
        share = (step + 1) / STEPS
        optimizer.param_groups[0]["lr"] = 0.005 * min(20 * share, 1.05 + math.cos(math.pi * share))
        shape = workers, BATCH // workers
        starts = torch.randint(len(source.training) - CONTEXT, shape, generator=generator)
        copies = weights.repeat(workers, 1).requires_grad_()
        model.losses(copies, text.windows(source.training, starts, CONTEXT)).sum().backward()
        sent = rounded(wanted := copies.grad + remainders)
        remainders = wanted - sent
        regions = sent.view(REGIONS, -1, model.size).sum(1)
        total = (rounded(regions) if sums > 1 else regions).sum(0)
        weights.grad = (rounded(total) if sums else total) / workers
        optimizer.step()
    starts = torch.linspace(0, len(source.held_out) - CONTEXT - 1, 1024).long()
    return model.losses(weights[None], text.windows(source.held_out, starts[None], CONTEXT)).item()


if __name__ == "__main__":
    source, workers, seed = text.read(Path(sys.argv[1]), "cpu"), *map(int, sys.argv[2:])
    for bits, sums in [(0, 0), (2, 0), (2, 1), (2, 2), (4, 0), (4, 2)]:
        loss = final_loss(source, workers, seed, bits, sums)
        print(f"{workers} workers, {bits or 32} bits, again {sums} times: {loss:.3f}", flush=True)
