"""One wide gang on one host, whose cores or whose one disk are too few for it. Nothing fails, so no
gang may break, every checkpoint must count, and the ledger must go on taking writes.

    python -m tests.faults.crowded_host --nodes 64 --gang 60 --width 12 --disk-rate 40

With --files, the disk is filled by jobs with a large input and a large result instead.
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import harrow
from bench.idle import lost_leases

from ..support import assert_right, strip, submit
from .host.namespaces import ENVIRONMENT, isolated, run
from .host.slow_disk import slow_disk

TROUBLES = {
    "gangs_broken": " broke at ",
    "saves_failed": "going on without a checkpoint",
    "outages": "none of the ledger's",
    "hangs": "waited for a disk",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--gang", type=int)
    parser.add_argument("--width", type=int, help="of the lattice")
    parser.add_argument("--files", type=int, help="MiB of the large input, and of the result")
    parser.add_argument("--rows", type=int, default=200)
    parser.add_argument("--disk-rate", type=float, help="MB/s; by default the host's own disk")
    parser.add_argument("--link-rate", type=float, help="MB/s of one link that all traffic shares")
    parser.add_argument("--checkpoint-seconds", type=float, default=10)
    parser.add_argument("--checkpoints", type=int, default=2, help="end once so many count")
    parser.add_argument("--seconds", type=float, default=180, help="or after so long")
    parser.add_argument("--log", type=Path, help="write all the nodes' logs here")
    return parser.parse_args()


def watch(cluster: harrow.LocalCluster, arguments: argparse.Namespace) -> dict:
    client = cluster.client()
    problem = strip(arguments.width, arguments.rows)
    job = submit(client, problem, gang_size=arguments.gang, verify=False)
    began = time.monotonic()
    sizes, checkpoints, writes = [], set(), []
    while len(checkpoints) < arguments.checkpoints and time.monotonic() - began < arguments.seconds:
        asked = time.monotonic()
        with contextlib.suppress(harrow.Unavailable):
            client.issue_token(f"user{len(writes)}")
            status = job.status()
            if status.state == "done":
                assert_right(problem, job.result())
                break
            for gang in status.gangs:
                sizes += [len(gang.nodes)] if sizes[-1:] != [len(gang.nodes)] else []
                checkpoints |= {gang.checkpoint_step} - {0, None}
        writes.append(time.monotonic() - asked)
        time.sleep(0.5)
    return {
        "seconds": round(time.monotonic() - began, 1),
        "gang_sizes": sizes,
        "checkpoints": len(checkpoints),
        "slowest_write_seconds": round(max(writes), 2),
    }


def watch_large_files(cluster: harrow.LocalCluster, arguments: argparse.Namespace) -> dict:
    rng = np.random.default_rng(15)
    matrix = rng.random((arguments.files * 32, 4096))
    row, column = matrix[0], matrix[:, 0]

    def run_job(arrays: list, inputs: list, output: str, expected: np.ndarray) -> None:
        job = cluster.client().submit(arrays, inputs, output)
        np.testing.assert_allclose(job.result(progress=False).value, expected, rtol=1e-12)

    client, began, writes = cluster.client(), time.monotonic(), []
    with ThreadPoolExecutor() as pool:
        jobs = [
            pool.submit(run_job, [matrix, row], ["ij", "j"], "i", matrix @ row),
            pool.submit(run_job, [column, row], ["i", "j"], "ij", np.outer(column, row)),
        ]
        while not all(job.done() for job in jobs):
            asked = time.monotonic()
            with contextlib.suppress(harrow.Unavailable):
                client.issue_token(f"user{len(writes)}")
            writes.append(time.monotonic() - asked)
            time.sleep(0.5)
        for job in jobs:
            job.result()
    return {
        "seconds": round(time.monotonic() - began, 1),
        "slowest_write_seconds": round(max(writes), 2),
    }


def main() -> None:
    arguments = parse_arguments()
    if os.getppid() != 1 or os.getpid() > 9:
        command = isolated([sys.executable, "-m", __spec__.name, *sys.argv[1:]])
        os.execvpe(command[0], command, ENVIRONMENT)
    run("ip", "link", "set", "lo", "up")
    with contextlib.ExitStack() as held:
        folder = Path(held.enter_context(tempfile.TemporaryDirectory()))
        if arguments.disk_rate:
            folder = held.enter_context(slow_disk(folder, arguments.disk_rate))
        cluster = held.enter_context(
            harrow.LocalCluster(
                arguments.nodes,
                "64MiB",
                checkpoint_seconds=arguments.checkpoint_seconds,
                directory=folder / "cluster",
                tcp_only=bool(arguments.link_rate),
            )
        )
        if arguments.link_rate:
            queue = "tbf", "rate", f"{8 * arguments.link_rate}mbit", "burst", "256k", "limit", "1m"
            run("tc", "qdisc", "add", "dev", "lo", "root", *queue)
        figures = (watch_large_files if arguments.files else watch)(cluster, arguments)
        lines = sorted(
            f"{line} ({node['id']})\n"
            for node in cluster.layout["nodes"]
            for line in Path(node["log"]).read_text().splitlines()
        )
        if arguments.log:
            arguments.log.write_text("".join(lines))
        troubles = {name: sum(text in line for line in lines) for name, text in TROUBLES.items()}
        troubles["leases_lost"] = lost_leases(cluster)
        print(json.dumps(figures | troubles), flush=True)


if __name__ == "__main__":
    main()
