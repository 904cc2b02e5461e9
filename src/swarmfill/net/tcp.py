"""Socket options and readings that every connection shares."""

from __future__ import annotations

import contextlib
import socket
import struct

_RTT_US = struct.Struct("=68xI")  # tcpi_rtt, in Linux's struct tcp_info
_WINDOW = struct.Struct("=16xI60xI")  # tcpi_snd_mss and tcpi_snd_cwnd


def tune(sock: socket.socket) -> None:
    """No Nagle delay, keep-alives to reap the silently dead, and BBR where it is allowed.

    BBR holds its rate under random loss, and does not restart slowly after an idle step.
    """
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
    with contextlib.suppress(FileNotFoundError, PermissionError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def rtt_s(sock: socket.socket) -> float:
    """The kernel's smoothed round trip."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RTT_US.size)
    return float(_RTT_US.unpack(info)[0]) / 1e6


def timeouts(sock: socket.socket) -> int:
    """How many in a row it has had. Each doubles the wait for the next try."""
    return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2]  # tcpi_retransmits


def window_bytes(sock: socket.socket) -> int:
    """What congestion control would let it send in one round trip."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _WINDOW.size)
    segment_bytes, segments = _WINDOW.unpack(info)
    return int(segment_bytes * segments)


def congestion_control(sock: socket.socket) -> str:
    return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode()
