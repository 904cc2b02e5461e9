"""A worker's process, from its first line. It prepares as a program should, before any import."""

import json
import sys
import time

job, marks = json.loads(sys.argv[1]), {"python": time.monotonic()}

import swarmfill  # noqa: E402

marks["import swarmfill"] = time.monotonic()
if job["start"] == "prepared":
    swarmfill.prepare(swarmfill.Config(**job["config"]))
    marks["prepare"] = time.monotonic()

import torch  # noqa: E402, F401

marks["import torch"] = time.monotonic()

from benchmarks.real import trainer  # noqa: E402

trainer.main(job, marks)
