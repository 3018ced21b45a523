"""Entries on one exponent, as a job gives them and as doubles hold them.

Nothing is calculated in this form. It spares a large result an exponent and an error for each entry
until those are needed.
"""

import functools
import math
import sys
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .doubles import LOG2_LEAST, LOG2_TINY, TINY, largest, shifted
from .entries import Entries, Mask, Selection, log2_of, may_be_zero, normalised, quiet


@dataclass(frozen=True, eq=False)
class Shared:
    """The tensor `mantissa * 2**exp2`."""

    mantissa: NDArray[Any]
    exp2: int
    error_estimate: float  # Of the largest error, relative to the largest entry.
    # The same, but absolute. It is needed if all entries are 0, since the relative one is infinite.
    log2_error: float | None = None
    # If it holds problems: the axes within one, and a limit on the error relative to its largest.
    own_axes: tuple[int, ...] | None = None
    error_of_problems: float = math.inf
    # Those that pass only by an `atol` do not count for it, but have this absolute error at most.
    log2_error_within_atol: float = -math.inf
    may_be_within_atol: Mask | bool = True  # By problem.

    @functools.cached_property
    def log2_noise(self) -> float:
        """Of the mantissa's absolute error."""
        size = largest(self.mantissa)
        if (not size or self.error_estimate == math.inf) and self.log2_error is not None:
            return self.log2_error - self.exp2
        if not (math.isfinite(self.error_estimate) and math.isfinite(size)):
            return math.inf
        if not (size and self.error_estimate):
            return -math.inf
        return math.log2(self.error_estimate) + math.log2(size)

    @functools.cached_property
    def log2_noise_by_problem(self) -> Any:
        if self.own_axes is None:
            return self.log2_noise
        sizes = np.abs(self.mantissa).max(self.own_axes, keepdims=True, initial=0)
        with np.errstate(divide="ignore", invalid="ignore"):
            own = np.log2(sizes) + np.log2(self.error_of_problems)
            within = np.where(self.may_be_within_atol, self.log2_error_within_atol, -math.inf)
            own = np.maximum(own, within - self.exp2)
            return np.fmin(own, self.log2_noise)

    def entries(self, select: Selection = np.asarray) -> Entries:
        noise = select(np.broadcast_to(self.log2_noise_by_problem, self.mantissa.shape))
        return normalised(np.asarray(select(self.mantissa)), self.exp2, noise)


@quiet
def on_one_exponent(a: Entries) -> Shared:
    """What underflows joins the error."""
    exp2 = a.highest_exp2()
    mantissa = np.asarray(shifted(a.mantissa, a.exp2 - exp2), order="C")
    noise = float(np.max(a.log2_errors + (a.exp2 - exp2), initial=-math.inf))
    if _are_faint(a, mantissa).any():
        noise = float(np.logaddexp2(noise, LOG2_LEAST))
    estimate = float(np.exp2(noise - log2_of(largest(mantissa))))
    estimate = math.inf if math.isnan(estimate) else max(estimate, sys.float_info.min)
    if noise == -math.inf:
        return Shared(mantissa, exp2, 0.0)
    return Shared(mantissa, exp2, estimate, noise + exp2 if noise < math.inf else None)


def lost_on(a: Entries, exp2: int, mantissa: NDArray[Any]) -> Mask:
    """Which entries lose more than their errors, as that `mantissa` times `2**exp2`."""
    return np.asarray(_are_faint(a, mantissa) & (a.log2_errors + (a.exp2 - exp2) < LOG2_TINY))


@quiet
def in_doubles(a: Entries, are_problems: bool) -> NDArray[Any] | None:
    """None rather than infinity or a false zero. Problems must keep all their digits too."""
    value = np.asarray(shifted(a.mantissa, a.exp2), order="C")
    is_flushed = (value == 0) & (a.mantissa != 0)
    if are_problems:
        is_lost = bool(lost_on(a, 0, value).any())
    else:  # A tensor's noise counts only within the range of its mantissa.
        counts = ~may_be_zero(a) | (a.exp2 > a.highest_exp2() + LOG2_LEAST)
        is_lost = bool(np.any(is_flushed & counts) or (a.mantissa.any() and largest(value) < TINY))
    return None if is_lost or np.isinf(value).any() else value


@quiet
def _are_faint(a: Entries, scaled: NDArray[Any]) -> Mask:
    return np.asarray((np.abs(scaled) < TINY) & (a.mantissa != 0))
