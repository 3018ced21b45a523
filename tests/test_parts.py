"""A lattice whose mid-row tensor does not fit runs each row in parts, and not in ruinous slices."""

import os
import signal

import pytest

import harrow
from bench.memory import MemoryWatch
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe

from .support import (
    PATIENCE_SECONDS,
    STEADY_FLOPS,
    assert_right,
    assert_within_caps,
    contract,
    eventually,
    strip,
    submit,
)


def plan(problem, **options):
    return harrow.plan(problem.arrays, problem.inputs, problem.output, seconds=0.3, **options)


@pytest.fixture(scope="module")
def cylinder():
    """In real numbers, its boundary takes 8 MiB between two rings, and 128 MiB within one."""
    return Recipe("cylinder", Lattice("cylinder", 10, 12)).make(seed=0)


def test_a_cylinder_is_right_on_one_machine_that_cannot_hold_its_middle(cylinder):
    assert_right(cylinder, contract(cylinder, memory="72MiB", threads=2, planning_seconds=0.3))


def test_a_cylinder_in_parts_is_right_through_a_kill(cylinder):
    roomy = plan(cylinder, nodes=4, memory="1GiB")
    with harrow.LocalCluster(5, "40MiB", checkpoint_seconds=0.1, max_flops=STEADY_FLOPS) as cluster:
        client = cluster.client()
        with MemoryWatch(client.nodes()) as watch:
            job = submit(client, cylinder, planning_seconds=0.3)
            gang = eventually(
                lambda: next((one for one in job.status().gangs if one.checkpoint_step), None)
            )
            victim = next(node for node in watch.nodes if node.id == gang.nodes[-1])
            os.killpg(victim.pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
        assert_right(cylinder, result)
        assert result.stats.recoveries > 0
        assert result.stats.flops < 3 * roomy.flops  # With its check, and the work that was lost.
        assert_within_caps(watch)


def test_a_job_that_memory_makes_far_dearer_says_so_at_submission_and_in_its_status():
    with harrow.LocalCluster(5, "40MiB") as cluster:
        with pytest.warns(UserWarning, match=r"times the flops; \d+ such nodes would avoid that"):
            job = submit(cluster.client(), strip(11, 16), planning_seconds=0.3)
        assert "times the flops" in job.status().plan.warning
        eventually(lambda: "times the flops" in job.status().reason)
