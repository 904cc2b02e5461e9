"""Every kind of listener judges certificates alike, from its first moment.

A holder listens as a standby does, and the torchft transport as a server.
"""

import asyncio
import contextlib
import shutil
import subprocess
import sys

import msgspec
import pytest

from swarmfill.errors import SwarmfillError
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.ops import wire
from swarmfill.transfer.wire import Ping
from tests.cli.site import eventually
from tests.ops.runs import run as run
from tests.ports import free_address

START = """
import sys, time, swarmfill
from swarmfill.start import notes
keys, own, other, folder = sys.argv[1:]
config = swarmfill.Config(credentials=keys, listen=own, neighbors=[other], handover_folder=folder)
"""
KINDS = {
    "founder": "worker = swarmfill.found({}, id, swarmfill.Config(credentials=keys, listen=own))",
    "joiner": "worker = swarmfill.join({}, id, config)",
    "standby": "worker = swarmfill.standby({}, id, config)",
    "server": "from swarmfill.transfer import Server; server = Server(keys, own)",
    "waiter": "swarmfill.should_restore(config, folder + '/checkpoint.safetensors')",
    "candidate": """
(own_folder := notes.folder_of(config, "b")).mkdir()
notes.begin(own_folder, notes.Note("", "ab" * 16, 3, "b", (other,), 5, 1.0, "mean", True))
swarmfill.join({}, id, config)
""",
}
LEARNERS = "joiner", "standby"
"""They have no stored list, and need none until they know of a run."""


@contextlib.contextmanager
def listening(run, kind, member):
    address, other = free_address(), member.address if kind in LEARNERS else free_address()
    program = f"{START}{KINDS[kind]}\ntime.sleep(600)"
    arguments = run.keys["b"], address, other, run.file.parent
    with subprocess.Popen([sys.executable, "-c", program, *arguments]) as process:
        try:
            yield address
        finally:
            process.kill()


def greet(address, kind, folder):
    """The certificate of a listener that answers, and that has a run if it needs one."""

    async def main():
        is_server = kind == "server"
        service = Service.TRANSFER if is_server else Service.STATUS
        with contextlib.closing(await connect(address, service, Credentials.read(folder))) as link:
            link.send(Ping() if is_server else wire.AskEmpty())
            answer, _ = await link.receive(msgspec.msgpack.Decoder())
            return link.peer if kind not in LEARNERS or answer["group"]["run"] else None

    with contextlib.suppress(OSError, SwarmfillError):
        return asyncio.run(main())


@pytest.mark.parametrize("kind", KINDS)
def test_no_listener_answers_a_revoked_an_expired_or_a_foreign_certificate(run, tmp_path, kind):
    run.authority.issue(expired := tmp_path / "expired", "expired", days=-1)
    Authority.create(tmp_path / "other").issue(foreign := tmp_path / "foreign", "c")
    shutil.copy(run.keys["a"] / "run.pem", foreign)  # So the listener is the one that refuses.
    if kind not in LEARNERS:
        Credentials.load(run.keys["b"]).revocations.adopt([run.authority.revoke("thief")])

    def only_the_operator_is_answered():
        is_up = greet(address, kind, run.keys["operator"])
        assert not any(greet(address, kind, each) for each in (run.keys["thief"], expired, foreign))
        return is_up

    with run.found("a") as a:
        run.revoke("thief", a)
        with listening(run, kind, a) as address:
            eventually(only_the_operator_is_answered)


@pytest.mark.parametrize("kind", KINDS)
def test_every_listener_takes_up_a_renewal_and_a_revocation(run, kind):
    with run.found("a") as a, listening(run, kind, a) as address:
        first = eventually(lambda: greet(address, kind, run.keys["thief"]))
        run.renew("b")
        (renewed := Credentials.load(run.keys["b"])).revocations.adopt(
            [run.authority.revoke("thief")]
        )
        assert renewed.identity != first
        eventually(lambda: greet(address, kind, run.keys["operator"]) == renewed.identity)
        eventually(lambda: not greet(address, kind, run.keys["thief"]))
