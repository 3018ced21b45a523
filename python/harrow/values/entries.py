"""Numbers of any size, each with its own exponent and its own error."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any, ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

from .doubles import largest, shifted

EXP2_LIMIT = 2**52  # Doubles hold all exponents below it.

Mask = NDArray[np.bool_]
Logs = NDArray[np.float64]
Selection = Callable[[NDArray[Any]], Any]  # Takes entries from an array, and changes none.
_Arguments = ParamSpec("_Arguments")
_Outcome = TypeVar("_Outcome")


def quiet(function: Callable[_Arguments, _Outcome]) -> Callable[_Arguments, _Outcome]:
    """Logarithms of zero, and infinite errors, are ordinary here."""

    @functools.wraps(function)
    def quietly(*arguments: _Arguments.args, **options: _Arguments.kwargs) -> _Outcome:
        with np.errstate(all="ignore"):
            return function(*arguments, **options)

    return quietly


@dataclass(frozen=True)
class Failure:
    """Why some of a job's problems missed their tolerance."""

    cause: str
    reason: str
    log2_tolerance: float  # Relative.
    is_inherited: bool = False  # The entries were calculated from those problems.


@dataclass(frozen=True)
class Atol:
    """What a job with an absolute tolerance was asked for."""

    log2_atol: float
    log2_tolerance: float
    own_axes: tuple[int, ...] = ()  # If its result holds problems: the axes within one.


@dataclass(frozen=True)
class Doubts:
    """What entries owe to problems that missed their tolerance. The arrays have their shape."""

    log2_errors: Logs  # That part of each entry's error, in the same unit.
    log2_terms: Logs  # Absolute. The size that each entry would have if nothing cancelled.
    are_zeros: Mask  # Which stand for a problem that cancelled to nothing, in its own batch.
    failure: Failure
    log2_allowed: Logs | None = None  # Absolute. So much of a doubt an `atol` has accepted.


@dataclass(frozen=True)
class Entries:
    """Each true entry over `2**exp2` is within `2**log2_errors` of the mantissa.

    The arrays have one shape. A mantissa is near 1, or it is 0 and so is its exponent.
    """

    mantissa: NDArray[Any]
    exp2: NDArray[np.int64]
    log2_errors: Logs
    doubts: Doubts | None = None

    def taken(self, select: Selection) -> "Entries":
        def take(*arrays: NDArray[Any]) -> list[Any]:
            return [np.asarray(select(one)) for one in arrays]

        if doubts := self.doubts:
            errors, terms, zeros = take(doubts.log2_errors, doubts.log2_terms, doubts.are_zeros)
            allowed = None if doubts.log2_allowed is None else take(doubts.log2_allowed)[0]
            doubts = Doubts(errors, terms, zeros, doubts.failure, allowed)
        mantissa, exp2, errors = take(self.mantissa, self.exp2, self.log2_errors)
        return Entries(mantissa, exp2, errors, doubts)

    @quiet
    def log2_sizes(self) -> Logs:
        return np.asarray(log2_of(self.mantissa) + self.exp2)

    def highest_exp2(self) -> int:
        """Of the largest entry; 0 if all are zero."""
        highest = int(self.exp2.max(initial=-EXP2_LIMIT, where=self.mantissa != 0))
        return 0 if highest == -EXP2_LIMIT else highest


def log2_of(values: Any) -> Any:
    return np.log2(np.abs(values))


@quiet
def normalised(mantissa: Any, exp2: Any, log2_errors: Any, doubts: Doubts | None = None) -> Entries:
    """The exponents and errors are broadcast to the mantissa's shape."""
    sizes = np.abs(mantissa.real)
    if np.iscomplexobj(mantissa):
        sizes = np.maximum(sizes, np.abs(mantissa.imag))
    bits = np.frexp(sizes)[1]
    own = np.where(mantissa == 0, 0, exp2 + np.asarray(bits, np.int64))
    if largest(own) >= EXP2_LIMIT:
        raise OverflowError("an exponent is beyond 2^52; calculate with the result's `log()`")
    shift = exp2 - own
    if doubts:
        doubts = replace(doubts, log2_errors=np.asarray(doubts.log2_errors + shift))
    log2_errors = np.fmin(log2_errors + shift, math.inf)  # What is no number may have any error.
    return Entries(shifted(mantissa, -bits), own, np.asarray(log2_errors), doubts)


@quiet
def may_be_zero(a: Entries) -> Mask:
    """Which entries are no more than a few times their errors. Exact zeros are not among them."""
    return np.asarray(log2_of(a.mantissa) < a.log2_errors + 2)
