"""Times tiny jobs, from their submission to their result: alone, and from many uneven users.

The figures are one line of JSON, the last. The exit code is 1 if a job was lost, doubled or wrong.
"""

import argparse
import itertools
import json
import multiprocessing
import sys
import time
from typing import Any

import numpy as np

import harrow

from .burst import RING, is_right, ring
from .idle import SETTLING_SECONDS, children_of, cpu_seconds, lost_leases

JOBS_ALONE = 100


def time_job(client: harrow.Client, number: int) -> float:
    began = time.monotonic()
    if not is_right(client.submit(ring(number), RING, ""), number):
        raise AssertionError(f"job {number} is wrong")
    return time.monotonic() - began


def keep_submitting(addresses: list[str], token: str, first: int, until: float) -> list[float]:
    with harrow.connect(addresses, token) as client:
        numbers = itertools.takewhile(lambda _: time.monotonic() < until, itertools.count(first))
        return [time_job(client, number) for number in numbers]


def milliseconds(name: str, seconds: list[float]) -> dict[str, float]:
    return {f"{name}_p{p}_ms": round(1000 * float(np.percentile(seconds, p)), 1) for p in (50, 99)}


def run_crowd(cluster: harrow.LocalCluster, clients: int, seconds: float) -> dict[str, Any]:
    """The first user has half of the clients, the second a quarter, and the rest have one each."""
    with cluster.client() as admin:
        users = ["big"] * (clients // 2) + ["middling"] * (clients // 4)
        users += [f"small-{number}" for number in range(clients - len(users))]
        tokens = {user: admin.issue_token(user).token for user in set(users)}
        nodes = admin.nodes()
        pids = {
            "nodes": [node.pid for node in nodes],
            "etcd": [etcd for node in nodes if node.voter for etcd in children_of(node.pid)],
        }
        began, used = time.monotonic(), {name: cpu_seconds(group) for name, group in pids.items()}
        work = [
            (cluster.addresses, tokens[user], place << 20, began + seconds)
            for place, user in enumerate(users)
        ]
        with multiprocessing.get_context("fork").Pool(clients) as pool:
            times = list(itertools.chain(*pool.starmap(keep_submitting, work, chunksize=1)))
        took = time.monotonic() - began
        used = {name: cpu_seconds(group) - used[name] for name, group in pids.items()}
        listed = sum(len(admin.jobs(owner=user, state="done")) for user in tokens)
    return {
        "ok": listed == len(times),
        "jobs_per_second": round(len(times) / took, 1),
        **milliseconds("crowded", times),
        **{f"cpu_ms_of_{name}": round(1000 * cpu / len(times), 1) for name, cpu in used.items()},
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run tiny", description=__doc__)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--clients", type=int, default=32, help="processes that submit at once")
    parser.add_argument("--seconds", type=float, default=30, help="for which they do")
    arguments = parser.parse_args()
    with harrow.LocalCluster(arguments.nodes, "64MiB") as cluster:
        time.sleep(SETTLING_SECONDS)
        with cluster.client() as client:
            alone = milliseconds("alone", [time_job(client, n) for n in range(JOBS_ALONE)])
        figures = alone | run_crowd(cluster, arguments.clients, arguments.seconds)
        figures["lost_leases"] = lost_leases(cluster)
    print(json.dumps(figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
