"""From a network of symmray's arrays to one of plain arrays with the same value."""

from collections import Counter
from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from ..errors import Refused
from .arrays import (
    Array,
    Labels,
    Places,
    dense,
    find_bases,
    in_blocks,
    is_fermionic,
    is_symmray,
    own_states,
)
from .drawing import draw
from .fermions import Leg, exchanges, legs_of, open_legs, with_signs
from .numbering import require_sorted_output


def plain_network(
    arrays: Sequence[Any],
    inputs: Sequence[Labels],
    output: Labels,
    tags: Sequence[Collection[Hashable]],
    unchanged: int,
    open_sizes: Mapping[Hashable, dict[Any, int]] | None = None,
) -> list[tuple[Array, Labels]]:
    """The given tensors, in their order, and then any that hold only the signs of fermions.

    The first `unchanged` are only made dense. The others may take signs, and further axes for them.
    `open_sizes` has the sectors of open indices whose basis the caller has given.
    """
    given, arrays = arrays, list(map(in_blocks, arrays))
    bases = find_bases(arrays, inputs)
    require_sorted_output(given, inputs, set(output) - set(open_sizes or ()))
    for label, sizes in (open_sizes or {}).items():
        bases[label].sizes = sizes
    tensors: list[tuple[Array, Labels]] = []
    legs: list[list[Leg]] = []
    known: dict[Hashable, Places] = {}
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        what = f"tensor {number}"
        legs.append(legs_of(array, labels, what) if is_fermionic(array) else [])
        if is_symmray(array):
            array = dense(array, [bases[label] for label in labels], what, known)
        tensors.append((array, labels))
    if not any(legs):
        return tensors

    parities = {label: basis.parities() for label, basis in bases.items() if basis.symmetry}
    output = [label for label in output if label in parities]
    ends = Counter(label for own in legs for label, _ in own) + Counter(output)
    for number, own in enumerate(legs):
        for label, _ in own:
            if label in parities and ends[label] != 2:
                raise Refused(
                    f"the fermionic index {label!r} of tensor {number} has no defined sign: it "
                    "must either join two tensors, or be in the output once"
                )
    marks = [
        abs(array).max(initial=0) if own else None
        for (array, _), own in zip(tensors, legs, strict=True)
    ]
    places = draw(inputs, tags, marks)
    pairs = exchanges(legs, places, open_legs(arrays, output))
    return with_signs(tensors, places, pairs, parities, unchanged)


def in_own_shapes(
    arrays: Sequence[Any], inputs: Sequence[Labels], tensors: list[tuple[Array, Labels]]
) -> list[tuple[Array, Labels]]:
    """Their unchanged `plain_network`, in which each has the shape of its `to_dense()` again.

    So has its environment, then. A further tensor puts an axis's states among those of its bond.
    """
    arrays = list(map(in_blocks, arrays))
    bases, tensors = find_bases(arrays, inputs), list(tensors)
    for number, (array, labels) in enumerate(zip(arrays, inputs, strict=True)):
        if not is_symmray(array):
            continue
        entries, own = tensors[number][0], list(labels)
        for axis, states in enumerate(own_states(array, [bases[label] for label in labels])):
            if len(states) < entries.shape[axis]:
                own[axis] = (labels[axis], "of tensor", number, axis)
                tensors.append((np.eye(entries.shape[axis])[states], (own[axis], labels[axis])))
                entries = entries.take(states, axis)
        tensors[number] = entries, own
    return tensors
