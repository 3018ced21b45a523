"""A job keeps its submission, from which any node can plan it again."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import harrow
from bench.workloads import low_rank
from bench.workloads.problem import Problem

from .holding import held_from_its_start
from .support import PATIENCE_SECONDS, assert_right, eventually, request, run_command, submit
from .test_care import count_alive, kill
from .test_first_voters import cut_power, running
from .test_following import with_flags


def in_doubt(length: int = 18, wider_by: int = 0) -> Problem:
    """Its value is the same at any size."""
    field = low_rank.Field("real", np.random.default_rng(0))
    return low_rank.with_ballast(low_rank.doubtful_only_if_split(field, 11), length, wider_by)


def copies_of_submission(cluster: harrow.LocalCluster, job: harrow.Job) -> list[Path]:
    """An upload is a line of options, and then an .npz file."""
    files = cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}/*")
    return [file for file in files if file.read_bytes().partition(b"\n")[2].startswith(b"PK")]


def assert_planned_again(job: harrow.Job) -> None:
    result = job.result(PATIENCE_SECONDS)
    assert_right(in_doubt(), result)
    assert result.stats.runs >= 3 + 2 and result.precision == "double"


def hidden_from_planners(
    cluster: harrow.LocalCluster, problem: Problem, first: Callable[[], None] = lambda: None
) -> tuple[harrow.Job, list[Path]]:
    """A job in doubt, whose upload was hidden before it could be planned again, and its copies.

    The job is brief, and may slip through the hold or be moved off the held nodes. So the hiding
    counts only if its first runs have not ended by then.
    """
    client = cluster.client()
    for _ in range(5):
        with (
            held_from_its_start(client.nodes(), lambda: submit(client, problem)) as (hold, job),
            ThreadPoolExecutor(1) as pool,
        ):
            step = pool.submit(first)
            hold.wait_until(step.done)
            step.result()
            copies = copies_of_submission(cluster, job)
            for number, file in enumerate(copies):
                file.rename(cluster.directory / f"copy-{number}")
            is_in_time = hold.wait_until(job.status).slices_done == 0
        if is_in_time:
            assert len(copies) >= 3
            eventually(lambda: "the last try failed" in (job.status().reason or ""))
            return job, copies
        job.delete()
    raise AssertionError("no job was held")


def test_a_job_that_needs_a_plan_outlives_its_coordinator_two_holders_and_its_cluster(
    tmp_path: Path,
) -> None:
    with harrow.LocalCluster(nodes=7, memory="128MiB") as cluster:

        def back_up() -> None:
            flags = ["--dir", cluster.directory, "--save-seconds=0"]
            assert run_command("backup", *flags, tmp_path).returncode == 0

        job, copies = hidden_from_planners(cluster, in_doubt(), back_up)
        waiting = job.status()
        assert waiting.state == "paused" and "being planned again" in waiting.reason
        assert waiting.steps_done == waiting.steps_total and not waiting.gangs

        path = f"/v1/jobs/{job.id}"
        coordinator = eventually(lambda: request(cluster, "GET", path).json().get("coordinator"))
        [victim] = [node for node in cluster.layout["nodes"] if node["id"] == coordinator]
        kill(victim)
        back = next(file for file in copies if not file.is_relative_to(victim["data"]))
        (cluster.directory / f"copy-{copies.index(back)}").rename(back)
        assert_planned_again(job)
        ended = job.status()
        assert ended.steps_done == ended.steps_total > waiting.steps_done

    with harrow.LocalCluster(nodes=5, memory="128MiB") as cluster:
        assert run_command("restore", "--dir", cluster.directory, tmp_path).returncode == 0
        assert_planned_again(cluster.client().job(job.id))


@contextlib.contextmanager
def kept_in_need(cluster: harrow.LocalCluster, problem: Problem) -> Iterator[harrow.Job]:
    """No node can plan the job again, since its upload is hidden until the block ends."""
    job, copies = hidden_from_planners(cluster, problem)
    yield job
    for number, file in enumerate(copies):
        (cluster.directory / f"copy-{number}").rename(file)


def test_a_job_gets_its_exact_plan_with_only_three_nodes_alive() -> None:
    with harrow.LocalCluster(nodes=5, memory="128MiB") as cluster:
        with kept_in_need(cluster, in_doubt()) as job:
            for victim in cluster.layout["nodes"][-2:]:
                kill(victim)
            eventually(lambda: count_alive(cluster.client()) == 3)
        assert_planned_again(job)


def test_an_exact_plan_is_made_for_the_cluster_that_accepted_the_job() -> None:
    with harrow.LocalCluster(nodes=5, memory="256MiB") as cluster:
        nodes = cluster.layout["nodes"]
        with kept_in_need(cluster, in_doubt(30, wider_by=1)) as job:
            cut_power(cluster)
        with running([with_flags(node, memory=56 << 20) for node in nodes]):
            eventually(lambda: job.status().ended or "it needs" in (job.status().reason or ""))
            assert job.status().state == "paused"
            cut_power(cluster)
        with running([node["command"] for node in nodes]):
            assert_planned_again(job)
