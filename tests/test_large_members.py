"""A member large enough to cut its captures into sections, and to move them in several streams."""

import os
import signal
from pathlib import Path

import harrow
from bench.memory import MemoryWatch

from .support import assert_within_caps, eventually, strip, submit


def shard_names(cluster: harrow.LocalCluster) -> list[str]:
    """Such as "3-0-of-6", for the first shard of the fourth section."""
    stores = [Path(node["data"], "store") for node in cluster.layout["nodes"]]
    return [file.name for store in stores for file in store.glob("shards/*/*")]


def test_a_large_member_resumes_from_a_capture_in_several_sections():
    # Its tensor has 1 GiB, and it would run for minutes.
    problem = strip(12, 400)
    with harrow.LocalCluster(6, memory="2GiB", threads=4, checkpoint_seconds=1) as cluster:
        client = cluster.client()
        with MemoryWatch(client.nodes()) as watch:
            job = submit(client, problem, gang_size=1, verify=False, planning_seconds=0.5)
            eventually(lambda: any(name.startswith("1-") for name in shard_names(cluster)))
            wide_step = job.status().steps_done
            (gang,) = eventually(
                lambda: [g for g in job.status().gangs if g.checkpoint_step >= wide_step]
            )
            assert all(name.endswith("-of-6") for name in shard_names(cluster))
            (victim,) = [node for node in client.nodes() if node.id in gang.nodes]
            os.killpg(victim.pid, signal.SIGKILL)
            (successor,) = eventually(
                lambda: [
                    g
                    for g in job.status().gangs
                    if g.epoch > gang.epoch  # The old one may itself have resumed.
                    and g.resumed_at is not None
                    and g.current_step > g.resumed_at
                ]
            )
            job.cancel()
    assert successor.resumed_at >= gang.checkpoint_step
    assert_within_caps(watch)
