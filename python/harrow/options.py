"""From keyword arguments to the options of docs/openapi.yaml, with any order as an SSA path."""

import difflib
import itertools
import json
import math
import numbers
import operator
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

import numpy as np

from .errors import Refused
from .network import Labels, Structure, is_tree, labels_from_tree
from .result import Result
from .symmetry.paths import path_with_signs
from .values.entries import may_be_zero

DEFAULT_TOLERANCE = 1e-10
# Below it the user wants low parts, which only one job can give. As in src/execute/wide/results.cc.
LEAST_TOLERANCE_OF_DOUBLES = 2.0**-50

# The keywords that each function passes on. Tests compare them with what the engine takes.
_PLANNER_OPTIONS = {
    "after",
    "before",
    "eigenvalues",
    "environments",
    "krylov_vectors",
    "legend",
    "most_products",
    "gang_size",
    "max_width",
    "min_slices",
    "objective",
    "path",
    "planning_seconds",
    "precision",
    "seed",
    "probe",
    "readings",
    "sliced_indices",
    "symmetry",
    "vectors",
    "verify",
    "whole_tensors",
}
_JOB_OPTIONS = _PLANNER_OPTIONS | {"atol", "atol_exp2", "tolerance"}
LISTS_OF_SWEEPS = ("after", "before", "legend", "readings")
MACHINE_OPTIONS = {"memory", "search_memory", "search_threads", "threads"}
SUBMIT_OPTIONS = _JOB_OPTIONS | {"name", "owner", "priority", "reuse_plan"}
_CLUSTER_OPTIONS = SUBMIT_OPTIONS | {"idempotency_key"}  # The key travels in a header.
RUN_OPTIONS = _JOB_OPTIONS | MACHINE_OPTIONS
PLAN_OPTIONS = {
    *_PLANNER_OPTIONS,
    *MACHINE_OPTIONS,
    *("core_flops", "cores", "disk", "disk_rate", "network_rate", "nodes", "picture", "real"),
    *("address", "ca_file", "config", "dir", "patience", "token_file"),
}


def check_keywords(function: str, given: Iterable[str], known: set[str]) -> None:
    """Raises the TypeError that Python would, if `function` listed all its options."""
    for name in given:
        if name in known:
            continue
        if known >= RUN_OPTIONS and name in _CLUSTER_OPTIONS:
            hint = "it needs `client=`"
        elif known >= SUBMIT_OPTIONS and name in RUN_OPTIONS:
            hint = "a cluster's operator sets that"
        elif close := difflib.get_close_matches(name, [*known, "optimize", "output"], n=1):
            hint = f"did you mean {close[0]!r}?"
        else:
            hint = f"the options are {', '.join(sorted(known))}"
        raise TypeError(f"{function}() got an unexpected keyword argument {name!r}; {hint}")


def check_job_keywords(function: str, options: dict[str, Any]) -> None:
    """For a function that passes `options` on to `contract`, perhaps much later."""
    known = RUN_OPTIONS if options.get("client") is None else _CLUSTER_OPTIONS
    check_keywords(function, options, known | {"client", "optimize", "progress"})


def may_keep_low_parts(structure: Structure, options: dict[str, Any]) -> bool:
    tolerance = plain_scalar(options.get("tolerance"))
    is_tiny = isinstance(tolerance, float) and 0 < tolerance < LEAST_TOLERANCE_OF_DOUBLES
    is_plain = not (structure.sample_index or options.get("environments"))
    precision = options.get("precision")
    return is_plain and (precision == "wide" or (is_tiny and precision is None))


def engine_options(
    structure: Structure, optimize: Any, options: dict[str, Any], extra_scalars: int = 0
) -> dict[str, Any]:
    """`extra_scalars` tensors follow the user's, who knows nothing of them."""
    options = {name: plain_scalar(value) for name, value in options.items() if value is not None}
    if "readings" in options:
        options["readings"] = _as_json("readings", options["readings"])
    for side in {"before", "after"} & options.keys():
        options[side] = [structure.names.get(label, str(label)) for label in options[side]]
    if isinstance(options.get("atol"), Result):
        atol = options["atol"]
        if atol._are_problems:  # A job has one allowance, which must not exceed any problem's.
            entries = atol._released(with_zeros=True)._entries()
            are_zero = (entries.mantissa == 0) | may_be_zero(entries)
            least = np.lexsort(
                [one.ravel() for one in (abs(entries.mantissa), entries.exp2, are_zero)]
            )[0]
            atol = atol[np.unravel_index(least, atol.shape)]
        options |= {"atol": float(abs(atol.mantissa).max()), "atol_exp2": atol.exp2}
    steps, sliced = given_order(structure, optimize)
    if steps is not None:
        tensors, given = len(structure.inputs), len(structure.given)
        if tensors > given:
            signed, signs = structure.inputs[:given], structure.inputs[given:]
            steps = path_with_signs(ssa_pairs(steps, given, 0), signed, signs)
        options["path"] = ssa_pairs(steps, tensors, extra_scalars)
    if sliced := [*options.pop("sliced_indices", []), *sliced]:
        names = (structure.names.get(label, str(label)) for label in sliced)
        options["sliced_indices"] = list(dict.fromkeys(names))
    return options


def options_json(options: dict[str, Any]) -> bytes:
    return json.dumps({name: _as_json(name, value) for name, value in options.items()}).encode()


def _as_json(name: str, value: Any) -> Any:
    """JSON has no infinity, so the largest power of ten stands for it."""
    value = plain_scalar(value)
    if isinstance(value, float):
        if math.isnan(value):
            raise Refused(f"the option {name} must be a number, not nan")
        return math.copysign(1e308, value) if math.isinf(value) else value
    if isinstance(value, int | str | None):
        return value
    if name not in ("path", "sliced_indices", *LISTS_OF_SWEEPS):
        raise Refused(
            f"the option {name} must be one real number, boolean or string, not {value!r:.60}"
        )
    if not isinstance(value, list | tuple | np.ndarray):
        raise Refused(f"the option {name} must be a list, not {value!r:.60}")
    return [_as_json(name, item) for item in value]


def given_order(structure: Structure, optimize: Any) -> tuple[list[list[int]] | None, Labels]:
    """A linear or an SSA path, unless the planner is to choose; and the indices to slice."""
    sliced: Labels = []
    if hasattr(optimize, "search"):  # One of cotengra's optimizers.
        optimize = optimize.search(structure.given, structure.output, structure.sizes)
    elif callable(optimize):  # One of opt_einsum's.
        optimize = optimize(
            list(map(set, structure.given)), set(structure.output), dict(structure.sizes), None
        )
    elif hasattr(optimize, "contraction_list"):  # What its `contract_path` says of a path.
        optimize = optimize.path
    if getattr(optimize, "form", "given") != "given":  # Its path would keep the job from that form.
        optimize = None
    elif hasattr(optimize, "sliced_indices"):  # Our own Plan.
        sliced = optimize.sliced_indices
        optimize = optimize.ssa_path
    elif is_tree(optimize):
        sliced = _sliced_by_tree(optimize, structure)
        optimize = optimize.get_ssa_path()
    return None if _leaves_the_choice(optimize) else _steps(optimize), sliced


def _leaves_the_choice(optimize: Any) -> bool:
    """numpy's True, "greedy" and ("greedy", largest size) all mean that the planner chooses."""
    match plain_scalar(optimize):
        case None | bool() | str() | [str(), numbers.Real()]:
            return True
    return False


def plain_scalar(value: Any) -> Any:
    """numpy's scalars are not JSON, and neither are fractions."""
    is_scalar = getattr(value, "ndim", None) == 0 and not isinstance(value, Result)
    value = value.item() if is_scalar else value
    is_fraction = isinstance(value, numbers.Real | Decimal) and not isinstance(value, int)
    return float(value) if is_fraction else value


def _sliced_by_tree(tree: Any, structure: Structure) -> Labels:
    if any(info.project is not None for info in tree.sliced_inds.values()):
        raise Refused("the contraction tree projects an index; select that entry in the arrays")
    return labels_from_tree(tree, tree.sliced_inds, structure.given)


def _steps(path: Iterable[Any]) -> list[list[int]]:
    try:
        steps = (step for step in path if not isinstance(step, str))  # numpy's "einsum_path".
        return [[operator.index(operand) for operand in step] for step in steps]
    except TypeError:
        raise Refused(f"`optimize` must be a path, a plan or a tree, not {path!r:.80}") from None


def ssa_pairs(steps: list[list[int]], tensors: int, extra_scalars: int) -> list[list[int]]:
    """From a linear or an SSA path, whose steps may have any number of operands.

    Only an SSA path names a tensor beyond the given ones; a path of one step is the same in both.
    `extra_scalars` more tensors follow the given ones, and are multiplied in last.
    """
    is_ssa = any(operand >= tensors for step in steps for operand in step)
    live = {number: number for number in range(tensors)}  # From the path's SSA ids to ours.
    pairs, fresh = [], itertools.count(tensors + extra_scalars)

    def contract(operands: list[int]) -> int:
        product = operands[0]
        for operand in operands[1:]:
            pairs.append([product, operand])
            product = next(fresh)
        return product

    for number, step in enumerate(steps):
        ids = live if is_ssa else range(len(live))
        if not step or len(set(step)) < len(step) or any(operand not in ids for operand in step):
            raise Refused(
                f"step {number} of the path, {tuple(step)}, names a tensor that does not exist "
                "or is already used"
            )
        if not is_ssa:
            by_position = list(live)
            step = [by_position[operand] for operand in step]
        live[tensors + number] = contract([live.pop(operand) for operand in step])

    if len(live) > 1:
        raise Refused(f"the path leaves {len(live)} tensors, not one")
    contract([*live.values(), *range(tensors, tensors + extra_scalars)] or [0])
    return pairs
