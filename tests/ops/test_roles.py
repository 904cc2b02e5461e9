"""Every message of every service, from each role."""

import asyncio
import contextlib
import typing

import msgspec
import pytest
import uvloop

from swarmfill.group import messages
from swarmfill.group.io import connection, links
from swarmfill.net import roles
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Outsider, Service, TurnedAway, connect
from swarmfill.net.listener import Listener
from swarmfill.net.roles import Role
from swarmfill.ops import wire
from swarmfill.transfer import wire as transfer
from tests.net.keys import TEXT
from tests.net.runs import run as run

KINDS = {
    Service.GROUP: (links._First | connection._Main | messages.Body),
    Service.TRANSFER: transfer.Request | transfer._Reply,
    Service.STATUS: wire.Request | wire.Status | wire.Empty | wire.Candidate | wire.Shared,
}


def blank(kind, **given):
    needed = (each.name for each in msgspec.structs.fields(kind) if each.required)
    message = kind(**dict.fromkeys(needed) | given)
    return messages.Envelope(b"", 0, message) if issubclass(kind, messages.Body) else message


def allowed(role, service):
    kinds = typing.get_args(KINDS[service])
    return {each.__name__ for each in kinds if roles.may_send(role, service.value, blank(each))}


def test_an_observer_can_only_ask_and_follow():
    assert allowed(Role.OBSERVER, Service.GROUP) == {
        *("Hello", "Early", "Pulse", "Ping", "Pong", "Assembled", "Missing"),
        *("Heartbeat", "Fetch", "Warm", "CallBack", "Inquire"),
    }
    requests = {each.__name__ for each in typing.get_args(transfer.Request)}
    assert allowed(Role.OBSERVER, Service.TRANSFER) == requests
    asked = allowed(Role.OBSERVER, Service.STATUS)
    assert asked == {"AskStatus", "AskReports", "AskEmpty", "Share"}


def test_an_instance_can_do_all_but_give_orders():
    for service in KINDS:
        refused = allowed(Role.WORKER, service) - allowed(Role.INSTANCE, service)
        orders = {"HandOver", "Reserve", "Recover", "Move"} if service is Service.STATUS else set()
        assert refused == orders


@pytest.mark.parametrize(
    ("role", "service", "kind", "field"),
    [
        (Role.INSTANCE, Service.STATUS, wire.Share, "spread"),
        (Role.OBSERVER, Service.STATUS, wire.Share, "spread"),
        (Role.OBSERVER, Service.STATUS, wire.AskReports, "deposit"),
        (Role.OBSERVER, Service.STATUS, wire.AskReports, "saved_run"),
        (Role.OBSERVER, Service.STATUS, wire.AskEmpty, "backs"),
        (Role.OBSERVER, Service.STATUS, wire.AskEmpty, "ballot"),
        (Role.OBSERVER, Service.STATUS, wire.AskEmpty, "claims"),
        (Role.OBSERVER, Service.STATUS, wire.AskEmpty, "founds"),
        (Role.OBSERVER, Service.TRANSFER, transfer.Open, "address"),
        (Role.OBSERVER, Service.GROUP, messages.Inquire, "asker"),
    ],
)
def test_a_field_can_make_a_question_an_act(role, service, kind, field):
    assert not roles.may_send(role, service.value, blank(kind, **{field: True}))


@contextlib.asynccontextmanager
async def serving(credentials, service, decoder):
    heard = []

    async def note(link):
        while True:
            heard.append((await link.receive(decoder))[0])
            link.send("heard")

    with contextlib.closing(Listener("127.0.0.1:0", credentials)) as listener:
        listener.handle(service, note)
        listener.start()
        yield f"127.0.0.1:{listener.port}", heard


@pytest.mark.parametrize(
    ("is_pool", "service", "decoder", "question", "act"),
    [
        (True, Service.STATUS, wire.REQUESTS, wire.AskStatus(), wire.HandOver("")),
        (False, Service.STATUS, wire.REQUESTS, wire.AskStatus(), wire.Recover("", ())),
        (
            *(False, Service.TRANSFER, transfer.REQUESTS, transfer.Ping()),
            transfer.Open(1, b"", None, None, address="a:1"),
        ),
        (
            *(False, Service.GROUP, connection._MAIN, connection.Pulse()),
            messages.Envelope(b"", 1, messages.Vote(1, (1, "a"), b"")),
        ),
    ],
)
def test_the_receiver_refuses_it_whatever_the_sender_runs(
    run, is_pool, service, decoder, question, act
):
    sender = Credentials.load(run.special(run.oslo, "x", is_pool, observes=not is_pool))
    receiver = Credentials.load(run.worker(run.lima, "a"))

    async def main():
        async with serving(receiver, service, decoder) as (address, heard):
            link = await connect(address, service, sender)
            link.send(question)
            await link.receive(TEXT)
            link.send(act)
            link.send(question)
            with pytest.raises(TurnedAway, match=r"is an (instance of a pool|observer), and"):
                await link.receive(TEXT)
            await asyncio.sleep(0)
            assert heard == [question]

    uvloop.run(main())


@pytest.mark.parametrize("service", KINDS)
def test_nobody_takes_an_answer_from_an_observer(run, service):
    observer = Credentials.load(run.special(run.oslo, "eye", observes=True))
    observer.role = Role.WORKER  # As if its program had been altered to answer.

    async def main():
        async with serving(observer, service, TEXT) as (address, _):
            with pytest.raises(Outsider, match="oslo/eye is an observer"):
                await connect(address, service, Credentials.load(run.worker(run.lima, "a")))

    uvloop.run(main())
