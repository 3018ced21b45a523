"""The value of a network, which may be far beyond the range of a float."""

import decimal
import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from .errors import Inexact

_WIDE_DECIMALS = decimal.Context(prec=20, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
# No float survives a shift of more bits than this, and numpy's exponents are narrow integers.
_LONGEST_SHIFT = 4096
_DEFAULT_FORMAT = ".6g"
# Relative to its entry. However poor a result is, printing it hides no more than this.
_LARGEST_HIDDEN_PART = 1e-10


class Stats(dict[str, float]):
    """What a job cost. Read a figure as `stats.flops` or as `stats["flops"]`.

    The figures are `flops`, `bytes_sent`, `checkpoint_bytes`, `recoveries`, `peak_node_bytes`,
    `planning_seconds`, `queued_seconds` and `running_seconds`.
    """

    def __getattr__(self, name: str) -> float:
        if name not in self:
            raise AttributeError(name)
        return self[name]


@dataclass(frozen=True, eq=False, repr=False)
class Result:
    """The tensor `mantissa * 2**exp2`, with one axis for each index of the output."""

    mantissa: np.ndarray
    exp2: int
    error_estimate: float  # Of the largest error, relative to the largest entry.
    stats: Stats
    assurance: str = "unchecked"

    @property
    def value(self) -> Any:
        """The tensor in complex doubles: an array, or a number if there is no open index.

        Raises OverflowError rather than give infinity or a false zero.
        """
        shift = max(-_LONGEST_SHIFT, min(self.exp2, _LONGEST_SHIFT))
        value = np.empty(self.mantissa.shape, dtype=complex)
        with np.errstate(over="ignore", under="ignore"):
            value.real = np.ldexp(self.mantissa.real, shift)
            value.imag = np.ldexp(self.mantissa.imag, shift)
            lost_digits = self.mantissa.any() and np.abs(value).max() < np.finfo(float).tiny
        if lost_digits or np.isinf(value).any() or np.any((value == 0) & (self.mantissa != 0)):
            raise OverflowError(
                f"{self!r} is beyond the range of a float; use `mantissa` and `exp2`, or `log()`"
            )
        return value[()]

    def log(self) -> Any:
        """The complex natural logarithm of each entry, however large or small."""
        with np.errstate(divide="ignore"):
            return np.log(self.mantissa) + self.exp2 * math.log(2)

    def log10(self) -> Any:
        """The decimal logarithm of each entry's magnitude."""
        return self.log().real / math.log(10)

    def __complex__(self) -> complex:
        return complex(self.value)

    def __truediv__(self, norm: "Result") -> "Result":
        """Divides by a result with no open index, however large both are. It has no `stats`."""
        if not isinstance(norm, Result):
            return NotImplemented
        if norm.mantissa.ndim:
            raise ValueError(f"the divisor has shape {norm.mantissa.shape}, but must be a number")
        if not norm.mantissa:
            raise ZeroDivisionError("the divisor is zero")
        mantissa, error = self.mantissa / norm.mantissa, self.error_estimate + norm.error_estimate
        return Result(np.asarray(mantissa), self.exp2 - norm.exp2, error, Stats())

    def __repr__(self) -> str:
        text = self._text(_DEFAULT_FORMAT, prefix="Result(")
        return f"Result({text}, error_estimate={self.error_estimate:.1e}, {self.assurance})"

    def __str__(self) -> str:
        return self._text(_DEFAULT_FORMAT)

    def __format__(self, spec: str) -> str:
        """Each entry as a float would be: f"{result:.2e}" gives 3.14e+1737."""
        return self._text(spec or _DEFAULT_FORMAT)

    def _text(self, spec: str, prefix: str = "") -> str:
        return np.array2string(
            self.mantissa,
            formatter={"complex_kind": lambda entry: self._format_entry(complex(entry), spec)},
            separator=", ",
            prefix=prefix,
            threshold=16,
            edgeitems=2,
        )

    def _format_entry(self, entry: complex, spec: str) -> str:
        """Leaves out a real or imaginary part that is only the other's rounding error."""
        noise = abs(entry) * min(self.error_estimate, _LARGEST_HIDDEN_PART)
        with decimal.localcontext(_WIDE_DECIMALS):
            scale = decimal.Decimal(2) ** self.exp2
            real, imag = (
                format(decimal.Decimal(part) * scale, spec) if abs(part) > noise else ""
                for part in (entry.real, entry.imag)
            )
        if not imag:
            return real or format(0.0, spec)
        imag = imag.lstrip()
        return f"{real}{'+' if real and imag[0] not in '+-' else ''}{imag}j"


def checked_result(summary: dict[str, Any], mantissa: np.ndarray) -> Result:
    """From the JSON that the API and the command share. Raises Inexact."""
    estimate = math.inf if summary["error_estimate"] is None else summary["error_estimate"]
    result = Result(
        mantissa, summary["exp2"], estimate, Stats(summary["stats"]), summary["assurance"]
    )
    if summary["inexact"]:
        raise Inexact(result, summary["inexact_cause"], summary["inexact_reason"])
    return result
