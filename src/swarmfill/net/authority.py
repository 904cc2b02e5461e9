"""Signing: a run's authority vouches for labs and workers, and a lab's for its own workers."""

from __future__ import annotations

import contextlib
import logging
import os
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from swarmfill.errors import CredentialsError
from swarmfill.net import files, signing
from swarmfill.net.credentials import CERTIFICATE_FILE, KEY_FILE, RUN_FILE
from swarmfill.net.instances import POOL_FILE, POOL_KEY_FILE
from swarmfill.net.revocation import Revocation
from swarmfill.net.signatures import (
    ALGORITHM,
    Subject,
    read_chain,
    signed_by,
    split_instance,
    statement,
)

log = logging.getLogger(__name__)

RUN_KEY_FILE = "run.key"
LAB_FILE = "lab.pem"
LAB_KEY_FILE = "lab.key"
REQUEST_FILE = "request.pem"
SIGNED_FOLDER = "signed"

RUN_DAYS = 3650
SIGNED_DAYS = 365
_ONE_KEY = (
    "Whoever has that key could use the new name too, even after a revocation. "
    "Make the request in a new folder."
)


@dataclass(frozen=True)
class Authority:
    """A signing key with its certificate: the run's, or one lab's."""

    run: x509.Certificate
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    folder: Path

    @property
    def lab(self) -> str:
        return "" if self.certificate == self.run else Subject.of(self.certificate.subject).lab

    @classmethod
    def create(cls, folder: Path, days: float = RUN_DAYS) -> Authority:
        """Starts a run. Never replaces a key."""
        _claim(folder)
        key = _new_key(folder / RUN_KEY_FILE)
        unit = f"Swarmfill run {os.urandom(8).hex()}"
        name = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit)])
        until = datetime.now(UTC) + timedelta(days=days)
        run = signing.draft(name, name, key.public_key(), key, until, depth=1).sign(
            key, hashes.SHA256()
        )
        files.write(folder / RUN_FILE, run.public_bytes(signing.PEM))
        return cls(run, run, key, folder)

    @classmethod
    def load(cls, folder: Path) -> Authority:
        is_lab = (folder / LAB_KEY_FILE).exists()
        own, key_file = (LAB_FILE, LAB_KEY_FILE) if is_lab else (RUN_FILE, RUN_KEY_FILE)
        if not (folder / key_file).exists():
            raise CredentialsError(
                f"{folder} is not an authority: it has no {RUN_KEY_FILE} or {LAB_KEY_FILE}."
            )
        authority = cls(
            read_chain(folder / RUN_FILE)[0],
            read_chain(folder / own)[0],
            signing.read_key(folder / key_file),
            folder,
        )
        if authority.certificate.public_key() != authority.key.public_key():
            raise CredentialsError(f"{folder / key_file} is not the key of {own} beside it.")
        return authority

    def issue(self, folder: Path, name: str | Subject, days: float = SIGNED_DAYS) -> Subject:
        """Makes a whole folder, key and all, for a worker, a pool or (`lab/`) a lab."""
        subject = self.adopt(_subject(name))
        self.check_unexpired()
        _claim(folder)
        key = _new_key(folder / _file_names(subject)[1])
        install(folder, self._certify(subject, key.public_key(), days))
        return subject

    def sign(self, request_path: Path, name: str | Subject, days: float = SIGNED_DAYS) -> bytes:
        """Answers a request, if it asks for the name that the signer expects."""
        try:
            request = x509.load_pem_x509_csr(request_path.read_bytes())
        except ValueError:
            raise CredentialsError(f"{request_path} is not a PEM certificate request.") from None
        key = request.public_key()
        if not isinstance(key, ec.EllipticCurvePublicKey) or not request.is_signature_valid:
            raise CredentialsError(f"{request_path} was altered, or its key is not ECDSA.")
        subject, asked = self.adopt(_subject(name)), self.adopt(Subject.of(request.subject))
        if subject != asked:
            hint = " Give the same --pool and --role as it did." * (str(subject) == str(asked))
            raise CredentialsError(
                f"{request_path} asks for {asked.title}, not {subject.title}.{hint}"
            )
        for earlier in self.signed():
            other = Subject.of(earlier.subject)
            if str(other) == str(subject) and other != subject:
                raise CredentialsError(
                    f"This authority has signed for {other.title}, and a renewal cannot make that "
                    f"{subject.title}. Choose another name."
                )
            if earlier.public_key() == key and other != subject:
                raise CredentialsError(f"{request_path} has the key of {other}. {_ONE_KEY}")
        self.check_unexpired()
        return signing.bundle(self._certify(subject, key, days))

    def signed(self) -> list[x509.Certificate]:
        """The certificates that it has signed, as far as its folder has a record of them."""
        found = []
        for path in (self.folder / SIGNED_FOLDER).glob("*.pem"):
            with contextlib.suppress(CredentialsError, OSError):
                found.append(read_chain(path)[0])
        return found

    def revoke(self, name: str) -> Revocation:
        owner, rest = split_instance(name)
        subject = f"{self.adopt(owner)}{rest}"
        signature = self.key.sign(statement(self.run, subject), ALGORITHM)
        signer = self.certificate.public_bytes(signing.PEM).decode() if self.lab else ""
        return Revocation(subject, signature, signer)

    def adopt(self, subject: Subject) -> Subject:
        """The full name. A lab speaks only for its own workers."""
        if not self.lab:
            return subject
        if subject.lab not in ("", self.lab) or not subject.worker:
            raise CredentialsError(
                f"The authority of {self.lab}/ speaks only for its own workers, not for {subject}."
            )
        return replace(subject, lab=self.lab)

    def check_unexpired(self) -> None:
        if (until := self.certificate.not_valid_after_utc) < datetime.now(UTC):
            raise CredentialsError(f"This authority expired on {until:%Y-%m-%d}.")

    def _certify(
        self, subject: Subject, key: ec.EllipticCurvePublicKey, days: float
    ) -> list[x509.Certificate]:
        """The chain up to the run. Nothing outlives its signer, so one date tells the expiry."""
        until = min(datetime.now(UTC) + timedelta(days=days), self.certificate.not_valid_after_utc)
        name, depth = subject.x509_name(), None if subject.worker else 0
        draft = signing.draft(name, self.certificate.subject, key, self.key, until, depth)
        if not subject.worker:
            only_its_own = x509.NameConstraints([x509.DirectoryName(name)], None)
            draft = draft.add_extension(only_its_own, critical=True)
        signers = [self.certificate, self.run] if self.lab else [self.run]
        self._record(certificate := draft.sign(self.key, hashes.SHA256()))
        return [certificate, *signers]

    def _record(self, certificate: x509.Certificate) -> None:
        path = self.folder / SIGNED_FOLDER / f"{certificate.serial_number:x}.pem"
        try:
            path.parent.mkdir(exist_ok=True)
            files.write(path, signing.bundle([certificate]))
        except OSError as error:  # As on a mounted secret, which must still be able to sign.
            log.warning("Cannot record this certificate in %s: %s.", path.parent, error.strerror)


def request(folder: Path, name: str | Subject) -> Path:
    """Writes a request to be signed elsewhere. It makes a key only if the folder has none."""
    subject = _subject(name)
    if not subject.unit and (
        owner := _owner(folder / POOL_FILE) or _owner(folder / CERTIFICATE_FILE)
    ):
        subject = replace(subject, is_pool=owner.is_pool, observes=owner.observes)  # A renewal.
    certificate_path, key_path = (folder / each for each in _file_names(subject))
    if not key_path.exists():
        _claim(folder)
        _new_key(key_path)
    elif (owner := _owner(certificate_path)) and str(subject) not in (str(owner), owner.worker):
        raise CredentialsError(f"{key_path} is the key of {owner}. {_ONE_KEY}")
    draft = x509.CertificateSigningRequestBuilder().subject_name(subject.x509_name())
    signed = draft.sign(signing.read_key(key_path), hashes.SHA256())
    files.write(folder / REQUEST_FILE, signed.public_bytes(signing.PEM))
    return folder / REQUEST_FILE


def install(folder: Path, chain: list[x509.Certificate]) -> Subject:
    """Puts a signed chain beside the key that it was requested for."""
    *own, run = chain
    if not own or not all(map(signed_by, chain, [*chain[1:], run])):
        raise CredentialsError("The file is not an answer from `swarmfill cert sign`.")
    subject = Subject.of(own[0].subject)
    certificate_path, key_path = (folder / name for name in _file_names(subject))
    if not key_path.exists() or signing.read_key(key_path).public_key() != own[0].public_key():
        raise CredentialsError(f"The certificate of {subject} is not for a key in {folder}.")
    if (folder / RUN_FILE).exists() and read_chain(folder / RUN_FILE)[0] != run:
        raise CredentialsError(f"The certificate is of another run than {folder / RUN_FILE}.")
    if (owner := _owner(certificate_path)) and owner != subject:
        raise CredentialsError(
            f"{key_path} is the key of {owner.title}, not of {subject.title}. {_ONE_KEY}"
        )
    if certificate_path.exists() and (until := own[0].not_valid_after_utc) < datetime.now(UTC):
        raise CredentialsError(
            f"This certificate of {subject} expired on {until:%Y-%m-%d}, so the one in {folder} "
            "stays. Have a new one signed."
        )
    files.write(folder / RUN_FILE, signing.bundle([run]))
    files.write(certificate_path, signing.bundle(own))
    return subject


def throwaway_run(folder: Path, names: Iterable[str]) -> dict[str, Path]:
    """A new run in `folder/authority`, and a folder of credentials for each name."""
    authority = Authority.create(folder / "authority")
    folders = {name: folder / "workers" / name for name in names}
    for name, own in folders.items():
        authority.issue(own, name)
    return folders


def _subject(name: str | Subject) -> Subject:
    return Subject.parse(name) if isinstance(name, str) else name


def _file_names(subject: Subject) -> tuple[str, str]:
    if subject.is_pool:
        return POOL_FILE, POOL_KEY_FILE
    return (CERTIFICATE_FILE, KEY_FILE) if subject.worker else (LAB_FILE, LAB_KEY_FILE)


def _owner(certificate_path: Path) -> Subject | None:
    """None if the certificate is missing or damaged, which a renewal must be able to mend."""
    with contextlib.suppress(CredentialsError):
        return Subject.of(read_chain(certificate_path)[0].subject)
    return None


def _claim(folder: Path) -> None:
    for name in (RUN_KEY_FILE, LAB_KEY_FILE, KEY_FILE, POOL_KEY_FILE):
        if (folder / name).exists():
            raise CredentialsError(f"{folder / name} exists already. Choose another folder.")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)


def _new_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key, pem = signing.new_key()
    files.write(path, pem, mode=0o600)
    return key
