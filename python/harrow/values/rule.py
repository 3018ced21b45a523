"""The one rule that says which numbers may leave a result.

A job judges each of its problems. The error of one that met its tolerance has been accepted:
arithmetic shows what becomes of it in `error_estimate`. Any other error is a *doubt*, which
arithmetic carries along. An entry is *inexact* if its doubt exceeds the tolerance, the rest of its
error, and what an `atol` allows. No inexact entry leaves by itself. An error without limit is a
doubt too: that of a quotient or a logarithm whose divisor or argument may be zero.

An `atol` is absolute. A factor enlarges a doubt but never its allowance, and each term of a sum
brings its own. A small factor shrinks both: see `allowed_after`. Only a quotient by a result and a
root have another unit: see `as_ratio` and `as_root`.

A batch's zeros, such as forbidden amplitudes, are inexact too. They leave only along with their
batch, and only while they are within the tolerance of its largest sound entry.
"""

import math
from dataclasses import replace

import numpy as np

from .entries import Atol, Doubts, Entries, Failure, Logs, Mask, log2_of, may_be_zero, quiet

LOG2_TOLERANCE = math.log2(1e-10)  # The default one.
_LOG2_SLACK = 2.0**-10  # So that roundings take no batch past the error that it passed with.
_POLE = Failure(
    "cancellation",
    "a divisor or a logarithm's argument is within its error of zero, so the outcome may have any "
    "value; index the other entries first, or calculate with `.value` to count it as exact",
    LOG2_TOLERANCE,
)
BEYOND_ATOL = (
    "an `atol` has accepted an error that this arithmetic enlarges beyond it; mask the entries "
    "that should be zero, normalise by dividing by a result and not by a float, or calculate with "
    "`.value` to count it as exact"
)


@quiet
def inexact(a: Entries) -> Mask:
    if not (doubts := a.doubts):
        return np.zeros(a.mantissa.shape, bool)
    is_small = doubts.log2_errors <= log2_of(a.mantissa) + doubts.failure.log2_tolerance
    is_minor = (doubts.log2_errors < a.log2_errors - 1) | (doubts.log2_errors == -math.inf)
    if doubts.log2_allowed is not None:
        is_small |= doubts.log2_errors + a.exp2 <= doubts.log2_allowed
    return np.asarray(~(is_small | is_minor))


@quiet
def withheld(a: Entries) -> Mask:
    """Which entries keep the whole array from leaving."""
    bad = inexact(a)
    if not (doubts := a.doubts):
        return bad
    scale = doubts.log2_terms.max(initial=-math.inf, where=~bad)
    is_negligible = doubts.log2_errors + a.exp2 <= scale + doubts.failure.log2_tolerance
    are_zeros = doubts.are_zeros & (may_be_zero(a) | (allowed(a) > -math.inf))
    may_pass = np.all(are_zeros & is_negligible, where=bad)
    return np.zeros_like(bad) if may_pass else bad


@quiet
def undecided(difference: Entries) -> Mask:
    """Where a comparison would depend on digits that were lost."""
    has_sign = log2_of(difference.mantissa) > difference.log2_errors
    return np.asarray(inexact(difference) & ~has_sign)


@quiet
def reaches_zero(a: Entries) -> Mask:
    """Which entries are within their errors of zero. Exact zeros are not among them."""
    return np.asarray((log2_of(a.mantissa) <= a.log2_errors) & (a.log2_errors > -math.inf))


def with_poles(a: Entries, poles: Mask) -> Entries:
    """With a doubt that has no limit at the `poles`."""
    if not poles.any():
        return a
    doubts = a.doubts
    if not (doubts and (doubts.log2_errors > -math.inf).any()):
        none = np.full(a.mantissa.shape, -math.inf)
        doubts = Doubts(none, a.log2_sizes(), np.zeros(none.shape, bool), _POLE)
    errors = np.where(poles, math.inf, doubts.log2_errors)
    failure = _POLE if is_of_atol(doubts.failure) else doubts.failure
    return replace(a, doubts=replace(doubts, log2_errors=errors, failure=failure))


def is_of_atol(failure: Failure) -> bool:
    return failure.reason == BEYOND_ATOL


def allowed(a: Entries) -> Logs:
    """log2 of the absolute doubt that each entry may have."""
    if a.doubts and a.doubts.log2_allowed is not None:
        return a.doubts.log2_allowed
    return np.broadcast_to(-math.inf, a.mantissa.shape)


@quiet
def allowed_after(a: Entries, log2_factor: Logs) -> Logs:
    """Of a multiple. After `z / 1e30`, an `atol` of 1e18 would otherwise excuse any later weight.

    It does not shrink below the tolerance, which an ordinary number may have as an absolute error.
    """
    before = allowed(a)
    least = np.minimum(before, a.doubts.failure.log2_tolerance if a.doubts else -math.inf)
    return np.asarray(np.maximum(before + np.fmin(log2_factor, 0), least))


@quiet
def as_root(root: Entries, a: Entries, degree: float) -> Entries:
    """For `a**degree`. A root lifts the noise of a zero towards the other values, at any scale.

    So there the allowance becomes the tolerance's share of the root of the norm, of which it was
    that share before. A small one stays, as for the square root of a variance that is zero.
    """
    if not (doubts := root.doubts) or (before := doubts.log2_allowed) is None:
        return root
    tolerance = doubts.failure.log2_tolerance
    most = np.maximum(tolerance + degree * (allowed(a) - tolerance), tolerance / 2)
    after = np.where(reaches_zero(a), np.minimum(before, most), before)
    return replace(root, doubts=replace(doubts, log2_allowed=after))


@quiet
def with_atol(a: Entries, atol: Atol, log2_scales: Logs) -> Entries:
    """A job's entries, with a doubt and its allowance for those that have passed only by `atol`.

    The tolerance is relative to the `log2_scales`: for each entry, the largest of its problem.
    """
    most = atol.log2_atol + _LOG2_SLACK
    needy = a.log2_errors + a.exp2 > log2_scales + atol.log2_tolerance
    needy &= a.log2_errors + a.exp2 <= most
    if a.doubts:
        needy &= a.doubts.log2_errors == -math.inf
    if not needy.any():
        return a
    old = a.doubts or Doubts(
        np.full(a.mantissa.shape, -math.inf),
        a.log2_sizes(),
        np.zeros(a.mantissa.shape, bool),
        Failure("cancellation", BEYOND_ATOL, atol.log2_tolerance),
    )
    doubts = replace(
        old,
        log2_errors=np.where(needy, a.log2_errors, old.log2_errors),
        are_zeros=np.asarray(old.are_zeros | needy),
        log2_allowed=np.where(needy, most, -math.inf),
    )
    return replace(a, doubts=doubts)


@quiet
def as_ratio(quotient: Entries) -> Entries:
    """For a quotient by a result, such as `z / norm` after `atol=1e-12 * norm`.

    The `atol` had the unit of `z`. A ratio has none, so the tolerance serves as its absolute error.
    """
    if not (doubts := quotient.doubts) or (before := doubts.log2_allowed) is None:
        return quotient
    after = np.where(before > -math.inf, np.maximum(before, doubts.failure.log2_tolerance), before)
    return replace(quotient, doubts=replace(doubts, log2_allowed=after))


@quiet
def with_failures(a: Entries, failed: Mask, cause: str, reason: str, are_zeros: bool) -> Entries:
    """A job's entries, of which just those that `failed` are inexact.

    The default tolerance stands for the job's, but no more than the failed problems missed, and
    for zeros no less than their batch passed with.
    """
    if not failed.any():
        return a
    sizes, tolerance = a.log2_sizes(), LOG2_TOLERANCE
    # An entry that failed is never exact, whatever its estimate says.
    errors = np.where(failed & (a.log2_errors == -math.inf), math.inf, a.log2_errors)
    if are_zeros:
        passed_with = (errors + a.exp2)[failed].max() - sizes.max()
        tolerance = max(tolerance, passed_with + _LOG2_SLACK)
    tolerance = min(tolerance, np.min((errors - log2_of(a.mantissa))[failed]) - 1)
    failure = Failure(cause, reason, float(tolerance))
    doubts = Doubts(np.where(failed, errors, -math.inf), sizes, failed & are_zeros, failure)
    return replace(a, log2_errors=errors, doubts=doubts)
