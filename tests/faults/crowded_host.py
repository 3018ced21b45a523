"""One wide gang on one host, whose cores or whose one disk are too few for it. Nothing fails, so no
gang may break, every checkpoint must count, and the ledger must go on taking writes.

    python -m tests.faults.crowded_host --nodes 64 --gang 60 --width 12 --disk-rate 40
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import harrow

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
    parser.add_argument("--gang", type=int, required=True)
    parser.add_argument("--width", type=int, required=True, help="of the lattice")
    parser.add_argument("--rows", type=int, default=200)
    parser.add_argument("--disk-rate", type=float, help="MB/s; by default the host's own disk")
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
            )
        )
        figures = watch(cluster, arguments)
        lines = sorted(
            f"{line} ({node['id']})\n"
            for node in cluster.layout["nodes"]
            for line in Path(node["log"]).read_text().splitlines()
        )
        if arguments.log:
            arguments.log.write_text("".join(lines))
        troubles = {name: sum(text in line for line in lines) for name, text in TROUBLES.items()}
        print(json.dumps(figures | troubles), flush=True)


if __name__ == "__main__":
    main()
