"""Arithmetic in which each entry has its own exponent and its own error.

So what becomes of one problem never depends on the size of another. `scaled` does the same for a
single tensor, with one exponent and one error.
"""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Any, ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import scaled
from .scaled import ROUNDING, shifted

_EXP2_LIMIT = 2**52  # Doubles hold all exponents below it.
_Arguments = ParamSpec("_Arguments")
_Outcome = TypeVar("_Outcome")


@dataclass(frozen=True)
class Entries:
    """Each true entry over `2**exp2` is within `2**log2_errors` of the mantissa.

    The arrays have one shape. A mantissa is near 1, or it is 0 and so is its exponent.
    """

    mantissa: NDArray[Any]
    exp2: NDArray[np.int64]
    log2_errors: NDArray[np.float64]


def _quiet(function: Callable[_Arguments, _Outcome]) -> Callable[_Arguments, _Outcome]:
    """Logarithms of zero, and infinite errors, are ordinary here."""

    @functools.wraps(function)
    def quiet(*arguments: _Arguments.args, **options: _Arguments.kwargs) -> _Outcome:
        with np.errstate(all="ignore"):
            return function(*arguments, **options)

    return quiet


def normalised(mantissa: Any, exp2: Any, log2_errors: Any) -> Entries:
    """The exponents and errors are broadcast to the mantissa's shape."""
    bits = np.frexp(np.maximum(np.abs(mantissa.real), np.abs(mantissa.imag)))[1]
    own = np.where(mantissa == 0, 0, exp2 + np.asarray(bits, np.int64))
    if scaled.largest(own) >= _EXP2_LIMIT:
        raise OverflowError("a problem's exponent is beyond 2^52; calculate with its `log()`")
    log2_errors = np.fmin(log2_errors + (exp2 - own), math.inf)  # NaN is infinity times zero.
    return Entries(shifted(mantissa, -bits), own, np.asarray(log2_errors))


@_quiet
def exact(value: object) -> Entries | None:
    """From a plain number or array; None from anything else."""
    array = np.asarray(value)
    if array.dtype.kind not in "biufc":
        one = scaled.exact(value)
        return None if one is None else normalised(one.mantissa, one.exp2, np.log2(one.error))
    wide = normalised(array.astype(np.result_type(array.dtype, float)), 0, -math.inf)
    doubles = wide.mantissa.astype(complex if array.dtype.kind == "c" else float)
    are_rounded = wide.exp2 > 53 if array.dtype.kind in "iu" else doubles != wide.mantissa
    return Entries(doubles, wide.exp2, np.where(are_rounded, math.log2(ROUNDING), -math.inf))


def stack(parts: Sequence[Entries]) -> Entries:
    """Along a new first axis."""
    return Entries(
        np.stack([one.mantissa for one in parts]),
        np.stack([one.exp2 for one in parts]),
        np.stack([one.log2_errors for one in parts]),
    )


def _log2(values: Any) -> Any:
    return np.log2(np.abs(values))


def _rounded(mantissa: Any, exp2: Any, *log2_errors: Any) -> Entries:
    rounding = _log2(mantissa) + math.log2(ROUNDING)
    return normalised(mantissa, exp2, functools.reduce(np.logaddexp2, log2_errors, rounding))


def part(a: Entries, take: Callable[[Any], Any]) -> Entries:
    """For what rounds nothing and enlarges no error, such as the real part."""
    return normalised(take(a.mantissa), a.exp2, a.log2_errors)


@_quiet
def magnitude(a: Entries) -> Entries:
    return _rounded(np.abs(a.mantissa), a.exp2, a.log2_errors)


@_quiet
def are_real(a: Entries, slack: float) -> bool:
    """Whether each imaginary part is within its entry's error, or `slack` of that entry."""
    noise = np.maximum(a.log2_errors, _log2(slack * a.mantissa))
    return not np.any(_log2(a.mantissa.imag) > noise)


@_quiet
def may_be_zero(a: Entries) -> NDArray[np.bool_]:
    """Which entries are no more than a few times their errors. Exact zeros are not among them."""
    return np.asarray(_log2(a.mantissa) < a.log2_errors + 2)


def _exp2_of_terms(a: Entries) -> NDArray[np.int64]:
    """A zero must not push another term out of range."""
    return np.where(a.mantissa == 0, -_EXP2_LIMIT, a.exp2)


def _exp2_of_sum(highest: Any) -> NDArray[np.int64]:
    return np.where(highest == -_EXP2_LIMIT, 0, highest)


def _over(a: Entries, exp2: NDArray[np.int64]) -> Entries:
    """As a term of a sum. What underflows is far below the rounding of the largest term."""
    bits = a.exp2 - exp2
    return Entries(
        shifted(np.broadcast_to(a.mantissa, bits.shape), bits), exp2, a.log2_errors + bits
    )


def _aligned(a: Entries, b: Entries) -> tuple[Entries, Entries]:
    exp2 = _exp2_of_sum(np.maximum(_exp2_of_terms(a), _exp2_of_terms(b)))
    return _over(a, exp2), _over(b, exp2)


@_quiet
def add(a: Entries, b: Entries) -> Entries:
    a, b = _aligned(a, b)
    return _rounded(a.mantissa + b.mantissa, a.exp2, a.log2_errors, b.log2_errors)


def subtract(a: Entries, b: Entries) -> Entries:
    return add(a, Entries(-b.mantissa, b.exp2, b.log2_errors))


@_quiet
def total(a: Entries, axis: int | tuple[int, ...] | None) -> Entries:
    """The sum along `axis`. In whatever order numpy adds n terms, each is rounded under n times."""
    a = _over(a, _exp2_of_sum(_exp2_of_terms(a).max(axis, keepdims=True, initial=-_EXP2_LIMIT)))
    sums = np.asarray(a.mantissa.sum(axis))
    terms = a.mantissa.size // max(sums.size, 1)
    rounding = _log2((terms - 1) * ROUNDING * np.abs(a.mantissa).sum(axis))
    log2_errors = np.logaddexp2(np.logaddexp2.reduce(a.log2_errors, axis), rounding)
    return normalised(sums, a.exp2.reshape(sums.shape), log2_errors)


@_quiet
def signs_of_difference(a: Entries, b: Entries) -> NDArray[np.complex128]:
    """Of each entry's real and imaginary part. Equal infinities have no difference."""
    left, right = (one.mantissa for one in _aligned(a, b))
    real = np.where(left.real == right.real, 0, np.sign(left.real - right.real))
    imag = np.where(left.imag == right.imag, 0, np.sign(left.imag - right.imag))
    return np.asarray(real + 1j * imag)


@_quiet
def multiply(a: Entries, b: Entries) -> Entries:
    from_a = a.log2_errors + np.logaddexp2(_log2(b.mantissa), b.log2_errors)
    from_b = b.log2_errors + _log2(a.mantissa)
    return _rounded(a.mantissa * b.mantissa, a.exp2 + b.exp2, from_a, from_b)


def _log2_of_least(a: Entries) -> Any:
    """Of the least size that each true entry may have."""
    return np.log2(np.maximum(np.abs(a.mantissa) - np.exp2(a.log2_errors), 0))


@_quiet
def divide(a: Entries, b: Entries) -> Entries:
    """The error is infinite where the divisor may be zero."""
    if not b.mantissa.all():
        raise ZeroDivisionError("the divisor is zero")
    quotient = a.mantissa / b.mantissa
    log2_errors = np.logaddexp2(a.log2_errors, b.log2_errors + _log2(quotient)) - _log2_of_least(b)
    return _rounded(quotient, a.exp2 - b.exp2, log2_errors)


def power(a: Entries, exponent: Fraction) -> Entries:
    """Unless `exponent` is whole, no real part may be negative, and imaginary ones are errors."""
    product = normalised(np.ones(a.mantissa.shape), 0, -math.inf)
    if exponent < 0:
        return divide(product, power(a, -exponent))
    whole, fraction = divmod(exponent, 1)
    if fraction:
        a = _without_imaginary_part(a)
    if whole:
        product = a
    for bit in f"{whole:b}"[1:]:
        product = multiply(product, product)
        if bit == "1":
            product = multiply(product, a)
    return multiply(product, _root(a, fraction)) if fraction else product


@_quiet
def _without_imaginary_part(a: Entries) -> Entries:
    return _rounded(a.mantissa.real, a.exp2, a.log2_errors, _log2(2 * a.mantissa.imag))


@_quiet
def _root(a: Entries, exponent: Fraction) -> Entries:
    """For 0 < exponent < 1. The slope bounds the error, except near 0, where concavity does."""
    distinct, places = np.unique(a.exp2, return_inverse=True)
    places = places.reshape(a.exp2.shape)
    products = [exponent * one for one in distinct.tolist()]
    exp2 = np.array([one // 1 for one in products], np.int64)[places]
    rest = np.array([one % 1 for one in products], float)[places]
    degree = float(exponent)
    steepest_slope = np.log2(degree) + (degree - 1) * _log2_of_least(a)
    log2_errors = np.fmin(steepest_slope + a.log2_errors, degree * a.log2_errors)
    return _rounded(np.exp2(rest) * a.mantissa**degree, exp2, log2_errors + rest)
