"""Who takes part in the comparison, with which settings, and how the peers are installed."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PEER_PACKAGES = [
    "torch==2.13.0 numpy",
    "torchft==0.2.0 opentelemetry-sdk==1.39.1",
    "hivemind==1.1.12 protobuf<7",  # torchft's opentelemetry takes no newer
    "libtorrent==2.1.1",
    "matplotlib",
]
PATH = os.pathsep.join([os.environ.get("PATH", os.defpath), "/usr/sbin"])


@dataclass(frozen=True)
class Contender:
    title: str
    program: str  # in benchmarks/contenders
    settings: list[dict[str, Any]]  # each is tried, and the best is kept
    package: str | None = None  # what it imports from the peers' environment
    commands: tuple[str, ...] = ()
    one_donor: bool = False  # only the best donor is started, so it takes minutes if that one slows
    large: bool = False  # it also runs on the courses of several GB

    def argv(self, peers: Path) -> list[str]:
        python = python_of(peers) if self.package else sys.executable
        return [python, "-m", f"benchmarks.contenders.{self.program}"]

    def missing(self, peers: Path) -> str | None:
        if self.package and not has_package(peers, self.package):
            return f"{self.package} is not in {peers}; add it with --install"
        if not all(shutil.which(command, path=PATH) for command in self.commands):
            return f"it needs {' and '.join(self.commands)} from the system's packages"
        return None


_TORCHFT: list[dict[str, Any]] = [{"chunks": 0}, {"chunks": 16}, {"gloo": "in place"}]
TORCHFT_JOIN = Contender(
    "torchft, best donor", "torchft_join", _TORCHFT, "torchft", one_donor=True, large=True
)
FIELD = [
    TORCHFT_JOIN,
    Contender("Swarmfill's transfer layer", "own", [{}]),
    Contender("... best single donor", "own", [{}], one_donor=True),
    Contender("torchft's transport", "torchft_transport", _TORCHFT, "torchft", one_donor=True),
    Contender("hivemind", "hive", [{}], "hivemind", one_donor=True),
    Contender(
        "aria2 from nginx",
        "aria2",
        [{"connections": count} for count in (1, 4, 16)],
        commands=("aria2c", "nginx"),
        large=True,
    ),
    Contender(
        "libtorrent",
        "torrent",
        [{"piece_kib": 256, "requests": 500}, {"piece_kib": 1024, "requests": 4000}],
        "libtorrent",
    ),
]


def python_of(peers: Path) -> str:
    return str(peers.absolute() / "bin" / "python")


def has_package(peers: Path, name: str) -> bool:
    return any(peers.glob(f"lib/python*/site-packages/{name}"))


def install(peers: Path) -> None:
    """One by one, so that a peer that cannot be installed costs only its own rows."""
    subprocess.run([sys.executable, "-m", "venv", peers], check=True)
    for packages in PEER_PACKAGES:
        print(f"Installing {packages} into {peers}", file=sys.stderr)
        pip = [python_of(peers), "-m", "pip", "install", "-q", "--disable-pip-version-check"]
        subprocess.run([*pip, *packages.split()], stdout=sys.stderr)
