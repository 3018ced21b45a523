"""No submission crashes a node, and one that does is not carried to the next."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import reduce

import numpy as np
import pytest

import harrow

from .support import PATIENCE_SECONDS, eventually, solve, strip, submit
from .test_greedy_users import is_planning

NODES = 6


@pytest.fixture
def cluster():
    with harrow.LocalCluster(NODES, memory="64MiB") as cluster:
        yield cluster


def strike_the_planner(cluster: harrow.LocalCluster, number: signal.Signals) -> None:
    planners = eventually(lambda: [node for node in range(NODES) if is_planning(cluster, node)])
    address = cluster.addresses[planners[0]]
    os.kill(next(node.pid for node in cluster.client().nodes() if node.address == address), number)


def test_environments_beyond_any_machine_are_refused(cluster):
    side, inputs, path = 16, [], []
    for x, y in np.ndindex(side, side):
        bonds = {f"v{x},{y}": x, f"v{x + 1},{y}": x + 1, f"h{x},{y}": y, f"h{x},{y + 1}": y + 1}
        inputs.append([label for label, place in bonds.items() if 0 < place < side])
    arrays = [np.random.default_rng(0).random((3,) * len(labels)) for labels in inputs]

    def join(left: int, right: int) -> int:
        path.append((left, right))
        return len(inputs) + len(path) - 1

    reduce(join, [reduce(join, third) for third in (range(86), range(86, 172), range(172, 256))])
    client = cluster.client()
    with pytest.raises(harrow.Refused, match="makes a tensor of"):
        client.submit(arrays, inputs, [], optimize=path, environments=True, gang_size=2)
    assert all(node.alive for node in client.nodes())


def test_a_submission_that_crashes_a_node_is_refused_by_the_others(cluster):
    client = cluster.client()
    with ThreadPoolExecutor() as pool:
        submitted = pool.submit(submit, client, strip(6, 40), planning_seconds=60)
        strike_the_planner(cluster, signal.SIGSEGV)
        with pytest.raises(harrow.Refused, match="crashed while it planned this very submission"):
            submitted.result(PATIENCE_SECONDS)
    eventually(lambda: sum(node.alive for node in client.nodes()) == NODES - 1)


def test_a_submission_whose_node_is_killed_is_taken_by_another(cluster):
    with ThreadPoolExecutor() as pool:
        solved = pool.submit(solve, cluster.client(), strip(6, 40), planning_seconds=4)
        strike_the_planner(cluster, signal.SIGKILL)
        solved.result(PATIENCE_SECONDS)
