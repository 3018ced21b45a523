"""From the readings of `evolve` to its means, for its caller or whoever fetches its job later."""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import HarrowError, Inexact
from ..problems import CAUSES, with_own_verdicts
from ..result import Result
from ..values import arithmetic
from ..values.entries import quiet

_LOG2_ROUNDING = -45  # Of a term's norm. It covers the making of a product's matrix.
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

    @quiet
    def means(self, readings: Result) -> Result:
        """Each is judged anew by its error, since the engine knows neither norm."""
        table = replace(readings._entries(), doubts=None).taken(
            lambda numbers: numbers[:-1].reshape(-1, 1 + len(self.norms))
        )
        norms = table.taken(lambda numbers: numbers[:, :1])
        if not norms.mantissa.all():
            raise Inexact(readings, "cancellation", "the state has become zero, so it has no means")
        means = arithmetic.divide(table.taken(lambda numbers: numbers[:, 1:]), norms)
        if self.are_real:
            means = arithmetic.part(means, np.real)
        log2_norms = np.log2(self.norms) - means.exp2
        errors = np.logaddexp2(means.log2_errors, log2_norms + _LOG2_ROUNDING)
        failed = errors > log2_norms + (math.log2(self.tolerance) if self.tolerance else -math.inf)
        verdicts = failed * CAUSES.index("cancellation")
        means = replace(means, log2_errors=errors)
        result = with_own_verdicts(means, verdicts, failed, [0, 1], readings.assurance, None)
        if self.coefficients is not None:
            result = (result * self.coefficients).sum(1)
        return result._with(stats=readings.stats)
