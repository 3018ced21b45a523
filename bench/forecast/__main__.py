"""Predicts a night, with the real planner, allocator and coordinators around model gangs.

Prints a line for each job, and then the night's figures as one line of JSON. Nothing is computed:
every figure is a prediction. docs/capacity.md says how far off they have been.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ..multiples import multiplied
from ..workloads.circuit import Grid
from ..workloads.standard import Recipe, night
from .hardware import add_hardware_arguments, hardware_of
from .production import production_night
from .summary import job_table, night_figures

BUILD = Path(__file__).parents[2] / "build"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run forecast", description=__doc__)
    add = parser.add_argument
    add("--night", choices=["production", "standard", "small"], default="production")
    add("--times", type=float, default=1, help="a multiple or fraction of its jobs")
    add("--seed", type=int, default=0, help="of the jobs")
    add("--failure-seconds", type=float, default=3 * 3600, help="between failures; 0 for none")
    add("--failure-seed", type=int, default=0)
    add("--repair-seconds", type=float, default=1800)
    add("--checkpoint-seconds", type=float, help="by default it follows from their cost")
    add("--budget", type=float, help="seconds to search for each order; by default as a node would")
    add("--planning-seconds", type=float, help="from a job's arrival to its acceptance")
    add("--planning-threads", type=int, default=len(os.sched_getaffinity(0)))
    add("--no-proofs", action="store_true", help="run every job twice")
    add("--keep", type=Path, help="a folder in which networks and plans last until the next run")
    add("--jobs-file", type=Path, help="write each job's figures here, as JSON")
    add_hardware_arguments(parser)
    return parser.parse_args()


def write_network(recipe: Recipe, seed: int, file: Path) -> dict:
    """A circuit has its values too, which show whether it can be proved."""
    values = {"values": str(file.with_suffix(".npz"))} if isinstance(recipe.shape, Grid) else {}
    if not file.exists():
        problem = recipe.make(seed)
        if values:
            problem.arrays = [array.copy(order="C") for array in problem.arrays]
            problem.save(file.parent, file.stem)
        file.write_text(json.dumps(problem.structure()))
    return values | {
        "name": recipe.name,
        "owner": recipe.owner,
        "at": recipe.arrival_seconds,
        "network": str(file),
        "path": json.loads(file.read_text())["given_ssa_path"],
    }


def scenario_of(arguments: argparse.Namespace, folder: Path) -> dict:
    production, seed = arguments.night == "production", arguments.seed
    workload = production_night(seed) if production else night(seed, arguments.night == "small")
    recipes = sorted(multiplied(workload, arguments.times).recipes, key=lambda r: r.arrival_seconds)
    files = [folder / f"{arguments.night}-{seed}-{recipe.name}.json" for recipe in recipes]
    with ProcessPoolExecutor(arguments.planning_threads) as pool:
        jobs = list(pool.map(write_network, recipes, [seed] * len(recipes), files))
    for job in jobs if arguments.no_proofs else []:
        job.pop("values", None)
    return {
        "hardware": hardware_of(arguments),
        "jobs": [job | {"budget": arguments.budget} for job in jobs],
        "failure_seconds": arguments.failure_seconds or None,
        "repair_seconds": arguments.repair_seconds,
        "seed": arguments.failure_seed,
        "checkpoint_seconds": arguments.checkpoint_seconds,
        "planning_seconds": arguments.planning_seconds or (45 if production else 2),
        "stride": 0.5 if production else 0.05,
        "planning_threads": arguments.planning_threads,
        "plan_cache": str(folder),
    }


def main() -> None:
    arguments = parse_arguments()
    subprocess.run(["ninja", "-C", BUILD, "forecast"], stdout=sys.stderr, check=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (arguments.keep or Path(scratch)).absolute()
        folder.mkdir(parents=True, exist_ok=True)
        scenario, file = scenario_of(arguments, folder), Path(scratch) / "scenario.json"
        file.write_text(json.dumps(scenario))
        forecast = json.loads(subprocess.check_output([BUILD / "forecast", file]))
    if arguments.jobs_file:
        arguments.jobs_file.write_text(json.dumps(forecast["jobs"], indent=1))
    print(job_table(forecast["jobs"]))
    print(json.dumps(night_figures(forecast, scenario["hardware"])))


if __name__ == "__main__":
    main()
