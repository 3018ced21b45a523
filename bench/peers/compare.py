"""Times Harrow and its peers in turn on this machine, and prints rows for results.csv.

Run it on a machine that does nothing else, after `.venv/bin/pip install '.[peers]'`. Each peer is
first tuned on the whole workload, since a short network can favour other settings. Each round has a
new seed, and a wrong answer ends the comparison.
"""

import argparse
import csv
import json
import os
import random
import subprocess
import sys
from pathlib import Path
from typing import Any, NamedTuple

from ..workloads.physical.night import SHAPES


class Peer(NamedTuple):
    name: str
    library: str
    merges: tuple[int, ...] = (16,)  # The values of --merge that come near its best.


RUN = Path(__file__).parents[1] / "run"
HARROW = {"Harrow": "", "Harrow, unchecked": "--verify no"}
NUMPY, TBLIS = ("cotengra + numpy", "numpy"), ("cotengra + TBLIS", "tblis")
QSIM = Peer("qsim, single precision", "qsim", (6, 8))
ON_A_STRIP = [Peer(*NUMPY, (12, 16)), Peer(*TBLIS, (8, 12, 16))]
ON_A_CIRCUIT = [
    Peer(*NUMPY, (14, 16)),
    Peer(*TBLIS, (10, 12, 14)),
    Peer("Qulacs", "qulacs", (4, 6)),
    Peer("Qiskit Aer", "aer", (4, 6)),
    QSIM,
]
PEERS = {
    "ground-d3": [Peer(*NUMPY, (16, 20)), Peer(*TBLIS, (13, 20))],
    "strip --small --plain": ON_A_STRIP,
    "strip --small": ON_A_STRIP,
    "trotter-critical": ON_A_CIRCUIT,
    "deep --plain": ON_A_CIRCUIT,
    "deep": ON_A_CIRCUIT,
    "fat --small": [Peer(*NUMPY), Peer(*TBLIS)],
}
# Harrow runs a job of the physical night on the cluster of `strip`.
PHYSICAL = "night --physical --nodes 32 --memory 128MiB --job"
# Huge pages, a heap that never shrinks, and BLAS threads that soon stop spinning: twice the speed.
PEERS_ENVIRONMENT = {
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0"
    ":glibc.malloc.trim_threshold=68719476736",
    "OPENBLAS_THREAD_TIMEOUT": "4",
}
# These would hold numpy to kernels that are older than the processor.
UNSET = ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE")


def figures_of(arguments: str) -> dict[str, Any]:
    """Of `bench/run` with these arguments."""
    environment = {name: value for name, value in os.environ.items() if name not in UNSET}
    if arguments.startswith("peers"):
        environment |= PEERS_ENVIRONMENT
    command = [RUN, *arguments.split()]
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"bench/run {arguments} failed:\n{done.stderr}{done.stdout}")
    return json.loads(done.stdout.splitlines()[-1])


def tuned(workload: str, peer: Peer) -> str:
    """The arguments with which the peer is fastest here."""
    options = [f"peers {workload} --library {peer.library} --merge {x}" for x in peer.merges]
    if len(options) == 1:
        return options[0]
    seconds = [figures_of(option)["seconds"] for option in options]
    print(workload, peer.library, dict(zip(peer.merges, seconds, strict=True)), file=sys.stderr)
    return options[seconds.index(min(seconds))]


def contenders(workload: str, libraries: list[str] | None) -> dict[str, str]:
    """Each system's arguments. Given a limit, bench/run does not take the time to measure one."""
    job = f"{PHYSICAL} {workload}" if workload in SHAPES else workload
    peers = [peer for peer in PEERS[workload] if not libraries or peer.library in libraries]
    harrow = {name: f"{job} {options} --limit 1" for name, options in HARROW.items()}
    return harrow | {peer.name: tuned(workload, peer) for peer in peers}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.peers.compare", description=__doc__)
    parser.add_argument("machine", help="its name in the table, such as 'Zen 5'")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workload", action="append", choices=PEERS, help="only this; repeatable")
    parser.add_argument("--library", action="append", help="only this peer; repeatable")
    arguments = parser.parse_args()
    rows = csv.writer(sys.stdout, lineterminator="\n")
    workloads = {
        workload: contenders(workload, arguments.library)
        for workload in arguments.workload or PEERS
    }
    for seed in random.sample(range(100_000), arguments.rounds):
        for workload, systems in workloads.items():
            for system in random.sample(list(systems), len(systems)):
                figures = figures_of(f"{systems[system]} --seed {seed}")
                seconds, error = figures["seconds"], f"{figures['largest_error']:.0e}"
                rows.writerow([arguments.machine, workload, system, seed, seconds, error])
                sys.stdout.flush()


if __name__ == "__main__":
    main()
