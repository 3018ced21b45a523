"""A node that has failed a job once, in a real cluster that is full."""

import os
import signal

import harrow

from .faults.standstills import products
from .support import eventually, submit, submit_endless_job


def test_a_preempted_job_gets_its_turn_once_a_silent_node_is_back() -> None:
    with harrow.LocalCluster(nodes=7, memory="64MiB", max_flops=2e9) as cluster:
        client = cluster.client()
        options = {"verify": False, "planning_seconds": 0.2}
        struck = submit(client, products(12, 12, 14, count=1200), gang_size=5, **options)
        preempted = submit(client, products(10, 10, 12, count=2500), gang_size=2, **options)
        assert [job.status().plan.min_nodes for job in (struck, preempted)] == [5, 2]
        [gang] = eventually(lambda: preempted.status().gangs and struck.status().gangs)
        later = submit_endless_job(client, priority=-1)

        # It comes back before its lease ends, and so stays a suspect.
        [victim] = [node for node in client.nodes() if node.id == gang.nodes[1]]
        others = [address for address in cluster.addresses if victim.address not in address]
        with harrow.connect(others, cluster.token, ca_file=cluster.ca_file) as bystander:
            watched = bystander.job(later.id)
            os.kill(victim.pid, signal.SIGSTOP)
            try:
                eventually(lambda: watched.status().gangs)
            finally:
                os.kill(victim.pid, signal.SIGCONT)

        eventually(lambda: not later.status().gangs)
        for job in struck, preempted:
            steps = job.status().steps_done
            eventually(lambda job=job, steps=steps: job.status().steps_done > steps)
