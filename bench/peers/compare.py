"""Times Harrow and its peers in turn on this machine, and prints rows for results.csv.

Run it on a machine that does nothing else, after `.venv/bin/pip install '.[peers]'`. Each round
has a new seed, and a wrong answer ends the comparison.
"""

import argparse
import csv
import json
import os
import random
import subprocess
import sys
from pathlib import Path

RUN = Path(__file__).parents[1] / "run"
HARROW = {"Harrow": "", "Harrow, unchecked": "--verify no"}
# By workload, each peer's fastest options. journal/peers.md has what else was tried.
PEERS = {
    "strip --small": {
        "cotengra + numpy": "--library numpy --merge 16",
        "cotengra + TBLIS": "--library tblis --merge 16",
    },
    "strip --small --real": {
        "cotengra + numpy": "--library numpy --merge 16",
        "cotengra + TBLIS": "--library tblis --merge 16",
    },
    "deep": {
        "cotengra + numpy": "--library numpy --merge 16",
        "cotengra + TBLIS": "--library tblis --merge 14",
        "Qulacs": "--library qulacs --merge 4",
        "Qiskit Aer": "--library aer --merge 4",
    },
    "fat --small": {"cotengra + numpy": "--library numpy", "cotengra + TBLIS": "--library tblis"},
}
# Huge pages, a heap that never shrinks, and BLAS threads that soon stop spinning: twice the speed.
PEERS_ENVIRONMENT = {
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0"
    ":glibc.malloc.trim_threshold=68719476736",
    "OPENBLAS_THREAD_TIMEOUT": "4",
}
# These would hold numpy to kernels that are older than the processor.
UNSET = ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE")


def seconds_of(workload: str, system: str, seed: int) -> float:
    environment = {name: value for name, value in os.environ.items() if name not in UNSET}
    if system in HARROW:
        # With a limit given, bench/run does not take the time to measure one.
        arguments = f"{workload} {HARROW[system]} --limit 1"
    else:
        arguments = f"peers {workload} {PEERS[workload][system]}"
        environment |= PEERS_ENVIRONMENT
    command = [RUN, *arguments.split(), "--seed", str(seed)]
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"bench/run {arguments} --seed {seed} failed:\n{done.stderr}{done.stdout}")
    return json.loads(done.stdout.splitlines()[-1])["seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.peers.compare", description=__doc__)
    parser.add_argument("machine", help="its name in the table, such as 'AMD EPYC'")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    rows = csv.writer(sys.stdout, lineterminator="\n")
    for seed in random.sample(range(100_000), arguments.rounds):
        for workload, peers in PEERS.items():
            systems = [*HARROW, *peers]
            random.shuffle(systems)
            for system in systems:
                seconds = seconds_of(workload, system, seed)
                rows.writerow([arguments.machine, workload, system, seed, seconds])
                sys.stdout.flush()


if __name__ == "__main__":
    main()
