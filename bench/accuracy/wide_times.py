"""Processor time of jobs in doubles and in wide arithmetic: python -m bench.accuracy.wide_times

Each is the best of three, on one thread, with the answer's run and its checks. Repeated calls reuse
their plan, so no planning is counted.
"""

import time
from collections.abc import Iterator

import harrow

from ..workloads.chain import Chain
from ..workloads.circuit import Grid
from ..workloads.lattice import Lattice
from ..workloads.physical.night import physical_job
from ..workloads.problem import Problem
from ..workloads.standard import Recipe

RECIPES = [
    Recipe("real lattice", Lattice("square", 9, 14), plain=True, real=True),
    Recipe("complex lattice", Lattice("square", 8, 16)),
    Recipe("circuit", Grid(4, 5, 24)),
    Recipe("large products", Chain((8, 8, 8), 6)),
]
PHYSICAL = ["ground-d3", "quench-d3", "trotter-critical"]


def problems() -> Iterator[tuple[str, Problem]]:
    yield from ((recipe.name, recipe.make(0)) for recipe in RECIPES)
    yield from ((name, physical_job(name, small=True)) for name in PHYSICAL)


def seconds_and_flops(problem: Problem, precision: str) -> tuple[float, float]:
    options = {"optimize": problem.ssa_path, "threads": 1, "planning_seconds": 1}
    began = time.process_time()
    network = problem.arrays, problem.inputs, problem.output
    result = harrow.contract(*network, precision=precision, **options)
    return time.process_time() - began, result.stats.flops


def main() -> None:
    print("| job | doubles | wide | ratio | of flops |\n|---|---|---|---|---|")
    for name, problem in problems():
        tries = [[seconds_and_flops(problem, one) for one in ("double", "wide")] for _ in range(3)]
        (plain, flops), (wide, wide_flops) = map(min, zip(*tries, strict=True))
        cells = f"{plain:.2f} s | {wide:.2f} s | {wide / plain:.1f} | {wide_flops / flops:.1f}"
        print(f"| {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
