"""The descriptions and roots that a donor is asked for. Pure."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence

from swarmfill.errors import ProtocolError
from swarmfill.transfer import wire
from swarmfill.transfer.division import whole_root
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.membership import Membership
from swarmfill.transfer.serve.session import Session

_MAX_QUESTIONS = 64

Reply = ipc.Rooted | ipc.Described | ipc.Missed
Examined = Callable[[tuple[int, bytes] | None], None]


class Inquiries:
    def __init__(
        self, membership: Membership, serials: Iterator[int], tell: Callable[[ipc.ToReader], None]
    ) -> None:
        self._membership, self._serials, self._tell = membership, serials, tell
        self._questions: dict[int, tuple[Session, ipc.Read]] = {}
        self._examinations: dict[int, Examined] = {}

    def ask(
        self, session: Session, question: wire.Describe | wire.Watch, sessions: Sequence[Session]
    ) -> None:
        serial, join = next(self._serials), session.request.join
        asked = [read for asker, read in self._questions.values() if asker is session]
        read: ipc.Describe | ipc.Hash | ipc.Watch
        if isinstance(question, wire.Describe):
            exact = question.exact and question.piece is None
            read = ipc.Describe(serial, join, question.step, exact, question.whole, question.piece)
        elif question.step is not None:
            read = ipc.Hash(serial, join, question.step, True)
        else:
            serial = next((each.serial for each in asked if isinstance(each, ipc.Watch)), serial)
            read = ipc.Watch(serial, join, 0, False, question.layout, question.part_groups)
        for other in sessions:
            if read.exact and other is not session and (type(read), read.step) in other.replies:
                self._answer(session, read, *other.replies[type(read), read.step])
                return
        if len(asked) >= _MAX_QUESTIONS:
            raise ProtocolError("it asks faster than it is answered")
        self._questions[serial] = session, read
        self._tell(ipc.Reads((read,)))

    def examine(self, step: int, answer: Examined) -> None:
        self._examinations[serial := next(self._serials)] = answer
        self._tell(ipc.Reads((ipc.Hash(serial, b"", step, False),)))

    def close(self, session: Session) -> None:
        for serial in [n for n, (asker, _) in self._questions.items() if asker is session]:
            del self._questions[serial]
            self._tell(ipc.Drop(serial))

    def withdraw(self) -> None:
        while self._examinations:
            self._examinations.popitem()[1](None)

    def hear(self, reply: Reply, payload: bytes) -> None:
        if reply.serial in self._examinations:
            found = (reply.step, whole_root(reply.roots)) if isinstance(reply, ipc.Rooted) else None
            self._examinations.pop(reply.serial)(found)
        elif reply.serial in self._questions:
            session, read = self._questions[reply.serial]
            if isinstance(reply, ipc.Missed) or not isinstance(read, ipc.Watch):
                del self._questions[reply.serial]
            self._answer(session, read, reply, payload)

    def _answer(self, session: Session, read: ipc.Read, reply: ipc.Message, payload: bytes) -> None:
        match reply:
            case ipc.Described(step=step, layout=layout, description_bytes=size):
                session.send(
                    wire.Described(session.number, step, layout, size, reply.versions), payload
                )
            case ipc.Missed():
                session.send(
                    wire.Passed(session.number, read.step, not isinstance(read, ipc.Describe))
                )
                return
            case ipc.Rooted(step=step, layout=layout, roots=roots) if self._membership.verified:
                other = wire.OtherLayout(session.number, layout)
                answer = wire.Roots(
                    session.number,
                    step,
                    layout,
                    roots,
                    reply.arrangement,
                    reply.sealed,
                    reply.changed,
                )
                session.send(answer if roots else other)
        if read.exact:
            session.replies = {
                key: each for key, each in session.replies.items() if key[1] == read.step
            }
            session.replies[type(read), read.step] = reply, payload
