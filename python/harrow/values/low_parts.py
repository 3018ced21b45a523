"""All the digits of a result in wide arithmetic, of which its mantissa holds only the first 16."""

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

    def real_fractions(self) -> Any:
        return fractions_of(self.high.real, self.low.real, self.exp2)


def fractions_of(high: Any, low: Any, exp2: Any) -> Any:
    """`(high + low) * 2**exp2` of real numbers, exactly. It is an array only if they have axes."""

    def exactly(first: float, second: float, power: int) -> Fraction:
        return (Fraction(first) + Fraction(second)) * Fraction(2) ** int(power)

    return np.frompyfunc(exactly, 3, 1)(high, low, exp2)
