"""Networks of one structure with many sets of values, each of which is a *sample*."""

import copy
import math
from collections import Counter
from collections.abc import Hashable, Iterable
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import Refused
from .network import Labels, Network, Structure, as_doubles, as_network, is_from_quimb, is_tree
from .options import may_keep_low_parts

_MOST_SAMPLES = 2**24  # As in the engine.
# An open index is a sweep if it lies on so many tensors, and on such a share of all.
_LEAST_SWEPT_TENSORS, _LEAST_SWEPT_SHARE = 8, 1 / 4
_SAFE_LOG2_SPAN = 600  # Of problems that share an exponent. The rest is for their low parts.
# These speak of the network as a whole, and would mean something else for one sample.
_OPTIONS_FOR_THE_WHOLE = ("environments", "gang_size", "max_width", "min_slices", "sliced_indices")


class _SampleIndex:
    """A label that no user has."""

    def __repr__(self) -> str:
        return "sample"


def as_samples(
    arrays: Any, inputs: Iterable[Labels] | None, output: Labels | None, optimize: Any = None
) -> Network:
    """An array with one more axis than it has labels has the samples on its first."""
    if inputs is None and is_tree(optimize):
        inputs = optimize.inputs
    if inputs is None or is_from_quimb(arrays):
        raise TypeError("give arrays with `inputs`; those that vary have the samples on axis 0")
    arrays = [_stacked(array, f"tensor {number}") for number, array in enumerate(arrays)]
    given = [tuple(labels) for labels in inputs]
    if len(arrays) != len(given):
        raise Refused(f"there are {len(arrays)} arrays, but labels for {len(given)}")
    varying = [k for k, array in enumerate(arrays) if array.ndim == len(given[k]) + 1]
    if not varying:
        raise Refused("no array has one more axis than it has labels, so there are no samples")

    count, index = len(arrays[varying[0]]), _SampleIndex()
    of_one, with_index = list(arrays), list(given)
    for k in varying:
        if len(arrays[k]) != count:
            raise Refused(
                f"tensor {k} has {len(arrays[k])} samples, but tensor {varying[0]} has {count}"
            )
        of_one[k], with_index[k] = np.broadcast_to(0.0, arrays[k].shape[1:]), (index, *given[k])
    one = as_network(of_one, given, output, optimize).structure
    structure = Structure(with_index, one.output, {**one.sizes, index: count}, given)
    structure.sample_index = (index,)
    return Network(structure, arrays, [])


def _stacked(samples: Any, what: str) -> NDArray[Any]:
    """From an array, or a list with one for each sample."""
    try:
        return as_doubles(samples, what)
    except Refused:
        shapes = []
        for number, one in enumerate(samples if isinstance(samples, list | tuple) else ()):
            shapes.append(as_doubles(one, f"{what} of sample {number}").shape)
            if shapes[-1] != shapes[0]:
                raise Refused(
                    f"{what} has shape {shapes[-1]} in sample {number}, but {shapes[0]} in sample 0"
                ) from None
        raise


def count_samples(network: Network) -> int:
    return math.prod(network.structure.sizes[label] for label in network.structure.sample_index)


def problems_as_samples(network: Network) -> Network | None:
    """With a sample for each value of the open indices that lie on several tensors, if any do."""
    old = network.structure
    indices = list(problem_indices(old))
    if old.sample_index or not 1 < math.prod(old.sizes[one] for one in indices) <= _MOST_SAMPLES:
        return None
    structure = copy.copy(old)
    structure.sample_index = indices[:1]  # The engine adds the others.
    return replace(network, structure=structure)


def sweep_as_samples(
    network: Network,
    options: dict[str, Any],
    *,
    may_be_norm: bool = True,
    is_only_job: bool = False,
) -> Network:
    """As `problems_as_samples`, where that is sure to lose nothing; otherwise unchanged.

    Samples share no work. Nor do they get a norm's real form, symmetry sectors or rounded splits.
    And they have no low parts. But if no second job can follow, problems that may be too far apart
    for one exponent get their first 16 digits as samples, if those can meet the tolerance.
    """
    holders = problem_indices(network.structure)
    least = max(_LEAST_SWEPT_TENSORS, _LEAST_SWEPT_SHARE * len(network.arrays))
    if min(holders.values(), default=0) < least or any(map(options.get, _OPTIONS_FOR_THE_WHOLE)):
        return network
    if may_keep_low_parts(network.structure, options):
        needs_them = may_keep_low_parts(network.structure, options | {"precision": None})
        if needs_them or not (is_only_job and _may_be_far_apart(network, list(holders))):
            return network
    for array, labels in zip(network.arrays, network.structure.inputs, strict=True):
        own_axes = [axis for axis, label in enumerate(labels) if label not in holders]
        if not _is_plain(array, own_axes, may_be_norm):
            return network
    return problems_as_samples(network) or network


def _may_be_far_apart(network: Network, problems: list[Hashable]) -> bool:
    """No term of a problem is fainter, beside the others', than its faintest entries make it."""
    log2_shares: Any = 0
    for array, labels in zip(network.arrays, network.structure.inputs, strict=True):
        if not (kept := [labels.index(label) for label in problems if label in labels]):
            continue
        counts = [array.shape[axis] for axis in kept]
        sizes = abs(np.moveaxis(array, kept, range(len(kept)))).reshape(math.prod(counts), -1)
        largest = sizes.max(0)
        # Where an entry is missing altogether, only the least term may be left.
        lacks_some = ((sizes == 0) & (largest > 0)).any(1, keepdims=True)
        with np.errstate(all="ignore"):
            own = np.log2(sizes) - np.log2(np.where(lacks_some, largest.sum(), largest))
        shape = [network.structure.sizes[one] if one in labels else 1 for one in problems]
        log2_shares = log2_shares + own.min(1, initial=0, where=sizes > 0).reshape(shape)
    return bool(np.min(log2_shares) < -_SAFE_LOG2_SPAN)


def _is_plain(array: NDArray[Any], own_axes: list[int], may_be_norm: bool) -> bool:
    """Whether it is a matrix, a copy tensor, or has no zeros and is no part of a complex norm."""
    if len(own_axes) <= 2 or (not (may_be_norm and np.iscomplexobj(array)) and array.all()):
        return True
    sizes = [array.shape[axis] for axis in own_axes]
    return bool(np.count_nonzero(array) * math.prod(sizes) <= array.size * min(sizes))


def problem_indices(structure: Structure) -> dict[Hashable, int]:
    """In the order of the output, each with the number of its tensors."""
    if not (wanted := set(structure.output) - set(structure.joint)):
        return {}
    holders = Counter(one for labels in structure.inputs for one in wanted.intersection(labels))
    return {
        one: holders[one]
        for one in structure.output
        if holders[one] > 1 and structure.sizes[one] > 1
    }
