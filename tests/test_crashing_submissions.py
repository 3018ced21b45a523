"""No submission crashes a node, and one that does is not carried to the next."""

import contextlib
import ctypes
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.deaths import last_words
from bench.driver import Run
from bench.memory import MemoryWatch

from .support import PATIENCE_SECONDS, eventually, solve, strip, submit
from .test_greedy_users import is_planning

NODES = 7


@pytest.fixture
def cluster():
    with harrow.LocalCluster(NODES, memory="64MiB") as cluster:
        yield cluster


def strike_the_planner(
    cluster: harrow.LocalCluster, number: signal.Signals, send=os.kill, dead: int | None = None
) -> int:
    live = [node for node in range(NODES) if node != dead]
    planners = eventually(lambda: [node for node in live if is_planning(cluster, node)])
    send(int(Path(cluster.layout["nodes"][planners[0]]["pid_file"]).read_text()), number)
    return planners[0]


def to_main_thread(pid: int, number: signal.Signals) -> None:
    assert ctypes.CDLL(None).tgkill(pid, pid, number) == 0


def to_planning_thread(pid: int, number: signal.Signals) -> None:
    def at_work() -> int | None:  # An idle helper of the planner's has its name too.
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                ticks = (stat := (thread / "stat").read_text()).rpartition(") ")[2].split()[11]
                if "(planner)" in stat and int(ticks) > 5:
                    return int(thread.name)
        return None

    assert ctypes.CDLL(None).tgkill(pid, eventually(at_work), number) == 0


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


@pytest.mark.parametrize("number", [signal.SIGSEGV, signal.SIGABRT])
def test_a_submission_that_crashes_a_node_is_refused_by_the_others(cluster, number):
    client = cluster.client()
    run = Run([], MemoryWatch(client.nodes()), None)
    with ThreadPoolExecutor() as pool:
        submitted = pool.submit(submit, client, strip(6, 40), planning_seconds=60)
        strike_the_planner(cluster, number, to_planning_thread)
        with pytest.raises(harrow.Refused, match="crashed while it planned this very submission"):
            submitted.result(PATIENCE_SECONDS)
    eventually(lambda: sum(node.alive for node in client.nodes()) == NODES - 1)

    logs = {node["id"]: node["log"] for node in cluster.layout["nodes"]}
    [report] = eventually(lambda: last_words(run, logs))
    assert "(+0x" in report.partition(f"crashed with signal {number:d}")[2]


def test_a_submission_whose_node_is_killed_is_taken_by_another(cluster):
    with ThreadPoolExecutor() as pool:
        solved = pool.submit(solve, cluster.client(), strip(6, 40), planning_seconds=4)
        strike_the_planner(cluster, signal.SIGKILL)
        solved.result(PATIENCE_SECONDS)


@pytest.mark.parametrize(
    ("number", "send"),
    [(signal.SIGABRT, os.kill), (signal.SIGSEGV, os.kill), (signal.SIGSEGV, to_main_thread)],
)
def test_crashes_that_are_not_the_planners_refuse_no_job(cluster, number, send):
    with ThreadPoolExecutor() as pool:
        solved = pool.submit(solve, cluster.client(), strip(6, 40), planning_seconds=4)
        first = strike_the_planner(cluster, number, send)
        strike_the_planner(cluster, number, send, dead=first)
        solved.result(PATIENCE_SECONDS)
