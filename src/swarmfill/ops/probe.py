"""Measures links with real shards, which donors pace and protect like those of any join."""

from __future__ import annotations

import asyncio
import contextlib
import secrets
import time
from collections.abc import Mapping, Sequence

from swarmfill.errors import JoinRefused
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.ops import wire
from swarmfill.ops.admin import this_host
from swarmfill.ops.diagnosis import Measured, Neighbor, Room, Sample, Updates
from swarmfill.ops.sampling import Sampling
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.drive import Drive
from swarmfill.transfer.fetch.roster import DISCOVERED_DONORS, Terms


def measure(
    credentials: Credentials,
    addresses: Sequence[str],
    most_s: float,
    most_bytes: int,
    port: int,
    discovery: bool = True,
) -> Measured:
    """Each neighbor alone, which shows its link, then all at once, which shows what they share.

    With `discovery`, other members make up the number, as they would in a join. `port` is the one
    on which a worker here would listen.
    """
    statuses, errors = asyncio.run(
        wire.ask_all(addresses, credentials, wire.AskStatus(), wire.Status)
    )
    if not statuses:
        raise errors[addresses[0]]
    failures = {address: str(error) for address, error in errors.items()}
    first = {statuses[at].name: at for at in reversed(addresses) if at in statuses}
    statuses = {address: statuses[address] for address in addresses if address in first.values()}
    if discovery:
        statuses |= _discover(credentials, list(statuses.values()))
    remote: list[Neighbor] = []
    local: list[Neighbor] = []

    def add(address: str, status: wire.Status, takes_local: bool) -> None:
        try:
            if not status.group.member:
                raise JoinRefused("it is not a member")
            rtt_s, is_local = asyncio.run(_path_to(address, credentials))
            if takes_local or not is_local:
                alone = _sample(credentials, {status.name: address}, most_s, most_bytes)
                neighbor = Neighbor(status.name, address, rtt_s, status.host, alone)
                (local if is_local else remote).append(neighbor)
        except (JoinRefused, OSError) as error:
            reason = error.reason if isinstance(error, JoinRefused) else error
            failures[address] = f"{address} cannot serve: {reason}."

    def together(neighbors: list[Neighbor]) -> Sample:
        if len(neighbors) == 1:
            return neighbors[0].alone
        return _sample(credentials, {x.name: x.address for x in neighbors}, most_s, most_bytes)

    for address, status in statuses.items():
        add(address, status, takes_local=True)
    if not (donors := remote + local):
        raise wire.NoAnswer(" ".join(failures.values()))
    # The rate of a worker on this machine says nothing of its links.
    if not remote:
        for address, status in _discover(credentials, list(statuses.values()), None).items():
            if len(remote) < DISCOVERED_DONORS:
                add(address, status, takes_local=False)
    links = together(neighbors := remote or local)
    seen = [Updates.of(statuses[each.address].trainer) for each in donors]
    updates = min(seen, key=lambda each: (not each.update_bytes, each.sync_s))  # It waited least.
    room = _room(credentials, [statuses[each.address] for each in donors], discovery)
    beside = tuple(local), together(donors) if remote and local else None
    return Measured(this_host(port), tuple(neighbors), links, failures, updates, room, *beside)


def _discover(
    credentials: Credentials, listed: list[wire.Status], most: int | None = DISCOVERED_DONORS
) -> dict[str, wire.Status]:
    donors = {each.name for each in listed if each.group.member}
    members = (member for each in listed for member in each.group.members)
    others = [*dict.fromkeys(m.address for m in members if not (m.undialable or m.name in donors))]
    chosen = others[: most and max(0, most - len(donors))]
    answers, _ = asyncio.run(wire.ask_all(chosen, credentials, wire.AskStatus(), wire.Status))
    return {address: answers[address] for address in chosen if address in answers}


def _room(credentials: Credentials, donors: list[wire.Status], discovery: bool) -> Room:
    """A joiner whose neighbors have too little turns to the other members."""
    if discovery and all(each.budget_bytes for each in donors):
        known = {each.name for each in donors}
        others = [
            m.address for m in donors[0].group.members if not (m.undialable or m.name in known)
        ]
        answers, _ = asyncio.run(wire.ask_all(others, credentials, wire.AskStatus(), wire.Status))
        donors = [*donors, *answers.values()]
    budgets = {each.name: each.budget_bytes for each in donors}
    return Room(tuple(budgets.values()), donors[0].donor.part_bytes)


async def _path_to(address: str, credentials: Credentials) -> tuple[float, bool]:
    """The round trip, and whether that worker is on this machine."""
    rtts_s: list[float] = []
    link = await connect(address, Service.STATUS, credentials, lambda _, s: rtts_s.append(s))
    with contextlib.closing(link):
        return rtts_s[0], link.is_local


def _sample(
    credentials: Credentials, members: Mapping[str, str], most_s: float, most_bytes: int
) -> Sample:
    """`members` gives the address of each by its name."""
    began_s, cpu_began_s = time.monotonic(), time.process_time()
    addresses = tuple(members.values())
    # With an authority, no witness is dialled.
    terms = Terms(credentials.name, addresses, secrets.token_bytes(16), authority=addresses[0])
    with contextlib.closing(Dialer(credentials)) as dialer:
        sampling = Sampling(terms, dialer.dial, members, began_s)
        with contextlib.closing(Drive(sampling, dialer)) as drive:
            curve, state_bytes = drive.run(sampling.curve(most_s, most_bytes))
    cores = (time.process_time() - cpu_began_s) / (time.monotonic() - began_s)
    return Sample(tuple(curve), state_bytes, cores)
