"""A job is resumed on a node that is very slow, but has not failed."""

import os
import signal
import time

import pytest

import harrow
from bench.throttle import throttled

from .support import eventually, strip, submit

RESUME_SECONDS = 60
# Of about 2,000. A gang that resumes here has many snapshots to compute again.
BACKWARD_STEP = 1350


class Late(Exception):
    pass


# Not strict: the node may also be left because it misses a deadline, or be fast enough after all.
@pytest.mark.xfail(raises=Late, reason="N240: a gang is not moved for being slow to resume")
def test_a_job_resumes_in_time_though_its_only_member_is_slow_to_compute_snapshots_again():
    with harrow.LocalCluster(5, "80MiB", threads=1, checkpoint_seconds=0.7) as cluster:
        client = cluster.client()
        nodes = {node.id: node for node in client.nodes()}
        options = {"gang_size": 1, "verify": False, "planning_seconds": 0.5}
        job = submit(client, strip(9, 40), environments=True, **options)

        def gangs() -> list[harrow.GangStatus]:
            return job.status().gangs

        [old] = eventually(lambda: [g for g in gangs() if g.checkpoint_step > BACKWARD_STEP])
        os.killpg(nodes[old.nodes[0]].pid, signal.SIGKILL)
        deadline = time.monotonic() + RESUME_SECONDS
        [new] = eventually(lambda: [g for g in gangs() if g.epoch != old.epoch])
        with throttled(nodes[new.nodes[0]], factor=20):
            while not any(g.current_step > new.checkpoint_step for g in gangs()):
                if time.monotonic() > deadline:
                    raise Late(job.status().reason)
                time.sleep(0.5)
