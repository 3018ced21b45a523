"""What a cluster does about its disks and its missing nodes, without being asked."""

import hashlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, assert_right, eventually, request, strip, submit


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=7, memory="64MiB") as cluster:
        yield cluster


def blobs_of(node: dict) -> list[Path]:
    folder = Path(node["data"], "store", "blobs")
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


def good_copies(cluster: harrow.LocalCluster, sha256: str) -> list[tuple[dict, Path]]:
    def is_good(file: Path) -> bool:
        try:
            return hashlib.sha256(file.read_bytes()).hexdigest() == sha256
        except FileNotFoundError:
            return False

    nodes = cluster.layout["nodes"]
    return [(node, file) for node in nodes for file in blobs_of(node) if is_good(file)]


def kill(node: dict) -> None:
    os.killpg(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)


def restart(node: dict) -> None:
    subprocess.Popen(node["command"], process_group=0, stdout=subprocess.DEVNULL)


def count_alive(client: harrow.Client) -> int:
    return sum(node.alive for node in client.nodes())


def test_a_result_outlives_all_its_first_copies_and_goes_when_deleted(cluster, client):
    vector = np.arange(1.0, 301.0)
    job = client.submit([vector, vector], ["a", "b"], "ab")
    job.result(PATIENCE_SECONDS)
    sha256 = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]["sha256"]
    (_, rotting), (_, removed), (last_holder, _), *_ = good_copies(cluster, sha256)

    rotting.write_bytes(b"rot" + rotting.read_bytes()[3:])
    removed.unlink()
    eventually(lambda: len(good_copies(cluster, sha256)) >= 3)

    kill(last_holder)
    eventually(lambda: count_alive(client) == 6)
    shutil.rmtree(last_holder["data"])
    restart(last_holder)
    eventually(lambda: len(good_copies(cluster, sha256)) >= 3)
    value = client.job(job.id).result(PATIENCE_SECONDS).value
    np.testing.assert_array_equal(value, np.outer(vector, vector))

    job.delete()
    eventually(lambda: not any(blobs_of(node) for node in cluster.layout["nodes"]))


def test_a_plan_is_reused_whichever_node_is_asked(cluster):
    problem = strip(6, 20)
    kept = []
    for node in cluster.layout["nodes"][:2]:
        assert_right(problem, submit(cluster.client(node["id"]), problem).result(PATIENCE_SECONDS))
        plans = cluster.directory.glob("nodes/*/data/store/plans/*")
        kept.append({plan: plan.stat().st_mtime_ns for plan in plans})
    assert kept[0] == kept[1], "planning again would have stored the plan again"


def test_a_job_for_absent_nodes_waits_and_too_few_nodes_refuse(cluster, client):
    absent = cluster.layout["nodes"][4:]
    kill(absent[-1])
    eventually(lambda: count_alive(client) == 6)
    problem = strip(11, 12)  # Unsliced, it needs the memory of seven nodes.
    job = submit(client, problem, gang_size=7)
    eventually(lambda: job.status().state == "paused" and "7" in job.status().reason)

    for node in absent[:-1]:
        kill(node)
    eventually(lambda: count_alive(client) == 4)
    with pytest.raises(harrow.Refused, match="5 live nodes, but there are 4"):
        submit(client, problem)

    for node in absent:
        restart(node)
    assert_right(problem, job.result(PATIENCE_SECONDS))
