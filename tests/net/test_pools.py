"""One secret from which many workers make their own names and keys."""

import asyncio
import re
import shutil
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.x509.oid import NameOID

from swarmfill.errors import CredentialsError
from swarmfill.net import authority, signatures, signing
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Role
from swarmfill.net.signatures import Subject
from swarmfill.ops import trust, wire
from tests.net.runs import accept, refusal, showing
from tests.net.runs import run as run

ID = "0123456789abcdef"
OIDS = {
    "O": NameOID.ORGANIZATION_NAME,
    "OU": NameOID.ORGANIZATIONAL_UNIT_NAME,
    "CN": NameOID.COMMON_NAME,
}


def instance_of(pool):
    return Credentials.read(pool, is_own=True)


def shown(run, chain, key):
    (folder := run.folder / "shown").mkdir(exist_ok=True)
    (folder / "worker.pem").write_bytes(chain)
    (folder / "worker.key").write_bytes(key)
    return showing(folder)


def shown_by(run, credentials):
    return shown(run, credentials.instance.chain, credentials.instance.key)


def forged(run, chain_pem, key_pem, subject, is_proxy):
    """Signs whatever it is asked, with the key of the chain's first certificate."""
    chain = x509.load_pem_x509_certificates(chain_pem)
    signer = signing.serialization.load_pem_private_key(key_pem, None)
    parts = (each.split("=") for each in subject.split(","))
    name = x509.Name([x509.NameAttribute(OIDS[kind], text) for kind, text in parts])
    key, pem = signing.new_key()
    until = datetime.now(UTC) + timedelta(days=9999)
    draft = signing.draft(name, chain[0].subject, key.public_key(), signer, until, None)
    draft = draft.add_extension(signing._PROXY, critical=True) if is_proxy else draft
    return shown(run, signing.bundle([draft.sign(signer, hashes.SHA256()), *chain]), pem)


def secret(folder, stem="pool"):
    return (folder / f"{stem}.pem").read_bytes(), (folder / f"{stem}.key").read_bytes()


@pytest.mark.parametrize(("signer", "prefix"), [("root", ""), ("oslo", "oslo/")])
def test_each_instance_has_its_own_name_and_key_and_writes_nothing(run, signer, prefix):
    pool = run.special(getattr(run, signer), "spot", is_pool=True)
    server, before = Credentials.load(run.worker(run.lima, "a")), {*run.folder.rglob("*")}
    prepared, one, other = Credentials.load(pool), instance_of(pool), instance_of(pool)
    assert prepared.name == one.name != other.name and one.instance.key != other.instance.key
    assert {*run.folder.rglob("*")} == before
    assert re.fullmatch(rf"{prefix}spot\+[0-9a-f]{{16}}", one.name) and one.role is Role.INSTANCE
    assert accept(server, shown_by(run, one)) == one.identity
    assert "PRIVATE" not in repr(one.instance)


@pytest.mark.parametrize("is_proxy", [False, True])
@pytest.mark.parametrize(
    "subject",
    [
        "O=oslo,CN=a",
        "O=oslo,OU=pool,CN=spot",
        f"O=oslo,OU=pool,CN=other,CN={ID}",
        f"O=oslo,OU=pool,CN=SPOT,CN={ID}",
        f"O=oslo,OU=pool,CN=spot ,CN={ID}",
        f"O=lima,OU=pool,CN=spot,CN={ID}",
        f"OU=pool,CN=spot,CN={ID}",
        "O=oslo,OU=pool,CN=spot,CN=a",
        f"O=oslo,OU=pool,CN=spot,CN={ID},CN={ID}",
    ],
)
def test_a_pool_speaks_for_no_other_name(run, subject, is_proxy):
    pool = secret(run.special(run.oslo, "spot", is_pool=True))
    server = Credentials.load(run.worker(run.root, "b"))
    own = accept(server, forged(run, *pool, f"O=oslo,OU=pool,CN=spot,CN={ID}", True))
    assert own.name == f"oslo/spot+{ID}"
    assert own.expires_at_s == Credentials.load(run.folder / "spot").identity.expires_at_s
    with refusal():
        accept(server, forged(run, *pool, subject, is_proxy))


def test_only_a_pool_can_make_instances_and_it_is_none_itself(run):
    pool = run.special(run.oslo, "spot", is_pool=True)
    observer = secret(run.special(run.oslo, "eye", observes=True), "worker")
    observers = secret(run.special(run.oslo, "eyes", True, True))
    worker, instance = secret(run.worker(run.oslo, "a"), "worker"), instance_of(pool).instance
    server, sibling = Credentials.load(run.worker(run.root, "b")), "O=oslo,OU=pool,CN=spot,CN=" + ID
    for context in [
        shown(run, *secret(pool)),
        forged(run, *secret(pool), sibling, False),
        forged(run, *worker, f"O=oslo,CN=a,CN={ID}", True),
        forged(run, *worker, f"O=oslo,OU=pool,CN=a,CN={ID}", True),
        forged(run, *observer, "O=oslo,CN=eye", True),
        forged(run, *observers, f"O=oslo,OU=pool,CN=eyes,CN={ID}", True),
        forged(run, instance.chain, instance.key, sibling, True),
    ]:
        with refusal():
            accept(server, context)
    assert instance_of(run.folder / "eyes").role is Role.OBSERVER


def test_a_pool_cannot_sign_a_revocation(run):
    pool = run.special(run.oslo, "spot", is_pool=True)
    key = signing.read_key(pool / "pool.key")
    unchecked = Authority(run.root.run, run.root.run, key, pool)
    for name in "oslo/a", "oslo/spot", f"oslo/spot+{ID}", "oslo/":
        entry = msgspec.structs.replace(unchecked.revoke(name), signer=secret(pool)[0].decode())
        with pytest.raises(CredentialsError, match="not signed by this run"):
            signatures.verify_revocation(run.root.run, entry.name, entry.signature, entry.signer)


def test_revoking_an_instance_spares_its_siblings_and_revoking_the_pool_does_not(run):
    pool, server = run.special(run.oslo, "spot", is_pool=True), run.worker(run.root, "a")
    one, other, server = instance_of(pool), instance_of(pool), Credentials.load(server)
    namesake = instance_of(run.special(run.oslo, "spot2", is_pool=True))
    assert server.revocations.learn([run.oslo.revoke(one.name)])
    with pytest.raises(CredentialsError, match="A new start is a new instance"):
        accept(server, shown_by(run, one))
    assert accept(server, shown_by(run, other))
    assert server.revocations.learn([run.oslo.revoke("spot")])
    with pytest.raises(CredentialsError, match=r"The pool of oslo/spot\+\w+ has been revoked"):
        accept(server, shown_by(run, instance_of(pool)))
    assert accept(server, shown_by(run, namesake))
    with pytest.raises(CredentialsError, match="only for its own workers"):
        run.lima.revoke(other.name)


@pytest.mark.parametrize("keeps_key", [True, False])
def test_a_running_instance_keeps_its_name_when_the_pool_is_renewed(run, keeps_key):
    pool, server = run.special(run.oslo, "spot", is_pool=True, days=1), run.worker(run.root, "a")
    first = (trainer := instance_of(pool)).identity
    sidecar = Credentials.read(pool, trainer.instance)
    if keeps_key:
        answer = run.oslo.sign(authority.request(pool, "oslo/spot"), Subject("", "spot", True))
        authority.install(pool, x509.load_pem_x509_certificates(answer))
    else:
        run.oslo.issue(run.folder / "new", Subject("", "spot", True))
        shutil.copytree(run.folder / "new", pool, dirs_exist_ok=True)
    for each in trainer, sidecar:
        each.renew()
        seen = accept(Credentials.load(server), shown_by(run, each))
        assert seen.name == first.name and seen.expires_at_s > first.expires_at_s + 86400


def test_a_renewal_cannot_change_the_kind(run):
    request = authority.request(run.special(run.oslo, "eye", observes=True), "eye")
    with pytest.raises(CredentialsError, match=r"asks for the observer oslo/eye.*same --pool"):
        run.oslo.sign(request, "eye")
    with pytest.raises(CredentialsError, match="has signed for the observer oslo/eye"):
        run.oslo.sign(authority.request(run.folder / "elsewhere", "eye"), "eye")


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda own, other: (own / "pool.key").unlink(), "no pool.key"),
        (lambda own, other: (own / "pool.key").chmod(0o644), "open to other users"),
        (lambda own, other: shutil.copy(other / "pool.key", own), "is not the key of"),
        (lambda own, other: (own / "pool.pem").write_text("?"), "not a PEM certificate"),
        (lambda own, other: shutil.copytree(other, own, dirs_exist_ok=True), "pem has expired"),
    ],
)
def test_each_fault_of_a_pool_has_its_message(run, damage, message):
    own = run.special(run.oslo, "spot", is_pool=True)
    damage(own, run.special(run.oslo, "old", is_pool=True, days=-1))
    with pytest.raises(CredentialsError, match=message):
        Credentials.load(own)


def test_a_sidecar_shows_its_instance_without_importing_cryptography(run):
    pool = run.special(run.oslo, "spot", is_pool=True)
    program = """if True:
        import sys, msgspec
        from swarmfill.net.credentials import Credentials, Instance
        instance = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Instance)
        (credentials := Credentials.read(sys.argv[1], instance)).refresh()
        print(credentials.name, "cryptography" in sys.modules)
    """
    given = msgspec.msgpack.encode((own := instance_of(pool)).instance)
    said = subprocess.check_output([sys.executable, "-c", program, pool], input=given)
    assert said.decode().split() == [own.name, "False"]


def test_a_member_forgets_the_instances_that_once_compared_revocations(run, monkeypatch):
    credentials, now = Credentials.load(run.worker(run.root, "a")), [0.0]
    monkeypatch.setattr(trust, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    revoker = trust.Revoker(credentials, tuple)

    async def come_and_go():
        for number in range(2000):
            now[0] += 40
            share = wire.Share(credentials.revocations.digest, address=f"host{number}:1")
            shared = await revoker.answer(share, f"spot+{number:016x}")
            assert f"spot+{number:016x}" in shared.holders and len(shared.holders) < 20

    asyncio.run(come_and_go())
