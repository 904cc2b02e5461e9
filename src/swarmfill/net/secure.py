"""A channel inside TLS, over a plain transport."""

from __future__ import annotations

import asyncio

from swarmfill import _native
from swarmfill.net.channel import Channel


class SecureChannel(Channel):
    """Nothing may be sent before `shake_hands` has returned."""

    def __init__(self, trust: _native.Trust, accepts: bool, grant: int = 0) -> None:
        super().__init__()
        self.session = _native.Session(trust, accepts, grant)
        self._is_established = False

    async def shake_hands(self) -> None:
        """Raises `TlsError` or `ConnectionError`. That, or cancelling, ends the connection."""
        try:
            while not self._is_established:
                if self._failure:
                    raise self._failure
                self._arrival.clear()
                await self._arrival.wait()
        except asyncio.CancelledError:
            self.abort()
            raise

    def _write(self, data: bytes | memoryview) -> None:
        try:
            self._transport.write(self.session.seal(data))
        except _native.TlsError as error:
            self.abort(ConnectionResetError(error.strerror))

    def _hang_up(self) -> None:
        """It reads on until the peer hangs up too, or a reset could overtake what was sent."""
        self._put(self.session.goodbye())
        self._transport.resume_reading()

    def _put(self, sealed: bytes) -> None:
        if sealed and not self._transport.is_closing():
            self._transport.write(sealed)

    def _end_here(self, failure: Exception, last_words: bytes) -> None:
        self._fail(failure)
        self._put(last_words)
        self._transport.close()
        self._abort_later()

    # What the transport calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.data_received(b"")  # The dialling end speaks first.

    def data_received(self, data: bytes) -> None:
        session = self.session
        try:
            plain = session.open(data)
        except _native.TlsError as error:
            failure = ConnectionResetError(error.strerror) if self._is_established else error
            self._end_here(failure, session.output())  # The alert that tells the peer why.
            return
        if not self._is_established:
            self._put(session.output())
            if session.is_established:
                self._is_established = True
                self._arrival.set()
        if plain:
            super().data_received(plain)
        if session.has_ended:
            self.eof_received()

    def eof_received(self) -> None:
        failure = ConnectionResetError("the peer closed the connection")
        self._end_here(failure, self.session.goodbye())
