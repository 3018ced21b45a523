"""Finds the figures of workloads/recorded.py with cotengra (needs cotengra, kahypar and optuna).

python -m bench.record_orders ROWS COLUMNS CYCLES [--seconds S] [--slices N]
"""

import argparse
import math
import time

import cotengra

from .workloads.circuit import Grid


def anneal(tree: cotengra.ContractionTree, seconds: float) -> cotengra.ContractionTree:
    deadline = time.process_time() + seconds
    while time.process_time() < deadline:
        trial = tree.simulated_anneal(tstart=1.0, tfinal=0.02, tsteps=20, numiter=20)
        trial.subtree_reconfigure_(minimize="flops")
        tree = min(tree, trial, key=lambda candidate: candidate.contraction_cost())
    return tree


def search(grid: Grid, seconds: float) -> cotengra.ContractionTree:
    """Anneals the better of the sweep in time and the hyper-optimizer's tree."""
    symbols = cotengra.get_symbol_map(grid.merged_inputs())
    inputs = [tuple(symbols[label] for label in gate) for gate in grid.merged_inputs()]
    sizes = {label: 2 for gate in inputs for label in gate}
    count = len(inputs)
    in_time = [(0, 1), *((count + gate - 2, gate) for gate in range(2, count))]
    optimizer = cotengra.HyperOptimizer(
        minimize="flops", max_time=seconds, max_repeats=10**6, parallel=False, reconf_opts={}
    )
    starts = [
        cotengra.ContractionTree.from_path(inputs, (), sizes, ssa_path=in_time),
        optimizer.search(inputs, (), sizes),
    ]
    return anneal(min(starts, key=lambda tree: tree.contraction_cost()), seconds)


def needed_flops(tree: cotengra.ContractionTree) -> float:
    """A subtree that no sliced index touches is counted once, and any other once a slice."""
    touched = {
        leaf: not tree.sliced_inds.keys().isdisjoint(labels)
        for leaf, labels in zip(tree.gen_leaves(), tree.inputs, strict=True)
    }
    flops = 0
    for parent, left, right in tree.traverse():
        touched[parent] = touched[left] or touched[right]
        flops += 8 * tree.get_flops(parent) * (tree.nslices if touched[parent] else 1)
    return flops


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid", type=int, nargs=3)
    parser.add_argument("--seconds", type=float, default=45, help="for each stage of the search")
    parser.add_argument("--slices", type=int, default=1)
    arguments = parser.parse_args()

    tree = search(Grid(*arguments.grid), arguments.seconds)
    while tree.nslices < arguments.slices:
        tree.slice_(target_slices=2)
        tree = anneal(tree, arguments.seconds / 16)
    flops, width = needed_flops(tree), math.log2(tree.max_size())
    print(f"{(*arguments.grid, tree.nslices)}: Cost({flops:.3e}, 2**{width:.0f}),")


if __name__ == "__main__":
    main()
