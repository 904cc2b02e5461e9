"""`swarmfill status`: the group as one member sees it."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Iterator

import click
import msgspec
from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Table

from swarmfill.cli.options import echo_json, json_option, plain, talks_to_group
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group.node.status import GroupStatus
from swarmfill.net.credentials import Credentials
from swarmfill.ops.trust import expiry_warning
from swarmfill.ops.wire import AskStatus, Status, ask, ask_first

_PATIENCE_S = 3.0
_WATCH_S = 1.0
_IDLE_S = 3.0


@click.command()
@talks_to_group
@click.option("-w", "--watch", is_flag=True, help="Ask again every second, until interrupted.")
@json_option
def status(config: Config, watch: bool, as_json: bool) -> None:
    """Show the step, members, regions, laggards and joins under way.

    The first ADDRESS that answers is asked. The exit status is 3 if the run has stopped, or if that
    worker cannot tell.
    """
    credentials = Credentials.load(config.credentials)
    answer = _ask(list(config.neighbors), credentials)
    console = Console()
    show = echo_json if as_json else lambda seen: console.print(render(seen))
    if not watch:
        show(answer)
        raise SystemExit(3 if answer.group.stalled or not answer.group.run else 0)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        if console.is_terminal and not as_json:
            live = stack.enter_context(Live(console=console, auto_refresh=False))
            show = lambda seen: live.update(render(seen), refresh=True)  # noqa: E731
        for seen in _watch(answer, config, credentials):
            show(seen)


class Unreachable(msgspec.Struct, tag=True):
    error: str


def _ask(addresses: list[str], credentials: Credentials) -> Status:
    """A member knows only the joiners near it, so the proposer's are added if it answers.

    Only one that trains knows whose trainers are overdue, so a standby's answer gets those too.
    """
    seen = asyncio.run(ask_first(addresses, credentials, AskStatus(), Status, _PATIENCE_S))
    members = () if seen.group.stalled else seen.group.members
    for member in (each for each in members if each.name == seen.group.proposer != seen.name):
        with contextlib.suppress(SwarmfillError):
            more = asyncio.run(ask(member.address, credentials, AskStatus(), Status, 1.0))
            seen = _with_learners(seen, more)
    ranked = {each.name: each for each in members if each.rank is not None}
    if seen.name not in ranked:
        others = [each.address for each in ranked.values() if not (each.hidden or each.lagging)]
        with contextlib.suppress(SwarmfillError):
            more = asyncio.run(ask_first(others[:2], credentials, AskStatus(), Status, 1.0))
            late = {each.name for each in more.group.members if each.lagging}
            seen = msgspec.structs.replace(seen, group=seen.group.with_lagging(late))
    return seen


def _with_learners(seen: Status, more: Status) -> Status:
    learners = {each.name: each for each in (*seen.group.learners, *more.group.learners)}
    ready = {name for name, each in learners.items() if each.unready_s is None}
    return msgspec.structs.replace(
        seen,
        group=msgspec.structs.replace(seen.group, learners=tuple(learners.values())),
        joining=tuple(sorted({*seen.joining, *more.joining} - ready)),
        standbys=tuple(sorted({*ready, *(m.name for m in seen.group.members if m.standby)})),
    )


def _watch(last: Status, config: Config, creds: Credentials) -> Iterator[Status | Unreachable]:
    """Turns to the other members when the one that it asks goes away."""
    yield last
    while True:
        time.sleep(_WATCH_S)
        members = sorted(last.group.members, key=lambda member: member.name != last.name)
        dialable = [member.address for member in members if not member.hidden]
        hidden = [member.address for member in members if member.hidden]
        try:
            last = _ask(list(dict.fromkeys([*dialable, *config.neighbors, *hidden])), creds)
            yield last
        except SwarmfillError as error:
            yield Unreachable(str(error))


def _weakness(group: GroupStatus) -> str:
    if not group.single_point:
        return ""
    alone = sum(not member.hidden for member in group.members) == 1
    why = "member that all the others can dial" if alone else "voter"
    return f"{group.single_point} is a single point of failure: it is the only {why}."


def render(seen: Status | Unreachable) -> RenderableType:
    if isinstance(seen, Unreachable):
        return plain(seen.error, "red")
    group = seen.group
    facts = Table.grid(padding=(0, 2))
    facts.add_column(style="bold", no_wrap=True)
    facts.add_column(overflow="fold")
    regions = Counter(member.region for member in group.members)
    lagging = [member.name for member in group.members if member.lagging]
    names = {member.name for member in group.members}
    slow = [name + " (stands aside)" * (name not in names) for name in group.slow_links]
    ages = {each.name: f" (for {each.unready_s or 0:.0f} s)" for each in group.learners}
    joining = [name + ages.get(name, "") for name in seen.joining]
    for label, text, style in [
        ("asked", seen.name + ("" if group.member else " (not a member)"), ""),
        ("run", group.run[:16] or "none yet, so this worker cannot say whether it trains", ""),
        (seen.unit, str(group.step), ""),
        (f"no {seen.unit} for", f"{group.idle_s:.0f} s" * (group.idle_s > _IDLE_S), "yellow"),
        ("stopped", group.stalled, "bold red"),
        ("members", str(len(group.members)), ""),
        ("regions", ", ".join(f"{name} ({count})" for name, count in regions.most_common()), ""),
        ("lagging", ", ".join(lagging) or "nobody", "yellow" if lagging else ""),
        ("slow link", ", ".join(slow), "yellow"),
        ("joining", ", ".join(joining) or "nobody", ""),
        (
            "standing by",
            ", ".join(seen.standbys),
            "",
        ),
        ("stable", ", ".join(each.name for each in group.members if each.stable), ""),
        ("not dialable", ", ".join(each.name for each in group.members if each.hidden), ""),
        ("revoked", ", ".join(seen.revoked), ""),
        ("warning", expiry_warning(seen.name, seen.expires_at_s, time.time()), "yellow"),
        ("warning", _weakness(group), "yellow"),
    ]:
        if text:
            facts.add_row(plain(label), plain(text, style))
    table = Table(box=None, pad_edge=False)
    for heading in ("rank", "name", "region", "address", "role"):
        table.add_column(heading, overflow="fold")
    for member in sorted(group.members, key=lambda each: (each.rank is None, each.rank, each.name)):
        role = "proposer" if member.name == group.proposer else "voter" if member.voter else ""
        cells = ["-" if member.rank is None else str(member.rank), member.name, member.region]
        style = "yellow" if member.lagging else ""
        table.add_row(*map(plain, [*cells, member.address, role]), style=style)
    return Group(facts, "", table) if group.members else facts
