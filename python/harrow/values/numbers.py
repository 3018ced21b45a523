"""A result's numbers, and every way by which they leave it. Each of those asks rule.py first."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

from ..errors import Inexact
from . import rule
from .doubles import in_range, largest
from .entries import Atol, Entries, Logs, Mask, Selection, log2_of, normalised, quiet
from .low_parts import LowParts, fractions_of
from .shared import Shared, in_doubles, lost_on, on_one_exponent
from .text import LARGEST_HIDDEN_PART, array_text

_Self = TypeVar("_Self", bound="Numbers")

_DEFAULT_FORMAT = ".6g"
_TOO_FAR_APART = (
    "some entries are too far below the largest to share its exponent; index them first"
)
# A measured error is about 1,000 times the noise. So where it is below a unit, a count is this near
# to its whole number, as only one in 500 other numbers is.
_LOG2_SMALL_GAP = -10
_LOG2_LAST_DIGITS = -49  # Relative: 8 to 16 last places of a double.
_CACHES = ("_withheld", "_log2_scales")  # A pickle leaves them out.


@dataclass(frozen=True)
class Losses:
    """What a job says of its problems that failed."""

    problems: int  # How many it has, sound or not.
    error: float  # The worst, relative to its own problem.
    log2_error: float  # The worst, absolute.
    want_own_exponents: bool = False  # Contracting them apart may cure them.


class Numbers:
    """The base of Result. A job gives it `_shared`, arithmetic gives it `_own`, and either yields
    the other."""

    assurance: str
    _own: Entries | None = None
    _are_problems = False  # Each entry must then keep its digits, however small beside the others.
    _losses: Losses | None = None
    _low_parts: LowParts | None = None  # Arithmetic drops them.
    _atol: Atol | None = None  # Its job's. What is calculated from it has that among its doubts.
    _is_from_alarm = False  # It then raises no second one.
    # Its job says that nothing could cancel or underflow. So even its small entries have digits.
    _has_relative_errors = False

    def _with(self: _Self, **attributes: Any) -> _Self:
        """The same numbers, with other `stats`, `labels` or `environments`."""
        result = object.__new__(type(self))
        vars(result).update(vars(self), **attributes)
        return result

    def _as_exact(self: _Self) -> _Self:
        """For a result that is proved to have no error."""
        shared = replace(self._shared, error_estimate=0.0, log2_error=None)
        return self._with(_shared=shared, _own=None)

    def __setattr__(self, name: str, value: Any) -> None:
        raise AttributeError(f"a result does not change, so its {name} cannot be set")

    def __getstate__(self) -> dict[str, Any]:
        return {name: one for name, one in vars(self).items() if name not in _CACHES}

    @functools.cached_property
    def _shared(self) -> Shared:
        return on_one_exponent(self._entries())

    def _entries(self, select: Selection = np.asarray) -> Entries:
        """Whether or not they are inexact."""
        return self._own.taken(select) if self._own else self._shared.entries(select)

    def _operand(self, select: Selection = np.asarray) -> Entries:
        """The entries to calculate with."""
        entries = self._entries(select)
        if not self._atol:
            return entries
        return rule.with_atol(entries, self._atol, select(self._log2_scales))

    @functools.cached_property
    @quiet
    def _log2_scales(self) -> Logs:
        """For each entry, the largest of its problem."""
        assert self._atol
        if not self._are_problems:
            shared = self._shared
            scale = log2_of(largest(shared.mantissa)) + shared.exp2
            return np.broadcast_to(scale, shared.mantissa.shape)
        sizes = self._entries().log2_sizes()
        scales = sizes.max(self._atol.own_axes, keepdims=True, initial=-math.inf)
        return np.broadcast_to(scales, sizes.shape)

    @functools.cached_property
    def _withheld(self) -> Mask | None:
        """The entries that keep the whole from leaving, if there are any."""
        if self._own and self._own.doubts and (withheld := rule.withheld(self._own)).any():
            return withheld
        return None

    def _inexact(self) -> Mask | None:
        """Likewise, but with a batch's zeros."""
        if self._own and self._own.doubts and (inexact := rule.inexact(self._own)).any():
            return inexact
        return None

    def _released(self: _Self, *, with_zeros: bool) -> _Self:
        """Itself, if its numbers may leave. `with_zeros` says that they leave together."""
        if (self._withheld if with_zeros else self._inexact()) is not None:
            raise self._alarm()
        return self

    def _alarm(self) -> Inexact:
        """The result that it carries gives out all its numbers."""
        assert self._own and self._own.doubts
        failure = self._own.doubts.failure
        reason = failure.reason
        if failure.is_inherited and not rule.is_of_atol(failure):
            reason = f"this was calculated from an inexact result, and needs its digits: {reason}"
        return Inexact(self._accepted(), failure.cause, reason)

    def _accepted(self: _Self) -> _Self:
        """With no doubts, and on one exponent."""
        shared, own = self._shared, self._entries()
        lost = lost_on(own, shared.exp2, shared.mantissa)
        noise = np.where(lost, shared.log2_noise, own.log2_errors + (own.exp2 - shared.exp2))
        entries = normalised(shared.mantissa, shared.exp2, noise)
        return self._with(
            _own=entries, _withheld=None, _losses=None, _atol=None, _is_from_alarm=True
        )

    @property
    def _shares_an_exponent(self) -> bool:
        """Whether `mantissa` holds all its problems' digits."""
        if not (self._own and self._are_problems):
            return True
        return not lost_on(self._own, self._shared.exp2, self._shared.mantissa).any()

    @property
    def mantissa(self) -> NDArray[Any]:
        """Raises Inexact also if its problems are too far apart to share `exp2`."""
        if not self._released(with_zeros=True)._shares_an_exponent:
            raise Inexact(self._accepted(), "underflow", _TOO_FAR_APART)
        return self._shared.mantissa

    @property
    def exp2(self) -> int:
        return self._shared.exp2

    @property
    def error_estimate(self) -> float:
        """Of the largest error, relative to the largest entry.

        If the tolerance was below the last digit of a double, it is that of `as_fraction()`.
        """
        stated = self._low_parts.error_estimate if self._low_parts else None
        return self._shared.error_estimate if stated is None else stated

    @property
    def _log2_error(self) -> float:
        """Of the largest error, absolute."""
        stated = self._shared.log2_error
        return self._shared.log2_noise + self.exp2 if stated is None else stated

    @property
    def value(self) -> Any:
        """The tensor in doubles: an array, or a number if there is no open index.

        Raises OverflowError rather than give infinity or a false zero.
        """
        self._released(with_zeros=True)
        if not self._own and (plain := in_range(self._shared.mantissa, self.exp2)) is not None:
            return plain
        if (value := in_doubles(self._entries(), self._are_problems)) is None:
            raise OverflowError(
                f"{self!r} is beyond the range of a float; use `mantissa` and `exp2`, or `log()`"
            )
        return value[()]

    def as_fraction(self, part: Literal["real", "imag"] | None = None) -> Any:
        """Each entry as a `fractions.Fraction`, with all 30 digits if `precision="wide"` was asked.

        A complex result needs the `part`.
        """
        if part not in (None, "real", "imag"):
            raise ValueError(f'`part` must be "real" or "imag", not {part!r:.60}')
        self._released(with_zeros=True)
        if part is None:
            self._require_real_digits()
        take: Callable[[Any], Any] = np.imag if part == "imag" else np.real
        if wide := self._low_parts:
            return fractions_of(take(wide.high), take(wide.low), wide.exp2)
        own = self._entries()
        return fractions_of(take(own.mantissa), 0, own.exp2)

    def log(self) -> Any:
        """The complex natural logarithm of each entry, however large or small."""
        with np.errstate(divide="ignore"):
            return self._logarithm(lambda numbers: np.log(numbers + 0j))

    def log10(self) -> Any:
        """The decimal logarithm of each entry's magnitude."""
        return self.log().real / math.log(10)

    def _logarithm(self, log: Callable[[Any], Any]) -> Any:
        form = self._released(with_zeros=False)._own or self._shared
        if not (self._is_from_alarm or (self._has_relative_errors and not self._own)):
            own = self._entries()
            if (poles := rule.reaches_zero(own)).any():
                raise self._with(_own=rule.with_poles(own, poles))._alarm()
        return log(form.mantissa) + form.exp2 * log(2).real

    @property
    def shape(self) -> tuple[int, ...]:
        return (self._own or self._shared).mantissa.shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def dtype(self) -> np.dtype[Any]:
        return (self._own or self._shared).mantissa.dtype

    def _require_signs(self) -> None:
        if self._own and self._own.doubts and rule.undecided(self._own).any():
            raise self._alarm()

    @quiet
    def _require_real(self) -> None:
        """Raises TypeError if an imaginary part is more than rounding error."""
        if self.dtype.kind == "c":
            own = self._entries()
            sizes = log2_of(own.mantissa)
            if not self._are_problems:
                sizes = own.log2_sizes().max(initial=-math.inf) - own.exp2
            noise = np.maximum(own.log2_errors, sizes + math.log2(LARGEST_HIDDEN_PART))
            if np.any(log2_of(own.mantissa.imag) > noise):
                raise self._not_real()

    def _require_real_digits(self, log2_least: float = -math.inf) -> None:
        """Likewise, where all digits count. An imaginary part below that size is harmless."""
        self._require_real()
        if self._low_parts and self._low_parts.has_imaginary_part(log2_least):
            raise self._not_real()

    def _not_real(self) -> TypeError:
        return TypeError(f"{self} is not real; take its `.real`, or use complex() or abs()")

    # Plain numbers and text.

    def __bool__(self) -> bool:
        self._require_signs()
        return bool((self._own or self._shared).mantissa)

    def __complex__(self) -> complex:
        return complex(self.value)

    def __float__(self) -> float:
        """Raises TypeError if the imaginary part is more than rounding error."""
        self._released(with_zeros=False)._require_real()
        if self.dtype.kind != "c":
            return float(self.value)
        own = self._entries()
        real = normalised(own.mantissa.real, own.exp2, own.log2_errors)
        return float(self._with(_own=real).value)

    def __int__(self) -> int:
        """As for a float, but a count of 12 that came out as 11.999999999999998 gives 12."""
        self._with_last_unit()
        number, log2_error = self._with_all_digits()
        whole = int(self._whole_if_it_may_be())
        if whole != round(number) and abs(float(number - round(number))) <= 2**log2_error:
            raise OverflowError(
                f"{self!r} may be {round(number)} or just short of it; use round() if it is a "
                "count, and otherwise float() first"
            )
        return whole

    def __floor__(self) -> int:
        return math.floor(self._whole_if_it_may_be())

    def __ceil__(self) -> int:
        return math.ceil(self._whole_if_it_may_be())

    def __round__(self, digits: int | None = None) -> float:
        """`round(result)` is the nearest integer, as for a network that counts something."""
        return round(self._with_last_unit() if digits is None else float(self), digits)

    def _has_last_unit(self) -> bool:
        return self._log2_error < -1

    def _with_all_digits(self) -> tuple[float | Fraction, float]:
        """As a float or a fraction, with log2 of its error."""
        number = float(self)
        if self._low_parts:
            self._require_real_digits(log2_least=-1)
            log2_error = float(np.max(self._low_parts.log2_error))
            return np.asarray(self.as_fraction("real")).item(), log2_error
        return number, self._log2_error

    def _with_last_unit(self) -> Any:
        number, log2_error = self._with_all_digits()
        if self._low_parts and log2_error >= -1:
            raise OverflowError(
                f"wide numbers do not give {self!r} to the last unit; use float() first"
            )
        if not self._low_parts and (abs(float(number)) >= 2**53 or log2_error >= -1):
            raise OverflowError(
                f"doubles do not give {self!r} to the last unit; use float() first, or contract "
                'it with precision="wide"'
            )
        return number

    def _whole_if_it_may_be(self) -> float | Fraction:
        """The error may be that of a far larger entry, so the gap must also look like rounding."""
        number, log2_error = self._with_all_digits()
        nearest = round(number)
        log2_size = math.log2(max(abs(nearest), 1))
        log2_tolerated = log2_size + rule.LOG2_TOLERANCE
        if log2_error < -1:
            log2_gap = min(log2_error, max(log2_tolerated, _LOG2_SMALL_GAP))
        else:  # Every number is that near to a whole one, so only its own digits can tell.
            log2_last_digits = -math.inf if self._low_parts else log2_size + _LOG2_LAST_DIGITS
            log2_gap = min(log2_tolerated, max(log2_last_digits, _LOG2_SMALL_GAP), 0)
        return nearest if abs(float(number - nearest)) <= 2**log2_gap else number

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        array = np.asarray(self.value, dtype=dtype)
        if copy is False:  # What is written into it would not reach the result.
            array = array.view()
            array.flags.writeable = False
        return array

    def __repr__(self) -> str:
        text = self._text(_DEFAULT_FORMAT, prefix="Result(")
        return f"Result({text}, error_estimate={self.error_estimate:.1e}, {self.assurance})"

    def __str__(self) -> str:
        return self._text(_DEFAULT_FORMAT)

    def __format__(self, spec: str) -> str:
        """Each entry as a float would be: f"{result:.2e}" gives 3.14e+1737."""
        return self._text(spec or _DEFAULT_FORMAT)

    def _text(self, spec: str, prefix: str = "") -> str:
        return array_text(self.shape, self._entries, self._withheld, spec, prefix, self._low_parts)
