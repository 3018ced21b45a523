"""SIGTERM is notice: a node saves, and hands over what it has, before it stops."""

import os
import shutil
import signal

import numpy as np

import harrow
from bench.memory import on_this_host

from .support import PATIENCE_SECONDS, assert_right, eventually, run_command, strip, submit

NEVER = 3600


def stop(nodes: list[harrow.Node]) -> None:
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: not any(on_this_host(node) for node in nodes))


def step_of(job: harrow.Job) -> int:
    return max((gang.current_step for gang in job.status().gangs), default=0)


def test_four_nodes_that_leave_together_with_their_disks_cost_no_work_result_or_quorum():
    settings = {"checkpoint_seconds": NEVER, "max_flops": 1e9}
    with harrow.LocalCluster(nodes=9, memory="64MiB", **settings) as cluster:
        client = cluster.client()
        a, b = np.random.default_rng(0).random((2, 64, 64))
        product = client.submit([a, b], ["ij", "jk"], "ik")
        product.wait(PATIENCE_SECONDS)
        problem = strip(9, 60)
        job = submit(client, problem, gang_size=6, verify=False, planning_seconds=0.1)
        reached = eventually(lambda: (step := step_of(job)) > 50 and step)

        folders = {node["id"]: node["data"] for node in cluster.layout["nodes"]}

        def worth(node: harrow.Node) -> tuple[bool, bool]:
            holds_result = os.path.exists(f"{folders[node.id]}/store/ending/{product.id}")
            return holds_result, node.voter

        leaving = sorted(client.nodes(), key=worth)[-4:]
        stop(leaving)
        for node in leaving:
            shutil.rmtree(folders[node.id])

        assert sum(node.voter for node in client.nodes() if node.alive) == 5
        assert all(gang.checkpoint_step >= reached for gang in job.status().gangs)
        assert np.allclose(product.result(PATIENCE_SECONDS).value, a @ b)
        result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats.recoveries == 0


def test_a_whole_cluster_that_is_stopped_saves_first_and_comes_back_in_service(monkeypatch):
    monkeypatch.delenv("HARROW_MAX_FLOPS")  # `up` would refuse to change the cluster's.
    settings = {"checkpoint_seconds": NEVER, "max_flops": 3e9}
    with harrow.LocalCluster(nodes=6, memory="64MiB", **settings) as cluster:
        client = cluster.client()
        job = submit(client, strip(9, 200), gang_size=1, verify=False, planning_seconds=0.1)
        reached = eventually(lambda: (step := step_of(job)) > 20 and step)
        stop(client.nodes())
        assert run_command("up", "--dir", cluster.directory).returncode == 0
        assert not any(node.draining for node in client.nodes())
        [gang] = eventually(lambda: job.status().gangs)
        assert gang.checkpoint_step >= reached
