"""Jobs keep their partial sums until they end, so those that begin must fit the disks together."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import harrow

from .support import PATIENCE_SECONDS


def test_jobs_whose_sums_fit_only_one_at_a_time_all_end():
    rng = np.random.default_rng(0)
    left, right = rng.normal(size=(2, 512, 64)) + 1j * rng.normal(size=(2, 512, 64))
    with harrow.LocalCluster(5, "64MiB", disk="64MiB") as cluster, ThreadPoolExecutor(3) as pool:
        client = cluster.client()

        def submit(factor):
            return client.submit([factor * left, right], ["ak", "bk"], "ab", sliced_indices=["k"])

        for factor, job in enumerate(list(pool.map(submit, [1, 2, 3])), start=1):
            value = job.result(PATIENCE_SECONDS).value
            np.testing.assert_allclose(value, factor * left @ right.T, atol=1e-9)
