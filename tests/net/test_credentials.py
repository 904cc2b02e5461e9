import shutil
import ssl
import stat
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.x509.oid import NameOID

from swarmfill._native import Session, TlsError
from swarmfill.errors import CredentialsError
from swarmfill.net import authority, signatures, signing
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import EXPIRED, Credentials
from swarmfill.net.revocation import Revocations
from tests.net.runs import Run, accept, refusal, showing
from tests.net.runs import run as run


def test_workers_of_different_labs_know_each_other(run):
    a, b = (Credentials.load(run.worker(*each)) for each in [(run.oslo, "a"), (run.lima, "b")])
    client, server = Session(b.trust, False), Session(a.trust, True)
    for listener, speaker in (client, server), (server, client), (client, server), (server, client):
        listener.open(speaker.output())
    assert (a.identify(server), b.identify(client)) == (b.identity, a.identity)
    assert accept(a, showing(b.folder)) == b.identity
    assert (b.name, b.lab) == ("lima/b", "lima")
    keys = list(run.folder.rglob("*.key"))
    assert [stat.S_IMODE(key.stat().st_mode) for key in keys] == [0o600] * 5


def test_strangers_and_old_protocols_are_refused(run):
    own = run.worker(run.root, "a")
    stranger = authority.throwaway_run(run.folder / "other", ["a"])["a"]
    old = showing(own)
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    for context in (showing(), showing(stranger), old):
        with pytest.raises(TlsError):
            accept(Credentials.load(own), context)


@pytest.mark.parametrize(
    "subject",
    ["O=lima CN=b", "CN=b", "CN=lima/b", "O=oslo O=lima CN=b", "O=OSLO CN=b", "O=oslo CN=../b", ""],
)
def test_a_lab_cannot_sign_for_a_name_outside_its_own(run, subject):
    """Even with a tool that, unlike ours, signs whatever it is asked."""
    folder = run.worker(run.oslo, "forged")
    key = signatures.read_chain(folder / "worker.pem")[0].public_key()
    oids = {"O": NameOID.ORGANIZATION_NAME, "CN": NameOID.COMMON_NAME}
    parts = (part.split("=") for part in subject.split())
    name = x509.Name([x509.NameAttribute(oids[kind], text) for kind, text in parts])
    until = datetime.now(UTC) + timedelta(days=1)
    draft = signing.draft(name, run.oslo.certificate.subject, key, run.oslo.key, until, None)
    chain = [draft.sign(run.oslo.key, hashes.SHA256()), run.oslo.certificate]
    (folder / "worker.pem").write_bytes(signing.bundle(chain))
    with refusal():
        accept(Credentials.load(run.worker(run.root, "a")), showing(folder))


def test_a_request_is_signed_only_for_its_name_and_installed_only_by_its_key(run):
    folder, answer = run.folder / "new", run.folder / "answer.pem"
    request = authority.request(folder, "oslo/new")
    with pytest.raises(CredentialsError, match="only for its own workers"):
        run.lima.sign(request, "new")
    with pytest.raises(CredentialsError, match="asks for oslo/new, not oslo/old"):
        run.oslo.sign(request, "old")
    answer.write_bytes(run.oslo.sign(request, "new", days=5000))
    assert b"PRIVATE" not in request.read_bytes() + answer.read_bytes()
    with pytest.raises(CredentialsError, match="not for a key in"):
        authority.install(run.worker(run.oslo, "other"), signatures.read_chain(answer))
    authority.install(folder, signatures.read_chain(answer))
    lab_ends_at_s = run.oslo.certificate.not_valid_after_utc.timestamp()
    assert Credentials.load(folder).identity.expires_at_s == lab_ends_at_s


def test_no_key_is_ever_replaced(run):
    before = (run.folder / "run/run.key").read_bytes()
    with pytest.raises(CredentialsError, match="exists already"):
        Authority.create(run.folder / "run")
    with pytest.raises(CredentialsError, match="exists already"):
        run.root.issue(run.folder / "oslo", "a")
    assert (run.folder / "run/run.key").read_bytes() == before


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda own, other: (own / "worker.key").unlink(), "no worker.key"),
        (lambda own, other: (own / "worker.key").chmod(0o644), "open to other users"),
        (lambda own, other: shutil.copy(other / "worker.key", own), "is not the key of"),
        (lambda own, other: shutil.copy(other / "run.pem", own), "does not belong to the run"),
        (lambda own, other: (own / "run.pem").write_text("?"), "not a PEM certificate"),
        (lambda own, other: (own / "worker.pem").write_text("?"), "damaged"),
        (lambda own, other: (own / "revoked.json").write_text("["), "not a list of revocations"),
    ],
)
def test_each_fault_has_its_message(run, damage, message):
    own = run.worker(run.oslo, "a")
    damage(own, authority.throwaway_run(run.folder / "other", ["a"])["a"])
    with pytest.raises(CredentialsError, match=message):
        Credentials.load(own)


def test_an_expired_certificate_is_refused_at_both_ends(run):
    old = run.worker(run.oslo, "old", days=-1)
    with pytest.raises(CredentialsError, match="has expired"):
        Credentials.load(old)
    with pytest.raises(TlsError, match="expired") as raised:
        accept(Credentials.load(run.worker(run.oslo, "a")), showing(old))
    assert raised.value.errno == EXPIRED


def test_only_the_run_or_a_workers_own_lab_can_revoke_it(run):
    for entry in (run.root.revoke("oslo/"), run.root.revoke("oslo/a"), run.oslo.revoke("a")):
        signatures.verify_revocation(run.root.run, entry.name, entry.signature, entry.signer)
    # This signs as lima with no regard for whose name it is.
    lima_unchecked = Authority(run.root.run, run.root.run, run.lima.key, run.lima.folder)
    lima_pem, replace = run.lima.revoke("b").signer, msgspec.structs.replace
    for entry in [
        *(replace(lima_unchecked.revoke(n), signer=lima_pem) for n in ("oslo/a", "a", "lima/")),
        lima_unchecked.revoke("oslo/a"),
        replace(run.root.revoke("oslo/a"), name="oslo/b"),
        replace(run.root.revoke("oslo/a"), signer="?"),
        Run(run.folder / "other").oslo.revoke("a"),
    ]:
        with pytest.raises(CredentialsError, match="not signed by this run"):
            signatures.verify_revocation(run.root.run, entry.name, entry.signature, entry.signer)


def test_a_revocation_saved_by_another_process_takes_effect(run):
    own = Credentials.load(run.worker(run.root, "a"))
    saved = Revocations(own.run_path)
    saved.add([run.root.revoke("oslo/"), run.root.revoke("lima")])
    saved.save()
    with pytest.raises(CredentialsError, match="oslo/b has been revoked"):
        accept(own, showing(run.worker(run.oslo, "b")))
    assert accept(own, showing(run.worker(run.lima, "c"))).name == "lima/c"
