"""A job that was given a gang's size follows a loss of nodes too."""

import pytest

import harrow

from .support import eventually, strip, submit
from .test_care import kill
from .test_following import saved_step


@pytest.mark.filterwarnings("ignore:.*may not hold it after two failures")
def test_a_job_with_a_gang_size_goes_on_after_two_failures():
    options = {"gang_size": 8, "symmetry": False, "verify": False, "planning_seconds": 0.5}
    with harrow.LocalCluster(8, "64MiB", max_flops=3e8, checkpoint_seconds=2) as cluster:
        client = cluster.client()
        job = submit(client, strip(11, 14), **options)
        assert job.status().plan.min_nodes > 6
        eventually(lambda: saved_step(job))
        (old,) = job.status().gangs
        others = [node.id for node in client.nodes() if not node.voter][:2]
        for node in cluster.layout["nodes"]:
            if node["id"] in others:
                kill(node)

        def computes(gang: harrow.GangStatus) -> bool:
            return gang.epoch > old.epoch and gang.current_step > (gang.resumed_at or 0)

        eventually(lambda: any(map(computes, job.status().gangs)))
        assert job.status().plan.min_nodes <= 6
