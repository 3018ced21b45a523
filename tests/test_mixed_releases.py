"""While a cluster's format has not risen, nothing takes on that of an upgraded node."""

import os
import shutil
import signal
from pathlib import Path

import harrow

from .support import (
    eventually,
    processes_naming,
    run_command,
)
from .test_archive import assert_salvaged, recover
from .test_backup import has_product, multiply, succeed
from .test_upgrade import NEXT_FORMAT, find_program, needs_next_format, restart, stop


@needs_next_format
def test_an_upgrade_is_taken_back_after_a_new_disk_a_backup_and_a_recovery(tmp_path):
    with harrow.LocalCluster(nodes=11, memory="64MiB") as cluster:
        voting = {node.id for node in cluster.client().nodes() if node.voter}
        voters = [node for node in cluster.layout["nodes"] if node["id"] in voting]
        *upgraded, old = [node for node in cluster.layout["nodes"] if node not in voters]
        stop(upgraded[0])
        shutil.rmtree(upgraded[0]["data"])
        for node in upgraded:
            restart(cluster, node, NEXT_FORMAT)
        job = multiply(cluster.client())
        access = ["--address", upgraded[0]["address"], "--token-file", cluster.layout["token_file"]]
        assert run_command("backup", tmp_path, *access).returncode == 0

        for node in voters:
            os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)
        eventually(lambda: not any(processes_naming(Path(node["data"])) for node in voters))
        assert_salvaged(recover(cluster))
        run_command("recover", "--dir", cluster.directory, "--accept-the-loss").check_returncode()
        eventually(lambda: old["id"] in [one.id for one in cluster.client().nodes() if one.alive])

        restart(cluster, upgraded[0], find_program())
        assert run_command("restore", tmp_path, *access).returncode == 0
        succeed("backup", tmp_path, cluster)
        assert has_product(cluster.client(), job.id)
