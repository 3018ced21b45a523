"""Runs trials side by side, each on its own cores, and checks them. `make soak` runs this."""

import argparse
import math
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checker import Record, report
from .driver.episodes import EPISODES
from .host.namespaces import isolated, why_packets_cannot_be_damaged, why_unavailable

REPOSITORY = Path(__file__).resolve().parents[2]
CORES = sorted(os.sched_getaffinity(0))
# Fewer than its nodes, so that every trial runs on busy processors.
CORES_PER_TRIAL = 3
VARIED_SEEDS = {"odd": lambda seed: seed % 2, "all": lambda seed: True, "none": lambda seed: False}


def start_trial(
    folder: Path, seed: int, slot: int, *arguments: str, cores: int = CORES_PER_TRIAL
) -> subprocess.Popen:
    """It leaves the history, the fault log and the nodes' logs in `folder`."""
    folder.mkdir(parents=True)
    first = os.getpid() + slot * cores  # Two runs at once should not share all cores.
    own = {CORES[(first + offset) % len(CORES)] for offset in range(cores)}
    pinned = ["taskset", "--cpu-list", ",".join(map(str, own))]
    trial = [sys.executable, "-m", "tests.faults.trial", str(folder), "--seed", str(seed)]
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    command = isolated([*pinned, *trial, *arguments])
    return subprocess.Popen(command, cwd=REPOSITORY, env=environment)


def run_trial(
    folder: Path, seed: int, slot: int, *arguments: str, cores: int = CORES_PER_TRIAL
) -> Record:
    trial = start_trial(folder, seed, slot, *arguments, cores=cores)
    if code := trial.wait():
        raise subprocess.CalledProcessError(code, trial.args)
    return Record.read(folder / "history.jsonl", folder / "faults.jsonl")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults.soak", description=__doc__)
    parser.add_argument("--faults", type=int, default=500, help="at least this many, in all")
    parser.add_argument("--seconds", default="inf", help="after which no episode begins")
    parser.add_argument("--clusters", type=int, default=max(1, len(CORES) // 4))
    parser.add_argument("--cores", type=int, default=CORES_PER_TRIAL, help="for each cluster")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first")
    parser.add_argument("--out", type=Path, help="for the records; by default a temporary folder")
    parser.add_argument(
        "--varied",
        choices=VARIED_SEEDS,
        default="odd",
        help="these seeds get nodes of mixed sizes, and more kinds of job and episode",
    )
    parser.add_argument(
        "--episodes",
        nargs="+",
        choices=EPISODES,
        metavar="NAME",
        help="just these, in each cluster; a fault log has their names",
    )
    parser.add_argument(
        "--clients",
        nargs="+",
        default=[],
        metavar="NAME",
        help="gives every trial these clients of a varied one, such as `symmetries`",
    )
    # Gives an old seed its old episodes, so turn it on only to replay one. It is off because it
    # tries fewer kinds of fault. Its gain was not measured.
    # See journal/bugs/T4-what-the-soak-lacked.md.
    parser.add_argument(
        "--without-added",
        action="store_true",
        help="draw no episode of `ADDED` or `EXTRA`, to repeat a seed from before those",
    )
    # Shows writes that were not synced, so turn it on after a change to what is stored. It is off
    # because it needs root, and leaves out all other faults. Its gain was not measured; see the
    # same journal entry.
    parser.add_argument(
        "--power-cuts",
        action="store_true",
        help="only power cuts, on disks that forget what was not synced; needs root",
    )
    parser.add_argument(
        "--nodes-per-host",
        default="2",
        help="above 1, gangs mix copies within a host with encrypted TCP between hosts",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if reason := why_unavailable():
        sys.exit(reason)
    if not arguments.episodes and (reason := why_packets_cannot_be_damaged()):
        sys.exit(f"{reason}: run as root, or choose others with --episodes")
    out = (arguments.out or Path(tempfile.mkdtemp(prefix="harrow-soak-"))).absolute()
    seeds = range(arguments.seed, arguments.seed + arguments.clusters)
    print(f"seeds {seeds[0]} to {seeds[-1]}; the records are in {out}", flush=True)
    options = ["--faults", str(math.ceil(arguments.faults / arguments.clusters))]
    if arguments.episodes:
        options = ["--episodes", *arguments.episodes]
    options += ["--seconds", arguments.seconds, "--nodes-per-host", arguments.nodes_per_host]
    options += ["--clients", *arguments.clients]
    options += ["--without-added"] * arguments.without_added
    options += ["--power-cuts"] * arguments.power_cuts

    def run(seed: int) -> Record:
        varied = ["--varied"] if VARIED_SEEDS[arguments.varied](seed) else []
        own = ["--with-user", *varied, *options]
        return run_trial(out / str(seed), seed, seeds.index(seed), *own, cores=arguments.cores)

    with ThreadPoolExecutor(arguments.clusters) as pool:
        trials = {f"seed {seed}": pool.submit(run, seed) for seed in seeds}
    sys.exit(report({name: trial.result() for name, trial in trials.items()}))


if __name__ == "__main__":
    main()
