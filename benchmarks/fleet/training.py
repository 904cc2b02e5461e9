"""The training of a fleet's worker. A sleep stands for the GPU's work in each step."""

import argparse
import time

import psutil
import torch
import xxhash

import swarmfill
from benchmarks.fleet.records import Record
from benchmarks.real.trainer import SAMPLES, Drift, Noise, build_model
from swarmfill.torch import StreamingDiLoCo

JOIN_FACTS = "state_bytes", "wire_bytes", "wasted_bytes", "retries", "phases", "bytes_by_source"


def usage(interface: str) -> dict[str, float]:
    """The worker's processor time and memory, with its sidecar's, and the machine's traffic."""
    own, traffic = psutil.Process(), psutil.net_io_counters(pernic=True)[interface]
    processes = own, *own.children()
    return {
        "cpu_s": sum(sum(each.cpu_times()[:2]) for each in processes),
        "memory_bytes": sum(each.memory_info().rss for each in processes),
        "sent_bytes": traffic.bytes_sent,
    }


def record_syncs(scheme: StreamingDiLoCo, record: Record) -> None:
    """Records when each step of the group got its offer and its sum, and when it was applied."""
    commit, apply, offered_at = swarmfill.Worker.commit, scheme.apply, {}

    def timed_commit(core, *arguments, **options):
        offered_at[core.step + 1] = time.time()
        return commit(core, *arguments, **options)

    def timed_apply(update):
        came_at = time.time()
        apply(update)
        if update.step in offered_at:
            record(
                "sync",
                step=update.step,
                offered_at=offered_at.pop(update.step),
                came_at=came_at,
                bytes=len(update.payload),
                contributors=len(update.contributors),
            )

    swarmfill.Worker.commit, scheme.apply = timed_commit, timed_apply


def train(worker, model, optimizer, options: argparse.Namespace, record: Record) -> None:
    smallest, committed_s = min(model, key=torch.numel), time.monotonic()
    for _ in worker.batches(range(SAMPLES)):
        # The stand-in optimizer runs on the CPU, so a step includes the time that it takes.
        time.sleep(max(0, committed_s + options.step_s - time.monotonic()))
        smallest.sum().backward()
        began_s, used_s = time.monotonic(), time.thread_time()
        commit = worker.commit()
        committed_s = time.monotonic() - optimizer.took_s
        record(
            "commit",
            step=worker.step,
            size=worker.size,
            contributors=len(commit.contributors),
            counted=worker.name in commit.contributors,
            reloaded=commit.reloaded,
            commit_s=committed_s - began_s,
            commit_cpu_s=max(0.0, time.thread_time() - used_s - optimizer.took_s),
            **usage(options.interface),
        )
        last_step = options.stop_file.exists() and options.stop_file.read_text()
        if last_step and worker.step >= int(last_step):
            return


def run(config: swarmfill.Config, options: argparse.Namespace, record: Record) -> None:
    torch.set_num_threads(1)
    job, dtype = {"billions": options.billions, "lora": False}, torch.bfloat16
    model, noise = build_model(job, dtype, "meta" if config.neighbors else "cpu"), Noise(dtype)
    optimizer = Drift(model, noise)

    record("call", region=config.region, step_s=options.step_s)
    sampler = swarmfill.Sampler(SAMPLES, 8)
    scheme = StreamingDiLoCo(
        model, optimizer, inner_steps=options.inner_steps, overlap=options.overlap, sampler=sampler
    )
    record_syncs(scheme, record)
    if not config.neighbors:
        noise.fill(model, 0.02)
        synced = (each for name, each in scheme.state.tensors.items() if "synced." in name)
        noise.fill((momentum for _, momentum in synced), 1e-4)
    record("join")
    with scheme.join(config) if config.neighbors else scheme.found(config) as worker:
        facts = {name: getattr(worker.report, name) for name in JOIN_FACTS if worker.report}
        record("entry", name=worker.name, **facts)
        train(worker, model, optimizer, options, record)
    digest = xxhash.xxh3_128()
    for tensor in scheme.state.tensors.values():
        digest.update(tensor.detach().view(-1).view(torch.uint8).numpy())
    record("end", step=worker.step, digest=digest.hexdigest())
