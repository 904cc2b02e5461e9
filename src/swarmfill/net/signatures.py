"""Reads certificates, and checks who has signed a certificate or a revocation."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from swarmfill.errors import CredentialsError
from swarmfill.net.name_rules import (
    INSTANCE_ID,
    INSTANCE_MARK,
    LAB_NAME,
    OBSERVER,
    OBSERVER_POOL,
    POOL,
    WORKER_NAME,
)

ALGORITHM = ec.ECDSA(hashes.SHA256())
_FIELDS = NameOID.ORGANIZATION_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.COMMON_NAME


@dataclass(frozen=True)
class Subject:
    """A worker or a pool, a lab (no worker), or a worker or a pool of a lab."""

    lab: str = ""
    worker: str = ""
    is_pool: bool = False
    observes: bool = False

    def __post_init__(self) -> None:
        if self.lab and not LAB_NAME.fullmatch(self.lab):
            raise CredentialsError(
                f"{self.lab!r} cannot name a lab. Use up to 32 of a-z, 0-9 and '-'."
            )
        if self.unit and self.lab and not self.worker:
            raise CredentialsError(
                f"{self} is a lab's authority, which has no role and is no pool."
            )
        if self.is_pool and not LAB_NAME.fullmatch(self.worker):
            raise CredentialsError(
                f"{self.worker!r} cannot name a pool. Use up to 32 of a-z, 0-9 and '-'."
            )
        if (self.worker or not self.lab) and not WORKER_NAME.fullmatch(self.worker):
            raise CredentialsError(
                f"{self.worker!r} cannot name a worker. Use up to 64 of A-Z, a-z, 0-9 and '_.@:-'."
            )

    @classmethod
    def parse(cls, name: str, is_pool: bool = False, observes: bool = False) -> Subject:
        lab, _, worker = name.rpartition("/")
        return cls(lab, worker, is_pool, observes)

    @classmethod
    def of(cls, name: x509.Name) -> Subject:
        fields = {attribute.oid: str(attribute.value) for attribute in name}
        lab, unit, worker = (fields.get(each, "") for each in _FIELDS)
        return cls(lab, worker, unit in (POOL, OBSERVER_POOL), unit in (OBSERVER, OBSERVER_POOL))

    @property
    def unit(self) -> str:
        return ("", POOL, OBSERVER, OBSERVER_POOL)[self.is_pool + 2 * self.observes]

    @property
    def title(self) -> str:
        return f"the {self.unit} {self}" if self.unit else str(self)

    def __str__(self) -> str:
        return f"{self.lab}/{self.worker}" if self.lab else self.worker

    def x509_name(self) -> x509.Name:
        fields = zip(_FIELDS, (self.lab, self.unit, self.worker), strict=True)
        return x509.Name([x509.NameAttribute(oid, text) for oid, text in fields if text])


def split_instance(name: str) -> tuple[Subject, str]:
    """For a name that may be an instance's: its pool, and the rest of the name."""
    owner, mark, instance_id = name.partition(INSTANCE_MARK)
    if mark and not INSTANCE_ID.fullmatch(instance_id):
        raise CredentialsError(
            f"{name[:100]!r} cannot name an instance, whose id is 16 of 0-9 and a-f. "
            "`swarmfill status` shows the whole name."
        )
    return Subject.parse(owner, is_pool=bool(mark)), mark + instance_id


def verify_revocation(run: x509.Certificate, name: str, signature: bytes, lab_pem: str) -> None:
    """Raises unless the run's authority signed it, or the worker's own lab did.

    A pool's subject has a worker's name, so it cannot pass for its lab.
    """
    try:
        signer = x509.load_pem_x509_certificate(lab_pem.encode()) if lab_pem else run
        if lab_pem:
            lab, target = Subject.of(signer.subject), split_instance(name)[0]
            if not (target.worker and lab == Subject(target.lab) and signed_by(signer, run)):
                raise InvalidSignature
        key = signer.public_key()
        if not isinstance(key, ec.EllipticCurvePublicKey):
            raise InvalidSignature
        key.verify(signature, statement(run, name), ALGORITHM)
    except (InvalidSignature, ValueError, CredentialsError):
        raise CredentialsError(
            f"The revocation of {name[:100]!r} is not signed by this run or by its own lab."
        ) from None


def read_chain(path: Path, pem: bytes | None = None) -> list[x509.Certificate]:
    """`pem` is what the file held when it was read earlier."""
    try:
        return x509.load_pem_x509_certificates(pem or path.read_bytes())
    except ValueError:
        raise CredentialsError(f"{path} is not a PEM certificate.") from None
    except FileNotFoundError:
        raise CredentialsError(f"There is no {path}: see `swarmfill cert --help`.") from None


def fingerprint(run: x509.Certificate) -> str:
    return run.fingerprint(hashes.SHA256()).hex()[:32]


def signed_by(certificate: x509.Certificate, signer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(signer)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def statement(run: x509.Certificate, name: str) -> bytes:
    return f"swarmfill revocation 1\n{fingerprint(run)}\n{name}".encode()
