"""Recognises an exact count in a job of format 9 or before, whose engine does not say so.

If all terms are whole, none is negative, and their total is below 2^53, then every partial sum that
reaches the total fits a double. So nothing was rounded, in whatever order they were added.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .earlier_claims import MOST_RUNS_WITHOUT_UNDERFLOW
from .network import Network
from .result import Result
from .values.doubles import largest, shifted

# The engine splits no other tensors: see src/network/split_tensors.cc.
_LEAST_AXES_OF_A_HALF, _LARGEST_SPLIT_TENSOR = 2, 81
_ENTRIES_AT_ONCE = 2**13  # So a large tensor is not copied, and one with fractions is hardly read.


@dataclass(frozen=True)
class Counting:
    """Stands for a network whose entries are whole and not negative."""

    splittable: list[NDArray[np.int64]]  # Copies of the tensors that the engine may have split.

    @classmethod
    def of(cls, network: Network) -> "Counting | None":
        if network.factors or not all(map(_holds_counts, network.arrays)):
            return None
        return cls(
            [
                array.real.astype(np.int64)
                for array in network.arrays
                if array.ndim >= 2 * _LEAST_AXES_OF_A_HALF and array.size <= _LARGEST_SPLIT_TENSOR
            ]
        )

    def proved(self, result: Result) -> Result:
        """The network's result, with no error if it is sure to have none."""
        if _may_be_exact_count(result) and all(map(_splits_into_whole_terms, self.splittable)):
            return result._as_exact()
        return result


def _may_be_exact_count(result: Result) -> bool:
    return bool(
        result._has_relative_errors
        and -2 < result._log2_error < 53
        and result.stats.runs <= MOST_RUNS_WITHOUT_UNDERFLOW
        and result._inexact() is None
        and result._shares_an_exponent
        and shifted(largest(result.mantissa), result.exp2) < 2**53
    )


def _holds_counts(array: NDArray[Any]) -> bool:
    for first in range(0, array.size, _ENTRIES_AT_ONCE):
        part = array.flat[first : first + _ENTRIES_AT_ONCE]
        if not (part == np.rint(part.real).clip(0, 2**53)).all():
            return False
    return array.size > 0


def _splits_into_whole_terms(tensor: NDArray[np.int64]) -> bool:
    """A split writes each row as a combination of a few of them, and may use fractions for that.

    It does no harm if each row is a multiple of a single one, since all terms are then as before.
    """
    for matrix in _unfoldings(tensor):
        rank = np.linalg.matrix_rank(matrix)
        if 2 * rank <= min(matrix.shape):
            rows = matrix[matrix.any(1)]
            if len(np.unique(rows // np.gcd.reduce(rows, 1)[:, None], axis=0)) > rank:
                return False
    return True


def _unfoldings(tensor: NDArray[np.int64]) -> Iterator[NDArray[np.int64]]:
    for count in range(_LEAST_AXES_OF_A_HALF, tensor.ndim - _LEAST_AXES_OF_A_HALF + 1):
        for axes in itertools.combinations(range(tensor.ndim), count):
            moved = np.moveaxis(tensor, axes, range(count))
            yield moved.reshape(math.prod(moved.shape[:count]), -1)
