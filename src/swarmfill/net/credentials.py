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

from swarmfill import _native, shortage
from swarmfill.errors import CredentialsError
from swarmfill.net.name_rules import LAB_NAME, WORKER_NAME
from swarmfill.net.revocation import Revocations, Revoked

log = logging.getLogger(__name__)

_CONTEXT_BYTES = 1 << 20
"""Without room to parse a certificate, OpenSSL would report it as damaged."""

RUN_FILE = "run.pem"
CERTIFICATE_FILE = "worker.pem"
KEY_FILE = "worker.key"

NOT_YET_VALID, EXPIRED = 9, 10  # OpenSSL's X509_V_ERR_CERT_*
_SUBJECT = re.compile(f"(?:O=({LAB_NAME.pattern}),)?CN=({WORKER_NAME.pattern})", re.ASCII)


@dataclass(frozen=True)
class Identity:
    """What a verified certificate says."""

    name: str
    """`lab/worker`, or just `worker` if the run's authority signed it."""
    lab: str
    """Empty if the run's authority signed it."""
    serial: bytes
    expires_at_s: float

    @property
    def expiry(self) -> str:
        return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(self.expires_at_s))


class Credentials:
    """What shows this worker's certificate in a handshake, and accepts only this run's."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.run_path = folder / RUN_FILE
        self.certificate_path = folder / CERTIFICATE_FILE
        self.key_path = folder / KEY_FILE
        self._check_files()
        self._installed = self._refused = self.certificate_path.read_bytes()
        self.run_pem = self.run_path.read_bytes()
        """The authority that is trusted for life, whatever is later put in the folder."""
        self.watchers = 0
        """The listeners that read the folder for everybody, off their event loops."""
        self.revocations = Revocations(self.run_path, self.run_pem)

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
    def read(cls, folder: Path | str) -> Credentials:
        """Enough to start dialling. The files are parsed and judged when they are first needed."""
        with _reading(folder):
            return shortage.patiently(lambda: cls(Path(folder).expanduser().absolute()))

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
            new = Credentials.load(self.folder)
            if new.name != self.name:
                raise CredentialsError(f"It names {new.name}, and not {self.name}.")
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
        self.trust, self.identity = trust, new.identity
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
                raise CredentialsError(
                    f"There is no {path.name} in {self.folder}. Credentials are a folder "
                    f"with {RUN_FILE}, {CERTIFICATE_FILE} and {KEY_FILE}: "
                    "see `swarmfill cert issue --help`."
                )
        require_private(self.key_path)

    def _trusting(self, run_pem: bytes) -> _native.Trust:
        def parse() -> _native.Trust:
            shortage.require_addresses(_CONTEXT_BYTES)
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


def require_private(key_path: Path) -> None:
    """Its group may read it, which is how a service is given a key that it does not own."""
    if key_path.stat().st_mode & 0o027:
        raise CredentialsError(
            f"The key {key_path} is open to other users. Make it private with `chmod 600`."
        )


@contextlib.contextmanager
def _reading(folder: Path | str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if shortage.is_shortage(error):  # Supervisors do not restart after a `CredentialsError`.
            raise
        raise CredentialsError(f"Cannot read the credentials in {folder}: {error}.") from None


def _identity(subject: str, serial: bytes, expires_at_s: float) -> Identity:
    """A lab's authority is constrained to subjects that begin with its own name."""
    if not (parts := _SUBJECT.fullmatch(subject)):
        raise CredentialsError("The certificate does not name a worker.")
    lab, worker = parts.groups("")
    return Identity(f"{lab}/{worker}" if lab else worker, lab, serial, expires_at_s)
