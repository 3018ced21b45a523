"""Writes a workload's networks as files: python -m bench.workloads NAME FOLDER."""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .physical.night import physical_night
from .standard import NAMES, Recipe, standard_workload


def write(recipe: Recipe, seed: int, folder: Path, suffix: str) -> str:
    problem = recipe.make(seed)
    problem.save(folder, recipe.name + suffix)
    return (
        f"{recipe.name + suffix}: {len(problem.arrays)} tensors, "
        f"{problem.cost.flops / 1e12:.3f} TFlop, largest 2^{math.log2(problem.cost.largest):.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=NAMES)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    # A tenth of the work, for a quick trial. Off because published figures are for the whole
    # workload (journal/measurements/baseline.md).
    parser.add_argument("--small", action="store_true")
    parser.add_argument("--physical", action="store_true", help="the night of physical states")
    arguments = parser.parse_args()
    if arguments.physical and arguments.name != "night":
        parser.error("--physical is a form of the night")

    arguments.folder.mkdir(parents=True, exist_ok=True)
    workload = standard_workload(arguments.name, arguments.seed, arguments.small)
    if arguments.physical:
        workload = physical_night(arguments.seed, arguments.small)
    suffix = "-small" if arguments.small else ""
    write_one = partial(write, seed=arguments.seed, folder=arguments.folder, suffix=suffix)
    with ProcessPoolExecutor() as pool:
        print(*pool.map(write_one, workload.recipes), sep="\n")


if __name__ == "__main__":
    main()
