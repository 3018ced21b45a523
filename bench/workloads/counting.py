"""Counts the flops of an order that is written out by hand."""

import math
from collections.abc import Hashable, Iterable

from .problem import Cost

Indices = frozenset[Hashable]


class Tally:
    """Contracts sets of indices in place of tensors. No index may be on more than two tensors."""

    def __init__(self, sizes: dict[Hashable, int]):
        self._sizes = sizes
        self._flops = 0
        self._largest = 1

    def contract(self, left: Indices, right: Indices) -> Indices:
        if left and right:
            self._flops += 8 * self._elements(left | right)
        self._largest = max(self._largest, self._elements(left ^ right))
        return left ^ right

    def absorb(self, tensors: Iterable[Indices], into: Indices = frozenset()) -> Indices:
        for tensor in tensors:
            into = self.contract(into, tensor)
        return into

    def cost(self) -> Cost:
        return Cost(float(self._flops), self._largest)

    def _elements(self, indices: Indices) -> int:
        return math.prod(self._sizes[index] for index in indices)
