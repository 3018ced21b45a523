"""Follows a running cluster through the loss of a rack, which you cut off when it says so.

It stores results, starts long jobs, and waits until each has a checkpoint. The figures are one line
of JSON, the last. The exit code is 1 if anything was lost or wrong, or a job stood for over 60 s.
"""

import argparse
import json
import socket
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np

import harrow

from .driver import TOLERANCE, say
from .workloads.lattice import Lattice
from .workloads.standard import Recipe

PROMISED_SECONDS = 60
POLL_SECONDS = 0.5


def values_of(number: int) -> np.ndarray:
    """Too many for the ledger, so they lie on three disks."""
    return np.arange(1.0, 1001.0) + number


def store_result(client: harrow.Client, number: int) -> harrow.Job:
    job = client.submit([values_of(number)], [["i"]], ["i"])
    job.result()
    return job


def await_silence(address: str) -> float:
    """When the node last took a connection, once it has taken none for five seconds."""
    host, _, port = address.rpartition(":")
    heard = time.monotonic()
    while time.monotonic() - heard < 5:
        try:
            socket.create_connection((host, int(port)), timeout=1).close()
            heard = time.monotonic()
        except OSError:
            pass
        time.sleep(POLL_SECONDS)
    return heard


def record(job: harrow.Job, saved: Future[None]) -> list[tuple[float, harrow.JobStatus]]:
    history: list[tuple[float, harrow.JobStatus]] = []
    while not history or not history[-1][1].ended:
        time.sleep(POLL_SECONDS)
        status = job.status()
        history.append((time.monotonic(), status))
        if not saved.done() and (status.ended or any(g.checkpoint_step for g in status.gangs)):
            saved.set_result(None)
    return history


def recovery(
    history: list[tuple[float, harrow.JobStatus]], lost_at: float, lost: set[str]
) -> dict[str, Any]:
    """Its seconds are until a gang without the lost nodes is seen to have made a step."""
    before = [gang for when, status in history if when <= lost_at for gang in status.gangs][-1]
    figures = {"members_lost": len(lost & set(before.nodes)), "saved": before.checkpoint_step}
    for when, status in history:
        for gang in status.gangs:
            start = before.current_step if gang.nodes == before.nodes else gang.resumed_at
            if when > lost_at and lost.isdisjoint(gang.nodes) and gang.current_step > start:
                return figures | {"went_on_from": start, "seconds": round(when - lost_at, 1)}
    raise SystemExit("a job ended before it could show the loss; give a larger --length")


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run rack", description=__doc__)
    parser.add_argument("rack", help="its name; the cluster is that of $HARROW_ADDRESS")
    parser.add_argument("--results", type=int, default=120)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--gang", type=int, default=16)
    parser.add_argument("--width", type=int, default=11)
    parser.add_argument("--length", type=int, default=400)
    arguments = parser.parse_args()
    problem = Recipe("rack", Lattice("square", arguments.width, arguments.length)).make(seed=0)
    network = problem.arrays, problem.inputs, problem.output
    with harrow.connect() as client, ThreadPoolExecutor(arguments.jobs) as pool:
        rack = [node for node in client.nodes() if node.rack == arguments.rack and node.alive]
        if not rack:
            parser.error(f"no live node is in the rack {arguments.rack!r}")
        stored = list(pool.map(lambda n: store_result(client, n), range(arguments.results)))
        jobs = [
            client.submit(*network, gang_size=arguments.gang, verify=False)
            for _ in range(arguments.jobs)
        ]
        saves: list[Future[None]] = [Future() for _ in jobs]
        histories = pool.map(record, jobs, saves)
        for save in saves:
            save.result()
        say(f"cut off {arguments.rack} now")
        lost_at = await_silence(rack[0].address)
        recoveries = [recovery(one, lost_at, {node.id for node in rack}) for one in histories]
        intact = sum(
            np.array_equal(client.job(job.id).result().value, values_of(number))
            for number, job in enumerate(stored)
        )
        results = [job.result() for job in jobs]
    right = sum(problem.reference.error_of(r.mantissa, r.exp2) < TOLERANCE for r in results)
    ok = (intact, right) == (len(stored), len(jobs)) and all(
        one["went_on_from"] >= one["saved"] and one["seconds"] <= PROMISED_SECONDS
        for one in recoveries
    )
    lost = {"nodes_lost": len(rack), "voters_lost": sum(node.voter for node in rack)}
    print(json.dumps(lost | {"intact": intact, "right": int(right), "jobs": recoveries, "ok": ok}))
    return 0 if ok else 1


if __name__ == "__main__":
    sys.exit(main())
