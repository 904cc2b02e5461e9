"""What lies beside a checkpoint's folder while a save to it is unfinished, and how it is read.

Each unfinished writer has a hidden folder with a mark, and the last whole checkpoint has a spare
copy. Both lie outside the checkpoint's folder, which the program's own code may clear. A reader
doubts the checkpoint only while there is a mark. Its manifest then says whether it is whole, and
if it is not, the spare is read.
"""

from __future__ import annotations

import atexit
import contextlib
import errno
import glob
import logging
import os
import shutil
import tempfile
from pathlib import Path

from swarmfill.errors import ConfigError
from swarmfill.torch.integrations import folders, old_folders
from swarmfill.torch.integrations.folders import HIDDEN, STAMP, stamp_of
from swarmfill.torch.integrations.manifest import MANIFEST, UNCHECKED, Manifest, manifest_of

log = logging.getLogger(__name__)

WRITER, SPARE = "writer-", "spare-"
"""The two kinds of hidden folder."""
MARK = "unfinished"
"""In a writer's folder, from before its first write until the checkpoint is whole again."""
_CHUNK_BYTES = 1 << 20


def whole(folder: Path) -> Path | None:
    """Where the folder's checkpoint can be read, or None if no save to it has finished."""
    if not marked_writers(folder):
        return old_folders.whole(folder)
    if (manifest := manifest_of(folder)) and manifest.matches(folder):
        return folder
    return newest_spare(folder)


def require_whole(folder: Path) -> Path:
    if not (found := whole(folder)):
        raise ConfigError(
            f"The save to {folder} did not finish. Nothing was loaded. Resume from an earlier "
            "checkpoint."
        )
    if (found / UNCHECKED).exists() and (manifest := manifest_of(found)) and manifest.unchecked:
        raise ConfigError(
            f"A worker stopped while it saved to {folder}, and may have written into the next "
            f"save. That cannot be ruled out for {', '.join(manifest.unchecked)}, which the "
            "program writes differently each time. The other files are right. Nothing was loaded. "
            f"If those named are of step {manifest.stamp.step} or do not matter, delete "
            f"{found / UNCHECKED} and resume again."
        )
    if found != folder:
        log.warning(
            "%s has changed since its last whole save. That is read from %s.", folder, found
        )
    return found


def named_like(folder: Path, found: Path) -> Path:
    """A path to what was `found` for the folder. The program's loading code may read its name."""
    if found == folder:
        return folder
    real, home = Path(os.path.abspath(folder)), Path(tempfile.mkdtemp(prefix="swarmfill-"))
    atexit.register(shutil.rmtree, home, ignore_errors=True)  # It holds only links.
    (home / real.name).symlink_to(found.resolve())
    for each in set(real.parent.glob("*")) - {real}:
        (home / each.name).symlink_to(each)
    return home / real.name


def is_finished(folder: Path, sign: str) -> bool:
    """Whether there is a checkpoint to read. Every checkpoint of the tool has the file `sign`."""
    found = newest_spare(folder) or whole(folder)  # A spare needs no hashing.
    return bool(found and (found / sign).exists())


def home_of(folder: Path) -> Path:
    """Where its hidden folders go. That is inside it only if nothing can be put beside it."""
    real = folder.resolve()
    shut = real.is_dir() and (_is_mount(real) or not os.access(real.parent, os.W_OK))
    return real if shut else real.parent


def path_for(folder: Path, home: Path, name: str) -> Path:
    """That of a hidden folder in `home` which belongs to the checkpoint in `folder`."""
    relative = os.path.relpath(folder.resolve(), home.resolve())
    return home / f"{HIDDEN}{relative.replace(os.sep, '%')}@{name}"


def beside(folder: Path, kind: str) -> list[Path]:
    """Its hidden folders of one kind. Those of Accelerate's numbered ones are two levels up."""
    real = folder.resolve()
    homes = {real, real.parent, real.parent.parent, folder.parent.resolve()}
    prefixes = [path_for(real, home, kind) for home in homes]
    return [found for each in prefixes for found in each.parent.glob(f"{glob.escape(each.name)}*")]


def marked_writers(folder: Path) -> list[Path]:
    return [each for each in beside(folder, WRITER) if (each / MARK).exists()]


def newest_spare(folder: Path) -> Path | None:
    complete = filter(_is_complete, beside(folder, SPARE))
    return max(complete, key=lambda each: (number_of(each), stamp_of(each)), default=None)


def number_of(spare: Path) -> int:
    """A later spare has a higher number."""
    return int(spare.name.rsplit("-", 2)[1])


def copy(source: Path, manifest: Manifest, spare: Path, link: bool) -> None:
    """With `link` it makes hard links where it can, so nothing may write into those files."""
    spare.mkdir()
    for name in manifest.hashes:
        (spare / name).parent.mkdir(parents=True, exist_ok=True)
        if link:
            with contextlib.suppress(OSError):
                os.link(source / name, spare / name)
                continue
        shutil.copy2(source / name, spare / name)
    manifest.write_to(spare)
    folders.sync(spare, [*manifest.hashes, MANIFEST, STAMP])


def link_other_files(folder: Path, spare: Path) -> None:
    """The program's code that loads a checkpoint may also read files that no save has written."""
    for path in folder.iterdir():
        if path.name.startswith(HIDDEN) or os.path.exists(path / STAMP):
            continue
        with contextlib.suppress(OSError):  # Not every file system has links.
            if (place := spare / path.name).is_dir() and not place.is_symlink():
                link_other_files(path, place)
            elif not os.path.lexists(place):
                place.symlink_to(os.path.relpath(path.parent.resolve() / path.name, spare))


def put_back(spare: Path, folder: Path, sign: str) -> bool:
    """Gives the folder the spare's files. False if one was left as it is, for it had only grown.

    Such a file may be a log that the program appends to.
    """
    if not (manifest := manifest_of(spare)):
        raise FileNotFoundError(spare / MANIFEST)
    exact = True
    for name in sorted(manifest.hashes, key=lambda name: name == sign):
        ours, theirs = spare / name, folder / name
        if _begins_with(theirs, ours):
            exact &= theirs.stat().st_size == ours.stat().st_size
            continue
        theirs.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(ours, partial := theirs.with_name(f"{HIDDEN}partial"))
        partial.replace(theirs)
    manifest.write_to(folder)
    folders.sync(folder, [*manifest.hashes, MANIFEST, STAMP])
    return exact


def _is_complete(spare: Path) -> bool:
    """A spare takes its name once it is whole, but a kill may cut its deletion short."""
    manifest = manifest_of(spare)
    return manifest is not None and all((spare / name).is_file() for name in manifest.hashes)


def _begins_with(path: Path, start: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as longer, start.open("rb") as shorter:
        while chunk := shorter.read(_CHUNK_BYTES):
            if longer.read(len(chunk)) != chunk:
                return False
    return True


def _is_mount(folder: Path) -> bool:
    """Only a rename shows a bind mount. Linux compares the mounts before it looks for the file."""
    try:
        (folder / f"{HIDDEN}none").rename(folder.parent / f"{HIDDEN}none")
    except OSError as error:
        return error.errno == errno.EXDEV or folder.is_mount()
    return False
