"""The promises of time, on a host that has far too little for its nodes.

These starve three cores for many minutes, and their outcome depends on the machine. So they run
only with HARROW_OVERLOAD=1, and those that are known to fail may also pass.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

import pytest

import harrow

from ..holding import stopped_thread
from ..support import assert_right, eventually, strip, submit
from .checker.liveness import RESUME_SECONDS
from .host import namespaces
from .soak import CORES, REPOSITORY

pytestmark = pytest.mark.skipif("HARROW_OVERLOAD" not in os.environ, reason="set HARROW_OVERLOAD=1")
known_issue = pytest.mark.xfail(
    raises=(AssertionError, harrow.Unavailable), reason="a known issue: see N1483"
)


@contextlib.contextmanager
def only_cores(count: int) -> Iterator[None]:
    os.sched_setaffinity(0, CORES[:count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, CORES)


@contextlib.contextmanager
def busy_loops(per_core: int) -> Iterator[None]:
    """Each has its own session, since Linux may share the cores among sessions."""
    until_orphaned = ["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"]
    with contextlib.ExitStack() as held:
        for _ in range(per_core * len(os.sched_getaffinity(0))):
            loop = held.enter_context(subprocess.Popen(until_orphaned, start_new_session=True))
            held.callback(loop.kill)
        yield


@pytest.fixture
def nine_nodes() -> Iterator[harrow.Client]:
    options = {"threads": 1, "cores": 9, "checkpoint_seconds": 0.7, "instant_flops": 0}
    with only_cores(3), harrow.LocalCluster(9, "64MiB", **options) as cluster:
        yield cluster.client()


def start_long_job(client: harrow.Client, gang_size: int) -> tuple[harrow.Job, list[harrow.Node]]:
    """Returns it and its members, once it has a checkpoint."""
    job = submit(client, strip(10, 1000), gang_size=gang_size)
    gang, *_ = eventually(lambda: [one for one in job.status().gangs if one.checkpoint_step])
    return job, [node for node in client.nodes() if node.id in gang.nodes]


def longest_standstill(job: harrow.Job) -> float:
    """Within twice the promised time. A step counts once a gang has been seen to do it."""
    began = moved = time.monotonic()
    steps, longest = {}, 0.0
    while time.monotonic() - began < 2 * RESUME_SECONDS and longest <= RESUME_SECONDS:
        status = job.status()
        longest = max(longest, time.monotonic() - moved)
        before, steps = steps, {tuple(gang.nodes): gang.current_step for gang in status.gangs}
        if status.state == "done" or any(step > before.get(at, step) for at, step in steps.items()):
            moved = time.monotonic()
        time.sleep(1)
    print(f"the job stood still for {longest:.0f} s")
    return longest


@pytest.mark.parametrize("load", [0, pytest.param(30, marks=known_issue)])
def test_a_job_goes_on_within_a_minute_of_a_kill(nine_nodes: harrow.Client, load: int) -> None:
    job, members = start_long_job(nine_nodes, 7)
    with busy_loops(load):
        os.killpg(members[-1].pid, signal.SIGKILL)
        assert longest_standstill(job) <= RESUME_SECONDS


def test_a_job_keeps_moving_without_two_hung_members(nine_nodes: harrow.Client) -> None:
    job, (*_, one, other) = start_long_job(nine_nodes, 7)
    with busy_loops(1), stopped_thread(one, "compute"), stopped_thread(other, "compute"):
        assert longest_standstill(job) <= RESUME_SECONDS


def test_a_small_job_gets_its_turn_beside_one_on_all_nodes(nine_nodes: harrow.Client) -> None:
    start_long_job(nine_nodes, 9)
    problem = strip(4, 4)
    with busy_loops(1):
        assert_right(problem, submit(nine_nodes, problem, owner="ada").result(RESUME_SECONDS))


def crowded_host(cores: int, options: str) -> dict:
    if reason := namespaces.why_unavailable():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.faults.crowded_host", *options.split()]
    with only_cores(cores):
        seen = json.loads(subprocess.check_output(command, cwd=REPOSITORY))
    print(seen)
    return seen


@known_issue
def test_a_gang_with_over_a_hundred_members_to_a_core_does_not_break() -> None:
    assert not crowded_host(3, "--nodes 400 --gang 384 --width 12 --seconds 60")["gangs_broken"]


@known_issue
def test_tensors_that_fill_a_shared_link_cost_no_lease_and_no_gang() -> None:
    options = "--nodes 26 --gang 24 --width 11 --link-rate 5 --seconds 60"
    seen = crowded_host(3, options)
    assert not seen["leases_lost"] and not seen["gangs_broken"]
