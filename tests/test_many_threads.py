"""Nodes whose threads each take whole slices, or whole blocks."""

import os
import signal

import pytest

import harrow
from bench.memory import MemoryWatch

from .support import PATIENCE_SECONDS, assert_right, assert_within_caps, eventually, strip, submit

CLUSTER = {"memory": "128MiB", "threads": 4}


@pytest.mark.parametrize(
    ("problem", "options"),
    [(strip(4, 12), {"min_slices": 1 << 13}), (strip(10, 24), {"gang_size": 3})],
    ids=["slices", "blocks"],
)
def test_the_loss_of_a_node_of_many_threads_costs_only_time(problem, options):
    with harrow.LocalCluster(6, checkpoint_seconds=0.1, **CLUSTER) as cluster:
        client = cluster.client()
        with MemoryWatch(client.nodes()) as watch:
            job = submit(client, problem, planning_seconds=0.2, **options)
            nodes = {node.id: node for node in watch.nodes}
            status = eventually(lambda: (s := job.status()) and (s.gangs or s.ended) and s)
            if status.gangs:
                os.killpg(nodes[status.gangs[0].nodes[-1]].pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
    assert_right(problem, result)
    assert_within_caps(watch)
