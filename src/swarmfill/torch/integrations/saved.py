"""Swarmfill's own part of a tool's checkpoint."""

from __future__ import annotations

import contextlib
import logging
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from swarmfill.checkpoint import ancestry
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError, CredentialsError
from swarmfill.net import revocation
from swarmfill.state import codec, restoring
from swarmfill.torch.integrations.curves import Curve
from swarmfill.torch.integrations.planned import PlannedReplica
from swarmfill.torch.state import tensors
from swarmfill.worker import api

log = logging.getLogger(__name__)


class _Counts(NamedTuple):
    """Older checkpoints hold only the first three, six or eight of these fields."""

    step: int
    epoch_step: int
    sampler: dict[str, Any]
    founded_ns: int = 0
    paces: list[tuple[bool, str]] | None = None
    revocations: bytes = b"[]"
    run: bytes = b""
    stale: bool = False
    """Whether the state of one of the program's callbacks lacks steps."""
    curves: Sequence[Curve] = ()
    ended: bool = False
    """Whether the program had ended the run, as planned or before."""


class Saved(NamedTuple):
    text: str
    """The step and the samples that have been used."""
    objects: dict[str, Any] | None = None
    """The average and the program's own objects, in a form that `weights_only` loads."""
    epoch: int | None = None
    """Where the data begins again, if the program has set its tool's count. It is not stored."""
    stage: str = ""
    """Where in its loop the tool saved, in the tool's own terms. It is not stored either."""

    @classmethod
    def of(
        cls,
        step: int,
        core: api.Worker,
        replica: PlannedReplica,
        objects: Mapping[str, Any],
        stale: bool,
        ended: bool,
    ) -> Saved:
        notes, sampler = replica.state.notes, replica.sampler.state_dict()
        revoked = core.controls.credentials.revocations
        with contextlib.suppress(OSError, CredentialsError):
            revoked.reread()
        later = notes["founded_ns"], notes["paces"], msgspec.json.encode(revoked.entries)
        run, curves = core.controls.run or b"", replica.save_curves()
        counts = _Counts(step, replica.epoch_step, sampler, *later, run, stale, curves, ended)
        states = {name: each.state_dict() for name, each in objects.items()}
        if average := replica.save_average():
            states["ema"] = average
        flat = tensors.Flat().of(states)
        found = {name: tensor.detach() for name, tensor in flat.tensors.items()}
        return cls(_text(counts), {"values": flat.values.hex(), "of": found} if states else None)

    @property
    def seed(self) -> int:
        return int(self._counts().sampler["seed"])

    @property
    def step(self) -> int:
        return self._counts().step

    def has_ended(self, epochs: int) -> bool:
        """Whether the samples of so many epochs have been used, and no others."""
        counts = self._counts()
        return not counts.epoch_step and counts.sampler["next"] >= epochs * counts.sampler["length"]

    def require_current(self) -> None:
        if (counts := self._counts()).stale:
            raise ConfigError(
                f"The checkpoint of step {counts.step} is from a worker that had missed steps, and "
                "the state of its callbacks or registered objects lacks them. Its weights are "
                "right. Nothing was started. Resume from another checkpoint, or pass "
                "allow_stale_callbacks=True to Group."
            )

    def with_new_schedules(self) -> Saved:
        """For a second `fit`, which keeps Lightning's counts and makes the schedulers again."""
        return self._replace(text=_text(self._counts()._replace(paces=[])))

    def is_earlier_stage(self, length: int, epochs: float | None) -> bool:
        """Whether it is of other data, unless it is from within a run of as many `epochs`."""
        saved = self._counts().sampler
        goes_on = (
            epochs is not None
            and not self._counts().ended
            and saved["epochs"] == math.ceil(epochs)
            and saved["next"] < epochs * saved["length"]
        )
        return saved["length"] != length and not goes_on

    def load(self, sampler: Sampler, objects: Mapping[str, Any], new_stage: bool) -> None:
        """A `new_stage` begins at the first epoch of its data."""
        counts, states = self._counts(), self._states()
        if self.epoch is not None:
            state = sampler.state_dict() | {"next": self.epoch * sampler.length}
        elif new_stage or counts.sampler["length"] == sampler.length:
            state = sampler.resumed(counts.sampler)
        else:
            state = _as_far_as(counts.sampler, sampler)
        sampler.load_state_dict({**state, "steps": counts.step})
        entries = msgspec.json.decode(counts.revocations, type=list[revocation.Revocation])
        revocation.restored.update(entries)
        for name, each in objects.items():
            if name in states:
                each.load_state_dict(states[name])
            else:
                restoring.log_fresh(name)

    def resume(self, replica: PlannedReplica, new_stage: bool) -> None:
        """Comes after `load`, and before the run is founded."""
        counts, notes = self._counts(), replica.state.notes
        ancestry.note_held(ancestry.Ancestor(counts.run, counts.step), replica.state)
        notes["epoch_step"] = 0 if new_stage or self.epoch is not None else counts.epoch_step
        notes["founded_ns"] = max(notes["founded_ns"], counts.founded_ns + 1)
        if new_stage:
            replica.begin_stage()
        else:
            replica.resume_paces(counts.paces, counts.curves)
        replica.load_average(self._states().get("ema"))

    def _counts(self) -> _Counts:
        return _Counts(*codec.decode(bytes.fromhex(self.text)))

    def _states(self) -> dict[str, Any]:
        if not self.objects:
            return {}
        values, found = bytes.fromhex(self.objects["values"]), self.objects["of"]
        return dict(tensors.rebuild(values, found.__getitem__))


def require_saved(text: str | None, where: object) -> str:
    if not text:
        raise ConfigError(
            f"{where} was not written under Swarmfill, so it does not say which samples were used. "
            "Nothing was started. Load its weights into the model, and found a new run."
        )
    return text


def _as_far_as(saved: Mapping[str, Any], sampler: Sampler) -> dict[str, Any]:
    """Another data set goes on at the same share of its epochs, since the schedule does."""
    state = sampler.state_dict()
    epoch, place = divmod(saved["next"] * sampler.length // saved["length"], sampler.length)
    log.warning("The data set is another one. It goes on at the same point of epoch %d.", epoch)
    return state | {"next": epoch * sampler.length + place - place % state["batch_size"]}


def _text(counts: _Counts) -> str:
    return codec.encode(tuple(counts)).hex()
