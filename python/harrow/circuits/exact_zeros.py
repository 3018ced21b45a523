"""Simplifies a network by its exact zeros. Entries are only selected and moved, so none is rounded.

Each rule drops only terms of the sum in which one tensor's entry is zero:

- If a tensor is zero unless an index has one value, the index is fixed to it on every tensor.
- If it is zero unless two indices are equal, they become one index on every tensor.
- If it is zero unless they are opposite, one is first reversed on every tensor.

An open index is never fixed, reversed or removed. No tensor ever has an index twice, so "the axis
of an index" is always one axis.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Sequence

import numpy as np

Tensor = tuple[np.ndarray, Sequence[Hashable]]


def simplified(tensors: Iterable[Tensor], output: Collection[Hashable]) -> list[Tensor]:
    """As many tensors, in the same order, whose network has the same value."""
    network = _Network(tensors, output)
    while network.unseen:
        network.simplify_by(network.unseen.popitem()[0])
    return list(zip(network.arrays, network.labels, strict=True))


class _Network:
    def __init__(self, tensors: Iterable[Tensor], output: Collection[Hashable]):
        self.arrays: list[np.ndarray] = []
        self.labels: list[list[Hashable]] = []
        self.unseen: dict[int, None] = {}  # Tensors that have changed since they were examined.
        self._output = set(output)
        self._holders: dict[Hashable, set[int]] = defaultdict(set)
        for number, (array, labels) in enumerate(tensors):
            self.arrays.append(array)
            self.labels.append([])
            self._set(number, array, list(labels))

    def simplify_by(self, number: int) -> None:
        """Applies one rule, if this tensor allows any."""
        labels, nonzero = self.labels[number], np.asarray(self.arrays[number] != 0)
        count = np.count_nonzero(nonzero)
        if count == nonzero.size and 1 not in nonzero.shape:
            return
        for axis, label in enumerate(labels):
            if label not in self._output:
                used = nonzero.any(tuple(other for other in range(len(labels)) if other != axis))
                if np.count_nonzero(used) <= 1:
                    return self._fix(label, int(used.argmax()))
        for axes in itertools.combinations(range(len(labels)), 2):
            kept, dropped = sorted((labels[axis] for axis in axes), key=self._claim, reverse=True)
            if dropped in self._output or nonzero.shape[axes[0]] != nonzero.shape[axes[1]]:
                continue
            if np.count_nonzero(nonzero.diagonal(0, *axes)) == count:
                return self._rename(dropped, kept)
            if np.count_nonzero(np.flip(nonzero, axes[0]).diagonal(0, *axes)) == count:
                self._reverse(dropped)
                return self._rename(dropped, kept)

    def _claim(self, label: Hashable) -> tuple[bool, int]:
        """To stay when two indices become one. That on fewer tensors is less work to rename."""
        return label in self._output, len(self._holders[label])

    def _fix(self, label: Hashable, value: int) -> None:
        for number in sorted(self._holders.pop(label)):
            labels = self.labels[number]
            entries = self.arrays[number].take(value, labels.index(label))
            self._set(number, np.asarray(entries), [own for own in labels if own != label])

    def _reverse(self, label: Hashable) -> None:
        for number in self._holders[label]:
            self.arrays[number] = np.flip(self.arrays[number], self.labels[number].index(label))

    def _rename(self, old: Hashable, new: Hashable) -> None:
        for number in sorted(self._holders.pop(old)):
            labels = [new if own == old else own for own in self.labels[number]]
            self._set(number, self.arrays[number], labels)

    def _set(self, number: int, array: np.ndarray, labels: list[Hashable]) -> None:
        """Takes the diagonal of an index that is repeated."""
        distinct = list(dict.fromkeys(labels))
        if len(distinct) < len(labels):
            array = np.einsum(array, list(map(distinct.index, labels)), range(len(distinct)))
        self.arrays[number], self.labels[number] = array, distinct
        for label in distinct:
            self._holders[label].add(number)
        self.unseen[number] = None
