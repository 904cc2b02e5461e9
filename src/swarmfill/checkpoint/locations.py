"""Tells a bucket's URL from a file's path."""

from __future__ import annotations

import os
import re
from pathlib import Path

from swarmfill.errors import ConfigError

_SCHEMES = "s3", "gs", "az"
_URL = re.compile(rf"({'|'.join(_SCHEMES)})://?(.*)", re.DOTALL | re.IGNORECASE)
"""`Path` leaves only one of a URL's two slashes."""
_BUCKET_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")


class Url(str):
    """A folder or an object in a bucket, with no slash at its end."""


Location = Path | Url


def locate(place: Path | str) -> Location:
    text = os.fspath(place)
    if not (match := _URL.fullmatch(text)):
        if unknown := re.match(r"[A-Za-z][\w+.-]*://", text):
            known = ", ".join(f"{each}://" for each in _SCHEMES)
            raise ConfigError(f"Cannot use {unknown[0]} as a place for files. Use one of {known}.")
        return Path(place)
    names = match[2].rstrip("/").split("/")
    if not (_BUCKET_NAME.fullmatch(names[0]) and text.isprintable()) or {"", ".", ".."} & {*names}:
        raise ConfigError(f"{text!r} is not a URL such as {match[1]}://bucket/folder.")
    return Url(f"{match[1].lower()}://{'/'.join(names)}")
