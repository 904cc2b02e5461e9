"""Hands out samples so that each is trained on once an epoch, whoever comes and goes."""

from __future__ import annotations

import copy
import itertools
import logging
import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Literal

from swarmfill.data import aside, batch_notes, catalog, ledger, resuming, sources, spans, standing
from swarmfill.data.batch_notes import Note
from swarmfill.data.leases import Lease
from swarmfill.data.order import SampleOrder
from swarmfill.data.outages import Usual
from swarmfill.data.pool import BatchPool
from swarmfill.data.settling import Settlement
from swarmfill.data.sources import PLAIN, Declared, Source, whole
from swarmfill.data.spans import Span
from swarmfill.data.supply import dealt_in
from swarmfill.errors import ConfigError
from swarmfill.ops.report import SourceShare
from swarmfill.state import restoring
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)

_MOST_STEPS_WAITING = 4
"""If so many steps' batches have failed everywhere, no further fresh ones are tried."""


class Batch(list[int]):
    """A batch's indices. In a mixture they are numbers that `located` resolves."""

    epoch = 0
    """The epoch that the batch belongs to, counted from 0. In a mixture, the least of `epochs`."""
    epochs: Mapping[str, int] = {}
    """By name, the epoch that each source is in."""
    seed = 0
    """A 32-bit seed for the batch's random augmentation. It is the same on every worker."""
    faults = 0
    """How often workers have already blamed it."""
    failing_since = 0
    """For adapters: when a worker put it off for an outage, in seconds since the epoch, or 0."""
    unread: Sequence[int] = ()
    """For adapters: some samples that failed in that outage."""
    is_urgent = False
    """For adapters: it cannot be put off again."""
    _names: Sequence[str] = (PLAIN,)

    @property
    def located(self) -> list[tuple[str, int]]:
        """For each sample, its source's name and its index there."""
        pairs = (catalog.located(sample, len(self._names)) for sample in self)
        return [(self._names[slot], index) for slot, index in pairs]

    def like(self, indices: Sequence[int]) -> Batch:
        """Other indices, with this epoch and seed."""
        batch = Batch(indices)
        vars(batch).update(vars(self))
        return batch


class Sampler:
    """Assigns batches to workers, so that each sample is trained on once in each epoch.

    Put `state` in the replicated state, and call `advance` in `apply`. A share is the `inner_steps`
    batches that one worker trains on for one step of the group. A batch that was not used is handed
    out again. A worker whose `fingerprint` of the data differs from the run's is refused.

    In place of a `length`, a dict of `Source`s gives a mixture. `batch_size` may be a dict by the
    count of samples from which each size applies, and the run ends after `samples` if that is set.
    With a `block`, so many neighboring samples stay near each other in the shuffle. `appended` says
    that a longer data set than a checkpoint's has only had samples added at its end.
    """

    def __init__(
        self,
        length: int | Mapping[str, Source | None],
        batch_size: int | Mapping[int, int] = 1,
        *,
        epochs: float | None = 1,
        samples: int | None = None,
        shuffle: bool = True,
        block: int = 1,
        seed: int = 0,
        inner_steps: int = 1,
        fingerprint: str | None = None,
        appended: bool = False,
    ) -> None:
        epochs = None if epochs is None else sources.checked_epochs(epochs)
        ramp, mixture = sources.staged("batch_size", batch_size, whole), None
        if isinstance(length, Mapping):
            if fingerprint is not None:
                raise ConfigError("In a mixture, give each Source its own fingerprint.")
            mixture = sources.declared(length, epochs)
            length = sum(each.length for each in sources.from_text(mixture).values() if each)
        self._settings: dict[str, Any] = {
            "length": whole("length", length),
            "batch_size": ramp[0][1],
            "epochs": epochs,
            "shuffle": bool(shuffle),
            "seed": whole("seed", seed, least=0),
            "inner_steps": whole("inner_steps", inner_steps),
            "fingerprint": sources.checked_fingerprint(fingerprint),
            "sources": mixture,
            "block": whole("block", block),
            "samples": None if samples is None else whole("samples", samples),
            "ramp": ramp if len(ramp) > 1 else (),
        }
        self.length: int = self._settings["length"]
        self.fingerprint, self._appended = fingerprint, bool(appended)
        self._named = self._settings
        self.state = resuming.first_state(self._settings)
        """Plain values only. A join loads it in place, settings included."""
        self.order = SampleOrder(self.state)
        self.lease: Lease | None = None
        """Under DiLoCo, the batches set aside for this worker. Its rank then plays no part."""
        self.reads = 0
        """How often the program has asked for its batch. It is not replicated."""
        self.was_asked = False
        """Whether the program has asked for a batch of the coming step. It is not replicated."""
        self.leftover: object = None
        """What a DiLoCo's worker has left for the next adapter in this process."""
        self.usual_reads: dict[str, Usual] = {}
        """By source, how reads have fared here, or on the donor. It is seeded, not replicated."""
        self.in_hand = 0
        """The position in `lease` of the batch that the next `commit` is for."""
        self.shown: tuple[int, Sampler] | None = None
        """A thread's id, and the snapshot that it sees while another thread advances this one."""
        self.same_skip: Literal["repeat", "omit", "refuse"] = "repeat"
        """For adapters: what a restore does that asks for the count of the run's last skip."""
        restoring.register(self)

    @staticmethod
    def of(state: Mapping[str, Any]) -> Sampler:
        """For adapters: one that holds a copy of that state, and was made as its run's was."""
        sampler = Sampler(state["length"])
        state = resuming.migrated(state, 0)
        sampler._settings = sampler._named = dict(state["made_with"])
        sampler.fingerprint = state["fingerprint"]
        sampler.load_state_dict(state)
        return sampler

    @property
    def sources(self) -> dict[str, Declared]:
        """For adapters: those of a mixture, as this worker has declared them."""
        return _sources(self._settings)

    @property
    def lengths(self) -> dict[str, int]:
        """For adapters: by source, also for a plain sampler."""
        declared = sources.declared_in(self._settings)
        return {name: each.length for name, each in declared.items() if each}

    def batch(self, rank: int, size: int, inner_step: int | None = None) -> Batch:
        """The indices to train on in the coming step. Empty if there is none for this worker."""
        self._require_length(self.state)
        self._require_fingerprint()
        self._name_replaced()
        return _indices(*self._dealt(rank, size, self._asked_for(inner_step)))

    def span(self, rank: int, size: int, inner_step: int) -> Span | None:
        """For adapters: that batch, with what is known of it."""
        return self._dealt(rank, size, inner_step)[0]

    def require_no_labs(self) -> None:
        """For adapters whose batches go by rank."""
        if any(each and each.labs for each in sources.declared_in(self._settings).values()):
            raise ConfigError(
                "A source that belongs to some labs needs a worker of StreamingDiLoCo or DiLoCo, "
                "which deal batches by name. No sample was taken."
            )

    def _dealt(self, rank: int, size: int, inner_step: int) -> tuple[Span | None, SampleOrder]:
        """A batch that goes by rank may lie in a phase that the state does not have yet."""
        if self.lease:
            return self.lease.batch(inner_step), self.order
        self.require_no_labs()
        if not 0 <= rank < size:
            raise ValueError(f"There is no rank {rank} among {size} workers.")
        if not 0 <= inner_step < self.state["inner_steps"]:
            raise ValueError(f"A step has {self.state['inner_steps']} batches, not {inner_step}.")
        dealt = Lease(spans=tuple(spans.numbered(self._deal(pool := self.open_pool(), size), 0)))
        first = self._turn(rank, size) * self.state["inner_steps"]
        return dealt.batch(first + inner_step), pool.order

    @staticmethod
    def put_back(
        inner_step: int = 0, *, faulty: bool = False, samples: Sequence[int] = ()
    ) -> bytes:
        """Returns a `note` for `commit`, which says that the gradient leaves this batch out.

        `faulty` blames the whole batch, and `samples` blames only those indices. With neither and
        no gradient, the step counts against no batch. Notes can be concatenated.
        """
        return batch_notes.encode_note(inner_step, faulty or len(samples) > 0, samples)

    def advance(self, update: Update, *, applied: bool = True) -> int:
        """Records which batches an update used. Call it once for each update, in `apply`.

        Pass `applied=False` if `apply` skipped the update. Returns the number of overflows that are
        now known to have been caused by a bad batch.
        """
        self._require_length(self.state)
        pool, size, count = self.open_pool(), update.size, self.state["inner_steps"]
        dealt = list(spans.divided(self._deal(pool, size), [count] * size))
        shares = {rank: dealt[self._turn(rank, size)] for rank in range(size)}
        settlement, used = self.settlement(pool, update), set(update.ranks)
        for rank, name, failure in sorted(_outcomes(update, applied)):
            share = list(spans.numbered(shares.pop(rank, ()), 0))
            notes = batch_notes.decode_notes(update.notes.get(rank, b""))
            # With no gradient, only a bare `commit(None)` may stand for one that was not finite.
            said = notes.values()
            is_idle = not any(n.faulty for n in said) if said else rank in update.idle_ranks
            if is_idle and name in update.declared:
                pool.put(share)
            else:
                settlement.tried(
                    name, share, notes, failure, spans.total(share) > 1 or rank in used
                )
        for name, rank in update.absent.items():
            settlement.unheard(name, shares.pop(rank, ()))
        for share in shares.values():  # These were left out through no fault of the batches.
            pool.put(share)
        settlement.finish(update.absent)
        self.was_asked = False
        pool.commit(leases=ledger.none())
        return settlement.overflows

    def forecast(self, rank: int, size: int, inner_step: int | None = None) -> Iterator[Batch]:
        """Yields this batch and the next ones, for prefetching.

        The forecast holds only while no worker joins, leaves or misses a step.
        """
        inner_step = self._asked_for(inner_step)
        if self.lease:
            serials = itertools.count(inner_step)
            return itertools.takewhile(bool, (self.batch(rank, size, at) for at in serials))
        return copy.deepcopy(self)._play(rank, size, inner_step)

    @property
    def done(self) -> bool:
        """Every epoch is complete, but for the samples that are `owed`."""
        return standing.is_done(dict(self._shown().state))

    @property
    def epoch(self) -> int:
        """How many epochs are complete. In a mixture, of the source that has had the fewest."""
        return standing.least_epoch(dict(self._shown().state))

    @property
    def extent(self) -> tuple[int, int | None]:
        """For adapters: the present batch size, and the run's samples if their number is known."""
        state = dict(self.state)
        return state["batch_size"], standing.total(state)

    def progress(self) -> dict[str, SourceShare]:
        """By name, how far each source has come."""
        return standing.progress(dict(self._shown().state))

    @property
    def dealt(self) -> int:
        """How many samples have been handed out or skipped, in all epochs. A skip counts these."""
        return dealt_in(dict(self._shown().state))

    @property
    def owed(self) -> int:
        """How many samples wait for another try, and do not keep the run from ending.

        They were not shown to be bad, or belong to a lab that has no sound worker.
        """
        return standing.owed(dict(self._shown().state))

    @property
    def skipped(self) -> int:
        """How many samples were given up or skipped, once for each epoch that went without them."""
        state = self._shown().state
        return int(state["skipped"] + state["passed_over"])

    @property
    def verdicts(self) -> int:
        """For adapters: a count that rises whenever a batch's failures are found to be its own."""
        return int(self._shown().state["health"].get("verdicts", 0))

    def shown_state(self) -> dict[str, Any]:
        """For adapters: the state as the program sees it, which is the same on all of its ranks."""
        return dict(self._shown().state)

    def state_dict(self) -> dict[str, Any]:
        return resuming.copied(self.state)

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        self.rewind(state_dict)
        self.leftover = None

    def rewind(self, state_dict: Mapping[str, Any]) -> None:
        """For adapters: loads a state, while the model stays as it is."""
        self._require_length(state_dict)
        self.shown = None
        self.state.update(resuming.migrated(state_dict, self._settings["seed"]))

    def resumed(self, saved: Mapping[str, Any], skip: int = 0) -> dict[str, Any]:
        """Returns the state that continues from `saved` under this sampler's settings."""
        last = resuming.migrated(saved, self._settings["seed"])["last_skip"] if skip else 0
        if self.same_skip == "refuse" and 0 < skip == last:
            raise ConfigError(
                f"The saved run has already had skip_samples={skip}. Nothing was loaded. "
                f"Leave the argument out, or skip {skip + 1} if this is another spike."
            )
        if self.same_skip == "omit" and (skip == last or skip <= -last):
            skip = 0
        return resuming.resumed(saved, self._settings, self._appended, skip)

    def _asked_for(self, inner_step: int | None) -> int:
        self.reads, self.was_asked = self.reads + 1, True
        return self.in_hand if inner_step is None else inner_step

    def _shown(self) -> Sampler:
        shown = self.shown
        return shown[1] if shown and shown[0] == threading.get_ident() else self

    # Assigning batches. A `Lender` also uses the first two methods.

    def open_pool(self) -> BatchPool:
        return BatchPool(self.state)

    def settlement(self, pool: BatchPool, update: Update) -> Settlement:
        state = self.state
        may_be_short = state["sources"] or state["ramp"] or self.length % state["batch_size"]
        return Settlement(pool, update, bool(may_be_short))

    def first_open(self) -> int:
        """The first position of stream 0 that has yet to be used, and is not merely owed."""
        state = self.state.copy()  # Another thread may be advancing it.
        return int(state["next"] if state["open"] is None else min(state["open"], state["next"]))

    def failures(self, source: str = PLAIN) -> tuple[int, int]:
        """How many of its samples are given up or put aside, and how many the run is through."""
        return standing.failures(dict(self._shown().state), source)

    def may_put_off(self) -> bool:
        """Whether a worker may pass over a batch in an outage. By rank, that would cost a step."""
        return bool(self.lease) and aside.count_put_off(self.state["aside"]) < aside.MOST

    def faces_suspect(self) -> bool:
        """Whether the only worker's next batch is one on which another worker was lost."""
        if self.lease:
            coming = list(filter(None, [self.lease.batch(self.in_hand)]))
        else:
            coming = self._deal(self.open_pool(), 1) if self.state["quarantine"] else []
        return any(span.record.lost for span in coming)

    def returned(self) -> list[Span]:
        """The batches that were handed out and are back, but for those that are owed."""
        state = self.state
        found = map(spans.from_text, (*state["returned"], *state["quarantine"], *state["aside"]))
        return [span for span in found if not span.record.owed]

    def _deal(self, pool: BatchPool, size: int) -> list[Span]:
        """Takes out one step's batches: those that are ready again, and then fresh ones."""
        pool.put([*ledger.unused(self.state), *pool.reserves.release()])  # From a DiLoCo's stage.
        dealt: list[Span] = []
        with pool.dealing(size, lambda: ([span] for span in dealt)):
            dealt += self._retries(pool, size)
            return dealt + pool.take(size * self.state["inner_steps"] - spans.total(dealt))

    def _retries(self, pool: BatchPool, size: int) -> list[Span]:
        # A voter that leaves is absent for some steps before the record that says why. The only
        # worker that is present must not get a batch that may just have ended the other.
        ready = pool.take_ready(wary=size - len(pool.health.absent) == 1)
        wanted = size * self.state["inner_steps"]
        retries, waiting = wanted, spans.total(ready)
        if (
            waiting <= _MOST_STEPS_WAITING * wanted
            and pool.has_fresh()
            and pool.health.all_look_broken()
        ):
            # They may only have had bad batches. Fresh ones show whether that is so.
            retries = (wanted + pool.step % 2) // 2 if size == 1 else wanted // 2
        dealt, left = spans.divided(ready, (retries, waiting))
        pool.put(left)
        return dealt

    def _turn(self, rank: int, size: int) -> int:
        """Returns the index of this rank's share.

        The shares rotate, or a slow rank would be given its own returned batch for ever.
        """
        return int((rank + self.state["steps"]) % size)

    def _play(self, rank: int, size: int, inner_step: int) -> Iterator[Batch]:
        while indices := self.batch(rank, size, inner_step):
            yield indices
            inner_step = (inner_step + 1) % self.state["inner_steps"]
            if not inner_step:
                self._deal(pool := self.open_pool(), size)
                pool.step += 1
                pool.commit(leases=ledger.none())

    def _name_replaced(self) -> None:
        """Warns of each setting of this worker's that a join has replaced with the run's."""
        if (theirs := self.state["made_with"]) != self._named:
            self._named = dict(theirs)
            for name, own in self._settings.items():
                if name == "sources" and theirs[name] != own:
                    log.warning(
                        "This worker takes on the run's weights and epochs for its sources."
                    )
                elif not resuming.is_same(theirs[name], own):
                    text = "This worker's sampler has %s = %s, and takes on the run's %s."
                    log.warning(text, name, own, theirs[name])

    def _require_length(self, state: Mapping[str, Any]) -> None:
        if state.get("sources") != self._settings["sources"]:
            ours, theirs = map(_identities, (self._settings, state))
            for name in sorted(
                name for name in ours | theirs if ours.get(name) != theirs.get(name)
            ):
                raise ConfigError(
                    f"The source {name!r} has {ours.get(name, 'no place')} on this worker, and "
                    f"{theirs.get(name, 'no place')} in the run. No sample was taken. Give every "
                    "worker the same sources."
                )
        if state["length"] != self.length:
            raise ConfigError(
                f"This worker's data set has {self.length:,} samples, and the run's has "
                f"{state['length']:,}. No sample was taken. Give every worker the same data set."
            )

    def _require_fingerprint(self) -> None:
        if (theirs := self.state["fingerprint"]) != self.fingerprint:
            raise ConfigError(
                f"This worker's data has the fingerprint {self.fingerprint!r}, and the run's has "
                f"{theirs!r}. No sample was taken. Give every worker the same data set."
            )


def _outcomes(update: Update, applied: bool) -> Iterator[tuple[int, str, Note | None]]:
    """Each rank that gave a gradient, its name, and why that was not used, if it was not."""
    for rank, name in zip(update.ranks, update.contributors, strict=False):
        yield rank, name, None if applied else Note(faulty=False)
    for rank, name in zip(update.nonfinite_ranks, update.nonfinite, strict=True):
        yield rank, name, Note(faulty=name not in update.declared)


def _sources(settings: Mapping[str, Any]) -> dict[str, Declared]:
    declared = sources.from_text(settings.get("sources") or "{}")
    return {name: each for name, each in declared.items() if each}


def _identities(settings: Mapping[str, Any]) -> dict[str, str]:
    return {name: each.identity for name, each in _sources(settings).items()}


def _indices(batch: Span | None, order: SampleOrder) -> Batch:
    if not batch:
        return Batch()
    indices = Batch(order.shown(order.samples(batch)))
    indices._names = order.names
    indices.epochs, indices.seed = order.epochs(batch), order.seed(batch)
    indices.epoch, indices.faults = (
        min(indices.epochs.values(), default=0),
        len(batch.record.faults),
    )
    indices.failing_since, indices.is_urgent = batch.record.failing_since, batch.record.urgent
    indices.unread = batch.record.unread
    return indices
