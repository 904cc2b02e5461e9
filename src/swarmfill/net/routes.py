"""Gives the connections that one port accepts a large first window, through iproute2.

Only a route can set that window. So the port gets a copy of the main routing table in which every
route has it, and rules that lead there. They stand just before the main table's own rule, so a
VPN's or a cloud's rules still win.
"""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import re
import select
import shutil
import subprocess
import time
from collections.abc import Collection, Generator, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import xxhash

from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.net.tuning import FIRST_TABLE, FIRST_WINDOW_SEGMENTS, is_tuned

Rule = dict[str, Any]

NAMESPACE = "/proc/self/ns/net"
_MAIN_TABLE, _UNICAST = 254, "1"
_PROTOCOL = "213"
"""Marks the rules as Swarmfill's. No routing daemon has this number."""
_PORTS = range(1, 1 << 16)
_ADDRESS_BITS = {"-4": 32, "-6": 128}
_REPORTED = re.compile(
    r" (dead|linkdown|offload|trap|notify|rt_\w+|(expires|src|proto|initcwnd( lock)?) \S+)(?= |$)"
    r"|(?<= rto_min) lock"
)
"""What `ip` prints of a route and a copy must not say. An accepted socket has its source."""
_ENTRY = re.compile(r"(\S+) (\S+)(.*) table (\d+)(.*)")
_SELECTORS = re.compile(r" (?:tos|from|metric) \S+")
"""What tells the routes to one destination apart."""
_SETTLE_S, _RECHECK_S = 0.05, 10.0
_FLUSHES = 20


class RoutingError(SwarmfillError):
    """The host's routes could not be read or changed."""


class Outcome(NamedTuple):
    copied: list[str]
    """The destinations that have the large window."""
    left_out: list[str]
    """Those whose routes could not be copied. They work as before."""
    earlier_tables: list[str]
    """What other rules send to these tables keeps the usual window."""
    seen: str
    """Stands for the host's routing as it was left."""


class _Route(NamedTuple):
    table: int
    kind: str
    prefix: str
    details: str


def tune(port: int) -> Outcome:
    """Replaces what an earlier call made. If it fails, the port is left as on a stock host."""
    _refuse_shared(port)
    with locked():
        return _refresh(port)


def undo(port: int | None = None) -> list[int]:
    """Of one port, or of all. Returns the ports that were tuned."""
    with locked():
        return _undo(port)


def follow(port: int, seen: str = "") -> Generator[Outcome | None, None, None]:
    """Tunes the port, and again whenever the host's routes or rules have changed.

    It yields after each look: what it did, or None. With an earlier call's `seen` it only keeps up
    that call's work, and ends if anybody undoes it.
    """
    _refuse_shared(port)
    # The kernel announces no IPv4 route that goes with its link or its address.
    argv, revives = [_program(), "monitor", "route", "rule", "link", "address"], not seen
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as monitor:
        try:
            events = monitor.stdout.fileno() if monitor.stdout else -1
            while True:
                with locked():
                    if not (revives or is_tuned(port)):
                        return
                    same = "".join(_observe(port)) == seen
                    outcome = None if same else _refresh(port, leaves_rule=not revives)
                seen = outcome.seen if outcome else seen
                yield outcome
                if select.select([events], [], [], _RECHECK_S)[0]:
                    time.sleep(_SETTLE_S)
                    if not os.read(events, 1 << 20):
                        raise RoutingError("Cannot follow the host's routes: `ip monitor` ended.")
        finally:
            monitor.kill()


@contextlib.contextmanager
def locked() -> Iterator[None]:
    """One command at a time changes a network namespace's copies."""
    with open(NAMESPACE, "rb") as namespace:
        fcntl.flock(namespace, fcntl.LOCK_EX)
        yield


def _refresh(port: int, leaves_rule: bool = False) -> Outcome:
    """It tries again for as long as it fails while the host's routes change under it.

    One that `leaves_rule` does so with no route to copy too, or the port would look as if undone.
    """
    while True:
        _undo(port)
        theirs, _ = _observe(port)  # A change from here on shows at the next look.
        try:
            done = [_tune_family(each, port, leaves_rule and each == "-4") for each in _families()]
        except BaseException as error:
            _undo(port)
            if not isinstance(error, RoutingError) or theirs == _observe(port)[0]:
                raise
        else:
            copied, left_out, tables = (
                sorted(set().union(*each)) for each in zip(*done, strict=True)
            )
            return Outcome(copied, left_out, tables, theirs + _observe(port)[1])


def _undo(port: int | None) -> list[int]:
    found, ports = set(), _PORTS if port is None else (port,)
    for family in _families():
        rules = [each for each in _rules(family) if _is_ours(each) and each["sport"] in ports]
        tables = {each.table for each in _routes(family) if each.table - FIRST_TABLE in ports}
        for table in tables:  # First, so that no route is left without the rule that guards it.
            _flush(family, table)
        _change(family, [f"rule del protocol {_PROTOCOL} sport {each['sport']}" for each in rules])
        found |= {table - FIRST_TABLE for table in tables} | {each["sport"] for each in rules}
    return sorted(found)


def _observe(port: int) -> tuple[str, str]:
    """Digests of what the copy is made from, and of the copy, which others may clear away."""
    table = FIRST_TABLE + port
    theirs: list[object] = []
    ours: list[object] = []
    for family in _families():
        rules = _rules(family)
        theirs += [_routes(family, _MAIN_TABLE), [each for each in rules if not _is_ours(each)]]
        ours += [_routes(family, table), [each for each in rules if each.get("sport") == port]]
    return xxhash.xxh3_64_hexdigest(ascii(theirs).encode()), xxhash.xxh3_64_hexdigest(
        ascii(ours).encode()
    )


def _tune_family(
    family: str, port: int, leaves_rule: bool
) -> tuple[list[str], list[str], list[str]]:
    """Returns the first fields of an `Outcome`."""
    table, rules = FIRST_TABLE + port, _rules(family)
    main = next((each for each in rules if _takes_all_to_main(each)), None)
    if not main or not main["priority"]:
        raise RoutingError(
            f"Cannot tune: `ip {family} rule` has no room before a rule that sends everything to "
            "the main table. The port works as on a stock host."
        )
    copied, left_out = _copy(family, table)
    lengths = sorted({_length(family, prefix) for prefix in copied}, reverse=True)
    if leaves_rule and not lengths:
        lengths = [_ADDRESS_BITS[family]]  # It leads to a table that forwards nothing.
    own = f"iif lo ipproto 6 sport {port}"  # What the host only forwards is not the worker's.
    match = f"rule add priority {main['priority'] - 1} protocol {_PROTOCOL} {own}"
    _change(family, [f"{match} {each}" for each in _lookups(family, table, lengths)])
    earlier = [each for each in rules[1 : rules.index(main)] if not _is_ours(each)]
    return copied, left_out, [each["table"] for each in earlier if "table" in each]


def _lookups(family: str, table: int, lengths: Iterable[int]) -> Iterator[str]:
    """A copied route is used only while the main table has none that is more specific.

    So a route that is added later, for a VPN or a container, wins at once.
    """
    for length in lengths:
        if length < _ADDRESS_BITS[family]:
            yield f"table {_MAIN_TABLE} suppress_prefixlength {length}"
        yield f"table {table}" + (f" suppress_prefixlength {length - 1}" if length else "")


def _copy(family: str, table: int) -> tuple[list[str], list[str]]:
    """A destination gets all of its routes, or a `throw`, which leaves it to the main table.

    A route that forwards nothing, such as a fallback `unreachable`, is a `throw` in its place.
    """
    routes = [each for each in _routes(family, _MAIN_TABLE) if each.prefix != "fe80::/64"]
    # Appended IPv6 routes of one metric would merge into a multipath route.
    verb = "append" if family == "-4" else "add"
    copies: dict[str, list[str]] = {}
    for _, kind, prefix, details in routes:
        if kind == _UNICAST:
            copy = f"{prefix} table {table} initcwnd {FIRST_WINDOW_SEGMENTS} {details}"
        else:
            copy = f"throw {prefix} table {table}{''.join(_SELECTORS.findall(details))}"
        copies.setdefault(prefix, []).append(f"route {verb} {copy}")

    def accepts(prefixes: Collection[str], *only: str) -> bool:
        try:
            _change(family, [command for prefix in prefixes for command in copies[prefix]])
        except RoutingError:
            _flush(family, table, *only)
            return False
        return True

    left_out = [] if accepts(copies) else [each for each in copies if not accepts([each], each)]
    _change(family, [f"route add throw {each} table {table}" for each in left_out])
    forwarded = {each.prefix for each in routes if each.kind == _UNICAST}
    return [each for each in copies if each in forwarded and each not in left_out], left_out


def _flush(family: str, table: int, prefix: str | None = None) -> None:
    """`ip` hands the kernel its own words for each route, and fails if one has gone meanwhile."""
    for tries_left in reversed(range(_FLUSHES)):
        if not any(prefix in (None, each.prefix) for each in _routes(family, table)):
            return
        try:
            _change(family, [f"route flush table {table}" + (f" exact {prefix}" if prefix else "")])
        except RoutingError:
            if not tries_left:
                raise
        else:
            return


def _routes(family: str, table: int | None = None) -> list[_Route]:
    """From the text, which `ip` can read back. Its JSON leaves out which metrics are locked."""
    # A copy spells out its next hops. The kernel caches a route with the next hop, so one that is
    # shared by its number would hand the window to every other program.
    shown = _ip(family, "-details", "route", "show", "table", "all")
    text = re.sub(r"\n\s+nh_info .*| nhid \d+", "", shown)
    entries = (_ENTRY.fullmatch(" ".join(each.split())) for each in re.split(r"\n(?=\S)", text))
    return [
        _Route(int(each[4]), each[1], each[2], _REPORTED.sub("", each[3] + each[5]))
        for each in entries
        if each and table in (None, int(each[4]))
    ]


def _length(family: str, prefix: str) -> int:
    return 0 if prefix == "default" else int(prefix.partition("/")[2] or _ADDRESS_BITS[family])


def _rules(family: str) -> list[Rule]:
    rules: list[Rule] = json.loads(_ip(family, "-details", "-json", "rule", "show"))
    return rules


def _table(entry: Rule) -> int:
    return int(entry.get("table", 0))


def _takes_all_to_main(rule: Rule) -> bool:
    plain = rule.keys() <= {"priority", "src", "table", "protocol"} and rule["src"] == "all"
    return plain and _table(rule) == _MAIN_TABLE


def _is_ours(rule: Rule) -> bool:
    return rule.get("protocol") == _PROTOCOL and "sport" in rule


def _families() -> list[str]:
    return ["-4", "-6"] if Path("/proc/net/if_inet6").exists() else ["-4"]


def _refuse_shared(port: int) -> None:
    settings = Path("/proc/sys/net/ipv4")
    low, high = map(int, (settings / "ip_local_port_range").read_text().split())
    reserved = re.findall(r"(\d+)(?:-(\d+))?", (settings / "ip_local_reserved_ports").read_text())
    if low <= port <= high and not any(int(a) <= port <= int(b or a) for a, b in reserved):
        raise ConfigError(
            f"Cannot tune port {port}: other programs dial from ports {low} to {high}, and would "
            "get its window. Nothing was changed. Give the worker a port outside that range."
        )


def _change(family: str, commands: list[str]) -> None:
    if commands:
        _ip(family, "-batch", "-", script="\n".join(commands) + "\n")


def _ip(*arguments: str, script: str = "") -> str:
    argv = [_program(), "-Numeric", *arguments]
    done = subprocess.run(argv, input=script, capture_output=True, text=True)
    if "Operation not permitted" in done.stderr:
        raise ConfigError("Only root may change the host's routes. Nothing was changed. Use sudo.")
    if done.returncode:
        raise RoutingError(f"`ip {' '.join(arguments)}` failed: {' '.join(done.stderr.split())}")
    return done.stdout


def _program() -> str:
    if found := shutil.which("ip") or shutil.which("ip", path="/usr/sbin:/sbin"):
        return found
    raise ConfigError("Cannot find the `ip` command. Nothing was changed. Install iproute2.")
