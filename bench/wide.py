"""Runs one lattice on a very wide gang, and kills one of its members on the way.

The figures are one line of JSON, the last. The exit code is 1 if the answer was wrong or late, or
if a gang was smaller than asked for.
"""

import argparse
import json
import os
import signal
import statistics
import sys
import time
from pathlib import Path
from typing import Any

import harrow

from .driver import TOLERANCE, say
from .idle import lost_leases
from .workloads.lattice import Lattice
from .workloads.standard import Recipe

KILL_AT_FRACTION = 0.3
KILL_UNSAVED_AT_FRACTION = 0.8
NOTE_SECONDS = 10


def sockets_of(pid: int) -> int:
    return sum("socket:" in os.path.realpath(file) for file in Path(f"/proc/{pid}/fd").iterdir())


def follow(client: harrow.Client, job: harrow.Job, timeout: float) -> dict[str, Any]:
    pids = {node.id: node.pid for node in client.nodes() if not node.voter}
    began, sizes, next_note = time.monotonic(), set(), 0
    figures: dict[str, Any] = {}
    while not (status := job.status()).ended and (now := time.monotonic() - began) < timeout:
        sizes |= {len(gang.nodes) for gang in status.gangs if len(gang.nodes) > 1}
        for gang in status.gangs:
            if gang.resumed_at:
                figures["resumed_at_step"] = gang.resumed_at
        if now >= next_note:
            say(f"{now:7.1f} s  {status.fraction_done:.0%} done")
            next_note += NOTE_SECONDS
        if status.steps_done:
            figures.setdefault("first_step_seconds", round(now, 1))
        has_saved = any(gang.checkpoint_step for gang in status.gangs)
        due = KILL_AT_FRACTION if has_saved else KILL_UNSAVED_AT_FRACTION
        if status.gangs and status.fraction_done > due and "kill_at" not in figures:
            members = [pids[node] for node in status.gangs[0].nodes if node in pids]
            figures["sockets_of_a_member"] = statistics.median(map(sockets_of, members[::16]))
            figures["kill_at"] = round(now, 1)
            os.killpg(members[len(members) // 2], signal.SIGKILL)
        time.sleep(0.5)
    return figures | {
        "state": status.state,
        "fraction_done": round(status.fraction_done, 2),
        "seconds": round(time.monotonic() - began, 1),
        "gang_sizes": sorted(sizes),
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run wide", description=__doc__)
    parser.add_argument("--gang", type=int, default=1024)
    parser.add_argument("--width", type=int, default=14, help="its tensor has 4^(width+1) entries")
    parser.add_argument("--length", type=int, default=24)
    parser.add_argument("--real", action="store_true", help="an entry has 8 bytes, and not 16")
    parser.add_argument("--tls", action="store_true", help="as between hosts")
    parser.add_argument("--dir", type=Path, help="for the nodes' disks and logs")
    parser.add_argument("--logs", type=Path, help="write all nodes' logs to this file at the end")
    parser.add_argument("--checkpoint-seconds", type=float)
    parser.add_argument("--timeout", type=float, default=1800)
    arguments = parser.parse_args()
    lattice = Lattice("square", arguments.width, arguments.length)
    problem = Recipe("wide", lattice, plain=arguments.real, real=arguments.real).make(seed=0)
    with harrow.LocalCluster(
        arguments.gang + 16,
        "64MiB",
        checkpoint_seconds=arguments.checkpoint_seconds,
        directory=arguments.dir,
        tls=arguments.tls,
    ) as cluster:
        client = cluster.client()
        network = problem.arrays, problem.inputs, problem.output
        job = client.submit(*network, gang_size=arguments.gang, verify=False)
        figures = follow(client, job, arguments.timeout)
        logs = (Path(node["log"]).read_text().splitlines() for node in cluster.layout["nodes"])
        lines = sorted(line for log in logs for line in log)
        if arguments.logs:
            arguments.logs.write_text("\n".join(lines))
        breaks = [line for line in lines if " broke " in line]
        for line in breaks:
            say(line[:250])
        result = job.result() if figures["state"] == "done" else None
        figures |= {"broken_gangs": len(breaks), "lost_leases": lost_leases(cluster)}
    is_right = (
        result is not None and problem.reference.error_of(result.mantissa, result.exp2) < TOLERANCE
    )
    figures["ok"] = bool(is_right) and figures["gang_sizes"] == [arguments.gang]
    print(json.dumps(figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
