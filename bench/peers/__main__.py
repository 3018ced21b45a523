"""Runs a workload with cotengra + numpy in one process, checks the answer and prints its figures.

Only the contraction is timed: not finding the order, nor merging the small tensors. The figures are
one line of JSON. The exit code is 1 if the answer is wrong. See docs/performance.md.
"""

import argparse
import json
import os
import resource
import sys
import time
from dataclasses import replace

import cotengra
import numpy as np

from ..driver import TOLERANCE
from ..workloads.problem import Problem
from ..workloads.standard import Shape, standard_workload
from .formulation import formulate
from .threaded import ThreadedTensordot

# By workload, the field of its shape that says how long it is.
LENGTHS = {"strip": "length", "deep": "cycles", "fat": "multiplies"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run peers", description=__doc__)
    parser.add_argument("name", choices=LENGTHS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--length", type=int, help="only this many rows, cycles or multiplies")
    parser.add_argument("--merge", type=int, default=18, help="log2 of an operand's most elements")
    parser.add_argument(
        "--transpose-threads",
        type=int,
        default=len(os.sched_getaffinity(0)),
        help="1 leaves cotengra and numpy as they come",
    )
    return parser.parse_args()


def shortened(name: str, length: int | None) -> Shape:
    shape = standard_workload(name, seed=0, small=False).recipes[0].shape
    return replace(shape, **{LENGTHS[name]: length}) if length else shape


def contract(problem: Problem, transpose_threads: int) -> tuple[np.ndarray, float]:
    """The answer, and the seconds that it took."""
    tree = cotengra.array_contract_tree(
        problem.inputs,
        problem.output,
        problem.size_dict,
        optimize=cotengra.pathfinders.path_basic.ssa_to_linear(problem.ssa_path),
    )
    threaded = (cotengra.einsum, ThreadedTensordot(transpose_threads))
    contractor = tree.get_contractor(implementation=threaded if transpose_threads > 1 else None)
    began = time.monotonic()
    answer = contractor(*problem.arrays)
    return answer, time.monotonic() - began


def main() -> int:
    arguments = parse_arguments()
    shape = shortened(arguments.name, arguments.length)
    problem = formulate(shape, arguments.seed, 2**arguments.merge)
    answer, seconds = contract(problem, arguments.transpose_threads)
    error = problem.reference.error_of(answer, 0)
    figures = {
        "ok": error <= TOLERANCE,
        "steps": len(problem.ssa_path),
        "seconds": round(seconds, 2),
        "flops": problem.cost.flops,
        "gflops_per_second": round(problem.cost.flops / seconds / 1e9, 1),
        "largest_error": error,
        "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }
    print(json.dumps(vars(arguments) | figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
