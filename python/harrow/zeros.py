"""Whether the zeros of a batch are still negligible after arithmetic.

A zero is a problem that cancelled to nothing, such as a forbidden amplitude. It has no right digit,
and is given with its batch only because it is negligible beside the other problems. So each
operation asks that again. The others count with the sizes that they would have if the arithmetic
cancelled nothing, since `batch - expected` makes no zero worse.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .entrywise import Entries

NOISE_PER_ESTIMATE = 2.0**-7  # An estimate is usually 1,024 times the noise.
LOG2_TOLERANCE = math.log2(1e-10)  # The default one.


@dataclass(frozen=True)
class Yardstick:
    """What a batch's zeros are measured against. Its operations mirror those of `entrywise`."""

    # Of each entry's largest term. It is -inf where there is nothing but zeros.
    log2_terms: NDArray[np.float64]
    # Of the largest of those. Once a mask has left none, it is the largest that there last was.
    # An operand without zeros has None.
    log2_scale: float | None = None
    log2_tolerance: float = LOG2_TOLERANCE  # Relative to that scale.

    @classmethod
    def of_sound(cls, entries: Entries) -> "Yardstick":
        return cls(np.maximum(*_log2_sizes_and_errors(entries)))

    @classmethod
    def of_job(cls, entries: Entries, zeros: NDArray[np.bool_]) -> "Yardstick":
        """A batch that has passed a looser tolerance is held to the error that it passed with."""
        sizes, errors = _log2_sizes_and_errors(entries)
        terms = np.where(zeros, -math.inf, np.maximum(sizes, errors))
        scale = _largest(terms)
        return cls(terms, scale, max(LOG2_TOLERANCE, _largest(errors) - scale))

    def taken(self, select: Callable[[NDArray[Any]], Any]) -> "Yardstick":
        return replace(self, log2_terms=np.asarray(select(self.log2_terms)))

    def part(self, take: Callable[[Any], Any]) -> "Yardstick":
        """A part has the error of the whole number, and so is measured as that."""
        return self

    def magnitude(self) -> "Yardstick":
        return self

    def total(self, axis: int | tuple[int, ...] | None) -> "Yardstick":
        return self.taken(lambda terms: terms.max(axis, initial=-math.inf))

    def add(self, other: "Yardstick") -> "Yardstick":
        return self._joined(other, np.maximum(self.log2_terms, other.log2_terms), max)

    subtract = add

    def multiply(self, other: "Yardstick") -> "Yardstick":
        with np.errstate(invalid="ignore"):
            return self._joined(other, self.log2_terms + other.log2_terms, sum)

    def divide(self, other: "Yardstick") -> "Yardstick":
        return self.multiply(other.power(Fraction(-1)))

    def power(self, exponent: Fraction) -> "Yardstick":
        if not exponent:
            return Yardstick(np.zeros(self.log2_terms.shape))
        terms = np.where(self.log2_terms == -math.inf, -math.inf, self.log2_terms * float(exponent))
        scale = None if self.log2_scale is None else self.log2_scale * float(exponent)
        return Yardstick(terms, scale, self.log2_tolerance)

    def fitted(self, entries: Entries, inexact: NDArray[np.bool_]) -> "Yardstick":
        """For the entries that the same operation gave. A zero plus a tiny number is a zero."""
        terms = np.maximum(self.log2_terms, _log2_sizes_and_errors(entries)[0])
        terms = np.where(inexact | (self.log2_terms == -math.inf), -math.inf, terms)
        scale = _largest(terms)
        return Yardstick(
            terms, scale if scale > -math.inf else self.log2_scale, self.log2_tolerance
        )

    def has_zeros(self, log2_errors: NDArray[np.float64]) -> bool:
        """An exact 0 does not count."""
        return bool(np.any((self.log2_terms == -math.inf) & (log2_errors > -math.inf)))

    def enlarged(self, entries: Entries) -> NDArray[np.bool_]:
        """Which zeros are no longer negligible. One that came out as 0 has its noise too."""
        sizes, errors = _log2_sizes_and_errors(entries)
        noise = np.fmin(np.fmax(sizes, errors + math.log2(NOISE_PER_ESTIMATE)), errors)
        limit = math.inf if self.log2_scale is None else self.log2_scale + self.log2_tolerance
        return np.asarray((self.log2_terms == -math.inf) & (noise > limit))

    def _joined(
        self, other: "Yardstick", terms: Any, join: Callable[[list[float]], float]
    ) -> "Yardstick":
        scales = [one.log2_scale for one in (self, other) if one.log2_scale is not None]
        tolerance = max(self.log2_tolerance, other.log2_tolerance)
        return Yardstick(np.asarray(terms), join(scales), tolerance)


def _log2_sizes_and_errors(entries: Entries) -> tuple[Any, Any]:
    with np.errstate(divide="ignore"):
        return np.log2(np.abs(entries.mantissa)) + entries.exp2, entries.log2_errors + entries.exp2


def _largest(log2_sizes: Any) -> float:
    return float(np.max(log2_sizes, initial=-math.inf, where=np.isfinite(log2_sizes)))
