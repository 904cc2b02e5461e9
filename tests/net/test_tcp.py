"""Kernels, sandboxes and routes that refuse options."""

import errno
import fcntl
import socket

import pytest

from swarmfill.net import listener, tcp
from swarmfill.worker.sidecar import pipe

READINGS = tcp.rtt_s, tcp.timeouts, tcp.window_bytes, tcp.delivery_rate, tcp.unacknowledged_bytes


@pytest.mark.parametrize("number", [errno.EPERM, errno.ENOPROTOOPT, errno.EOPNOTSUPP])
def test_a_port_and_a_pipe_work_with_every_option_refused(monkeypatch, number):
    def refuse(*_):
        raise OSError(number, "refused")

    monkeypatch.setattr(socket.socket, "setsockopt", refuse)
    monkeypatch.setattr(socket.socket, "getsockopt", refuse)
    monkeypatch.setattr(fcntl, "ioctl", refuse)
    with listener.bind("127.0.0.1:0") as port, socket.create_connection(port.getsockname()) as sock:
        tcp.tune(sock)
        tcp.restart_bbr(sock)
        assert [read(sock) for read in READINGS] == [0] * len(READINGS)
        assert tcp.congestion_control(sock) == ""
    near, far = pipe.pair()
    with near, far:
        near.sendall(b"x")
        assert far.recv(1) == b"x"


def test_what_an_old_kernel_does_not_report_is_zero(monkeypatch):
    monkeypatch.setattr(socket.socket, "getsockopt", lambda *asked: b"\1" * min(asked[-1], 104))
    with socket.socket() as sock:
        assert tcp.rtt_s(sock) > 0 == tcp.delivery_rate(sock)


@pytest.mark.parametrize(
    ("locked", "allowed", "changes"),
    [(False, b"reno bbr", [b"reno", b"bbr"]), (True, b"reno bbr", []), (False, b"reno", [])],
)
def test_bbr_is_left_only_if_it_can_be_had_again(monkeypatch, locked, allowed, changes):
    made = []

    def choose(asker, _level, _option, name):
        if name not in allowed.split() or (locked and asker is sock):
            raise PermissionError
        if asker is sock:
            made.append(name)

    monkeypatch.setattr(socket.socket, "setsockopt", choose)
    monkeypatch.setattr(tcp, "congestion_control", lambda _: "bbr")
    with socket.socket() as sock:
        tcp.restart_bbr(sock)
    assert made == changes


def test_a_wide_first_window_is_no_cap_on_a_kernel_that_clamps_to_the_low_water_mark():
    class Older(socket.socket):
        def setsockopt(self, level, option, value):
            super().setsockopt(level, option, value)
            if (level, option) == (socket.SOL_SOCKET, socket.SO_RCVLOWAT) and value > 1:
                super().setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, value)

    with Older() as sock:
        tcp.open_window(sock, 2 << 20)
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP) == 0


def test_the_least_timeout_outlasts_an_older_peers_delayed_acknowledgement(monkeypatch):
    asked = {}
    monkeypatch.setattr(socket.socket, "setsockopt", lambda _, __, *pair: asked.update([pair]))
    with socket.socket() as sock:
        tcp.tune(sock)
    assert asked[tcp._TCP_RTO_MIN_US] > 40_000 + 10_000  # The usual delay, and the longest tick.
