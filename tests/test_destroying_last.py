"""A store outlasts a ledger that does not know its files, and the folder around it."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path

import httpx
import numpy as np
import pytest

import harrow
from harrow.command import find_program

from .support import PATIENCE_SECONDS, eventually, processes_naming, request
from .test_care import blobs_of, kill, logging, restart
from .test_identity import VECTOR, command_of, content_of, newcomer


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        yield cluster


def finish_a_job(cluster: harrow.LocalCluster) -> harrow.Job:
    job = cluster.client().submit([VECTOR, VECTOR], ["a", "b"], "ab")
    np.testing.assert_array_equal(job.result(PATIENCE_SECONDS).value, np.outer(VECTOR, VECTOR))
    return job


def files_of(cluster: harrow.LocalCluster, job: harrow.Job) -> list[Path]:
    files = [file for node in cluster.layout["nodes"] for file in blobs_of(node)]
    return [file for file in files if file.parent.name == job.id]


def stop(cluster: harrow.LocalCluster) -> None:
    for node in cluster.layout["nodes"]:
        kill(node)
    eventually(lambda: not processes_naming(cluster.directory / "nodes"))


def recover(cluster: harrow.LocalCluster) -> bool:
    command = [find_program(), "recover", "--dir", cluster.directory, "--accept-the-risk"]
    done = subprocess.run(command, capture_output=True, text=True)
    return "continues from" in done.stdout and done.returncode == 1 and "salvaged" in done.stderr


def test_the_results_of_jobs_that_a_recovery_forgets_stay_on_their_disks(cluster, tmp_path):
    nodes = cluster.layout["nodes"]
    ledgers = [Path(node["data"], "ledger") for node in nodes]
    remembered = finish_a_job(cluster)
    stop(cluster)
    shutil.copytree(ledgers[0], tmp_path / "backup")
    for node in nodes:
        restart(node)
    forgotten = finish_a_job(cluster)
    sha256 = request(cluster, "GET", f"/v1/jobs/{forgotten.id}").json()["result"]["sha256"]
    stop(cluster)
    results = [file for file in files_of(cluster, forgotten) if file.name == sha256]

    for ledger in ledgers:
        shutil.rmtree(ledger)
        # It would bring the job back.
        shutil.rmtree(ledger.parent / "store" / "archive", ignore_errors=True)
    shutil.copytree(tmp_path / "backup", ledgers[0])
    for node in nodes:
        restart(node)
    eventually(lambda: recover(cluster))
    warning = f"job {forgotten.id}: the ledger does not know it"
    eventually(lambda: len(logging(cluster, warning)) >= 3 or not all(map(Path.exists, results)))
    remembered.delete()
    eventually(lambda: not files_of(cluster, remembered))
    assert len(results) >= 3 and all(map(Path.exists, results))


def test_a_store_in_a_new_folder_is_refused_by_another_node_and_keeps_its_cluster(cluster):
    first = cluster.layout["nodes"][0]
    store = Path(first["data"], "store")
    eventually(lambda: (store / "cluster").exists())
    nobody = ",".join(f"127.0.0.{i}:1" for i in range(2, 7))  # So that it joins no cluster.
    node = newcomer(cluster, "heir", 1, id=first["id"], voters=nobody)
    shutil.copytree(store, node["data"] / "store")

    def start(**flags) -> int | None:
        node["log"].write_text("")
        process = subprocess.Popen(command_of(node, **flags), process_group=0)
        eventually(lambda: process.poll() is not None or "started at" in node["log"].read_text())
        return process.poll()

    before = content_of(node["data"])
    assert start(id="renamed") == 2
    assert f"belongs to node {first['id']}" in node["log"].read_text()
    assert content_of(node["data"]) == before
    assert start() is None
    kill(node)
    assert (node["data"] / "cluster").read_bytes() == (store / "cluster").read_bytes()


def test_first_voters_that_have_lost_their_ledgers_found_no_other_and_say_why(cluster):
    finish_a_job(cluster)
    stop(cluster)
    for node in cluster.layout["nodes"]:
        shutil.rmtree(Path(node["data"], "ledger"))
        restart({"command": [word for word in node["command"] if word != "--rejoin"]})

    def reason() -> str:
        with contextlib.suppress(httpx.TransportError):
            return request(cluster, "GET", "/v1/health").text
        return ""

    eventually(lambda: re.search("lost the folder `ledger`|belongs to cluster", reason()))
    assert "lost the folder `ledger`" in reason()
    assert not list(cluster.directory.glob("nodes/*/data/ledger/member/*"))
