"""Rounds the numbers that Harrow computes for a network, so that a job's check covers that.

A check moves each tensor by itself, so the noise of n tensors grows as the root of n. But n copies
of one rounded gate have the same error, which grows as n. So Harrow computes such numbers in long
doubles, and rounds each copy up or down at random, with the odds that make its mean exact.
"""

from collections import defaultdict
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
        alike: dict[Any, list[int]] = defaultdict(list)
        for place, (array, _) in enumerate(tensors):
            if is_long(array):
                alike[array.dtype, array.shape].append(place)
        copies = [list(tensors) for _ in range(count)]
        for places in alike.values():
            stacks = self._copies(np.array([tensors[place][0] for place in places]), count)
            for copy, stack in zip(copies, stacks, strict=True):
                for number, place in enumerate(places):
                    copy[place] = stack[number, ...], tensors[place][1]
        return copies

    def _copies(self, stack: NDArray[Any], count: int) -> NDArray[Any]:
        """The stack has tensors of one shape. The outcome has one more axis, for the copies."""
        doubles = nearest(stack)
        parts = doubles.reshape(len(stack), -1).view(np.float64)
        rests = (stack - doubles).reshape(len(stack), -1).view(np.longdouble)
        others = np.nextafter(parts, np.where(rests > 0, np.inf, -np.inf))
        odds = (rests / (others - parts)).astype(float)
        # Numbers of one size get one draw, so a gate keeps its symmetries and its rank.
        keys = np.abs(parts).view(np.uint64) | np.uint64(1)
        multipliers = self._random.bit_generator.random_raw((count, len(stack), 1))
        multipliers.flat[: max(_ROUNDED_TO_THE_NEAREST - self._rounded, 0)] = (
            2**63
        )  # They draw 1/2.
        self._rounded += multipliers.size
        drawn = np.where(multipliers * keys < odds * 2.0**64, others, parts)
        return drawn.view(doubles.dtype).reshape(count, *stack.shape)
