"""Carries the errors of results through a contraction that has them as tensors.

With each tensor replaced by its entries' sizes plus s times their errors, the network is a
polynomial p(s) with no negative coefficient. The errors change the value by at most p(1) - p(0),
and for s >= 1 that is below p(s) / s. So one more job bounds it. In that job nothing cancels, so
the bound is loose for a large network with signs, which then raises Inexact.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import Inexact, Refused
from .network import Network, as_doubles
from .options import DEFAULT_TOLERANCE, engine_options
from .result import Result, Stats, as_one_result, weakest_assurance
from .samples import problem_indices
from .values.entries import Entries, log2_of, quiet
from .values.rule import with_failures
from .zeros import are_zeros_of_samples

Job = Callable[[Network, dict[str, Any]], Result]  # Contracts a network, with those options.

_LARGEST_FACTOR_EXP2, _MOST_FACTORS = 1000, 10_000
_TOLERANCE_OF_BOUND = 1e-3
_ADVICE = (
    "because of the errors of the results among its tensors; raise `tolerance`, pass an `atol`, "
    "or give their `.value` to count them as exact"
)


class InheritedErrors:
    """Give `read` to `as_network`. If that has `found` any result, let this `contract` it."""

    def __init__(self) -> None:
        self.found: dict[int, Result] = {}  # By the number of their tensor.

    def read(self, values: Any, number: int) -> NDArray[Any]:
        result = (
            None if type(values) is np.ndarray and values.dtype != object else as_one_result(values)
        )
        if result is None or not result.error_estimate:
            return as_doubles(values, f"tensor {number}")
        if math.isinf(result._log2_error):
            raise Refused(f"tensor {number} is a Result whose error has no limit")
        self.found[number] = result
        return result.mantissa

    def contract(self, network: Network, options: dict[str, Any], job: Job) -> Result:
        kinds = [name for name in ("readings", "eigenvalues") if options.get(name) is not None]
        if kind := "environments" if options.get("environments") else next(iter(kinds), None):
            raise Refused(
                f"tensor {min(self.found)} is a Result, whose error {kind} cannot carry; "
                "give its `.value` to count it as exact"
            )
        network = replace(network, factors=[*network.factors, *self._powers_of_two()])
        try:
            value, alarm = job(network, options), None
        except Inexact as own:
            value, alarm = own.result, own
        log2_bounds, stats = self._bounds(network, options, job)

        entries = value._entries()
        with np.errstate(invalid="ignore"):
            errors = np.asarray(np.logaddexp2(entries.log2_errors, log2_bounds - entries.exp2))
        entries = Entries(entries.mantissa, entries.exp2, errors)
        failed = _miss_their_tolerance(entries, network, options, value._are_problems)
        cause, reason = "cancellation", f"the result may have lost digits, {_ADVICE}"
        if (lost := value._inexact()) is not None:
            failed, theirs = failed | lost, value._alarm()
            cause, reason = theirs.cause, theirs.reason
        if value._are_problems:
            are_zeros = cause == "cancellation" and are_zeros_of_samples(entries, failed)
            entries = with_failures(entries, failed, cause, reason, are_zeros)

        assurance = weakest_assurance(one.assurance for one in (value, *self.found.values()))
        result = Result._of(None, entries, value._are_problems, assurance, value.labels)
        result = result._with(stats=Stats.total([value.stats, stats]), precision=value.precision)
        result = result._with(_atol=value._atol)
        if alarm:
            raise Inexact(result._accepted(), alarm.cause, alarm.reason)
        if failed.any() and not value._are_problems:
            raise Inexact(result, cause, reason)
        return result

    def _powers_of_two(self) -> list[float]:
        """Their product is what the mantissas lack."""
        exp2 = sum(one.exp2 for one in self.found.values())
        count, rest = divmod(abs(exp2), _LARGEST_FACTOR_EXP2)
        if count > _MOST_FACTORS:
            raise Refused(f"the results among the tensors have a scale of 2^{exp2}; divide it out")
        powers = [_LARGEST_FACTOR_EXP2] * count + [rest]
        return [2.0 ** math.copysign(power, exp2) for power in powers if power]

    def _bounds(self, network: Network, options: dict[str, Any], job: Job) -> tuple[Any, Stats]:
        """log2 of p(s) / s for each entry. This s makes the errors as large as the entries."""
        log2_s = max(0, -math.log2(sum(one.error_estimate for one in self.found.values())))
        sizes = [np.abs(np.asarray(one, np.result_type(one, float))) for one in network.arrays]
        for number, result in self.found.items():
            own = result._entries()
            with np.errstate(over="ignore", under="ignore"):
                errors = np.exp2(own.log2_errors + (own.exp2 - result.exp2) + log2_s)
            errors = np.where(own.log2_errors > -math.inf, np.maximum(errors, math.ulp(0)), 0)
            sizes[number] = np.asarray(sizes[number] + errors)
        loose = {"tolerance": _TOLERANCE_OF_BOUND, "atol": None, "atol_exp2": None, "verify": None}
        loose["precision"] = None
        try:
            bound = job(replace(network, arrays=sizes), options | loose)
        except Inexact as alarm:
            bound = alarm.result
        most = bound._entries()
        with np.errstate(divide="ignore", invalid="ignore"):
            log2_most = np.logaddexp2(log2_of(most.mantissa), most.log2_errors) + most.exp2
        return log2_most - log2_s, bound.stats


@quiet
def _miss_their_tolerance(
    entries: Entries, network: Network, options: dict[str, Any], are_problems: bool
) -> Any:
    """As in the engine, an error counts beside the largest entry of its own problem."""
    names = ("tolerance", "atol", "atol_exp2")
    goal = engine_options(network.structure, None, {name: options.get(name) for name in names})
    problems = problem_indices(network.structure) if are_problems else ()
    own_axes = tuple(n for n, one in enumerate(network.structure.output) if one not in problems)
    sizes = entries.log2_sizes().max(own_axes, keepdims=True, initial=-math.inf)
    allowed = np.fmax(
        sizes + np.log2(float(goal.get("tolerance", DEFAULT_TOLERANCE))),
        np.log2(float(goal.get("atol", 0))) + goal.get("atol_exp2", 0),
    )
    errors = (entries.log2_errors + entries.exp2).max(own_axes, keepdims=True, initial=-math.inf)
    return np.broadcast_to(errors > allowed, entries.mantissa.shape)
