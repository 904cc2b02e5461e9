"""What a portable optimizer step costs, beside PyTorch's own, on the matrices of a small GPT."""

import argparse
import statistics
import time

import torch

from swarmfill.torch import optim, portable

LAYER = [(768, 2304), (768, 768), (768, 3072), (3072, 768)]
OPTIMIZERS = {
    "AdamW, stock": torch.optim.AdamW,
    "AdamW, stock fused": lambda params: torch.optim.AdamW(params, fused=True),
    "AdamW, portable": optim.AdamW,
    "SGD, stock": lambda params: torch.optim.SGD(params, momentum=0.9),
    "SGD, portable": lambda params: optim.SGD(params, momentum=0.9),
    "Muon, stock": torch.optim.Muon,
    "Muon, portable": optim.Muon,
}


def median_ms(work, device, repeats=5):
    times = []
    for _ in range(repeats + 1):
        started = time.perf_counter()
        work()
        if device == "cuda":
            torch.cuda.synchronize()
        times.append(time.perf_counter() - started)
    return statistics.median(times[1:]) * 1e3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--layers", type=int, default=6)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    params = [torch.randn(shape, device=options.device) for shape in LAYER * options.layers]
    for param in params:
        param.grad = torch.randn_like(param)
    flat = torch.cat([param.grad.flatten() for param in params])
    print(f"{len(flat) / 1e6:.0f} million parameters, {options.device}, {options.threads} threads")
    work = {"norm, stock": flat.norm, "norm, portable": lambda: portable.norm(flat)}
    for name, make in OPTIMIZERS.items():
        print(f"{name:20} {median_ms(make(params).step, options.device):8.1f} ms", flush=True)
    for name, each in work.items():
        print(f"{name:20} {median_ms(each, options.device):8.1f} ms")


if __name__ == "__main__":
    main()
