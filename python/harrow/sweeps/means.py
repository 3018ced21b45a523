"""From the readings of `evolve` to its means, for its caller or whoever fetches its job later."""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import HarrowError
from ..problems import CAUSES, with_own_verdicts
from ..result import Result
from ..values import arithmetic
from ..values.entries import quiet

_NO_STATE = "the state has become zero, so it has no means"
_LOG2_ROUNDING = -45  # Of a term's norm. It covers the making of a product's matrix.
_SHARE_OF_TOLERANCE = 0.45  # A quotient has the errors of two readings, and its own rounding.
_KIND = 1  # The first number of a legend of means.


@dataclass(frozen=True)
class Legend:
    """It travels with the job, as numbers: see docs/formats/environments.md."""

    tolerance: float
    are_real: bool
    norms: list[float]  # Of the terms.
    coefficients: NDArray[Any] | None  # Of a Pauli sum.

    def numbers(self) -> list[float]:
        head = [_KIND, self.tolerance, float(self.are_real), len(self.norms), *self.norms]
        if (given := self.coefficients) is None:
            return head
        return [*head, *given.real, *(given.imag if np.iscomplexobj(given) else ())]

    @classmethod
    def read(cls, numbers: NDArray[Any]) -> "Legend":
        if (
            len(numbers) < 5
            or numbers[0] != _KIND
            or numbers[3] < 1
            or len(numbers) - 4 not in numbers[3] * np.arange(1, 4)
        ):
            raise HarrowError("this client cannot read the legend of the job's readings")
        norms, *parts = numbers[4:].reshape(-1, int(numbers[3]))
        coefficients = parts[0] + 1j * parts[1] if len(parts) == 2 else next(iter(parts), None)
        return cls(numbers[1], bool(numbers[2]), norms.tolist(), coefficients)

    def tolerance_of_readings(self) -> float:
        """The engine takes it relative to each term's norm, times the state's squared norm."""
        left = max(self.tolerance - 2.0**_LOG2_ROUNDING, 0)
        return min(self.tolerance * _SHARE_OF_TOLERANCE, left / 2)

    @quiet
    def means(self, readings: Result, verdicts: NDArray[Any]) -> Result:
        """A mean fails if the engine has failed either of its readings, or the state is zero."""

        def by_time(numbers: NDArray[Any]) -> NDArray[Any]:
            return numbers[:-1].reshape(-1, 1 + len(self.norms))

        table = replace(readings._entries(), doubts=None).taken(by_time)
        norms = table.taken(lambda numbers: numbers[:, :1])
        is_zero = norms.mantissa == 0
        norms = replace(norms, mantissa=np.where(is_zero, 1, norms.mantissa))
        means = arithmetic.divide(table.taken(lambda numbers: numbers[:, 1:]), norms)
        if self.are_real:
            means = arithmetic.part(means, np.real)
        log2_norms = np.log2(self.norms) - means.exp2
        errors = np.logaddexp2(means.log2_errors, log2_norms + _LOG2_ROUNDING)
        means = replace(means, log2_errors=np.where(is_zero, math.inf, errors))
        is_lost = is_zero
        if readings._atol:  # A result of format 9 may have passed only by that.
            is_lost = is_zero | (errors > log2_norms + np.log2(self.tolerance))
        verdicts = np.maximum(by_time(verdicts)[:, 1:], by_time(verdicts)[:, :1])
        verdicts = np.maximum(verdicts, is_lost * CAUSES.index("cancellation"))
        remedy = _NO_STATE if is_zero.any() else None
        result = with_own_verdicts(
            means, verdicts, verdicts > 0, [0, 1], readings.assurance, None, remedy
        )
        if self.coefficients is not None:
            result = (result * self.coefficients).sum(1)
        return result._with(stats=readings.stats)
