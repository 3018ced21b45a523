"""Saves go on beside a waiting job and a full disk, and a queue costs the nodes nothing.

The simulator tests the rules: see told_to_save.test.cc and long_queues.test.cc.
"""

import numpy as np
import pytest

import harrow

from .support import eventually, request, strip, submit
from .test_care import DISK, fill, kill
from .test_following import logs_of
from .test_long_operations import PATH, one_product
from .test_preemption import NEVER, Children


def test_a_waiting_job_does_not_stop_a_gang_that_finishes_its_block_for_a_notice():
    matrices = list(np.random.default_rng(0).standard_normal((3, 720, 720)))  # A product of 30 s.
    rates = {"max_flops": 4e6, "core_flops": 1e10, "network_rate": 1e9, "disk_rate": 5e8}
    with harrow.LocalCluster(6, "64MiB", checkpoint_seconds=NEVER, **rates) as cluster:
        nodes = Children(cluster)
        job = nodes.client.submit(matrices, ["ab", "bc", "ca"], (), gang_size=6, verify=False)
        eventually(lambda: job.status().fraction_done)
        leaving = next(name for name in nodes.nodes if name not in nodes.voters())
        nodes.give_notice(leaving)
        submit(nodes.client, strip(8, 12), planning_seconds=0.1)
        assert nodes.exit_codes(leaving) == {0}
        assert "must stop for another job" not in logs_of(cluster)


@pytest.mark.parametrize("members, rank", [(5, 0), (5, 4), (1, 0)])
def test_one_full_disk_stops_no_save_within_a_long_product(members, rank):
    arrays, inputs = one_product(1536, 1536, 1536)
    options = {"optimize": PATH, "objective": "flops", "gang_size": members, "verify": False}
    limits = {"disk": DISK, "checkpoint_seconds": 0.05, "core_flops": 1e8, "max_flops": 1e8}
    with harrow.LocalCluster(5, "256MiB", **limits) as cluster:
        client = cluster.client()
        eventually(lambda: all(node.rates for node in client.nodes()))
        job = client.submit(arrays, inputs, "", **options)

        def saved_beyond(step: float) -> list[harrow.GangStatus]:
            return [gang for gang in job.status().gangs if gang.checkpoint_step > step]

        (gang,) = eventually(lambda: saved_beyond(2))
        fill(next(node for node in cluster.layout["nodes"] if node["id"] == gang.nodes[rank]))
        eventually(lambda: "no room" in job.status().reason or "no room" in logs_of(cluster))
        last = max((one.checkpoint_step for one in job.status().gangs), default=2)
        eventually(lambda: saved_beyond(max(last, gang.checkpoint_step)))
        assert job.status().fraction_done < 0.9  # The product takes a minute, and is nearly all.


def ising_search(width: int) -> tuple[tuple, dict]:
    """Two eigenvalues of a row of the Ising model. With 21 spins it needs six nodes of 64 MiB."""
    before, after = ([f"{side}{k}" for k in range(width)] for side in "ab")
    inputs = [(before[k], after[k]) for k in range(width)]
    inputs += [(after[k - 1], after[k]) for k in range(width)]
    arrays = [np.exp(0.44 * np.array([[1, -1], [-1, 1]]))] * len(inputs)
    options = {"eigenvalues": 2, "krylov_vectors": 12, "before": before, "after": after}
    return (arrays, inputs, ()), options


@pytest.mark.filterwarnings("ignore:.*may not hold it after two failures")
def test_only_a_few_of_the_queued_jobs_that_no_longer_fit_get_coordinators():
    network, options = ising_search(21)
    with harrow.LocalCluster(7, "64MiB", cores=7, max_flops=1e8) as cluster:
        client = cluster.client()
        running = submit(client, strip(11, 30), planning_seconds=0.1)
        queued = [client.submit(*network, planning_seconds=0.1, **options) for _ in range(16)]
        assert running.status().plan.min_nodes <= 5 < queued[0].status().plan.min_nodes
        voters = {node.id for node in client.nodes() if node.voter}
        for node in cluster.layout["nodes"]:
            if node["id"] not in voters:
                kill(node)
        eventually(lambda: all(job.status().state == "paused" for job in queued[8:]))
        eventually(lambda: any(f"{job.id}: coordinating" in logs_of(cluster) for job in queued))
        shown = [request(cluster, "GET", f"/v1/jobs/{job.id}").json() for job in queued]
        assert sum(bool(status["coordinator"]) for status in shown) <= 5
