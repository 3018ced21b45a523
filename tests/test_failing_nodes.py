"""One failure at a time, as a user meets it."""

import os
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .holding import held_job
from .networks import random_network
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    contract,
    eventually,
    solve,
    strip,
    submit,
)


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=7, memory="64MiB", checkpoint_seconds=0.5) as cluster:
        with MemoryWatch(cluster.client().nodes()) as watch:
            yield cluster
        assert_within_caps(watch)


def strike_member(
    client: harrow.Client, nodes: list[harrow.Node], job: harrow.Job, fault: int
) -> harrow.Node:
    """Once the job has shown progress, and while it is held."""
    with held_job(nodes) as hold:
        hold.advance_until(lambda: job.status().steps_done)
        victim, *_ = hold.wait_until(lambda: [n for n in client.nodes() if job.id in n.jobs])
        assert not job.status().ended
        os.killpg(victim.pid, fault)
    return victim


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
def test_a_long_job_outlives_a_member_of_its_gang(client, fault):
    problem = strip(10, 100)
    nodes = client.nodes()
    job = submit(client, problem, gang_size=4)
    victim = strike_member(client, nodes, job, fault)

    result = job.result(PATIENCE_SECONDS)
    assert_right(problem, result)
    assert result.stats.recoveries >= 1
    eventually(lambda: [node.id for node in client.nodes() if not node.alive] == [victim.id])


@pytest.fixture
def slow_rated_client():
    """At these rates even a short job is planned with many places for checkpoints."""
    rates = {"core_flops": 1e8, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(nodes=7, memory="64MiB", checkpoint_seconds=0.5, **rates) as cluster:
        yield cluster.client()


def test_a_loss_late_in_the_checking_run_costs_only_the_work_since_a_checkpoint(slow_rated_client):
    client = slow_rated_client
    problem = Recipe("chain", Chain((8, 9, 10), 16)).make(seed=0)
    nodes = client.nodes()
    job = submit(client, problem, gang_size=len(nodes), verify=True)
    run_steps = job.status().steps_total // 2
    fractions = []

    def checking_gang() -> harrow.GangStatus | None:
        """Once the answer's run is over, so that all progress is the check's."""
        status = job.status()
        assert not status.ended
        if [gang.range for gang in status.gangs] != [1]:
            return None
        fractions.append(status.fraction_done)
        return status.gangs[0]

    def check_has(wanted: Callable[[harrow.GangStatus], bool]) -> Callable:
        return lambda: (gang := checking_gang()) and wanted(gang) and gang

    with held_job(nodes) as hold:
        hold.advance_until(check_has(lambda gang: gang.current_step > run_steps / 2))
        # Slowly, since a busy disk may take seconds over a checkpoint.
        old = hold.wait_until(check_has(lambda gang: gang.checkpoint_step > run_steps / 3))
        assert len(set(fractions)) > 2
        at_the_loss = fractions[-1]
        victim = next(node for node in nodes if node.id == old.nodes[1])
        os.killpg(victim.pid, signal.SIGKILL)
        new = hold.wait_until(
            check_has(lambda gang: victim.id not in gang.nodes and gang.resumed_at is not None)
        )
        assert new.resumed_at >= old.checkpoint_step
        hold.advance_until(check_has(lambda _: fractions[-1] > at_the_loss))

    assert fractions == sorted(fractions)
    result = job.result(PATIENCE_SECONDS)
    assert_right(problem, result)
    assert (result.assurance, result.stats.runs) == ("measured", 2)
    assert result.stats.recoveries >= 1


def test_each_slice_counts_once_when_a_node_is_killed(client):
    problem = Recipe("sliced", Grid(7, 7, 10)).make(seed=0)
    nodes = client.nodes()
    job = submit(client, problem, min_slices=1024)
    strike_member(client, nodes, job, signal.SIGKILL)
    assert_right(problem, job.result(PATIENCE_SECONDS))


def test_a_committed_sum_that_loses_all_its_copies_is_computed_again(cluster, client):
    circuit = Recipe("sliced", Grid(7, 7, 10)).make(seed=0)
    # An outer product with this makes each sum too large to be kept in the ledger itself.
    vector = np.arange(1.0, 301)
    stores = [Path(node["data"], "store", "blobs") for node in cluster.layout["nodes"]]

    def copies() -> list[Path]:
        return [file for store in stores for file in store.glob(f"{job.id}/*")]

    nodes = client.nodes()
    arrays, inputs = [*circuit.arrays, vector], [*circuit.inputs, ["open"]]
    job = client.submit(arrays, inputs, ["open"], min_slices=1024, verify=False)
    with held_job(nodes) as hold:
        given = {file.name for file in copies()}
        hold.advance_until(lambda: job.status().slices_done)
        sums = Counter(file.name for file in copies() if file.name not in given)
        ((lost, _),) = sums.most_common(1)
        for store in stores:
            (store / job.id / lost).unlink(missing_ok=True)
    expected = contract(circuit).value * vector
    np.testing.assert_allclose(job.result(PATIENCE_SECONDS).value, expected, rtol=1e-10)
    assert any("computed again" in Path(n["log"]).read_text() for n in cluster.layout["nodes"])


def test_the_client_moves_on_from_a_dead_node_and_a_paused_one(cluster):
    dead, paused, *_ = cluster.client().nodes()
    clients = [harrow.connect(node.address, cluster.token) for node in (dead, paused)]
    stuck = cluster.client(dead.id, patience=1)
    os.killpg(dead.pid, signal.SIGKILL)
    os.killpg(paused.pid, signal.SIGSTOP)

    for seed in range(12):
        solve(clients[seed % 2], random_network(seed), name="moved")
    assert len(clients[0].jobs(name="moved")) == 12
    with pytest.raises(harrow.Unavailable, match=dead.address):
        stuck.nodes()


def test_a_submission_moves_on_though_its_node_planned_for_longer_than_the_patience(cluster):
    def planners() -> list[dict]:
        nodes = cluster.layout["nodes"]
        return [node for node in nodes if any(Path(node["data"]).glob("store/scratch/*/leaves"))]

    problem = strip(6, 20)
    with ThreadPoolExecutor() as pool:
        submission = pool.submit(submit, cluster.client(patience=1), problem, planning_seconds=3)
        (planner,) = eventually(planners)
        time.sleep(1.5)
        os.killpg(int(Path(planner["pid_file"]).read_text()), signal.SIGKILL)
    assert_right(problem, submission.result().result(PATIENCE_SECONDS))


def test_a_deletion_whose_answer_is_lost_has_still_succeeded(client, monkeypatch):
    job = submit(client, random_network(0))
    request = httpx.Client.request

    def lose_the_answer(*arguments, **options):
        monkeypatch.undo()
        request(*arguments, **options)
        raise httpx.ReadError("the node died")

    monkeypatch.setattr(httpx.Client, "request", lose_the_answer)
    job.delete()
    with pytest.raises(harrow.NotFound):
        job.delete()
