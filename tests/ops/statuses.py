"""Statuses and reports as workers would give them."""

import time

import msgspec

from swarmfill.group.node.status import GroupStatus, MemberStatus, Traffic
from swarmfill.ops.report import Join, Learning, Meters, Report
from swarmfill.ops.wire import Host, Status
from swarmfill.transfer.serve.donor import DonorStatistics

STREAMING_METRICS = (
    *("own_loss", "peak_loss", "gradient_norm", "peak_gradient_norm", "learning_rate"),
    *("samples_used", "samples_dealt", "tokens_used"),
)


def report_of(name, step=7, **changes):
    meters = Meters(step, 1 / step, 2.0, 1000.0, 0.5, 10, 5000.0, 2.5, 0.0, Learning(*[1.0] * 5))
    join = Join(time.time(), step, 3.0, {"pull": 2.0, "ready": 1.0}, 100, {"donor": 100})
    report = Report(name, "ab", "1.0", time.time(), 2 * time.time(), meters, False, 1e8, 2e8, join)
    return msgspec.structs.replace(report, **changes)


def status_of(report, names=(), region="eu", **changes):
    names = names or [report.name]
    members = tuple(MemberStatus(x, "host:1", region, n, False, False) for n, x in enumerate(names))
    group = GroupStatus(report.name, Traffic(), "ab", True, members=members, **changes)
    empty = {x.name: 0 if x.type is int else () for x in msgspec.structs.fields(DonorStatistics)}
    rest = DonorStatistics(**empty), {"step": 7.0}, Host("", 0, 0, 1), ()
    return Status(report.name, report.expires_at_s, (), group, *rest, report=report)
