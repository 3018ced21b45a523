"""Submits many small jobs at once while nodes are killed. Each must be refused with a reason, or
give its own right answer.

The figures are one line of JSON, the last. The exit code is 1 if a job was lost, doubled or wrong.
"""

import argparse
import json
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

import harrow

from .driver import TOLERANCE
from .idle import lost_leases

ANSWER_SECONDS = 600
RING = ["ab", "bc", "ca"]


def ring(number: int) -> list[np.ndarray]:
    """No two have the same trace."""
    return list(np.random.default_rng(number).uniform(1, 2, (3, 8, 8)))


def submit(client: harrow.Client, number: int) -> harrow.Job | str:
    try:
        return client.submit(ring(number), RING, "", name=str(number), owner=f"o{number % 7}")
    except harrow.Refused as refusal:
        return str(refusal)


def is_right(job: harrow.Job, number: int) -> bool:
    due = np.einsum(",".join(RING), *ring(number))
    return bool(abs(job.result(ANSWER_SECONDS).value / due - 1) < TOLERANCE)


def run_burst(cluster: harrow.LocalCluster, jobs: int, clients: int, kills: int) -> dict[str, Any]:
    """The first node to be killed is a voter, and the others are not."""
    with cluster.client() as client, ThreadPoolExecutor(clients) as pool:
        nodes = client.nodes()
        victims = [random.choice([node for node in nodes if node.voter])][:kills]
        victims += random.sample([node for node in nodes if not node.voter], kills - len(victims))
        began = time.monotonic()
        futures = [pool.submit(submit, client, number) for number in range(jobs)]
        for kill, victim in enumerate(victims, start=1):
            futures[jobs * kill // (kills + 2)].result()
            os.killpg(victim.pid, signal.SIGKILL)
        outcomes = dict(enumerate(future.result() for future in futures))
        submitted = time.monotonic()

        accepted = {number: job for number, job in outcomes.items() if not isinstance(job, str)}
        right = sum(pool.map(is_right, accepted.values(), accepted))
        answered = time.monotonic()
        listed = sorted(int(job.name) for job in client.jobs())
    reasons = [reason for reason in outcomes.values() if isinstance(reason, str)]
    return {
        "ok": right == len(accepted) and listed == list(accepted) and all(reasons),
        "accepted": len(accepted),
        "correct": right,
        "refused": len(reasons),
        "a_reason": reasons[0] if reasons else None,
        "submitting_seconds": round(submitted - began, 2),
        "seconds": round(answered - began, 2),
        "lost_leases": lost_leases(cluster),
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run burst", description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--jobs", type=int, default=1000)
    parser.add_argument("--clients", type=int, default=200, help="threads that submit at once")
    parser.add_argument("--kills", type=int, default=2)
    arguments = parser.parse_args()
    with harrow.LocalCluster(arguments.nodes, "64MiB") as cluster:
        figures = run_burst(cluster, arguments.jobs, arguments.clients, arguments.kills)
    print(json.dumps(figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
