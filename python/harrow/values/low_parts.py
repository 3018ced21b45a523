"""All the digits of a result in wide arithmetic, of which its mantissa holds only the first 16."""

import math
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .entries import Selection


@dataclass(frozen=True, eq=False)
class LowParts:
    """The result is `(high + low) * 2**exp2`."""

    high: NDArray[Any]
    low: NDArray[Any]
    exp2: int
    log2_error: float  # Of that, absolute.
    error_estimate: float | None = None  # As the job has stated it, of its whole result.

    def taken(self, select: Selection) -> "LowParts":
        high, low = np.asarray(select(self.high)), np.asarray(select(self.low))
        return replace(self, high=high, low=low, error_estimate=None)

    def without_ties(self, other: Any, signs: Any) -> Any:
        """The signs of its differences from low parts, whole numbers or fractions.

        Where the doubles tie, the low parts decide, unless they differ by no more than their error.
        """
        log2_error = self.log2_error
        if isinstance(other, LowParts):
            log2_error = max(log2_error, other.log2_error) + 1
        elif (other := np.asarray(other)).dtype.kind not in "iuO":
            return signs

        def decided(part: Any) -> Any:
            found = np.array(part(signs))
            tied = (found == 0) & (part(self.high) != 0)

            def at_ties(array: Any) -> Any:
                return np.broadcast_to(part(array), tied.shape)[tied]

            def exactly(one: LowParts) -> Any:
                return fractions_of(at_ties(one.high), at_ties(one.low), one.exp2)

            theirs = exactly(other) if isinstance(other, LowParts) else at_ties(other).tolist()
            found[tied] = [
                _sign_beyond(ours - one, log2_error) if isinstance(one, int | Fraction) else 0
                for ours, one in zip(exactly(self), theirs, strict=True)
            ]
            return found

        imag = decided(np.imag) if isinstance(other, LowParts) else signs.imag
        return np.asarray(decided(np.real) + 1j * imag)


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
