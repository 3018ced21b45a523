"""Far more nodes computing than there are cores."""

import contextlib
import os
import time
from pathlib import Path

import pytest

import harrow
from bench.idle import children_of, lost_leases

from .support import CORES, SANITIZED, eventually, submit_endless_job

NODES_PER_CORE = 75
# Twice a lease's lifetime.
BUSY_SECONDS = 20


def threads_of(pids: list[int]) -> list[int]:
    return [int(task.name) for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]


def confine(pids: list[int], cores: list[int]) -> None:
    for thread in threads_of(pids):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


def drop_privilege(pids: list[int]) -> None:
    """Only root can put etcd ahead of the nodes, and leases must hold without that."""
    for thread in threads_of(pids):
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, 0))


@pytest.mark.skipif(SANITIZED, reason="a sanitizer leaves too little of a core for so many nodes")
def test_nodes_that_all_start_computing_on_few_cores_keep_their_leases():
    allowed = sorted(os.sched_getaffinity(0))
    few = allowed[-min(4, CORES // 2 or 1) :]
    count = NODES_PER_CORE * len(few)
    with harrow.LocalCluster(count, "64MiB", cores=count) as cluster, cluster.client() as client:
        nodes = client.nodes()
        members = [child for node in nodes if node.voter for child in children_of(node.pid)]
        processes = [node.pid for node in nodes] + members
        drop_privilege(members)
        confine(processes, few)
        job = submit_endless_job(client)
        time.sleep(BUSY_SECONDS)

        # A node learns that its lease has ended only from a renewal that gets through.
        confine(processes, allowed)
        job.cancel()
        eventually(lambda: all(node.alive for node in client.nodes()))
        assert lost_leases(cluster) == 0
