"""Finds the methods of a tool that a program has replaced, and that a connector would not call."""

from __future__ import annotations


def replaced(target: object, name: str, tool: type, connector: type | None = None) -> bool:
    """Whether `target` has another method of that name than the `tool`'s and the `connector`'s.

    One that lies before the connector's own is called, and so does not count.
    """
    kinds = type(target).__mro__
    if connector and name in vars(connector):
        kinds = kinds[kinds.index(connector) + 1 :]
    elif name in vars(target):
        return True
    return any(name in vars(kind) for kind in kinds[: kinds.index(tool)])
