"""Whether a program joins, restores or begins anew, when every machine runs the same command.

A worker joins, unless the file `found` is in its working directory. It then deletes that file and
founds, so whatever restarts it never starts a second history. It restores the checkpoint if that
file is empty, and begins anew if it says `new`. Beside a live run, it deletes the file and joins.
"""

from __future__ import annotations

from pathlib import Path
from typing import Literal

from swarmfill.checkpoint import destinations, read_with
from swarmfill.checkpoint.file_format import NoCheckpoint
from swarmfill.checkpoint.locations import Url, locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError
from swarmfill.start import calls
from swarmfill.worker.restarting import should_found, should_restore

Order = Literal["join", "restore", "new"]

FOUND = Path("found")
_WORDS: dict[str, Order] = {"": "restore", "restore": "restore", "new": "new"}
_USAGE = "Empty it to restore the checkpoint, or write `new` into it to begin at step 0."


def how_to_start(config: Config, checkpoint: Path | str, closed: bool = False) -> Order:
    """Call it before `prepare`.

    With `closed`, the neighbors are every worker and holder, so a run that all lost is restored.
    """
    destinations.check(place := locate(checkpoint))
    is_told = _asked() and should_found(config, closed, FOUND)
    calls.name_checkpoint(config, place)
    if not is_told:
        return "restore" if closed and should_restore(config, checkpoint) else "join"
    saved = _checkpoints(place)
    if not (order := _asked()):  # Somebody has changed their mind during the wait.
        raise ConfigError("The file `found` was deleted while this worker waited. Start it again.")
    if order == "new":
        if not saved:
            return "new"
        raise ConfigError(
            f"The file `found` says `new` beside checkpoints: {', '.join(saved)}. "
            "Move them away to begin at step 0, or empty `found` to restore."
        )
    if str(place) in saved:
        return "restore"
    if saved:
        raise ConfigError(f"There is no {checkpoint}. Rename one of {', '.join(saved)} to that.")
    raise ConfigError(
        f"{place} is missing. Mount its volume, or write `new` into the file `found` to "
        "begin at step 0."
    )


def _asked() -> Order | None:
    """What the file `found` says, if there is one."""
    try:
        word = FOUND.read_text("utf-8-sig").strip()
    except FileNotFoundError:
        return None
    except UnicodeDecodeError:
        raise ConfigError(
            f"The file `found` is not UTF-8, as if saved as UTF-16. {_USAGE}"
        ) from None
    except OSError as error:
        raise ConfigError(f"Cannot read the file `found`: {error.strerror}.") from None
    if word.lower() not in _WORDS:
        raise ConfigError(f"The file `found` says {word[:40]!r}. {_USAGE}")
    return _WORDS[word.lower()]


def _checkpoints(place: Path | Url) -> list[str]:
    """The others lie beside the file that a link leads to."""
    if isinstance(place, Url):
        try:
            return read_with(place, "read", lambda *_: [str(place)])
        except NoCheckpoint:
            return []
    real = place.resolve() if place.is_symlink() else place
    paths = [place, *sorted(real.parent.glob(f"{real.stem}.*{real.suffix}"))]
    return [str(each) for each in paths if each.exists()]
