"""A tiny job is contracted by the node that receives it, and is a job like any other afterwards."""

import contextlib
from unittest import mock

import numpy as np
import pytest

import harrow
from bench.burst import run_burst
from bench.memory import MemoryWatch

from . import hostile
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    eventually,
    strip,
    submit,
    submit_endless_job,
)
from .test_archive import VECTOR, assert_salvaged, destroy, product, recover
from .test_greedy_users import status_of, upload


def new_cluster(nodes: int) -> harrow.LocalCluster:
    return harrow.LocalCluster(nodes, memory="64MiB", queue_limit=1)


@pytest.fixture(scope="module")
def cluster():
    """Its queue is full and its nodes are busy, so only an instant job can be accepted."""
    with new_cluster(6) as cluster:
        with MemoryWatch(cluster.client().nodes()) as watch:
            endless = submit_endless_job(cluster.client())
            eventually(lambda: endless.status().state == "running")
            yield cluster
        assert_within_caps(watch)


@pytest.mark.parametrize("entry", [0.1, 0.1 + 0.7j])
def test_one_number_is_downloaded_only_if_the_reply_lacks_its_exact_bits(client, entry):
    job = client.submit([np.full(2, entry)], ["i"], "")
    with mock.patch.object(job, "_download", wraps=job._download) as download:
        assert job.result().value == 2 * entry
        assert download.call_count == 0
        job._summary["number"][0] *= 1 + 2**-52
        assert job.result().value == 2 * entry
        assert download.call_count == 1
    job.delete()
    with pytest.raises(harrow.NotFound):
        job.result()


def test_it_is_done_when_it_is_accepted(client):
    problem = strip(4, 6)
    job = submit(client, problem, name="instant", verify=True, wait_for_room=False)
    status = client.job("instant").status()
    assert (status.id, status.state) == (job.id, "done")
    assert status.steps_done == status.steps_total > 0
    assert status.slices_done == status.slices_total > 0
    result = job.result()
    assert_right(problem, result)
    assert result.assurance == "measured" and result.stats.flops > 0


@pytest.mark.usefixtures("in_doubles")
def test_it_gives_environments_and_reports_cancellation(client):
    a, b = np.random.default_rng(0).uniform(1, 2, (2, 3, 3))
    result = client.submit(
        [a, b], ["ij", "ij"], "", environments=True, wait_for_room=False
    ).result()
    np.testing.assert_allclose(result.environments[0].value, b, rtol=1e-12)
    terms = [np.array([1e20, 1.1, -1e20]), np.full(3, 0.7)]
    with pytest.raises(harrow.Inexact):
        client.submit(terms, ["i", "i"], "", wait_for_room=False).result()


def test_other_jobs_go_the_usual_way(client):
    for submit_it in (
        lambda: submit(client, strip(10, 12), wait_for_room=False),
        lambda: product(client, "ab", wait_for_room=False),
        lambda: product(client, "", min_slices=4, wait_for_room=False),
    ):
        with pytest.raises(harrow.Refused, match="takes at most 1"):
            submit_it()


def test_a_key_makes_one_job(client):
    job = product(client, "", idempotency_key="once", wait_for_room=False)
    assert product(client, "", idempotency_key="once", wait_for_room=False).id == job.id
    with pytest.raises(harrow.Refused, match="belongs to job"):
        product(client, "a", idempotency_key="once", wait_for_room=False)
    job.delete()
    with pytest.raises(harrow.NotFound):
        client.job(job.id)


def test_a_user_sees_only_their_own_and_is_held_to_their_limits(cluster, client):
    token = client.issue_token("ada")
    user = harrow.connect(cluster.addresses, token.token)
    own, foreign = (product(one, "", wait_for_room=False) for one in (user, client))
    assert [job.id for job in user.jobs()] == [own.id]
    with pytest.raises(harrow.NotFound):
        user.job(foreign.id)
    client.set_quota("ada", jobs=0)
    with pytest.raises(harrow.Refused, match="quota of 0"):
        product(user, "")
    client.set_quota("ada", jobs=1)
    client.revoke_token(token.id)
    with pytest.raises(harrow.Unauthorized):
        product(user, "", wait_for_room=False)


def test_one_users_crowd_of_them_does_not_go_before_anothers_submission():
    body, crowd = hostile.ring(300), 60  # A user may send many such small uploads at once.
    with harrow.LocalCluster(5, memory="64MiB") as cluster, contextlib.ExitStack() as held:
        client = cluster.client("n0")
        product(client, "", min_slices=2)  # A node's first job waits for the cluster's rates.
        token = client.issue_token("ada").token
        sent = [
            held.enter_context(upload(cluster, 0, token, body[:-1], len(body)))
            for _ in range(crowd)
        ]
        for connection in sent:
            connection.sendall(body[-1:])
        other = product(client, "", min_slices=2)
        assert set(map(status_of, sent)) == {200}
        # Ids rise, and a job that is not instant gets its own when its planning begins.
        ahead = [job for job in client.jobs(owner="ada") if job.id < other.id]
        assert len(ahead) < crowd * 3 / 4


def test_none_is_lost_or_doubled_by_kills_or_with_all_the_voters():
    with new_cluster(10) as cluster:
        figures = run_burst(cluster, 60, clients=8, kills=2)
        assert figures["ok"] and figures["correct"] == 60, figures
    with new_cluster(10) as cluster:
        client = cluster.client()
        jobs = [product(client, "") for _ in range(20)]
        destroy([node for node in cluster.layout["nodes"] if node["voter"]])
        assert_salvaged(recover(cluster))
        for job in jobs:
            assert client.job(job.id).result(PATIENCE_SECONDS).value == VECTOR.sum() ** 2
