"""A run with its own authority, whose workers have real sidecars."""

import asyncio

import pytest
from click.testing import CliRunner

import swarmfill
from swarmfill.cli import main as command
from swarmfill.net import authority, revocation, signatures
from swarmfill.net.authority import Authority, throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking, wire


class Run:
    def __init__(self, folder):
        self.keys = throwaway_run(folder, ["a", "b", "c", "thief", "operator", "timer"])
        self.authority = Authority.load(folder / "authority")
        self.file = folder / "step.safetensors"

    def config(self, name, *others):
        neighbors = [getattr(each, "address", each) for each in others]
        return swarmfill.Config(
            credentials=self.keys[name], listen="127.0.0.1:0", neighbors=neighbors
        )

    def found(self, name, restore=False):
        step = swarmfill.restore({}, self.file) if restore else 0
        return swarmfill.found({}, id, self.config(name), step=step)

    def ask(self, worker, request, kind):
        operator = Credentials.load(self.keys["operator"])
        return asyncio.run(wire.ask(worker.address, operator, request, kind))

    def waits(self, address):
        operator = Credentials.load(self.keys["operator"])
        return isinstance(asyncio.run(looking.ask(address, operator, wire.AskEmpty())), wire.Empty)

    def revoke(self, name, worker):
        self.ask(worker, wire.Share(b"", (self.authority.revoke(name),), spread=True), wire.Shared)

    def revoke_as_operator(self, name, *workers):
        words = ["revoke", *name.split(), *(each.address for each in workers)]
        words += [f"--authority={self.file.parent}/authority"]
        return CliRunner().invoke(command, [*words, f"--credentials={self.keys['operator']}"])

    def renew(self, name):
        folder, answer = self.keys[name], self.file.with_name("answer.pem")
        answer.write_bytes(self.authority.sign(authority.request(folder, name), name))
        authority.install(folder, signatures.read_chain(answer))

    def revoked_at(self, worker):
        return self.ask(worker, wire.AskStatus(), wire.Status).revoked

    def assert_thief_is_refused(self, worker):
        with pytest.raises(swarmfill.CredentialsError, match="thief has been revoked"):
            swarmfill.join({}, id, self.config("thief", worker))


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(revocation, "restored", set())
    return Run(tmp_path)
