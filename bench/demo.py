"""`make demo`: a small night on a local cluster, with a node killed on the way."""

import os
import sys

import harrow

from .driver import Driver, generate, say
from .figures import run_figures, zgemm_limit
from .workloads.chain import Chain
from .workloads.circuit import Grid
from .workloads.lattice import Lattice
from .workloads.standard import Recipe, Workload

SEED = 0
# The jobs are made longer by one unit for each this many flops a second that the machine can do.
FLOPS_PER_SECOND_PER_UNIT = 100e9
LARGEST_SCALE = 12
TIMEOUT_SECONDS = 900


def small_night(scale: int, cores: int) -> Workload:
    recipes = [
        Recipe("PEPS norm, bonds of 2", Lattice("square", 10, 12 + 12 * scale)),
        Recipe("PEPS norm, bonds of 3", Lattice("square", 6, 8 + 8 * scale, (3,))),
        Recipe("density matrix on a cylinder", Lattice("cylinder", 9, 10 + 6 * scale), opened=2),
        Recipe("deep circuit of 22 qubits", Grid(2, 11, 30 + 20 * scale)),
        Recipe("deep circuit of 20 qubits", Grid(4, 5, 40 + 20 * scale), opened=3),
        Recipe("42 qubits in 256 slices", Grid(6, 7, 10, slices=256)),
        Recipe("chain of 1536^3 multiplies", Chain((8, 12, 16), min(3 + scale, 12))),
    ]
    return Workload(recipes, max(12, min(cores, 32)), "64MiB", checkpoint_seconds=2, kill_at=(0.3,))


def main() -> int:
    limit = zgemm_limit(seconds=1)
    scale = max(1, min(round(limit.flops_per_second / FLOPS_PER_SECOND_PER_UNIT), LARGEST_SCALE))
    workload = small_night(scale, cores=len(os.sched_getaffinity(0)))
    entries = generate(workload, SEED)
    say("Networks whose values are known by construction:")
    for entry in entries:
        cost = entry.problem.cost
        say(
            f"  {entry.recipe.name:30}{len(entry.problem.arrays):6} tensors"
            f"{cost.flops / 1e9:6.0f} GFlop, largest intermediate {cost.largest >> 16:3} MiB"
        )

    say(f"Starting {workload.nodes} nodes of {workload.memory} each, and submitting them all.")
    cluster = harrow.LocalCluster(
        workload.nodes, workload.memory, checkpoint_seconds=workload.checkpoint_seconds
    )
    with cluster, cluster.client() as client:
        run = Driver(client, entries, TIMEOUT_SECONDS).run(workload.kill_at, SEED)

    figures = run_figures(run, limit)
    say(
        f"{figures['correct']} of {figures['jobs']} answers right in {figures['seconds']:.0f} s, "
        f"with {figures['kills']} node killed. "
        f"No node used more than {figures['peak_node_bytes'] / 2**20:.1f} MiB."
    )
    for failure in run.failures():
        say(f"FAILED: {failure}")
    return 1 if run.failures() else 0


if __name__ == "__main__":
    sys.exit(main())
