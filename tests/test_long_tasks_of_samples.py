"""A task of whole samples that takes far longer than predicted is saved like any other work."""

import os
import signal

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually


@pytest.mark.parametrize(
    ("fault", "checkpoint_seconds"),
    [(signal.SIGKILL, 0.5), (signal.SIGTERM, 3600)],
    ids=["by the clock", "when told to stop"],
)
def test_finished_samples_are_saved(fault, checkpoint_seconds):
    rows = np.random.default_rng(0).uniform(1, 2, (12_000, 4, 4))
    rows[::50, 0, 0] = -1e-310  # These underflow, and so are finished out of order.
    settings = {"checkpoint_seconds": checkpoint_seconds, "max_flops": 2e5, "threads": 2}
    with harrow.LocalCluster(6, "64MiB", **settings) as cluster, cluster.client() as client:
        job = client.submit_many([rows, rows[1], rows], ["ab", "bc", "ca"], ())
        step = "checkpoint_step" if fault == signal.SIGKILL else "current_step"
        [gang] = eventually(lambda: [gang for gang in job.status().gangs if getattr(gang, step)])
        [pid] = (node.pid for node in client.nodes() if node.id in gang.nodes)
        (os.killpg if fault == signal.SIGKILL else os.kill)(pid, fault)
        [heir] = eventually(lambda: [it for it in job.status().gangs if it.epoch != gang.epoch])
        assert (heir.checkpoint_step or 0) >= getattr(gang, step)
        results = job.result(PATIENCE_SECONDS)
    due = np.einsum("sab,bc,sca->s", rows, rows[1], rows)
    np.testing.assert_allclose(results.value, due, rtol=1e-13)
