"""A job is resumed on a node that hardly computes, but has not failed.

python -m tests.faults.slow_member. It depends on the host's speed, so it is not part of CI.
"""

import os
import signal
import time

import harrow

from ..holding import held_job
from ..support import eventually, strip, submit

RESUME_SECONDS = 60
# Of about 2,000. A gang that resumes here has many snapshots to compute again.
BACKWARD_STEP = 1350


def resume_on_a_slow_node(cluster: harrow.LocalCluster) -> None:
    client = cluster.client()
    nodes = {node.id: node for node in client.nodes()}
    options = {"gang_size": 1, "verify": False, "planning_seconds": 0.5}
    job = submit(client, strip(9, 40), environments=True, **options)

    def gangs() -> list[harrow.GangStatus]:
        return job.status().gangs

    [old] = eventually(lambda: [g for g in gangs() if g.checkpoint_step > BACKWARD_STEP])
    os.killpg(nodes[old.nodes[0]].pid, signal.SIGKILL)
    struck_at = time.monotonic()
    [new] = eventually(lambda: [g for g in gangs() if g.epoch != old.epoch])
    with held_job([nodes[new.nodes[0]]]) as hold:
        hold.wait_until(lambda: any(g.checkpoint_step > new.checkpoint_step for g in gangs()))
    took = time.monotonic() - struck_at
    print(f"it had saved work again after {took:.0f} s")
    assert took < RESUME_SECONDS
    assert job.result().stats.recoveries == 1


if __name__ == "__main__":
    with harrow.LocalCluster(5, "80MiB", threads=1, checkpoint_seconds=0.7) as five_nodes:
        resume_on_a_slow_node(five_nodes)
