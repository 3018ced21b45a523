"""Chooses which tensors of a sweep to merge into one operand, as circuit simulators fuse gates."""

import math

from ..workloads.problem import Problem


def merge_groups(problem: Problem, after: list[set[int]], most_elements: int) -> list[list[int]]:
    """Groups in the order of the sweep. No tensor comes before those in its entry of `after`."""
    merger, groups = _Merger(problem, after, most_elements), []
    while ready := merger.ready([]):
        groups.append(max((merger.grow([first]) for first in ready), key=len))
        merger.take(groups[-1])
    return groups


class _Merger:
    def __init__(self, problem: Problem, after: list[set[int]], most_elements: int):
        self._labels = [frozenset(labels) for labels in problem.inputs]
        self._sizes = problem.size_dict
        self._most_elements = most_elements
        self._waits_for = {tensor: set(earlier) for tensor, earlier in enumerate(after)}
        self._followers = [[] for _ in after]
        for tensor, earlier in enumerate(after):
            for other in earlier:
                self._followers[other].append(tensor)
        self._front = {tensor for tensor, earlier in enumerate(after) if not earlier}

    def ready(self, group: list[int]) -> list[int]:
        """The tensors that could join the group next."""
        members = set(group)
        near = self._front.union(*(self._followers[tensor] for tensor in group)) - members
        return sorted(tensor for tensor in near if self._waits_for[tensor] <= members)

    def take(self, group: list[int]) -> None:
        self._front = set(self.ready(group))
        for tensor in group:
            for follower in self._followers[tensor]:
                self._waits_for[follower].remove(tensor)

    def grow(self, group: list[int]) -> list[int]:
        """Widens the group while it fits, each time where that lets in the most tensors."""
        while True:
            options = [self._fill([*group, tensor]) for tensor in self.ready(group)]
            options = [one for one in options if self._elements(one) <= self._most_elements]
            if not options:
                return group
            group = max(options, key=lambda one: len(one) / math.log2(2 * self._elements(one)))

    def _fill(self, group: list[int]) -> list[int]:
        """Adds the tensors that leave the operand no larger."""
        elements = self._elements(group)
        for tensor in self.ready(group):
            if self._elements([*group, tensor]) <= elements:
                return self._fill([*group, tensor])
        return group

    def _elements(self, group: list[int]) -> int:
        labels = frozenset()
        for tensor in group:
            labels ^= self._labels[tensor]
        return math.prod(self._sizes[label] for label in labels)
