"""Tries Harrow's accuracy and alarms against long double: python -m bench.accuracy

The exit code is 1 if an error above 1e-10 raised no alarm, if more than 1% of the errors below
1e-12 raised one, or if a family loses over 3 times as much as numpy on the same path, in the
median. A run of all families at the default size must also be hard enough. See bench/README.md.
"""

import argparse
import json
import multiprocessing
import os
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import asdict
from pathlib import Path

import harrow

from . import verdict
from .narrow import cluster_of_two_hosts
from .trials import FAMILIES, Outcome, Setting, run_trial

TRIALS = 44  # Of each family: four times through the ways of submitting.
NODES = 12


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.accuracy", description=__doc__)
    parser.add_argument("--families", default="", help="a regular expression for their names")
    parser.add_argument("--trials", type=int, default=TRIALS, help="of each family")
    parser.add_argument("--only", type=int, nargs="+", help="the numbers of the trials to make")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verify", choices=["yes", "no"], help="in place of the default")
    parser.add_argument(
        "--probe", action="store_true", default=None, help="audit these small jobs too"
    )
    parser.add_argument("--hard", action="store_true", help="aim at errors above the tolerance")
    parser.add_argument("--as-samples", action="store_true", help="through contract_many")
    parser.add_argument("--narrow", action="store_true", help="through exchanges of 48 bits")
    parser.add_argument("--no-cluster", action="store_true", help="distribute no trial")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--trials-file", type=Path, help="write each trial's figures here, as JSON")
    cache = Path(__file__).parents[2] / "build" / "accuracy-references"
    parser.add_argument("--cache", type=Path, default=cache, help="the folder for the references")
    return parser.parse_args()


def run_trials(arguments: argparse.Namespace, setting: Setting) -> list[Outcome]:
    """Prints each family's row as it is finished."""
    os.environ |= dict.fromkeys(["OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"], "1")
    numbers, outcomes = arguments.only or range(arguments.trials), []
    pool = ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn"))
    try:
        futures = {
            family: [pool.submit(run_trial, setting, family, number) for number in numbers]
            for family in filter(re.compile(arguments.families).search, FAMILIES)
        }
        for family, its_futures in futures.items():
            its_outcomes = [future.result() for future in its_futures]
            print(verdict.row(family, its_outcomes), flush=True)
            outcomes += its_outcomes
    finally:
        pool.shutdown(cancel_futures=True)
    return outcomes


def start_cluster(arguments: argparse.Namespace) -> AbstractContextManager:
    if arguments.narrow:
        return cluster_of_two_hosts()
    if arguments.no_cluster:
        return nullcontext()
    return harrow.LocalCluster(NODES, "128MiB", threads=1)


def main() -> int:
    arguments = parse_arguments()
    verify = {"yes": True, "no": False}.get(arguments.verify)
    print(verdict.HEADING)
    with start_cluster(arguments) as cluster:
        where = (tuple(cluster.addresses), cluster.token) if cluster else ((), "")
        setting = Setting(
            arguments.trials,
            arguments.seed,
            arguments.cache,
            *where,
            verify,
            False if arguments.narrow else arguments.probe,
            arguments.hard,
            arguments.as_samples,
            arguments.narrow,
        )
        outcomes = run_trials(arguments, setting)
    if arguments.trials_file:
        arguments.trials_file.write_text(json.dumps(list(map(asdict, outcomes)), indent=1))

    print(verdict.row("all", outcomes), f"\n\nSubmitted: {verdict.ways(outcomes)}.")
    print(verdict.worst_families(outcomes))
    if arguments.narrow:
        print(f"Sent in 48 bits: {sum(outcome.narrowed for outcome in outcomes)}.")
    failures = verdict.failures(outcomes)
    if not arguments.families and not arguments.only and arguments.trials >= TRIALS:
        failures += verdict.shortfalls(outcomes)
    for failure in failures:
        print(f"FAILED: {failure}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
