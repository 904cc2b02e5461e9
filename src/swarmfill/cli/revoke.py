"""`swarmfill revoke`: shut a worker, a pool or a lab out of a running group."""

from __future__ import annotations

import asyncio
import sys
from pathlib import Path

import click

from swarmfill.cli.options import plain, talks_to_group
from swarmfill.config import Config
from swarmfill.errors import CredentialsError, SwarmfillError
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import RUN_FILE, Credentials
from swarmfill.net.name_rules import is_instance, pool_of
from swarmfill.net.revocation import Revocations
from swarmfill.net.roles import Act
from swarmfill.net.signatures import Subject, read_chain
from swarmfill.ops import revoking
from swarmfill.ops.wire import Declined


@click.command()
@click.argument("name")
@talks_to_group
@click.option(
    "--authority",
    "folder",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The folder of the run's authority, or of the worker's own lab.",
)
@click.option("-y", "--yes", is_flag=True, help="Do not ask, even if this stops the run.")
@click.option("--absent", is_flag=True, help="NAME is right, even if no such worker is known.")
def revoke(config: Config, name: str, folder: Path, yes: bool, absent: bool) -> None:
    """Shut the worker or the pool NAME, or the whole lab NAME/, out of the run for good.

    The members pass it to each other, and close that name's connections. The exit status is 0 only
    once every member, standby and holder has confirmed it, and if the run or the authority knows
    of such a name. If no worker can be reached, nothing is revoked.
    """
    credentials = Credentials.load(config.credentials).require(Act.ORDER)
    signer = Authority.load(folder)
    if read_chain(credentials.run_path)[0] != signer.run:
        raise CredentialsError(f"{folder} and {credentials.folder} belong to different runs.")
    entry, signed = signer.revoke(name), Revocations(folder / RUN_FILE)
    signed.add([entry])
    if signed.covers(credentials.name):
        raise CredentialsError(f"{credentials.name} cannot revoke itself. Use other credentials.")
    errors: dict[str, SwarmfillError] = {}
    seen = asyncio.run(revoking.look(config.neighbors, credentials, errors))
    for status in revoking.present(seen).values():
        going = [each for each in status.group.members if signed.covers(each.name)]
        votes = sum(each.voter for each in status.group.members)
        if going and 2 * sum(each.voter for each in going) >= votes and not yes:
            click.confirm(
                f"{entry.name} holds most of the votes, so the run will stop until "
                "`swarmfill recover`. Go on?",
                abort=True,
            )
            break
    unsaved = ""
    try:
        signed.save()
    except OSError as error:  # As on a mounted secret. The run must shut the name out all the same.
        unsaved = f"Cannot write {signed.path}: {error.strerror}."
    outcome = asyncio.run(revoking.spread(signed, seen, credentials))
    known = {*outcome.known, *(str(Subject.of(each.subject)) for each in signer.signed())}
    known.update(each.name for status in seen.values() for each in status.group.departures)
    known.update(*(status.report.observers for status in seen.values() if status.report))
    # It is revoked all the same, since a worker that another authority signed may be away.
    unknown = not (absent or revoking.matches(entry.name, known))
    # So that `pull` and `recover` carry it into a new run.
    credentials.revocations.adopt(signed.entries)
    verb = "Revoked" if outcome.enforced else "Not every worker enforces the revocation of"
    click.echo(f"{verb} {entry.name}. Workers that have confirmed it: {len(outcome.confirmed)}.")
    click.echo(f"Members shut out: {', '.join(outcome.shut_out) or 'none'}.")
    if is_instance(entry.name) and not signed.covers(pool := pool_of(entry.name)):
        click.echo(
            "That only retires this instance. Whoever has the pool's secret can start another. "
            f"If the secret may be stolen, revoke {pool}."
        )
    for silent, address in sorted(outcome.unconfirmed):
        click.echo(plain(f"{silent}, at {address}, has not confirmed it.").plain)
    for silent, address in sorted(outcome.lost):
        click.echo(plain(f"{silent}, last at {address}, was lost earlier and is silent.").plain)
    if vacated := ", ".join(x if x == at else f"{x} at {at}" for x, at in sorted(outcome.vacated)):
        click.echo(plain(f"Gone, unless a firewall hides them: {vacated}.").plain)
    for address in dict.fromkeys(config.neighbors):
        if isinstance(errors.get(address), Declined):
            click.echo(plain(str(errors[address])).plain)
        elif address not in {*seen, *(at for _, at in outcome.unconfirmed)}:
            click.echo(f"{address} did not answer.")
    if unsaved:
        click.echo(
            f"Error: {unsaved} So `cert issue` there will not hand it to new workers. Run this "
            "again where that folder can be written.",
            err=True,
        )
    if not outcome.enforced:
        click.echo(
            "Error: Those that have it keep it, and pass it on to whom they reach. Give the "
            "address of a live member, and run this again. If the run has stopped, recover it.",
            err=True,
        )
    if silent_at := asyncio.run(revoking.silent(config.neighbors, seen, errors)):
        click.echo(
            f"Error: A paused or cut-off worker at {', '.join(silent_at)} would still accept "
            f"{entry.name}. Run this again once it is back, or without its address if it is gone.",
            err=True,
        )
    if unknown:
        missed = [each for each in revoking.lookalikes(name, known) if not signed.covers(each)]
        click.echo(
            f"Error: Neither the run nor this authority knows of {entry.name}, and this does not "
            f"shut out {' or '.join(missed) or 'anybody whom they know'}. Run it again with the "
            "right name. If you do mean a worker that is away, add --absent.",
            err=True,
        )
    if unsaved or unknown or silent_at or not outcome.enforced:
        sys.exit(1)
