"""Programs that the network's tests run on its hosts."""

import random
import socket
import socketserver
import sys


def payload(count: int) -> bytes:
    return random.Random(count).randbytes(count)


class Sender(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for line in self.rfile:
            self.wfile.write(payload(int(line)))


def endpoint(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def serve(address: str) -> None:
    server = socketserver.ThreadingTCPServer(endpoint(address), Sender)
    print("listening", flush=True)
    server.serve_forever()


def fetch(address: str) -> None:
    """For each line of input, fetches that many bytes over one connection and says how it went."""
    with socket.create_connection(endpoint(address)) as connection:
        for line in sys.stdin:
            connection.sendall(line.encode())
            got = connection.makefile("rb").read(int(line))
            print("intact" if got == payload(int(line)) else "damaged", flush=True)


def control(address: str) -> None:
    """Prints the congestion control that a connection gets, although it asked for Reno."""
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        connection.connect(endpoint(address))
        name = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        print(name.rstrip(b"\0").decode())


if __name__ == "__main__":
    {"serve": serve, "fetch": fetch, "control": control}[sys.argv[1]](sys.argv[2])
