"""Times a save, a pull and a restore through a real S3 server on loopback, beside rclone.

    make .venv/s3 && .venv/bin/python -m benchmarks.checkpoint.buckets

rclone copies the same checkpoint as one file, from and to memory (/dev/shm), with its default
settings and with as many requests of the same size as Swarmfill makes.
"""

import argparse
import dataclasses
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from tests.checkpoint import s3_server

TUNED = ["--s3-upload-concurrency=16", "--s3-chunk-size=8M", "--multi-thread-streams=16"]
TUNED += ["--multi-thread-chunk-size=8M", "--s3-disable-checksum", "--ignore-checksum"]
REMOTE = f":s3:{s3_server.BUCKET}"


def rclone(*words):
    server = "--s3-provider=SeaweedFS", f"--s3-endpoint={os.environ['AWS_ENDPOINT_URL']}"
    options = "-q", "--config=", "--s3-env-auth", "--s3-no-check-bucket"
    subprocess.run([s3_server.program("rclone"), *server, *options, *words], check=True)


def measure(folder, size_bytes, repeats):
    times_s = defaultdict(list)

    def timed(name, work, *arguments):
        began = time.monotonic()
        work(*arguments)
        times_s[name].append(time.monotonic() - began)
        print(f"{name}: {times_s[name][-1]:.2f} s", flush=True)

    chance, keys = np.random.default_rng(), throwaway_run(folder, ["worker", "operator"])
    state = {str(at): chance.random(size_bytes // 4 // 300, np.float32) for at in range(300)}
    config = swarmfill.Config(credentials=keys["worker"], listen="127.0.0.1:0")
    with swarmfill.found(state, lambda update: None, config) as worker:
        file, copy = worker.save(folder / "run.safetensors"), folder / "copy"
        asking = dataclasses.replace(
            config, credentials=keys["operator"], neighbors=[worker.address]
        )
        for _ in range(repeats):
            for name, options in ("default", []), ("tuned", TUNED):
                remote = f"{REMOTE}/all/{name}"
                timed(f"rclone up, {name}", rclone, "copyto", file, remote, *options)
                timed(f"rclone down, {name}", rclone, "copyto", remote, copy, *options)
                copy.unlink()
            for name, write in (
                ("save", worker.save),
                ("pull", lambda to: checkpoint.pull(asking, to)),
            ):
                timed(name, write, url := f"s3://{s3_server.BUCKET}/all/{name}")
                blank = {key: np.ones_like(each) for key, each in state.items()}
                timed(f"restore of a {name}", swarmfill.restore, blank, url)
                assert all(np.array_equal(blank.pop(key), state[key]) for key in state)
            rclone("delete", f"{REMOTE}/all")
    return times_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=1.0)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
        s3_server.serving(Path(folder)) as port,
    ):
        for name in s3_server.foreign_settings():
            del os.environ[name]
        os.environ.update(s3_server.settings(port))
        for name, times_s in measure(Path(folder), int(options.gb * 1e9), options.repeats).items():
            print(f"{name:22}", *(f"{each:6.2f}" for each in times_s), "s")


if __name__ == "__main__":
    main()
