"""No node holds more than its job's plan said it would, as read from outside.

The cluster is so small that a gang's members are also the voters, the allocator, the coordinator
and the holders of each other's checkpoints. HARROW_BOUND_PLANS asks for more random plans.
"""

import contextlib
import os
import random
import re
import resource
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import harrow
from bench.memory import MemoryWatch
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe

from .holding import held_job
from .networks import BULKY, random_network
from .support import PATIENCE_SECONDS, SANITIZED, assert_right, eventually, strip, submit

NODES = 7
PLANS = int(os.environ.get("HARROW_BOUND_PLANS", 20))


class PeakWatch(MemoryWatch):
    """Also asks the kernel for its high-water mark, which sees a spike between two samples."""

    def __enter__(self) -> "PeakWatch":
        for node in self.nodes:
            Path(f"/proc/{node.pid}/clear_refs").write_text("5")
        return super().__enter__()

    def __exit__(self, *exception: object) -> None:
        super().__exit__(*exception)
        self.peaks = list(map(max, self.peaks, map(private_high_water_mark, self.nodes)))


def private_high_water_mark(node: harrow.Node) -> int:
    try:
        status = Path(f"/proc/{node.pid}/status").read_text()
    except OSError:
        return 0
    kib = dict(re.findall(r"(VmHWM|RssFile):\s*(\d+)", status))
    return 1024 * (int(kib.get("VmHWM", 0)) - int(kib.get("RssFile", 0)))


def random_problem(seed: int) -> Problem:
    rng = random.Random(seed)
    shapes = [
        Lattice("square", rng.choice([8, 9]), 20),
        Lattice("square", 5, 20, rng.choice([(3,), (2, 3, 5)])),
        Lattice("honeycomb", 16, 30),
        Grid(4, 5, rng.randrange(20, 40)),
        Grid(6, 6, rng.choice([9, 10])),
        Chain(tuple(rng.randrange(6, 11) for _ in range(3)), 3),
    ]
    if seed % 3 == 2:
        return random_network(seed, BULKY)
    return Recipe("random", shapes[(seed - seed // 3) % len(shapes)]).make(seed)


def nodes_above(watch: PeakWatch, bound: int) -> dict[str, int]:
    assert len(watch.nodes) >= 5
    print(f"bound {bound / 2**20:.1f} MiB, peak {max(watch.peaks) / 2**20:.1f} MiB")
    peaks = zip(watch.nodes, watch.peaks, strict=True)
    return {node.id: peak for node, peak in peaks if peak > bound}


def nodes_of_full_and_smaller_gangs(job: harrow.Job, gang_size: int) -> tuple[set[str], set[str]]:
    """Watches the job to its end. Unequal shares have the bound of the smallest gang."""
    full, smaller = set(), set()

    def has_ended() -> bool:
        status = job.status()
        for gang in status.gangs:
            is_full = len(gang.nodes) >= gang_size and not gang.shares
            (full if is_full else smaller).update(gang.nodes)
        return status.ended

    eventually(has_ended)
    return full, smaller


def bounds_of_own_gangs(cluster: harrow.LocalCluster, job: harrow.Job) -> dict[str, int]:
    """By node, the largest. A job's status has only those of a full gang and of the smallest."""
    line = re.compile(rf"job {job.id}: its bound in a gang of \d+ is (\d+) bytes")
    return {
        node["id"]: max(map(int, line.findall(Path(node["log"]).read_text())), default=0)
        for node in cluster.layout["nodes"]
    }


@pytest.fixture(scope="module", params=[1, 3], ids="{} threads".format)
def small_cluster(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SPDLOG_LEVEL", "debug")
        one = harrow.LocalCluster(NODES, "96MiB", threads=request.param, checkpoint_seconds=0.1)
    with one:
        # The survey's buffers are within the cap, but no part of a job's bound.
        with one.client() as client:
            eventually(lambda: all(node.rates for node in client.nodes()))
        yield one


@pytest.mark.parametrize("number", range(PLANS // 2))
def test_no_node_exceeds_the_bound_of_a_random_plan(small_cluster, number):
    with small_cluster.client() as client:
        eventually(lambda: not any(node.jobs for node in client.nodes()))
        nodes = client.nodes()
        seed = number + PLANS // 2 * (nodes[0].threads > 1)
        problem, rng = random_problem(seed), random.Random(f"options {seed}")
        gang_size = rng.randint(1, NODES)
        slices = rng.choice([1, 1, 2]) if max(problem.size_dict.values(), default=1) > 1 else 1
        with PeakWatch(nodes) as watch:
            job = submit(client, problem, gang_size=gang_size, min_slices=slices, seed=seed)
            full, smaller = nodes_of_full_and_smaller_gangs(job, gang_size)
            assert_right(problem, job.result(PATIENCE_SECONDS))
        plan = job.status().plan
    # Each node of a smaller gang holds more. One that comes late may run the check alone. Those
    # that are left over make such a gang too, if they are enough, which may end before it is seen.
    left_over = NODES % gang_size if NODES % gang_size >= plan.min_nodes else 0
    above = nodes_above(watch, plan.peak_node_bytes)
    assert above.keys() <= smaller or len(above) <= left_over
    assert not (full - smaller) & above.keys()
    own_bounds = bounds_of_own_gangs(small_cluster, job)
    assert {node: peak for node, peak in above.items() if peak > own_bounds[node]} == {}
    assert not nodes_above(watch, plan.min_nodes_peak_bytes)


def test_a_smaller_gang_that_restores_a_checkpoint_stays_within_its_bound():
    """Six nodes lose one. The cap is so tight that the other five are about the fewest."""
    problem = strip(10, 100)
    with harrow.LocalCluster(6, "37MiB", checkpoint_seconds=0.1) as cluster:
        client = cluster.client()
        with PeakWatch(client.nodes()) as watch:
            job = submit(client, problem, gang_size=6)
            eventually(lambda: any(gang.checkpoint_step for gang in job.status().gangs))
            os.killpg(watch.nodes[-1].pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats.recoveries > 0
        assert not nodes_above(watch, job.status().plan.min_nodes_peak_bytes)


def test_the_smallest_node_holds_its_cap_while_it_computes_and_plans_for_a_crowd():
    """The gang takes all that it may, and so does the network that is planned."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    large = strip(8, 255)
    with harrow.LocalCluster(6, "32MiB", checkpoint_seconds=0.2) as cluster:
        client = cluster.client()
        eventually(lambda: all(node.rates for node in client.nodes()))
        nodes = client.nodes()
        job = submit(client, strip(10, 200), gang_size=6, planning_seconds=0.5)
        with held_job(nodes) as hold, PeakWatch(nodes) as watch, ThreadPoolExecutor() as pool:
            hold.advance_until(lambda: any(gang.checkpoint_step for gang in job.status().gangs))
            member = nodes[0]
            pinned = cluster.client(member.id)
            host, port = member.address.split(":")

            def gather(crowd):
                address = host, int(port)
                return [crowd.enter_context(socket.create_connection(address)) for _ in range(3000)]

            # Only through `hold` may a node be waited for: its held thread may have malloc's lock.
            for seed in range(2):
                with contextlib.ExitStack() as crowd:
                    hold.wait_until(lambda crowd=crowd: gather(crowd))
                    planned = pool.submit(submit, pinned, large, planning_seconds=1, seed=seed)
                    hold.wait_until(planned.done)
                    # The peak passes the cap only now and then, but its cause always shows.
                    assert len(os.listdir(f"/proc/{member.pid}/fd")) < 400
                hold.wait_until(planned.result().cancel)
        assert SANITIZED or not nodes_above(watch, 32 << 20)


def test_a_jobs_bounds_include_what_tls_may_hold():
    def bounds(tls: bool) -> tuple[int, int]:
        with harrow.LocalCluster(5, "64MiB", threads=1, tls=tls) as cluster:
            plan = submit(cluster.client(), strip(4, 4), gang_size=1).status().plan
        return plan.peak_node_bytes, plan.min_nodes_peak_bytes

    assert bounds(tls=True) == tuple(plain + (5 << 20) for plain in bounds(tls=False))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N986")
def test_a_member_that_plans_another_job_stays_within_its_own_jobs_bound():
    with harrow.LocalCluster(5, "256MiB") as cluster:
        client = cluster.client()
        nodes = client.nodes()
        job = submit(client, strip(8, 200), gang_size=5, planning_seconds=0.5)
        with held_job(nodes) as hold, PeakWatch(nodes) as watch, ThreadPoolExecutor() as pool:
            hold.advance_until(lambda: job.status().gangs)
            planned = pool.submit(submit, client, strip(8, 1000), planning_seconds=1)
            hold.wait_until(planned.done)
            planned.result()
        assert not nodes_above(watch, job.status().plan.min_nodes_peak_bytes)
