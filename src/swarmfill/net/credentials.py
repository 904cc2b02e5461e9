"""A worker's proof of who it is, and its judgement of others'.

This is on the critical path of a join, so it does without `cryptography`.
"""

from __future__ import annotations

import contextlib
import functools
import logging
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from swarmfill import _native, shortage
from swarmfill.errors import CredentialsError, CredentialsUnavailable
from swarmfill.net import instances, roles
from swarmfill.net.files import require_private
from swarmfill.net.instances import POOL_FILE, POOL_KEY_FILE, Instance
from swarmfill.net.name_rules import (
    INSTANCE_ID,
    INSTANCE_MARK,
    LAB_NAME,
    OBSERVER,
    OBSERVER_POOL,
    POOL,
    WORKER_NAME,
)
from swarmfill.net.revocation import Revocations, Revoked
from swarmfill.net.roles import Act, Role

log = logging.getLogger(__name__)

_CONTEXT_BYTES = 1 << 20
"""Without room to parse a certificate, OpenSSL would report it as damaged."""

RUN_FILE = "run.pem"
CERTIFICATE_FILE = "worker.pem"
KEY_FILE = "worker.key"

NOT_YET_VALID, EXPIRED = 9, 10  # OpenSSL's X509_V_ERR_CERT_*
_SUBJECT = re.compile(
    f"(?:O=(?P<lab>{LAB_NAME.pattern}),)?(?:"
    f"(?P<observer>OU={OBSERVER},)?CN=(?P<worker>{WORKER_NAME.pattern})|"
    f"OU=(?:{POOL}|(?P<observers>{OBSERVER_POOL})),"
    f"CN=(?P<pool>{LAB_NAME.pattern}),CN=(?P<id>{INSTANCE_ID.pattern}))",
    re.ASCII,
)
_POOL = re.compile(f"(?:O=[^,]*,)?OU=(?:{POOL}|{OBSERVER_POOL}),CN=[^,]*")


@dataclass(frozen=True)
class Identity:
    """What a verified certificate says."""

    name: str
    """`lab/worker`, or just `worker` if the run's authority signed it. `pool+id` may stand for
    `worker`."""
    lab: str
    """Empty if the run's authority signed it."""
    serial: bytes
    expires_at_s: float
    role: Role

    @property
    def expiry(self) -> str:
        return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(self.expires_at_s))


class Credentials:
    """What shows this worker's certificate in a handshake, and accepts only this run's."""

    def __init__(self, folder: Path, instance: Instance | None = None, is_own: bool = False):
        self.folder, self.run_path = folder, folder / RUN_FILE
        self.is_pool = (folder / POOL_KEY_FILE).exists() or (folder / POOL_FILE).exists()
        self.certificate_path = folder / (POOL_FILE if self.is_pool else CERTIFICATE_FILE)
        self.key_path = folder / (POOL_KEY_FILE if self.is_pool else KEY_FILE)
        self._check_files()
        self._installed = self._refused = self.certificate_path.read_bytes()
        self.instance_id = instances.next_id(folder, is_own) if self.is_pool else ""
        if instance:
            self.instance, self.instance_id = instance, instance.id
            self._installed = instance.pool_pem
        self.run_pem = self.run_path.read_bytes()
        """The authority that is trusted for life, whatever is later put in the folder."""
        self.watchers = 0
        """The listeners that read the folder for everybody, off their event loops."""
        self.revocations = Revocations(self.run_path, self.run_pem)

    @functools.cached_property
    def instance(self) -> Instance | None:
        """What a pool's secret has signed for this worker."""
        with _reading(self.folder):
            return instances.make(self.folder, self.instance_id) if self.is_pool else None

    @functools.cached_property
    def trust(self) -> _native.Trust:
        return self._trusting(self.run_pem)

    @functools.cached_property
    def identity(self) -> Identity:
        return self.identify(self._greet_self(self.trust))

    @functools.cached_property
    def name(self) -> str:
        """It never changes, so a process that is told it can set it, and save the handshake."""
        return self.identity.name

    @functools.cached_property
    def role(self) -> Role:
        """Likewise."""
        return self.identity.role

    @property
    def lab(self) -> str:
        return self.identity.lab

    @classmethod
    def load(cls, folder: Path | str) -> Credentials:
        """Raises `CredentialsError` for anything that a peer would refuse."""
        credentials = cls.read(folder)
        _ = credentials.identity
        return credentials

    @classmethod
    def read(
        cls, folder: Path | str, instance: Instance | None = None, is_own: bool = False
    ) -> Credentials:
        """Enough to start dialling. The files are parsed and judged when they are first needed.

        From a pool, all get one name until a worker has taken it as its own. Its sidecar gives the
        `instance`.
        """
        with _reading(folder):
            path = Path(folder).expanduser().absolute()
            return shortage.patiently(lambda: cls(path, instance, is_own))

    def is_same(self, other: Credentials) -> bool:
        """Whether links that were made with those will do for these."""
        return self.has_same_files(other) and self.instance_id == other.instance_id

    def has_same_files(self, other: Credentials) -> bool:
        return (self.run_pem, self._installed) == (other.run_pem, other._installed)

    def require(self, act: Act) -> Self:
        roles.require(self.role, self.name, act)
        return self

    def renew(self) -> None:
        """Shows a certificate that has been installed since, on the connections made from now on.

        A restart is no way to renew once the others have expired too: nobody is left to join from.
        """
        try:
            installed = self.certificate_path.read_bytes()
        except OSError as error:
            if shortage.is_shortage(error):
                return
            installed = b""  # `load` says why.
        if installed == self._installed:
            return
        try:
            new = Credentials.read(self.folder)
            new.instance_id = self.instance_id or new.instance_id
            if new.name != self.name:
                raise CredentialsError(f"It names {new.name}, and not {self.name}.")
            if new.identity.role is not self.role:
                raise CredentialsError("It has another role, which takes a restart.")
            try:
                self._greet_self(trust := new._trusting(self.run_pem))
            except CredentialsError:
                raise CredentialsError(f"The {RUN_FILE} beside it is of another run.") from None
        except CredentialsError as error:
            if installed != self._refused:  # It is tried again, since its key may be on its way.
                log.warning("The new certificate in %s is not used. %s", self.folder, error)
            self._refused = installed
            return
        self._installed = installed
        self.trust, self.identity, self.instance = trust, new.identity, new.instance
        log.info("%s has a new certificate, until %s.", self.name, new.identity.expiry)

    def refresh(self) -> None:
        """Takes up what has been put in the folder: a renewal, or revocations."""
        self._reread()
        self.renew()

    def identify(self, session: _native.Session) -> Identity:
        """Who is at the other end of a finished handshake. Refuses the revoked."""
        identity = _identity(*session.peer())
        self.check(identity.name)
        return identity

    def check(self, name: str) -> None:
        if not self.watchers:
            self._reread()
        if entry := self.revocations.find(name):
            raise Revoked(name, entry)

    def _reread(self) -> None:
        with contextlib.suppress(OSError, CredentialsError):  # A damaged list must not stop a run.
            self.revocations.reread()

    def _check_files(self) -> None:
        for path in (self.run_path, self.certificate_path, self.key_path):
            if not path.is_file():
                raise CredentialsUnavailable(
                    f"There is no {path.name} in {self.folder}. Credentials are a folder "
                    f"with {RUN_FILE}, {self.certificate_path.name} and {self.key_path.name}: "
                    "see `swarmfill cert issue --help`."
                )
        require_private(self.key_path)

    def _trusting(self, run_pem: bytes) -> _native.Trust:
        def parse() -> _native.Trust:
            shortage.require_addresses(_CONTEXT_BYTES)
            if instance := self.instance:
                own = instance.chain, instance.key
            else:
                own = self.certificate_path.read_bytes(), self.key_path.read_bytes()
            try:
                return _native.Trust(run_pem, *own)
            except _native.TlsError as error:
                problem = {
                    "authority": f"{self.run_path} is not a PEM certificate.",
                    "mismatch": f"{self.key_path} is not the key of {CERTIFICATE_FILE} beside it. "
                    "Use the certificate that was signed for this key's request.",
                    "damaged": f"{self.certificate_path} or {KEY_FILE} beside it is damaged, "
                    "encrypted or not PEM.",
                }[error.strerror or ""]
                raise CredentialsError(problem) from None

        with _reading(self.folder):
            return shortage.patiently(parse)

    def _greet_self(self, trust: _native.Trust) -> _native.Session:
        """A handshake in memory, which judges our certificate exactly as a peer will."""
        client, server = _native.Session(trust, False), _native.Session(trust, True)
        try:
            for listener, speaker in (client, server), (server, client), (client, server):
                listener.open(speaker.output())
        except _native.TlsError as error:
            problem = {
                0: f"cannot be used in a handshake ({error.strerror})",
                EXPIRED: "has expired. Have a new one signed",
                NOT_YET_VALID: "is not valid yet. Check this machine's clock",
            }.get(
                error.errno or 0,
                f"does not belong to the run in {RUN_FILE} beside it ({error.strerror}). "
                "Use a certificate from this run's authority",
            )
            raise CredentialsError(f"{self.certificate_path} {problem}.") from None
        return client


@contextlib.contextmanager
def _reading(folder: Path | str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if shortage.is_shortage(error):  # Supervisors do not restart after a `CredentialsError`.
            raise
        raise CredentialsError(f"Cannot read the credentials in {folder}: {error}.") from None


def _identity(subject: str, serial: bytes, expires_at_s: float) -> Identity:
    """A lab's authority and a pool are constrained to subjects that begin with their own."""
    if not (match := _SUBJECT.fullmatch(subject)):
        why = f" It is a pool's own, which belongs in {POOL_FILE}." * bool(_POOL.fullmatch(subject))
        raise CredentialsError(f"The certificate does not name a worker.{why}")
    lab, worker = match["lab"] or "", match["worker"]
    role = Role.WORKER if worker else Role.INSTANCE
    role = Role.OBSERVER if match["observer"] or match["observers"] else role
    worker = worker or f"{match['pool']}{INSTANCE_MARK}{match['id']}"
    return Identity(f"{lab}/{worker}" if lab else worker, lab, serial, expires_at_s, role)
