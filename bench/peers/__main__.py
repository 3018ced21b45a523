"""Runs a workload with another library in one process, checks the answer and prints its figures.

Only the contraction is timed: not finding the order, nor merging the small tensors. The figures are
one line of JSON. The exit code is 1 if the answer is wrong. See docs/performance.md.
"""

import argparse
import json
import os
import resource
import sys
from dataclasses import replace

import numpy as np

from ..driver import TOLERANCE
from ..workloads.circuit import circuit_amplitude
from ..workloads.standard import Shape, standard_workload
from . import pairwise, state_vector
from .formulation import formulate

CONTRACTORS = {"numpy": pairwise.with_numpy, "tblis": pairwise.with_tblis}
SIMULATORS = {"qulacs": state_vector.with_qulacs, "aer": state_vector.with_aer}
# By workload, the field of its shape that says how long it is.
LENGTHS = {"strip": "length", "deep": "cycles", "fat": "multiplies"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run peers", description=__doc__)
    parser.add_argument("name", choices=LENGTHS)
    parser.add_argument("--library", choices=[*CONTRACTORS, *SIMULATORS], default="numpy")
    parser.add_argument("--seed", type=int, default=0)
    # A tenth of the work, for a quick trial. Off because published figures are for the whole
    # workload (journal/measurements/peers.md).
    parser.add_argument("--small", action="store_true", help="the same widths, a tenth of the work")
    parser.add_argument("--length", type=int, help="only this many rows, cycles or multiplies")
    # A quarter of the arithmetic (journal/decisions/element-types.md). Off because the standard
    # workloads are complex; turn it on to compare with Harrow's real runs.
    parser.add_argument("--real", action="store_true", help="a real lattice, in real arithmetic")
    parser.add_argument(
        "--merge",
        type=int,
        default=16,
        help="merge sites or gates into operands of up to 2^MERGE elements, or MERGE/2 qubits",
    )
    arguments = parser.parse_args()
    if arguments.library in SIMULATORS and arguments.name != "deep":
        parser.error(f"{arguments.library} runs only circuits")
    if arguments.real and arguments.name != "strip":
        parser.error("only strip can be real")
    return arguments


def run(library: str, shape: Shape, seed: int, merge: int, real: bool) -> tuple[float, float]:
    """The answer's relative error, and the seconds that it took."""
    if library in SIMULATORS:
        problem = circuit_amplitude(shape, np.random.default_rng(seed))
        answer, seconds = SIMULATORS[library](state_vector.as_circuit(problem), merge // 2)
    else:
        problem = formulate(shape, seed, 2**merge, real)
        answer, seconds = CONTRACTORS[library](problem, len(os.sched_getaffinity(0)))
    return problem.reference.error_of(answer, 0), seconds


def main() -> int:
    arguments = parse_arguments()
    shape = standard_workload(arguments.name, arguments.seed, arguments.small).recipes[0].shape
    if arguments.length:
        shape = replace(shape, **{LENGTHS[arguments.name]: arguments.length})
    error, seconds = run(arguments.library, shape, arguments.seed, arguments.merge, arguments.real)
    figures = {
        "ok": error <= TOLERANCE,
        "seconds": round(seconds, 2),
        "largest_error": error,
        "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }
    print(json.dumps(vars(arguments) | figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
