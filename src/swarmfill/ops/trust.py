"""Keeps a running worker's trust current: revocations spread, and its own end is noticed."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Callable, Iterable, Sequence

from swarmfill.errors import CredentialsError, SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import open_links, take_revocations
from swarmfill.net.revocation import Revocation
from swarmfill.ops.wire import Place, Share, Shared, ask, ask_all, refusals

log = logging.getLogger(__name__)

COMPARE_EVERY_S = 10.0
WARN_BEFORE_S = 30 * 86400
GRACE_S = 7 * 86400
"""For so long after its end, a certificate is accepted on the connections that are open."""
_WARN_EVERY_S, _WARN_EXPIRED_EVERY_S = 3600.0, 300.0
_MOST_ASKED = 8
_SHOWN_S = 600.0
"""A worker that lives shows its digest to somebody every few seconds. The rest must not add up."""
_PATIENCE_S = 3.0
_LOOK_EVERY_S = 0.5
_EXPIRY_LOOK_S = 1.0


def expiry_warning(name: str, expires_at_s: float, now_s: float) -> str | None:
    left_s = expires_at_s - now_s
    if left_s > WARN_BEFORE_S:
        return None
    date = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(expires_at_s))
    when = f"expires in {left_s / 86400:.1f} days, on" if left_s > 0 else "expired on"
    return (
        f"The certificate of {name} {when} {date}. From then on no new connection to or from it "
        "succeeds. Have a new one signed, and install it."
    )


async def watch_expiry(credentials: Credentials) -> None:
    """Warns of the certificate's end, which ends no worker.

    Certificates that were signed together expire together, so that would end every copy at once.
    A worker trains on over its open connections, or else keeps its state until it is renewed.
    """
    warned_at, had_expired = -math.inf, False
    while True:
        await asyncio.sleep(_EXPIRY_LOOK_S)  # The join comes first.
        identity, now_s = credentials.identity, time.time()
        if not (expired := now_s > identity.expires_at_s):
            _drop_the_long_expired(credentials)
        every_s = _WARN_EXPIRED_EVERY_S if expired else _WARN_EVERY_S
        is_due = time.monotonic() - warned_at > every_s or expired > had_expired
        if is_due and (warning := expiry_warning(identity.name, identity.expires_at_s, now_s)):
            log.warning("%s", warning)
            warned_at = time.monotonic()
        had_expired = expired


def _drop_the_long_expired(credentials: Credentials) -> None:
    """Only for a worker whose own certificate is valid, so that the run keeps its last links."""
    for link in open_links(credentials):
        if time.time() > link.peer.expires_at_s + GRACE_S:
            link.close()  # One that has been renewed dials again.


def _some(addresses: Sequence[str]) -> list[str]:
    return random.sample(addresses, min(len(addresses), _MOST_ASKED))


def has_all(answer: Shared, entries: Iterable[Revocation]) -> bool:
    return {each.name for each in entries} <= {each.name for each in answer.entries}


def holders_in(answer: Shared) -> set[Place]:
    """The address is empty for a worker of an earlier release."""
    names = {*answer.holders}
    placed = {place for place in answer.places if place[0] in names}
    return placed | {(name, "") for name in names.difference(_names(placed))}


def _names(places: Iterable[Place]) -> tuple[str, ...]:
    return (*{name for name, _ in places},)


async def exchange(addresses: Iterable[str], credentials: Credentials) -> int:
    """Leaves us and whoever answers with each other's revocations. Returns how many answered."""
    revoker, known = Revoker(credentials, tuple), None
    answered = list(dict.fromkeys(addresses))
    while known != credentials.revocations.digest:  # What one of them knew, the rest must hear.
        known = credentials.revocations.digest
        results = await asyncio.gather(*(revoker.compare(at, confirm=False) for at in answered))
        answered = [address for address, done in zip(answered, results, strict=True) if done]
    return len(answered)


class Revoker:
    """The member that an operator tells pushes to all. Whoever missed that finds it by asking."""

    def __init__(
        self,
        credentials: Credentials,
        members: Callable[[], Sequence[str]],
        learners: Callable[[], Iterable[Place]] = tuple,
        lost: Callable[[], tuple[Place, ...]] = tuple,
        address: str = "",
    ) -> None:
        self._lost, self._address = lost, address
        self._credentials, self._members, self._learners = credentials, members, learners
        self._shown: tuple[bytes, dict[Place, float]] = b"", {}
        """Who has lately shown this digest, and when. It is all that tells of a worker that cannot
        be dialled."""
        self._list = credentials.revocations
        self._spreading = 0

    async def run(self, neighbors: Sequence[str], entered: asyncio.Event | None = None) -> None:
        """Until cancelled, or until this worker is itself revoked.

        It asks nobody for a while unless it has `entered` a run, or a crowd that waits for its
        founder would swamp it. A pull's links bring the list anyway.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_own_name())
            with contextlib.suppress(TimeoutError):
                if entered:
                    await asyncio.wait_for(entered.wait(), 2 * COMPARE_EVERY_S)
            while True:
                others = list(self._members())
                for address in (*_some(others), *_some([a for a in neighbors if a not in others])):
                    if await self.compare(address):
                        break
                await asyncio.sleep(COMPARE_EVERY_S * random.uniform(0.5, 1.5))

    async def compare(self, address: str, confirm: bool = True) -> bool:
        """Both ways, since after a restore or a recovery it is the members that may know less.

        To show the digest is to `confirm` that the worker of our name enforces the list. A command
        must not, as it may have a copy of that worker's key.
        """
        try:
            request = Share(self._list.digest if confirm else b"", address=self._address)
            shared = await ask(address, self._credentials, request, Shared, _PATIENCE_S)
            await self._take(shared.entries)
            if not shared.told:  # It learns what it lacks, and that we now have what it has.
                known = {entry.name for entry in shared.entries}
                lacking = tuple(entry for entry in self._list.entries if entry.name not in known)
                digest = self._list.digest if confirm else b""
                request = Share(digest, lacking, address=self._address)
                await ask(address, self._credentials, request, Shared, _PATIENCE_S)
        except (SwarmfillError, OSError) as error:
            # A command names a refused certificate, since that worker may well hold a later step.
            is_news = not confirm and refusals({address: error})
            log.log(
                logging.WARNING if is_news else logging.DEBUG, "%s is left out. %s", address, error
            )
            return False
        return True

    async def answer(self, request: Share, asker: str = "") -> Shared:
        """`told` counts the workers that are known to hold the asker's list, this one included."""
        members, fed = self._members(), {*self._learners()}  # The revoked are soon forgotten.
        self._spreading += request.spread
        try:
            await self._take(request.entries)
            if self._list.unknown(request.entries) and request.spread:
                raise CredentialsError("its run has not signed all of these revocations.")
            entries, digest = tuple(self._list.entries), self._list.digest
            same = request.digest == digest
            holders = self._holders(digest, [(asker, request.address)] * same)
            news = () if same else entries
            learners = fed | {*self._learners()}
            if not request.spread:
                lost = () if request.digest else self._lost()  # Only a command has use for them.
                return Shared(news, int(same), (), _names(holders), (*learners,), lost, (*holders,))
            push = Share(digest, entries, address=self._address)
            told, errors = await ask_all(members, self._credentials, push, Shared, _PATIENCE_S)
            learners.update(pair for each in told.values() for pair in each.learners)
            spares = [at for name, at in learners if not self._list.covers(name)]
            told |= (await ask_all(spares, self._credentials, push, Shared, _PATIENCE_S))[0]
        finally:
            self._spreading -= request.spread
        took = [each for each in told.values() if each.told or has_all(each, entries)]
        holders.update(*map(holders_in, took))
        unreached = [at for at, error in errors.items() if not isinstance(error, CredentialsError)]
        known = _names(holders), (*learners,), (), (*holders,)
        return Shared(news, len(took) + 1, (*unreached,), *known)

    def _holders(self, digest: bytes, shown: Iterable[Place]) -> set[Place]:
        now, earlier = time.monotonic(), self._shown[1] if self._shown[0] == digest else {}
        recent = {place: at for place, at in earlier.items() if now - at < _SHOWN_S}
        self._shown = digest, recent | dict.fromkeys(shown, now)
        return {(self._credentials.name, self._address), *self._shown[1]}

    async def _watch_own_name(self) -> None:
        name = self._credentials.name
        while self._spreading or not self._list.covers(name):  # The operator awaits that answer.
            await asyncio.sleep(_LOOK_EVERY_S)
        await asyncio.to_thread(self._list.save_learned)
        self._credentials.check(name)

    async def _take(self, entries: Sequence[Revocation]) -> None:
        await take_revocations(self._credentials, entries)
        if entries:  # What a worker has confirmed must outlast its restart.
            await asyncio.to_thread(self._list.save_learned)
