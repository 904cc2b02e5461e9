"""Packet-level shaping: a namespace for each host, cabled to a hub that holds packets back."""

import contextlib
import errno
import os
from collections.abc import Iterator
from ipaddress import IPv4Network
from pathlib import Path

import msgspec

from swarmfill.lab import _forwarder
from swarmfill.lab.network import netlink
from swarmfill.lab.network.messages import Seat, Shape, Start, Stats

_SUBNET = IPv4Network("10.213.0.0/16")
_PORT = 7400
_DEVICE = "eth0"
_FIRST_DEVICE = 100  # the index of the hub's device for the first host
_HEADER_BYTES, _DATAGRAM_BYTES = 80, 0xFFFF
_MAX_LANES = 24
"""Lanes run every host's TCP. Fewer fall behind when hundreds of far streams are in slow start."""
_CLONE_NEWUSER, _CLONE_NEWNET = 0x10000000, 0x40000000


class PacketShaper:
    """Turns this process, which must have one thread, into the hub. OSError if it may not."""

    def __init__(self, start: Start) -> None:
        with _attempt("create a network namespace"):
            self._entrance = _enter_hub()
        lanes = min(len(os.sched_getaffinity(0)), _MAX_LANES)
        with _attempt("use the kernel's packet queues (nf_tables, NFQUEUE)"):
            headers = [netlink.open_queue(lane, _HEADER_BYTES) for lane in range(lanes)]
            copies = [netlink.open_queue(lanes + lane, _DATAGRAM_BYTES) for lane in range(lanes)]
            frames_fds = [netlink.open_frames() for _ in range(lanes)]
            netlink.queue_forwarded_packets(lanes)
        with _attempt("create a host (namespace, veth)"):
            hub_fd = _open_namespace()
            self.seats = [self._add_host(index, hub_fd, start) for index in range(start.hosts)]
        _forwarder.create(start.hosts, start.seed, int(_SUBNET[1]), _FIRST_DEVICE)
        for number, uplink in enumerate(start.uplinks):
            for host in uplink.hosts:
                _forwarder.set_uplink(host, number, uplink.gbps, uplink.queue_ms)
        for lane in zip(headers, copies, frames_fds, strict=True):
            _forwarder.start_lane(*lane)

    def shape(self, change: Shape) -> None:
        for path in change.paths:
            _forwarder.set_path(path.sender, path.receiver, path.gbps, path.rtt_ms, path.loss)
        for host, gbps in change.nic_gbps.items():
            _forwarder.set_nic(host, gbps)

    def stats(self, sender: int, receiver: int) -> Stats:
        return Stats(*_forwarder.counters(sender, receiver))

    def totals(self) -> Stats:
        totals = Stats(*_forwarder.totals())
        return msgspec.structs.replace(totals, late=totals.late + _forwarder.overruns())

    def _add_host(self, index: int, hub_fd: int, start: Start) -> Seat:
        address, port_name = _SUBNET[1 + index], f"host{index}"
        _forwarder.unshare(_CLONE_NEWNET)
        host_fd = _open_namespace()  # Its only name: it goes when this process and its tenants do.
        with contextlib.closing(netlink.Routing()) as host:
            host.add_cable(_DEVICE, port_name, _FIRST_DEVICE + index, hub_fd)
            host.bring_up("lo")
            host.bring_up(_DEVICE)
            host.add_address(_DEVICE, address, _SUBNET.prefixlen)
            if index in start.closed:
                host.silence_port(_PORT)
            if congestion := start.congestion:
                with _attempt(f"use the congestion control {congestion!r}"):
                    host.add_route(_DEVICE, _SUBNET, congestion)
        _forwarder.setns(hub_fd)
        with contextlib.closing(netlink.Routing()) as hub:
            hub.bring_up(port_name, forwarding=True)
            hub.add_route(port_name, IPv4Network(address))
        namespaces = [*self._entrance, f"/proc/{os.getpid()}/fd/{host_fd}"]
        return Seat(namespaces, f"{address}:{_PORT}", f"{address}:{_PORT}")


def _enter_hub() -> list[str]:
    """Returns the user namespace that programs must enter first, if one was needed."""
    with contextlib.suppress(PermissionError):
        _forwarder.unshare(_CLONE_NEWNET)
        return []
    user, group = os.geteuid(), os.getegid()
    _forwarder.unshare(_CLONE_NEWUSER | _CLONE_NEWNET)
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
    Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    return [f"/proc/{os.getpid()}/ns/user"]


def _open_namespace() -> int:
    return os.open("/proc/self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _attempt(what: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        over_limit = "the limit in /proc/sys/user allows no more"
        reason = over_limit if error.errno == errno.ENOSPC else error.strerror
        raise OSError(error.errno, f"cannot {what}: {reason}") from None
