"""A gang that is far slower than predicted saves in time."""

import harrow

from .support import eventually, strip, submit


def test_a_gang_of_two_that_is_far_slower_than_predicted_saves_in_the_first_third_of_its_steps():
    """It is predicted to take 0.2 s, and so must look at the clock within a few hundredths."""
    rates = {"max_flops": 5e7, "core_flops": 1e11, "network_rate": 1e11, "disk_rate": 5e8}
    options = {"gang_size": 2, "verify": False, "planning_seconds": 0.1}
    with harrow.LocalCluster(5, "64MiB", checkpoint_seconds=0.05, **rates) as cluster:
        job, saved = submit(cluster.client(), strip(7, 20), **options), set()

        def has_saved_or_ended() -> bool:
            status = job.status()
            saved.update(gang.checkpoint_step for gang in status.gangs if gang.checkpoint_step)
            return bool(saved) or status.state == "done"

        eventually(has_saved_or_ended)
        assert saved and min(saved) < job.status().steps_total / 3
