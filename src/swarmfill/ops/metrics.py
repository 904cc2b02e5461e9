"""A worker's status as Prometheus metrics."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import socket
import threading
from collections.abc import Callable, Iterable, Iterator
from socketserver import BaseServer, TCPServer, ThreadingMixIn
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

import msgspec
from prometheus_client import CollectorRegistry, ProcessCollector, make_wsgi_app
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from swarmfill import shortage
from swarmfill.net import address as addresses
from swarmfill.ops.report import Report
from swarmfill.ops.wire import PATIENCE_S, Status

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 16
_RETRY_S = 1.0
_SOURCES = [
    ("samples", "How many of a mixture's source have been handed out."),
    ("weight", "The share of the samples that it is meant to have now."),
    ("share", "The share that it has lately had."),
]
_LEARNING = [
    ("own_loss", "loss", "The loss of this worker's last batch."),
    ("peak_loss", "peak_loss", "The highest of those in about a minute."),
    ("gradient_norm", "gradient_norm", "That of this worker's last step, before clipping."),
    ("peak_gradient_norm", "peak_gradient_norm", "The highest of those in about a minute."),
    ("learning_rate", "rate", "The highest in this worker's last step."),
]


class _Handler(WSGIRequestHandler):
    timeout = PATIENCE_S

    def log_message(self, format: str, *args: Any) -> None:
        log.debug(format, *args)


class _Server(ThreadingMixIn, WSGIServer):
    """Anyone may connect, so beyond `MAX_CONNECTIONS` the oldest is dropped.

    Prometheus's own server keeps a thread and a descriptor for each, without limit.
    """

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, address: str) -> None:
        found = socket.getaddrinfo(*addresses.parse(address), type=socket.SOCK_STREAM)
        self.address_family = found[0][0]
        self._open: list[socket.socket] = []  # Oldest first.
        self._changed = threading.Condition()
        super().__init__(addresses.parse(address), _Handler)

    def server_bind(self) -> None:
        """Without the lookup of its own name, which waits for a name server that may be silent."""
        TCPServer.server_bind(self)
        self.server_name, self.server_port = self.socket.getsockname()[:2]
        self.setup_environ()

    def process_request(self, request: Any, client_address: Any) -> None:
        with self._changed:
            while len(self._open) >= MAX_CONNECTIONS:
                with contextlib.suppress(OSError):
                    self._open[0].shutdown(socket.SHUT_RDWR)
                self._changed.wait()
            self._open.append(request)
        super().process_request(request, client_address)

    def close_request(self, request: Any) -> None:
        with self._changed:
            request.close()
            self._open.remove(request)
            self._changed.notify()

    def handle_error(self, request: Any, client_address: Any) -> None:
        log.debug("A scrape from %s failed", client_address, exc_info=True)


async def serve(address: str, status: Callable[[], Status]) -> None:
    """Until cancelled. Scrapes have threads of their own, and visit the loop only for `status`."""
    loop = asyncio.get_running_loop()

    async def read() -> Status:
        return status()

    def fetch() -> Status:
        return asyncio.run_coroutine_threadsafe(read(), loop).result(PATIENCE_S)

    def respond(environ: dict[str, Any], start: Any) -> Iterable[bytes]:
        if environ["PATH_INFO"] != "/ready":
            return list(scrape(environ, start))
        is_ready = (seen := fetch()).group.run and seen.donor.holds_state
        start("200 OK" if is_ready else "503 Service Unavailable", [("Content-Type", "text/plain")])
        return [b"It holds a run's state.\n" if is_ready else b"It holds no state.\n"]

    class Scrape(Collector):
        def collect(self) -> Iterator[Metric]:
            return families(fetch())

    registry = CollectorRegistry()
    registry.register(Scrape())
    ProcessCollector(registry=registry)
    server, scrape = await _open(address), make_wsgi_app(registry)
    server.set_app(respond)
    serving = threading.Thread(target=server.serve_forever, name="swarmfill-metrics", daemon=True)
    while not shortage.try_start(serving):
        await asyncio.sleep(shortage.RETRY_S)
    try:
        await asyncio.Event().wait()
    finally:
        # `shutdown` waits for the server's next poll, and a worker that leaves should not.
        shortage.in_background(lambda: _stop(server), "swarmfill-metrics")


async def _open(address: str) -> _Server:
    """The port may still be a former worker's, or the address may be yet to come up."""
    has_warned = False
    while True:
        try:
            return await asyncio.to_thread(_Server, address)  # The address may be a name.
        except OSError as error:
            if not (has_warned or shortage.is_shortage(error)):
                has_warned = True
                log.warning("No metrics are served until it can listen on %s: %s", address, error)
        await asyncio.sleep(_RETRY_S)


def _stop(server: BaseServer) -> None:
    server.shutdown()
    server.server_close()


def families(status: Status) -> Iterator[Metric]:
    group, donor, traffic = status.group, status.donor, status.group.traffic
    figure, report = status.trainer.get, status.report or Report(status.name, group.run)
    meter = (msgspec.structs.asdict(report.meters) if report.meters else {}).get
    unready_s = (each.unready_s or 0 for each in group.learners)
    gauges: list[tuple[str, float | None, str]] = [
        ("step", group.step, "The last step decided, as far as this worker knows."),
        ("trainer_step", figure("step"), "The step that this worker's weights are of."),
        ("training_step", meter("step"), "The step as this worker's program counts it."),
        ("loss", meter("loss"), "The group's mean loss in the last update."),
        ("samples_used", meter("samples_used"), "The samples that the group has been through."),
        ("samples_dealt", meter("samples_dealt"), "The samples that were handed out or skipped."),
        ("tokens_used", meter("tokens_used"), "The weights that the group has synced."),
        ("late_data_ratio", meter("late_share"), "The data that will outlast the schedule."),
        ("tokens_per_second", meter("tokens_per_s"), "This worker's, over about a minute."),
        ("training_ratio", meter("training_share"), "The share of that time spent training."),
        ("held_back", report.held_back, "1 while this worker's offers are left out."),
        ("link_up_bytes_per_second", report.up_bytes_per_s, "Its link, in the last large sum."),
        ("link_down_bytes_per_second", report.down_bytes_per_s, "The same, the other way."),
        ("start_timestamp_seconds", report.started_at_s, "When this worker started."),
        ("checkpoint_timestamp_seconds", report.checkpoint_at_s, "The last that it knows of."),
        ("member", group.member, "1 if this worker is a member."),
        ("members", len(group.members), "Members of the group."),
        ("voters", sum(each.voter for each in group.members), "Members that vote."),
        ("lagging", sum(each.lagging for each in group.members), "Members that are late."),
        ("joins", len(donor.joins), "Joins and pulls that this worker is serving."),
        ("standbys", len(status.standbys), "Ready standbys that this worker knows of."),
        (
            "longest_join_seconds",
            max(unready_s, default=0),
            "The age of the oldest unready joiner.",
        ),
        ("snapshots", len(donor.snapshots), "Snapshots held."),
        ("streams", donor.streams, "Open streams that carry state."),
        ("links", traffic.links, "Open links that carry steps."),
        ("log_bytes", group.log_bytes, "Updates kept for those who catch up."),
        ("max_pause_seconds", figure("max_pause_s"), "The longest that a join held this trainer."),
        ("join_seconds", figure("join_s"), "How long this worker's own join took."),
        ("last_join_lost_seconds", group.last_lost_s, "Training time that the last join cost."),
        ("revocations", len(status.revoked), "Revoked names that this worker knows of."),
        ("certificate_expiry_timestamp_seconds", status.expires_at_s, "When its certificate ends."),
    ]
    counters: list[tuple[str, float | None, str]] = [
        ("batches", meter("steps"), "The batches that it has trained on."),
        ("training_seconds", meter("training_s"), "Time between commits, or in the optimizer."),
        ("reloads", figure("reloads"), "Times that this worker had to pull the state again."),
        ("group_joins", group.joins_seen, "Joins that have ended while this worker was a member."),
        ("join_lost_seconds", group.lost_s, "Training time that those joins cost the group."),
        ("state_sent_bytes", donor.sent_bytes, "State sent to joiners."),
        ("group_sent_bytes", traffic.bytes_sent, "Bytes sent for steps and agreement."),
        ("group_received_bytes", traffic.bytes_received, "Bytes received for the same."),
        ("group_sent_messages", traffic.messages_sent, "Messages sent for steps and agreement."),
        ("group_received_messages", traffic.messages_received, "Messages received for the same."),
    ]
    for family, rows in ((GaugeMetricFamily, gauges), (CounterMetricFamily, counters)):
        for name, value, meaning in rows:
            if value is not None:
                yield family(f"swarmfill_{name}", meaning, float(value))
    stalled = GaugeMetricFamily(
        "swarmfill_stalled", "1 while steps have stopped, and why.", labels=["cause"]
    )
    stalled.add_metric([group.stall_cause] if group.stalled else [], float(bool(group.stalled)))
    yield stalled
    slow = GaugeMetricFamily("swarmfill_slow_link", "1 for each that has one.", labels=["name"])
    yield _filled(slow, [(name, 1) for name in group.slow_links] or [("", 0)])
    broken = GaugeMetricFamily("swarmfill_broken_route", "1 for each.", labels=["route"])
    yield _filled(broken, [(f"{a} to {b}", 1) for a, b in group.apart] or [("", 0)])
    if report.meters:  # With its own label, a lab's sum outlasts this worker's `worker_info`.
        meaning = "The sum of the weights of its gradients that counted."
        tokens = CounterMetricFamily("swarmfill_tokens", meaning, labels=["lab"])
        yield _filled(tokens, [(report.lab, report.meters.tokens)])
        for name, field, meaning in _LEARNING:
            if (value := getattr(report.meters.learning, field)) is not None:
                own = GaugeMetricFamily(f"swarmfill_{name}", meaning, labels=["lab"])
                yield _filled(own, [(report.lab, value)])
        for field, meaning in _SOURCES if report.meters.sources else ():
            own = GaugeMetricFamily(f"swarmfill_source_{field}", meaning, labels=["source"])
            yield _filled(
                own, [(each.name, getattr(each, field)) for each in report.meters.sources]
            )
    went = CounterMetricFamily("swarmfill_departures", "Those that it saw.", labels=["reason"])
    yield _filled(went, group.departure_counts.items())
    if join := report.join:
        name, meaning = "swarmfill_join_phase_seconds", "They add up to its own join."
        yield _filled(GaugeMetricFamily(name, meaning, labels=["phase"]), join.phases_s.items())
        name, meaning = "swarmfill_join_donor_bytes", "What each sent for its own join."
        yield _filled(GaugeMetricFamily(name, meaning, labels=["donor"]), join.donors.items())
    region = next((each.region for each in group.members if each.name == status.name), "")
    labels = {"name": status.name, "run": group.run, "unit": status.unit}
    labels |= {"lab": report.lab, "region": region, "release": report.release}
    yield InfoMetricFamily("swarmfill_worker", "Who this is, its run, and what a step is.", labels)


def _filled(
    family: CounterMetricFamily | GaugeMetricFamily, values: Iterable[tuple[str, float]]
) -> Metric:
    for label, value in values:
        family.add_metric([label], value)
    return family
