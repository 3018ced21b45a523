"""Scales plain doubles by powers of two."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

TINY = float(np.finfo(float).tiny)  # A smaller double has fewer digits.
LOG2_TINY, LOG2_LEAST = -1022, -1074
# Not even a long double survives a longer shift, and numpy's exponents are narrow integers.
_LONGEST_SHIFT = 2**16


def shifted(values: Any, bits: Any) -> NDArray[Any]:
    """`values * 2**bits`, which is exact unless it overflows or underflows."""
    if isinstance(bits, np.ndarray) and bits.ndim:
        bits = bits.clip(-_LONGEST_SHIFT, _LONGEST_SHIFT).astype(np.intc)
    else:
        bits = max(-_LONGEST_SHIFT, min(int(bits), _LONGEST_SHIFT))
    scaled = np.array(values)
    with np.errstate(over="ignore", under="ignore"):
        for part in (scaled.real, scaled.imag) if scaled.dtype.kind == "c" else (scaled,):
            np.ldexp(part, bits, out=part)
    return scaled


def in_range(values: NDArray[Any], bits: int) -> Any:
    """`values * 2**bits` in two passes, if that is plainly exact, finite and not tiny; or None."""
    if abs(bits) > 1000 or not values.size:
        return None
    try:
        with np.errstate(all="raise"):
            product = values * 2.0**bits
            is_ordinary = values.size * 2.0**-1000 < abs(product.sum()) < math.inf
    except FloatingPointError:
        return None
    return product if is_ordinary else None


def largest(values: Any) -> float:
    """The largest magnitude; 0 if there is no entry."""
    return float(np.max(np.abs(values), initial=0))


def widened(values: Any) -> NDArray[Any]:
    """In long doubles, whose range holds products of doubles."""
    array = np.asarray(values)
    return array.astype(np.result_type(array, np.longdouble))
