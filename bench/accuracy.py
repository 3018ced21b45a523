"""Scores the error estimate of jobs too large to be run twice unasked: python -m bench.accuracy

A miss is an error above 1e-9 with an estimate below 1e-10. A false alarm is an error below 1e-11
with an estimate above 1e-10. "Twice" counts the right answers that a second run was spent on.
"""

import argparse
import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

import harrow

from .workloads import lossy, sectors
from .workloads.disguise import shuffle
from .workloads.lossy import Field, widen, with_slices

FAMILIES = lossy.FAMILIES | sectors.FAMILIES
FIELDS = ["real", "complex"]
TOLERANCE = 1e-10
MOST_DIGITS = 14
SLICES = 128  # Rules out the second run that cheap jobs get.
WIDENING = 1024  # Makes every step too large to be tried out at acceptance.


class Trial(NamedTuple):
    error: float
    estimate: float
    ran_twice: bool


def run_trial(family: str, field: str, arguments: argparse.Namespace, number: int) -> Trial:
    rng = np.random.default_rng(number)
    problem = FAMILIES[family](Field(field, rng), MOST_DIGITS * number / arguments.trials)
    problem = problem if arguments.narrow else widen(problem, WIDENING)
    problem = with_slices(shuffle(problem, rng), SLICES)
    contract = partial(
        harrow.contract,
        problem.arrays,
        problem.inputs,
        problem.output,
        optimize=problem.ssa_path,
        sliced_indices=["sliced"],
        tolerance=1e300,
        threads=1,
    )
    result, verified = contract(), contract(verify=True)
    error = problem.reference.error_of(result.mantissa, result.exp2)
    return Trial(error, result.error_estimate, result.stats.flops > 0.75 * verified.stats.flops)


def score(trials: list[Trial]) -> str:
    wrong = [trial for trial in trials if trial.error > 10 * TOLERANCE]
    right = [trial for trial in trials if trial.error < TOLERANCE / 10]
    misses = sum(trial.estimate <= TOLERANCE for trial in wrong)
    false_alarms = sum(trial.estimate > TOLERANCE for trial in right)
    twice = sum(trial.ran_twice for trial in right)
    return f"{misses}/{len(wrong)} | {false_alarms}/{len(right)} | {twice}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=40)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--narrow", action="store_true", help="in the planner's own order")
    parser.add_argument("--families", default="", help="a regular expression for their names")
    parser.add_argument("--fields", nargs="+", choices=FIELDS, default=FIELDS)
    arguments = parser.parse_args()
    columns = "misses | false alarms | twice"
    print(f"| family | {' | '.join(f'{field}: {columns}' for field in arguments.fields)} |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        for family in filter(re.compile(arguments.families).search, FAMILIES):
            scores = []
            for field in arguments.fields:
                trial = partial(run_trial, family, field, arguments)
                scores.append(score(list(pool.map(trial, range(arguments.trials)))))
            print(f"| {family} | {' | '.join(scores)} |", flush=True)


if __name__ == "__main__":
    main()
