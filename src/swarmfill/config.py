"""A worker's settings, from a TOML file, the environment or code."""

from __future__ import annotations

import numbers
import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Annotated, Any

import msgspec

from swarmfill import shortage
from swarmfill.errors import ConfigError
from swarmfill.net import address as addresses

FILE_VARIABLE = "SWARMFILL_CONFIG"
_BUILD_VARIABLE = "SWARMFILL_OPENSSL"
_PREFIX = "SWARMFILL_"
_LAB_PREFIX = "SWARMFILL_LAB_"

_Text = Annotated[str, msgspec.Meta(min_length=1, max_length=300)]
_Count = Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]
_RULES: dict[str, tuple[Any, str]] = {
    "credentials": (Annotated[str, msgspec.Meta(pattern=r"^[^\0]+$")], "a folder's path"),
    "listen": (_Text, "an address, as text"),
    "advertise": (_Text | None, "an address, as text"),
    "neighbors": (list[_Text], 'a list of addresses, such as ["host:7400"]'),
    "region": (_Text, "text of 1 to 300 characters"),
    "discovery": (bool, "true or false"),
    "snapshot_budget_bytes": (_Count | None, "a whole number of bytes, 1 or more"),
    "shards": (_Count | None, "a whole number, 1 or more"),
    "reuse_state": (bool, "true or false"),
    "stable": (bool, "true or false"),
    "wanted_size": (_Count | None, "a whole number, 1 or more"),
    "founder_wait_s": (Annotated[float, msgspec.Meta(ge=0)], "a number of seconds, 0 or more"),
    "handover_folder": (
        Annotated[str, msgspec.Meta(pattern=r"^[^\0]+$")] | None,
        "a folder's path",
    ),
    "metrics": (_Text | int | None, "a port or an address"),
}


@dataclass(frozen=True, kw_only=True)
class Config:
    """Where a worker listens, whom it asks for the state, and how it proves who it is."""

    credentials: Path | str
    """The folder with `run.pem`, `worker.pem` and `worker.key`. It gives the worker its name."""
    listen: str = "0.0.0.0:7400"
    """The address to listen on, as `host:port`. Port 0 picks a free one."""
    advertise: str | None = None
    """The address that others dial.

    The default is `listen`, or one of this host's addresses if `listen` is a wildcard.
    """
    neighbors: tuple[str, ...] | list[str] = ()
    region: str = "default"
    discovery: bool = True
    """Also take the state from healthy members that `neighbors` does not list."""
    snapshot_budget_bytes: int | None = None
    """The most memory for snapshots. By default, twice the state."""
    shards: int | None = None
    """Forces the shard count, and so a whole pull. Only for experiments: journal/scheduling.md."""
    reuse_state: bool = False
    """Hash the caller's arrays first, and fetch only the blocks that differ.

    Off, since a cold joiner would hash everything and save nothing. Turn it on for a state that
    holds much of the group's already, such as frozen weights. It is how a checkpoint resumes, in
    journal/checkpoints.md.
    """
    stable: bool = False
    """This machine is not preemptible. While three or more such workers live, only they vote.

    The run then survives the loss of all the others at once. Off, since only its operator knows
    that of a machine. Set it on one machine in each lab: journal/stable-members.md.
    """
    wanted_size: int | None = None
    """A standby promotes itself when the group has fewer members than this."""
    founder_wait_s: float = 600.0
    """How long a join keeps trying while none of its neighbors is in a run yet."""
    metrics: str | int | None = None
    """Where to serve Prometheus metrics. A bare port is on loopback."""
    handover_folder: Path | str | None = None
    """Where this worker leaves its state for its next process, in a `swarmfill handover`.

    There is no default, since only the operator knows which disk outlasts a restart.
    """

    def __post_init__(self) -> None:
        for field in fields(self):
            _convert(field.name, getattr(self, field.name), f"The setting {field.name}")
        object.__setattr__(self, "neighbors", tuple(self.neighbors))
        with _blaming("listen"):
            host, port = addresses.parse(self.listen)
        with _blaming("neighbors"):
            for neighbor in self.neighbors:
                _dialable(neighbor)
        with _blaming("advertise"):
            if self.advertise and ":" in _dialable(self.advertise) and host == "0.0.0.0":
                raise ConfigError("it is IPv6, but listen is IPv4 only. Listen on [::].")
            if self.advertise and not port:
                raise ConfigError("it names a port, but listen leaves the port to chance.")
        with _blaming("metrics"):
            if self.metrics_address:
                metrics_host, metrics_port = addresses.parse(self.metrics_address)
                hosts = {host, metrics_host}
                if metrics_port == port > 0 and (len(hosts) == 1 or hosts & {*addresses.WILDCARDS}):
                    raise ConfigError(f"port {port} is the one in listen. Choose another.")

    @property
    def metrics_address(self) -> str | None:
        if self.metrics is None:
            return None
        text = str(self.metrics)
        return f"127.0.0.1:{text}" if text.isdigit() else text

    @classmethod
    def load(cls, path: Path | str | None = None, **overrides: Any) -> Config:
        """Reads `path` or `$SWARMFILL_CONFIG`, then `SWARMFILL_*`, then `overrides`. Last wins."""
        for name in overrides:
            _require_known(name, _RULES, "Config.load")
        path = path or os.environ.get(FILE_VARIABLE, "").strip()
        filed, exported = _from_file(Path(path)) if path else {}, _from_environment()
        settings = filed | exported | overrides
        if "credentials" not in settings:
            raise ConfigError(
                "No credentials are set. Name their folder as `credentials` in the settings file, "
                f"or in {_PREFIX}CREDENTIALS."
            )
        try:
            return cls(**settings)
        except _WrongSettingError as error:
            sources = dict.fromkeys(filed, str(path)) | {x: _PREFIX + x.upper() for x in exported}
            said = (
                f" The value of {name} came from {sources[name]}."
                for name in dict.fromkeys((error.setting, "listen"))
                if name in sources.keys() - overrides.keys() and name in str(error)
            )
            raise ConfigError(f"{error}{''.join(said)}") from None


def _from_file(path: Path) -> dict[str, Any]:
    try:
        table = msgspec.toml.decode(shortage.patiently(lambda: path.read_text("utf-8-sig")))
    except OSError as error:
        if shortage.is_shortage(error):
            raise
        raise ConfigError(f"Cannot read the settings in {path}: {error.strerror}.") from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigError(f"{path} is not TOML in UTF-8: {error}.") from None
    for name, value in table.items():
        _require_known(name, _RULES, str(path))
        _convert(name, value, f"{name} in {path}")
    for name in table.keys() & {"credentials", "handover_folder"}:
        table[name] = path.absolute().parent / os.path.expanduser(table[name])
    return dict(table)


def _from_environment() -> dict[str, Any]:
    names = {_PREFIX + name.upper(): name for name in _RULES}
    settings = {}
    foreign = _LAB_PREFIX, _BUILD_VARIABLE, *_kubernetes_prefixes()
    for variable, given in os.environ.items():
        if variable.startswith(_PREFIX) and not variable.startswith(foreign):
            _require_known(variable, [*names, FILE_VARIABLE], "the environment")
            text = given.strip()  # A file of variables that was saved on Windows leaves a CR.
            if text and (name := names.get(variable)):
                value = text.replace(",", " ").split() if name == "neighbors" else text
                settings[name] = _convert(name, value, variable, strict=False)
    return settings


def _kubernetes_prefixes() -> Iterator[str]:
    """Yields the prefixes of the variables that Kubernetes sets for Services.

    A Service may be named "swarmfill", and its variables must not be taken for settings.
    """
    for variable in os.environ:
        if (service := variable.removesuffix("_SERVICE_HOST")) != variable:
            yield from (f"{service}_SERVICE_", f"{service}_PORT")


def _convert(name: str, value: object, label: str, strict: bool = True) -> Any:
    kind, wanted = _RULES[name]
    try:
        plain = os.fspath(value) if isinstance(value, os.PathLike) else value
        return msgspec.convert(plain, kind, strict=strict)
    except (msgspec.ValidationError, UnicodeError):
        raise ConfigError(f"{label} must be {wanted}, not {value!r:.100}.") from None


def _require_known(name: str, known: Collection[str], where: str) -> None:
    if name not in known:
        import difflib  # Imported late, since only an error needs it.

        close = difflib.get_close_matches(name, known, 1)
        hint = f"Did you mean {close[0]}?" if close else f"The settings are {', '.join(known)}."
        raise ConfigError(f"There is no setting {name!r}, found in {where}. {hint}")


def _dialable(address: str) -> str:
    host, port = addresses.parse(address)
    if host in addresses.WILDCARDS or not port:
        raise ConfigError(f"{address} cannot be dialed. Name a host and its port.")
    return host


class _WrongSettingError(ConfigError):
    setting = ""


@contextmanager
def _blaming(setting: str) -> Iterator[None]:
    try:
        yield
    except ConfigError as error:
        wrong = _WrongSettingError(f"The setting {setting} is wrong: {error}")
        wrong.setting = setting
        raise wrong from None


def require_whole(name: str, value: int, least: int, most: int = 1 << 31) -> int:
    if not isinstance(value, numbers.Integral) or not least <= int(value) <= most:
        raise ConfigError(f"{name} must be a whole number from {least} to {most}, not {value!r}")
    return int(value)
