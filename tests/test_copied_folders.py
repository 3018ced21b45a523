"""Voters whose folders are put back from copies deny nothing, and cost nothing."""

import shutil
import subprocess
from pathlib import Path

import harrow
from harrow import command

from .support import PATIENCE_SECONDS, eventually, request, run_command
from .test_archive import VECTOR, product, status_for
from .test_care import restart
from .test_destroying_last import stop
from .test_upgrade import stop as interrupt


def test_restored_voters_wait_for_a_recovery_that_brings_back_the_newer_work(
    tmp_path: Path,
) -> None:
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        voters = [node for node in nodes if node["voter"]]
        revoked = client.issue_token("bob")
        stop(cluster)
        for node in voters:
            shutil.copytree(node["data"], tmp_path / node["id"])
        for node in nodes:
            restart(node)
        later = product(client, "ab")
        later.result(PATIENCE_SECONDS)
        client.revoke_token(revoked.id)
        stop(cluster)
        for node in voters:
            shutil.rmtree(node["data"])
            shutil.move(tmp_path / node["id"], node["data"])
            restart(node)

        first, path = nodes.index(voters[0]), f"/v1/jobs/{later.id}"
        eventually(lambda: status_for(cluster, cluster.token, path, first))
        eventually(lambda: "are copies" in request(cluster, "GET", path, node=first).text)
        assert status_for(cluster, cluster.token, path, first) == 503
        for node in nodes:
            if not node["voter"]:
                restart(node)
        eventually(lambda: all(status_for(cluster, cluster.token, node=i) for i in range(8)))
        recovery = run_command("recover", "--dir", cluster.directory, "--accept-the-risk")
        assert "continues from the log" in recovery.stdout, recovery.stderr
        assert recovery.returncode == 1 and "salvaged" in recovery.stderr
        assert (later.result(PATIENCE_SECONDS).value == VECTOR[:, None] * VECTOR).all()
        assert status_for(cluster, revoked.token) == 401


def test_copies_that_are_put_back_over_the_voters_folders_at_once_are_noticed(tmp_path: Path):
    with harrow.LocalCluster(nodes=8, memory="64MiB") as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        voters = [node for node in nodes if node["voter"]]
        for node in voters:  # A file may vanish meanwhile.
            subprocess.run(["cp", "-a", node["data"], tmp_path / node["id"]], capture_output=True)
        later = product(client, "ab")
        later.result(PATIENCE_SECONDS)
        stop(cluster)
        for node in voters:
            subprocess.run(["cp", "-a", f"{tmp_path / node['id']}/.", node["data"]], check=True)
            restart(node)

        def is_told_of_copies() -> bool:
            reply = request(cluster, "GET", path, node=first)
            assert reply.status_code == 503
            return "are copies" in reply.text

        first, path = nodes.index(voters[0]), f"/v1/jobs/{later.id}"
        eventually(lambda: status_for(cluster, cluster.token, path, first))
        eventually(is_told_of_copies)


def test_folders_are_moved_one_at_a_time_as_fast_as_their_nodes_are_healthy() -> None:
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        job = product(cluster.client(), "ab")
        job.result(PATIENCE_SECONDS)
        for place, node in enumerate(cluster.layout["nodes"]):
            interrupt(node)
            old = Path(node["data"]).rename(node["data"] + ".old")
            subprocess.run(["cp", "-a", old, node["data"]], check=True)
            shutil.rmtree(old)
            mark = Path(node["data"], "ledger", "birthmark")
            copied = mark.read_bytes()
            restart(node)
            eventually(lambda at=place: status_for(cluster, cluster.token, "/v1/health", at) == 200)
            assert mark.read_bytes() != copied  # The folder is no copy any more.
        assert (job.result(PATIENCE_SECONDS).value == VECTOR[:, None] * VECTOR).all()


def test_up_says_that_restored_voters_wait_and_ends_once_they_are_recovered(tmp_path: Path) -> None:
    folder = tmp_path / "cluster"
    try:
        layout = command.report("up", "--dir", folder, "--nodes", "6", "--memory", "64MiB")
        run_command("down", "--dir", folder, "--keep-data")
        for node in layout["nodes"]:
            if node["voter"]:
                ledger = Path(node["data"], "ledger")
                shutil.copytree(ledger.rename(tmp_path / node["id"]), ledger)
        words = [command.find_program(), "up", "--dir", str(folder)]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as up:
            assert up.stderr and "still waiting" in up.stderr.readline()
            run_command("recover", "--dir", folder, "--accept-the-risk")
            assert up.wait() == 0
    finally:
        run_command("down", "--dir", folder, "--discard")
