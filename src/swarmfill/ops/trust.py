"""Keeps a running worker's trust current: revocations spread, and its own end is noticed."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Callable, Iterable, Sequence

from swarmfill.errors import CredentialsError, SwarmfillError
from swarmfill.group.node.status import GroupStatus
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link
from swarmfill.net.revocation import MAX_ENTRIES, Revocation
from swarmfill.ops.wire import Share, Shared, ask, ask_all

log = logging.getLogger(__name__)

COMPARE_EVERY_S = 10.0
WARN_BEFORE_S = 30 * 86400
GRACE_S = 7 * 86400
"""For so long after its end, a certificate is accepted on the connections that are open."""
_WARN_EVERY_S = 3600.0
_MOST_ASKED = 8
_PATIENCE_S = 3.0
_LOOK_EVERY_S = 0.5
_CUT_OFF_LOOKS = 20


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


async def announce_expiry(credentials: Credentials) -> None:
    while True:
        await asyncio.sleep(1.0)  # The join comes first.
        identity = credentials.identity
        if warning := expiry_warning(identity.name, identity.expires_at_s, time.time()):
            log.warning("%s", warning)
        await asyncio.sleep(_WARN_EVERY_S)


async def end_with_certificate(credentials: Credentials, status: Callable[[], GroupStatus]) -> None:
    """Raises once the certificate has expired and the worker has need of a new connection.

    Until then it trains on over its open ones: certificates that were signed together expire
    together, and ending them all at that moment would end the run. A renewed one is taken up.
    """
    sweep_at = 0.0
    looks, renewing = 0, asyncio.create_task(credentials.keep_current())
    try:
        while looks < _CUT_OFF_LOOKS:
            await asyncio.sleep(_LOOK_EVERY_S)
            expires_at_s = credentials.identity.expires_at_s
            if time.time() < expires_at_s and time.monotonic() > sweep_at:
                sweep_at = time.monotonic() + _CUT_OFF_LOOKS * _LOOK_EVERY_S
                _drop_the_long_expired(credentials)
            looks = looks + 1 if time.time() > expires_at_s and _cut_off(status()) else 0
    finally:
        renewing.cancel()
    raise CredentialsError(expiry_warning(credentials.name, expires_at_s, time.time()))


def _drop_the_long_expired(credentials: Credentials) -> None:
    """Only for a worker whose own certificate is valid, so that a copy of the state stays."""
    for link in list(Link.live):
        ours = link.credentials is credentials and not link.closed
        if ours and time.time() > link.peer.expires_at_s + GRACE_S:
            link.close()  # One that has been renewed dials again.


def _cut_off(group: GroupStatus) -> bool:
    """A standby is no member, and is not cut off while it follows or keeps an ended run's copy."""
    if group.stall_cause in ("majority", "stranded"):
        return True
    return not (group.member or group.stall_cause == "ended" or (group.run and group.traffic.links))


def _some(addresses: Sequence[str]) -> list[str]:
    return random.sample(addresses, min(len(addresses), _MOST_ASKED))


def _has_all(answer: Shared, entries: Iterable[Revocation]) -> bool:
    return {each.name for each in entries} <= {each.name for each in answer.entries}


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
        learners: Callable[[], Iterable[tuple[str, str]]] = tuple,
    ) -> None:
        self._credentials, self._members, self._learners = credentials, members, learners
        self._holders: tuple[bytes, set[str]] = b"", set()
        """Who has shown this digest. It is all that tells of a worker that cannot be dialled."""
        self._list = credentials.revocations
        self._taking = asyncio.Lock()
        self._spreading = 0
        self._shut_out: set[str] = set()

    async def run(self, neighbors: Sequence[str]) -> None:
        """Until cancelled, or until this worker is itself revoked."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_own_name())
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
            request = Share(self._list.digest if confirm else b"")
            shared = await ask(address, self._credentials, request, Shared, _PATIENCE_S)
            await self._take(shared.entries)
            if not shared.told:  # It learns what it lacks, and that we now have what it has.
                known = {entry.name for entry in shared.entries}
                lacking = tuple(entry for entry in self._list.entries if entry.name not in known)
                request = Share(self._list.digest if confirm else b"", lacking)
                await ask(address, self._credentials, request, Shared, _PATIENCE_S)
        except (SwarmfillError, OSError) as error:
            log.debug("Could not compare revocations with %s: %s", address, error)
            return False
        return True

    async def answer(self, request: Share, asker: str = "") -> Shared:
        """`told` counts the workers that are known to hold the asker's list, this one included."""
        members, fed = self._members(), dict(self._learners())  # The revoked are soon forgotten.
        self._spreading += request.spread
        try:
            await self._take(request.entries)
            if self._list.unknown(request.entries) and request.spread:
                raise CredentialsError("its run has not signed all of these revocations.")
            entries, digest = tuple(self._list.entries), self._list.digest
            if self._holders[0] != digest:
                self._holders = digest, {self._credentials.name}
            if same := request.digest == digest:
                self._holders[1].add(asker)
            news, holders = () if same else entries, {*self._holders[1]}
            learners = fed | dict(self._learners())
            if not request.spread:
                known = (*holders,), (*learners.items(),), (*self._shut_out,)
                return Shared(news, int(same), (), *known)
            push = Share(digest, entries)
            told, errors = await ask_all(members, self._credentials, push, Shared, _PATIENCE_S)
            learners.update(pair for each in told.values() for pair in each.learners)
            spares = [at for name, at in learners.items() if not self._list.covers(name)]
            told |= (await ask_all(spares, self._credentials, push, Shared, _PATIENCE_S))[0]
        finally:
            self._spreading -= request.spread
        took = [each for each in told.values() if each.told or _has_all(each, entries)]
        holders.update(*(each.holders for each in took))
        unreached = [at for at, error in errors.items() if not isinstance(error, CredentialsError)]
        shut_out = self._shut_out.union(*(each.shut_out for each in told.values()))
        known = (*holders,), (*learners.items(),), (*shut_out,)
        return Shared(news, len(took) + 1, (*unreached,), *known)

    async def _watch_own_name(self) -> None:
        """Only a signature ends a worker. A peer's bare word would let any peer end them all."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            while self._list.alleged:
                try:
                    await self._take([self._list.alleged.popleft()])
                except (CredentialsError, OSError) as error:
                    log.debug("Ignored a refusal: %s", error)
            async with self._taking:  # So that it is saved first.
                if not self._spreading:  # The operator is waiting for that answer.
                    self._credentials.check(self._credentials.name)

    async def _take(self, entries: Sequence[Revocation]) -> None:
        if len(entries) > MAX_ENTRIES:
            raise CredentialsError(f"A run holds at most {MAX_ENTRIES:,} revocations.")
        async with self._taking:
            news = self._list.unknown(entries)
            fed = dict(self._learners()) if news else {}
            if news := news and await asyncio.to_thread(self._list.signed, news):
                self._list.add(news)
                self._shut_out.update(name for name in fed if self._list.covers(name))
                log.warning("Revoked: %s", ", ".join(entry.name for entry in news))
            for link in list(Link.live):
                if link.credentials is self._credentials and self._list.covers(link.peer.name):
                    with contextlib.suppress(CredentialsError, ConnectionError):
                        link.authenticate()  # Tells the peer why, and closes.
            if news:
                await asyncio.to_thread(self._list.try_to_save)
