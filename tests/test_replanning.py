"""A job keeps its submission, from which any node can plan it again."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import harrow
from bench.workloads import low_rank

from .holding import held_from_its_start
from .support import PATIENCE_SECONDS, assert_right, eventually, request, run_command, submit
from .test_care import count_alive, kill, restart
from .test_splitting import needing_whole_tensors


def copies_of_submission(cluster: harrow.LocalCluster, job: harrow.Job) -> list[Path]:
    """An upload is a line of options, and then an .npz file."""
    files = cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}/*")
    return [file for file in files if file.read_bytes().partition(b"\n")[2].startswith(b"PK")]


def assert_planned_again(job: harrow.Job) -> None:
    result = job.result(PATIENCE_SECONDS)
    assert_right(needing_whole_tensors(low_rank.doubtful_only_if_split), result)
    assert result.stats.runs >= 3 + 2


def test_a_job_that_needs_a_plan_outlives_its_coordinator_two_holders_and_its_cluster(
    tmp_path: Path,
) -> None:
    problem = needing_whole_tensors(low_rank.doubtful_only_if_split)
    with harrow.LocalCluster(nodes=7, memory="128MiB") as cluster:
        client = cluster.client()
        with held_from_its_start(client.nodes(), lambda: submit(client, problem)) as (_, job):
            assert len(copies_of_submission(cluster, job)) >= 3
            flags = ["--dir", cluster.directory, "--save-seconds=0"]
            assert run_command("backup", *flags, tmp_path).returncode == 0
            copies = copies_of_submission(cluster, job)  # With any that were made meanwhile.
            for number, file in enumerate(copies):  # So that the job stays in that state.
                file.rename(cluster.directory / f"copy-{number}")

        eventually(lambda: "the last try failed" in (job.status().reason or ""))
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
def kept_in_need(cluster: harrow.LocalCluster) -> Iterator[harrow.Job]:
    """No node can plan the job again, since its upload is hidden until the block ends."""
    client = cluster.client()
    problem = needing_whole_tensors(low_rank.doubtful_only_if_split)
    with held_from_its_start(client.nodes(), lambda: submit(client, problem)) as (_, job):
        copies = copies_of_submission(cluster, job)
        for number, file in enumerate(copies):
            file.rename(cluster.directory / f"copy-{number}")
    eventually(lambda: "the last try failed" in (job.status().reason or ""))
    yield job
    for number, file in enumerate(copies):
        (cluster.directory / f"copy-{number}").rename(file)


def test_a_job_waits_for_its_exact_plan_while_too_few_nodes_live_to_make_one() -> None:
    with harrow.LocalCluster(nodes=5, memory="128MiB") as cluster:
        victim = cluster.layout["nodes"][-1]
        with kept_in_need(cluster) as job:
            kill(victim)
            eventually(lambda: count_alive(cluster.client()) == 4)
        eventually(lambda: job.status().state == "done" or "are 4" in (job.status().reason or ""))
        assert job.status().state == "paused"
        restart(victim)
        assert_planned_again(job)
