"""Jobs whose checkpoints are large for the disks: they get more nodes, or say that they cannot."""

import warnings
from pathlib import Path

import pytest

import harrow

from .support import eventually, strip, submit

WIDTH, LENGTH = 10, 60  # Its checkpoints have 64 MiB.


def bytes_stored(cluster: harrow.LocalCluster, part: str) -> int:
    folders = [Path(node["data"], "store", part) for node in cluster.layout["nodes"]]
    return sum(file.stat().st_size for folder in folders for file in folder.glob("*/*"))


def plan_with(disk: str | None) -> harrow.Plan:
    problem = strip(WIDTH, 2 * LENGTH)  # Long enough for checkpoints, even on 32 nodes.
    options = {"nodes": 32, "memory": "256MiB", "seconds": 0.2, "disk": disk}
    return harrow.plan(problem.inputs, (), problem.size_dict, **options)


def test_a_plan_says_whether_its_checkpoints_fit():
    unknown, ample, small, tiny = map(plan_with, [None, "64GiB", "16MiB", "4MiB"])
    assert unknown.checkpoints_fit is None
    assert ample.checkpoints_fit and not ample.warning
    assert small.checkpoints_fit and small.min_nodes > ample.min_nodes
    assert small.node_disk_bytes <= 16 << 20
    assert tiny.checkpoints_fit is False and "do not fit the disks" in tiny.warning


def test_a_job_whose_checkpoints_cannot_fit_says_so_and_writes_none():
    problem = strip(WIDTH, 4 * LENGTH)
    with harrow.LocalCluster(5, memory="256MiB", disk="8MiB", checkpoint_seconds=0.5) as cluster:
        with pytest.warns(match="checkpoints do not fit the disks: .* but 7 MiB is free"):
            job = submit(cluster.client(), problem, planning_seconds=0.2)
        status = eventually(lambda: "could not be saved" in (now := job.status()).reason and now)
        assert status.state == "running" and "no room" in status.reason
        # Only the first few rows are narrow enough to be saved.
        assert bytes_stored(cluster, "shards") < 5 * (4 << 20)


def test_a_job_gets_the_nodes_that_its_checkpoints_need():
    problem = strip(WIDTH, 4 * LENGTH)
    with harrow.LocalCluster(12, memory="512MiB", disk="40MiB", checkpoint_seconds=0.5) as cluster:
        with warnings.catch_warnings():
            warnings.simplefilter("error", UserWarning)
            job = submit(cluster.client(), problem, planning_seconds=0.2)
        assert job.status().plan.min_nodes >= 6
        past_the_start = job.status().steps_total // 20
        eventually(lambda: any(g.checkpoint_step > past_the_start for g in job.status().gangs))
