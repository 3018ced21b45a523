"""The types of OpenQASM 3's numbers.

By the standard, a narrow type rounds or wraps its values, but most programs compute in doubles.
So a value is taken if its type leaves it as it is, and refused otherwise.
"""

import math
from collections.abc import Callable

import numpy as np

from ..errors import Refused

Number = int | float  # In version 2 there are only floats.
NUMBER_TYPES = ("int", "uint", "float", "angle")

_FLOATS = {16: np.float16, 32: np.float32}
_DIGITS_OF_A_DOUBLE = 53


class _Narrow(float):
    """A value of `angle`, or of a `float` with fewer than 64 bits."""

    kind: str
    width: int

    def __new__(cls, value: Number, kind: str, width: int) -> "_Narrow":
        if not (_is_angle(value, width) if kind == "angle" else _is_float(value, width)):
            raise Refused(f"the type {kind}[{width}] would round or wrap {value}; use float[64]")
        self = super().__new__(cls, value)
        self.kind, self.width = kind, width
        return self


def whole(value: Number) -> int:
    if value % 1:
        raise Refused(f"{value} is not a whole number")
    return int(value)


def cast_to(kind: str, width: int | None) -> Callable[[Number], Number]:
    width = 64 if width is None else width
    if kind not in NUMBER_TYPES or width < 1:
        raise Refused(f"the type {kind}[{width}] is not read; use float[64]")
    if kind == "float" and width >= 64:
        return float
    if kind in ("float", "angle"):
        return lambda value: _Narrow(value, kind, width)
    lowest = 0 if kind == "uint" else -(2 ** (width - 1))

    def integer(value: Number) -> int:
        if not lowest <= whole(value) < lowest + 2**width:
            raise Refused(f"{value} does not fit {kind}[{width}]")
        return whole(value)

    return integer


def in_type_of(operands: list[Number], result: Number) -> Number:
    """What is computed from narrow values may be narrow too, so it must fit each of their types."""
    narrow = [one for one in operands if isinstance(one, _Narrow)]
    if float in map(type, operands):  # A double widens a float, but not an angle.
        narrow = list(filter(is_angle, narrow))
    for one in sorted(narrow, key=lambda one: -one.width):
        result = _Narrow(result, one.kind, one.width)
    return result


def is_angle(value: Number) -> bool:
    return isinstance(value, _Narrow) and value.kind == "angle"


def _is_angle(value: Number, width: int) -> bool:
    steps = math.ldexp(value / math.tau, min(width, 64))
    is_on_a_step = width >= _DIGITS_OF_A_DOUBLE or abs(steps - round(steps)) <= 2 * math.ulp(steps)
    return 0 <= value < math.tau and is_on_a_step


def _is_float(value: Number, width: int) -> bool:
    with np.errstate(over="ignore"):
        return width in _FLOATS and float(_FLOATS[width](value)) == value
