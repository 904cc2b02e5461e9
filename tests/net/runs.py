"""A run with two labs, and a client on Python's own TLS that shows whatever it is given."""

import contextlib
import ssl

import pytest

from swarmfill import _native
from swarmfill.errors import CredentialsError
from swarmfill.net.authority import Authority
from swarmfill.net.signatures import Subject


class Run:
    def __init__(self, folder):
        self.folder = folder
        self.root = Authority.create(folder / "run")
        self.oslo, self.lima = self.lab("oslo"), self.lab("lima")

    def lab(self, name):
        self.root.issue(self.folder / name, f"{name}/")
        return Authority.load(self.folder / name)

    def special(self, signer, name, is_pool=False, observes=False, **options):
        signer.issue(self.folder / name, Subject.parse(name, is_pool, observes), **options)
        return self.folder / name

    def worker(self, signer, name, **options):
        signer.issue(self.folder / name, name, **options)
        return self.folder / name


@pytest.fixture
def run(tmp_path):
    return Run(tmp_path)


def accept(server, client_context):
    """The client, as the server identifies it."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, session = client_context.wrap_bio(down, up), _native.Session(server.trust, True)
    for _ in range(2):
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        session.open(up.read())
        down.write(session.output())
    return server.identify(session)


@contextlib.contextmanager
def refusal():
    """The peer's certificate is judged and refused. No other failure of a handshake will do."""
    with pytest.raises((_native.TlsError, CredentialsError)) as raised:
        yield
    assert isinstance(raised.value, CredentialsError) or raised.value.errno


def showing(folder=None):
    """A client that checks nothing, so that only the server's judgement counts."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if folder:
        context.load_cert_chain(folder / "worker.pem", folder / "worker.key")
    return context
