"""Saved work is never thrown away, and no cause that may pass ends a job's hope of a plan."""

from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.problem import Problem

from .support import PATIENCE_SECONDS, assert_right, eventually, request, run_command, strip, submit
from .test_first_voters import cut_power, running
from .test_following import logs_of, restored, saved_step, with_flags

RATES = {"core_flops": 1e10, "network_rate": 1e9, "disk_rate": 1e9}
SLICED = {"min_slices": 4, "symmetry": False, "verify": False, "planning_seconds": 0.3}

pytestmark = pytest.mark.filterwarnings("ignore:.*not the promised 60 s")


def submit_for_over_five_nodes(client: harrow.Client, problem: Problem) -> harrow.Job:
    """A search by the clock may find slices that fit fewer."""
    for seed in range(20):
        job = submit(client, problem, seed=seed, **SLICED)
        status = job.status()
        if status.plan.min_nodes > 5 and status.slices_total == 4:
            return job
        job.cancel()
    raise AssertionError("no plan has four slices and needs over five nodes")


def drain(cluster: harrow.LocalCluster, names: list[str], *flags: str) -> None:
    assert run_command("drain", "--dir", cluster.directory, *flags, *names).returncode == 0


def test_a_sliced_job_keeps_its_slices_through_a_drain_and_a_backup_and_goes_back_to_them(
    tmp_path: Path,
) -> None:
    problem = strip(11, 12)
    options = {"cores": 10, "checkpoint_seconds": 2, **RATES}
    with harrow.LocalCluster(10, "64MiB", max_flops=1e9, **options) as cluster:
        client = cluster.client()
        job = submit_for_over_five_nodes(client, problem)
        first = job.status()
        eventually(lambda: job.status().slices_done)
        drain(cluster, [node.id for node in client.nodes() if not node.voter])
        before = job.status()
        assert 0 < before.slices_done < first.slices_total

        eventually(lambda: "it keeps the work of its plan for 10 nodes" in job.status().reason)
        eventually(lambda: saved_step(job))
        flags = ["--dir", cluster.directory, "--save-seconds=0"]
        assert run_command("backup", *flags, tmp_path).returncode == 0
        meanwhile = job.status()
        assert meanwhile.plan.min_nodes <= 5 and meanwhile.steps_total == first.steps_total
        assert (meanwhile.slices_done, meanwhile.slices_total) == (
            before.slices_done,
            first.slices_total,
        )

        # If the nodes stay away, it ends under the fresh plan.
        cut_power(cluster)
        with running([with_flags(node, max_flops=35e9) for node in cluster.layout["nodes"]]):
            assert_right(problem, job.result(PATIENCE_SECONDS))
            assert job.status().plan.min_nodes <= 5
            assert f"{job.id}: it has overtaken its plan for 10 nodes" in logs_of(cluster)

    with restored(tmp_path, nodes=10, memory="64MiB", max_flops=4e9, **options) as cluster:
        job = cluster.client().job(job.id)
        ranges = set()

        def has_ended() -> bool:
            status = request(cluster, "GET", f"/v1/jobs/{job.id}").json()
            if status["plan"]["min_nodes"] == first.plan.min_nodes:
                ranges.update(gang["range"] for gang in status["gangs"])
            return status["state"] == "done"

        eventually(has_ended)
        assert_right(problem, job.result(PATIENCE_SECONDS))
        assert f"{job.id}: it goes back to its plan for 10 nodes" in logs_of(cluster)
        assert min(ranges) == before.slices_done, "no committed slice is contracted again"


def test_a_job_keeps_its_plan_on_fewer_and_larger_nodes() -> None:
    problem = strip(11, 12)
    options = {"cores": 10, "checkpoint_seconds": 1, "max_flops": 5e8, **RATES}
    with harrow.LocalCluster(10, "64MiB", **options) as cluster:
        job = submit_for_over_five_nodes(cluster.client(), problem)
        saved = eventually(lambda: saved_step(job))
        voters = {node.id for node in cluster.client().nodes() if node.voter}
        cut_power(cluster)
        nodes = cluster.layout["nodes"]
        with running([with_flags(node, memory=512 << 20, max_flops=2e8) for node in nodes]):
            eventually(lambda: job.status().gangs)
            drain(cluster, [node["id"] for node in nodes if node["id"] not in voters])
            eventually(lambda: f"{job.id}: its plan fits" in logs_of(cluster))
            status = eventually(lambda: (seen := job.status()).gangs and seen)
            assert status.slices_done or max(one.checkpoint_step for one in status.gangs) >= saved
            cut_power(cluster)
        with running([with_flags(node, memory=512 << 20, max_flops=35e9) for node in nodes]):
            assert_right(problem, job.result(PATIENCE_SECONDS))
            assert f"{job.id}: planned again" not in logs_of(cluster)


def test_the_sums_of_a_plan_that_cannot_give_the_answer_make_room_for_the_next() -> None:
    rng = np.random.default_rng(0)
    left, right = rng.random((256, 256)), rng.random((256, 256))
    a, b = np.array([1.0, 1 / 3, 1 / 7]), np.array([0.1, 0.9, -0.4 * 7 * (1 + 1e-9)])
    factor = float(sum(Fraction(x) * Fraction(y) for x, y in zip(a, b, strict=True)))
    # It is predicted to be long, so each plan has as many ranges as fit the disks.
    rates = {"core_flops": 1e3, "network_rate": 1e9, "disk_rate": 1e9, "cores": 4}
    with harrow.LocalCluster(14, "128MiB", disk="37MiB", **rates) as cluster:
        job = cluster.client().submit(
            [left, right, a, b],
            ["ik", "kj", "z", "z"],
            "ij",
            sliced_indices=["k"],
            planning_seconds=0.3,
            verify=False,
        )
        result = job.result(PATIENCE_SECONDS)
        assert result.precision == "wide"
        np.testing.assert_allclose(result.value, left @ right * factor, rtol=1e-10)
