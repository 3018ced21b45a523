"""Saved work outlasts the absence of the nodes that hold it."""

import os
import signal
from pathlib import Path

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .support import eventually, submit
from .test_care import count_alive, kill, restart


def test_a_checkpoint_is_kept_while_three_of_its_holders_are_away():
    with harrow.LocalCluster(nodes=8, memory="64MiB", checkpoint_seconds=0.5) as cluster:
        client = cluster.client()
        voters = eventually(
            lambda: len(ids := {n.id for n in client.nodes() if n.voter}) == 5 and ids
        )
        late = [node for node in cluster.layout["nodes"] if node["id"] not in voters]
        # Each member has 2 MiB to save, which makes a shard for every node.
        problem = Recipe("deep", Grid(2, 10, 4000)).make(seed=0)
        job = submit(client, problem, gang_size=8, planning_seconds=0.1, verify=False)
        [before] = eventually(lambda: [g for g in job.status().gangs if g.checkpoint_step > 500])
        for node in late:
            os.killpg(int(Path(node["pid_file"]).read_text()), signal.SIGSTOP)
        for node in late:
            kill(node)

        def later_gangs() -> list:
            gangs = [gang for gang in job.status().gangs if gang.epoch > before.epoch]
            return [gang for gang in gangs if gang.current_step > gang.resumed_at]

        eventually(lambda: count_alive(client) == 5)
        eventually(lambda: "hold the checkpoint" in job.status().reason or later_gangs())
        assert not later_gangs()
        for node in late:
            restart(node)
        [after] = eventually(later_gangs)
        assert after.resumed_at >= before.checkpoint_step
