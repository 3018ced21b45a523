"""A running job follows its cluster, and keeps its work if it can."""

import contextlib
import os
import re
import signal
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.physical.night import physical_job
from bench.workloads.problem import Scaled

from .support import PATIENCE_SECONDS, assert_right, eventually, request, run_command, strip, submit
from .test_care import count_alive, kill, restart
from .test_first_voters import cut_power, running

SLOW = {"max_flops": 6e6, "core_flops": 6e6, "network_rate": 1e8, "disk_rate": 1e8}


def logs_of(cluster: harrow.LocalCluster) -> str:
    return "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])


def coordinator_of(cluster: harrow.LocalCluster, job: harrow.Job) -> dict:
    name = eventually(lambda: request(cluster, "GET", f"/v1/jobs/{job.id}").json()["coordinator"])
    return next(node for node in cluster.layout["nodes"] if node["id"] == name)


def saved_step(job: harrow.Job) -> int:
    return max((gang.checkpoint_step for gang in job.status().gangs), default=0)


def most_resumed_from(logs: str, job: harrow.Job) -> int:
    return max(map(int, re.findall(rf"{job.id}: gang \d+ has resumed from step (\d+)", logs)))


@contextlib.contextmanager
def restored(backup: Path, **options) -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(**options) as cluster:
        assert run_command("restore", "--dir", cluster.directory, backup).returncode == 0
        yield cluster


@pytest.mark.filterwarnings("ignore:.*not the promised 60 s")
def test_a_job_in_sectors_takes_new_nodes_and_a_backup_holds_the_checkpoint_that_it_inherits(
    tmp_path: Path,
) -> None:
    problem = physical_job("trotter-xx", small=True)
    with harrow.LocalCluster(18, "128MiB", cores=18, checkpoint_seconds=3600, **SLOW) as cluster:
        client = cluster.client()
        voters = {node.id for node in client.nodes() if node.voter}
        others = [node for node in cluster.layout["nodes"] if node["id"] not in voters][3:]
        for node in others:
            kill(node)
        eventually(lambda: count_alive(client) == 8)
        job = submit(client, problem, symmetry=True, verify=False, planning_seconds=0.5)
        first = job.status()
        assert first.plan.gang_size <= 8 and first.slices_total == 1
        eventually(lambda: job.status().steps_done)
        for node in others:
            restart(node)

        eventually(lambda: job.status().plan.gang_size > 8)
        kill(coordinator_of(cluster, job))
        inherited = eventually(lambda: saved_step(job))
        assert job.status().steps_total == first.steps_total
        flags = ["--dir", cluster.directory, "--save-seconds=0"]
        assert run_command("backup", *flags, tmp_path).returncode == 0

    with restored(tmp_path, nodes=7, memory="256MiB") as cluster:
        assert_right(problem, cluster.client().job(job.id).result(PATIENCE_SECONDS))
        assert most_resumed_from(logs_of(cluster), job) >= inherited


def with_flags(node: dict, **flags: object) -> list[str]:
    words = list(node["command"])
    for name, value in flags.items():
        words[words.index("--" + name.replace("_", "-")) + 1] = str(value)
    return words


def test_on_smaller_nodes_a_dense_job_and_a_sliced_one_go_on_from_their_checkpoints() -> None:
    problem = strip(10, 12)
    options = {"symmetry": False, "planning_seconds": 0.3}
    # The nodes are far slower than the plans assume, and must save all the same. No operation is
    # predicted to be long, so every checkpoint lies between two.
    rates = {"core_flops": 1e10, "network_rate": 1e9, "disk_rate": 1e9, "cores": 7}
    with harrow.LocalCluster(7, "512MiB", checkpoint_seconds=1, max_flops=4e8, **rates) as cluster:
        client = cluster.client()
        whole = submit(client, problem, **options)
        sliced = submit(
            client, problem, sliced_indices=[problem.inputs[0][0]], verify=False, **options
        )
        eventually(lambda: saved_step(whole) > 60 and saved_step(sliced))
        saved, first = saved_step(whole), {job: job.status() for job in (whole, sliced)}
        cut_power(cluster)
        nodes = cluster.layout["nodes"]
        with running([with_flags(node, memory=64 << 20, max_flops=35e9) for node in nodes]) as ones:
            eventually(lambda: "it keeps its work" in (sliced.status().reason or ""))
            assert whole.status().state == "paused"

            # Its coordinator falls silent in the middle of the change, and wakes up afterwards.
            silent = ones[nodes.index(coordinator_of(cluster, whole))]
            eventually(lambda: f"{whole.id}: it is being planned again" in logs_of(cluster))
            os.killpg(silent.pid, signal.SIGSTOP)
            try:
                eventually(lambda: f"{whole.id}: done" in logs_of(cluster))
            finally:
                os.killpg(silent.pid, signal.SIGCONT)

            for job, before in first.items():
                assert_right(problem, job.result(PATIENCE_SECONDS))
                now = job.status()
                assert now.slices_done == now.slices_total == before.slices_total
                assert now.steps_done == now.steps_total == before.steps_total
            logs = logs_of(cluster)
            assert f"{whole.id}: planned again" not in logs
            assert most_resumed_from(logs, whole) >= saved
            assert most_resumed_from(logs, sliced) > 0


def lattices(*sizes: tuple[int, int]) -> tuple[list, list, list]:
    """Their arrays and labels, with bonds of 4, and a path that takes them site by site."""
    rng, arrays, inputs = np.random.default_rng(0), [], []
    for number, (width, length) in enumerate(sizes):
        for row, column in np.ndindex(length, width):
            labels = [f"v{number}.{r}.{column}" for r in (row, row + 1) if 0 < r < length]
            labels += [f"h{number}.{row}.{c}" for c in (column, column + 1) if 0 < c < width]
            inputs.append(labels)
            arrays.append((1 + 0.3j * rng.normal(size=[4] * len(labels))) / 16)
    path = [(0, 1)] + [(len(arrays) + leaf - 2, leaf) for leaf in range(2, len(arrays))]
    return arrays, inputs, path


def test_a_dense_job_that_loses_nodes_goes_on_from_its_checkpoint_under_another_layout() -> None:
    # Its checkpoints are small for a long time, and only its last rows need seven nodes.
    arrays, inputs, path = lattices((8, 60), (11, 5))
    expected = harrow.contract(arrays, inputs, [], optimize=path, threads=1, verify=False)
    rates = {"core_flops": 2e9, "network_rate": 2e9, "disk_rate": 2e9, "cores": 9}
    with harrow.LocalCluster(9, "64MiB", checkpoint_seconds=1, max_flops=3e7, **rates) as cluster:
        client = cluster.client()
        job = client.submit(arrays, inputs, [], optimize=path)
        first = job.status()
        assert first.plan.min_nodes == 7 and first.slices_total == 1
        eventually(lambda: saved_step(job) > 100)
        drained = [node.id for node in client.nodes() if not node.voter][:3]
        assert run_command("drain", "--dir", cluster.directory, *drained).returncode == 0

        # Its coordinator falls silent in the middle of the change, and wakes up afterwards.
        eventually(lambda: "look for a plan" in job.status().reason)
        silent = int(Path(coordinator_of(cluster, job)["pid_file"]).read_text())
        eventually(lambda: f"{job.id}: it is being planned again" in logs_of(cluster))
        os.killpg(silent, signal.SIGSTOP)
        try:
            eventually(
                lambda: f"{job.id}: planned again" in logs_of(cluster) and job.status().gangs
            )
        finally:
            os.killpg(silent, signal.SIGCONT)
        assert "a fresh plan" not in logs_of(cluster)
        assert eventually(lambda: saved_step(job)) > 90
        eventually(lambda: "has resumed from" in logs_of(cluster))
        eventually(lambda: most_resumed_from(logs_of(cluster), job) > 90)
        assert logs_of(cluster).count(f"{job.id}: planned again") == 1
        cut_power(cluster)
        with running([with_flags(node, max_flops=35e9) for node in cluster.layout["nodes"]]):
            result = job.result(PATIENCE_SECONDS)
            assert (
                Scaled(expected.mantissa, expected.exp2).error_of(result.mantissa, result.exp2)
                < 1e-10
            )
            assert job.status().steps_total == first.steps_total


def test_a_job_waits_for_its_cluster_if_a_plan_for_what_is_left_is_ruinous() -> None:
    rates = {"core_flops": 1e10, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(5, "256MiB", cores=5, max_flops=1e7, **rates) as cluster:
        job = submit(cluster.client(), strip(11, 16), planning_seconds=0.3)
        first = job.status()
        cut_power(cluster)
        nodes = cluster.layout["nodes"]
        with running([with_flags(node, memory=40 << 20) for node in nodes]):
            eventually(lambda: re.search(f"{job.id}: planned again|as much work", logs_of(cluster)))
            assert job.status().steps_total == first.steps_total
            eventually(lambda: "times as much work" in job.status().reason)
            assert job.status().state == "paused"
            cut_power(cluster)
        with running([node["command"] for node in nodes]):
            eventually(lambda: job.status().gangs)
            assert job.status().steps_total == first.steps_total
