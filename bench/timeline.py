"""Runs a night, and prints briefly where its time went: over time, and by thread if `perf` is here.

Each row has the seconds since the start, the idle cores, the jobs that wait, and the running gangs.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path

import harrow

from .driver import Driver, Run, generate
from .multiples import multiplied
from .status import StatusWatch
from .workloads.lattice import Lattice
from .workloads.standard import Workload, all_at_once, standard_workload

FULL_AFTER_SECONDS = 12


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run timeline", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small", action="store_true")
    parser.add_argument("--at-once", action="store_true")
    parser.add_argument("--full-cluster", action="store_true", help=on_a_full_cluster.__doc__)
    parser.add_argument("--times", type=float, default=1)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--row-seconds", type=float, default=10)
    return parser.parse_args()


def on_a_full_cluster(night: Workload) -> Workload:
    """The widest job begins alone, and takes the cluster. A third of the lattices have D=4."""
    widest, *rest = night.recipes
    rest = [replace(recipe, arrival_seconds=FULL_AFTER_SECONDS) for recipe in rest]
    lattices = [n for n, recipe in enumerate(rest) if isinstance(recipe.shape, Lattice)]
    for n in lattices[::3]:
        rest[n] = replace(rest[n], shape=Lattice("square", 5, 60 + 10 * n, (4,)))
    return replace(night, recipes=[replace(widest, arrival_seconds=0), *rest])


def idle_seconds() -> float:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cores)
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def profiled() -> Iterator[None]:
    if not shutil.which("perf"):
        yield
        return
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory() as folder:
        data = f"{folder}/perf.data"
        with subprocess.Popen(["perf", "record", "-q", "-F49", "-C", cores, "-o", data]) as perf:
            try:
                yield
            finally:
                perf.send_signal(signal.SIGINT)
        command = ["perf", "report", "-q", "--stdio", "-i", data, "--sort=comm"]
        report = subprocess.run(command, capture_output=True, text=True).stdout
        shares = re.findall(r"([\d.]+)%\s+(\S+)", report)[:14]
        print("% by thread:", ", ".join(f"{name} {float(share):.1f}" for share, name in shares))


def row(client: harrow.Client) -> str:
    jobs = client.jobs()
    running = [
        f"{job.name[0]}{int(job.name[-2:])}:{sum(len(gang.nodes) for gang in job.gangs)}"
        for job in jobs
        if job.gangs
    ]
    return f"w{sum(job.state in ('queued', 'paused') for job in jobs)} " + " ".join(running)


def summarize(run: Run, cluster: harrow.LocalCluster) -> None:
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    stats = [entry.result.stats for entry in run.entries if entry.result is not None]
    breaks = re.findall(r"gang \d+ (of \d+) nodes broke at step \d+(: .{0,40})", logs)
    print("killed:", *(node.id for node in run.killed), "; broke:", *map("".join, breaks))
    print("slow saves:", *re.findall(r"took ([\d.]+) s to save", logs), *run.failures())
    print(
        f"{sum(not entry.failure for entry in run.entries)} right",
        f"in {max(entry.answered for entry in run.entries):.1f} s;",
        f"planning {sum(one.planning_seconds for one in stats):.0f} s,",
        f"{sum(one.flops for one in stats) / 1e12:.0f} TFlop,",
        f"sent {sum(one.bytes_sent for one in stats) / 1e9:.0f} GB,",
        f"saved {sum(one.checkpoint_bytes for one in stats) / 1e9:.1f} GB",
    )


def main() -> int:
    arguments = parse_arguments()
    night = standard_workload("night", arguments.seed, arguments.small)
    night = on_a_full_cluster(night) if arguments.full_cluster else night
    night = multiplied(all_at_once(night) if arguments.at_once else night, arguments.times)
    entries = generate(night, arguments.seed)
    nodes, interval = arguments.nodes or night.nodes, night.checkpoint_seconds
    with (
        harrow.LocalCluster(nodes, night.memory, checkpoint_seconds=interval) as cluster,
        cluster.client() as client,
        profiled(),
    ):
        driver = Driver(client, entries, 7200, StatusWatch(cluster.addresses, cluster.token))
        outcome = ThreadPoolExecutor(1).submit(driver.run, night.kill_at, arguments.seed)
        began = time.monotonic()
        while not outcome.done():
            since, idle = time.monotonic(), idle_seconds()
            wait([outcome], arguments.row_seconds)
            now = time.monotonic()
            print(f"{now - began:.0f} i{(idle_seconds() - idle) / (now - since):.0f}", row(client))
        summarize(outcome.result(), cluster)
    return 1 if outcome.result().failures() else 0


if __name__ == "__main__":
    raise SystemExit(main())
