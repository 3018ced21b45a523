"""The arithmetic of results. It never overflows, and keeps a bound on each entry's error.

If each operand is within its error of the truth, so is what these functions return. An operation
only says how much it enlarges each operand's error: `_outcome` adds those up with the rounding.
"""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy as np

from .doubles import shifted
from .entries import EXP2_LIMIT, Doubts, Entries, Failure, log2_of, normalised, quiet
from .rule import allowed, allowed_after, as_root, inexact, is_of_atol, with_poles

# Relative. It covers one operation on complex doubles, a division included.
_LOG2_ROUNDING = math.log2(8 * 2.0**-53)

Source = tuple[Entries, Any]  # An operand, and log2 of the factor by which its error grows.


@quiet
def exact(value: object) -> Entries | None:
    """From a plain number or array; None from anything else."""
    array = np.asarray(value)
    if array.dtype.kind in "biufc":
        wide = normalised(array.astype(np.result_type(array.dtype, float)), 0, -math.inf)
        doubles = wide.mantissa.astype(complex if array.dtype.kind == "c" else float)
        are_rounded = wide.exp2 > 53 if array.dtype.kind in "iu" else doubles != wide.mantissa
        return Entries(doubles, wide.exp2, np.where(are_rounded, _LOG2_ROUNDING, -math.inf))
    if isinstance(value, int | Fraction) or (isinstance(value, Decimal) and value.is_finite()):
        ratio = Fraction(value)
        bits = ratio.numerator.bit_length() - ratio.denominator.bit_length()
        ratio /= Fraction(2) ** bits
        near = float(ratio)
        return normalised(np.array(near), bits, -math.inf if near == ratio else _LOG2_ROUNDING)
    return None


def stack(parts: Sequence[Entries]) -> Entries:
    """Along a new first axis. Each part is a batch of its own, so none excuses another's zeros."""
    mantissa, doubts = np.stack([one.mantissa for one in parts]), None
    if failure := _failure(parts):
        errors = np.stack([_doubts(one) for one in parts])
        terms = np.stack([_terms(one) for one in parts])
        allowances = np.stack(list(map(allowed, parts))) if _has_allowances(parts) else None
        doubts = Doubts(errors, terms, np.zeros(mantissa.shape, bool), failure, allowances)
    exp2 = np.stack([one.exp2 for one in parts])
    return Entries(mantissa, exp2, np.stack([one.log2_errors for one in parts]), doubts)


def part(a: Entries, take: Callable[[Any], Any]) -> Entries:
    """For what rounds nothing and enlarges no error, such as the real part."""
    return normalised(take(a.mantissa), a.exp2, a.log2_errors, a.doubts)


@quiet
def magnitude(a: Entries) -> Entries:
    return _outcome(np.abs(a.mantissa), a.exp2, [(a, 0)], lambda: _terms(a))


@quiet
def add(a: Entries, b: Entries) -> Entries:
    exp2 = _exp2_of_sum(np.maximum(_exp2_of_term(a), _exp2_of_term(b)))
    sources = [(a, a.exp2 - exp2), (b, b.exp2 - exp2)]
    sums = _over(a, exp2) + _over(b, exp2)
    return _outcome(sums, exp2, sources, lambda: np.logaddexp2(_terms(a), _terms(b)), np.logaddexp2)


def subtract(a: Entries, b: Entries) -> Entries:
    return add(a, replace(b, mantissa=-b.mantissa))


@quiet
def total(a: Entries, axis: int | tuple[int, ...] | None) -> Entries:
    """The sum along `axis`."""
    exp2 = _exp2_of_sum(_exp2_of_term(a).max(axis, keepdims=True, initial=-EXP2_LIMIT))
    terms = _over(a, exp2)
    sums, roundings = _sum_in_pairs(terms, axis)
    rounding = log2_of(roundings * np.abs(terms).sum(axis)) + _LOG2_ROUNDING

    def added(log2_errors: Any) -> Any:
        return np.logaddexp2.reduce(log2_errors + (a.exp2 - exp2), axis)

    if doubts := a.doubts:
        doubts = Doubts(
            added(doubts.log2_errors),
            np.asarray(np.logaddexp2.reduce(doubts.log2_terms, axis)),
            np.asarray(doubts.are_zeros.all(axis)),
            replace(doubts.failure, is_inherited=True),
            np.asarray(np.logaddexp2.reduce(allowed(a), axis)) if _has_allowances([a]) else None,
        )
    errors = np.logaddexp2(added(a.log2_errors), rounding)
    return normalised(sums, exp2.reshape(sums.shape), errors, doubts)


@quiet
def multiply(a: Entries, b: Entries) -> Entries:
    def gain(other: Entries) -> Any:  # Each factor gets half of the product of the errors.
        return np.logaddexp2(log2_of(other.mantissa), other.log2_errors - 1)

    sources = [(a, gain(b)), (b, gain(a))]
    product = a.mantissa * b.mantissa
    return _outcome(product, a.exp2 + b.exp2, sources, lambda: _terms(a) + _terms(b))


@quiet
def divide(a: Entries, b: Entries) -> Entries:
    """Where the divisor may be zero the error is infinite, which nobody has accepted."""
    if not b.mantissa.all():
        raise ZeroDivisionError("the divisor is zero")
    quotient, least = a.mantissa / b.mantissa, _log2_of_least(b)
    sources = [(a, -least), (b, log2_of(quotient) - least)]
    outcome = _outcome(quotient, a.exp2 - b.exp2, sources, lambda: _terms(a) - b.log2_sizes())
    return with_poles(outcome, (least == -math.inf) & (outcome.log2_errors == math.inf))


def power(a: Entries, exponent: Fraction) -> Entries:
    """Unless `exponent` is whole, no real part may be negative, and imaginary ones are errors."""
    whole, fraction = divmod(abs(exponent), 1)
    if fraction:
        a = _without_imaginary_part(a)
    one = normalised(np.ones_like(a.mantissa), 0, -math.inf)
    product = a if whole else one
    for bit in f"{whole:b}"[1:]:  # By squaring, since the mantissa's own power could underflow.
        product = multiply(product, product)
        if bit == "1":
            product = multiply(product, a)
    if fraction:
        product = multiply(product, _root(a, fraction))
    return divide(one, product) if exponent < 0 else product


@quiet
def signs_of_difference(a: Entries, b: Entries) -> Any:
    """Of each entry's real and imaginary part. Equal infinities have no difference."""
    exp2 = _exp2_of_sum(np.maximum(_exp2_of_term(a), _exp2_of_term(b)))
    left, right = _over(a, exp2), _over(b, exp2)
    real = np.where(left.real == right.real, 0, np.sign(left.real - right.real))
    imag = np.where(left.imag == right.imag, 0, np.sign(left.imag - right.imag))
    return np.asarray(real + 1j * imag)


def _sum_in_pairs(terms: Any, axis: int | tuple[int, ...] | None) -> tuple[Any, int]:
    """With how often a term is rounded at most: log2 n times, where numpy promises only n."""
    summed = np.atleast_1d(np.arange(terms.ndim) if axis is None else axis).astype(int)
    if terms.size <= 1:
        return np.asarray(terms.sum(axis)), 0
    rows = np.moveaxis(terms, summed.tolist(), range(summed.size))
    rows, roundings = rows.reshape(-1, *rows.shape[summed.size :]), 0
    while half := len(rows) // 2:
        rows = np.concatenate([rows[:half] + rows[half : 2 * half], rows[2 * half :]])
        roundings += 1
    return np.asarray(rows[0]), roundings


def _outcome(
    mantissa: Any,
    exp2: Any,
    sources: list[Source],
    terms: Callable[[], Any],
    join: Any = np.maximum,
) -> Entries:
    """`terms` gives `Doubts.log2_terms`, which only entries with doubts need.

    `join` gives the allowance from those of two operands.
    """
    errors = _grown([(one.log2_errors, gain) for one, gain in sources])
    errors = np.logaddexp2(errors, log2_of(mantissa) + _LOG2_ROUNDING)
    operands, doubts = [one for one, _ in sources], None
    if failure := _failure(operands):
        allowance = None
        if _has_allowances(operands):
            each = (allowed_after(one, gain + exp2 - one.exp2) for one, gain in sources)
            allowance = np.asarray(functools.reduce(join, each))
        doubts = Doubts(
            _grown([(_doubts(one), gain) for one, gain in sources]),
            np.asarray(np.fmax(terms(), -math.inf)),
            _zeros_among(operands, np.shape(mantissa)),
            failure,
            allowance,
        )
    return normalised(mantissa, exp2, errors, doubts)


def _grown(errors_and_gains: list[tuple[Any, Any]]) -> Any:
    """An unlimited error times an exact zero is zero, as is no error times an unlimited gain."""
    parts = (np.fmax(errors + gain, -math.inf) for errors, gain in errors_and_gains)
    return functools.reduce(np.logaddexp2, parts)


def _failure(operands: Sequence[Entries]) -> Failure | None:
    """The one with the strictest tolerance, and the reason of a failed problem if there is one."""
    failures = [one.doubts.failure for one in operands if one.doubts]
    if not failures:
        return None
    first = min(failures, key=lambda one: (is_of_atol(one), one.log2_tolerance))
    strictest = min(one.log2_tolerance for one in failures)
    return replace(first, log2_tolerance=strictest, is_inherited=True)


def _has_allowances(operands: Sequence[Entries]) -> bool:
    return any(one.doubts and one.doubts.log2_allowed is not None for one in operands)


def _zeros_among(operands: list[Entries], shape: tuple[int, ...]) -> Any:
    """A batch that is broadcast becomes several, and none of those may excuse another's zeros."""
    zeros, spoilt = np.zeros(shape, bool), np.zeros(shape, bool)
    for one in operands:
        if one.doubts:
            own = one.doubts.are_zeros & (one.mantissa.size == zeros.size)
            zeros |= own
            spoilt |= inexact(one) & ~own
    return np.asarray(zeros & ~spoilt)


def _doubts(a: Entries) -> Any:
    return a.doubts.log2_errors if a.doubts else np.full(a.mantissa.shape, -math.inf)


def _terms(a: Entries) -> Any:
    return a.doubts.log2_terms if a.doubts else a.log2_sizes()


def _exp2_of_term(a: Entries) -> Any:
    """A zero must not push another term out of range."""
    return np.where(a.mantissa == 0, -EXP2_LIMIT, a.exp2)


def _exp2_of_sum(highest: Any) -> Any:
    return np.where(highest == -EXP2_LIMIT, 0, highest)


def _over(a: Entries, exp2: Any) -> Any:
    """As a term of a sum. What underflows is far below the rounding of the largest term."""
    bits = a.exp2 - exp2
    return shifted(np.broadcast_to(a.mantissa, bits.shape), bits)


def _log2_of_least(a: Entries) -> Any:
    """Of the least size that each true entry may have."""
    return np.log2(np.maximum(np.abs(a.mantissa) - np.exp2(a.log2_errors), 0))


@quiet
def _without_imaginary_part(a: Entries) -> Entries:
    errors = np.logaddexp2(a.log2_errors, log2_of(2 * a.mantissa.imag))
    if doubts := a.doubts:  # They keep their share of the error.
        grown = np.fmax(doubts.log2_errors + (errors - a.log2_errors), doubts.log2_errors)
        doubts = replace(doubts, log2_errors=grown)
    return normalised(a.mantissa.real, a.exp2, errors, doubts)


@quiet
def _root(a: Entries, exponent: Fraction) -> Entries:
    """For 0 < exponent < 1. The slope bounds the error, except near 0, where concavity does."""
    distinct, places = np.unique(a.exp2, return_inverse=True)
    places = places.reshape(a.exp2.shape)
    products = [exponent * one for one in distinct.tolist()]
    exp2 = np.array([one // 1 for one in products], np.int64)[places]
    rest = np.array([one % 1 for one in products], float)[places]
    degree = float(exponent)
    steepest_slope = np.log2(degree) + (degree - 1) * _log2_of_least(a)
    gain = np.fmin(steepest_slope, (degree - 1) * a.log2_errors) + rest
    gain = np.where(a.log2_errors == math.inf, 0, gain)
    root = np.exp2(rest) * a.mantissa**degree
    return as_root(_outcome(root, exp2, [(a, gain)], lambda: degree * _terms(a)), a, degree)
