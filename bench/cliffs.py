"""Looks for cliffs: irregular networks on which the planner is far worse than a plain sweep.

Each network is planned twice on the same cluster: along the sweep that its coordinates give, and
freely, from the shuffled graph alone and with the default budget. Prints a table, and then the
figures as one line of JSON. The exit code is 1 if any plan is refused or is too dear.
"""

import argparse
import json
import math
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from random import Random

import harrow

from .driver import say
from .planner.irregular import FAMILIES, Network, draw

# The most that a plan may cost, as a multiple of the sweep, by the objective that it was given.
WORST_RATIO = 1.5


@dataclass(frozen=True)
class Comparison:
    seed: int
    network: str
    setting: dict
    ratio: float  # Infinite if the planner refused.
    planning_seconds: float

    def __str__(self) -> str:
        outcome = "refused" if self.ratio == math.inf else f"{self.ratio:.3g} times the sweep"
        return f"seed {self.seed}, {self.network}, {self.setting}: {outcome}"


def plan_of(network: Network, **options) -> harrow.Plan:
    structure = network.inputs, network.output, network.size_dict
    return harrow.plan(*structure, search_threads=1, **options)


def plan_sweep(network: Network, rng: Random) -> tuple[dict, harrow.Plan]:
    """On a cluster that it fits. One in four has no node to spare."""
    setting = {
        "objective": rng.choice(["time", "flops"]),
        "nodes": 128,
        "memory": "64MiB",
        "threads": rng.choice([1, 1, 4]),
    }
    least = plan_of(network, optimize=network.ssa_path(), **setting).min_nodes
    nodes = least if rng.random() < 0.25 else max(least, 64)
    return setting | {"nodes": nodes}, plan_of(
        network, optimize=network.ssa_path(), **setting | {"nodes": nodes}
    )


def compare(seed: int) -> Comparison:
    network = draw(seed)
    setting, sweep = plan_sweep(network, Random(f"cluster {seed}"))
    try:
        plan = plan_of(network, **setting)
    except harrow.Refused:
        return Comparison(seed, network.name, setting, math.inf, 0)
    by_flops = setting["objective"] == "flops"
    ratio = plan.flops / sweep.flops if by_flops else plan.seconds / sweep.seconds
    return Comparison(seed, network.name, setting, ratio, plan.planning_seconds)


def compare_all(seeds: range, cores: int) -> list[Comparison]:
    comparisons = []
    with ProcessPoolExecutor(cores) as pool:
        for comparison in pool.map(compare, seeds):
            if comparison.ratio > WORST_RATIO:
                say(str(comparison))
            comparisons.append(comparison)
    return comparisons


def summary(comparisons: list[Comparison]) -> dict:
    ratios = [comparison.ratio for comparison in comparisons]
    accepted = [comparison for comparison in comparisons if comparison.ratio < math.inf]
    return {
        "networks": len(comparisons),
        "refused": len(comparisons) - len(accepted),
        "too_dear": sum(comparison.ratio > WORST_RATIO for comparison in accepted),
        "median_ratio": statistics.median(ratios),
        "worst_ratio": max((comparison.ratio for comparison in accepted), default=math.inf),
        "median_planning_seconds": statistics.median(one.planning_seconds for one in comparisons),
    }


def print_table(comparisons: list[Comparison]) -> None:
    groups = {
        family: [one for one in comparisons if one.network.startswith(family)]
        for family in FAMILIES
    }
    print("| family |", " | ".join(summary(comparisons)).replace("_", " "), "|")
    print("|---" * (1 + len(summary(comparisons))) + "|")
    for family, group in (groups | {"all": comparisons}).items():
        if group:
            print(f"| {family} |", " | ".join(f"{x:.3g}" for x in summary(group).values()), "|")


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run cliffs", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="of the first network")
    parser.add_argument("--networks", type=int, default=520)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    seeds = range(arguments.seed, arguments.seed + arguments.networks)
    comparisons = compare_all(seeds, arguments.cores)
    print_table(comparisons)
    cliffs = [asdict(one) for one in comparisons if one.ratio > WORST_RATIO]
    print(json.dumps({"seed": arguments.seed} | summary(comparisons) | {"cliffs": cliffs}))
    return 1 if cliffs else 0


if __name__ == "__main__":
    sys.exit(main())
