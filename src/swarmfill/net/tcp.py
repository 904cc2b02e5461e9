"""Socket options and readings that every connection shares.

A kernel, a sandbox or a route may refuse any of them. That costs speed, and never a connection:
an option is left as it was, and a reading is zero.
"""

from __future__ import annotations

import contextlib
import fcntl
import socket
import struct
import sys
import termios

_STATE, _CLOSE, _CLOSE_WAIT = struct.Struct("=B"), 7, 8  # tcpi_state
_RTT_US = struct.Struct("=68xI")  # tcpi_rtt, in Linux's struct tcp_info
_LEAST_RTT_US = struct.Struct("=148xI")  # tcpi_min_rtt
_TIMEOUTS = struct.Struct("=2xB")  # tcpi_retransmits
_WINDOW = struct.Struct("=16xI60xI")  # tcpi_snd_mss and tcpi_snd_cwnd
_RATE = struct.Struct("=160xQ")  # tcpi_delivery_rate
_SO_MAX_PACING_RATE = 47
_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 45, 46
_LEAST_TIMEOUT_US, _LONGEST_ACK_DELAY_US = 60_000, 20_000
"""Beyond the round trip. The usual 200 ms, for one lost packet, is a third of a join or a step.
A peer that is older than Linux 6.15 still delays its acknowledgements by 40 ms and a tick."""


def prefer(sock: socket.socket, level: int, option: int, value: int | bytes) -> bool:
    """Sets an option that the caller can do without, and says whether it was allowed."""
    try:
        sock.setsockopt(level, option, value)
    except OSError:
        return False
    return True


def tune(sock: socket.socket) -> None:
    """No Nagle delay, keep-alives to reap the silently dead, and BBR where it is allowed.

    BBR holds its rate under random loss, and does not restart slowly after an idle step.
    """
    sock.setblocking(False)
    prefer(sock, socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    prefer(sock, socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    prefer(sock, socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
    prefer(sock, socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
    _choose(sock, "bbr")
    if prefer(sock, socket.IPPROTO_TCP, _TCP_DELACK_MAX_US, _LONGEST_ACK_DELAY_US):  # Linux 6.15.
        prefer(sock, socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _LEAST_TIMEOUT_US)


def open_window(sock: socket.socket, size_bytes: int) -> None:
    """Before dialling. Asking to be woken for so much enlarges the first receive window with no
    privilege, and leaves the kernel free to enlarge it more."""
    for lowest in (size_bytes, 1):
        prefer(sock, socket.SOL_SOCKET, socket.SO_RCVLOWAT, lowest)
    # Older kernels also take that size for the connection's largest window.
    prefer(sock, socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 0)


def pace(sock: socket.socket, bytes_per_s: float) -> None:
    """The most that it may send. Congestion control can only go slower."""
    limit = int(min(bytes_per_s, 2**64 - 1))
    prefer(sock, socket.SOL_SOCKET, _SO_MAX_PACING_RATE, limit.to_bytes(8, sys.byteorder))


def is_paced(sock: socket.socket) -> bool:
    try:
        return sock.getsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE) != -1
    except OSError:
        return False


def restart_bbr(sock: socket.socket) -> None:
    """It keeps its window, and forgets its estimates. Only a change of algorithm does that.

    A route may have given it an algorithm that this process could leave and not return to.
    """
    algorithm = congestion_control(sock)
    if _may_choose(algorithm) and _choose(sock, "reno"):
        _choose(sock, algorithm)


def _choose(sock: socket.socket, algorithm: str) -> bool:
    return prefer(sock, socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())


def _may_choose(algorithm: str) -> bool:
    with contextlib.suppress(OSError), socket.socket() as trial:
        return _choose(trial, algorithm)
    return False


def _read(sock: socket.socket, option: int, size: int) -> bytes:
    """An older kernel gives fewer bytes than were asked for."""
    try:
        return sock.getsockopt(socket.IPPROTO_TCP, option, size).ljust(size, b"\0")
    except OSError:
        return bytes(size)


def _info(sock: socket.socket, fields: struct.Struct) -> tuple[int, ...]:
    return fields.unpack(_read(sock, socket.TCP_INFO, fields.size))


def has_hung_up(sock: socket.socket) -> bool:
    """Whether the peer has closed or reset the connection, even if bytes of its are unread."""
    return _info(sock, _STATE)[0] in (_CLOSE, _CLOSE_WAIT)


def rtt_s(sock: socket.socket) -> float:
    """The kernel's smoothed round trip."""
    return _info(sock, _RTT_US)[0] / 1e6


def least_rtt_s(sock: socket.socket) -> float:
    """Before its first sample the kernel gives the largest number that fits."""
    return min(_info(sock, _LEAST_RTT_US)[0] / 1e6, rtt_s(sock))


def timeouts(sock: socket.socket) -> int:
    """How many in a row it has had. Each doubles the wait for the next try."""
    return _info(sock, _TIMEOUTS)[0]


def window_bytes(sock: socket.socket) -> int:
    """What congestion control would let it send in one round trip."""
    segment_bytes, segments = _info(sock, _WINDOW)
    return segment_bytes * segments


def window_segments(sock: socket.socket) -> int:
    return _info(sock, _WINDOW)[1]


def delivery_rate(sock: socket.socket) -> float:
    """Bytes a second, when it last had enough to send, or its best since."""
    return float(_info(sock, _RATE)[0])


def unacknowledged_bytes(sock: socket.socket) -> int:
    """Sent or not. Linux defines SIOCOUTQ as TIOCOUTQ."""
    try:
        return int.from_bytes(fcntl.ioctl(sock.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    except OSError:
        return 0


def congestion_control(sock: socket.socket) -> str:
    return _read(sock, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode()
