"""Starts a cluster on this host, and measures how soon it is ready and what it costs at rest.

The figures are one line of JSON, the last. The exit code is 1 if a node left the cluster.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

import harrow

# Longer than the rounds that nodes make only at their start.
SETTLING_SECONDS = 5


def cpu_seconds(pids: list[int]) -> float:
    """From each process's exact clock, which includes threads that have ended."""
    exact_time_of_a_process = 2
    return sum(time.clock_gettime(~pid << 3 | exact_time_of_a_process) for pid in pids)


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for file in lists for child in file.read_text().split()]


def lost_leases(cluster: harrow.LocalCluster) -> int:
    logs = (Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    return sum(log.count("lease has ended") + log.count("this node hangs") for log in logs)


def measure(cluster: harrow.LocalCluster, seconds: float) -> dict[str, float]:
    with cluster.client() as client:
        nodes = client.nodes()
    groups = {
        "nodes": [node.pid for node in nodes],
        "etcd": [child for node in nodes if node.voter for child in children_of(node.pid)],
    }
    time.sleep(SETTLING_SECONDS)
    before = {name: cpu_seconds(pids) for name, pids in groups.items()}
    time.sleep(seconds)
    cores = {name: (cpu_seconds(pids) - before[name]) / seconds for name, pids in groups.items()}
    return {
        "idle_cores": round(sum(cores.values()), 3),
        **{f"idle_cores_of_{name}": round(value, 3) for name, value in cores.items()},
        "threads": sum(len(os.listdir(f"/proc/{pid}/task")) for pid in groups["nodes"]),
        "lost_leases": lost_leases(cluster),
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run idle", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=30, help="to measure for")
    arguments = parser.parse_args()
    began = time.monotonic()
    with harrow.LocalCluster(arguments.nodes, "64MiB") as cluster:
        figures = {"nodes": arguments.nodes, "ready_seconds": round(time.monotonic() - began, 2)}
        figures |= measure(cluster, arguments.seconds)
    print(json.dumps(figures))
    return 1 if figures["lost_leases"] else 0


if __name__ == "__main__":
    sys.exit(main())
