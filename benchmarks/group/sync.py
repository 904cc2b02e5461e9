"""The processor time of one sync of streaming DiLoCo, on one core, with the model on the CPU.

By default the part is a hundredth of Llama 7B. The native passes are timed in each variant that
this processor has, and in turn with the tensor code. Every result is compared with that code's.

It exits 1 if the widest variant takes over `--most-ms`. A sync is due after each step of 0.4 s, and
must keep that pace on the one thread that torchrun gives.
"""

import argparse
import statistics
import time
from collections import defaultdict

import numpy as np
import torch

from swarmfill import _native
from swarmfill.outer.passes import VARIANTS, Own, Passes, Step, blocks_in, row_bytes
from swarmfill.torch.memory import array_of, zeros
from swarmfill.torch.schemes.dither import dithered
from swarmfill.torch.schemes.streaming.rule import Rule, shift

RATE, MOMENTUM, WEIGHT, TURN = 1.0, 0.9, 3.0, 5


class Clock:
    def __init__(self):
        self.ms = defaultdict(list)

    def __call__(self, stage, function, *arguments):
        began = time.process_time()
        result = function(*arguments)
        self.ms[stage].append((time.process_time() - began) * 1e3)
        return result

    @property
    def totals_ms(self):
        return sorted(map(sum, zip(*self.ms.values(), strict=True)))

    def __str__(self):
        stages = ", ".join(f"{name} {statistics.median(ms):.0f}" for name, ms in self.ms.items())
        totals = self.totals_ms
        return f"{statistics.median(totals):.0f} ms ({totals[0]:.0f} to {totals[-1]:.0f}): {stages}"


def hashes_of(values):
    memory = _native.Memory([array_of(values)])
    return _native.Scan([(memory, 0, memory.nbytes)]).run(1)[0]


def by_tensors(clock, part, live, spare, bits):
    rule = Rule(bits, RATE, MOMENTUM)
    clock("copy", spare.copy_, live)
    rows = clock("offer", rule.offer, part[0], spare)
    clock("step", rule.apply, *part, rows.flip(0), WEIGHT, TURN)
    clock("shift", shift, part[0], spare)
    clock("add", lambda: live.copy_(dithered(spare.add_(live), TURN)))
    return hashes_of(part)


def by_passes(clock, part, live, spare, bits, passes):
    copy = clock("copy", spare.view(live.dtype)[: len(live)].copy_, live)
    rows = np.ones((blocks_in(len(live)), row_bytes(bits)), np.uint8)
    clock("offer", passes.offer, array_of(part), array_of(copy), rows, bits)
    step = Step(rows[::-1].tobytes(), bits, WEIGHT, RATE, MOMENTUM, TURN)
    _, hashes = clock("step", passes.step, array_of(part), step, Own(rows, (), array_of(spare)))
    clock("add", passes.add, array_of(live), array_of(spare), TURN)
    return hashes


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, default=6_738_415_616 // 100)
    parser.add_argument("--bits", type=int, choices=[2, 4], default=4)
    parser.add_argument("--precision", choices=["bfloat16", "float32"], default="bfloat16")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--most-ms", type=float, default=400)
    options = parser.parse_args(arguments)
    torch.set_num_threads(1)
    count, precision = options.values, getattr(torch, options.precision)
    start = torch.randn(2, count).mul_(torch.tensor([[0.02], [1e-4]])).to(precision)
    trained = torch.randn(count).mul_(1e-3).add_(start[0]).bfloat16()
    part, live = zeros(start.shape, precision), zeros([count], torch.bfloat16)
    spare, clocks = zeros([count], torch.float32).fill_(1), defaultdict(Clock)
    for _ in range(options.repeats):
        results = set()
        for variant in (None, *VARIANTS):
            given = part.copy_(start), live.copy_(trained), spare, options.bits
            if variant:
                hashes = by_passes(clocks[variant], *given, Passes(variant, threads=1))
            else:
                hashes = by_tensors(clocks["tensor code, which hashes nothing"], *given)
            results |= {(hashes, hashes_of(live)), (hashes_of(part), hashes_of(live))}
        if len(results) > 1:
            raise SystemExit("The results differ.")
    for name, clock in clocks.items():
        print(f"{name}: {clock}")
    if (took_ms := statistics.median(clocks[VARIANTS[0]].totals_ms)) > options.most_ms:
        raise SystemExit(f"A sync takes {took_ms:.0f} ms, against {options.most_ms:.0f}.")


if __name__ == "__main__":
    main()
