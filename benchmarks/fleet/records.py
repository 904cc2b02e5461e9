"""The files in which a fleet's workers and machines record events, with one JSON object a line."""

import collections
import contextlib
import json
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Record = Callable[..., None]


@contextlib.contextmanager
def recording(path: Path) -> Iterator[Record]:
    lock = threading.Lock()
    with path.open("x") as file:

        def record(kind: str, **facts: object) -> None:
            facts = {"kind": kind, "at": time.time(), **facts}
            short = {name: round(x, 3) if isinstance(x, float) else x for name, x in facts.items()}
            with lock:
                print(json.dumps(short), file=file, flush=True)

        record("host", name=socket.gethostname())
        yield record


def read(path: Path) -> collections.defaultdict[str, list[Json]]:
    """The records of each kind."""
    kinds = collections.defaultdict(list)
    for line in path.read_text().split("\n")[:-1]:  # A kill may cut the last line short.
        record = json.loads(line)
        kinds[record["kind"]].append(record)
    return kinds
