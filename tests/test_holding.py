"""Other tests hold a job still, for longer on a busy machine. That must not count as a fault."""

import time

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .holding import held_job
from .support import submit

# Beyond kCrawlsAfter, with room for a few samples that find a thread running.
HELD_SECONDS = 22


def test_members_that_are_held_for_long_are_not_said_to_have_slow_disks():
    problem = Recipe("deep", Grid(2, 11, 400)).make(seed=0)
    with harrow.LocalCluster(5, "64MiB") as cluster:
        client = cluster.client()
        nodes = client.nodes()
        submit(client, problem, gang_size=5, planning_seconds=0.2)
        with held_job(nodes) as hold:
            until = time.monotonic() + HELD_SECONDS
            hold.wait_until(lambda: time.monotonic() > until)
        for node in cluster.layout["nodes"]:
            with open(node["log"]) as log:
                assert "its disk is too slow" not in log.read()
