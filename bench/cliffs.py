"""Looks for cliffs: irregular networks on which the planner is far worse than a plain sweep.

Each network is planned twice on the same cluster: along the sweep that its coordinates give, and
freely, from the shuffled graph alone and with the default budget. Prints a table, and then the
figures as one line of JSON. The exit code is 1 if any plan is refused or is too dear, or if
one that was run gave a wrong answer.
"""

import argparse
import json
import math
import multiprocessing
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from random import Random

import numpy as np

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
    path = network.ssa_path()
    fewest = plan_of(network, optimize=path, **setting).min_nodes
    setting["nodes"] = fewest if rng.random() < 0.25 else max(fewest, 64)
    while True:
        try:
            return setting, plan_of(network, optimize=path, **setting)
        except harrow.Refused:  # Laid out for so few nodes, it can need one more.
            setting["nodes"] += 1


def compare(seed: int, nodes: int | None = None, search_seed: int = 0) -> Comparison:
    network = draw(seed)
    setting, sweep = plan_sweep(network, Random(f"cluster {seed}"))
    if nodes:
        setting["nodes"] = nodes
        sweep = plan_of(network, optimize=network.ssa_path(), **setting)
    try:
        plan = plan_of(network, seed=search_seed, **setting)
    except harrow.Refused:
        return Comparison(seed, network.name, setting, math.inf, 0)
    by_flops = setting["objective"] == "flops"
    ratio = plan.flops / sweep.flops if by_flops else plan.seconds / sweep.seconds
    return Comparison(seed, network.name, setting, ratio, plan.planning_seconds)


def compare_all(seeds: range, cores: int) -> list[Comparison]:
    comparisons = []
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        for comparison in pool.map(compare, seeds):
            if comparison.ratio > WORST_RATIO:
                say(str(comparison))
            comparisons.append(comparison)
    return comparisons


def error_on_cluster(client: harrow.Client, seed: int) -> float:
    """Of the network's contraction, with its tensors kept whole so that its plan is what runs."""
    network = draw(seed)
    arrays, reference = network.with_values(seed)
    value = client.submit(arrays, network.inputs, network.output, whole_tensors=True).result().value
    return float(np.abs(value - reference).max() / np.abs(reference).max())


def errors_on_a_new_cluster(seeds: range) -> list[float]:
    with harrow.LocalCluster(nodes=80, memory="64MiB") as cluster, cluster.client() as client:
        return [error_on_cluster(client, seed) for seed in seeds]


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
    parser.add_argument("--run", type=int, default=0, help="contract so many on a cluster, too")
    arguments = parser.parse_args()

    seeds = range(arguments.seed, arguments.seed + arguments.networks)
    comparisons = compare_all(seeds, arguments.cores)
    print_table(comparisons)
    cliffs = [asdict(one) for one in comparisons if one.ratio > WORST_RATIO]
    errors = errors_on_a_new_cluster(seeds[: arguments.run]) if arguments.run else []
    figures = {"seed": arguments.seed} | summary(comparisons)
    print(json.dumps(figures | {"cliffs": cliffs, "errors": errors}))
    return 1 if cliffs or not all(error < 1e-10 for error in errors) else 0


if __name__ == "__main__":
    sys.exit(main())
