"""Known issues: one operation, or one restore, can be longer than the promises allow."""

import time

import pytest

import harrow

from .faults.standstills import products
from .support import PATIENCE_SECONDS, submit
from .test_planner import PRODUCTION, two_terabyte_strip


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="none is taken within an operation")
def test_checkpoints_are_taken_within_one_long_product():
    with harrow.LocalCluster(5, memory="1GiB", checkpoint_seconds=0.05) as cluster:
        job = submit(cluster.client(), products(12, 13, 14, count=1), gang_size=2, verify=False)
        deadline = time.monotonic() + PATIENCE_SECONDS
        saved_step, saved_fraction, most_unsaved = 0, 0.0, 0.0
        while not (status := job.status()).ended and time.monotonic() < deadline:
            if status.gangs and status.gangs[0].checkpoint_step > saved_step:
                saved_step, saved_fraction = status.gangs[0].checkpoint_step, status.fraction_done
            most_unsaved = max(most_unsaved, status.fraction_done - saved_fraction)
            time.sleep(0.02)
        assert max(most_unsaved, 1 - saved_fraction) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disks cannot read that fast")
def test_every_job_that_fits_resumes_within_a_minute():
    network, slow = two_terabyte_strip(), PRODUCTION | {"disk_rate": 0.2e9}
    plan = harrow.plan(network.inputs, [], network.size_dict, nodes=16, seconds=1, **slow)
    assert plan.resume_seconds <= 60
