"""`swarmfill cert`: a run's authority, its labs and its workers."""

from __future__ import annotations

import functools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from swarmfill.errors import CredentialsError
from swarmfill.net import authority, signatures
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import RUN_FILE, Credentials
from swarmfill.net.revocation import Revocations
from swarmfill.net.signatures import Subject

FOLDER = click.Path(file_okay=False, path_type=Path)
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_DAYS = click.IntRange(1, 36500)

_signer = click.option(
    "--authority",
    "signer",
    required=True,
    type=FOLDER,
    help="The folder of the run's authority, or of a lab's.",
)
_days = click.option(
    "--days",
    type=_DAYS,
    default=authority.SIGNED_DAYS,
    show_default=True,
    help="How long it is valid, at most as long as its signer.",
)


def _named(command: Callable[..., None]) -> Callable[..., None]:
    """Gives the command a `Subject` for its NAME."""

    @click.option(
        "--pool",
        is_flag=True,
        help="One secret for many machines. Each worker that starts from it gets its own name.",
    )
    @click.option(
        "--role",
        type=click.Choice(["worker", "observer"]),
        default="worker",
        show_default=True,
        help="An observer can only run status, pull and follow.",
    )
    @functools.wraps(command)
    def run(name: str, pool: bool, role: str, **rest: Any) -> None:
        command(Subject.parse(name, pool, role == "observer"), **rest)

    return run


@click.group()
def cert() -> None:
    """Make a run's authority, and certificates for its labs, workers and pools.

    A NAME is WORKER, LAB/WORKER, or LAB/ for a lab's own authority. A lab can sign only for names
    that begin with its own.
    """


@cert.command()
@click.argument("folder", type=FOLDER)
@click.option("--days", type=_DAYS, default=authority.RUN_DAYS, show_default=True)
def init(folder: Path, days: int) -> None:
    """Make a new run's authority in FOLDER."""
    made = Authority.create(folder, days)
    click.echo(f"Made the authority of run {signatures.fingerprint(made.run)} in {folder}.")


@cert.command()
@click.argument("name")
@click.argument("folder", type=FOLDER)
@_signer
@_days
@_named
def issue(name: Subject, folder: Path, signer: Path, days: int) -> None:
    """Make a key and a certificate for NAME in FOLDER."""
    issuer, revoked = Authority.load(signer), Revocations(signer / RUN_FILE)
    _require_unrevoked(issuer, revoked, name)
    subject = issuer.issue(folder, name, days)
    if revoked.entries:
        Revocations(folder / RUN_FILE).adopt(revoked.entries)
    click.echo(f"Issued the credentials of {subject.title} in {folder}.")


@cert.command()
@click.argument("name")
@click.argument("folder", type=FOLDER)
@_named
def request(name: Subject, folder: Path) -> None:
    """Make a key in FOLDER, and a request to sign it elsewhere.

    If FOLDER has a key already, the request is to renew its certificate, of the same kind.
    """
    click.echo(f"Send {authority.request(folder, name)} to the signer. It holds no secret.")


@cert.command()
@click.argument("name")
@click.argument("request_path", metavar="REQUEST", type=FILE)
@_signer
@_days
@_named
def sign(name: Subject, request_path: Path, signer: Path, days: int) -> None:
    """Sign REQUEST if it asks for NAME, and print the answer."""
    issuer = Authority.load(signer)
    _require_unrevoked(issuer, Revocations(signer / RUN_FILE), name)
    click.echo(issuer.sign(request_path, name, days), nl=False)


def _require_unrevoked(issuer: Authority, revoked: Revocations, name: Subject) -> None:
    if revoked.covers(full := str(issuer.adopt(name))):
        raise CredentialsError(f"{full} has been revoked for good. Choose another name.")


@cert.command()
@click.argument("answer", type=FILE)
@click.argument("folder", type=FOLDER)
def install(answer: Path, folder: Path) -> None:
    """Put the signer's ANSWER beside its key in FOLDER."""
    chain = signatures.read_chain(answer)
    subject = authority.install(folder, chain)
    run = signatures.fingerprint(chain[-1])
    click.echo(f"Installed the certificate of {subject.title} in run {run}.")


@cert.command()
@click.argument("folder", type=FOLDER)
def show(folder: Path) -> None:
    """Check the credentials or authority in FOLDER, and describe them."""
    if any((folder / key).exists() for key in (authority.RUN_KEY_FILE, authority.LAB_KEY_FILE)):
        signer = Authority.load(folder)
        signer.check_unexpired()
        role = f"the authority of {signer.lab}/" if signer.lab else "the run's authority"
        expires_at_s = signer.certificate.not_valid_after_utc.timestamp()
    else:
        credentials = Credentials.load(folder)
        role = Subject.of(signatures.read_chain(credentials.certificate_path)[0].subject).title
        expires_at_s = credentials.identity.expires_at_s
    run_path = folder / RUN_FILE
    click.echo(f"name     {role}")
    click.echo(f"run      {signatures.fingerprint(signatures.read_chain(run_path)[0])}")
    click.echo(f"expires  {time.strftime('%Y-%m-%d %H:%M UTC', time.gmtime(expires_at_s))}")
    for entry in Revocations(run_path).entries:
        click.echo(f"revoked  {entry.name}")
