"""A folder knows its node and its cluster, and two nodes cannot share a name."""

import contextlib
import fcntl
import ipaddress
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually
from .test_care import blobs_of, kill, restart

VECTOR = np.arange(1.0, 301.0)


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        yield cluster


def command_of(node: dict, **flags) -> list[str]:
    command = list(node["command"])
    for name, value in flags.items():
        command[command.index("--" + name.replace("_", "-")) + 1] = str(value)
    return command


def newcomer(cluster: harrow.LocalCluster, name: str, number: int, **flags) -> dict:
    """Like the last node, on an address after it. It is taken down with the cluster."""
    last = cluster.layout["nodes"][-1]
    ip, port = last["address"].split(":")
    home = Path(last["log"]).parent.with_name(name)
    home.mkdir()
    node = {"data": home / "data", "log": home / "log", "pid_file": home / "pid"}
    node |= {"address": f"{ipaddress.ip_address(ip) + number}:{port}", **flags}
    node["log"].touch()
    return node | {"command": command_of(last, **node)}


def content_of(folder: str | Path) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in Path(folder).rglob("*") if file.is_file()}


def pid_of(client: harrow.Client, name: str) -> int | None:
    return next((node.pid for node in client.nodes() if node.id == name and node.alive), None)


def test_a_folder_is_refused_untouched_under_another_nodes_name(cluster):
    node = cluster.layout["nodes"][-1]
    renamed = newcomer(cluster, "renamed", 1, id="renamed")
    shutil.copytree(node["data"], renamed["data"], ignore=shutil.ignore_patterns("member", "*.new"))
    before = content_of(renamed["data"])
    process = subprocess.Popen(renamed["command"], process_group=0)
    eventually(lambda: process.poll() is not None or "started at" in renamed["log"].read_text())
    assert process.poll() == 2
    assert f"belongs to node {node['id']}" in renamed["log"].read_text()
    assert content_of(renamed["data"]) == before


def test_a_node_waits_for_the_folder_of_a_predecessor_that_is_still_dying(cluster):
    nobody = ",".join(f"127.0.0.{i}:1" for i in range(2, 7))  # So that it joins no cluster.
    node = newcomer(cluster, "successor", 3, id="successor", voters=nobody)
    node["data"].mkdir(mode=0o700)
    predecessor = os.open(node["data"], os.O_RDONLY)
    fcntl.flock(predecessor, fcntl.LOCK_EX)
    process = subprocess.Popen(node["command"], process_group=0)

    def has_opened_it() -> bool:
        files = Path(f"/proc/{process.pid}/fd")
        with contextlib.suppress(OSError):
            return node["data"].resolve() in [file.resolve() for file in files.iterdir()]

    eventually(lambda: process.poll() is not None or has_opened_it())
    os.close(predecessor)
    eventually(lambda: process.poll() is not None or "started at" in node["log"].read_text())
    assert process.poll() is None
    kill(node)


def assert_clients_keep_to_their_cluster(cluster, job: harrow.Job, moved: list[str]) -> None:
    """Its list has the addresses of hosts that now serve another, with the same secret."""
    for token in (cluster.token, cluster.client().issue_token("alice").token):
        with harrow.connect(cluster.addresses, token) as client:
            client._connection.learn(dict.fromkeys(moved, True))
            for _ in range(20):
                is_listed = job.id in [status.id for status in client.jobs()]
                assert is_listed == (token == cluster.token)


def test_a_folder_keeps_its_results_among_the_nodes_of_another_cluster(cluster):
    """The other cluster has the same secret, and its ledger knows none of the folder's jobs."""
    client, node = cluster.client(), cluster.layout["nodes"][-1]
    job = cluster.client(node["id"]).submit([VECTOR, VECTOR], ["a", "b"], "ab")
    job.result(PATIENCE_SECONDS)
    eventually(lambda: job.status().state == "done")
    holder = next(entry for entry in cluster.layout["nodes"][::-1] if blobs_of(entry))

    others = [newcomer(cluster, f"other{i}", 10 + i, id=f"other{i}") for i in range(5)]
    voters = ",".join(other["address"] for other in others)
    stray = newcomer(cluster, "stray", 20, id=holder["id"], voters=voters)
    stray["data"].mkdir(mode=0o700)
    for name in ("format", "node", "cluster"):
        if Path(holder["data"], name).exists():
            shutil.copy(Path(holder["data"], name), stray["data"])
    (result := stray["data"] / "store" / "blobs" / job.id / (64 * "a")).parent.mkdir(parents=True)
    result.write_bytes(b"result")
    for other in others:
        restart({"command": [w for w in command_of(other, voters=voters) if w != "--rejoin"]})
    eventually(lambda: all("the ledger answers" in other["log"].read_text() for other in others))

    restart(stray)
    eventually(
        lambda: "belongs to another cluster" in stray["log"].read_text() or not result.exists()
    )
    assert result.exists()
    assert "the ledger answers" not in stray["log"].read_text()
    assert_clients_keep_to_their_cluster(cluster, job, [other["address"] for other in others])
    for other in [*others, stray]:
        kill(other)
    assert client.job(job.id).result(PATIENCE_SECONDS).value.shape == (300, 300)


def test_a_second_node_of_one_name_waits_with_the_reason_until_the_first_has_gone(cluster):
    client, first = cluster.client(), cluster.layout["nodes"][-1]
    pid = eventually(lambda: pid_of(client, first["id"]))
    twin = newcomer(cluster, "twin", 2, id=first["id"])
    restart(twin)
    reason = f"another node named {first['id']} is live at {first['address']}"
    eventually(lambda: reason in (log := twin["log"].read_text()) or "the ledger answers" in log)
    assert reason in twin["log"].read_text()
    assert pid_of(client, first["id"]) == pid
    kill(first)
    eventually(lambda: pid_of(client, first["id"]) == int(twin["pid_file"].read_text()))
