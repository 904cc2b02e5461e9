"""Addresses are written `host:port`, or `[v6]:port`. A `#label` may follow, and is not dialled."""

from __future__ import annotations

from urllib.parse import urlsplit

from swarmfill.errors import ConfigError

WILDCARDS = ("0.0.0.0", "::")


def parse(text: str) -> tuple[str, int]:
    try:
        parts = urlsplit(f"//{text}")
        host, port = parts.hostname, parts.port
        whole = parts.netloc == text.partition("#")[0]
        if host and port is not None and whole and not {"@", " "} & set(text):
            host.encode("idna")
            return host, port
    except ValueError:
        pass
    raise ConfigError(
        f"{text!r} is not an address. Write host:port, or [address]:port for IPv6, "
        "with a port up to 65535."
    )


def join(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def share_host(first: str, second: str) -> bool:
    """Whether the two are written with the same host. Machines behind one NAT may be, too."""
    host, other = (each.partition("#")[0].rpartition(":")[0] for each in (first, second))
    return host == other != ""
