"""Makes keys and certificates, for an authority or for an instance of a pool."""

from __future__ import annotations

from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from swarmfill.errors import CredentialsError
from swarmfill.net.files import require_private
from swarmfill.net.signatures import Subject, read_chain

PEM = serialization.Encoding.PEM
_CLOCK_SKEW = timedelta(days=1)
_PROXY = x509.UnrecognizedExtension(
    x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14"),
    bytes.fromhex("300f 020100 300a 0608 2b06010505071501"),
)
"""RFC 3820's ProxyCertInfo: no further proxy below this one, and the policy `inheritAll`."""


def new_key() -> tuple[ec.EllipticCurvePrivateKey, bytes]:
    key = ec.generate_private_key(ec.SECP256R1())
    unencrypted = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    return key, key.private_bytes(PEM, *unencrypted)


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    require_private(path)
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise CredentialsError(f"{path} is not an unencrypted ECDSA key in PEM.")
    return key


def draft(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePublicKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    until: datetime,
    depth: int | None,
    since: datetime | None = None,
) -> x509.CertificateBuilder:
    """`depth` is how many authorities may stand below this one, and None for a worker."""
    since = since or min(datetime.now(UTC), until) - _CLOCK_SKEW
    signer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder(issuer, subject, key, x509.random_serial_number(), since, until)
        .add_extension(x509.BasicConstraints(depth is not None, depth), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
        .add_extension(signer_id, critical=False)
    )


def bundle(chain: list[x509.Certificate]) -> bytes:
    return b"".join(certificate.public_bytes(PEM) for certificate in chain)


def delegate(pool_path: Path, key_path: Path, pool_pem: bytes, id: str) -> tuple[bytes, bytes]:
    """The chain and the key of a new instance.

    Its certificate is a proxy (RFC 3820). So its signer need be no authority, and its subject must
    be the signer's with one name added. It has the pool's dates, whatever the clock says here.
    """
    chain, pool_key = read_chain(pool_path, pool_pem), read_key(key_path)
    pool = chain[0]
    if not Subject.of(pool.subject).is_pool:
        raise CredentialsError(f"{pool_path} is not a pool's. See `swarmfill cert issue --help`.")
    if pool.public_key() != pool_key.public_key():
        raise CredentialsError(f"{key_path} is not the key of {pool_path.name} beside it.")
    key, key_pem = new_key()
    name = x509.Name([*pool.subject, x509.NameAttribute(NameOID.COMMON_NAME, id)])
    since, until = pool.not_valid_before_utc, pool.not_valid_after_utc
    proxy = draft(name, pool.subject, key.public_key(), pool_key, until, None, since)
    signed = proxy.add_extension(_PROXY, critical=True).sign(pool_key, hashes.SHA256())
    return bundle([signed, *chain]), key_pem
