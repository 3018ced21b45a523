"""As in test_hangs.py, but the gang is the one that checks the answer."""

import harrow

from .holding import stopped_thread
from .support import PATIENCE_SECONDS, assert_right, eventually, strip, submit
from .test_hangs import assert_resumes_without


def test_a_check_goes_on_without_a_member_whose_thread_hangs():
    problem = strip(8, 160)
    # The check outlasts the 15 s in which a hang is found, or a duplicate would end it unseen.
    with harrow.LocalCluster(7, "64MiB", max_flops=7e8, checkpoint_seconds=0.5) as cluster:
        client = cluster.client()
        job = submit(client, problem, gang_size=3, verify=True)
        assert job.status().slices_total == 1  # So each run has one range.
        check, *_ = eventually(
            lambda: [gang for gang in job.status().gangs if gang.range and gang.checkpoint_step]
        )
        victim = next(node for node in client.nodes() if node.id == check.nodes[-1])
        with stopped_thread(victim, "compute"):
            assert_resumes_without(job, victim)
            result = job.result(PATIENCE_SECONDS)
    assert_right(problem, result)
    assert result.assurance == "measured"
