"""Times a sweep of spin glasses with `contract_many`, beside cotengra with a reused tree on the
same cores; or on a cluster, through a kill. Every sample is checked against a plain sweep.

The figures are one line of JSON, the last. The exit code is 1 if a sample was wrong, or if a node
exceeded its memory cap.
"""

import argparse
import json
import multiprocessing
import os
import signal
import sys
import time
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import partial
from typing import Any

import cotengra
import numpy as np

import harrow

from .driver import TOLERANCE
from .memory import MemoryWatch
from .workloads.crowd import glass_weights, partition_function
from .workloads.lattice import Lattice

CORES = len(os.sched_getaffinity(0))
PEER_SAMPLES_PER_CORE = 200  # Its rate is taken from so many, and its search is not counted.


def by_cotengra(tree: Any, weights: np.ndarray) -> tuple[list[float], float]:
    contractor = tree.get_contractor()
    contractor(*weights[0])
    began = time.monotonic()
    return [float(contractor(*sample)) for sample in weights], time.monotonic() - began


def peer_rate(pool: Executor, bonds: list[Any], weights: np.ndarray, due: np.ndarray) -> float:
    tree = cotengra.array_contract_tree(bonds, (), shapes=[(2, 2)] * len(bonds), optimize="auto-hq")
    parts = np.array_split(weights.swapaxes(0, 1)[: CORES * PEER_SAMPLES_PER_CORE], CORES)
    outcomes = list(pool.map(partial(by_cotengra, tree), [part for part in parts if len(part)]))
    values = np.concatenate([values for values, _ in outcomes])
    np.testing.assert_allclose(values, due[: len(values)], rtol=TOLERANCE)
    return sum(len(values) / seconds for values, seconds in outcomes)


def through_kills(client: harrow.Client, job: harrow.Job, kills: int) -> int:
    """Kills nodes that are computing for the job. Returns how many it found in time."""
    pids = {node.id: node.pid for node in client.nodes()}
    killed = 0
    while killed < kills and not (status := job.status()).ended:
        busy = [node for gang in status.gangs for node in gang.nodes if node in pids]
        if busy and status.fraction_done >= killed / kills:
            os.killpg(pids.pop(busy[-1]), signal.SIGKILL)
            killed += 1
        time.sleep(0.05)
    return killed


def on_a_cluster(arguments: argparse.Namespace, *network: Any) -> tuple[Any, dict[str, Any]]:
    with harrow.LocalCluster(arguments.nodes, "64MiB") as cluster, cluster.client() as client:
        with MemoryWatch(client.nodes()) as watch:
            began = time.monotonic()
            job = client.submit_many(*network, verify=arguments.verify)
            accepted = time.monotonic()
            kills = through_kills(client, job, arguments.kills)
            results = job.result()
            seconds = time.monotonic() - began
        return results, {
            "seconds": seconds,
            "accepting_seconds": accepted - began,
            "kills": kills,
            "recoveries": results.stats.recoveries,
            "over_cap": watch.violations(),
        }


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run samples", description=__doc__)
    parser.add_argument("--width", type=int, default=12)
    parser.add_argument("--samples", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verify", action="store_const", const=True, help="measure every error")
    parser.add_argument("--nodes", type=int, help="use a new cluster, and no peer")
    parser.add_argument("--kills", type=int, default=1)
    arguments = parser.parse_args()

    lattice = Lattice("square", arguments.width, arguments.width)
    bonds, weights = list(lattice.sizes), glass_weights(lattice, arguments.samples, arguments.seed)
    figures: dict[str, Any] = {"width": arguments.width, "samples": arguments.samples}
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The peer has a process for each core.
    with ProcessPoolExecutor(CORES, multiprocessing.get_context("spawn")) as pool:
        each = partial(partition_function, lattice)
        due = np.array(list(pool.map(each, weights.swapaxes(0, 1), chunksize=50)))
        if not arguments.nodes:
            figures["cotengra_per_second"] = peer_rate(pool, bonds, weights, due)

    if arguments.nodes:
        results, more = on_a_cluster(arguments, list(weights), bonds, ())
    else:
        began = time.monotonic()
        results = harrow.contract_many(list(weights), bonds, (), verify=arguments.verify)
        more = {"seconds": time.monotonic() - began}
        more["times_cotengra"] = len(due) / more["seconds"] / figures["cotengra_per_second"]
    error = float(np.abs(results.value / due - 1).max())
    figures |= more | {
        "per_second": len(due) / more["seconds"],
        "planning_seconds": results.stats.planning_seconds,
        "running_seconds": results.stats.running_seconds,
        "cores": CORES,
        "worst_error": error,
        "ok": error <= TOLERANCE and not more.get("over_cap"),
    }
    print(json.dumps(figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
