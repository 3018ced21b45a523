"""Owners and jobs of different sizes, on a real cluster that is full."""

import pytest

import harrow

from .support import eventually, run_command, solve, strip, submit_endless_job

NODES = 5


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=NODES, memory="64MiB", instant_flops=0) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def flood(cluster):
    """One owner's jobs, of hours each: one for every node, and one more."""
    with cluster.client() as client:
        jobs = [submit_endless_job(client, owner="ann") for _ in range(NODES + 1)]
        assert {job.status().plan.min_nodes for job in jobs} == {1}
        eventually(lambda: running(jobs) == NODES)
        yield jobs


def running(jobs: list[harrow.Job]) -> int:
    return sum(bool(job.status().gangs) for job in jobs)


def test_a_queued_job_says_why_it_waits_and_when_it_should_start(cluster, flood):
    [waiting] = [job for job in flood if not job.status().gangs]
    status = waiting.status()
    assert status.state == "queued"
    assert "waiting for its turn at 1 node" in status.reason
    assert status.starts_in_seconds > 120
    assert all(job.status().starts_in_seconds is None for job in flood if job is not waiting)

    with pytest.raises(TimeoutError, match="it should start in about"):
        waiting.result(timeout=0)
    for command in ["status", waiting.id], ["jobs"]:
        assert (
            "it should start in about" in run_command(*command, "--dir", cluster.directory).stdout
        )


def test_a_short_job_does_not_wait_for_long_ones_to_end(client, flood):
    solve(client, strip(5, 10), owner="ann")
    eventually(lambda: running(flood) == NODES)
    assert all(job.status().state != "failed" for job in flood)


def test_another_owner_gets_a_fair_share_of_a_flooded_cluster(client, flood):
    others = [submit_endless_job(client, owner="bob") for _ in range(3)]

    def made_way() -> list[harrow.Job]:
        return [job for job in flood if "made way for another job" in job.status().reason]

    # One that has made way may take a younger one's node in turn, and for a moment both say so.
    eventually(lambda: (running(flood), running(others), len(made_way())) == (3, 2, 2))
    assert flood[-1] not in made_way()

    for job in others:
        job.cancel()
    eventually(lambda: running(flood) == NODES)
