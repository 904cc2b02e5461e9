"""The other end of a bulk stream, on the system's OpenSSL.

The `ssl` module has pre-shared keys only from Python 3.13.
"""

import ctypes
import ctypes.util
import io
import struct

HEADER = struct.Struct("<Q6I16s")
IDENTITY, SECRET = b"sixteen letters.", bytes(range(32))
KEY = IDENTITY + SECRET
SET_GROUPS_LIST = 92

OPENSSL = ctypes.CDLL(ctypes.util.find_library("ssl"))
for name in ("TLS_method", "SSL_CTX_new", "SSL_new", "BIO_s_mem", "BIO_new"):
    getattr(OPENSSL, name).restype = type("Pointer", (ctypes.c_void_p,), {})


@ctypes.CFUNCTYPE(ctypes.c_uint, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p, ctypes.c_uint)
def give_secret(_ssl, _identity, into, _room):
    ctypes.memmove(into, SECRET, len(SECRET))
    return len(SECRET)


@ctypes.CFUNCTYPE(ctypes.c_uint, *2 * [ctypes.c_void_p], *2 * [ctypes.c_void_p, ctypes.c_uint])
def offer_secret(_ssl, _hint, identity, _identity_room, into, room):
    ctypes.memmove(identity, IDENTITY + b"\0", len(IDENTITY) + 1)
    return give_secret(None, None, into, room)


def next_record(stream):
    header = stream.read(5)
    return header + stream.read(int.from_bytes(header[3:]))


class Peer:
    """Its records pass through memory, so that a test can see them and change them."""

    def __init__(self, sock, serves):
        sock.settimeout(30)
        self._sock, self._stream = sock, sock.makefile("rb")
        self._buffer = ctypes.create_string_buffer(1 << 16)
        self.sizes = set()
        """Of the records that have come."""
        context = OPENSSL.SSL_CTX_new(OPENSSL.TLS_method())
        OPENSSL.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256")
        OPENSSL.SSL_CTX_ctrl(context, SET_GROUPS_LIST, ctypes.c_long(0), b"X25519")
        OPENSSL.SSL_CTX_set_psk_server_callback(context, give_secret)
        OPENSSL.SSL_CTX_set_psk_client_callback(context, offer_secret)
        self.ssl = OPENSSL.SSL_new(context)
        OPENSSL.SSL_CTX_free(context)
        self._in, self._out = (OPENSSL.BIO_new(OPENSSL.BIO_s_mem()) for _ in range(2))
        OPENSSL.SSL_set_bio(self.ssl, self._in, self._out)
        (OPENSSL.SSL_set_accept_state if serves else OPENSSL.SSL_set_connect_state)(self.ssl)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        OPENSSL.SSL_free(self.ssl)
        OPENSSL.ERR_clear_error()
        self._stream.close()

    def shake_hands(self, withholds=False):
        """Returns its last flight."""
        while OPENSSL.SSL_do_handshake(self.ssl) != 1:
            self._sock.sendall(self._written())
            self._receive()
        last = self._written()
        if not withholds:
            self._sock.sendall(last)
        return last

    def seal(self, data):
        """The records that it would send."""
        assert OPENSSL.SSL_write(self.ssl, data, len(data)) == len(data)
        written = io.BytesIO(self._written())
        return list(iter(lambda: next_record(written), b""))

    def read(self, size):
        data = b""
        while missing := min(size - len(data), len(self._buffer)):
            if (count := OPENSSL.SSL_read(self.ssl, self._buffer, missing)) > 0:
                data += self._buffer[:count]
            else:
                self._receive()
        return data

    def rest(self):
        return self._stream.read()

    def _receive(self):
        assert not (code := OPENSSL.ERR_peek_error()), f"OpenSSL has failed with {code:x}"
        record = next_record(self._stream)
        assert record, "the stream has ended"
        self.sizes.add(len(record))
        OPENSSL.BIO_write(self._in, record, len(record))

    def _written(self):
        return self._buffer[: max(0, OPENSSL.BIO_read(self._out, self._buffer, len(self._buffer)))]
