"""Runs one planner on one structure: a request as JSON on standard input, and its answer out.

It is a program of its own so that it can be held to its cores, and ended if it overruns.
"""

import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import harrow

from .networks import Structure

Order = tuple[list, list[str]]  # An SSA path, and the sliced indices.


@dataclass(frozen=True)
class Request:
    planner: str
    structure: Structure
    seconds: float
    sliced_to: float | None
    cores: list[int]
    seed: int

    @property
    def network(self) -> tuple:
        return self.structure.inputs, self.structure.output, self.structure.size_dict


def with_harrow(request: Request) -> Order:
    plan = harrow.plan(
        *request.network,
        objective="flops",
        seconds=request.seconds,
        max_width=request.sliced_to,
        search_threads=len(request.cores),
        seed=request.seed,
    )
    return plan.ssa_path, plan.sliced_indices


def with_cotengra(request: Request) -> Order:
    """Its hyper-optimizer over KaHyPar and greedy trees, each one reconfigured."""
    import cotengra

    refining = {"reconf_opts": {}}
    if request.sliced_to:
        refining = {"slicing_reconf_opts": {"target_size": 2**request.sliced_to}}
    tree = cotengra.HyperOptimizer(
        methods=["kahypar", "greedy"],
        minimize="flops",
        max_time=request.seconds,
        max_repeats=10**9,
        parallel=len(request.cores) if len(request.cores) > 1 else False,
        **refining,
    ).search(*request.network)
    return tree.get_ssa_path(), list(tree.sliced_inds)


def with_cotengrust(request: Request) -> Order:
    """Its random greedy search. It cannot slice, so cotengra slices its best tree afterwards."""
    import cotengra
    import cotengrust

    deadline = time.monotonic() + request.seconds

    def search(thread: int) -> tuple[list, float]:
        seeds = random.Random(f"{request.seed} {thread}")
        best, trials = ([], float("inf")), 1
        while not best[0] or time.monotonic() < deadline:
            began = time.monotonic()
            found = cotengrust.optimize_random_greedy_track_flops(
                *request.network, ntrials=trials, seed=seeds.getrandbits(32), use_ssa=True
            )
            best = min(found, best, key=lambda candidate: candidate[1])
            trials *= 2 if time.monotonic() - began < request.seconds / 50 else 1
        return best

    with ThreadPoolExecutor(len(request.cores)) as pool:
        path, _ = min(pool.map(search, request.cores), key=lambda candidate: candidate[1])
    if not request.sliced_to:
        return path, []
    tree = cotengra.ContractionTree.from_path(*request.network, ssa_path=path)
    tree.slice_and_reconfigure_(target_size=2**request.sliced_to)
    return tree.get_ssa_path(), list(tree.sliced_inds)


# Each with the packages that it needs.
PLANNERS = {
    "harrow": (with_harrow, []),
    "cotengra": (with_cotengra, ["cotengra", "kahypar", "optuna"]),
    "cotengrust": (with_cotengrust, ["cotengra", "cotengrust"]),
}


def main() -> None:
    fields = json.load(sys.stdin)
    request = Request(**fields | {"structure": Structure(**fields["structure"])})
    os.sched_setaffinity(0, request.cores)
    search, packages = PLANNERS[request.planner]
    for package in packages:
        __import__(package)  # Not on the clock.
    began = time.monotonic()
    path, sliced = search(request)
    print(json.dumps({"path": path, "sliced": sliced, "seconds": time.monotonic() - began}))


if __name__ == "__main__":
    main()
