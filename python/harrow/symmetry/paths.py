"""Translates between SSA paths over the user's tensors, and those with the tensors of signs too."""

import itertools
from collections import defaultdict
from collections.abc import Hashable, Sequence

from .arrays import Labels

Path = Sequence[Sequence[int]]


def path_with_signs(
    path: Path, inputs: Sequence[Labels], signs: Sequence[Labels]
) -> list[list[int]]:
    """The signs follow `inputs`. Each joins the first tensor that has met all of its indices."""
    waiting = defaultdict(list)
    for number, labels in enumerate(signs):
        for label in labels:
            waiting[label].append(number)
    left = set(range(len(signs)))
    pairs: list[list[int]] = []
    fresh = itertools.count(len(inputs) + len(signs))

    def absorb(tensor: int, met: set[Hashable], candidates: set[int]) -> int:
        for number in sorted(candidates & left):
            if met.issuperset(signs[number]):
                left.remove(number)
                pairs.append([tensor, len(inputs) + number])
                tensor = next(fresh)
        return tensor

    def meet(tensor: int, met: set[Hashable], new: set[Hashable]) -> tuple[int, set[Hashable]]:
        met |= new
        return absorb(tensor, met, {number for label in new for number in waiting[label]}), met

    live = [meet(number, set(), set(labels)) for number, labels in enumerate(inputs)]
    for step in path:
        pairs.append([live[operand][0] for operand in step])
        fewer, more = sorted((live[operand][1] for operand in step), key=len)
        live.append(meet(next(fresh), more, fewer))
    absorb(*live[-1], left)
    return pairs


def path_without_signs(path: Path, tensors: int) -> list[tuple[int, int]]:
    """Over the first `tensors` alone."""
    ours: list[int | None] = [*range(tensors), *[None] * (len(path) + 1 - tensors)]
    pairs: list[tuple[int, int]] = []
    for first, second in ((ours[left], ours[right]) for left, right in path):
        if first is None or second is None:
            ours.append(second if first is None else first)
        else:
            ours.append(tensors + len(pairs))
            pairs.append((first, second))
    return pairs
