"""Nodes whose caps, threads and speeds differ. We assert who does what, never how fast."""

import io
import json
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch
from bench.throttle import throttled
from harrow.network import as_network

from .networks import BULKY, random_network
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    eventually,
    real_strip,
    request,
    solve,
    strip,
    submit,
)

MIB = 1 << 20
SMALL, LARGE = 62 * MIB, 280 * MIB


def restart_with(
    cluster: harrow.LocalCluster, node: dict, cap: int, threads: int = 1, max_flops: float = 0
) -> None:
    client = cluster.client()

    def listed() -> harrow.Node:
        return next(one for one in client.nodes() if one.id == node["id"])

    os.killpg(listed().pid, signal.SIGKILL)
    eventually(lambda: not listed().alive)
    command = list(node["command"])
    command[command.index("--memory") + 1] = str(cap)
    command[command.index("--threads") + 1] = str(threads)
    if max_flops:
        command[command.index("--max-flops") + 1] = str(max_flops)
    subprocess.Popen(command, process_group=0, stdout=subprocess.DEVNULL)
    eventually(lambda: listed().alive and (listed().memory, listed().threads) == (cap, threads))


@pytest.fixture(scope="module")
def mixed():
    """Six small nodes and a large one."""
    with harrow.LocalCluster(7, SMALL, threads=1, checkpoint_seconds=1) as cluster:
        restart_with(cluster, cluster.layout["nodes"][-1], LARGE)
        yield cluster


def test_large_and_small_nodes_hold_whole_what_no_even_gang_could_and_survive_a_loss(mixed):
    client = mixed.client()
    problem = real_strip(12, 32)  # Even in parts, too much for the large node, or seven small.
    network = problem.arrays, problem.inputs, problem.output
    for count, cap in (1, LARGE), (7, SMALL):
        with pytest.raises(harrow.Refused):
            harrow.plan(*network, nodes=count, memory=cap, threads=1, seconds=1)
    nodes = {node.id: node for node in client.nodes()}
    with MemoryWatch(nodes.values()) as watch:
        job = submit(client, problem, planning_seconds=1)
        [gang] = eventually(lambda: [g for g in job.status().gangs if g.checkpoint_step])
        caps = [nodes[member].memory for member in gang.nodes]
        assert set(caps) == {SMALL, LARGE}
        by_cap = sorted(zip(caps, gang.shares, strict=True))
        assert by_cap[0][1] < by_cap[-1][1]

        victim = next(nodes[m] for m in gang.nodes if nodes[m].memory == SMALL)
        os.kill(victim.pid, signal.SIGKILL)
        assert_right(problem, job.result(PATIENCE_SECONDS))
    assert job.status().slices_total == 1
    assert_within_caps(watch)


def test_a_network_too_large_for_a_small_node_to_plan_is_passed_on_and_not_refused(mixed):
    small = next(
        place
        for place, address in enumerate(mixed.addresses)
        for node in mixed.client().nodes()
        if node.address == address and node.alive and node.memory == SMALL
    )
    count = 45_000
    inputs = [(i, (i + 1) % count) for i in range(count)]
    as_network([np.eye(2)] * count, inputs, (), None).write(npz := io.BytesIO())
    body = json.dumps({"planning_seconds": 0.1}).encode() + b"\n" + npz.getvalue()
    reply = request(mixed, "POST", "/v1/jobs", node=small, content=body)
    assert reply.status_code == 200, reply.text
    job = mixed.client().job(reply.json()["id"])
    assert job.result(PATIENCE_SECONDS).value == pytest.approx(2)


def test_nodes_of_different_threads_and_caps_form_gangs_and_give_right_answers():
    with harrow.LocalCluster(6, "64MiB", threads=1) as cluster:
        for node, (cap, threads) in zip(
            cluster.layout["nodes"][3:], [(64 * MIB, 2), (96 * MIB, 3), (256 * MIB, 2)], strict=True
        ):
            restart_with(cluster, node, cap, threads)
        client = cluster.client()
        with MemoryWatch(client.nodes()) as watch:
            for problem in [strip(10, 12), *(random_network(seed, BULKY) for seed in range(4))]:
                result = solve(client, problem, gang_size=6, planning_seconds=0.2)
                assert result.stats["recoveries"] == 0
        assert_within_caps(watch)


@pytest.mark.parametrize("spares", [0, 1])
def test_a_throttled_member_gets_fewer_blocks_or_makes_way_for_a_spare(spares):
    problem = strip(9, 400)
    with harrow.LocalCluster(6, "128MiB", threads=1) as cluster:
        client = cluster.client()
        # A check would run beside the answer, on the node that is meant to be spare.
        job = submit(client, problem, gang_size=6 - spares, verify=False if spares else None)
        [first] = eventually(lambda: job.status().gangs)
        slow = next(node for node in client.nodes() if node.id == first.nodes[1])

        def is_relieved(gang: harrow.GangStatus) -> bool:
            if spares:
                return slow.id not in gang.nodes
            return gang.shares and gang.shares[gang.nodes.index(slow.id)] == min(gang.shares)

        with throttled(slow, 10):
            [gang] = eventually(lambda: list(filter(is_relieved, job.status().gangs)))
        assert len(gang.nodes) == len(first.nodes)
        result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats["recoveries"] == 0


def test_the_range_of_a_throttled_gang_is_run_twice_and_counted_once():
    """Only its computing is throttled. Stopping the whole process could cost it its lease."""
    problem = strip(8, 100)
    with harrow.LocalCluster(5, "128MiB", threads=1, core_flops=3e10) as cluster:
        client = cluster.client()
        restart_with(cluster, cluster.layout["nodes"][-1], 128 * MIB, max_flops=1e6)
        job = submit(client, problem, min_slices=64, gang_size=1)
        eventually(lambda: len(job.status().gangs) == 5)
        assert_right(problem, job.result(PATIENCE_SECONDS))
        assert job.status().slices_done == job.status().slices_total
        logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
        assert "runs it too" in logs
