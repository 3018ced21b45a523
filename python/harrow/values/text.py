"""Prints entries of any size as floats would be printed."""

import decimal
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from .doubles import TINY, shifted
from .entries import Entries, Mask, Selection
from .low_parts import LowParts

# Relative to its entry. However poor a result is, printing it hides no more than this.
LARGEST_HIDDEN_PART = 1e-10
_WIDE_DECIMALS = decimal.Context(prec=20, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
_DECIMALS_OF_LOW_PARTS = decimal.Context(prec=36, Emax=decimal.MAX_EMAX, Emin=decimal.MIN_EMIN)
_MOST_SHOWN, _EDGE = 16, 2


def array_text(
    shape: tuple[int, ...],
    take: Callable[[Selection], Entries],
    withheld: Mask | None,
    spec: str,
    prefix: str,
    low_parts: LowParts | None,
) -> str:
    """Of a large array it takes only the edges. A `withheld` entry is shown as "inexact"."""
    is_abridged = math.prod(shape) > _MOST_SHOWN
    # numpy puts its dots in place of the middle one.
    edges = [*range(_EDGE + 1), *range(-_EDGE, 0)]
    index = np.ix_(*(edges if is_abridged and n > len(edges) else range(n) for n in shape))
    shown = take(lambda array: array[index])
    hidden = np.zeros(shown.mantissa.shape, bool) if withheld is None else withheld[index]
    wide = low_parts and low_parts.taken(lambda array: array[index])

    def text(place: Any) -> str:
        if hidden.flat[place]:
            return "inexact"

        def entry(array: Any) -> Any:
            return array.flat[place]

        return _entry_text(shown.taken(entry), wide and wide.taken(entry), spec)

    return np.array2string(
        np.arange(hidden.size).reshape(hidden.shape),
        formatter={"all": text},
        separator=", ",
        prefix=prefix,
        threshold=0 if is_abridged else _MOST_SHOWN,
        edgeitems=_EDGE,
    )


def _entry_text(entry: Entries, wide: LowParts | None, spec: str) -> str:
    """Leaves out a real or imaginary part that is only the other's rounding error."""
    number, exp2 = complex(entry.mantissa), int(entry.exp2)
    log2_error = float(wide.log2_error - exp2 if wide else entry.log2_errors)
    noise = min(abs(number) * LARGEST_HIDDEN_PART, 2 ** min(log2_error, 0))
    if not math.isfinite(abs(number)):
        noise = 0
    parts = number.real, number.imag
    with decimal.localcontext(_WIDE_DECIMALS):
        digits = _all_digits(wide) if wide else [_decimal(part, exp2) for part in parts]
        real, imag = (
            "" if abs(part) <= noise else format(shown, spec)
            for part, shown in zip(parts, digits, strict=True)
        )
    if not imag:
        return real or format(0.0, spec)
    imag = imag.lstrip()
    return f"{real}{'+' if real and imag[0] not in '+-' else ''}{imag}j"


def _decimal(part: float, exp2: int) -> decimal.Decimal:
    if TINY <= abs(plain := float(shifted(part, exp2))) < math.inf:
        return +decimal.Decimal(plain)
    return decimal.Decimal(part) * decimal.Decimal(2) ** exp2


def _all_digits(wide: LowParts) -> list[decimal.Decimal]:
    """Of one entry's real and imaginary part."""
    high, low = complex(wide.high), complex(wide.low)
    with decimal.localcontext(_DECIMALS_OF_LOW_PARTS):
        parts = [
            (decimal.Decimal(first) + decimal.Decimal(second)) * decimal.Decimal(2) ** wide.exp2
            for first, second in ((high.real, low.real), (high.imag, low.imag))
        ]
        # Or 7 would be printed as 7.00.
        return [whole if (whole := one.to_integral()) == one else one.normalize() for one in parts]
