"""Records what a fleet's machine is busy with, four times a second, until it is ended.

    python -m benchmarks.fleet.machine --records m7.jsonl --source HOST:7401 --start-at UNIX_TIME

First it measures the limit: what plain TCP brings it from `--source`, while all machines do the
same. Give each machine the next of its region as its source, and all the same `--start-at`.
"""

import argparse
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.fleet.records import recording
from benchmarks.real import plain_tcp
from swarmfill.net import address as addresses

PROBE_S, STREAMS, PERIOD_S = 8.0, 4, 0.25


def received_bytes(source: str, until_s: float) -> int:
    buffer, count = bytearray(plain_tcp.PIECE_BYTES), 0
    with socket.create_connection(addresses.parse(source), PROBE_S) as stream:
        while time.monotonic() < until_s:
            count += stream.recv_into(buffer)
    return count


def plain_rate(source: str) -> float:
    """In bytes a second."""
    until_s = time.monotonic() + PROBE_S
    with ThreadPoolExecutor(STREAMS) as pool:
        return sum(pool.map(received_bytes, STREAMS * [source], STREAMS * [until_s])) / PROBE_S


def counters(interface: str) -> dict[str, float]:
    cpu, disks = psutil.cpu_times(), psutil.disk_io_counters()
    traffic = psutil.net_io_counters(pernic=True)[interface]
    return {
        "cpu_s": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "stolen_s": cpu.steal,
        "disk_s": disks.busy_time / 1e3,
        "sent_bytes": traffic.bytes_sent,
        "received_bytes": traffic.bytes_recv,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--records", type=Path, required=True)
    add("--source", required=True, help="another machine's --listen")
    add("--listen", default="0.0.0.0:7401", help="where plain TCP is sent from")
    add("--start-at", type=float, required=True, help="when all machines listen, in Unix time")
    add("--interface", default="eth0", help="the one whose traffic is counted")
    options = parser.parse_args()
    threading.Thread(target=plain_tcp.send, args=[options.listen], daemon=True).start()
    time.sleep(max(0, options.start_at - time.time()))
    with recording(options.records) as record:
        record("limit", bytes_per_s=plain_rate(options.source), cores=psutil.cpu_count())
        while True:
            record("counters", **counters(options.interface))
            time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
