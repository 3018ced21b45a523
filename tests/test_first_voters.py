"""`--voters` that names too few nodes, or a host that is no more."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

import harrow

from .networks import random_network
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    processes_naming,
    request,
    run_command,
    submit,
)

# No name server is asked about this, and none could know it.
GONE = "retired..host:7411"


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=7, memory="64MiB") as cluster:
        yield cluster


def cut_power(cluster: harrow.LocalCluster, already_off: str | None = None) -> None:
    for node in cluster.client().nodes():
        if node.id != already_off:
            os.killpg(node.pid, signal.SIGKILL)
    for node in cluster.layout["nodes"]:
        eventually(lambda node=node: not processes_naming(node["data"].encode()))


def command_of(node: dict, voters: list[str], rejoin: bool) -> list[str]:
    words = [word for word in node["command"] if rejoin or word != "--rejoin"]
    words[words.index("--voters") + 1] = ",".join(voters)
    return words


@contextmanager
def running(commands: list[list[str]]):
    processes = [subprocess.Popen(command, start_new_session=True) for command in commands]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_a_founders_name_that_is_gone_keeps_no_node_and_no_command_down(cluster):
    problem = random_network(0)
    job = submit(cluster.client(), problem)
    job.result(PATIENCE_SECONDS)
    cut_power(cluster)
    voters = [GONE, *cluster.addresses[1:5]]
    with running([command_of(node, voters, False) for node in cluster.layout["nodes"]]) as nodes:
        access = ("--address", ",".join(voters), "--token-file", cluster.layout["token_file"])

        def is_served():
            assert all(node.poll() is None for node in nodes)
            return run_command("status", job.id, *access).returncode == 0

        eventually(is_served)
        assert_right(problem, job.result(PATIENCE_SECONDS))


def test_a_new_cluster_is_not_founded_without_a_voter_whose_name_is_unknown(cluster, tmp_path):
    words = command_of(cluster.layout["nodes"][1], [GONE, *cluster.addresses[1:5]], False)
    words[words.index("--data") + 1] = tmp_path
    done = run_command(*words[1:])
    assert done.returncode == 2
    assert "correct --voters, or add --rejoin" in done.stderr


def test_two_names_of_one_voter_keep_a_node_only_from_founding(cluster, tmp_path):
    cut_power(cluster)
    # A second way to write the same address.
    voters = [cluster.addresses[1].replace(":", ":0"), *cluster.addresses[1:5]]
    commands = [command_of(node, voters, False) for node in cluster.layout["nodes"]]
    founder = list(commands[1])
    founder[founder.index("--data") + 1] = tmp_path
    done = run_command(*founder[1:])
    assert done.returncode == 2 and "listed twice" in done.stderr
    with running(commands) as nodes:

        def is_served():
            assert all(node.poll() is None for node in nodes)
            return run_command("nodes", "--dir", cluster.directory).returncode == 0

        eventually(is_served)


def test_no_job_is_taken_while_the_ledger_has_fewer_than_four_voters(
    cluster, tmp_path, monkeypatch
):
    cut_power(cluster)
    for node in cluster.layout["nodes"]:
        shutil.rmtree(node["data"])
    etcd = tmp_path / "etcd"  # It founds a ledger, but joins none.
    refusal = 'case "$*" in *state=existing*) exit 1;; esac'
    etcd.write_text(f'#!/bin/sh\n{refusal}\nexec {shutil.which("etcd")} "$@"\n')
    etcd.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    commands = [command_of(node, cluster.addresses[:3], False) for node in cluster.layout["nodes"]]
    with running(commands):
        client = cluster.client()
        eventually(lambda: sum(node.alive for node in client.nodes()) == len(commands))

        def is_turned_away():
            with pytest.raises(harrow.Unavailable) as error:
                submit(cluster.client(patience=1), random_network(0))
            return "has only 3 of its 5 voters" in str(error.value)

        eventually(is_turned_away)
        assert not list(client.jobs())


def test_a_lone_voter_that_is_restored_from_a_backup_denies_nothing(cluster, tmp_path):
    cut_power(cluster)
    nodes = cluster.layout["nodes"]
    for node in nodes:
        shutil.rmtree(node["data"])
    commands = [command_of(node, cluster.addresses[:1], False) for node in nodes[:5]]
    ledger, client = Path(nodes[0]["data"], "ledger"), cluster.client(nodes[0]["id"])

    def status_of(path: str, token: str = cluster.token) -> int:
        headers = {"Authorization": f"Bearer {token}"}
        return request(cluster, "GET", path, headers=headers).status_code

    with running(commands[:1]) as [founder]:
        eventually(lambda: client.nodes() and (ledger / "roster").exists())
        os.killpg(founder.pid, signal.SIGSTOP)
        os.waitpid(founder.pid, os.WUNTRACED)
        # Without its birthmark, the copy stands for a block snapshot, which no node can notice.
        left_out = shutil.ignore_patterns("*.tmp", "birthmark*")
        shutil.copytree(ledger, tmp_path / "backup", ignore=left_out)
        os.killpg(founder.pid, signal.SIGCONT)
        with running(commands[1:]):
            eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
            token = client.issue_token("alice").token
    eventually(lambda: not processes_naming(str(ledger.parent).encode()))
    shutil.rmtree(ledger)
    shutil.move(tmp_path / "backup", ledger)
    with running(commands[:1]):
        client.nodes()
        for path in ("/v1/jobs", "/v1/jobs/j2" + 18 * "0", "/v1/tokens"):
            assert status_of(path) == status_of(path, token) == 503
        assert status_of("/v1/nodes", token) == 503
        with running(commands[1:]):
            eventually(lambda: status_of("/v1/jobs", token) == 200)


def test_a_ledger_of_two_founders_grows_to_five_and_survives_them(cluster):
    cut_power(cluster)
    for node in cluster.layout["nodes"]:
        shutil.rmtree(node["data"])
    commands = [command_of(node, cluster.addresses[:2], False) for node in cluster.layout["nodes"]]
    with running(commands) as nodes:
        client, problem = cluster.client(), random_network(0)
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
        job = submit(client, problem)
        for founder in nodes[:2]:
            founder.kill()
        assert_right(problem, job.result(PATIENCE_SECONDS))
