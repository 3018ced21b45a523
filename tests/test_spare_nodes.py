"""A job's plan should leave two nodes to spare, or else it should have another that does."""

import re
import warnings
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import harrow

from .support import strip, submit

NODES = 7
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see N780")


@pytest.fixture(scope="module")
def accepted():
    """The plans, warnings and log of a small job, and of one that only slicing fits on five."""
    found = {}
    large = strip(11, 20)
    two_samples = [np.stack([large.arrays[0]] * 2), *large.arrays[1:]]
    with harrow.LocalCluster(NODES, "64MiB") as cluster:
        client = cluster.client()
        ways = {
            "small": partial(submit, client, strip(4, 4)),
            "large": partial(submit, client, large),
            "again": partial(submit, client, large),
            "samples": partial(client.submit_many, two_samples, large.inputs, large.output),
        }
        for name, send in ways.items():
            with warnings.catch_warnings(record=True) as caught:
                warnings.simplefilter("always")
                job = send(planning_seconds=0.3)
            logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
            log = "".join(re.findall(f"job {job.id}: .*\n", logs))
            found[name] = job.status().plan, " ".join(str(one.message) for one in caught), log
    return found


def test_the_acceptance_warns_just_if_two_failures_could_pause_the_job(accepted):
    for plan, warning, _ in accepted.values():
        assert ("after two failures" in warning) == (plan.min_nodes > NODES - 2)


@pytest.mark.parametrize("name", ["large", "again", pytest.param("samples", marks=known_issue)])
def test_a_job_that_fewer_nodes_could_hold_has_a_plan_for_them(accepted, name):
    """Taking it means minutes of waiting, so `SmallerPlan.*` test that."""
    plan, _, log = accepted[name]
    sizes = [plan.min_nodes, *map(int, re.findall(r"slower plan for (\d+)", log))]
    assert min(sizes) <= NODES - 2
