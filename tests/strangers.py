"""What someone without a token or a certificate can do at a port."""

import contextlib
import random
import socket
import ssl
import threading
from collections.abc import Callable, Iterator

Endpoint = tuple[str, int]


def client_hello() -> bytes:
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        careless().wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    return outgoing.read()


def careless() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def openings() -> list[bytes]:
    """First words: junk in each protocol's guise, and handshakes that never end."""
    junk = random.Random(0).randbytes
    hello = client_hello()
    return [
        b"",
        junk(3000),
        b"\xa1" + junk(107),  # A gang's hello.
        b"\x16" + junk(3000),
        b"\x16\x03\x01\x40\x00\x01\x02\x00\x00" + junk(16000),  # A hello that claims 128 KiB.
        b"GET /v1/nodes HTTP/1.1\r\n\r\n",
        hello[:1],
        hello[:-1],
        hello,
        hello + b"\x17\x03\x03\x40\x00" + junk(4000),  # A part of a record.
    ]


@contextlib.contextmanager
def flood(target: Endpoint, connections: int, sources: list[str]) -> Iterator[None]:
    """Holds so many connections open, each after one of the openings."""
    words = openings()
    with contextlib.ExitStack() as held:
        for number in range(connections):
            source = sources[number // len(words) % len(sources)]
            with contextlib.suppress(OSError):
                connection = held.enter_context(socket.create_connection(target, 5, (source, 0)))
                connection.sendall(words[number % len(words)])
        yield


@contextlib.contextmanager
def listening(
    serve: Callable[[socket.socket], object], at: Endpoint = ("127.0.0.1", 0)
) -> Iterator[str]:
    """Serves each connection on a thread of its own, and gives the address."""

    def serve_and_close(peer: socket.socket) -> None:
        with peer, contextlib.suppress(OSError):
            serve(peer)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(
                    target=serve_and_close, args=(listener.accept()[0],), daemon=True
                ).start()

    with socket.create_server(at) as listener:
        threading.Thread(target=accept, daemon=True).start()
        try:
            yield "{}:{}".format(*listener.getsockname())
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def ask(target: Endpoint, request: bytes, context: ssl.SSLContext | None) -> bytes:
    """All that comes back, inside TLS if there is a `context`."""
    reply = b""
    with (
        contextlib.suppress(OSError),
        socket.create_connection(target, 60) as plain,
        context.wrap_socket(plain) if context else plain as connection,
    ):
        connection.sendall(request)
        while part := connection.recv(65536):
            reply += part
    return reply


def http(method: str, path: str, headers: str = "", body: bytes = b"") -> bytes:
    head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n{headers}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
