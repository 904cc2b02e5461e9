"""`Trainer`'s checkpoints: which worker writes each, and which are deleted."""

from __future__ import annotations

import contextlib
import functools
import json
import logging
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import torch
import transformers

from swarmfill.errors import ConfigError
from swarmfill.torch.integrations import folders, in_place, rotation, spares
from swarmfill.torch.integrations.group import Group
from swarmfill.torch.integrations.manifest import files_in
from swarmfill.torch.integrations.saved import Saved, require_saved
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)

SAVED, OBJECTS = "swarmfill_state.txt", "swarmfill_objects.pt"
"""In each checkpoint's folder."""
_PREFIX, _STATE = "checkpoint-", "trainer_state.json"
_LAYOUT = in_place.Layout(
    _STATE,
    r"(pytorch_|adapter_)?model(-\d+-of-\d+)?\.(bin|safetensors)(\.index\.json)?"
    rf"|adapter_config\.json|(optimizer|scheduler|scaler)\.pt|rng_state\.pth|{SAVED}|{OBJECTS}",
)
_MOVED = ".swarmfill-moved"
"""Beside the checkpoints, it has the stamp of the last one that the program has moved away."""
_LIBRARIES = "transformers", "peft", "huggingface_hub", "torch", "swarmfill"
"""Their saving methods write nothing outside the folder that they are given."""


def last_in(home: str) -> str | None:
    """A kill may leave the folder that `enable_jit_checkpoint` makes before it writes."""
    found = folders.numbered(Path(home), _PREFIX)
    whole = list(filter(_can_resume, found))
    return str(max(whole, key=found.__getitem__)) if whole else None


def whole_for(checkpoint: str) -> str:
    """`get_last_checkpoint` may name a folder whose writer was killed. The one before it serves."""
    folder = Path(checkpoint)
    found = folders.numbered(folder.parent, _PREFIX)
    is_last = folder == max(found, key=found.__getitem__, default=None)
    if is_last and not _can_resume(folder) and (last := last_in(str(folder.parent))):
        log.warning("The save to %s did not finish. The run resumes from %s.", folder, last)
        folder = Path(last)
    whole = spares.require_whole(folder)
    if whole == folder and (mark := _subclass_mark(folder)).exists():
        raise ConfigError(
            f"The program's own _save_checkpoint did not finish for {folder}, so its files may be "
            "missing or of another save. Nothing was loaded. Resume from another checkpoint, or "
            f"delete {mark} if they are right."
        )
    return checkpoint if whole == Path(checkpoint) else str(spares.named_like(folder, whole))


def saved_in(folder: str) -> Saved:
    text, objects = Path(folder, SAVED), Path(folder, OBJECTS)
    return Saved(
        require_saved(text.read_text() if text.exists() else None, folder),
        torch.load(objects, "cpu", weights_only=True) if objects.exists() else None,
    )


class Saving(transformers.Trainer):
    """The leader of a step writes its checkpoint.

    A worker that stops may be the only one to do so, or the only one left. So all that stop offer
    to write, and `folders.claim` chooses one.
    """

    group: Group
    control: Any
    _draft: folders.Draft | None = None
    _folder: Path | None = None
    """Where a checkpoint is being written."""
    _holding = _asked = _drafted = _placed = False
    _unrotated: folders.Draft | None = None
    """The last save, until older checkpoints have been deleted for it."""

    def begin_saving(self) -> None:
        self._due: folders.Stamp | None = None
        """The last checkpoint that `save_strategy` asked for, and who is to write it."""
        self._last_due: folders.Stamp | None = None
        """What that was when the loop last looked."""
        self._orphaned = False
        self.group.replica.on_update = self._note_update

    def log(self, *args: Any, **kwargs: Any) -> None:
        with self._showing_request():
            super().log(*args, **kwargs)

    def _evaluate(self, *args: Any, **kwargs: Any) -> Any:
        with self._showing_request():
            return super()._evaluate(*args, **kwargs)

    @contextlib.contextmanager
    def _showing_request(self) -> Iterator[None]:
        """Callbacks may ask for a checkpoint or call it off. The loop would write it at once."""
        if not self._holding:
            yield
            return
        self._holding = False
        self.control.should_save |= self._asked
        try:
            yield
        finally:
            self._hold_back()

    def _hold_back(self) -> None:
        self._holding, self._asked = True, self.control.should_save
        self.control.should_save = False

    def _maybe_log_save_evaluate(
        self, tr_loss: Any, grad_norm: Any, model: Any, trial: Any, *args: Any, **kwargs: Any
    ) -> None:
        self._rotate(trial)  # A callback may have called `_save_checkpoint`.
        step = self.group.step
        owed, planned = self._owes(self._home(trial)), self.control.should_save
        fresh, self._last_due = self._due if self._due != self._last_due else None, self._due
        fresh = fresh if self.args.save_strategy == "steps" else None
        # A worker that has passed the step asks its callbacks now, in case it must stand in. On
        # one that writes what they ask for, their consent could not be told from a request.
        asks = fresh is not None and fresh.step < self.group.step and not self._writes_requests()
        self.control.should_save = planned or owed or asks
        try:
            self._hold_back()
            super()._maybe_log_save_evaluate(tr_loss, grad_norm, model, trial, *args, **kwargs)
        finally:
            self._holding = False
        is_now = fresh is not None and fresh.step == step
        if (planned or owed or asks or is_now) and not self._asked:  # A callback has called it off.
            self._due = None
        late = self._owes(self._home(trial))
        if late or (self._asked and (owed or self._writes_requests())):
            self._write(model, trial, made_up=not self._asked or ((owed or asks) and not planned))

    def _writes_requests(self) -> bool:
        stops = self.control.should_training_stop or not self.group.replica.steps_left()
        return bool(self.group.leads or stops)

    def _write(self, model: Any, trial: Any, made_up: bool) -> None:
        """A subclass may write the whole checkpoint by itself, with no draft."""
        target, self._drafted, by_itself = self._target(trial), False, False
        self._placed = False
        with self._claim(trial) as draft:
            if draft:
                draft.made_up, before = made_up, files_in(target)
                with self._marking(target):
                    self._save_checkpoint(model, trial)
                skipped = before and before == files_in(target)  # It is an earlier run's.
                if (by_itself := not self._drafted) and target.is_dir() and not skipped:
                    self.group.stamp.write_to(target)
                if self._placed and not target.is_dir():
                    (moved := target.with_name(_MOVED)).mkdir(exist_ok=True)
                    self.group.stamp.write_to(moved)
                self._rotate(trial)
        if by_itself or self._placed:
            self.control = self.callback_handler.on_save(self.args, self.state, self.control)

    @contextlib.contextmanager
    def _marking(self, target: Path) -> Iterator[None]:
        """A subclass above this one may write to the folder while that looks finished."""
        mark = _subclass_mark(target)
        if not _is_a_librarys(self._save_checkpoint):
            mark.touch()
            folders.sync(mark.parent, [mark.name])
        yield
        mark.unlink(missing_ok=True)

    def _rotate(self, trial: Any) -> None:
        """It waits for the outermost `_save_checkpoint`, since a subclass may add its own files."""
        if draft := self._unrotated:
            self._unrotated, found = None, folders.numbered(self._home(trial), _PREFIX)
            kept = filter(None, self._best_ones(list(found)))
            rotation.rotate(found, self.args.save_total_limit, kept, draft, _STATE)

    def _note_update(self, update: Update) -> None:
        replica, every, strategy = (
            self.group.replica,
            self.state.save_steps,
            self.args.save_strategy,
        )
        step = replica.counted(update.step)
        by_step = strategy == "steps" and every > 0 and not step % every
        if not replica.had_no_batch and (by_step or (strategy == "epoch" and replica.ended_epochs)):
            self._due = self.group.stamp._replace(step=step, writer=replica.leader)
            self._orphaned = False
        self._orphaned |= bool(self._due and self._due.writer in ("", *update.departed))

    def _owes(self, home: Path) -> bool:
        """It led a step that was due and went past it, or leads now that the writer has gone."""
        if not (due := self._due):
            return False
        if due.writer == self.group.stamp.writer:
            if due.step == self.group.step:  # The loop asks for it, unless a callback objects.
                self._due = None
                return False
        elif not (self._orphaned and self.group.leads) or folders.is_claimed(home, due):
            return False
        self._due = None
        written = map(folders.stamp_of, (*folders.numbered(home, _PREFIX), home / _MOVED))
        return not any(each.reaches(due) for each in written)

    @contextlib.contextmanager
    def _claim(self, trial: Any) -> Iterator[folders.Draft | None]:
        if self._draft:
            yield self._draft
            return
        stamp, target = self.group.stamp, self._target(trial)

        def written() -> bool:
            moved = folders.stamp_of(target.with_name(_MOVED))
            was_moved = moved.replaces(stamp) and moved.step == stamp.step
            is_there = folders.stamp_of(target).replaces(stamp)
            return was_moved or (is_there and not _subclass_mark(target).exists())

        try:
            with folders.claim(target.parent, stamp, written) as self._draft:
                yield self._draft
        finally:
            self._draft = None

    def _save_checkpoint(self, model: Any, trial: Any, *args: Any, **kwargs: Any) -> None:
        """`enable_jit_checkpoint` and callbacks call it too, on any worker."""
        if not self.group.began:
            super()._save_checkpoint(model, trial, *args, **kwargs)
            return
        with self._claim(trial) as draft:
            if not draft:
                return
            self.group.follow_tally()
            draft.afresh = self.group.began_afresh
            target, self._drafted = self._target(trial), True
            save = functools.partial(super()._save_checkpoint, model, trial, *args, **kwargs)
            fill = functools.partial(self._fill, save=save, trial=trial)
            if self._shows_folder():
                # `Trainer` would delete older checkpoints before this one is whole.
                with mock.patch.object(transformers.trainer, "rotate_checkpoints"):
                    in_place.write(target, draft, lambda: fill(target), _LAYOUT)
                self._placed |= draft.held and not target.is_dir()  # A subclass has renamed it.
            else:
                in_place.write_by_draft(target, draft, fill, _LAYOUT)
            if folders.stamp_of(target) == draft.stamp:
                self._placed = True
                if self.args.push_to_hub:
                    self._push_from_checkpoint(str(target))
            self._unrotated = draft

    def _best_ones(self, found: list[Path]) -> Iterator[Path | None]:
        """They are looked for last, since another worker may just be finishing the best."""
        if best := self.state.best_model_checkpoint:
            yield Path(best)
        yield _best_by_last(found)

    def _fill(self, folder: Path, save: Callable[[], object], trial: Any) -> None:
        """Has `Trainer` write the folder, and adds Swarmfill's part."""
        self._folder, state = folder, self.state
        named, before = state.best_model_checkpoint, files_in(folder)
        save_model: Callable[..., Any] = self.save_model
        added = False

        def save_model_and_ours(*args: Any, **kwargs: Any) -> Any:
            """This makes the folder, which a subclass may copy or rename before it returns."""
            nonlocal added
            result = save_model(*args, **kwargs)
            if not added and folder.is_dir():
                self._add_own_files(folder)
                added = True
            return result

        try:
            with mock.patch.object(self, "save_model", save_model_and_ours):
                save()
        finally:
            self._folder = None
        if state.best_model_checkpoint and not _may_be_best(Path(state.best_model_checkpoint)):
            state.best_model_checkpoint = named  # `Trainer` takes any folder of the right name.
        is_best = state.best_global_step == self.group.step
        best = self._target(trial) if is_best else self._best(trial)
        state.best_model_checkpoint = str(best) if best else None
        if not folder.is_dir():  # A subclass has renamed it, or has written none.
            return
        if before == files_in(folder):  # A subclass has skipped it, and `Trainer` announces that.
            self._placed = True
            return
        if not (added and (folder / SAVED).exists()):
            self._add_own_files(folder)
        state.save_to_json(folder / _STATE)

    def _add_own_files(self, folder: Path) -> None:
        saved = self.group.save()
        if saved.objects:
            torch.save(saved.objects, folder / OBJECTS)
        else:
            (folder / OBJECTS).unlink(missing_ok=True)
        (folder / SAVED).write_text(saved.text)

    def _shows_folder(self) -> bool:
        """Whether the program's own code runs in the save, and so must be given the real folder."""
        model = self.accelerator.unwrap_model(self.model, keep_torch_compile=False)
        tokenizer = getattr(self.data_collator, "tokenizer", None)
        savers = self, model, getattr(model, "config", None), self.processing_class, tokenizer
        methods = [
            method
            for saver in savers
            for owner in (saver, *type(saver).__mro__)
            for name, method in getattr(owner, "__dict__", {}).items()
            if name.startswith(("save", "_save")) and name != "_save_checkpoint"
        ]
        below = super()._save_checkpoint  # One that is above this class sees it finished.
        return any(callable(each) and not _is_a_librarys(each) for each in (*methods, below))

    def _best(self, trial: Any) -> Path | None:
        """Not every evaluation has a checkpoint. The best is then the one that was so before."""
        state, home = self.state, self._home(trial)
        if state.best_metric is None:
            return None
        own = self.group.stamp._replace(step=0)
        earlier = [
            each for each in folders.numbered(home, _PREFIX) if folders.stamp_of(each).reaches(own)
        ]
        named = Path(state.best_model_checkpoint) if state.best_model_checkpoint else None
        found = [home / f"{_PREFIX}{state.best_global_step}", _best_by_last(earlier), named]
        return next((each for each in found if each and _may_be_best(each)), None)

    def _finalize_training(self, trial: Any, *args: Any, **kwargs: Any) -> Any:
        """With a limit of 1, each worker that ends would delete all but its own best checkpoint."""
        self._rotate(trial)
        best, limit = self._best(trial), self.args.save_total_limit
        self.state.best_model_checkpoint = str(best) if best else None
        self.args.save_total_limit = None if limit == 1 else limit
        try:
            return super()._finalize_training(trial, *args, **kwargs)
        finally:
            self.args.save_total_limit = limit

    def _get_output_dir(self, trial: Any) -> str:
        return str(self._folder.parent if self._folder else self._home(trial))

    def _push_from_checkpoint(self, checkpoint_folder: str) -> None:
        if not self._folder:
            with _uploading_no_hidden_folders():
                super()._push_from_checkpoint(checkpoint_folder)

    def push_to_hub(self, *args: Any, **kwargs: Any) -> Any:
        with _uploading_no_hidden_folders():
            return super().push_to_hub(*args, **kwargs)

    def _home(self, trial: Any) -> Path:
        return Path(super()._get_output_dir(trial))

    def _target(self, trial: Any) -> Path:
        return self._home(trial) / f"{_PREFIX}{self.group.step}"


def _uploading_no_hidden_folders() -> contextlib.AbstractContextManager[object]:
    """`Trainer` leaves checkpoints out of an upload, but would take their drafts and spares."""
    api = transformers.trainer.hf_api()
    upload = api.upload_folder

    def upload_folder(*args: Any, **options: Any) -> Any:
        if ignored := options.get("ignore_patterns"):
            options["ignore_patterns"] = [*ignored, f"{folders.HIDDEN}*"]
        return upload(*args, **options)

    return mock.patch.object(api, "upload_folder", upload_folder)


def _is_finished(folder: Path) -> bool:
    return spares.is_finished(folder, _STATE)


def _subclass_mark(folder: Path) -> Path:
    real = folder.resolve()
    return spares.path_for(real, real.parent, "subclass")


def _can_resume(folder: Path) -> bool:
    is_doubted = _subclass_mark(folder).exists() and spares.whole(folder) == folder
    return _is_finished(folder) and not is_doubted


def _may_be_best(folder: Path) -> bool:
    """The program may name a folder of its own."""
    return _is_finished(folder) if folder.name.startswith(_PREFIX) else folder.is_dir()


def _is_a_librarys(method: object) -> bool:
    """By where it was written, since a patch may take the names of what it wraps."""
    module = getattr(method, "__globals__", {}).get("__name__", "")
    return module.partition(".")[0] in _LIBRARIES


def _best_by_last(found: list[Path]) -> Path | None:
    """What the last finished one calls the best. Workers may reach its folder by other paths."""
    if not (folder := next(filter(_is_finished, reversed(found)), None)):
        return None
    try:
        state = json.loads(((spares.whole(folder) or folder) / _STATE).read_bytes())
    except (FileNotFoundError, ValueError):
        return None
    names = (
        f"{_PREFIX}{state.get('best_global_step')}",
        Path(state.get("best_model_checkpoint") or "").name,
    )
    return next(filter(_may_be_best, (folder.parent / each for each in names if each)), None)
