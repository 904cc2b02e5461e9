"""Socket options and readings that every connection shares."""

from __future__ import annotations

import contextlib
import fcntl
import socket
import struct
import sys
import termios

_RTT_US = struct.Struct("=68xI")  # tcpi_rtt, in Linux's struct tcp_info
_TIMEOUTS = struct.Struct("=2xB")  # tcpi_retransmits
_WINDOW = struct.Struct("=16xI60xI")  # tcpi_snd_mss and tcpi_snd_cwnd
_RATE = struct.Struct("=160xQ")  # tcpi_delivery_rate
_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 45, 46
_LEAST_TIMEOUT_US, _LONGEST_ACK_DELAY_US = 40_000, 20_000
"""Beyond the round trip. The usual 200 ms, for one lost packet, is a third of a join or a step."""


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
    with contextlib.suppress(OSError):  # Since Linux 6.15.
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_DELACK_MAX_US, _LONGEST_ACK_DELAY_US)
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _LEAST_TIMEOUT_US)


def restart_bbr(sock: socket.socket) -> None:
    """It keeps its window, and forgets its estimates. Only a change of algorithm does that."""
    algorithm = congestion_control(sock).encode()
    for name in (b"reno", algorithm):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def _info(sock: socket.socket, fields: struct.Struct) -> tuple[int, ...]:
    return fields.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size))


def rtt_s(sock: socket.socket) -> float:
    """The kernel's smoothed round trip."""
    return _info(sock, _RTT_US)[0] / 1e6


def timeouts(sock: socket.socket) -> int:
    """How many in a row it has had. Each doubles the wait for the next try."""
    return _info(sock, _TIMEOUTS)[0]


def window_bytes(sock: socket.socket) -> int:
    """What congestion control would let it send in one round trip."""
    segment_bytes, segments = _info(sock, _WINDOW)
    return segment_bytes * segments


def delivery_rate(sock: socket.socket) -> float:
    """Bytes a second, when it last had enough to send, or its best since."""
    return float(_info(sock, _RATE)[0])


def unacknowledged_bytes(sock: socket.socket) -> int:
    """Sent or not. Linux defines SIOCOUTQ as TIOCOUTQ."""
    return int.from_bytes(fcntl.ioctl(sock.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def congestion_control(sock: socket.socket) -> str:
    return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode()
