"""What the client and the command do when a connection fails and its cluster is well."""

import contextlib
import re
import select
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow.client import client as client_module
from harrow.client import connection as connection_module
from harrow.client import job as job_module
from harrow.client.connection import Connection
from harrow.command import find_program
from harrow.network import as_network

from .support import PATIENCE_SECONDS, eventually, request, run_command, submit_endless_job

NETWORK = as_network([np.array([3.0])], ["i"], ())

# It is called in place of passing on a reply, and the connection is closed when it returns.
# None lets the reply pass.
Fault = Callable[[], object] | None


@contextlib.contextmanager
def tunnel(
    target: str, wanted: bytes, *faults: Fault, seen: list[bytes] | None = None
) -> Iterator[str]:
    """Gives its address. The faults meet the first requests that contain `wanted`, in turn.

    `seen` gets those requests.
    """
    host, port = target.split(":")
    left = list(faults)

    def relay(client: socket.socket) -> None:
        fault = None
        with client, contextlib.suppress(OSError), socket.create_connection((host, port)) as node:
            while True:
                ready = select.select([client, node], [], [])[0][0]
                if ready is node and fault:
                    fault()
                    return
                if not (data := ready.recv(1 << 16)):
                    return
                if ready is client and wanted in data and left and not fault:
                    fault = left.pop(0)
                    if seen is not None:
                        seen.append(data)
                (node if ready is client else client).sendall(data)

    with accepting(relay) as address:
        yield address
    assert not left


@contextlib.contextmanager
def accepting(relay: Callable[[socket.socket], None]) -> Iterator[str]:
    def serve() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def cut() -> None:
    pass


def through(address: str, cluster, *words) -> subprocess.CompletedProcess:
    return run_command(*words, "--address", address, "--token-file", cluster.layout["token_file"])


@pytest.mark.parametrize("by", ["name", "id"])
@pytest.mark.instant_and_queued
def test_a_deletion_whose_reply_was_lost_succeeds(cluster, client, by):
    older, newer = (client.submit(NETWORK, name=f"by {by}") for _ in range(2))
    with tunnel(cluster.addresses[0], b"DELETE", cut) as address:
        done = through(address, cluster, "delete", getattr(newer, by))
    assert done.returncode == 0, done.stderr
    assert [job.id for job in client.jobs(name=older.name)] == [older.id]
    assert through(cluster.addresses[0], cluster, "delete", newer.id).returncode == 1


@pytest.mark.instant_and_queued
def test_a_submission_whose_reply_was_lost_makes_one_job(cluster, client):
    with (
        tunnel(cluster.addresses[0], b"POST", cut) as address,
        harrow.connect(address, cluster.token, pinned=True) as behind,
    ):
        job = behind.submit(NETWORK, name="sent twice")
        assert job.result(PATIENCE_SECONDS).value == 3
    assert [listed.id for listed in client.jobs(name="sent twice")] == [job.id]


def test_the_command_leaves_a_silent_connection_to_a_live_node(cluster, client):
    job, over = client.submit(NETWORK), threading.Event()
    job.result()
    with tunnel(cluster.addresses[0], job.id.encode(), over.wait) as address:
        done = through(address, cluster, "status", job.id)
    over.set()
    assert done.returncode == 0, done.stderr


def test_a_later_nodes_work_uses_up_no_patience_of_the_client(cluster):
    with (
        tunnel(cluster.addresses[0], b"POST", cut, lambda: time.sleep(6)) as address,
        harrow.connect(address, cluster.token, patience=5, pinned=True) as client,
    ):
        assert client.submit(NETWORK).result(PATIENCE_SECONDS).value == 3


def test_nor_of_the_command(cluster, client):
    job = client.submit(NETWORK)
    with tunnel(cluster.addresses[0], job.id.encode(), cut, lambda: time.sleep(6)) as address:
        done = through(address, cluster, "status", job.id, "--patience", 5)
    assert done.returncode == 0, done.stderr


def test_a_request_that_every_node_fails_after_long_work_ends():
    def attempt(address, timeout):
        time.sleep(0.2)
        raise harrow.Unavailable(address) from ConnectionResetError()

    with pytest.raises(harrow.Unavailable, match="no node served"):
        Connection(["127.0.0.1:1"], "", patience=0.1).on_any_node(attempt)


@pytest.mark.parametrize("kind", ["client", "command"])
def test_the_kernel_probes_a_submissions_connection(cluster, kind, tmp_path):
    with open(tmp_path / "network.npz", "wb") as file:
        NETWORK.write(file)
    probed = []

    def has_timer() -> bool:
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        remote = f"0100007F:{int(address.split(':')[1]):04X}"
        return any(row[2] == remote and row[5].startswith("02:") for row in rows)

    def look() -> None:
        probed.append(eventually(has_timer))

    with tunnel(cluster.addresses[0], b"POST", look) as address:
        if kind == "client":
            with harrow.connect(address, cluster.token, pinned=True) as client:
                client.submit(NETWORK)
        else:
            assert through(address, cluster, "submit", file.name).returncode == 0
    assert probed


def serve_again(cluster, attempt: bytes) -> None:
    """As a node does that was paused with this request unread."""
    method, path, _ = attempt.decode().split(" ", 2)
    headers = dict(re.findall(r"(?i)(authorization|harrow-call): (.*)\r", attempt.decode()))
    assert request(cluster, method, path, node=1, headers=headers).is_success


@pytest.mark.parametrize("kind", ["client", "command"])
def test_a_late_attempt_does_not_undo_a_later_quota(cluster, client, kind):
    seen = []
    with tunnel(cluster.addresses[0], b"PUT", cut, seen=seen) as address:
        if kind == "client":
            with harrow.connect(address, cluster.token, pinned=True) as first:
                assert first.set_quota("late", jobs=1000).jobs == 1000
        else:
            assert through(address, cluster, "quota", "late", "--jobs", 1000).returncode == 0
    client.set_quota("late", jobs=0)
    serve_again(cluster, seen[0])
    assert client.quota("late").jobs == 0


def test_nor_a_later_drain_or_its_end():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        path, seen = f"/v1/nodes/{cluster.layout['nodes'][5]['id']}/drain", []
        for flags in ([], ["--undo"]):
            with tunnel(cluster.addresses[0], b"/drain", cut, seen=seen) as address:
                done = through(address, cluster, "drain", path.split("/")[3], *flags)
            assert done.returncode == 0, done.stderr
        serve_again(cluster, seen[0])
        assert not request(cluster, "GET", path).json()["draining"]
        assert request(cluster, "POST", path).json()["draining"]
        serve_again(cluster, seen[1])
        assert request(cluster, "GET", path).json()["draining"]


def test_a_drain_that_was_refused_stays_refused():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        other, path = (f"/v1/nodes/{cluster.layout['nodes'][k]['id']}/drain" for k in (5, 4))
        call = {"Authorization": f"Bearer {cluster.token}", "Harrow-Call": "refused"}
        assert request(cluster, "POST", other).is_success
        refusal = request(cluster, "POST", path, headers=call)
        assert refusal.status_code == 400
        assert request(cluster, "DELETE", other).is_success
        late = request(cluster, "POST", path, node=1, headers=call)
        assert (late.status_code, late.json()) == (400, refusal.json())
        assert not request(cluster, "GET", path).json()["draining"]
        assert request(cluster, "POST", path).json()["draining"]


def test_an_upload_of_the_command_that_moves_outlasts_a_failed_probe(cluster, tmp_path):
    """The upload stands until a probe comes, which is never answered. Its reply waits for that."""
    with open(tmp_path / "network.npz", "wb") as file:
        as_network([np.random.default_rng(0).random((1000, 1000))], ["ab"], ()).write(file)
    probed, probe_failed, answered = (threading.Event() for _ in range(3))
    uploads = []
    host, port = cluster.addresses[0].split(":")

    def relay(client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection((host, port)) as node:
            while True:
                ready = select.select([client, node], [], [])[0][0]
                if not (data := ready.recv(1 << 16)):
                    return
                if ready is client and b"POST /v1/jobs" in data:
                    uploads.append(client)
                    probed.wait(PATIENCE_SECONDS)
                elif ready is client and b"/v1/health" in data and not probed.is_set():
                    probed.set()
                    client.recv(1)
                    return probe_failed.set()
                elif ready is node and client in uploads and b"HTTP/1.1 200" in data:
                    probe_failed.wait(PATIENCE_SECONDS)
                    answered.set()
                (node if ready is client else client).sendall(data)

    with accepting(relay) as address:
        done = through(address, cluster, "submit", file.name)
    assert done.returncode == 0, done.stderr
    assert probe_failed.is_set() and len(uploads) == 1
    assert answered.is_set(), "the command went to another node"


@pytest.mark.parametrize("method", ["GET", "POST"])
def test_a_transfer_that_moves_outlasts_a_failed_probe(method, monkeypatch):
    size = 1 << 26  # More than the kernel's buffers hold.
    probed, moved, probed_again = (threading.Event() for _ in range(3))
    chunks = [bytes(1 << 20)] * (size >> 20)
    upload = {"content": iter(chunks), "headers": {"Content-Length": str(size)}}

    def probe(*_, **__) -> None:
        if probed.is_set():
            return probed_again.set()
        probed.set()
        moved.wait(PATIENCE_SECONDS)
        raise harrow.Unavailable("the probe queued behind the transfer")

    def serve() -> None:
        with listener.accept()[0] as peer, peer.makefile("rb") as incoming:
            while incoming.readline().strip():
                pass
            probed.wait(PATIENCE_SECONDS)
            reply = bytes(size) if method == "GET" else incoming.read(size)[:1]
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (len(reply) + 1))
            peer.sendall(reply)
            moved.set()
            if probed_again.wait(PATIENCE_SECONDS):
                peer.sendall(b"!")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        connection = Connection([address], "", PATIENCE_SECONDS)
        monkeypatch.setattr(connection, "send", probe)
        monkeypatch.setattr(connection_module, "PROBE_SECONDS", 0.05)
        arguments = upload if method == "POST" else {}
        reply = connection.send_while_healthy(method, address, "/", 1, timeout=None, **arguments)
    assert reply.content.endswith(b"!")


def submit_vector(client: harrow.Client) -> harrow.Job:
    """Its result is [3], which unlike a plain number must be downloaded."""
    return client.submit([np.ones((1, 3))], ["ij"], "i")


def test_a_large_download_is_awaited_only_while_its_node_shows_life(cluster, client, monkeypatch):
    monkeypatch.setattr(job_module, "SLOWEST_FETCH_BYTES_PER_SECOND", 8 / PATIENCE_SECONDS)
    submitted, over, gave_up = submit_vector(client), threading.Event(), []

    def silence() -> None:
        gave_up.append(not over.wait(PATIENCE_SECONDS / 2))

    with (
        tunnel(cluster.addresses[0], b"/health", silence) as inner,
        tunnel(inner, b"/result", silence) as address,
        harrow.connect(address, cluster.token, pinned=True) as behind,
    ):
        assert behind.job(submitted.id).result().value == 3
        over.set()
    assert not any(gave_up)


@pytest.mark.instant_and_queued
def test_a_results_timeout_ends_the_search_for_a_node_that_sends_it(cluster, client):
    submitted = submit_vector(client)
    submitted.wait()
    with (
        tunnel(cluster.addresses[0], b"/result", cut) as address,
        harrow.connect(address, cluster.token, pinned=True) as behind,
    ):
        with pytest.raises(TimeoutError, match="is done"):
            behind.job(submitted.id).result(timeout=0)
        assert behind.job(submitted.id).result(timeout=0).value == 3


def test_the_command_learns_of_new_nodes_while_it_waits(cluster, client):
    job, seen = submit_endless_job(client), []
    with tunnel(cluster.addresses[0], b"/v1/nodes", None, None, seen=seen) as address:
        flags = ["--address", address, "--token-file", cluster.layout["token_file"]]
        command = [find_program(), "watch", job.id, "--patience", "1", *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as watch:
            try:
                eventually(lambda: len(seen) == 2)
            finally:
                watch.kill()
                job.delete()


def test_so_does_the_client(cluster, client, monkeypatch):
    job, learnt = submit_endless_job(client), []
    monkeypatch.setattr(client_module, "NODE_LIST_SECONDS", 0)

    def learn(nodes: dict[str, bool]) -> None:
        learnt.append(set(nodes))
        if len(nodes) > 1:
            job.cancel()

    monkeypatch.setattr(client._connection, "learn", learn)
    try:
        job.wait(PATIENCE_SECONDS)
    finally:
        job.delete()
    assert set(cluster.addresses) in learnt


@pytest.mark.parametrize("kind", ["status", "list"])
def test_and_so_do_its_short_requests(cluster, client, monkeypatch, kind):
    job, learnt = client.submit(NETWORK), []
    monkeypatch.setattr(client_module, "NODE_LIST_SECONDS", 0)
    monkeypatch.setattr(client._connection, "learn", lambda nodes: learnt.append(set(nodes)))
    with contextlib.suppress(TimeoutError):
        job.status(5) if kind == "status" else list(client.jobs())
    eventually(lambda: set(cluster.addresses) in learnt)


def test_a_request_is_sent_though_no_thread_can_start(client, monkeypatch):
    def as_python_ends(thread: threading.Thread) -> None:
        raise RuntimeError("can't create new thread at interpreter shutdown")

    with monkeypatch.context() as patch:
        patch.setattr(client_module, "NODE_LIST_SECONDS", 0)
        patch.setattr(threading.Thread, "start", as_python_ends)
        assert not client.jobs(name="none has this name")
        assert client.submit(NETWORK).result(PATIENCE_SECONDS).value == 3
        assert harrow.contract(NETWORK).value == 3
        with pytest.raises(harrow.Refused, match="would fit"):
            harrow.contract(NETWORK, memory="1KiB")
