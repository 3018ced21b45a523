"""What becomes of the accuracy trials' alarms in wide arithmetic: python -m bench.accuracy.wide

Each trial that raises Inexact in doubles is contracted with the default settings, and judged in
decimals of 70 digits. The exit code is 1 if any answer is beyond its tolerance, or if under 99% of
the alarms for cancellation become answers.
"""

import argparse
import multiprocessing
import os
import re
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import harrow

from .decimals import in_decimals
from .trials import FAMILIES, HARD_PLANNING_SECONDS, Setting, make_trial, path_of

LEAST_CURED = 0.99


class Retry(NamedTuple):
    name: str
    cause: str  # Of the alarm in doubles.
    outcome: str  # "right", "wrong", "estimate too low", or the cause of a second alarm.
    error: float = 0
    estimate: float = 0


def retry(setting: Setting, family: str, number: int) -> Retry | None:
    trial = make_trial(setting, family, number)
    contract = partial(
        trial.contract, tolerance=trial.tolerance, threads=1, planning_seconds=HARD_PLANNING_SECONDS
    )
    try:
        _ = contract(precision="double").mantissa
        return None
    except harrow.Inexact as alarm:
        cause = alarm.cause
    name = f"{family}, trial {number}"
    try:
        result = contract()
        error = in_decimals(trial.problem, path_of(trial)).error_of(result)
    except harrow.Inexact as alarm:
        return Retry(name, cause, alarm.cause, estimate=alarm.result.error_estimate)
    outcome = "right" if error <= result.error_estimate else "estimate too low"
    outcome = outcome if error <= trial.tolerance else "wrong"
    return Retry(name, cause, outcome, error, result.error_estimate)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m bench.accuracy.wide", description=__doc__)
    parser.add_argument("--families", default="", help="a regular expression for their names")
    parser.add_argument("--trials", type=int, default=11, help="of each family")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    os.environ |= dict.fromkeys(["OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"], "1")
    setting = Setting(arguments.trials, arguments.seed, Path(), (), "", hard=True)
    families = list(filter(re.compile(arguments.families).search, FAMILIES))
    with ProcessPoolExecutor(
        len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")
    ) as pool:
        futures = [
            pool.submit(retry, setting, family, number)
            for number in range(arguments.trials)
            for family in families
        ]
        retries = []
        for found in filter(None, (future.result() for future in futures)):
            retries.append(found)
            if found.outcome != "right" and found.cause == "cancellation":
                print(found, flush=True)
    counts = Counter((one.cause, one.outcome) for one in retries)
    print(f"{len(futures)} trials, {len(retries)} alarms in doubles")
    for (cause, outcome), count in sorted(counts.items()):
        print(f"{cause} -> {outcome}: {count}")
    alarms = sum(one.cause == "cancellation" for one in retries)
    is_wrong = any(one.outcome == "wrong" for one in retries)
    return int(is_wrong or counts["cancellation", "right"] < LEAST_CURED * alarms)


if __name__ == "__main__":
    sys.exit(main())
