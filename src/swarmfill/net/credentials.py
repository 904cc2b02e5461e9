"""A worker's proof of who it is, and its judgement of others'.

This is on the critical path of a join, so it uses only the standard library's `ssl`.
"""

from __future__ import annotations

import contextlib
import functools
import logging
import ssl
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from swarmfill import shortage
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


@dataclass(frozen=True)
class Identity:
    """What a verified certificate says."""

    name: str
    """`lab/worker`, or just `worker` if the run's authority signed it."""
    lab: str
    """Empty if the run's authority signed it."""
    serial: int
    not_after: str

    @property
    def expires_at_s(self) -> float:
        return ssl.cert_time_to_seconds(self.not_after)


class Credentials:
    """TLS 1.3 contexts that show this worker's certificate and accept only this run's."""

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
    def client_context(self) -> ssl.SSLContext:
        with _reading(self.folder):
            return shortage.patiently(lambda: self._context(ssl.PROTOCOL_TLS_CLIENT))

    @functools.cached_property
    def server_context(self) -> ssl.SSLContext:
        with _reading(self.folder):
            context = shortage.patiently(lambda: self._context(ssl.PROTOCOL_TLS_SERVER))
        context.num_tickets = 0
        return context

    @functools.cached_property
    def identity(self) -> Identity:
        return self.identify(self._greet_self())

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
            if new._authorities() != self._authorities():
                raise CredentialsError(f"The {RUN_FILE} beside it is of another run.")
        except CredentialsError as error:
            if installed != self._refused:  # It is tried again, since its key may be on its way.
                log.warning("The new certificate in %s is not used. %s", self.folder, error)
            self._refused = installed
            return
        self._installed = installed
        self.client_context, self.server_context = new.client_context, new.server_context
        self.identity = new.identity
        log.info("%s has a new certificate, until %s.", self.name, new.identity.not_after)

    def refresh(self) -> None:
        """Takes up what has been put in the folder: a renewal, or revocations."""
        self._reread()
        self.renew()

    def identify(self, connection: ssl.SSLObject | ssl.SSLSocket) -> Identity:
        """Who is at the other end of a finished handshake. Refuses the revoked."""
        identity = _identity(connection.getpeercert() or {})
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

    def _authorities(self) -> set[bytes]:
        return {*self._trusting(ssl.PROTOCOL_TLS_CLIENT).get_ca_certs(binary_form=True)}

    def _trusting(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        try:  # Only a byte order mark or a comment can be other than ASCII.
            context.load_verify_locations(cadata=self.run_pem.decode("ascii", "ignore"))
        except (ssl.SSLError, ValueError):
            raise CredentialsError(f"{self.run_path} is not a PEM certificate.") from None
        return context

    def _context(self, protocol: int) -> ssl.SSLContext:
        shortage.require_addresses(_CONTEXT_BYTES)
        context = self._trusting(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # Workers move between hosts. The certificate names them.
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_cert_chain(self.certificate_path, self.key_path, password=lambda: b"")
        except ssl.SSLError as error:
            if error.reason in ("KEY_VALUES_MISMATCH", "NO_CERTIFICATE_ASSIGNED"):
                raise CredentialsError(
                    f"{self.key_path} is not the key of {CERTIFICATE_FILE} beside it. "
                    "Use the certificate that was signed for this key's request."
                ) from None
            raise CredentialsError(
                f"{self.certificate_path} or {KEY_FILE} beside it is damaged, encrypted or not PEM."
            ) from None
        return context

    def _greet_self(self) -> ssl.SSLObject:
        """A handshake in memory, which judges our certificate exactly as a peer will."""
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = self.client_context.wrap_bio(down, up)
        server = self.server_context.wrap_bio(up, down, server_side=True)
        try:
            for end in (client, server):
                with contextlib.suppress(ssl.SSLWantReadError):
                    end.do_handshake()
            client.do_handshake()
        except ssl.SSLCertVerificationError as error:
            problem = {
                EXPIRED: "has expired. Have a new one signed",
                NOT_YET_VALID: "is not valid yet. Check this machine's clock",
            }.get(
                error.verify_code,
                f"does not belong to the run in {RUN_FILE} beside it ({error.verify_message}). "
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


def _identity(certificate: dict[str, Any]) -> Identity:
    """A lab's authority is constrained to subjects that begin with its own name."""
    match certificate.get("subject"):
        case [[("commonName", str(worker))]] if WORKER_NAME.fullmatch(worker):
            name, lab = worker, ""
        case [[("organizationName", str(lab))], [("commonName", str(worker))]] if (
            LAB_NAME.fullmatch(lab) and WORKER_NAME.fullmatch(worker)
        ):
            name = f"{lab}/{worker}"
        case _:
            raise CredentialsError("The certificate does not name a worker.")
    return Identity(name, lab, int(certificate["serialNumber"], 16), certificate["notAfter"])
