"""A stranger and a user who mean harm. They are no fault of any node, and so excuse nothing."""

import contextlib
import functools
import io
import json
import random
import socket
import ssl
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np

from ..api import Api
from ..host.network import HOSTILE_ADDRESS
from .view import ASK_SECONDS, wait_for

CONNECTIONS = 120
ISSUE_SECONDS = 60
UNFINISHED = [
    b"",
    b"GET /v1/jobs HTTP/1.1\r\nHo",
    b"GET / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n5;" + 3000 * b"x",
    50 * b"GET / HTTP/1.1\r\nHost: x\r\n\r\n",
]


@contextlib.contextmanager
def attacking(admin: Api, rng: random.Random) -> Iterator[None]:
    """Both hoard connections to every node, and read nothing. The user also submits jobs that are
    far too large, and hangs up on some."""

    def issue() -> str | None:
        node = rng.choice(list(admin.addresses))
        reply = admin.send(node, "POST", "/v1/tokens?user=intruder", timeout=ASK_SECONDS)
        return reply.json()["token"] if reply.ok else None

    if not (token := wait_for(issue, ISSUE_SECONDS)):
        raise RuntimeError("no node issued a token")
    user = replace(admin, token=token)
    unread = 30 * f"GET /metrics HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
    over = threading.Event()
    with ThreadPoolExecutor(len(admin.addresses) + 1) as pool:
        attacks = [
            pool.submit(_hoard, admin, node, rng.choice([*UNFINISHED, unread.encode()]), over)
            for node in admin.addresses
        ]
        attacks.append(pool.submit(_submit, user, random.Random(rng.random()), over))
        try:
            yield
        finally:
            over.set()
    for attack in attacks:
        attack.result()


def _hoard(api: Api, node: str, text: bytes, over: threading.Event) -> None:
    context = ssl.create_default_context(cafile=api.ca_file)
    host, port = api.addresses[node].split(":")
    with contextlib.ExitStack() as connections:
        for _ in range(CONNECTIONS):
            if over.is_set():
                return
            with contextlib.suppress(OSError):
                plain = connections.enter_context(socket.socket())
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
                plain.settimeout(ASK_SECONDS)
                plain.bind((HOSTILE_ADDRESS, 0))
                plain.connect((host, int(port)))
                secure = context.wrap_socket(plain, server_hostname=host)
                connections.enter_context(secure).sendall(text)
        over.wait()


def _submit(user: Api, rng: random.Random, over: threading.Event) -> None:
    while not over.wait(1):
        node, patience = rng.choice(list(user.addresses)), rng.choice([0.2, 10])
        user.send(node, "POST", "/v1/jobs", timeout=patience, body=_far_too_large())


@functools.cache
def _far_too_large() -> bytes:
    """The environments of a trace of four matrices of 48^4 x 48^4, in an order that builds them."""
    inputs = [[str(index), str((index + 4) % 16)] for index in range(16)]
    path: list[list[int]] = []

    def join(left: int, right: int) -> int:
        path.append([left, right])
        return len(inputs) + len(path) - 1

    functools.reduce(join, [functools.reduce(join, range(at, at + 4)) for at in range(0, 16, 4)])
    sizes = {label: 48 for label, _ in inputs}
    structure = json.dumps({"inputs": inputs, "output": [], "size_dict": sizes})
    file = io.BytesIO()
    np.savez(file, network=structure, **{f"t{n}": np.ones((48, 48)) for n in range(len(inputs))})
    options = {"environments": True, "path": path, "planning_seconds": 2}
    return json.dumps(options).encode() + b"\n" + file.getvalue()
