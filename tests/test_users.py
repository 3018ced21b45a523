"""Tokens, privacy and quotas, as users and their administrator meet them."""

import contextlib
import io
import itertools
import json
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, request, run_command
from .test_openapi import OPERATIONS

# What docs/http-api.md promises.
REVOCATION_SECONDS = 3


@pytest.fixture
def new_user(cluster, client):
    """Gives a token and a client for someone whom the cluster has not met."""
    with contextlib.ExitStack() as stack:

        def make():
            token = client.issue_token(f"user-{uuid.uuid4().hex[:8]}")
            stack.callback(delete_jobs, client, token.user)
            return token, stack.enter_context(harrow.connect(cluster.addresses, token.token))

        yield make


def delete_jobs(client, owner):
    for job in client.jobs(owner=owner):
        client.job(job.id).delete()


def ask(cluster, token, method, path, node=0, **arguments):
    headers = {"Authorization": f"Bearer {token.token}"}
    return request(cluster, method, path, node, headers=headers, **arguments)


def submit_trace(client, scale=1.0, **options):
    return client.submit([scale * np.eye(2)] * 2, ["ab", "ba"], "", **options)


def submit_endless_job(client, **options):
    """Hours of work, like that of `support`, but far quicker to make and to plan."""
    ring = [(site, (site + 1) % 40) for site in range(40)]
    options |= {"min_slices": 1 << 38, "planning_seconds": 0.05}
    return client.submit([np.eye(2)] * 40, ring, (), **options)


def packed_vector(size):
    file = io.BytesIO()
    network = {"inputs": [["a"]], "output": [], "size_dict": {"a": size}}
    np.savez_compressed(file, network=json.dumps(network), t0=np.zeros(size))
    return file.getvalue()


@pytest.mark.instant_and_queued
def test_anothers_job_is_like_one_that_never_was(cluster, client, new_user):
    (ada, adas), (bob, bobs) = new_user(), new_user()
    done = submit_trace(adas, name="scan", idempotency_key="key")
    assert done.result(PATIENCE_SECONDS).value == 2
    running = submit_endless_job(adas)
    eventually(lambda: any(running.id in node.jobs for node in adas.nodes()))

    routes = [("GET", ""), ("GET", "?wait=60"), ("GET", "/result"), ("POST", "/cancel")]
    for method, rest in [*routes, ("DELETE", "")]:
        never = ask(cluster, bob, method, f"/v1/jobs/j0{rest}")
        for job in (done, running):
            reply = ask(cluster, bob, method, f"/v1/jobs/{job.id}{rest}")
            assert (reply.status_code, reply.text.replace(job.id, "j0")) == (404, never.text)
    assert bobs.jobs() == bobs.jobs(owner=ada.user) == bobs.jobs(name="scan") == []
    assert not any(node.jobs for node in bobs.nodes())

    same_key = submit_trace(bobs, 2.0, name="scan", idempotency_key="key")
    assert same_key.result(PATIENCE_SECONDS).value == 8
    assert [job.id for job in adas.jobs()] == [done.id, running.id]
    assert not client.job(running.id).status().ended


@pytest.mark.queued
def test_no_path_of_the_api_tells_of_anothers_job(cluster, new_user):
    (ada, adas), (bob, _) = new_user(), new_user()
    done = submit_trace(adas, name="secret-scan")
    done.wait(PATIENCE_SECONDS)
    running = submit_endless_job(adas, name="secret-scan")
    eventually(lambda: running.status().steps_done)
    paths = [name.split()[1] for name in OPERATIONS if name.startswith("GET ") and "{" not in name]
    assert {"/v1/timesheet", "/v1/usage", "/v1/nodes"} <= set(paths)

    def seen_by(token, path):
        return "".join(ask(cluster, token, "GET", path, node).text for node in range(13))

    for path in {*paths, "/metrics", "/metrics/cluster", "/metrics/targets"}:
        seen = seen_by(bob, path)
        assert not [word for word in (done.id, running.id, "secret-scan") if word in seen], path
    assert done.id in seen_by(ada, "/v1/timesheet")


@pytest.mark.queued
def test_a_plan_is_reused_only_for_its_owner(cluster, new_user):
    def plans():
        return {file.name for file in cluster.directory.glob("**/plans/*")}

    before = plans()
    for _, user in (new_user(), new_user()):
        submit_trace(user)
    assert len(plans() - before) >= 2


@pytest.mark.instant_and_queued
def test_some_deeds_are_the_administrators(cluster, client, new_user):
    token, user = new_user()
    for options in ({"owner": "other"}, {"priority": 1}):
        with pytest.raises(harrow.Unauthorized, match="only an administrator"):
            submit_trace(user, **options)
    assert submit_trace(user, owner=token.user, priority=-5).status().owner == token.user
    assert user.job(submit_trace(client, owner=token.user, priority=5).id)
    for route in [
        *(f"{method} /v1/nodes/n1/drain" for method in ("GET", "POST", "DELETE")),
        "GET /v1/tokens",
        f"POST /v1/tokens?user={token.user}",
        f"DELETE /v1/tokens/{token.id}",
        f"PUT /v1/quotas/{token.user}?jobs=1000",
        "GET /v1/quotas/other",
    ]:
        assert ask(cluster, token, *route.split()).status_code == 403, route
    assert ask(cluster, token, "GET", "/plans/" + "0" * 64).status_code == 401
    for name in ("admin", "", "..", "a/b", "a\nb", "a" * 65):
        with pytest.raises(harrow.Refused):
            client.issue_token(name)


@pytest.mark.instant_and_queued
def test_a_revoked_token_stops_on_every_node_even_in_a_wait(cluster, client, new_user):
    token, user = new_user()
    other = client.issue_token(token.user)
    job = submit_endless_job(user)

    def statuses(token):
        nodes = range(len(cluster.addresses))
        asked = itertools.product(("/v1/health", f"/v1/jobs/{job.id}"), nodes)
        with ThreadPoolExecutor() as pool:
            return set(pool.map(lambda to: ask(cluster, token, "GET", *to).status_code, asked))

    assert statuses(token) == {200}
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ask, cluster, token, "GET", f"/v1/jobs/{job.id}?wait=60")
        assert client.revoke_token(token.id) == client.revoke_token(token.id)
        with pytest.raises(harrow.Unauthorized):
            submit_trace(user)
        time.sleep(REVOCATION_SECONDS)
        assert (statuses(token), statuses(other)) == ({401}, {200})
        assert ask(cluster, other, "POST", f"/v1/jobs/{job.id}/cancel").is_success
        assert waiting.result().status_code == 401


def test_the_job_quota_holds_when_every_node_is_asked_at_once(cluster, client, new_user):
    token, user = new_user()
    client.set_quota(token.user, jobs=3)

    def submit_through(address):
        with harrow.connect(address, token.token, pinned=True) as pinned:
            try:
                return submit_endless_job(pinned, idempotency_key=address, wait_for_room=False).id
            except harrow.Refused as refusal:
                assert "has 3 unfinished jobs, and a quota of 3" in str(refusal)

    with ThreadPoolExecutor(len(cluster.addresses)) as pool:
        ids = dict(zip(cluster.addresses, pool.map(submit_through, cluster.addresses), strict=True))
    accepted = {address: id for address, id in ids.items() if id}
    assert len(accepted) == len(user.jobs()) == user.quota(token.user).unfinished_jobs == 3
    address, id = accepted.popitem()
    assert submit_through(address) == id
    user.job(id).cancel()
    submit_trace(user)


@pytest.mark.instant_and_queued
def test_the_upload_quota_holds_however_the_bytes_come(cluster, client):
    token = client.issue_token(f"user-{uuid.uuid4().hex[:8]}")
    client.set_quota(token.user, upload_bytes=10_000)
    for content in (bytes(10_001), iter([bytes(6_000)] * 2)):
        reply = ask(cluster, token, "POST", "/v1/jobs", content=content)
        assert reply.status_code == 413 and "quota is 10000" in reply.text
    reply = ask(cluster, token, "POST", "/v1/jobs", content=packed_vector(1000))
    assert reply.status_code == 400 and "16000 bytes" in reply.text and "10000" in reply.text
    assert ask(cluster, token, "POST", "/v1/jobs", content=packed_vector(625)).is_success


def test_the_commands_leave_the_token_nowhere_but_in_its_file(cluster, tmp_path):
    def run(*arguments):
        return run_command(*arguments, "--dir", cluster.directory)

    file = tmp_path / "cleo.token"
    issued = json.loads(run("token", "issue", "cleo", "--out", file, "--json").stdout)
    assert "token" not in issued and file.stat().st_mode & 0o077 == 0
    assert run("token", "issue", "cleo", "--out", file).returncode != 0
    assert "may have 7, of up to 2 MiB" in run("quota", "cleo", "--jobs=7", "--upload=2MiB").stdout
    assert "may have 7" in run("quota", "cleo", "--token-file", file).stdout
    assert "only an administrator" in run("token", "list", "--token-file", file).stderr
    assert issued["id"] in run("token", "revoke", "--user", "cleo").stdout
    (listed,) = json.loads(run("token", "list", "--user", "cleo", "--json").stdout)["tokens"]
    assert listed["revoked_at"]

    secret = file.read_bytes().split(b".")[2]
    ledger = [*cluster.directory.glob("**/*.wal")]
    assert any(issued["id"].encode() in path.read_bytes() for path in ledger)
    logs = [Path(node["log"]) for node in cluster.layout["nodes"]]
    for path in [*ledger, *logs, *Path("/proc").glob("[0-9]*/cmdline")]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            assert secret not in path.read_bytes(), path


def test_without_the_ledger_a_token_is_neither_taken_nor_denied():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        client = cluster.client()
        seen, unseen = client.issue_token("ada"), client.issue_token("bob")
        assert ask(cluster, seen, "GET", "/v1/jobs").is_success
        members = [
            node["etcd_pid"] for node in request(cluster, "GET", "/v1/nodes").json()["nodes"]
        ]

        def statuses():
            with ThreadPoolExecutor() as pool:
                replies = pool.map(lambda t: ask(cluster, t, "GET", "/v1/jobs"), (seen, unseen))
            found = {reply.status_code for reply in replies}
            assert found <= {200, 503}
            return found

        try:
            for pid in filter(None, members):
                os.kill(pid, signal.SIGSTOP)
            time.sleep(REVOCATION_SECONDS)
            assert statuses() == {503}
            assert [ask(cluster, t, "GET", "/metrics").status_code for t in (seen, unseen)] == [
                200,
                503,
            ]
        finally:
            for pid in filter(None, members):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
        eventually(lambda: statuses() == {200})
