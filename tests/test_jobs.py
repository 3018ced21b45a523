"""The life of a job on a healthy cluster."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import harrow
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.disguise import gaussian
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe

from .networks import random_network
from .support import (
    PATIENCE_SECONDS,
    SANITIZED,
    assert_right,
    eventually,
    request,
    solve,
    strip,
    submit,
    submit_endless_job,
)

STATS = {
    *("flops", "bytes_sent", "checkpoint_bytes", "recoveries", "peak_node_bytes"),
    *("planning_seconds", "queued_seconds", "running_seconds"),
}


def test_any_node_reports_a_job_and_its_result(cluster, client):
    problem = strip(5, 10)
    job = submit(client, problem, name="everywhere", owner="lattice-group", min_slices=4)
    assert set(job.result(PATIENCE_SECONDS).stats) >= STATS
    for node in client.nodes():
        with cluster.client(node.id) as pinned:
            status = pinned.job(job.id).status()
            assert (status.state, status.owner) == ("done", "lattice-group")
            assert status.slices_done == status.slices_total >= 4
            assert status.steps_done == status.steps_total > 0
            assert_right(problem, pinned.job(job.id).result())


def test_nodes_are_separate_processes_and_five_of_them_vote(client):
    nodes = client.nodes()
    assert len({node.pid for node in nodes}) == len({node.address for node in nodes}) == 13
    assert all(node.alive for node in nodes)
    assert sum(node.voter for node in nodes) == 5


@pytest.mark.parametrize(
    "shape",
    [
        Lattice("square", 10, 16),
        Lattice("square", 6, 10, (3,)),
        Grid(2, 11, 40),
        Grid(7, 7, 9),
        Chain((10, 12, 18), 4),
    ],
    ids=str,
)
def test_intermediates_larger_than_a_node_are_contracted_within_the_cap(client, shape):
    problem = Recipe("large", shape, opened=2).make(seed=0)
    assert 16 * problem.cost.largest >= 64 << 20
    peak = solve(client, problem, whole_tensors=True).stats.peak_node_bytes
    assert SANITIZED or 0 < peak <= 64 << 20


def test_a_leaf_and_a_result_larger_than_a_node_pass_through(client):
    rng = np.random.default_rng(0)
    a, b = gaussian(rng, 2200, 2100), gaussian(rng, 2100, 3)
    assert np.allclose(harrow.einsum("ab,bc", a, b, client=client), a @ b)
    assert np.allclose(harrow.einsum("ab,cb", a[:, :3], b, client=client), a[:, :3] @ b.T)


def test_progress_never_goes_back_whichever_node_is_asked(cluster, client):
    problem = Recipe("sliced", Grid(6, 7, 10)).make(seed=0)
    job = submit(client, problem, min_slices=4096)
    views = [cluster.client(node.id).job(job.id) for node in client.nodes()]
    before = job.status()
    for view in itertools.cycle(views):
        now = view.status()
        assert now.slices_done >= before.slices_done
        assert now.steps_done >= before.steps_done
        assert before.fraction_done <= now.fraction_done <= 1
        if now.ended:
            break
        before = now
    assert_right(problem, job.result())


@pytest.mark.instant_and_queued
def test_one_idempotency_key_makes_one_job_whichever_nodes_it_reaches(cluster, client):
    problem = random_network(1)

    def submit_through(node):
        with cluster.client(node.id) as pinned:
            return submit(pinned, problem, name="once", idempotency_key="the key").id

    with ThreadPoolExecutor(13) as pool:
        [id] = set(pool.map(submit_through, client.nodes()))
    assert_right(problem, client.job(id).result(PATIENCE_SECONDS))
    assert submit(client, problem, name="once", idempotency_key="the key").id == id
    assert [job.id for job in client.jobs(name="once")] == [id]


def test_a_cancelled_job_gives_its_nodes_back(client):
    job = submit_endless_job(client)
    eventually(lambda: any(job.id in node.jobs for node in client.nodes()))
    with pytest.raises(TimeoutError):
        job.result(timeout=0.1)

    assert job.cancel().state == "cancelled"
    with pytest.raises(harrow.JobFailed, match="cancelled"):
        job.result()
    eventually(lambda: not any(job.id in node.jobs for node in client.nodes()))
    solve(client, strip(6, 10), gang_size=13)


@pytest.mark.instant_and_queued
def test_a_finished_job_outlives_cancelling_but_not_deleting(client):
    job = submit(client, random_network(2))
    job.result(PATIENCE_SECONDS)
    assert job.cancel().state == "done"
    job.delete()
    with pytest.raises(harrow.NotFound):
        client.job(job.id)


@pytest.mark.instant_and_queued
@pytest.mark.usefixtures("in_doubles")
def test_a_result_beyond_its_tolerance_raises_inexact_and_is_still_there(client):
    problem = strip(5, 10)
    with pytest.raises(harrow.Inexact) as alarm:
        submit(client, problem, tolerance=1e-20, verify=True).result(PATIENCE_SECONDS)
    assert_right(problem, alarm.value.result)


@pytest.mark.parametrize("authorization", [None, "Bearer", "Bearer wrong"])
def test_every_request_needs_a_token(cluster, client, authorization):
    job = f"/v1/jobs/{submit(client, random_network(3)).id}"
    headers = {"Authorization": authorization} if authorization else {}
    for method, path in [
        *(("GET", path) for path in ("/v1/jobs", job, f"{job}/result", "/v1/nodes", "/v1/health")),
        *(("POST", path) for path in ("/v1/jobs", f"{job}/cancel")),
        ("DELETE", job),
    ]:
        assert request(cluster, method, path, headers=headers).status_code == 401, path
    with pytest.raises(harrow.Unauthorized):
        harrow.connect(cluster.addresses[0], token="wrong")
