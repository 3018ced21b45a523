"""A reply reaches only the request that it answers, and one that was given up is not served."""

import contextlib
import multiprocessing
import os
import signal
import socket
import threading
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow.client import connection
from harrow.client.connection import Connection
from harrow.client.tls import verify_without_tls

from . import hostile
from .strangers import http, listening
from .support import PATIENCE_SECONDS, eventually, request


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        yield cluster


def in_forks(work, arguments) -> dict:
    context = multiprocessing.get_context("fork")
    answers = context.Queue()
    workers = [
        context.Process(target=lambda x=x: answers.put((x, work(x))), daemon=True)
        for x in arguments
    ]
    try:
        for worker in workers:
            worker.start()
        return dict(answers.get(timeout=PATIENCE_SECONDS) for _ in workers)
    finally:
        for worker in workers:
            worker.kill()
            worker.join()


def test_forked_workers_get_their_own_results_though_the_parent_held_its_locks(cluster):
    def point(x: int) -> float:
        job = client.submit([np.array([float(x)])], ["a"], "")
        return float(job.result(PATIENCE_SECONDS))

    with cluster.client("n0") as client:
        assert point(100) == 100
        with client._packing.get(), client._connection._lock.get():
            assert in_forks(point, range(1, 9)) == {x: x for x in range(1, 9)}
        assert point(101) == 101


def test_a_forked_child_never_uses_its_parents_connection():
    def tell_port(peer: socket.socket) -> None:
        port = str(peer.getpeername()[1]).encode()
        while peer.recv(65536):
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(port), port))

    with listening(tell_port) as address:
        nodes = Connection([address], "", patience=PATIENCE_SECONDS)
        parents = nodes.call("GET", "/")
        assert in_forks(lambda _: nodes.call("GET", "/"), [0])[0] != parents
        nodes.close()


def test_a_node_names_the_request_that_it_answers(cluster):
    reply = request(cluster, "GET", "/v1/jobs", headers={"Harrow-Request-Id": "17"})
    assert reply.headers["harrow-request-id"] == "17"


def test_a_reply_to_another_request_is_not_taken():
    def answer_another(peer: socket.socket) -> None:
        while peer.recv(65536):
            peer.sendall(b"HTTP/1.1 200 OK\r\nharrow-request-id: 1\r\nContent-Length: 1\r\n\r\n7")

    with (
        listening(answer_another) as address,
        contextlib.closing(Connection([address], "", patience=0)) as nodes,
        pytest.raises(harrow.Unavailable, match="another request"),
    ):
        nodes.send("GET", address, "/", timeout=PATIENCE_SECONDS)


def test_an_upload_that_is_given_up_is_broken_off(monkeypatch):
    monkeypatch.setattr(connection, "PROBE_SECONDS", 0.05)
    uploaded, hung_up = threading.Event(), threading.Event()

    def take_upload_and_fail(peer: socket.socket) -> None:
        if not peer.recv(65536).startswith(b"POST"):
            return uploaded.wait(PATIENCE_SECONDS)
        uploaded.set()
        with contextlib.suppress(ConnectionError):
            while peer.recv(65536):
                pass
        return hung_up.set()

    with (
        listening(take_upload_and_fail) as address,
        harrow.connect(address, "", patience=0, pinned=True) as client,
    ):
        with pytest.raises(harrow.Unavailable):
            client.submit([np.ones(2)], ["a"], "")
        assert hung_up.wait(30)


def test_a_node_that_wakes_does_not_accept_an_upload_whose_client_has_gone(cluster, client):
    node = cluster.layout["nodes"][5]
    pid = int(Path(node["pid_file"]).read_text())
    host, port = node["address"].split(":")
    body = hostile.with_options({"name": "given up"}, hostile.ring())
    with socket.create_connection((host, int(port)), PATIENCE_SECONDS) as upload:
        verify_without_tls(upload, cluster.token, PATIENCE_SECONDS)
        os.kill(pid, signal.SIGSTOP)
        try:
            eventually(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text())
            token = f"Authorization: Bearer {cluster.token}\r\n"
            upload.sendall(http("POST", "/v1/jobs", token, body))
            upload.shutdown(socket.SHUT_WR)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert upload.recv(4096).startswith(b"HTTP/1.1 503")
    assert not client.jobs(name="given up")
