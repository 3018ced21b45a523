"""Runs the `night` workload while nodes fail, records what its clients see, and checks the record.

Faults, small jobs and compact circuits keep coming until the night's last job has ended.
"""

import argparse
import contextlib
import itertools
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import harrow
from bench.driver import Entry, generate
from bench.multiples import multiplied
from bench.workloads.standard import night

from ..checker import Record
from ..driver.driver import Driver, Unrepaired
from ..events import EventLog
from ..recorder.__main__ import AUDITORS, DRAIN_SECONDS, SUBMITTERS, start
from ..recorder.clients import Shared, audit_old_jobs, submit_jobs, use_the_library
from .clients import repeat_in_turn, roam, see_through, submission_of
from .cluster import NightCluster
from .episodes import EPISODES, play
from .verdict import judge

POLLERS = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults.night", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--out", type=Path, help="for the records; by default a temporary folder")
    # A tenth of the work, for a quick trial. Off because published figures are for the whole
    # workload (journal/measurements/soaks.md).
    parser.add_argument("--small", action="store_true", help="the same widths, a tenth of the work")
    parser.add_argument("--times", type=float, default=1, help="a multiple or fraction of its jobs")
    parser.add_argument("--nodes", type=int, help="by default the night's own 512")
    parser.add_argument("--checkpoint-seconds", type=float, help="by default its own 30")
    parser.add_argument("--timeout", type=float, default=3600, help="seconds of faults, at most")
    return parser.parse_args()


def run_the_night(shared: Shared, driver: Driver, entries: list[Entry], timeout: float) -> None:
    submissions = [submission_of(e, f"{shared.seed}-night-{e.recipe.name}") for e in entries]
    jobs = [
        start(see_through, shared, entry, submission, entry.recipe.arrival_seconds)
        for submission, entry in zip(submissions, entries, strict=True)
    ]
    compact = [entry for entry in entries if entry.recipe.name.startswith("compact")]
    others = [
        start(use_the_library, shared),
        start(submit_jobs, shared, "small", *SUBMITTERS["small"]),
        start(repeat_in_turn, shared, "again", compact),
    ]
    auditors = [start(audit_old_jobs, shared, f"auditor{number}") for number in range(AUDITORS)]
    for number in range(POLLERS):
        start(roam, shared, f"roamer{number}")

    deadline = time.monotonic() + timeout
    with contextlib.suppress(Unrepaired):
        for number in itertools.count():
            if time.monotonic() > deadline or not any(job.is_alive() for job in jobs):
                break
            driver.begin(f"night:{number % len(EPISODES)}", f"{shared.seed}.{number}")
            play(driver, EPISODES[number % len(EPISODES)], shared)

    shared.stopping.set()
    deadline = time.monotonic() + DRAIN_SECONDS
    for thread in jobs + others:
        thread.join(deadline - time.monotonic())
    for _ in auditors:
        shared.ended.put(None)
    for thread in auditors:
        thread.join(deadline - time.monotonic())
    shared.over.set()
    shared.history.write("end")


def main() -> int:
    arguments = parse_arguments()
    out = (arguments.out or Path(tempfile.mkdtemp(prefix="harrow-night-"))).absolute()
    out.mkdir(parents=True, exist_ok=True)
    print(f"seed {arguments.seed}; the records are in {out}", flush=True)
    workload = multiplied(night(arguments.seed, arguments.small), arguments.times)
    entries = generate(workload, arguments.seed)
    history, fault_log = out / "history.jsonl", out / "faults.jsonl"
    log = EventLog(fault_log, seed=arguments.seed)
    interval = arguments.checkpoint_seconds or workload.checkpoint_seconds
    log.write("settings", host_cores=len(os.sched_getaffinity(0)), checkpoint_seconds=interval)
    with (
        tempfile.TemporaryDirectory(dir=out) as disks,
        harrow.LocalCluster(
            arguments.nodes or workload.nodes,
            workload.memory,
            checkpoint_seconds=interval,
            directory=disks,
        ) as local,
        NightCluster(local, out, log) as cluster,
    ):
        for node in cluster.nodes.values():
            node.disk.remember()
        events = EventLog(history, nodes=list(cluster.nodes), seed=arguments.seed)
        shared = Shared(cluster.api, events, arguments.seed, cluster.folders)
        run_the_night(shared, Driver(cluster, log, history), entries, arguments.timeout)
    return judge(f"seed {arguments.seed}", Record.read(history, fault_log))


if __name__ == "__main__":
    sys.exit(main())
