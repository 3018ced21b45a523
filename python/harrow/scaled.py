"""Arithmetic on `mantissa * 2**exp2` that never overflows, and keeps a bound on the error.

If each operand is within its `error` of the truth, so is what these functions return. They add the
rounding of the operation itself. `Result` is built on this.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy as np

# Relative. It covers one operation on complex doubles, a division included.
ROUNDING = 8 * 2.0**-53
# Not even a long double survives a longer shift, and numpy's exponents are narrow integers.
_LONGEST_SHIFT = 2**16
# A divisor's least entry is raised to this power of two, lest the quotient overflow. To raise it
# further would cost the quotient's small entries their digits.
_LEAST_DIVISOR_EXP2 = -1010


def shifted(values: np.ndarray | float, bits: np.ndarray | int) -> np.ndarray:
    """`values * 2**bits`, which is exact unless it overflows or underflows."""
    if isinstance(bits, np.ndarray):
        bits = bits.clip(-_LONGEST_SHIFT, _LONGEST_SHIFT).astype(np.intc)
    else:
        bits = max(-_LONGEST_SHIFT, min(int(bits), _LONGEST_SHIFT))
    values = np.array(values)
    with np.errstate(over="ignore", under="ignore"):
        values.real = np.ldexp(values.real, bits)
        if np.iscomplexobj(values):
            values.imag = np.ldexp(values.imag, bits)
    return values


def in_range(values: np.ndarray, bits: int) -> np.ndarray | None:
    """`values * 2**bits` in two passes, if that is plainly exact, finite and not tiny."""
    if abs(bits) > 1000 or not values.size:
        return None
    try:
        with np.errstate(all="raise"):
            product = values * 2.0**bits
            is_ordinary = values.size * 2.0**-1000 < abs(product.sum()) < math.inf
    except FloatingPointError:
        return None
    return product if is_ordinary else None


def unless_out_of_range(function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    """Calls one of numpy's. Raises OverflowError rather than give infinity or a false zero."""
    mishaps = []
    with np.errstate(over="call", under="call", call=lambda kind, _: mishaps.append(kind)):
        outcome = function(*arguments, **options)
    if mishaps and outcome is not None:
        sizes = np.abs(outcome)
        if not np.all(np.isfinite(sizes) & (sizes >= np.finfo(float).tiny)):
            raise OverflowError("the outcome is beyond the range of a float; use operators instead")
    return outcome


def largest(values: np.ndarray | float) -> float:
    """The largest magnitude; 0 if there is no entry."""
    return float(np.max(np.abs(values), initial=0))


@dataclass(frozen=True)
class Scaled:
    """Each entry of the true tensor is within `error * 2**exp2` of `mantissa * 2**exp2`."""

    mantissa: np.ndarray
    exp2: int
    error: float


def normalised(mantissa: np.ndarray, exp2: int, errors: np.ndarray | float) -> Scaled:
    """Brings the largest entry, or for zeros the error, near 1."""
    error = largest(errors)
    if math.isnan(error):  # An infinite error times zero.
        error = math.inf
    size = max(largest(mantissa.real), largest(mantissa.imag)) or error
    bits = math.frexp(size)[1]
    entries, error = shifted(mantissa, -bits), float(shifted(error, -bits))
    if bits > 0 and np.any(shifted(entries, bits) != mantissa):  # The least of them underflowed.
        error += math.ulp(0)
    return Scaled(entries, exp2 + bits, error)


def exact(value: object) -> Scaled | None:
    """From a plain number or array; None from anything else."""
    if isinstance(value, int):  # It may be too large for a float.
        bits = value.bit_length()
        return normalised(np.array(value / 2**bits), bits, 0 if bits <= 53 else ROUNDING)
    if isinstance(value, Fraction) or (isinstance(value, Decimal) and value.is_finite()):
        ratio = Fraction(value)
        bits = ratio.numerator.bit_length() - ratio.denominator.bit_length()
        ratio /= Fraction(2) ** bits
        rounded = float(ratio)
        return normalised(
            np.array(rounded), bits, 0 if rounded == ratio else ROUNDING * abs(rounded)
        )
    array = np.asarray(value)
    if array.dtype.kind not in "biufc":
        return None
    exp2 = 0
    if array.dtype.type in (np.longdouble, np.clongdouble):  # They may be beyond a double's range.
        exp2 = int(np.frexp(np.max(np.abs(array), initial=0))[1])
        array = array / np.ldexp(np.longdouble(1), exp2 - 1) / 2
    doubles = array.astype(complex if array.dtype.kind == "c" else float)
    rounded = np.abs(doubles) >= 2**53 if array.dtype.kind in "iu" else doubles != array
    return normalised(doubles, exp2, ROUNDING * largest(doubles) if rounded.any() else 0)


def _rounded(mantissa: np.ndarray, exp2: int, errors: np.ndarray | float) -> Scaled:
    return normalised(np.asarray(mantissa), exp2, errors + ROUNDING * np.abs(mantissa))


def part(a: Scaled, take: Callable[[Any], Any]) -> Scaled:
    """For what rounds nothing and enlarges no error, such as the real part."""
    return normalised(take(a.mantissa), a.exp2, a.error)


def magnitude(a: Scaled) -> Scaled:
    return _rounded(np.abs(a.mantissa), a.exp2, a.error)


def add(a: Scaled, b: Scaled) -> Scaled:
    # The exponent of an exact zero means nothing, and must not push the other term out of range.
    exp2 = max((term.exp2 for term in (a, b) if term.error or term.mantissa.any()), default=0)
    total = sum(shifted(term.mantissa, term.exp2 - exp2) for term in (a, b))
    error = sum(shifted(term.error, term.exp2 - exp2) for term in (a, b))
    return _rounded(total, exp2, error)


def total(a: Scaled, axis: int | tuple[int, ...] | None) -> Scaled:
    """The sum along `axis`. In whatever order numpy adds n terms, each is rounded under n times."""
    sums = np.asarray(a.mantissa.sum(axis))
    terms = a.mantissa.size // max(sums.size, 1)
    rounding = (terms - 1) * ROUNDING * np.abs(a.mantissa).sum(axis)
    return normalised(sums, a.exp2, terms * a.error + rounding)


def subtract(a: Scaled, b: Scaled) -> Scaled:
    return add(a, Scaled(-b.mantissa, b.exp2, b.error))


def multiply(a: Scaled, b: Scaled) -> Scaled:
    with np.errstate(all="ignore"):
        errors = a.error * np.abs(b.mantissa) + b.error * np.abs(a.mantissa) + a.error * b.error
        # Each of the products above and below may underflow, by half of the least double.
        lost = 4 * math.ulp(0) * (_may_be_nonzero(a) & _may_be_nonzero(b))
        return _rounded(a.mantissa * b.mantissa, a.exp2 + b.exp2, errors + lost)


def _may_be_nonzero(a: Scaled) -> np.ndarray:
    return (a.mantissa != 0) | (a.error != 0)


def divide(a: Scaled, b: Scaled) -> Scaled:
    """The error is infinite if the divisor may be zero."""
    if not b.mantissa.all():
        raise ZeroDivisionError("the divisor is zero")
    least = float(np.min(np.abs(b.mantissa), initial=1))
    bits = max(0, _LEAST_DIVISOR_EXP2 - math.frexp(least)[1])
    b = Scaled(b.mantissa * 2.0**bits, b.exp2 - bits, b.error * 2.0**bits)
    with np.errstate(all="ignore"):
        quotient = a.mantissa / b.mantissa
        least_divisor = np.maximum(np.abs(b.mantissa) - b.error, 0)
        # A complex division first adds up multiples of the dividend's parts, which may underflow.
        lost = math.ulp(0) * (np.iscomplexobj(quotient) & (a.mantissa != 0))
        errors = (a.error + lost + b.error * np.abs(quotient)) / least_divisor
        return _rounded(quotient, a.exp2 - b.exp2, errors)


def power(a: Scaled, exponent: Fraction) -> Scaled:
    """Unless `exponent` is whole, no real part may be negative, and imaginary ones are errors."""
    if exponent % 1:
        a = normalised(a.mantissa.real, a.exp2, a.error + 2 * largest(a.mantissa.imag))
    product = Scaled(np.ones_like(a.mantissa), 0, 0)
    if exponent < 0:
        return divide(product, power(a, -exponent))
    whole, fraction = divmod(exponent, 1)
    # By squaring, since the mantissa's own power could underflow.
    for bit in f"{int(whole):b}":
        product = multiply(product, product)
        if bit == "1":
            product = multiply(product, a)
    return multiply(product, _root(a, fraction)) if fraction else product


def _root(a: Scaled, fraction: Fraction) -> Scaled:
    """For 0 < fraction < 1. The slope bounds the error, except near 0, where concavity does."""
    exp2, rest = divmod(fraction * a.exp2, 1)
    exponent = float(fraction)
    with np.errstate(all="ignore"):
        steepest_slope = exponent * np.maximum(a.mantissa - a.error, 0) ** (exponent - 1)
        errors = np.fmin(steepest_slope * a.error, a.error**exponent)
    scale = 2 ** float(rest)
    return _rounded(scale * a.mantissa**exponent, exp2, scale * errors)
