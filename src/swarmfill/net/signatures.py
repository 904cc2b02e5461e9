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
from swarmfill.net.name_rules import LAB_NAME, WORKER_NAME

ALGORITHM = ec.ECDSA(hashes.SHA256())


@dataclass(frozen=True)
class Subject:
    """A worker, a lab (no worker), or a worker of a lab."""

    lab: str = ""
    worker: str = ""

    def __post_init__(self) -> None:
        if self.lab and not LAB_NAME.fullmatch(self.lab):
            raise CredentialsError(
                f"{self.lab!r} cannot name a lab. Use up to 32 of a-z, 0-9 and '-'."
            )
        if (self.worker or not self.lab) and not WORKER_NAME.fullmatch(self.worker):
            raise CredentialsError(
                f"{self.worker!r} cannot name a worker. Use up to 64 of A-Z, a-z, 0-9 and '_.@:-'."
            )

    @classmethod
    def parse(cls, name: str) -> Subject:
        lab, _, worker = name.rpartition("/")
        return cls(lab, worker)

    @classmethod
    def of(cls, name: x509.Name) -> Subject:
        fields = {attribute.oid: str(attribute.value) for attribute in name}
        return cls(fields.get(NameOID.ORGANIZATION_NAME, ""), fields.get(NameOID.COMMON_NAME, ""))

    def __str__(self) -> str:
        return f"{self.lab}/{self.worker}" if self.lab else self.worker

    def x509_name(self) -> x509.Name:
        fields = {NameOID.ORGANIZATION_NAME: self.lab, NameOID.COMMON_NAME: self.worker}
        return x509.Name([x509.NameAttribute(oid, text) for oid, text in fields.items() if text])


def verify_revocation(run: x509.Certificate, name: str, signature: bytes, lab_pem: str) -> None:
    """Raises unless the run's authority signed it, or the worker's own lab did."""
    try:
        signer = x509.load_pem_x509_certificate(lab_pem.encode()) if lab_pem else run
        if lab_pem:
            lab, target = Subject.of(signer.subject), Subject.parse(name)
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
