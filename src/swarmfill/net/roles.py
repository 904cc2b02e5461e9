"""What each kind of certificate may do. Every link of every service is judged here.

An observer's rights are listed, so a new message is closed to it until it is added. Messages are
known by their classes' names, since the services lie above this layer. See journal/fleets.md.
"""

from __future__ import annotations

import enum

from swarmfill.errors import CredentialsError


class Role(enum.Enum):
    WORKER = "worker"
    """It may do everything. So may every certificate from before there were roles."""
    INSTANCE = "instance"
    """A worker that has made its own certificate from a pool's secret."""
    OBSERVER = "observer"


class Act(enum.Enum):
    TRAIN = "train or stand by"
    HOLD = "hold a copy for the run"
    MEASURE = "measure the run's links"
    ORDER = "order a handover, a recovery or a revocation"


_ACTS = {
    Role.WORKER: {*Act},
    Role.INSTANCE: {*Act} - {Act.ORDER},
    Role.OBSERVER: set(),
}
_WHY = {
    Role.INSTANCE: "is an instance of a pool, and cannot {}. Use an operator's own certificate.",
    Role.OBSERVER: "is an observer, and cannot {}. It can only run `status`, `pull` and `follow`.",
}

_Fields = tuple[str, ...]
ORDERS: dict[str, _Fields] = {
    **dict.fromkeys(("HandOver", "Reserve", "Recover", "Move"), ()),
    "Share": ("spread",),
}
"""The status service's requests that are orders, if any of these fields is set or none is named."""
OBSERVING: dict[bytes, dict[str, _Fields]] = {
    b"G": {
        **dict.fromkeys(("Hello", "Early", "Pulse", "Ping", "Pong", "Assembled", "Missing"), ()),
        **dict.fromkeys(("Heartbeat", "Fetch", "Warm", "CallBack"), ()),
        "Inquire": ("asker", "extra"),
    },
    b"T": {
        **dict.fromkeys(("Warm", "Close", "Ping", "Describe", "Order"), ()),
        **dict.fromkeys(("Queue", "Reserve", "Stay", "Watch"), ()),
        "Open": ("address",),
    },
    b"S": {
        "AskStatus": (),
        "AskReports": ("deposit", "saved_run"),
        "AskEmpty": ("backs", "ballot", "claims", "founds", "offers"),
        "Share": ("spread",),
    },
}
"""By a service's letter, all that an observer may send, with the fields that must be unset."""


class Forbidden(CredentialsError):
    pass


def require(role: Role, name: str, act: Act) -> None:
    """For a program or a command, before it has done anything. The peers do not rely on it."""
    if act not in _ACTS[role]:
        raise _forbidden(role, name, act.value)


def require_answerer(role: Role, name: str) -> None:
    """For the end of a link that was dialled."""
    if role is Role.OBSERVER:
        raise _forbidden(role, name, "serve or answer others")


def may_send(role: Role, service: bytes, message: object) -> bool:
    if role is Role.WORKER:
        return True
    if role is Role.INSTANCE:
        fields = ORDERS.get(type(message).__name__) if service[3:] == b"S" else None
        return fields is None or (bool(fields) and not _sets(message, fields))
    message = _contents(message)
    fields = OBSERVING.get(service[3:], {}).get(type(message).__name__)
    return fields is not None and not _sets(message, fields)


def require_message(role: Role, name: str, service: bytes, message: object) -> None:
    if not may_send(role, service, message):
        kind = type(_contents(message)).__name__
        raise _forbidden(role, name, Act.ORDER.value if role is Role.INSTANCE else f"send {kind}")


def _contents(message: object) -> object:
    return getattr(message, "body", None) if type(message).__name__ == "Envelope" else message


def _sets(message: object, fields: _Fields) -> bool:
    return any(getattr(message, each) for each in fields)


def _forbidden(role: Role, name: str, what: str) -> Forbidden:
    return Forbidden(f"{name} {_WHY[role].format(what)}")
