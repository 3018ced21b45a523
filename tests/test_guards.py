"""Each answer passes the checks of the token and of the ledger at the time when it is given."""

import contextlib
import os
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

import httpx
import pytest

import harrow
from bench.memory import MemoryWatch
from harrow.client import tls

from . import hostile
from .support import (
    PATIENCE_SECONDS,
    SANITIZED,
    assert_within_caps,
    eventually,
    for_each_seed,
    https_client,
    processes_naming,
    request,
    run_command,
    submit_endless_job,
)
from .test_archive import assert_salvaged, destroy, product, recover, recover_from, split_by_vote
from .test_care import kill
from .test_greedy_users import scratch_of, status_of, upload
from .test_users import REVOCATION_SECONDS

CLIENTS_BUDGET_BYTES = 2 << 20


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


@pytest.mark.parametrize("options", [{}, {"planning_seconds": 0.01}], ids=["instant", "queued"])
def test_an_upload_that_outlasts_its_token_is_not_given_its_keys_job(
    cluster: harrow.LocalCluster, client: harrow.Client, options: dict[str, float]
) -> None:
    token, body = client.issue_token("outlasted"), hostile.with_options(options)
    headers = bearer(token.token) | {"Idempotency-Key": token.id}
    job = request(cluster, "POST", "/v1/jobs", content=body, headers=headers).json()["id"]
    client.job(job).wait(PATIENCE_SECONDS)
    before = set(scratch_of(cluster, 1).iterdir())
    with upload(cluster, 1, token.token, body[:100], len(body), key=token.id) as connection:
        eventually(lambda: set(scratch_of(cluster, 1).iterdir()) - before)
        client.revoke_token(token.id)
        time.sleep(REVOCATION_SECONDS)
        connection.sendall(body[100:])
        assert status_of(connection) == 401


def test_reads_that_a_recovery_overtakes_deny_no_job_and_no_token() -> None:
    with harrow.LocalCluster(10, memory="64MiB") as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        token = client.issue_token("ada").token
        jobs = [product(client, "", owner="ada") for _ in range(60)]
        over, statuses, polling = threading.Event(), set(), set()

        def poll(node: int, path: str, token: str) -> None:
            with https_client(cluster, node) as connection:
                while not over.wait(0.1):
                    with contextlib.suppress(httpx.TransportError):
                        reply = connection.get(path, headers=bearer(token))
                        statuses.add(reply.status_code)
                        assert not reply.is_success or jobs[-1].id in reply.text
                        polling.add((node, path, token))

        with ThreadPoolExecutor(20) as pool:
            polls = [
                pool.submit(poll, number, path, caller)
                for number, node in enumerate(nodes)
                if not node["voter"]
                for path in ("/v1/jobs?brief=true", f"/v1/jobs/{jobs[-1].id}")
                for caller in (token, cluster.token)
            ]
            try:
                eventually(lambda: len(polling) == len(polls))
                destroy([node for node in nodes if node["voter"]])
                assert_salvaged(recover(cluster))
            finally:
                over.set()
        for each in polls:
            each.result()
        assert statuses <= {200, 503}


def test_a_wait_that_spans_a_recovery_does_not_deny_its_job() -> None:
    """Its node is paused, and then finds the new ledger at the old voters' addresses."""
    with harrow.LocalCluster(8, memory="64MiB") as cluster, contextlib.ExitStack() as held:
        voters, others = split_by_vote(cluster)
        path, waits = f"/v1/jobs/{submit_endless_job(cluster.client()).id}", []
        head = f"Host: x\r\nAuthorization: Bearer {cluster.token}\r\n\r\n"
        for node in others:
            host, port = node["address"].split(":")
            waits.append(
                held.enter_context(socket.create_connection((host, int(port)), PATIENCE_SECONDS))
            )
            tls.verify_without_tls(waits[-1], cluster.token, PATIENCE_SECONDS)
            waits[-1].sendall(f"GET {path}?wait=60 HTTP/1.1\r\n{head}".encode())
        for node in others:  # By then it has admitted the earlier request.
            request(cluster, "GET", f"{path}?wait=0.3", node=cluster.layout["nodes"].index(node))

        with contextlib.ExitStack() as paused:
            for node in others:
                pid = int(Path(node["pid_file"]).read_text())
                os.kill(pid, signal.SIGSTOP)
                paused.callback(os.kill, pid, signal.SIGCONT)
            for node in voters:
                kill(node)
            for node in voters:
                eventually(lambda node=node: not processes_naming(Path(node["data"])))
                shutil.rmtree(Path(node["data"], "ledger", "member"))
            done = recover_from(cluster, voters)
            assert "has been rebuilt" in done.stdout, done.stderr
        assert {status_of(each) for each in waits} <= {200, 503}


def final_status_of_hello(address: str, token: str) -> int | None:
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        with mock.patch.object(tls, "_answer_on", return_value=b""), pytest.raises(tls.Unverified):
            tls.verify_without_tls(connection, token, PATIENCE_SECONDS)  # It only sends.
        status = status_of(connection)
    return None if status == 503 else status


def test_a_node_that_was_paused_during_a_restore_denies_none_of_its_tokens(tmp_path: Path) -> None:
    def succeed(verb: str, cluster: harrow.LocalCluster) -> None:
        where = ["--address", cluster.addresses[0], "--token-file", cluster.layout["token_file"]]
        done = run_command(verb, tmp_path / "backup", *where)
        assert done.returncode == 0, done.stderr

    with harrow.LocalCluster(5, memory="64MiB") as cluster:
        token = cluster.client().issue_token("ada").token
        succeed("backup", cluster)
    with harrow.LocalCluster(10, memory="64MiB") as cluster:

        def final_status() -> int | None:
            status = request(cluster, "GET", "/v1/jobs", -1, headers=bearer(token)).status_code
            return None if status == 503 else status

        assert eventually(final_status) == 401
        assert eventually(lambda: final_status_of_hello(cluster.addresses[-2], token)) == 401
        time.sleep(2)  # The node also reads the tokens unasked, in its first round of chores.
        paused = cluster.client().nodes()[-2:]
        for node in paused:
            os.kill(node.pid, signal.SIGSTOP)
        with ThreadPoolExecutor() as pool:
            restored = pool.submit(succeed, "restore", cluster)
            wait([restored], timeout=7)  # Longer than a call's patience, and less than a lease.
            for node in paused:
                os.kill(node.pid, signal.SIGCONT)
        restored.result()
        assert eventually(lambda: final_status_of_hello(cluster.addresses[-2], token)) == 200
        assert eventually(final_status) == 200


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's own memory is several caps")
def test_long_job_ids_are_not_held_many_times_over() -> None:
    with harrow.LocalCluster(6, memory="64MiB") as cluster:
        client = cluster.client()
        token = client.issue_token("ada").token
        eventually(lambda: all(node.rates for node in client.nodes()))

        def peak_with(length: int) -> int:
            def poll(number: int) -> None:
                with https_client(cluster, -1) as connection:
                    for _ in range(10):
                        with contextlib.suppress(httpx.TransportError):
                            path = f"/v1/jobs/{number}{'j' * length}"
                            reply = connection.get(path, headers=bearer(token))
                            assert reply.status_code in (404, 503)

            node = client.nodes()[-1]
            with MemoryWatch([node]) as watch:
                for_each_seed(poll, range(70), threads=70)
            assert_within_caps(watch)
            return watch.peaks[0]

        usual = peak_with(18)
        assert peak_with(7700) < usual + 2 * CLIENTS_BUDGET_BYTES


def test_what_a_client_says_neither_forges_a_line_of_the_log_nor_controls_a_terminal(
    cluster: harrow.LocalCluster, client: harrow.Client
) -> None:
    product(client, "", owner="é\nforged\x1b[2K\x9b")
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    assert r"é\x0aforged\x1b[2K\x9b" in logs
    assert "\nforged" not in logs
