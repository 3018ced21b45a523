"""The labels of a result's axes: what indexing leaves of them, and how two results' axes meet."""

from collections.abc import Hashable
from typing import Any

import numpy as np

Labels = tuple[Hashable, ...]


class MovedLabels(Labels):
    """Of axes that were moved by position, as in `rho.T`. Arithmetic must not move them back."""


class NumberedLabels(Labels):
    """After `rho.transpose(1, 0)`, whose numbers are its labels but may be meant as positions."""


def axis_of(labels: Labels | None, label: Hashable) -> int:
    if not labels or label not in labels:
        raise KeyError(f"no axis is labelled {label!r}; the labels are {labels}")
    return labels.index(label)


def transposed(labels: Labels | None, given: Labels) -> Labels:
    """The labels after `transpose(*given)`. Raises ValueError if numpy would give another order."""
    axes, count = [axis_of(labels, label) for label in given], len(given)
    numbers = {number: number % count for number in range(-count, count)}
    if not set(given) <= numbers.keys():
        return given
    positions = [numbers[label] for label in given]  # type: ignore[index]
    if positions != axes and sorted(positions) == sorted(axes):
        raise ValueError(
            f"the numbers {given} may be labels or positions, since the labels are {labels}; "
            f"write `np.transpose(result, {axes})` for labels, or "
            f"`np.transpose(result, {positions})` for positions"
        )
    return NumberedLabels(given)


def matched(ours: Labels | None, theirs: Labels | None) -> tuple[Labels, bool]:
    """The labels of what two results give, and whether the second needs our order of axes."""
    labels, must_turn = ours or theirs or (), False
    kinds = type(ours), type(theirs)
    if ours and theirs and ours != theirs:
        if set(ours) != set(theirs):
            raise ValueError(f"the labels {ours} and {theirs} do not match")
        if MovedLabels in kinds:
            labels = ()  # Each axis has two.
        elif NumberedLabels in kinds:
            raise ValueError(
                "the numbers given to `transpose` may be labels or positions; for positions "
                "use `np.transpose`, and for labels leave it out, since axes meet by those"
            )
        else:
            must_turn = True
    return MovedLabels(labels) if MovedLabels in kinds else labels, must_turn


def left_after(labels: Labels | None, index: Any) -> Labels | None:
    """After numpy's basic indexing. A list, a mask or a new axis makes axes that have no label."""
    parts = list(index) if isinstance(index, tuple) else [index]
    basic = (
        type(part) in (int, slice, type(...)) or isinstance(part, np.integer) for part in parts
    )
    if labels is None or not all(basic):
        return None
    if ... not in parts:
        parts.append(...)
    at = parts.index(...)
    parts[at : at + 1] = [slice(None)] * (len(labels) - len(parts) + 1)
    kept = (label for label, part in zip(labels, parts, strict=True) if type(part) is slice)
    return type(labels)(kept)
