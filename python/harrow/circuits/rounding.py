"""Rounds the numbers that Harrow computes for a network, so that a job's check covers that.

A check moves each tensor by itself, so the noise of n tensors grows as the root of n. But n copies
of one rounded gate have the same error, which grows as n. So Harrow computes such numbers in long
doubles, and rounds each copy up or down at random, with the odds that make its mean exact.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .exact_zeros import Tensor

# So few go to the nearest doubles, since even their errors in full are within the least margin.
_ROUNDED_TO_THE_NEAREST = 16
_IN_DOUBLES = {np.longdouble: np.float64, np.clongdouble: np.complex128}


def is_long(array: NDArray[Any]) -> bool:
    return array.dtype.type in _IN_DOUBLES


def nearest(array: NDArray[Any]) -> NDArray[Any]:
    return array.astype(_IN_DOUBLES[array.dtype.type]) if is_long(array) else array


class Rounding:
    """For the tensors of one network. The same tensors always get the same doubles."""

    def __init__(self) -> None:
        self._random = np.random.default_rng(0)
        self._rounded = 0

    def once(self, tensors: list[Tensor]) -> list[Tensor]:
        return self.repeated(tensors, 1)[0]

    def repeated(self, tensors: list[Tensor], count: int) -> list[list[Tensor]]:
        """So many copies of the list. Arrays of doubles stay as they are."""
        copies = [self._copies(array, count) for array, _ in tensors]
        return [
            [(own[number], labels) for own, (_, labels) in zip(copies, tensors, strict=True)]
            for number in range(count)
        ]

    def _copies(self, array: NDArray[Any], count: int) -> list[NDArray[Any]]:
        doubles = nearest(array)
        if doubles is array or (doubles == array).all():
            return [doubles] * count
        plain = min(count, max(_ROUNDED_TO_THE_NEAREST - self._rounded, 0))
        self._rounded += count
        parts = doubles.ravel().view(np.float64)
        rests = (array - doubles).ravel().view(np.longdouble)
        others = np.nextafter(parts, np.where(rests > 0, np.inf, -np.inf))
        odds = (rests / (others - parts)).astype(float)
        # Numbers of one size get one draw, so a gate keeps its symmetries and its rank.
        multipliers = self._random.bit_generator.random_raw((count - plain, 1))
        keys = np.abs(parts).view(np.uint64) | np.uint64(1)
        drawn = np.where(multipliers * keys < odds * 2.0**64, others, parts)
        return [doubles] * plain + [one.view(doubles.dtype).reshape(array.shape) for one in drawn]
