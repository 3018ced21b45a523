"""The one rule that says which numbers may leave a result.

A job judges each of its problems. The error of one that passed has been accepted: arithmetic shows
what becomes of it in `error_estimate`. The error of one that failed is a *doubt*, which arithmetic
carries along. An entry is *inexact* if its doubt exceeds both the tolerance and the rest of its
error. No inexact entry leaves by itself. An error without limit is one that nobody has accepted, so
it is a doubt too: that of a quotient or a logarithm whose divisor or argument may be zero.

A batch's zeros, such as forbidden amplitudes, are inexact too. They leave only along with their
batch, and only while they are within the tolerance of its largest sound entry.
"""

import math
from dataclasses import replace

import numpy as np

from .entries import Doubts, Entries, Failure, Mask, log2_of, may_be_zero, quiet

LOG2_TOLERANCE = math.log2(1e-10)  # The default one.
_LOG2_SLACK = 2.0**-10  # So that roundings take no batch past the error that it passed with.
_POLE = Failure(
    "cancellation",
    "a divisor or a logarithm's argument is within its error of zero, so the outcome may have any "
    "value; index the other entries first, or calculate with `.value` to count it as exact",
    LOG2_TOLERANCE,
)


@quiet
def inexact(a: Entries) -> Mask:
    if not (doubts := a.doubts):
        return np.zeros(a.mantissa.shape, bool)
    is_small = doubts.log2_errors <= log2_of(a.mantissa) + doubts.failure.log2_tolerance
    is_minor = (doubts.log2_errors < a.log2_errors - 1) | (doubts.log2_errors == -math.inf)
    return np.asarray(~(is_small | is_minor))


@quiet
def withheld(a: Entries) -> Mask:
    """Which entries keep the whole array from leaving."""
    bad = inexact(a)
    if not (doubts := a.doubts):
        return bad
    scale = doubts.log2_terms.max(initial=-math.inf, where=~bad)
    is_negligible = doubts.log2_errors + a.exp2 <= scale + doubts.failure.log2_tolerance
    may_pass = np.all(doubts.are_zeros & may_be_zero(a) & is_negligible, where=bad)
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
    return replace(a, doubts=replace(doubts, log2_errors=errors))


@quiet
def with_failures(a: Entries, failed: Mask, cause: str, reason: str, are_zeros: bool) -> Entries:
    """A job's entries, of which just those that `failed` are inexact.

    A result does not tell its job's tolerance. So the default one stands for it, but no more than
    the failed problems missed, and for zeros no less than their batch passed with.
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
