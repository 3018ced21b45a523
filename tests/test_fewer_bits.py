"""Exchanges of 48 bits, on a cluster of several hosts whose links are slow."""

import numpy as np
import pytest

import harrow
from bench.workloads.problem import Problem

from .support import eventually, real_strip, solve
from .test_joining_and_draining import join


@pytest.fixture(scope="module")
def client():
    with harrow.LocalCluster(5, "64MiB", core_flops=30e9, network_rate=20e6) as cluster:
        join(cluster, "far", "another-host", 1)
        with cluster.client() as client:
            eventually(lambda: len(client.nodes()) == 6)
            yield client


def with_uneven_bonds(problem: Problem) -> Problem:
    """One end of each bond weighs its states 2^16 apart, and the other undoes that exactly."""
    seen = set()
    for number, labels in enumerate(problem.inputs):
        for axis, label in enumerate(labels):
            weights = np.array([1, 2.0 ** (-16 if label in seen else 16)])
            turned = np.moveaxis(problem.arrays[number], axis, -1)
            problem.arrays[number] = np.moveaxis(turned * weights, -1, axis)
            seen.add(label)
    return problem


def test_a_job_that_the_links_bound_sends_a_quarter_less_and_its_estimate_covers_that(client):
    problem = real_strip(8, 24)
    whole = solve(client, problem, gang_size=4, tolerance=9e-11)
    narrow = solve(client, problem, gang_size=4)
    assert narrow.stats.runs == whole.stats.runs == 2
    assert 0.75 < narrow.stats.bytes_sent / whole.stats.bytes_sent < 0.8
    assert problem.reference.error_of(narrow.mantissa, narrow.exp2) < narrow.error_estimate


def test_a_job_whose_small_entries_matter_begins_again_in_whole_doubles(client):
    problem = with_uneven_bonds(real_strip(8, 24))
    whole = solve(client, problem, gang_size=4, tolerance=9e-11)
    result = solve(client, problem, gang_size=4)
    # Not by the bytes, which depend on the size of the gang that a further run happens to get.
    assert result.stats.flops > 1.15 * whole.stats.flops
    assert result.stats.runs > max(whole.stats.runs, 3)  # A plan of 48 bits has only three.
    assert result.error_estimate <= 1e-10 and result.precision == "double"
