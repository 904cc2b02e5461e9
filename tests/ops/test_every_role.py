"""Every command, and every message of every service, from each kind of certificate.

They go to a real run, and then to a holder that waits after its handover. The commands and the
messages are found in the code, so a new one is tried too. The rights are written from the manual.
"""

import asyncio
import contextlib
import importlib
import pkgutil
import shutil
import socket

import click
import msgspec
import pytest
import uvloop
from msgspec import inspect as types

import swarmfill.group
import swarmfill.ops
import swarmfill.start
import swarmfill.transfer
from swarmfill import cli
from swarmfill.group import messages
from swarmfill.group.io import connection, early, links, pinging
from swarmfill.net import instances
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.net.signatures import Subject
from swarmfill.ops import wire
from swarmfill.transfer import wire as transfer
from swarmfill.transfer.serve import shared
from tests.cli.handovers import PROGRAM
from tests.cli.site import eventually
from tests.net.samples import Samples, kinds_in
from tests.ports import free_address

DECODERS = {
    Service.GROUP: (links._FIRST, connection._MAIN, early._EARLY),
    Service.TRANSFER: (transfer.REQUESTS, transfer.ANSWERS),
    Service.STATUS: (wire.REQUESTS, msgspec.msgpack.Decoder(wire._ANSWERS.type | wire.Piece)),
}
"""Of each service, the last reads the answers."""
BY_SECRET = Service.BULK, Service.CALL_BACK
"""They take no certificate, but a key or a token that has come over one of the others."""

OBSERVERS_MAY = {
    Service.GROUP: "Hello Early Pulse Ping Pong Assembled Missing Heartbeat Fetch Warm CallBack "
    "Inquire -Inquire.asker -Inquire.extra",
    Service.TRANSFER: "Warm Open Close Describe Order Queue Reserve Stay Watch Ping -Open.address",
    Service.STATUS: "AskStatus AskReports AskEmpty Share -AskReports.deposit -AskReports.saved_run "
    "-AskEmpty.backs -AskEmpty.ballot -AskEmpty.claims -AskEmpty.founds -AskEmpty.offers "
    "-Share.spread",
}
ORDERS = {"HandOver", "Reserve", "Recover", "Move", "Share.spread"}
OBSERVERS, INSTANCES, WORKERS = ("eye", "eyes"), ("spot", "copy"), ("worker", "operator")
SHUT_OUT = {
    "secret": "is a pool's own",
    "thief": "has been revoked",
    "stolen": "has been revoked",
    "expired": "expired",
    "lapsed": "expired",
}
"""A pool's secret shown as it is, a revoked worker and pool, and an expired worker and pool."""

COMMANDS = {
    "status": ["a"],
    "pull": ["file.safetensors", "a"],
    "doctor": ["a", "--sample-size=100kB"],
    "wait": ["a"],
    "hold": ["a"],
    "recover": ["a", "--yes"],
    "revoke": ["oslo/thief", "a", "--authority=oslo", "--yes"],
    "take-over": ["--yes"],
    "handover": ["a", "--yes", "--founder=nobody"],
}
"""Those that take a run's certificate. None would change this run, even if it were obeyed."""
ANY = msgspec.msgpack.Decoder()


@pytest.fixture
def fleet(site):
    """A founder and two more trainers from one pool, and a holder."""
    site.issue("oslo/p", "oslo/worker", "oslo/thief")
    oslo = Authority.load(site.folder / "oslo")
    for name in "spot", "stolen", "lapsed", "eye", "eyes", "expired":
        subject = Subject.parse(name, name not in ("eye", "expired"), name in OBSERVERS)
        oslo.issue(site.folder / name, subject, -1 if name in ("lapsed", "expired") else 9)
    for name in "a", "b", "c", "copy", "secret":
        shutil.copytree(site.folder / "spot", site.folder / name)
    for ending in "pem", "key":
        (site.folder / f"secret/pool.{ending}").rename(site.folder / f"secret/worker.{ending}")
    (site.folder / "a/found").touch(), (site.folder / "p/spare").touch()
    site.program, site.addresses = ["-c", PROGRAM], {name: free_address() for name in "abcp"}
    for name in "abcp":
        start(site, name)
    site.logged("a", "trains with 3")
    eventually(lambda: "oslo/p" in site.members("a"))
    for name in "thief", "stolen":
        assert not site.run("revoke", name, "a", "--authority=oslo", "--absent", "-y").exit_code
    return site


def start(site, name):
    own = {"stable": "true", "handover_folder": "kept"} if name == "p" else {}
    site.launch(name, neighbors=site.addresses["a"], listen=site.addresses[name], **own)


def standing(site):
    status = site.status("a")
    group = status["group"]
    names = {each["name"] for each in group["members"]}
    return group["run"], group["handover"], names, group["departures"], status["revoked"]


def require_unharmed(site, before):
    step = site.status("a")["group"]["step"]
    eventually(lambda: site.status("a")["group"]["step"] > step + 3)
    assert standing(site) == before
    require_no_traceback(site, *"abcp")


def require_no_traceback(site, *names):
    for name in names:
        assert "Traceback" not in (log := (site.folder / name / "log").read_text()), log[-4000:]


def credentials_of(site, role, copied):
    """Whoever has a pool's secret can sign for the name of the running instance `copied`."""
    folder = site.folder / role
    if role == "copy":
        return Credentials.read(folder, instances.make(folder, copied.partition("+")[2]))
    credentials = Credentials.read(folder)
    credentials.role = None  # So it sends whatever it likes, and does not judge itself.
    return credentials


def every_message(service, samples):
    """Each with its kind, and the field that it sets beyond the plainest."""
    kinds = {x.cls: x for decoder in DECODERS[service] for x in kinds_in(decoder)}
    for kind in kinds.values():
        if kind.cls is messages.Envelope:
            _, envelope = next(samples.of(kind))
            for body in types.type_info(messages.Body).types:
                for field, each in samples.of(body):
                    yield body.cls, field, msgspec.structs.replace(envelope, body=each)
        else:
            yield from ((kind.cls, field, each) for field, each in samples.of(kind))


def is_forbidden(role, service, kind, field):
    if role in OBSERVERS:
        rights = OBSERVERS_MAY[service].split()
        return kind not in rights or f"-{kind}.{field}" in rights
    return (
        role in INSTANCES and service is Service.STATUS and bool({kind, f"{kind}.{field}"} & ORDERS)
    )


async def outcome(address, service, credentials, message, hello, probes):
    """Empty if the link went on, which a ping `probes`. Otherwise it is what ended the link."""
    before, after, last = [], [], ""
    if service is Service.GROUP:
        before = [] if isinstance(message, links._First) else [hello]
        after, last = [*[hello] * isinstance(message, early.Early), pinging.Ping()], "Pong"
    elif service is Service.TRANSFER:
        before = [transfer.Open(1, b"", None, None, salvage=True)]
        after, last = [transfer.Ping()], "Ping"
    try:
        with contextlib.closing(await connect(address, service, credentials)) as link:
            for each in (*before, message, *after * probes):
                link.send(each)
            while True:
                answer, _ = await asyncio.wait_for(link.receive(ANY), 60)
                if last in ("", answer[0] if isinstance(answer, list) else answer["type"]):
                    return ""
    except ConnectionError as error:
        return str(error)


async def send_each(address, service, role, credentials, samples):
    _, hello = next(samples.of(types.type_info(links.Hello)))
    requests = {each.cls for decoder in DECODERS[service][:-1] for each in kinds_in(decoder)}
    for kind, field, message in every_message(service, samples):
        is_closed = is_forbidden(role, service, kind.__name__, field)
        said = await outcome(address, service, credentials, message, hello, not is_closed)
        case = f"{role} sent {kind.__name__}.{field}: {said}"
        if type(message) not in requests or SHUT_OUT.get(role) == "expired":
            assert said, case  # A reset may overtake TLS's alert. The commands name the cause.
        elif role in SHUT_OUT:
            assert SHUT_OUT[role] in said, case
        else:
            assert ("is an observer" in said or "is an instance" in said) == is_closed, case


def send_everything(site, target, roles, services, run, copied):
    """Those who may train are trusted not to lie, so they speak of another run."""
    own_address = free_address()

    async def main():
        for role in roles:
            named = bytes(len(run)) if role in (*INSTANCES, *WORKERS) else run
            known = {("run", types.BytesType): named, ("former", types.BytesType): named}
            known |= {(name, types.StrType): named.hex() for name in ("run", "saved_run")}
            sender = role, credentials_of(site, role, copied), Samples(own_address, known)
            await asyncio.gather(*(send_each(site.addresses[target], x, *sender) for x in services))

    uvloop.run(main())


def test_no_service_message_or_command_is_left_out():
    """`shared` speaks only within one worker."""
    assert {*DECODERS, *BY_SECRET} == {*Service}
    tried = {x.cls for each in DECODERS.values() for decoder in each for x in kinds_in(decoder)}
    for package in swarmfill.group, swarmfill.ops, swarmfill.start, swarmfill.transfer:
        for found in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            for name, each in vars(importlib.import_module(found.name)).items():
                if isinstance(each, msgspec.msgpack.Decoder) and each is not shared._DECODER:
                    assert {x.cls for x in kinds_in(each)} <= tried, f"{found.name}.{name}"
    commands = (cli.main.get_command(click.Context(cli.main), name) for name in cli.COMMANDS)
    taking = {x.name for x in commands if any("--config" in each.opts for each in x.params)}
    assert taking - {"tune"} == {*COMMANDS}


def test_every_message_from_every_role(fleet):
    before, copied = standing(fleet), fleet.status("b")["name"]
    run, roles = bytes.fromhex(before[0]), (*OBSERVERS, *SHUT_OUT, *INSTANCES, *WORKERS)
    send_everything(fleet, "a", roles, DECODERS, run, copied)
    host, port = fleet.addresses["a"].split(":")
    for service in BY_SECRET:
        with socket.create_connection((host, port), 60) as sock:
            sock.sendall(service.value + bytes(64))
            with contextlib.suppress(ConnectionResetError):
                assert len(sock.makefile("rb").read()) <= 7  # At most TLS's alert.
    require_unharmed(fleet, before)

    assert not fleet.run("handover", "a", "--yes").exit_code
    assert [fleet.jobs[name].wait() for name in "abcp"] == [1] * 4
    start(fleet, "p")
    eventually(lambda: "refused: " in fleet.run("status", "p").stderr)

    def promises():
        operator = Credentials.load(fleet.folder / "operator")
        return asyncio.run(
            wire.ask(fleet.addresses["p"], operator, wire.AskEmpty(), wire.Candidate)
        )

    promised = promises()
    send_everything(fleet, "p", (*OBSERVERS, *SHUT_OUT), [Service.STATUS], run, copied)
    assert promises() == promised and not promised.ballot.note.voted_for
    send_everything(fleet, "p", (*INSTANCES, *WORKERS), [Service.STATUS], run, copied)
    require_no_traceback(fleet, "p")


def test_every_command_from_every_role(fleet):
    before, causes = standing(fleet), (*SHUT_OUT.values(), ", and cannot ")
    for role in *OBSERVERS, *SHUT_OUT, "spot", *WORKERS:
        settings = f'credentials = "{role}"\nlisten = "{free_address()}"\nhandover_folder = "kept"'
        (fleet.folder / "own.toml").write_text(settings)
        for command, words in COMMANDS.items():
            cause = SHUT_OUT.get(role)
            if role in OBSERVERS and command not in ("status", "pull"):
                cause = "is an observer"
            elif role == "spot" and command in ("recover", "revoke", "take-over", "handover"):
                cause = "is an instance"
            result = fleet.run(command, *words, "--config=own.toml", credentials=None)
            case = f"{role}: {command}: {result.output}"
            if cause:
                assert result.exit_code == 2 and cause in result.stderr, case
            else:
                assert not any(each in result.stderr for each in causes), case
    require_unharmed(fleet, before)


def test_a_copy_of_a_running_instance_is_told_so_and_harms_nobody(fleet):
    """As after a clone of its machine's memory."""
    before, copied = standing(fleet), fleet.status("b")["name"]
    clone = f"import swarmfill.net.instances as i; i.next_id = lambda *_: {copied[-16:]!r}"
    fleet.program, fleet.addresses["copy"] = ["-c", clone + PROGRAM], free_address()
    start(fleet, "copy")
    assert fleet.jobs["copy"].wait(120)
    fleet.logged("copy", "is a member already, so this process is a copy")
    require_unharmed(fleet, before)
