"""The verdicts on the problems that share one result, such as the temperatures of a sweep."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import entrywise
from .entrywise import Entries
from .scaled import shifted
from .zeros import LOG2_TOLERANCE, NOISE_PER_ESTIMATE, Yardstick

# Relative to the largest entry. One below it cannot be told from zero. The rounded angles of a
# transpiled circuit leave about 1e-14 of it.
_LEAST_NOISE = 2.0**-43
_LOG2_FAINT = -900  # A problem whose very error is so far below the largest is out of its range.
_LOG2_LEAST_DOUBLE = -1074
_TOO_FAR_APART = (
    "some entries are too far below the largest to share its exponent; index them first"
)


@dataclass(frozen=True)
class OwnExponents:
    """Problems with an exponent for each entry. The arrays have the result's shape."""

    mantissa: NDArray[Any]
    exp2: NDArray[np.int64]
    log2_errors: NDArray[np.float64]  # Absolute.
    inexact: NDArray[np.bool_]
    count: int
    cause: str = ""
    reason: str = ""
    are_zeros: bool = False  # The inexact ones are already known to cancel to nothing.
    yardstick: Yardstick | None = None  # If it was calculated from a batch with zeros.

    @classmethod
    def calculated(cls, entries: Entries, operands: list["OwnExponents"]) -> "OwnExponents":
        """A problem that cancelled to nothing stays inexact while it cannot be told from zero."""
        inexact = np.zeros(entries.mantissa.shape, bool)
        log2_errors = np.asarray(entries.log2_errors + entries.exp2)
        for operand in operands:
            inexact = np.asarray(inexact | (operand.inexact & entrywise.may_be_zero(entries)))
        return cls(entries.mantissa, entries.exp2, log2_errors, inexact, inexact.size)

    def judged(self, yardstick: Yardstick, source: "OwnExponents") -> "OwnExponents":
        """Its zeros, which stem from `source`, are given only while all are negligible."""
        entries = self.entries()
        yardstick = yardstick.fitted(entries, self.inexact)
        if not yardstick.has_zeros(self.log2_errors):
            return self
        enlarged = yardstick.enlarged(entries)
        return replace(
            self,
            inexact=np.asarray(self.inexact | enlarged),
            cause=source.cause,
            reason=source.reason,
            are_zeros=not enlarged.any(),
            yardstick=yardstick,
        )

    @property
    def are_usable(self) -> bool:
        return self.are_zeros or not self.inexact.any()

    def entries(self) -> Entries:
        return entrywise.normalised(self.mantissa, self.exp2, self.log2_errors - self.exp2)

    def taken(self, select: Callable[[NDArray[Any]], Any]) -> "OwnExponents":
        arrays = self.mantissa, self.exp2, self.log2_errors, self.inexact
        mantissa, exp2, log2_errors, inexact = (np.asarray(select(one)) for one in arrays)
        yardstick = self.yardstick.taken(select) if self.yardstick else None
        return replace(
            self,
            mantissa=mantissa,
            exp2=exp2,
            log2_errors=log2_errors,
            inexact=inexact,
            yardstick=yardstick if yardstick and yardstick.has_zeros(log2_errors) else None,
        )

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
        log2_largest = np.max(log2_sizes, initial=-math.inf, where=np.isfinite(log2_sizes))
        exp2 = int(log2_largest) if math.isfinite(log2_largest) else 0
        entries, lost = self._over(exp2)
        any_failed, any_lost = bool(self.inexact.any()), bool(lost.any())
        are_zeros = self.are_zeros or (
            any_failed
            and self.cause == "cancellation"
            and not (any_lost or self.inexact.all())
            and bool(np.all((errors >= 1 / 4) & is_noise(entries, 0), where=self.inexact))
            and np.max(self.log2_errors, initial=-math.inf) < log2_largest + LOG2_TOLERANCE
        )
        log2_errors = self.log2_errors
        if any_lost:
            with_loss = np.logaddexp2(log2_errors, exp2 + _LOG2_LEAST_DOUBLE)
            log2_errors = np.where(lost, with_loss, log2_errors)
        keeps_cause = any_failed or (self.yardstick and not any_lost)
        problems = Problems(
            np.asarray(self.inexact | lost),
            log2_errors,
            self.count,
            math.inf if any_lost else float(np.max(errors, initial=0, where=self.inexact)),
            self.cause if keeps_cause else "underflow",
            self.reason if keeps_cause else _TOO_FAR_APART,
            are_zeros=are_zeros and not any_lost,
            own=self if any_lost else None,
            log2_error_of_inexact=np.max(self.log2_errors, initial=-math.inf, where=self.inexact),
            yardstick=self.yardstick,
        )
        return entries, exp2, problems

    def _over(self, exp2: int) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        """The entries over `2**exp2`, and which of them lose more than their errors by that."""
        entries = np.asarray(shifted(self.mantissa, self.exp2 - exp2), order="C")
        with np.errstate(over="ignore", under="ignore"):
            sizes = np.abs(entries)
        is_faint = (sizes < np.finfo(float).tiny) & (self.mantissa != 0)
        overflows = np.isinf(sizes) & np.isfinite(self.mantissa)
        matters = self.log2_errors - exp2 < np.finfo(float).minexp
        return entries, np.asarray(overflows | (is_faint & matters))


@dataclass(frozen=True, eq=False)
class _Log2Errors:
    """Of problems that have passed. It takes several passes, so it waits until it is asked for."""

    mantissa: NDArray[Any]
    other_axes: tuple[int, ...]
    relative_error: float
    exp2: int

    @functools.cached_property
    def by_problem(self) -> NDArray[np.float64]:
        largest = np.abs(self.mantissa).max(self.other_axes, keepdims=True)
        with np.errstate(divide="ignore", invalid="ignore"):
            errors = np.log2(largest) + np.log2(self.relative_error) + self.exp2
        return np.where(np.isnan(errors), math.inf, errors)


@dataclass(frozen=True)
class Problems:
    """The arrays have the result's shape, and say for each entry what holds for its problem."""

    inexact: NDArray[np.bool_]
    log2_errors: NDArray[np.float64] | _Log2Errors  # Absolute.
    count: int
    error_of_inexact: float  # The worst, relative to its own problem.
    cause: str
    reason: str
    # The inexact ones cancel to nothing, and may be had along with the others.
    are_zeros: bool = False
    want_own_exponents: bool = False  # Contracting them apart may cure the inexact ones.
    own: OwnExponents | None = None  # If some are too far apart to share the result's exponent.
    log2_error_of_inexact: float = math.inf  # The worst, absolute.
    yardstick: Yardstick | None = None  # If it was calculated from a batch with zeros.

    @classmethod
    def sound(cls, shape: tuple[int, ...]) -> "Problems":
        """For a result that was judged as a whole, so that each has the error of that."""
        unknown = np.broadcast_to(math.inf, shape)
        return cls(np.zeros(shape, bool), unknown, math.prod(shape), 0, "", "")

    @property
    def passed_in_engine(self) -> bool:
        """Whether these are all of a job's problems, and none is inexact."""
        return isinstance(self.log2_errors, _Log2Errors)

    def log2_errors_of_entries(self) -> NDArray[np.float64]:
        if isinstance(self.log2_errors, _Log2Errors):
            return np.broadcast_to(self.log2_errors.by_problem, self.inexact.shape)
        return self.log2_errors

    def apart(self, mantissa: NDArray[Any], exp2: int, log2_error: float) -> OwnExponents:
        """The arguments are those of the whole result, whose absolute error holds for each too."""
        return OwnExponents(
            mantissa,
            np.broadcast_to(np.int64(exp2), mantissa.shape),
            np.asarray(np.minimum(self.log2_errors_of_entries(), log2_error)),
            self.inexact,
            self.count,
            self.cause,
            self.reason,
            self.are_zeros,
            self.yardstick,
        )


def is_noise(mantissa: NDArray[Any], error_estimate: float) -> NDArray[np.bool_]:
    """Which entries are zero, to within the rounding of the largest."""
    sizes, noise = np.abs(mantissa), max(_LEAST_NOISE, error_estimate * NOISE_PER_ESTIMATE)
    with np.errstate(invalid="ignore"):
        return np.asarray(~(sizes > noise * sizes.max(initial=0)))


def _are_zeros(summary: dict[str, Any], mantissa: NDArray[Any], inexact: NDArray[np.bool_]) -> bool:
    """They must be noise both beside the largest problem, and beside their own terms."""
    log2_error = summary["problems"]["log2_error_of_inexact"]
    if summary["inexact_cause"] != "cancellation" or log2_error is None:
        return False
    # Of n zeros, one may by luck have an estimate that is n times smaller than usual.
    least_error = summary["problems"].get("least_error_of_inexact")
    if least_error is not None and 4 * least_error * summary["problems"]["inexact"] < 1:
        return False
    with np.errstate(divide="ignore"):
        log2_size = np.log2(np.abs(mantissa[inexact]).max()) + summary["exp2"]
    noise = is_noise(mantissa, summary["error_estimate"] or 0)
    return bool(log2_size <= log2_error + 2 and noise[inexact].all())


def read_problems(summary: dict[str, Any], mantissa: NDArray[Any]) -> Problems | None:
    """From the JSON that the API and the command share."""
    if not (found := summary.get("problems")):
        return None

    def error(name: str) -> float:
        return math.inf if found[name] is None else float(found[name])

    others = tuple(axis for axis in range(mantissa.ndim) if axis not in found["axes"])
    of_passed = _Log2Errors(mantissa, others, error("error_of_others"), summary["exp2"])
    if not found["inexact"]:
        count = math.prod(mantissa.shape[axis] for axis in found["axes"])
        return Problems(np.zeros(mantissa.shape, bool), of_passed, count, 0, "", "")

    largest = np.abs(mantissa).max(others, keepdims=True)
    inexact = np.zeros(largest.shape, bool)
    listed = found["listed"]
    inexact.flat[listed] = True
    if found["inexact"] > len(listed):  # Of the later ones, only the larger are known to be sound.
        limit = math.inf if found.get("largest_unlisted") is None else found["largest_unlisted"]
        inexact.flat[listed[-1] + 1 :] = largest.flat[listed[-1] + 1 :] <= limit
    are_faint = error("log2_error_of_inexact") - summary["exp2"] < _LOG2_FAINT
    are_zeros = not are_faint and _are_zeros(summary, largest, inexact)

    log2_errors = np.where(inexact, math.inf, of_passed.by_problem)
    return Problems(
        np.broadcast_to(inexact, mantissa.shape),
        np.broadcast_to(log2_errors, mantissa.shape),
        inexact.size,
        error("error_of_inexact"),
        "underflow" if are_faint else summary["inexact_cause"],  # Format 7 blamed cancellation.
        summary["inexact_reason"],
        are_zeros,
        summary["inexact_cause"] == "underflow" or are_faint,
        log2_error_of_inexact=error("log2_error_of_inexact"),
    )
