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

from ..driver import TOLERANCE
from ..workloads.circuit import Grid
from ..workloads.physical.circuits import Evolution
from ..workloads.physical.night import SHAPES, physical_night
from ..workloads.standard import Recipe, made_plain, only, standard_workload
from . import pairwise, state_vector
from .formulation import formulate, in_order

CONTRACTORS = {"numpy": pairwise.with_numpy, "tblis": pairwise.with_tblis}
SIMULATORS = {
    "qulacs": state_vector.with_qulacs,
    "aer": state_vector.with_aer,
    "qsim": state_vector.with_qsim,
}
# qsim has only single precision, so it cannot meet the tolerance of the others.
TOLERANCES = {"qsim": 1e-3}
# By workload, the field of its shape that says how long it is.
LENGTHS = {"strip": "length", "deep": "cycles", "fat": "multiplies"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run peers", description=__doc__)
    parser.add_argument(
        "name",
        choices=[*LENGTHS, *SHAPES],
        metavar="NAME",
        help="strip, deep, fat, or a state or circuit of the physical night",
    )
    parser.add_argument("--library", choices=[*CONTRACTORS, *SIMULATORS], default="numpy")
    parser.add_argument("--seed", type=int, default=0)
    # A tenth of the work, for a quick trial. Off because published figures are for the whole
    # workload (journal/measurements/peers.md).
    parser.add_argument("--small", action="store_true", help="the same widths, a tenth of the work")
    parser.add_argument("--length", type=int, help="only this many rows, cycles or multiplies")
    # A quarter of the arithmetic (journal/decisions/element-types.md). Off because the standard
    # workloads are complex; turn it on to compare with Harrow's real runs.
    parser.add_argument("--real", action="store_true", help="a real lattice, in real arithmetic")
    # Off because the standard workloads are disguised. The peers gain nothing by it, but Harrow
    # does (journal/measurements/peers-in-format-9.md).
    parser.add_argument("--plain", action="store_true", help="as a physicist would write it")
    parser.add_argument(
        "--merge",
        type=int,
        default=16,
        help="merge sites or gates into operands of up to 2^MERGE elements, or MERGE/2 qubits",
    )
    arguments = parser.parse_args()
    if arguments.name in SHAPES and (arguments.length or arguments.plain):
        parser.error("a job of the physical night takes no --length or --plain")
    if arguments.real and arguments.name != "strip":
        parser.error("only strip can be real")
    return arguments


def chosen_recipe(arguments: argparse.Namespace) -> Recipe:
    if arguments.name in SHAPES:
        return only(physical_night(arguments.seed, arguments.small), [arguments.name]).recipes[0]
    workload = standard_workload(arguments.name, arguments.seed, arguments.small)
    if arguments.plain or arguments.real:
        workload = made_plain(workload, all_real=arguments.real)
    [recipe] = workload.recipes
    if arguments.length:
        shape = replace(recipe.shape, **{LENGTHS[arguments.name]: arguments.length})
        return replace(recipe, shape=shape)
    return recipe


def run(library: str, recipe: Recipe, seed: int, merge: int) -> tuple[float, float]:
    """The answer's relative error, and the seconds that it took."""
    if library in SIMULATORS:
        if not isinstance(recipe.shape, Grid | Evolution) or recipe.opened:
            raise ValueError(f"{library} runs only circuits with no open index")
        problem = in_order(recipe, seed)
        answer, seconds = SIMULATORS[library](state_vector.as_circuit(problem), merge // 2)
    else:
        problem = formulate(recipe, seed, 2**merge)
        answer, seconds = CONTRACTORS[library](problem, len(os.sched_getaffinity(0)))
    return problem.reference.error_of(answer, 0), seconds


def main() -> int:
    arguments = parse_arguments()
    recipe = chosen_recipe(arguments)
    try:
        error, seconds = run(arguments.library, recipe, arguments.seed, arguments.merge)
    except ValueError as refusal:
        sys.exit(f"bench/run peers: {refusal}")
    figures = {
        "ok": error <= TOLERANCES.get(arguments.library, TOLERANCE),
        "seconds": round(seconds, 2),
        "largest_error": error,
        "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }
    print(json.dumps(vars(arguments) | figures))
    return 0 if figures["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
