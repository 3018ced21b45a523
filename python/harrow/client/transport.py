"""The connections that requests travel on. Three rules hold for every request:

- It leaves only on a connection whose server has been verified: by TLS, or on loopback by the
  hello of docs/formats/hello.md.
- It leaves only on a connection that this process made, and never on one inherited by a fork.
- Its reply is taken only if it is not another request's.
"""

import contextlib
import fcntl
import os
import socket
import ssl
import struct
import termios
import threading
import time
import uuid
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

import httpcore
import httpx

from .tls import verify_without_tls

# What a request may raise if its node is dead, silent, or no node at all.
FAILURES = (
    httpcore.TimeoutException,
    httpcore.NetworkError,
    httpcore.ProtocolError,
    httpx.TransportError,
    OSError,
)
KEPT_CONNECTIONS = 16
KEEP_SECONDS = 5
# So often the kernel checks a submission's connection, which may be silent for minutes. That finds
# one that has died while its node lives, and keeps a firewall from forgetting it.
KEEPALIVE_SECONDS = 5

_REQUEST_ID = b"harrow-request-id"

Thing = TypeVar("Thing")


class PerProcess(Generic[Thing]):
    """Something that a forked child must make anew: sockets, or a lock that may have been held."""

    def __init__(self, make: Callable[[], Thing]):
        self._make = make
        self._by_process: dict[int, Thing] = {}

    def get(self) -> Thing:
        process = os.getpid()
        if process not in self._by_process:
            self._by_process.setdefault(process, self._make())
            # An ancestor's id may come up again, once it has ended.
            for other in set(self._by_process) - {process}:
                self._by_process.pop(other, None)
        return self._by_process[process]


class Transport(httpx.BaseTransport):
    """For any number of threads and forks."""

    def __init__(self, token: str, trust: ssl.SSLContext):
        self._token = token
        self._trust = trust
        self._pools = PerProcess(
            lambda: {b"http": self._make_pool(plain=True), b"https": self._make_pool(plain=False)}
        )

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url, request_id = request.url, uuid.uuid4().hex.encode()
        headers = [*request.headers.raw, (_REQUEST_ID, request_id)]
        if self._token:
            headers.append((b"authorization", f"Bearer {self._token}".encode()))
        body = self._watched(request.stream)
        with self._pools.get()[url.raw_scheme].stream(
            request.method,
            httpcore.URL(
                scheme=url.raw_scheme, host=url.raw_host, port=url.port, target=url.raw_path
            ),
            headers=headers,
            content=body if "content-length" in request.headers else None,
            extensions=request.extensions,
        ) as reply:
            # Left unread, it takes its connection with it.
            if dict(reply.headers).get(_REQUEST_ID, request_id) != request_id:
                raise httpcore.RemoteProtocolError("the reply belongs to another request")
            content = b"".join(self._watched(reply.iter_stream()))
            return httpx.Response(reply.status, headers=reply.headers, content=content)

    def close(self) -> None:
        for pool in self._pools.get().values():
            pool.close()

    def _on_connect(self, connection: socket.socket) -> None:
        """Sees each new connection before anything is sent on it."""

    def _watched(self, chunks: Iterable[bytes]) -> Iterable[bytes]:
        """Sees the body of each request and of each reply."""
        return chunks

    def _make_pool(self, plain: bool) -> httpcore.ConnectionPool:
        def prepare(stream: httpcore.NetworkStream, timeout: float | None) -> None:
            self._on_connect(stream.get_extra_info("socket"))
            if plain and self._token:
                verify_without_tls(stream.get_extra_info("socket"), self._token, timeout)

        return httpcore.ConnectionPool(
            ssl_context=self._trust,
            max_connections=None,
            max_keepalive_connections=KEPT_CONNECTIONS,
            keepalive_expiry=KEEP_SECONDS,
            network_backend=_Dialler(prepare),
        )


class BreakableTransport(Transport):
    """For one request that may be given up. Closing it ends the request, from any thread."""

    def __init__(self, token: str, trust: ssl.SSLContext):
        super().__init__(token, trust)
        self._lock = threading.Lock()
        self._closed = False
        # Duplicates, since TLS takes the original over, and its own thread may close that.
        self._connections: list[socket.socket] = []
        self._moved_at = time.monotonic()
        self._unsent = 0

    def moved_at(self) -> float:
        """When bytes were last seen to move, in either direction."""
        # The kernel takes megabytes of an upload at once, and may send them slowly.
        with self._lock:
            unsent = sum(map(_unsent_bytes, self._connections))
        if unsent != self._unsent:
            self._unsent, self._moved_at = unsent, time.monotonic()
        return self._moved_at

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        try:
            return super().handle_request(request)
        finally:
            super().close()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            while self._connections:
                with self._connections.pop() as connection, contextlib.suppress(OSError):
                    # What has not left yet is dropped, rather than sent when the node wakes.
                    connection.setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )
                    connection.shutdown(socket.SHUT_RDWR)

    def _on_connect(self, connection: socket.socket) -> None:
        with self._lock:
            if self._closed:
                raise ConnectionAbortedError("the request was given up")
            self._connections.append(connection.dup())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name in ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"):  # The second is macOS's.
            if hasattr(socket, name):
                connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), KEEPALIVE_SECONDS)

    def _watched(self, chunks: Iterable[bytes]) -> Iterable[bytes]:
        for chunk in chunks:
            self._moved_at = time.monotonic()
            yield chunk


def _unsent_bytes(connection: socket.socket) -> int:
    """0 where the system does not tell."""
    try:
        return struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]
    except OSError:
        return 0


class _Dialler(httpcore.SyncBackend):
    def __init__(self, prepare: Callable[[httpcore.NetworkStream, float | None], None]):
        self._prepare = prepare

    def connect_tcp(
        self, host: str, port: int, timeout: float | None = None, *rest: Any, **options: Any
    ) -> httpcore.NetworkStream:
        stream = super().connect_tcp(host, port, timeout, *rest, **options)
        try:
            self._prepare(stream, timeout)
        except BaseException:
            stream.close()
            raise
        return stream
