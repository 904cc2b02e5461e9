"""Saves under a checkpoint's real name: over an earlier one, or with the program's own code.

Writers of one folder take turns. A dead writer cannot be told from a paused one, which writes on
when it wakes. So only a writer itself takes its mark away, and whoever writes to the folder tells
all other writers that they were disturbed. A disturbed writer starts again, or puts the folder back
if a later checkpoint has been saved there.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import logging
import os
import re
import shutil
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import msgspec

from swarmfill.checkpoint.writers import heartbeating
from swarmfill.torch.integrations import folders, old_folders, spares, strays
from swarmfill.torch.integrations.folders import STAMP, Draft, Stamp, stamp_of
from swarmfill.torch.integrations.manifest import MANIFEST, Manifest, files_in, manifest_of
from swarmfill.torch.integrations.sheltering import sheltering
from swarmfill.torch.integrations.spares import MARK, SPARE, WRITER

log = logging.getLogger(__name__)

_TURN, _DISTURBED, _PARTIAL = "turn", "disturbed", "partial"
"""In a writer's folder. It touches the first while it lives, and makes a spare in the last."""
_LOCK = "lock"
"""A writer holds it until it dies, also while it is paused."""
_MOST_REPEATS = 3
_TICK_S = 2.5
"""Longer than the step of any file system's times."""


class Layout(NamedTuple):
    """What a tool's checkpoints consist of."""

    sign: str
    """The file that the tool writes last, and without which it loads nothing."""
    loaded: str = ""
    """A pattern of the other files that it loads if they are there, whichever save left them."""


def write(target: Path, claim: Draft, save: Callable[[], object], layout: Layout) -> None:
    """Runs `save`, which writes `target` or leaves it alone. It may run more than once."""
    if claim.root.parent.resolve() == target.resolve():
        save = sheltering(target)(save)
    _Writer(target, claim, layout, None).run(save)


def write_by_draft(
    target: Path, claim: Draft, save: Callable[[Path], object], layout: Layout
) -> None:
    """`save` writes a hidden folder. That becomes `target`, or its files move into it."""

    def move_in() -> None:
        if not claim.folder.exists():  # An attempt that was disturbed has used it up.
            writer.drafted = draft(claim, save)
        try:
            names = sorted(files_in(claim.folder), key=layout.sign.__eq__)
            folders.move_files(claim.folder, target, names)
        finally:
            shutil.rmtree(claim.folder, ignore_errors=True)

    drafted = draft(claim, save)
    if target.exists() or spares.beside(target, WRITER) or not claim.rename(target):
        (writer := _Writer(target, claim, layout, drafted)).run(move_in)


def draft(claim: Draft, save: Callable[[Path], object]) -> Manifest:
    """Writes a whole checkpoint to the claim's folder and to the disk."""
    save(claim.folder)
    manifest = Manifest.of(claim.folder, files_in(claim.folder), claim.stamp, claim.made_up)
    manifest.write_to(claim.folder)
    folders.sync(claim.folder, [*manifest.hashes, MANIFEST, STAMP])
    if not claim.held:  # Some of its files may have been removed.
        raise FileNotFoundError(claim.root)
    return manifest


def is_being_written(folder: Path) -> bool:
    return any(folders.is_alive(each / _TURN) for each in spares.beside(folder, WRITER))


def disturb_writers(folder: Path, but: Path | None = None) -> None:
    """For whoever changes the folder."""
    for each in spares.beside(folder, WRITER):
        if each != but:
            with contextlib.suppress(FileNotFoundError):
                (each / _DISTURBED).touch()


class _Disturbed(Exception):
    pass


class _Writer:
    def __init__(
        self, target: Path, claim: Draft, layout: Layout, drafted: Manifest | None
    ) -> None:
        self._target, self._claim, self._layout = target, claim, layout
        self.drafted = drafted
        """The files of a save that only renames them into the folder, and so writes into none."""
        self._saved: Manifest | None = None
        self._beside_paused = False
        """Whether a writer that was taken for dead has been seen to hold its lock."""
        self._set_aside: dict[str, Path] = {}
        """By each renamed file's new name, its former path."""
        self._home = claim.root.parent.resolve()
        name = f"{WRITER}{claim.stamp.founded_ns}-{quote(claim.stamp.writer, safe='')}"
        self._own = spares.path_for(target, self._home, name)
        self._marked = (self._own / MARK).exists()
        self._first_stamp = stamp_of(spares.whole(target) or target)
        self._first_files = files_in(target)
        earlier = manifest_of(target)
        self._listed = set(earlier.hashes if earlier else old_folders.listed_in(target))

    def run(self, save: Callable[[], object]) -> None:
        if self._claim.silent:  # It has waited for their silence already.
            for each in self._others():
                _take_for_dead(each)
        try:
            while True:
                self._await_turn()
                try:
                    with self._at_work():
                        self._attempt(save)
                    return
                except Exception:
                    if not self._is_disturbed():
                        self._undo()
                        raise
                finally:
                    if self._marked:  # It may have woken since its last heartbeat.
                        disturb_writers(self._target, but=self._own)
        finally:
            (self._own / _TURN).unlink(missing_ok=True)
            if not self._marked:
                shutil.rmtree(self._own, ignore_errors=True)
            for name, path in self._set_aside.items():
                if (self._target / name).exists():
                    log.warning("%s is no part of this checkpoint, and is now %s.", path, name)

    @contextlib.contextmanager
    def _at_work(self) -> Iterator[None]:
        with contextlib.ExitStack() as held:
            with contextlib.suppress(OSError):  # Not every file system has locks.
                fcntl.flock(
                    held.enter_context((self._own / _LOCK).open("a+")),
                    fcntl.LOCK_SH | fcntl.LOCK_NB,
                )
            with heartbeating(self._own, folders.SILENCE_S, lambda _: self._show()):
                yield

    def _await_turn(self) -> None:
        """Until each other writer has ended or is silent. Of two that wait, one steps back."""
        while True:
            self._own.mkdir(exist_ok=True)
            (self._own / _TURN).touch()
            (self._own / _DISTURBED).unlink(missing_ok=True)
            if not (busy := [each for each in self._others() if (each / _TURN).exists()]):
                self._show()
                return
            if (other := max(busy)) > self._own:
                (self._own / _TURN).unlink(missing_ok=True)
            if folders.falls_silent(other / _TURN):
                _take_for_dead(other)

    def _attempt(self, save: Callable[[], object]) -> None:
        target, earlier = self._target, spares.whole(self._target)
        if earlier and self._is_overtaken_by(stamp_of(earlier)):
            self._give_way(earlier)
            return
        if earlier == target and self._saved and self._saved == manifest_of(target):
            self._finish(self._saved)  # Whoever disturbed the last attempt has changed nothing.
            return
        if earlier and self._is_leftover(earlier):
            folders.remove(self._spares(), self._home)
            earlier = None
        self._beside_paused |= any(map(_holds_its_lock, self._others()))
        if earlier != target and spares.marked_writers(target):
            self._hide_strays(earlier)
        has_checkpoint = earlier and (earlier / self._layout.sign).exists()
        spare = self._spare_of(earlier) if earlier and has_checkpoint else None
        self._mark()
        strays.note_files(target, self._own)
        folders.sync(self._own, [strays.FOUND])
        self._require_undisturbed()
        if spare:
            self._remove_loaded_files()
        (target / STAMP).unlink(missing_ok=True)
        before = files_in(target)
        self._await_new_time(before)
        save()
        self._show()
        if not target.is_dir():  # The program has moved it away, or has written none.
            self._leave(self._spares())
        elif (now := files_in(target)) == before:
            self._give_way(spare)
        else:
            self._drop_rewritten()
            self._finish(self.drafted or self._confirmed(save, self._manifest_of(now)))

    def _mark(self) -> None:
        self._marked = True
        self._show()
        folders.sync(self._own, [MARK])

    def _hide_strays(self, spare: Path | None) -> None:
        self._mark()
        self._require_undisturbed()
        for name, path in strays.hide(self._target, spare, self._listed).items():
            self._set_aside[name] = path
            self._first_files[str(path.relative_to(self._target))] = ()

    def _confirmed(self, save: Callable[[], object], manifest: Manifest) -> Manifest:
        """Another writer may have woken, written a file and died, all unseen.

        Only saving again shows what this save's files hold. A file stands once it has come out the
        same twice. One that differs three times, as with a clock in it, is listed as unchecked.
        An earlier run's mark stays for good, so it counts only if its writer still held its lock.
        """
        run = f"@{WRITER}{self._claim.stamp.founded_ns}-"
        others = set(spares.marked_writers(self._target)) - {self._own}
        earlier: list[dict[str, str]] = []

        def is_settled(name: str) -> bool:
            before = [each.get(name) for each in earlier]
            return manifest.hashes[name] in before or 1 < len(before) == len(set(before))

        if not (self._beside_paused or any(run in each.name for each in others)):
            return manifest
        while len(earlier) < _MOST_REPEATS and not all(map(is_settled, manifest.hashes)):
            self._require_undisturbed()
            earlier.append(manifest.hashes)
            save()
            manifest = self._manifest_of(files_in(self._target))
        unmatched = set(manifest.hashes.items()).difference(*(each.items() for each in earlier))
        return msgspec.structs.replace(manifest, unchecked=tuple(sorted(dict(unmatched))))

    def _await_new_time(self, files: dict[str, tuple[int, ...]]) -> None:
        """Some file systems count whole seconds. A write must change the time of any of `files`."""
        times, give_up_at = {each[-1] for each in files.values()}, time.monotonic() + _TICK_S
        while files_in(self._own).get(_TURN, (0,))[-1] in times and time.monotonic() < give_up_at:
            time.sleep(0.005)
            self._show()

    def _manifest_of(self, files: dict[str, tuple[int, ...]]) -> Manifest:
        """Of the files that this save or an earlier one has written. The others are the user's."""
        first, claim = self._first_files, self._claim
        names = {name for name in files if name in self._listed or files[name] != first.get(name)}
        return Manifest.of(self._target, names - self._set_aside.keys(), claim.stamp, claim.made_up)

    def _finish(self, manifest: Manifest) -> None:
        target, older = self._target, self._spares()
        folders.sync(target, manifest.hashes)
        if self._is_overtaken_by(stamp_of(target)):  # A hook may delete `_DISTURBED`.
            (self._own / _DISTURBED).touch()
        self._require_undisturbed()
        self._saved = manifest
        manifest.write_to(target)
        folders.sync(target, [MANIFEST, STAMP])
        old_folders.clear(target)
        if self._others_are_unfinished():
            try:
                self._make_spare(target, manifest)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                self._require_undisturbed()
                folders.remove(older, self._home)
                try:
                    self._make_spare(target, manifest)
                except OSError as again:
                    log.warning(
                        "%s has no spare copy in case a paused writer wakes: %s", target, again
                    )
        self._leave(older)

    def _undo(self) -> None:
        """After an error. Whatever fails here leaves the mark, and so costs nothing."""
        with contextlib.suppress(OSError, _Disturbed):
            earlier = spares.whole(self._target) if self._marked else None
            if earlier and earlier != self._target:
                with self._at_work():
                    self._hide_strays(earlier)
                    self._give_way(earlier)

    def _give_way(self, earlier: Path | None) -> None:
        """Leaves the folder with the checkpoint that it had, as far as this writer changed it."""
        older = self._spares()
        if self._marked and earlier and earlier != self._target:
            if not spares.put_back(earlier, self._target, self._layout.sign):
                self._require_undisturbed()
                return
            self._drop_rewritten()
            old_folders.clear(self._target)
        elif self._marked and not earlier and (self._target / self._layout.sign).exists():
            return  # An earlier attempt has left files that look like a checkpoint.
        self._leave([] if self._others_are_unfinished() else older)

    def _leave(self, needless: list[Path]) -> None:
        """Takes the mark away, and then the `needless` spares."""
        self._require_undisturbed()
        self._marked = False
        (self._own / MARK).unlink(missing_ok=True)
        folders.sync(self._own, [])
        folders.remove(needless, self._home)

    def _remove_loaded_files(self) -> None:
        """The tool would take any that the save does not write again for a part of the new one.

        Without the sign, not even a copy of the unfinished folder passes for a checkpoint. A file
        that no save has listed may be the user's, and so is only renamed.
        """
        sign = self._layout.sign
        for name in sorted(self._loaded_files(self._target), key=sign.__ne__):
            path = aside = self._target / name
            if name == sign or name in self._listed:
                path.unlink(missing_ok=True)
                continue
            while os.path.lexists(aside):
                aside = aside.with_name(aside.name + strays.REPLACED)
            self._set_aside[aside.name] = path
            path.rename(aside)

    def _drop_rewritten(self) -> None:
        """Deletes the renamed files that the tool alone would have written over."""
        for name, path in self._set_aside.items():
            if path.exists():
                (self._target / name).unlink(missing_ok=True)

    def _loaded_files(self, folder: Path) -> list[str]:
        sign, pattern = self._layout
        names = os.listdir(folder) if folder.is_dir() else ()
        loaded = (name for name in names if name == sign or re.fullmatch(pattern, name))
        return [name for name in loaded if (folder / name).is_file()]

    def _spare_of(self, earlier: Path) -> Path:
        """Sees that the last whole checkpoint, which is read at `earlier`, has a spare."""
        spare, manifest = spares.newest_spare(self._target), manifest_of(earlier)
        if spare and manifest and spares.marked_writers(self._target):
            names = manifest.hashes
            is_current = manifest_of(spare) == manifest
            if is_current and all((spare / name).stat().st_nlink == 1 for name in names):
                if earlier == self._target:
                    spares.link_other_files(earlier, spare)
                return spare
        known, present = manifest.hashes if manifest else {}, files_in(earlier).keys()
        listed = known.keys() or old_folders.listed_in(earlier) or present
        hashes = {n: known.get(n, "") for n in present & {*listed, *self._loaded_files(earlier)}}
        made_up = bool(manifest and manifest.made_up)
        link = self.drafted is not None and not self._others_are_unfinished()
        return self._make_spare(earlier, Manifest(stamp_of(earlier), hashes, made_up), link)

    def _make_spare(self, source: Path, manifest: Manifest, link: bool = False) -> Path:
        number = max(map(spares.number_of, self._spares()), default=0) + 1
        spare = spares.path_for(self._target, self._home, f"{SPARE}{number}-{uuid.uuid4().hex[:8]}")
        shutil.rmtree(partial := self._own / _PARTIAL, ignore_errors=True)
        try:
            spares.copy(source, manifest, partial, link)
            if manifest is self.drafted and not manifest.matches(partial):
                (self._own / _DISTURBED).touch()  # By a writer that woke, and died unseen.
            self._require_undisturbed()
            partial.rename(spare)
        finally:
            shutil.rmtree(partial, ignore_errors=True)
        if self._target.is_dir():
            spares.link_other_files(self._target, spare)
        folders.sync(self._home, [])
        return spare

    def _show(self) -> None:
        """Says that this writer is at work, also if a hook has deleted its folder."""
        self._own.mkdir(exist_ok=True)
        (self._own / _TURN).touch()
        if self._marked:
            (self._own / MARK).touch()
        disturb_writers(self._target, but=self._own)

    def _is_overtaken_by(self, other: Stamp) -> bool:
        """By another worker of this run, or by a later run that has saved since this one began."""
        own = self._claim.stamp
        is_later_run = other != self._first_stamp and other.founded_ns > own.founded_ns
        return other.replaces(own) or is_later_run

    def _is_leftover(self, earlier: Path) -> bool:
        """Whether it is the spare of a deleted folder, and this run began without it."""
        is_other_run = stamp_of(earlier).founded_ns != self._claim.stamp.founded_ns
        gone = earlier != self._target and not self._first_files
        return gone and is_other_run and self._claim.afresh

    def _is_disturbed(self) -> bool:
        return (self._own / _DISTURBED).exists()

    def _require_undisturbed(self) -> None:
        if self._is_disturbed():
            raise _Disturbed

    def _others(self) -> list[Path]:
        return [each for each in spares.beside(self._target, WRITER) if each != self._own]

    def _others_are_unfinished(self) -> bool:
        return any(each != self._own for each in spares.marked_writers(self._target))

    def _spares(self) -> list[Path]:
        return spares.beside(self._target, SPARE)


def _holds_its_lock(writer: Path) -> bool:
    try:
        with (writer / _LOCK).open("r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _take_for_dead(writer: Path) -> None:
    """Nobody waits for it again, unless it wakes and shows itself."""
    with contextlib.suppress(FileNotFoundError):
        (writer / _DISTURBED).touch()
    (writer / _TURN).unlink(missing_ok=True)
    shutil.rmtree(writer / _PARTIAL, ignore_errors=True)
