"""Saved work outlasts the absence of the nodes that hold it."""

import re
from pathlib import Path

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .holding import held_job
from .support import PATIENCE_SECONDS, assert_right, eventually, submit
from .test_care import kill, logging, restart


def test_a_checkpoint_is_kept_while_three_of_its_holders_are_away():
    # Each member has 2 MiB to save, which makes a shard for every node.
    problem = Recipe("deep", Grid(2, 10, 1000)).make(seed=0)
    with harrow.LocalCluster(nodes=8, memory="64MiB", checkpoint_seconds=0.1) as cluster:
        client, layout = cluster.client(), cluster.layout["nodes"]
        eventually(lambda: sum(node.voter for node in client.nodes()) == 5)
        nodes = client.nodes()
        late = [entry for entry in layout if entry["id"] not in {n.id for n in nodes if n.voter}]
        job = submit(client, problem, gang_size=8, planning_seconds=0.1, verify=False)

        def saved_step() -> int:
            return sum(gang.checkpoint_step for gang in job.status().gangs)

        def resumed_from() -> list[int]:
            logs = "".join(Path(entry["log"]).read_text() for entry in layout)
            return [int(step) for step in re.findall(r"has resumed from step (\d+)", logs)]

        with held_job(nodes) as hold:
            hold.advance_until(lambda: saved_step() > 500)
            saved = saved_step()
            for entry in late:
                kill(entry)
        eventually(lambda: logging(cluster, "is set aside") or resumed_from())
        assert not resumed_from()
        eventually(lambda: job.status().state == "paused")
        for entry in late:
            restart(entry)
        assert_right(problem, job.result(PATIENCE_SECONDS))
        assert min(resumed_from()) >= saved
