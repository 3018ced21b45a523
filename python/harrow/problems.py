"""Reads a job's result, with its verdicts on the problems that share it, such as a sweep's."""

import math
from collections.abc import Hashable, Iterable
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .earlier_claims import job_has_relative_errors
from .errors import Inexact
from .network import Structure
from .old_pickles import Stored
from .result import Result, Stats, of_problems
from .values.entries import Atol, Entries, Mask, Selection, log2_of, normalised, quiet
from .values.low_parts import LowParts
from .values.numbers import Losses
from .values.rule import LOG2_TOLERANCE, inexact, with_failures
from .values.shared import Shared
from .zeros import are_zeros_of_job, are_zeros_of_samples

_LOG2_FAINT = -900  # A problem whose very error is so far below the largest is out of its range.
_MOST_ERROR_OF_MANY_STEPS = 1e-6  # A smaller one does not show that anything has cancelled.
_ROUNDING = 2.0**-53
CAUSES = ("", "cancellation", "underflow")  # By the engine's verdict.
_REMEDIES = {
    "cancellation": "if it should be zero or tiny, pass an `atol`, and otherwise raise `tolerance`",
    "underflow": "rescale the bonds or spread the weights more evenly over the tensors",
}

Problems = OwnExponents = _Log2Errors = Stored  # Earlier pickles name them.


def checked_result(
    summary: dict[str, Any], numbers: NDArray[Any], structure: Structure | None
) -> Result:
    """From the JSON that the API and the command share, and its file. Raises Inexact."""
    size = math.prod(summary["shape"])
    mantissa = numbers.reshape(-1)[:size].reshape(summary["shape"])
    estimate = _figure(summary["error_estimate"])
    shared = Shared(mantissa, summary["exp2"], estimate, summary["log2_error"])
    low_parts, rounding = None, 0.0
    if of_both := summary.get("low_parts"):
        low = numbers.reshape(-1)[size : 2 * size].reshape(mantissa.shape)
        log2_error = -math.inf if estimate == 0 else _figure(of_both["log2_error"])
        own, rounding = _figure(of_both["error_estimate"]), _ROUNDING
        low_parts = LowParts(mantissa, low, shared.exp2, log2_error, estimate, own)
        if 0 < own < math.inf:  # The mantissa has more.
            log2_error += math.log2(1 + rounding / own)
            shared = Shared(mantissa, shared.exp2, own + rounding, log2_error)
    entries, losses = None, None
    labels = structure.output if structure else None
    if found := summary.get("problems"):
        own_axes = tuple(axis for axis in range(mantissa.ndim) if axis not in found["axes"])
        error = _figure(found["error_of_others"]) + rounding
        shared = replace(shared, own_axes=own_axes, error_of_problems=error)
        if (within := found.get("log2_error_within_atol")) is not None:
            error = min(error, _figure(summary["tolerance"]) + rounding)
            shared = replace(shared, error_of_problems=error, log2_error_within_atol=within)
        if which := found.get("within_atol"):
            doubted = _listed(_sizes(shared), which["listed"], which["largest_unlisted"])
            error = which["error_of_others"] + rounding
            shared = replace(shared, error_of_problems=error, may_be_within_atol=doubted)
        if found["inexact"]:
            entries, losses = _with_verdicts(summary, shared)
        if low_parts:
            low_parts = _by_problem(low_parts, found, shared, entries)
    result = Result._of(shared, entries, bool(found), summary["assurance"], labels)
    atol = with_own_axes(atol_of(summary), shared.own_axes or ())
    result = result._with(stats=Stats(summary["stats"]), _losses=losses, _atol=atol)
    result = result._with(precision=precision_of(summary), _low_parts=low_parts)
    is_claimed = not (summary.get("may_cancel", True) or summary.get("may_underflow", True))
    if is_claimed or job_has_relative_errors(result.assurance, estimate, result.stats):
        result = result._with(_has_relative_errors=True)
    return result if found else unless_inexact(summary, result)


def precision_of(summary: dict[str, Any]) -> str:
    """An earlier release has only doubles."""
    return str(summary.get("precision", "double"))


def atol_of(summary: dict[str, Any]) -> Atol | None:
    if (log2_atol := summary.get("log2_atol")) is None:
        return None
    return as_atol(log2_atol, _figure(summary["tolerance"]))


def as_atol(log2_atol: float, tolerance: float) -> Atol:
    """Arithmetic is in doubles, so it asks for no more than the default tolerance."""
    return Atol(log2_atol, math.log2(max(tolerance, 2**LOG2_TOLERANCE)))


def with_own_axes(atol: Atol | None, own_axes: Iterable[int]) -> Atol | None:
    return atol and replace(atol, own_axes=tuple(own_axes))


def unless_inexact(summary: dict[str, Any], result: Result) -> Result:
    if summary["inexact"]:
        result = result._with(_is_from_alarm=True)
        raise Inexact(result, summary["inexact_cause"], summary["inexact_reason"])
    return result


def reason_of_loss(subject: str, cause: str, error: float) -> str:
    """`error` is relative. The wording follows src/execute/accuracy/wording.cc."""
    if cause == "cancellation" and error < _MOST_ERROR_OF_MANY_STEPS:
        return (
            f"{subject}, and may be off by {error:.1e}, because of rounding, which grows with the "
            "number of steps, and where terms are larger than their sum; raise `tolerance`"
        )
    return f"{subject}, because of {cause}; {_REMEDIES[cause]}"


def which_problems(failed: Mask, axes: list[int]) -> str:
    """`failed` has just those axes."""
    places = np.flatnonzero(failed)
    return (
        f"of the problems along the result's axes {axes}, {places.size} lost digits, "
        f"the first at place {places[:1].sum()}"
    )


@quiet
def with_own_verdicts(
    entries: Entries,
    verdicts: NDArray[Any],
    failed: Mask,
    axes: list[int],
    assurance: str,
    labels: Any,
    remedy: str | None = None,
) -> Result:
    """Problems that each have an exponent. `verdicts` has just their `axes`, and `failed` all."""
    if not failed.any():
        return of_problems(entries, assurance, labels)
    cause = CAUSES[verdicts.max()]
    are_zeros = cause == "cancellation" and are_zeros_of_samples(entries, failed)
    worst = np.exp2(np.max((entries.log2_errors - log2_of(entries.mantissa))[failed]))
    reason = reason_of_loss(which_problems(verdicts > 0, axes), cause, worst)
    if remedy:
        reason = f"{which_problems(verdicts > 0, axes)}; {remedy}"
    log2_error = (entries.log2_errors + entries.exp2)[failed].max()
    losses = Losses(verdicts.size, float(worst), float(log2_error))
    entries = with_failures(entries, failed, cause, reason, are_zeros)
    return of_problems(entries, assurance, labels)._with(_losses=losses)


def sorted_problems(result: Result, select: Selection, labels: tuple[Hashable, ...]) -> Result:
    """The same job's result, with its problems on the first axis, as its alarm then says."""
    entries = result._entries(select)
    sorted_ = of_problems(entries, result.assurance, labels)
    atol = with_own_axes(result._atol, range(1, sorted_.ndim))
    sorted_ = sorted_._with(stats=result.stats, precision=result.precision, _atol=atol)
    if wide := result._low_parts:
        taken = replace(wide.taken(select), error_estimate=wide.error_estimate)
        sorted_ = sorted_._with(_low_parts=taken)
    if not (entries.doubts and result._losses):
        return sorted_
    failure = entries.doubts.failure
    failed = np.asarray(inexact(entries).reshape(len(sorted_), -1).any(1))
    reason = reason_of_loss(which_problems(failed, [0]), failure.cause, result._losses.error)
    doubts = replace(entries.doubts, failure=replace(failure, reason=reason))
    return sorted_._with(_own=replace(entries, doubts=doubts))


def _figure(number: float | None) -> float:
    """JSON has no infinity."""
    return math.inf if number is None else float(number)


def _by_problem(
    wide: LowParts, found: dict[str, Any], shared: Shared, entries: Entries | None
) -> LowParts:
    """Each problem that has passed has an error of its own size."""
    which = found.get("within_atol")
    relative = min(_figure((which or found)["error_of_others"]), shared.error_of_problems)
    of_both = replace(shared, error_of_problems=relative)
    errors = np.minimum(of_both.log2_noise_by_problem + wide.exp2, wide.log2_error)
    if entries:
        errors = np.where(inexact(entries), wide.log2_error, errors)
    if shared.log2_error_within_atol > -math.inf and not which:
        relative = 0.0  # That error is a zero's, and not the others'.
    return replace(wide, log2_error=errors, relative_error=relative)


def _sizes(shared: Shared) -> NDArray[Any]:
    """Of each problem's largest entry in the mantissa."""
    return np.asarray(np.abs(shared.mantissa).max(shared.own_axes, keepdims=True))


def _listed(sizes: NDArray[Any], listed: list[int], largest_unlisted: float | None) -> Mask:
    """The problems that may be on a job's list. If it was cut short, only the larger of the later
    ones are known not to be."""
    found = np.zeros(sizes.shape, bool)
    found.flat[listed] = True
    if largest_unlisted is not None:
        found.flat[listed[-1] + 1 :] = sizes.flat[listed[-1] + 1 :] <= largest_unlisted
    return found


def _with_verdicts(summary: dict[str, Any], shared: Shared) -> tuple[Entries, Losses]:
    found, mantissa = summary["problems"], shared.mantissa
    sizes, listed = _sizes(shared), found["listed"]
    limit = _figure(found.get("largest_unlisted")) if found["inexact"] > len(listed) else None
    failed = _listed(sizes, listed, limit)

    log2_error = _figure(found["log2_error_of_inexact"])
    are_faint = log2_error - shared.exp2 < _LOG2_FAINT
    cause = "underflow" if are_faint else summary["inexact_cause"]  # Format 7 blamed cancellation.
    noise = np.where(failed, shared.log2_noise, shared.log2_noise_by_problem)
    entries = with_failures(
        normalised(mantissa, shared.exp2, noise),
        np.broadcast_to(failed, mantissa.shape),
        cause,
        summary["inexact_reason"],
        are_zeros=not are_faint and are_zeros_of_job(summary, sizes, failed),
    )
    error = _figure(found["error_of_inexact"])
    return entries, Losses(failed.size, error, log2_error, cause == "underflow")
