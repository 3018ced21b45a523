"""The verdicts on the problems that share one result, such as the temperatures of a sweep."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

# Relative to the largest entry. One below either cannot be told from zero: an estimate is usually
# 1,024 times the noise.
_LEAST_NOISE, _NOISE_PER_ESTIMATE = 2.0**-48, 2.0**-7
_LOG2_ERROR_OF_ZEROS = math.log2(1e-10)  # Likewise: the default tolerance.
_LOG2_FAINT = -900  # A problem whose very error is so far below the largest is out of its range.
_LONGEST_SHIFT = 4096  # No float survives it.


@dataclass(frozen=True)
class OwnExponents:
    """Problems that were contracted apart. The arrays have the result's shape."""

    mantissa: NDArray[Any]
    exp2: NDArray[np.int64]
    log2_errors: NDArray[np.float64]  # Absolute.
    inexact: NDArray[np.bool_]
    count: int
    cause: str = ""
    reason: str = ""

    def taken(self, select: Callable[[NDArray[Any]], Any]) -> "OwnExponents":
        arrays = self.mantissa, self.exp2, self.log2_errors, self.inexact
        mantissa, exp2, log2_errors, inexact = (np.asarray(select(one)) for one in arrays)
        return replace(self, mantissa=mantissa, exp2=exp2, log2_errors=log2_errors, inexact=inexact)

    def value(self) -> NDArray[Any]:
        entries, lost = self._over(0)
        if lost.any():
            raise OverflowError("some values are beyond the range of a float; use `log()`")
        return entries

    def on_one_exponent(self) -> tuple[NDArray[Any], int, "Problems"]:
        """The problems that this loses count as inexact, until they are taken out."""
        with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
            log2_sizes = np.log2(np.abs(self.mantissa)) + self.exp2
            errors = np.exp2(self.log2_errors - log2_sizes)
        log2_largest = np.max(log2_sizes, initial=-math.inf)
        exp2 = int(log2_largest) if math.isfinite(log2_largest) else 0
        entries, lost = self._over(exp2)
        if lost.any() and not self.inexact.any():
            return entries, exp2, replace(underflowed(lost), own=self)
        is_zero = (errors >= 1 / 4) & is_noise(entries, 0)
        problems = Problems(
            np.asarray(self.inexact | lost),
            self.log2_errors,
            self.count,
            float(np.max(errors, initial=0, where=self.inexact)),
            self.cause,
            self.reason,
            are_zeros=self.cause == "cancellation"
            and not (lost.any() or self.inexact.all())
            and bool(np.all(is_zero, where=self.inexact))
            and np.max(self.log2_errors, initial=-math.inf) < log2_largest + _LOG2_ERROR_OF_ZEROS,
            own=self if lost.any() else None,
            log2_error_of_inexact=np.max(self.log2_errors, initial=-math.inf, where=self.inexact),
        )
        return entries, exp2, problems

    def _over(self, exp2: int) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        """The entries over `2**exp2`, and which of them lose more than their errors by that."""
        shifts = np.clip(self.exp2 - exp2, -_LONGEST_SHIFT, _LONGEST_SHIFT).astype(np.intc)
        entries = np.array(self.mantissa, order="C")
        with np.errstate(over="ignore", under="ignore"):
            entries.real = np.ldexp(entries.real, shifts)
            if np.iscomplexobj(entries):
                entries.imag = np.ldexp(entries.imag, shifts)
            sizes = np.abs(entries)
        is_faint = (sizes < np.finfo(float).tiny) & (self.mantissa != 0)
        matters = self.log2_errors - exp2 < np.finfo(float).minexp
        return entries, np.asarray(np.isinf(sizes) | (is_faint & matters))


@dataclass(frozen=True)
class Problems:
    """The arrays have the result's shape, and say for each entry what holds for its problem."""

    inexact: NDArray[np.bool_]
    log2_errors: NDArray[np.float64]  # Absolute.
    count: int
    error_of_inexact: float  # The worst, relative to its own problem.
    cause: str
    reason: str
    # The inexact ones cancel to nothing, and may be had along with the others.
    are_zeros: bool = False
    want_own_exponents: bool = False  # Contracting them apart may cure the inexact ones.
    own: OwnExponents | None = None  # If some are too far apart to share the result's exponent.
    log2_error_of_inexact: float = math.inf  # The worst, absolute.

    def taken(self, select: Callable[[NDArray[Any]], Any]) -> "Problems":
        """For the entries that `select` takes from an array."""
        return replace(
            self,
            inexact=np.asarray(select(self.inexact)),
            log2_errors=np.asarray(select(self.log2_errors)),
        )


def is_noise(mantissa: NDArray[Any], error_estimate: float) -> NDArray[np.bool_]:
    """Which entries are zero, to within the rounding of the largest."""
    sizes, noise = np.abs(mantissa), max(_LEAST_NOISE, error_estimate * _NOISE_PER_ESTIMATE)
    with np.errstate(invalid="ignore"):
        return np.asarray(~(sizes > noise * sizes.max(initial=0)))


def _are_zeros(summary: dict[str, Any], mantissa: NDArray[Any], inexact: NDArray[np.bool_]) -> bool:
    """They must be noise both beside the largest problem, and beside their own terms."""
    log2_error = summary["problems"]["log2_error_of_inexact"]
    if summary["inexact_cause"] != "cancellation" or log2_error is None:
        return False
    with np.errstate(divide="ignore"):
        log2_size = np.log2(np.abs(mantissa[inexact]).max()) + summary["exp2"]
    noise = is_noise(mantissa, summary["error_estimate"] or 0)
    return bool(log2_size <= log2_error + 2 and noise[inexact].all())


def underflowed(lost: NDArray[np.bool_]) -> Problems:
    """For what arithmetic made of problems that had all passed."""
    reason = "some entries are too far below the largest to share its exponent; index them first"
    unknown = np.broadcast_to(math.inf, lost.shape)
    return Problems(lost, unknown, lost.size, math.inf, "underflow", reason)


def read_problems(summary: dict[str, Any], mantissa: NDArray[Any]) -> Problems | None:
    """From the JSON that the API and the command share."""
    if not (found := summary.get("problems")):
        return None
    others = tuple(axis for axis in range(mantissa.ndim) if axis not in found["axes"])
    largest = np.abs(mantissa).max(others, keepdims=True)
    inexact = np.zeros(largest.shape, bool)
    listed = found["listed"]
    inexact.flat[listed] = True
    are_zeros = _are_zeros(summary, largest, inexact)
    if found["inexact"] > len(listed):
        inexact.flat[listed[-1] :] = True
        zeros = inexact & is_noise(largest, summary["error_estimate"] or 0)
        are_zeros = are_zeros and np.count_nonzero(zeros) == found["inexact"]
        inexact = zeros if are_zeros else inexact

    def error(name: str) -> float:
        return math.inf if found[name] is None else float(found[name])

    with np.errstate(divide="ignore", invalid="ignore"):
        log2_errors = np.log2(largest) + np.log2(error("error_of_others")) + summary["exp2"]
    log2_errors[inexact | np.isnan(log2_errors)] = math.inf
    return Problems(
        np.broadcast_to(inexact, mantissa.shape),
        np.broadcast_to(log2_errors, mantissa.shape),
        inexact.size,
        error("error_of_inexact"),
        summary["inexact_cause"],
        summary["inexact_reason"],
        are_zeros,
        summary["inexact_cause"] == "underflow"
        or error("log2_error_of_inexact") - summary["exp2"] < _LOG2_FAINT,
        log2_error_of_inexact=error("log2_error_of_inexact"),
    )
