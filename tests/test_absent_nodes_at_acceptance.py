"""A job is fitted to the nodes that can serve it now, and refused only if no others would do."""

import os
import signal

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, run_command
from .test_care import restart
from .test_identity import newcomer

RATES = {"core_flops": 3e10, "network_rate": 1e9, "disk_rate": 5e8, "cores": 32}


def test_a_job_that_needs_a_drained_node_waits_until_the_drain_is_undone():
    with harrow.LocalCluster(6, "64MiB", **RATES) as cluster:
        drain = ["drain", "--dir", cluster.directory, cluster.layout["nodes"][-1]["id"]]
        assert run_command(*drain).returncode == 0
        ones = np.ones((256, 256))
        job = cluster.client().submit([ones] * 3, ["ab", "bc", "ca"], "", gang_size=6)
        eventually(lambda: job.status().ended or "being drained" in job.status().reason)
        assert run_command(*drain, "--undo").returncode == 0
        assert job.result(PATIENCE_SECONDS).value == 256**3


def test_a_result_that_needs_a_drained_disk_is_refused():
    with harrow.LocalCluster(5, "256MiB", disk="64MiB", **RATES) as cluster:
        for number in (1, 2, 3):
            restart(newcomer(cluster, f"large{number}", number, id=f"large{number}", disk="1GiB"))
        client = cluster.client()
        eventually(lambda: sum(node.alive for node in client.nodes()) == 8)
        assert run_command("drain", "--dir", cluster.directory, "large3").returncode == 0
        with pytest.raises(harrow.Refused, match="--disk, or undo a drain"):
            client.submit(list(np.ones((2, 3030, 8))), ["ak", "bk"], "ab", verify=False)


def test_a_jobs_sums_are_not_fitted_to_the_disks_of_dead_nodes():
    left, right = np.random.default_rng(0).normal(size=(2, 860, 64))
    with harrow.LocalCluster(7, "64MiB", disk="64MiB", **RATES) as cluster:
        client = cluster.client()
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
        for node in client.nodes():
            if not node.voter:
                os.killpg(node.pid, signal.SIGKILL)
        eventually(lambda: sum(node.alive for node in client.nodes()) == 5)
        job = client.submit([left, right], ["ak", "bk"], "ab", sliced_indices=["k"], verify=False)
        np.testing.assert_allclose(job.result(PATIENCE_SECONDS).value, left @ right.T, atol=1e-9)
