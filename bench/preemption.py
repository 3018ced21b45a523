"""How much of its pace a long job keeps while its nodes are replaced, one after another.

    python -m bench.preemption --notice 10 0

A victim is drawn from the job's gang, voters and the coordinator included. It gets SIGTERM, and
SIGKILL once its notice is over. Its disk goes, and an empty node of another name takes its place.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import harrow

from .memory import on_this_host
from .workloads.lattice import Lattice
from .workloads.standard import Recipe

POLL_SECONDS = 0.25


class Pace(NamedTuple):
    """In steps a second of the job's gang."""

    net: float
    # Without the steps from before the stream that its first victim has undone.
    steady: float


def replace(cluster: harrow.LocalCluster, node: harrow.Node, notice: float) -> None:
    [entry] = (one for one in cluster.layout["nodes"] if one["address"] == node.address)
    if notice:
        os.kill(node.pid, signal.SIGTERM)
        time.sleep(notice)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGKILL)
    while on_this_host(node):
        time.sleep(0.01)
    shutil.rmtree(entry["data"], ignore_errors=True)
    command = list(entry["command"])
    command[command.index("--id") + 1] = f"{node.id}x"
    subprocess.Popen(command, start_new_session=True)


def pace(
    cluster: harrow.LocalCluster, job: harrow.Job, seconds: float, gap: float, notice: float
) -> Pace:
    """A `gap` of 0 replaces no node."""
    while not (gangs := job.status().gangs):
        time.sleep(POLL_SECONDS)
    first = gang = gangs[0]
    lowest = first.current_step
    began = time.monotonic()
    due = gap * 0.25
    with ThreadPoolExecutor() as pool:
        while (elapsed := time.monotonic() - began) < seconds:
            status = job.status()
            assert not status.ended_at, "the job is too short; give it more --rows"
            gang = status.gangs[0] if status.gangs else gang
            lowest = min(lowest, gang.current_step)
            if gap and elapsed > due:
                due += gap
                nodes = [n for n in cluster.client().nodes() if n.alive and not n.draining]
                victim = random.choice([node for node in nodes if node.id in gang.nodes])
                pool.submit(replace, cluster, victim, notice)
            time.sleep(POLL_SECONDS)
    return Pace(*((gang.current_step - start) / elapsed for start in (first.current_step, lowest)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--width", type=int, default=12)
    parser.add_argument("--rows", type=int, default=300)
    parser.add_argument("--notice", type=float, nargs="+", default=[10, 0])
    parser.add_argument("--gap", type=float, default=20, help="seconds between two victims")
    parser.add_argument("--seconds", type=float, default=100, help="of each stream")
    parser.add_argument("--max-flops", type=float)
    parser.add_argument("--finish", action="store_true", help="and check the answer")
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs here")
    given = parser.parse_args()
    random.seed(0)

    problem = Recipe("strip", Lattice("square", given.width, given.rows)).make(seed=0)
    with harrow.LocalCluster(given.nodes, given.memory, max_flops=given.max_flops) as cluster:
        job = cluster.client().submit(
            problem.arrays, problem.inputs, problem.output, verify=False, planning_seconds=3
        )
        while job.status().steps_done < 10 * given.width:
            time.sleep(POLL_SECONDS)
        # Each stream is compared with the faster of the calms on its two sides.
        quiet = [pace(cluster, job, given.seconds / 5, 0, 0).net]
        figures: dict[str, object] = {
            "gang": len(job.status().gangs[0].nodes),
            "quiet_steps_a_second": quiet,
        }
        for notice in given.notice:
            struck = pace(cluster, job, given.seconds, given.gap, notice)
            quiet.append(pace(cluster, job, given.seconds / 5, 0, 0).net)
            calm = max(quiet[-2:])
            figures[f"pace_with_{notice:g}_s_of_notice"] = struck.net / calm
            figures[f"steady_pace_with_{notice:g}_s"] = struck.steady / calm
        if given.logs:
            for entry in cluster.layout["nodes"]:
                shutil.copy(entry["log"], given.logs / f"{entry['id']}.log")
        if given.finish:
            result = job.result()
            figures["error"] = problem.reference.error_of(result.mantissa, result.exp2)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
