"""No user can keep the planners or the disks from the others, by malice or by accident."""

import contextlib
import io
import json
import os
import select
import signal
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow.client.tls import verify_without_tls
from harrow.network import as_network

from . import hostile
from .support import PATIENCE_SECONDS, eventually, for_each_seed, request, run_command, strip

NODES = 5
DISK_BYTES = 64 << 20
MIB = 1 << 20


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(NODES, memory="64MiB", disk=DISK_BYTES, instant_flops=0) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hour_of_planning() -> bytes:
    problem = strip(6, 40)
    as_network(problem.arrays, problem.inputs, problem.output, None).write(npz := io.BytesIO())
    return hostile.with_options({"planning_seconds": 3600}, npz.getvalue())


@contextlib.contextmanager
def upload(
    cluster: harrow.LocalCluster,
    node: int,
    token: str,
    sent: bytes,
    announced: int | None = None,
    key: str = "",
) -> Iterator[socket.socket]:
    """Holds a submission open, and hangs up at the end."""
    host, port = cluster.addresses[node].split(":")
    head = (
        f"POST /v1/jobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
        + (f"Idempotency-Key: {key}\r\n" if key else "")
        + f"Content-Length: {announced or len(sent)}\r\n\r\n"
    )
    with socket.create_connection((host, int(port)), PATIENCE_SECONDS) as connection:
        verify_without_tls(connection, token, PATIENCE_SECONDS)
        connection.sendall(head.encode() + sent)
        yield connection


def status_of(connection: socket.socket) -> int:
    return int(connection.recv(4096).split()[1])


def is_answered(connection: socket.socket) -> bool:
    return bool(select.select([connection], [], [], 0)[0])


def scratch_of(cluster: harrow.LocalCluster, node: int) -> Path:
    return Path(cluster.layout["nodes"][node]["data"], "store", "scratch")


def is_planning(cluster: harrow.LocalCluster, node: int) -> bool:
    return any(scratch_of(cluster, node).glob("harrow-*/leaves"))


def count_planning(cluster: harrow.LocalCluster) -> int:
    return sum(is_planning(cluster, node) for node in range(NODES))


def occupy(
    held: contextlib.ExitStack, cluster: harrow.LocalCluster, node: int, token: str, body: bytes
) -> socket.socket:
    eventually(lambda: not is_planning(cluster, node))
    before = count_planning(cluster)
    connection = held.enter_context(upload(cluster, node, token, body))
    eventually(lambda: count_planning(cluster) > before)
    return connection


def wait_in_queue(
    held: contextlib.ExitStack, cluster: harrow.LocalCluster, node: int, *request, **more
) -> socket.socket:
    connection = held.enter_context(upload(cluster, node, *request, **more))
    eventually(lambda: any(scratch_of(cluster, node).glob("[0-9]*")) or is_answered(connection))
    return connection


@pytest.fixture(autouse=True)
def free_planners(cluster):
    eventually(lambda: not any(any(scratch_of(cluster, n).iterdir()) for n in range(NODES)))


def assert_serves(cluster: harrow.LocalCluster, addresses: list[str]) -> None:
    token = cluster.client().issue_token("modest").token
    with harrow.connect(addresses, token, pinned=True) as client:
        assert client.submit([np.ones(2)], ["a"], "").result(PATIENCE_SECONDS).value == 2


def test_planning_stops_when_its_client_hangs_up(cluster, hour_of_planning):
    with contextlib.ExitStack() as held:
        occupy(held, cluster, 0, cluster.token, hour_of_planning)
    eventually(lambda: count_planning(cluster) == 0)
    assert_serves(cluster, cluster.addresses[:1])


def test_planning_stops_when_its_token_is_revoked(cluster, client, hour_of_planning):
    token = client.issue_token("revoked")
    with contextlib.ExitStack() as held:
        occupy(held, cluster, 1, token.token, hour_of_planning)
        client.revoke_token(token.id)
        eventually(lambda: count_planning(cluster) == 0)
    assert not client.jobs(owner="revoked")


def test_planning_on_another_node_stops_when_its_client_hangs_up(cluster, hour_of_planning):
    with contextlib.ExitStack() as held:
        occupy(held, cluster, 0, cluster.token, hour_of_planning)
        with upload(cluster, 0, cluster.token, hour_of_planning):
            eventually(lambda: count_planning(cluster) == 2)
        eventually(lambda: count_planning(cluster) == 1)


def test_a_user_who_stays_connected_cannot_take_every_planner(cluster, client, hour_of_planning):
    token = client.issue_token("greedy").token
    with contextlib.ExitStack() as held:
        for node in range(3):
            occupy(held, cluster, node, token, hour_of_planning)
        further = [wait_in_queue(held, cluster, node, token, hour_of_planning) for node in (3, 4)]
        assert_serves(cluster, cluster.addresses)
        assert count_planning(cluster) == 3
        assert not any(map(is_answered, further))


def test_nor_can_one_who_has_a_key_compared_with_other_networks(cluster, client, hour_of_planning):
    token = client.issue_token("repeater").token
    with harrow.connect(cluster.addresses, token) as own:
        own.submit([np.ones(2)], ["a"], "", idempotency_key="k").result(PATIENCE_SECONDS)
    with contextlib.ExitStack() as held:
        first = [occupy(held, cluster, node, token, hour_of_planning) for node in range(3)]
        # Nothing at all is done with a submission before its turn.
        further = [
            wait_in_queue(held, cluster, node, token, options + hostile.ring(), key="k")
            for node, options in ((3, b""), (4, b'{"x":1}\n'))
        ]
        assert_serves(cluster, cluster.addresses)
        assert not any(map(is_answered, further))
        first[0].close()
        assert list(map(status_of, further)) == [400, 400]


def test_a_submission_is_taken_while_every_node_is_asked_for_an_hour_of_planning(
    cluster, client, hour_of_planning
):
    with contextlib.ExitStack() as held:
        for node in range(NODES):
            token = client.issue_token(f"early{node}").token
            wait_in_queue(held, cluster, node, token, hour_of_planning)
        eventually(lambda: count_planning(cluster) >= 3)
        with harrow.connect(cluster.addresses, cluster.token, patience=1) as late:
            late.submit([np.ones(2)], ["a"], "")


def test_a_node_that_is_planning_has_others_plan_what_it_is_sent(cluster, hour_of_planning):
    def post(_: int) -> int:
        return request(cluster, "POST", "/v1/jobs", 2, content=hostile.ring()).status_code

    with contextlib.ExitStack() as held:
        occupy(held, cluster, 2, cluster.token, hour_of_planning)
        assert for_each_seed(post, range(12), threads=12) == [200] * 12


def test_a_submission_outlives_the_node_that_was_planning_it(hour_of_planning):
    with harrow.LocalCluster(7, memory="64MiB") as cluster, contextlib.ExitStack() as held:

        def other_planners() -> set[int]:
            return {node for node in range(1, 7) if is_planning(cluster, node)}

        held.enter_context(upload(cluster, 0, cluster.token, hour_of_planning))
        eventually(lambda: is_planning(cluster, 0))
        second = held.enter_context(upload(cluster, 0, cluster.token, hour_of_planning, key="k"))
        [planner] = eventually(other_planners)
        os.kill(cluster.client().nodes()[planner].pid, signal.SIGKILL)
        eventually(lambda: other_planners() - {planner} or is_answered(second))
        assert not is_answered(second)


def test_uploads_that_announce_much_and_trickle_hold_only_what_they_have_sent(cluster, client):
    token = client.issue_token("slow").token
    eventually(lambda: not any(is_planning(cluster, node) for node in range(NODES)))
    vector = np.arange(1.0, 601.0)  # Its square is too large for the ledger.
    with contextlib.ExitStack() as held:
        for node in range(NODES):
            held.enter_context(upload(cluster, node, token, b"PK", announced=DISK_BYTES * 3 // 8))
        for node in range(NODES):
            [file] = eventually(lambda node=node: list(scratch_of(cluster, node).glob("[0-9]*")))
            assert file.stat().st_size <= 2
            with upload(cluster, node, token, b"PK", announced=MIB) as second:
                assert status_of(second) == 429
        job = client.submit([vector, vector], ["a", "b"], "ab")
        assert job.result(PATIENCE_SECONDS).value.sum() == vector.sum() ** 2
        job.delete()


def test_patience_runs_out_while_every_node_is_busy_with_another_upload(cluster, client, tmp_path):
    token, network = client.issue_token("impatient").token, as_network([np.ones(10**5)], ["a"], "")
    (tmp_path / "token").write_text(token)
    (tmp_path / "token").chmod(0o600)
    with open(tmp_path / "network.npz", "wb") as file:
        network.write(file)
    with contextlib.ExitStack() as held:
        for node in range(NODES):
            wait_in_queue(held, cluster, node, token, b"PK", announced=MIB)
        with (
            harrow.connect(cluster.addresses[2], token, patience=1, pinned=True) as user,
            pytest.raises(harrow.Unavailable, match=r"in 1 s.*receiving another upload"),
        ):
            user.submit(network)
        where = ["--dir", cluster.directory, "--token-file", tmp_path / "token"]
        done = run_command("submit", file.name, *where, "--patience", 1)
        assert done.returncode == 3 and "receiving another upload" in done.stderr


def test_but_not_while_a_submission_waits_for_a_planner(cluster, client, hour_of_planning):
    token = client.issue_token("patient").token
    with (
        harrow.connect(cluster.addresses[4], token, patience=1, pinned=True) as user,
        ThreadPoolExecutor() as pool,
    ):
        with contextlib.ExitStack() as held:
            for node in range(3):
                occupy(held, cluster, node, token, hour_of_planning)
            submitted = pool.submit(user.submit, [np.ones(2)], ["a"], "")
            assert wait([submitted], timeout=2).not_done
        assert submitted.result(PATIENCE_SECONDS).result(PATIENCE_SECONDS).value == 2


def test_an_upload_may_take_at_most_half_of_the_free_disk(cluster):
    eventually(lambda: not is_planning(cluster, 0))
    with upload(cluster, 0, cluster.token, b"", announced=DISK_BYTES * 3 // 4) as announced:
        assert status_of(announced) == 503
    in_chunks = request(cluster, "POST", "/v1/jobs", content=(bytes(MIB) for _ in range(48)))
    assert in_chunks.status_code == 503
    assert "no room" in json.loads(in_chunks.text)["error"]
