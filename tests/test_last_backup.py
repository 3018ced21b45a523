"""`harrow backup --close` and `harrow reopen`: docs/backup.md."""

import os
import signal
import subprocess
from collections.abc import Iterator

import pytest

import harrow
from harrow.command import find_program

from .support import (
    PATIENCE_SECONDS,
    environment_for,
    eventually,
    request,
    run_command,
    submit_endless_job,
)
from .test_archive import destroy
from .test_backup import has_product, multiply, refusal, succeed
from .test_preemption import Children


@pytest.fixture(scope="module")
def cluster() -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(nodes=6, memory="64MiB", instant_flops=1e9) as cluster:
        yield cluster


def is_closed(cluster: harrow.LocalCluster, node: int = 0) -> bool:
    reply = request(cluster, "PUT", "/v1/quotas/alice?jobs=3", node=node)
    return reply.status_code == 503 and "closed" in reply.text


def test_a_closed_cluster_serves_reads_and_confirms_no_change_until_it_is_reopened(
    cluster, tmp_path
):
    client = cluster.client()
    job, token = multiply(client), client.issue_token("alice")
    running = submit_endless_job(client)
    eventually(lambda: running.status().steps_done)
    assert run_command("backup", tmp_path, "--close", "--dir", cluster.directory).returncode == 0
    steps = running.status().steps_done

    assert is_closed(cluster) and has_product(client, job.id)
    for method, path in [
        ("DELETE", f"/v1/jobs/{job.id}"),
        ("DELETE", f"/v1/tokens/{token.id}"),
        ("POST", "/v1/tokens?user=bob"),
    ]:
        assert request(cluster, method, path).status_code == 503
    with pytest.raises(harrow.Unavailable):
        multiply(harrow.connect(cluster.addresses, cluster.token, patience=1))
    assert "reopen" in refusal("restore", tmp_path, cluster)
    assert [status.id for status in client.jobs()] == [job.id, running.id]
    assert running.status().steps_done == steps

    assert run_command("reopen", "--dir", cluster.directory).returncode == 0
    eventually(lambda: running.status().steps_done > steps)
    running.cancel()
    multiply(client)


def test_a_job_that_a_closed_cluster_holds_up_says_so(cluster, tmp_path):
    job = submit_endless_job(cluster.client())
    eventually(lambda: job.status().steps_done)
    run_command("backup", tmp_path, "--close", "--dir", cluster.directory).check_returncode()
    reason = job.status().reason
    run_command("reopen", "--dir", cluster.directory).check_returncode()
    job.delete()
    assert reason.startswith("the cluster is closed")


def test_a_backup_of_a_closed_cluster_waits_for_no_save(cluster, tmp_path):
    job = submit_endless_job(cluster.client())
    eventually(lambda: job.status().steps_done)
    close = "backup", tmp_path, "--close", "--dir", cluster.directory
    run_command(*close).check_returncode()
    again = run_command(*close, "--save-seconds", "1")
    run_command("reopen", "--dir", cluster.directory).check_returncode()
    job.delete()
    assert again.returncode == 0 and "did not save in time" not in again.stderr


def test_a_cluster_opens_again_if_the_node_that_makes_its_last_backup_dies(cluster, tmp_path):
    job = multiply(cluster.client())
    succeed("backup", tmp_path, cluster)
    # The next backup reads this file through, and so never gets any further.
    (result,) = tmp_path.glob(f"harrow-files/{job.id}-*")
    os.truncate(result, 2**40)
    maker = next(node for node in cluster.client().nodes() if not node.voter)
    command = [find_program(), "backup", tmp_path, "--close", "--address", maker.address]
    with subprocess.Popen(command, env=environment_for(cluster)) as backup:
        try:
            eventually(lambda: is_closed(cluster))
        finally:
            os.kill(maker.pid, signal.SIGSTOP)
            backup.kill()
    os.kill(maker.pid, signal.SIGKILL)
    eventually(lambda: not is_closed(cluster))
    multiply(cluster.client())


def test_a_closed_cluster_stops_cleanly_and_blames_no_coordinator(tmp_path):
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        nodes = Children(cluster)
        job = submit_endless_job(nodes.client)
        eventually(lambda: job.status().steps_done)
        run_command("backup", tmp_path, "--close", "--dir", cluster.directory).check_returncode()
        closed = request(cluster, "GET", f"/v1/jobs/{job.id}").json()
        for leaving in {closed["coordinator"]}, nodes.nodes.keys() - {closed["coordinator"]}:
            nodes.give_notice(*leaving)
            assert nodes.exit_codes(*leaving) == {0}

        nodes.start(*nodes.nodes)
        assert job.status().state == "paused"
        run_command("reopen", "--dir", cluster.directory).check_returncode()
        eventually(lambda: job.status().steps_done > closed["steps_done"])
        assert not any("committed nothing" in nodes.log(name) for name in nodes.nodes)


def test_a_closed_cluster_stays_so_through_a_recovery(tmp_path):
    with harrow.LocalCluster(nodes=10, memory="64MiB") as cluster:
        cluster.client().issue_token("alice")
        run_command("backup", tmp_path, "--close", "--dir", cluster.directory).check_returncode()
        destroy([node for node in cluster.layout["nodes"] if node["voter"]])
        run_command("recover", "--dir", cluster.directory, "--accept-the-risk")
        client = cluster.client(patience=PATIENCE_SECONDS)
        assert client.tokens("alice")
        # At first it has too few voters for any change.
        eventually(lambda: is_closed(cluster, node=-1) or client.quota("alice").jobs == 3)
        assert client.quota("alice").jobs != 3
        run_command("reopen", "--dir", cluster.directory).check_returncode()
        client.issue_token("bob")
