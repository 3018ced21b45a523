"""All the digits of a result in wide arithmetic, of which its mantissa holds only the first 16."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction
from numbers import Rational
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .entries import Entries, Logs, Selection, log2_of, quiet

_LAST_DIGIT = 2.0**-53  # Of a double, relative.


@dataclass(frozen=True, eq=False)
class LowParts:
    """The result is `(high + low) * 2**exp2`."""

    high: NDArray[Any]
    low: NDArray[Any]
    exp2: int
    log2_error: Logs | float  # Of that, absolute. It is broadcast, so each problem has its own.
    error_estimate: float | None = None  # As the job has stated it, of its whole result.
    relative_error: float = 0.0  # Of the largest entry of a tensor or a problem.

    def taken(self, select: Selection) -> "LowParts":
        errors = np.asarray(select(np.broadcast_to(self.log2_error, self.high.shape)))
        high, low = np.asarray(select(self.high)), np.asarray(select(self.low))
        return replace(self, high=high, low=low, log2_error=errors, error_estimate=None)

    def part(self, take: Callable[[Any], Any]) -> "LowParts":
        """For what rounds nothing, such as the real part."""
        high, low = np.asarray(take(self.high)), np.asarray(take(self.low))
        return replace(self, high=high, low=low, error_estimate=None)

    @quiet
    def has_imaginary_part(self, log2_least: float = -math.inf) -> bool:
        """Whether any is beyond its error, and beyond that size."""
        sizes = log2_of(self.high.imag) + self.exp2
        return bool(np.any(sizes > np.maximum(self.log2_error, log2_least)))

    def _log2_margins(self) -> Any:
        """How far each entry may be from a number that it equals.

        The error is that of the largest entry, and a small one may well be exact. So none is given
        fewer digits than the largest has, or than a double would compare.
        """
        relative = math.log2(max(self.relative_error, _LAST_DIGIT))
        return np.fmin(self.log2_error, log2_of(self.high) + self.exp2 + relative)

    @quiet
    def signs_against(self, other: Any, signs: Any, difference: Entries) -> Any:
        """The signs of its differences from low parts, whole numbers or fractions.

        `signs` and `difference` are those of the doubles. Where that is within its error, all the
        digits decide, and numbers that differ by no more than their margins are equal.
        """
        log2_errors = self._log2_margins()
        if isinstance(other, LowParts):
            log2_errors = np.logaddexp2(log2_errors, other._log2_margins())
        elif (other := np.asarray(other)).dtype.kind not in "biuO":
            return signs

        def decided(part: Any) -> Any:
            found = np.array(part(signs))
            is_close = log2_of(part(difference.mantissa)) <= difference.log2_errors

            def close(array: Any) -> Any:
                return np.broadcast_to(array, found.shape)[is_close]

            def exactly(one: LowParts) -> Any:
                return fractions_of(close(part(one.high)), close(part(one.low)), one.exp2)

            if isinstance(other, LowParts):
                theirs = exactly(other)
            else:  # A float among objects is compared as a double.
                exact = (
                    one if isinstance(one, Rational) else None for one in close(other).tolist()
                )
                theirs = [one if part is np.real else one and 0 for one in exact]
            rows = zip(exactly(self), theirs, close(log2_errors), close(found), strict=True)
            found[is_close] = [
                sign if one is None else _sign_beyond(ours - one, log2_error)
                for ours, one, log2_error, sign in rows
            ]
            return found

        return np.asarray(decided(np.real) + 1j * decided(np.imag))


def _sign_beyond(difference: Fraction, log2_error: float) -> int:
    top, bottom = difference.as_integer_ratio()
    if top == 0 or math.log2(abs(top)) - math.log2(bottom) <= log2_error:
        return 0
    return 1 if top > 0 else -1


def fractions_of(high: Any, low: Any, exp2: Any) -> Any:
    """`(high + low) * 2**exp2` of real numbers, exactly. It is an array only if they have axes."""

    def exactly(first: float, second: float, power: int) -> Fraction:
        return (Fraction(first) + Fraction(second)) * Fraction(2) ** int(power)

    return np.frompyfunc(exactly, 3, 1)(high, low, exp2)
