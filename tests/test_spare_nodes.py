"""A change of plan may cost a job its work, so its first plan should leave two nodes to spare."""

import warnings

import pytest

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .support import strip, submit

NODES = 7


@pytest.fixture(scope="module")
def accepted():
    """The plans and warnings of a small job, and of one that five could hold only at great cost."""
    found = {}
    with harrow.LocalCluster(NODES, "64MiB") as cluster:
        large = Recipe("deep", Grid(3, 8, 60)).make(seed=0)
        for name, problem in [("small", strip(4, 4)), ("large", large)]:
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                job = submit(cluster.client(), problem, planning_seconds=0.3)
            found[name] = job.status().plan, " ".join(str(one.message) for one in caught)
    return found


def test_the_acceptance_warns_just_if_two_failures_could_pause_the_job(accepted):
    for plan, warning in accepted.values():
        assert ("after two failures" in warning) == (plan.min_nodes > NODES - 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N780")
def test_a_job_that_fewer_nodes_could_hold_goes_on_after_two_lasting_failures(accepted):
    plan, _ = accepted["large"]
    assert plan.min_nodes <= NODES - 2
