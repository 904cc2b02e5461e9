"""One worker of the real job on a machine of its own, which records what it sees.

    python -m benchmarks.fleet.worker --records w7.jsonl --stop-file stop --billions 3.35

Start one on each machine, with its settings in SWARMFILL_* as for any worker. The one with no
neighbors founds the run. To end the run, write one future step into every worker's stop file. Then
collect the records, and give them to `benchmarks.fleet.report`. The machines' clocks must agree.
"""

import argparse
import json
import logging
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import torch
import xxhash

import swarmfill
from benchmarks.real.trainer import SAMPLES, Drift, Noise, build_model
from swarmfill.torch import StreamingDiLoCo

Record = Callable[..., None]
JOIN_FACTS = "state_bytes", "wire_bytes", "wasted_bytes", "retries", "phases", "bytes_by_source"


def usage(interface: str) -> dict[str, float]:
    """The worker's processor time and memory, with its sidecar's, and the machine's traffic."""
    own, traffic = psutil.Process(), psutil.net_io_counters(pernic=True)[interface]
    processes = own, *own.children()
    return {
        "cpu_s": sum(sum(each.cpu_times()[:2]) for each in processes),
        "memory_bytes": sum(each.memory_info().rss for each in processes),
        "sent_bytes": traffic.bytes_sent,
        "received_bytes": traffic.bytes_recv,
    }


def train(worker, model, optimizer, options: argparse.Namespace, record: Record) -> None:
    smallest, committed_s = min(model, key=torch.numel), time.monotonic()
    for _ in worker.batches(range(SAMPLES)):
        # The stand-in optimizer runs on the CPU, so a step includes the time that it takes.
        time.sleep(max(0, committed_s + options.step_s - time.monotonic()))
        smallest.sum().backward()
        commit = worker.commit()
        committed_s = time.monotonic() - optimizer.took_s
        record(
            "commit",
            step=worker.step,
            size=worker.size,
            contributors=len(commit.contributors),
            counted=worker.name in commit.contributors,
            reloaded=commit.reloaded,
            **usage(options.interface),
        )
        last_step = options.stop_file.exists() and options.stop_file.read_text()
        if last_step and worker.step >= int(last_step):
            return


class TimedDrift(Drift):
    took_s = 0.0

    def step(self, closure=None):
        began_s = time.monotonic()
        super().step(closure)
        self.took_s = time.monotonic() - began_s


def run(options: argparse.Namespace, record: Record) -> None:
    config, dtype = swarmfill.Config.load(), torch.bfloat16
    job = {"billions": options.billions, "lora": False}
    model, noise = build_model(job, dtype, "meta" if config.neighbors else "cpu"), Noise(dtype)
    optimizer = TimedDrift(model, noise)
    time.sleep(max(0, options.start_at - time.time()))

    record("call", region=config.region, step_s=options.step_s)
    scheme = StreamingDiLoCo(
        model,
        optimizer,
        inner_steps=options.inner_steps,
        sampler=swarmfill.Sampler(SAMPLES, 8),
    )
    if not config.neighbors:
        noise.fill(model, 0.02)
        synced = (each for name, each in scheme.state.tensors.items() if "synced." in name)
        noise.fill((momentum for _, momentum in synced), 1e-4)
    with scheme.join(config) if config.neighbors else scheme.found(config) as worker:
        facts = {name: getattr(worker.report, name) for name in JOIN_FACTS if worker.report}
        record("entry", name=worker.name, **facts)
        train(worker, model, optimizer, options, record)
    digest = xxhash.xxh3_128()
    for tensor in scheme.state.tensors.values():
        digest.update(tensor.detach().view(-1).view(torch.uint8).numpy())
    record("end", step=worker.step, digest=digest.hexdigest())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--records", type=Path, required=True, help="a new file for each life of a worker")
    add("--stop-file", type=Path, required=True, help="once it exists, it names the last step")
    add("--billions", type=float, default=0.85, help="of parameters")
    add("--inner-steps", type=int, default=100, help="in a round, and so the number of parts")
    add("--step-s", type=float, default=0.4)
    add("--interface", default="eth0", help="the one whose traffic is counted")
    add("--start-at", type=float, default=0, help="in Unix time, so that a crowd joins at once")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(created).2f %(levelname)s %(message)s")
    torch.set_num_threads(1)
    with options.records.open("x") as file:

        def record(kind: str, **facts: object) -> None:
            print(json.dumps({"kind": kind, "at": time.time(), **facts}), file=file, flush=True)

        run(options, record)


if __name__ == "__main__":
    main()
