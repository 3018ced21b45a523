"""The repair of many files, on real processes.

`python -m tests.test_repair 5000` times it at that size.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import harrow

from .support import PATIENCE_SECONDS, eventually, request
from .test_care import count_alive, kill
from .test_joining_and_draining import join


def vector(i: int) -> np.ndarray:
    return np.arange(1.0, 21.0) + i  # Its outer product takes 3 KiB, and so is a file.


def store_result(client: harrow.Client, i: int) -> harrow.Job:
    job = client.submit([vector(i), vector(i)], ["a", "b"], "ab", verify=False)
    job.wait(PATIENCE_SECONDS)
    return job


def check_results(jobs: list[harrow.Job]) -> None:
    for i, job in enumerate(jobs):
        value = job.result(PATIENCE_SECONDS).value
        np.testing.assert_array_equal(value, np.outer(vector(i), vector(i)))


def lose_nodes(results: int, further_losses: int, gap_seconds: float) -> None:
    """Of six nodes, the one that does not vote has a copy of every file. Four more join, and it is
    lost. Once that is repaired, others are lost and replaced without waiting for any repair."""
    with harrow.LocalCluster(6, "128MiB") as cluster, ThreadPoolExecutor(6) as pool:
        client, homes = cluster.client(), cluster.directory / "nodes"

        def copies() -> collections.Counter:
            files = homes.glob("*/data/store/blobs/*/*")
            return collections.Counter(file.name for file in files if file.name in digests)

        def is_repaired() -> bool:
            return all(found[digest] >= 3 for found in [copies()] for digest in digests)

        def recorded_moves() -> int:
            return sum(log.read_text().count("result is now held") for log in homes.glob("n?/log"))

        def lose(name: str) -> None:
            kill({"pid_file": homes / name / "pid"})
            Path(homes, name, "data").rename(homes / name / "lost")

        jobs = list(pool.map(lambda i: store_result(client, i), range(results)))
        statuses = pool.map(lambda job: request(cluster, "GET", f"/v1/jobs/{job.id}"), jobs)
        digests = {status.json()["result"]["sha256"] for status in statuses}
        host = client.nodes()[0].host
        for number in range(1, 5):
            join(cluster, f"new{number}", host, number)
        eventually(lambda: count_alive(client) == 10)

        before, began = recorded_moves(), time.monotonic()
        lose("n5")
        eventually(lambda: recorded_moves() - before >= results)
        print(f"{results} results had three copies again after {time.monotonic() - began:.1f} s")
        eventually(is_repaired)

        for number in range(1, 1 + further_losses):
            lose(f"new{number}")
            join(cluster, f"new{number + 4}", host, number + 4)
            time.sleep(gap_seconds)
        eventually(is_repaired)
        check_results(jobs)
        print(f"all are right after {further_losses} more losses, {gap_seconds} s apart")


def test_all_results_of_a_lost_node_are_copied_anew_and_outlive_two_more_losses():
    lose_nodes(results=80, further_losses=2, gap_seconds=0)


if __name__ == "__main__":
    lose_nodes(int(sys.argv[1]), further_losses=5, gap_seconds=10)
