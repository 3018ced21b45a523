"""Checkpoints within one long operation, and a known limit on the time to resume."""

import os
import re
import signal
import time
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import harrow

from .holding import Hold, held_from_its_start
from .support import PATIENCE_SECONDS, SANITIZED, eventually, request
from .test_memory_bound import PeakWatch, nodes_above
from .test_planner import PRODUCTION, two_terabyte_strip

# Of the two matrices, and whether environments are wanted. A gang fetches both of two large ones
# from each other. A smaller one it has whole on each member, and applies in a phase.
PRODUCTS = {
    "distributed": (1536, 1536, 1536, False),
    "phase": (256, 256, 65536, False),
    "backward": (256, 256, 65536, True),
}
PATH = [(0, 1), (0, 1), (2, 3), (0, 2), (0, 1)]
FORWARD_STEPS = len(PATH)


def one_product(rows: int, inner: int, columns: int) -> tuple[list[np.ndarray], list[str]]:
    """Each matrix is a product of two thin ones, and the result is closed by two vectors."""
    rng = np.random.default_rng(0)
    shapes = [(rows, 2), (2, inner), (inner, 2), (2, columns), (columns,), (rows,)]
    arrays = [rng.normal(size=shape) + 1j * rng.normal(size=shape) for shape in shapes]
    return arrays, ["ia", "ak", "kb", "bj", "j", "i"]


def gang_saved_within(hold: Hold, job: harrow.Job, backward: bool) -> harrow.GangStatus:
    """Before half of the operation is done. A busy disk is given ever more time to catch up."""
    first_step, start, length = (FORWARD_STEPS, 0.4, 0.6) if backward else (2, 0, 1)

    def saved() -> list[harrow.GangStatus]:
        steps = {gang.checkpoint_step: gang for gang in job.status().gangs}
        return [gang for step, gang in steps.items() if step > first_step and step % 1 > 0]

    for tenth in range(1, 6):
        share = start + length * tenth / 10
        hold.advance_until(lambda share=share: job.status().fraction_done > share)
        until = time.monotonic() + tenth**2
        hold.wait_until(lambda until=until: saved() or time.monotonic() > until)
        if gangs := saved():
            return gangs[0]
    raise AssertionError("half of the operation is unsaved")


def resumed_after(job: harrow.Job, old: harrow.GangStatus) -> list[harrow.GangStatus]:
    """The old gang stays listed for a moment, and may itself have resumed from an earlier step."""
    later = [gang for gang in job.status().gangs if gang.epoch > old.epoch]
    return [gang for gang in later if gang.resumed_at is not None]


def steps_gone_on_from(cluster: harrow.LocalCluster, old: harrow.GangStatus) -> list[int]:
    """A gang shows `resumed_at` before it has read its checkpoint, but logs this only after."""
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    lines = re.findall(r"gang (\d+) has resumed from step (\d+)", logs)
    return [int(step) for epoch, step in lines if int(epoch) > old.epoch]


@pytest.mark.parametrize("kind", PRODUCTS)
def test_a_member_killed_within_one_long_product_costs_only_a_part_of_it(kind):
    *sides, backward = PRODUCTS[kind]
    arrays, inputs = one_product(*sides)
    options = {"optimize": PATH, "gang_size": 3, "verify": False, "environments": backward}
    # At that rate the product is predicted to be long, on any machine.
    with harrow.LocalCluster(5, "1GiB", checkpoint_seconds=0.05, core_flops=10e9) as cluster:
        client = cluster.client()
        eventually(lambda: all(node.rates for node in client.nodes()))
        nodes = client.nodes()
        with PeakWatch(nodes) as watch:
            submit = partial(client.submit, arrays, inputs, "", objective="flops", **options)
            with held_from_its_start(nodes, submit) as (hold, job):
                assert hold.wait_until(job.status).slices_total == 1
                old = gang_saved_within(hold, job, backward)
                (shown,) = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["gangs"]
                victim = next(node for node in nodes if node.id == old.nodes[0])
                os.killpg(victim.pid, signal.SIGKILL)
                new, *_ = hold.wait_until(partial(resumed_after, job, old))
            result = job.result(PATIENCE_SECONDS)
        assert new.resumed_at >= old.checkpoint_step
        assert min(steps_gone_on_from(cluster, old)) >= int(old.checkpoint_step)
        assert type(shown["checkpoint_step"]) is type(shown["current_step"]) is int
        assert SANITIZED or not nodes_above(watch, job.status().plan.min_nodes_peak_bytes)
    expected = np.einsum(",".join(inputs), *arrays, optimize=True)
    assert result.value == pytest.approx(expected, rel=1e-10)
    for array, environment in zip(arrays, result.environments if backward else [], strict=False):
        assert np.sum(environment.value * array) == pytest.approx(expected, rel=1e-10)


def test_a_long_product_that_the_disks_cannot_save_says_so():
    arrays, inputs = one_product(1536, 1536, 1536)
    options = {"optimize": PATH, "gang_size": 3, "verify": False}
    # The two operands fit the disks, but not together with their product.
    limits = {"disk": "64MiB", "checkpoint_seconds": 0.05, "core_flops": 10e9}
    with harrow.LocalCluster(5, "1GiB", **limits) as cluster:
        client = cluster.client()
        eventually(lambda: all(node.rates for node in client.nodes()))
        submit = partial(client.submit, arrays, inputs, "", objective="flops", **options)

        def says_so() -> bool:
            return bool(re.search("could not be saved.*no room", job.status().reason))

        with held_from_its_start(client.nodes(), submit) as (hold, job):
            hold.advance_until(lambda: job.status().fraction_done > 0.2)
            # No save is tried until the first has ended, so a busy disk is given ever more time.
            for tenth in range(1, 7):
                share = (2 + tenth) / 10
                hold.advance_until(
                    lambda share=share: says_so() or job.status().fraction_done > share
                )
                until = time.monotonic() + tenth**2
                hold.wait_until(lambda until=until: says_so() or time.monotonic() > until)
            hold.wait_until(says_so)
        expected = np.einsum(",".join(inputs), *arrays, optimize=True)
        result = job.result(PATIENCE_SECONDS)
        assert result.value == pytest.approx(expected, rel=1e-10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disks cannot read that fast")
def test_every_job_that_fits_resumes_within_a_minute():
    network, slow = two_terabyte_strip(), PRODUCTION | {"disk_rate": 0.2e9}
    plan = harrow.plan(network.inputs, [], network.size_dict, nodes=16, seconds=1, **slow)
    assert plan.resume_seconds <= 60
