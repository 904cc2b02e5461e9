"""The replicated state: each part's synced weights and outer momentum, and whose turn it is."""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch

from swarmfill.outer.header import Header
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.verdict import Memory, Verdict, announce, judge
from swarmfill.torch import memory
from swarmfill.torch.device import devices
from swarmfill.torch.local.delegate import notes_of
from swarmfill.torch.local.momentum import for_group
from swarmfill.torch.quantizer import blocks_in
from swarmfill.torch.streaming.rule import Rule
from swarmfill.worker.lending import staying
from swarmfill.worker.results import Update

log = logging.getLogger(__name__)


class Synced:
    """A part is one tensor of two rows: the weights, and their momentum."""

    def __init__(
        self,
        lengths: Sequence[int],
        precision: torch.dtype,
        rule: Rule,
        device: torch.device | str = "cpu",
    ) -> None:
        self.rule = rule
        self.tensors = {
            f"synced.{part}": memory.zeros((2, length), precision, device)
            for part, length in enumerate(lengths)
        }
        self._names = list(self.tensors)
        self.device = self.weights(0).device
        self._devices = devices.among([self.weights(0)])
        self.rows = blocks_in(max(lengths))
        """Of every offer, since the group's gradients have one length."""
        self.syncs = 0
        """How many have been applied."""
        self.outer: dict[str, float] = {}
        """The `outer_rate` and `outer_momentum` that the run was given, if any."""
        self.memory = Memory.of(len(lengths))
        """What the verdicts on the offers' sizes go by."""
        self.padding: list[list[slice]] = [[] for _ in lengths]
        """Each part's pieces of the embeddings' rows for padding."""
        self.lock = threading.Lock()
        """Held while a part changes."""
        self.missed: dict[int, torch.Tensor] = {}
        """By part, the weights before the syncs that this worker missed. `lock` guards it too."""
        self._spoiled: set[str] = set()

    def weights(self, part: int) -> torch.Tensor:
        return self.tensors[self._names[part]][0]

    def meet(self) -> None:
        """Comes whenever the trainer hands tensors to the thread that syncs, or takes them back."""
        for device in self._devices:
            device.meet()

    def apply(
        self, update: Update, in_scope: Callable[[str], bool], keeper: str | None = None
    ) -> Outcome:
        """`keeper` is this worker's name, if it keeps its own work through a sync it misses."""
        turn, part = divmod(self.syncs, len(self._names))
        headers = {
            name: header if name in update.contributors else header._replace(weight=0.0)
            for name, header in notes_of(update, Header).items()
        }
        claims = {name: header.claim for name, header in headers.items()}
        self.memory = self.memory.heard(claims)
        if not any(header.due for header in headers.values()):
            return Outcome(None, headers, Verdict(self.memory))
        verdict = judge(self.memory, part, claims, update.absent)
        announce(verdict, f"Sync {self.syncs}")
        self.memory = verdict.memory.among(staying(update))
        if verdict.put_off:
            return Outcome(None, headers, verdict)
        self._name_spoiled({name for name, header in headers.items() if header.spoiled})
        outcome = Outcome(self.syncs, headers, verdict)
        if outcome.contributors and in_scope(self._names[part]):
            total = self.rule.quantizer.rows_of(update.payload, self.rows).to(self.device)
            synced, momentum = self.tensors[self._names[part]]
            self.rule.rate = self.outer.get("outer_rate", 1.0)
            self.rule.momentum = self.outer.get("outer_momentum", for_group(update.size))
            still = self.padding[part] * all(headers[n].still for n in outcome.contributors)
            with self.lock:
                if keeper and keeper not in outcome.contributors and part not in self.missed:
                    self.missed[part] = synced.to("cpu", copy=True)
                self.rule.apply(synced, momentum, total, update.weight, turn, still)
        self.syncs += 1
        return outcome

    def take_missed(self, part: int) -> torch.Tensor:
        """How far the syncs that this worker missed have moved a part."""
        with self.lock:
            self.meet()
            return (
                self.weights(part).to("cpu", torch.float32, copy=True).sub_(self.missed.pop(part))
            )

    def take_weights(self, part: int) -> torch.Tensor:
        """A copy for the live weights to start again from. It holds every sync that was missed."""
        with self.lock:
            self.meet()
            self.missed.pop(part, None)
            return self.weights(part).clone()

    def state_dict(self) -> dict[str, Any]:
        return {"syncs": self.syncs, "outer": dict(self.outer), "sizes": self.memory.plain()}

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        self.syncs = state_dict["syncs"]
        self.outer = dict(state_dict.get("outer", {}))
        self.memory = Memory.of(len(self._names), state_dict.get("sizes"))

    def _name_spoiled(self, names: set[str]) -> None:
        """Once for a spell of such syncs."""
        if new := ", ".join(sorted(names - self._spoiled)):
            log.warning("Sync %d left out %s: the training was not finite.", self.syncs, new)
        self._spoiled = names
