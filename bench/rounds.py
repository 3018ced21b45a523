"""Runs round after round of jobs on one cluster, and prints what it holds after each: whether it
could go on night after night. Each round deletes the results of the one before; those of the first
are kept, and read again at the end.

Each round is one line of JSON. The exit code is 1 if an answer was wrong.
"""

import argparse
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harrow

from .driver import TOLERANCE
from .idle import children_of
from .sample_memory import private_bytes
from .workloads.circuit import Grid
from .workloads.lattice import Lattice
from .workloads.problem import Problem
from .workloads.standard import Recipe

MIB = 1 << 20
# A gang that checkpoints, many ranges, and a result that is too large for the ledger.
KINDS = [
    (Recipe("long", Lattice("square", 10, 24)), {"gang_size": 4}),
    (Recipe("sliced", Grid(5, 5, 10)), {"min_slices": 1024}),
    (Recipe("open", Lattice("square", 5, 8), opened=4), {}),
]


def size_of(folders: list[Path]) -> float:
    total = 0
    for parent, _, names in (entry for folder in folders for entry in os.walk(folder)):
        for name in names:
            try:
                total += os.stat(Path(parent, name)).st_size
            except FileNotFoundError:
                continue
    return round(total / MIB, 1)


def private_memory(pid: int) -> float:
    return round(private_bytes(str(pid), ended=set()) / MIB, 1)


def holdings(cluster: harrow.LocalCluster, nodes: list[harrow.Node]) -> dict[str, float]:
    """In MiB. The ledger's and the memory are those of the worst member and node."""
    disks = [Path(node["data"]) for node in cluster.layout["nodes"]]
    members = [child for node in nodes if node.voter for child in children_of(node.pid)]
    return {
        "ledger_database": max(
            size_of([disk / "ledger/member/data/member/snap"]) for disk in disks
        ),
        "ledger_log": max(size_of([disk / "ledger/member/data/member/wal"]) for disk in disks),
        "etcd_memory": max(map(private_memory, members)),
        "stores": size_of([disk / "store" for disk in disks]),
        "node_memory": max(private_memory(node.pid) for node in nodes),
        "descriptors": sum(len(os.listdir(f"/proc/{node.pid}/fd")) for node in nodes),
    }


def is_right(job: harrow.Job, problem: Problem) -> bool:
    result = job.result()
    return problem.reference.error_of(result.mantissa, result.exp2) < TOLERANCE


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run rounds", description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=40, help="in each round")
    parser.add_argument("--seconds", type=float, default=600, help="to go on for")
    arguments = parser.parse_args()
    kinds = [(recipe.make(seed=0), options) for recipe, options in KINDS]
    work = kinds[:1] + [kinds[1 + job % 2] for job in range(arguments.jobs - 1)]
    problems = [problem for problem, _ in work]

    with (
        harrow.LocalCluster(arguments.nodes, "64MiB", checkpoint_seconds=0.5) as cluster,
        cluster.client() as client,
        ThreadPoolExecutor(8) as pool,
    ):

        def submit(problem: Problem, options: dict) -> harrow.Job:
            return client.submit(problem.arrays, problem.inputs, problem.output, **options)

        rounds, right, began = [], True, time.monotonic()
        while (seconds := round(time.monotonic() - began)) < arguments.seconds:
            rounds.append(list(pool.map(submit, *zip(*work, strict=True))))
            right &= all(pool.map(is_right, rounds[-1], problems))
            if len(rounds) > 2:
                list(pool.map(harrow.Job.delete, rounds[-2]))
            figures = {"round": len(rounds), "began": seconds} | holdings(cluster, client.nodes())
            print(json.dumps(figures), flush=True)
        right &= all(map(is_right, rounds[0], problems))
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
