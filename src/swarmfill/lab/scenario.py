"""The scenario file: hosts, links and events. docs/lab.md describes every field."""

from __future__ import annotations

import itertools
import math
import os
from collections import Counter
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from swarmfill.errors import ConfigError
from swarmfill.lab.workload import STREAMING_PARTS

MAX_FILE_BYTES = 16 << 20
MAX_HOSTS = 1000

Name = Annotated[str, Meta(min_length=1, max_length=64)]
Names = Annotated[tuple[Name, ...], Meta(min_length=1)]
Gbps = Annotated[float, Meta(ge=0, le=100_000)]
Milliseconds = Annotated[float, Meta(ge=0, le=1e9)]
RoundTripMs = Annotated[float, Meta(ge=0, le=60_000)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Size = Annotated[int, Meta(ge=4, le=1 << 44)]

_Key = TypeVar("_Key", bound=Hashable)


class _Strict(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A misspelt key would otherwise leave out a fault, and the run would pass."""


class Host(_Strict, frozen=True):
    name: Name
    region: Name
    nic_gbps: Annotated[float, Meta(gt=0, le=100_000)]
    member: bool = False
    compute_ms: Milliseconds | None = None
    dialable: bool = True
    stable: bool = False


class Link(_Strict, frozen=True):
    """A symmetric link between two hosts, or between any two hosts of two regions."""

    a: Name
    b: Name
    gbps: Gbps
    rtt_ms: RoundTripMs
    loss: Fraction = 0.0


class Uplink(_Strict, frozen=True):
    """A cap on all traffic into a region, and on all traffic out of it."""

    region: Name
    gbps: Annotated[float, Meta(gt=0, le=100_000)]
    queue_ms: RoundTripMs = 50.0


class When(_Strict, frozen=True):
    host: Name
    progress: Fraction


class _Event(_Strict, frozen=True, kw_only=True, tag_field="do"):
    at_ms: Milliseconds | None = None
    when: When | None = None
    after_ms: Milliseconds = 0.0


class Join(_Event, frozen=True, tag="join"):
    host: Name
    neighbors: Names
    shards: Annotated[int, Meta(ge=1, le=1 << 40)] | None = None
    standby: bool = False
    defect: Literal["apply", "length", "inseparable"] | None = None


class Promote(_Event, frozen=True, tag="promote"):
    host: Name


class Kill(_Event, frozen=True, tag="kill"):
    hosts: Names
    silent: bool = False


class Leave(_Event, frozen=True, tag="leave"):
    hosts: Names


class Pause(_Event, frozen=True, tag="pause"):
    hosts: Names
    for_ms: Milliseconds
    trainer_only: bool = False  # The sidecar runs on, as beside a trainer that hangs.
    for_steps: Annotated[int, Meta(ge=1)] | None = None  # Ends it sooner, if the group gets so far.
    from_step: Annotated[int, Meta(ge=1)] | None = None  # Puts it off until that step is made.


class SetLink(_Event, frozen=True, tag="link"):
    a: Name
    b: Name
    gbps: Gbps | None = None
    rtt_ms: RoundTripMs | None = None
    loss: Fraction | None = None


class SetNic(_Event, frozen=True, tag="nic"):
    host: Name
    gbps: Gbps


class Partition(_Event, frozen=True, tag="partition"):
    sides: Annotated[tuple[tuple[Name, ...], ...], Meta(min_length=2)]
    one_way: bool = False


class Heal(_Event, frozen=True, tag="heal"):
    pass


class Corrupt(_Event, frozen=True, tag="corrupt"):
    hosts: Names
    from_step: Annotated[int, Meta(ge=1)] | None = None


class Spoil(_Event, frozen=True, tag="spoil"):
    hosts: Names
    flaw: Literal["nan", "length"]


Event = (
    Join | Promote | Kill | Leave | Pause | SetLink | SetNic | Partition | Heal | Corrupt | Spoil
)


class Scenario(_Strict, frozen=True, kw_only=True):
    name: Annotated[str, Meta(max_length=200)] = "scenario"
    seed: int = 0
    state_bytes: Size
    workload: Literal["streaming"] | None = None
    tensors: Annotated[int, Meta(ge=1, le=1_000_000)] | None = None
    update_bytes: Size
    step_ms: Milliseconds
    duration_ms: Annotated[float, Meta(gt=0, le=1e9)]
    dense: bool = False
    parts: bool = True
    apply_ms: Milliseconds = 0.0
    reduction: Literal["mean", "gather"] = "mean"
    snapshot_budget_bytes: Size | None = None
    hosts: Annotated[tuple[Host, ...], Meta(min_length=1, max_length=MAX_HOSTS)]
    regions: tuple[Link, ...] = ()
    links: tuple[Link, ...] = ()
    uplinks: tuple[Uplink, ...] = ()
    events: tuple[Event, ...] = ()

    @property
    def tensor_count(self) -> int:
        return self.tensors if self.tensors and not self.workload else STREAMING_PARTS

    @property
    def has_parts(self) -> bool:
        return self.parts or self.workload == "streaming"

    def host(self, name: str) -> Host:
        return next(host for host in self.hosts if host.name == name)

    def compute_ms(self, name: str) -> float:
        """The sleep that stands for a host's forward and backward pass."""
        given = self.host(name).compute_ms
        return self.step_ms / 2 if given is None else given

    def uplink_gbps(self, region: str) -> float:
        """The rate that the region's hosts share, or infinity if it has no uplink."""
        return next((each.gbps for each in self.uplinks if each.region == region), math.inf)

    def link_table(self) -> dict[frozenset[str], Link]:
        """The entry that governs each pair of hosts at the start, keyed by their two names."""
        by_regions = {pair(entry.a, entry.b): entry for entry in self.regions}
        table = {pair(entry.a, entry.b): entry for entry in self.links}
        for a, b in itertools.combinations(self.hosts, 2):
            entry = table.get(pair(a.name, b.name)) or by_regions.get(pair(a.region, b.region))
            if entry is None:
                raise ConfigError(
                    f"no link between {a.name!r} and {b.name!r}: add one to `links`, "
                    f"or one between {a.region!r} and {b.region!r} to `regions`"
                )
            table[pair(a.name, b.name)] = entry
        return table


def pair(a: str, b: str) -> frozenset[str]:
    """The key of the link between two hosts or regions."""
    return frozenset((a, b))


def cut_directions(sides: Sequence[Sequence[str]], one_way: bool) -> set[tuple[str, str]]:
    """Every (sender, receiver) whose packets a partition loses."""
    choose = itertools.combinations if one_way else itertools.permutations
    return {each for two in choose(sides, 2) for each in itertools.product(two[0], two[1])}


def load(path: str | os.PathLike[str]) -> Scenario:
    """Reads and checks a scenario file. Anything wrong with it is a ConfigError."""
    try:
        with open(path, "rb") as file:
            return parse(file.read(MAX_FILE_BYTES + 1))
    except (OSError, ConfigError) as error:
        reason = error.strerror if isinstance(error, OSError) else error
        raise ConfigError(f"Cannot read scenario {os.fspath(path)}: {reason}.") from None


def parse(data: bytes) -> Scenario:
    """Decodes and checks the bytes of a scenario file."""
    if len(data) > MAX_FILE_BYTES:
        raise ConfigError(f"it is larger than {MAX_FILE_BYTES >> 20} MiB")
    try:
        # In two passes, so that a whole number may be written as 3e8.
        document = msgspec.json.Decoder(float_hook=_number).decode(data.decode("utf-8-sig"))
        if isinstance(document, dict):
            document.pop("comment", None)
        scenario = msgspec.convert(document, Scenario)
    except UnicodeDecodeError:
        raise ConfigError("it is not UTF-8 text") from None
    except RecursionError:
        raise ConfigError("it is nested too deeply") from None
    except msgspec.DecodeError as error:
        raise ConfigError(str(error)[:300]) from None
    _check(scenario)
    return scenario


def dump(scenario: Scenario) -> bytes:
    """The scenario as a file that `load` reads, with a line for each host, link and event."""

    def line(value: object) -> bytes:
        return msgspec.json.format(msgspec.json.encode(value), indent=0)

    def field(name: str, value: object) -> bytes:
        if value and isinstance(value, list | tuple):
            return b"  %s: [\n    %s\n  ]" % (line(name), b",\n    ".join(map(line, value)))
        return b"  %s: %s" % (line(name), line(value))

    fields = itertools.starmap(field, msgspec.to_builtins(scenario).items())
    return b"{\n%s\n}\n" % b",\n".join(fields)


def _number(text: str) -> float:
    value = float(text)
    return int(value) if value.is_integer() else value


def _check(scenario: Scenario) -> None:
    names = [host.name for host in scenario.hosts]
    for name in _repeated(names):
        raise ConfigError(f"host {name!r} is listed twice")
    if not any(host.member for host in scenario.hosts):
        raise ConfigError("no host is a `member`, so there is no group to join")
    if not next(host for host in scenario.hosts if host.member).dialable:
        raise ConfigError("the first `member` founds the run, so it must be `dialable`")
    if not (scenario.tensors or scenario.workload):
        raise ConfigError("it needs `tensors` or a `workload`")
    if scenario.workload and scenario.dense:
        raise ConfigError("`dense` changes every part at each step, so it cannot have a `workload`")
    if scenario.state_bytes < 4 * scenario.tensor_count:
        raise ConfigError(f"`state_bytes` is too small for {scenario.tensor_count} tensors")
    known = set(names)
    for section, entries in ("regions", scenario.regions), ("links", scenario.links):
        for a, b in _repeated((min(x.a, x.b), max(x.a, x.b)) for x in entries):
            raise ConfigError(f"`{section}` has two entries for {a!r} and {b!r}")
    for index, link in enumerate(scenario.links):
        _check_hosts(f"links[{index}]", [link.a, link.b], known)
    for region in _repeated(each.region for each in scenario.uplinks):
        raise ConfigError(f"`uplinks` has two entries for {region!r}")
    regions = {host.region for host in scenario.hosts}
    for uplink in scenario.uplinks:
        if uplink.region not in regions:
            raise ConfigError(f"`uplinks` names the region {uplink.region!r}, which has no host")
    joins = [event for event in scenario.events if isinstance(event, Join)]
    joiners = {join.host for join in joins}
    standbys = {join.host for join in joins if join.standby}
    for index, event in enumerate(scenario.events):
        where = f"events[{index}]"
        _check_hosts(where, _hosts_of(event), known)
        if (event.at_ms is None) == (event.when is None):
            raise ConfigError(f"`{where}` needs exactly one of `at_ms` and `when`")
        if event.when is None and event.after_ms:
            raise ConfigError(f"`{where}` has `after_ms`, which goes only with `when`")
        if event.when is not None:
            _check_hosts(f"{where}.when", [event.when.host], known)
            if event.when.host not in joiners:
                raise ConfigError(f"`{where}` waits for {event.when.host!r}, which never joins")
        if isinstance(event, Promote) and event.host not in standbys:
            raise ConfigError(f"`{where}` promotes {event.host!r}, which is never a standby")
        if isinstance(event, SetLink) and (event.gbps, event.rtt_ms, event.loss) == (None,) * 3:
            raise ConfigError(f"`{where}` needs at least one of `gbps`, `rtt_ms` and `loss`")
        spoils = isinstance(event, Spoil) or (isinstance(event, Join) and event.defect == "length")
        if spoils and scenario.reduction == "gather":
            raise ConfigError(f"`{where}` spoils a gradient, but a gather takes any bytes")
    scenario.link_table()


def _check_hosts(where: str, names: Sequence[str], known: set[str]) -> None:
    for name in names:
        if name not in known:
            raise ConfigError(f"`{where}` names {name!r}, which is not in `hosts`")
    for name in _repeated(names):
        raise ConfigError(f"`{where}` names {name!r} twice")


def _hosts_of(event: Event) -> Sequence[str]:
    match event:
        case Join():
            return [event.host, *event.neighbors]
        case Promote() | SetNic():
            return [event.host]
        case SetLink():
            return [event.a, event.b]
        case Partition():
            return [name for side in event.sides for name in side]
        case Heal():
            return []
        case _:
            return event.hosts


def _repeated(keys: Iterable[_Key]) -> Iterator[_Key]:
    return (key for key, count in Counter(keys).items() if count > 1)
