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
    )
