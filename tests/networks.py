"""Random networks of every awkward kind, and a plain numpy contraction to check them against."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.random import Generator

from bench.accuracy.plain_numpy import sweep_path
from bench.workloads.disguise import gaussian, shuffle
from bench.workloads.problem import Cost, Problem, Scaled

RARE_SIZES = [8, 9, 11, 12, 13, 17, 30, 31, 64, 97, 101, 257, 1009]
MOST_LIVE_INDICES = 20
TYPES = [np.complex128] * 4 + [np.float64, np.complex64, np.float32]


@dataclass(frozen=True)
class Family:
    """Bounds on random networks."""

    width: int = 1 << 12  # Elements of a sweep's largest intermediate.
    tensors: int = 12  # Besides vectors that close the last indices.
    leaf: int = 1 << 12  # Elements.
    common_sizes: tuple[int, ...] = (1, 2, 2, 2, 2, 3, 3, 4, 5, 6, 7)


SMALL = Family()
WIDE = Family(width=1 << 18, tensors=30)
# Leaves and intermediates that a node of 64 MiB feels, with long and awkward indices.
BULKY = Family(1 << 23, 12, 1 << 19, (1, 2, 3, 5, 6, 7, 8, 10, 12, 13, 16, 17, 23, 30, 37))


def closed_network(seed: int, family: Family = SMALL) -> Problem:
    """Its tensors are in the order of a sweep, and some arrays are in Fortran order."""
    problem = replace(plain_network(seed, family), output=())
    problem.arrays = [
        array.copy(order="F") if number % 3 == 0 else array
        for number, array in enumerate(problem.arrays)
    ]
    problem.reference = Scaled(contract_with_numpy(problem))
    return problem


def contract_with_numpy(
    problem: Problem, damage: Callable[[int, np.ndarray], np.ndarray] | None = None
) -> np.ndarray:
    """Along the problem's path, or tensor after tensor. `damage` may change each step's result."""
    count = len(problem.arrays)
    arrays = [array.astype(complex) for array in problem.arrays]
    live = dict(enumerate(zip(arrays, problem.inputs, strict=True)))
    for step, tensors in enumerate(problem.ssa_path or sweep_path(count) or [(0,)]):
        operands = [live.pop(tensor) for tensor in tensors]
        needed = {label for _, labels in live.values() for label in labels} | set(problem.output)
        seen = list(dict.fromkeys(label for _, labels in operands for label in labels))
        kept = [label for label in seen if label in needed] if live else problem.output
        arguments = [part for a, labels in operands for part in (a, list(map(seen.index, labels)))]
        product = np.einsum(*arguments, list(map(seen.index, kept)), optimize=True)
        live[count + step] = (damage(step, product) if damage else product, kept)
    [(result, _)] = live.values()
    return np.asarray(result)


def random_network(seed: int, family: Family = SMALL) -> Problem:
    """Half of these come with the sweep that bounds their width as their path. A third are real."""
    rng = np.random.default_rng([seed, family.width, family.tensors])
    problem = _draw_network(rng, family, real=seed % 3 == 2)
    problem.reference = Scaled(contract_with_numpy(problem))
    if rng.random() < 0.3:
        problem = _with_extreme_exponents(problem, rng)
    if rng.random() < 0.5:
        problem.ssa_path = sweep_path(len(problem.arrays)) or None
    return shuffle(problem, rng)


def plain_network(seed: int, family: Family = SMALL) -> Problem:
    """Neither shuffled nor rescaled, and with no reference yet."""
    return _draw_network(np.random.default_rng(seed), family, real=seed % 7 < 3)


def _draw_network(rng: Generator, family: Family, real: bool) -> Problem:
    inputs, output, sizes = _random_structure(rng, family)
    arrays = [_random_array(rng, [sizes[label] for label in labels]) for labels in inputs]
    if real:  # Though some arrays keep a complex type.
        arrays = [np.array(array.real, dtype=array.dtype) for array in arrays]
    return Problem(arrays, inputs, output, Scaled(np.array(0)), Cost(0, family.width))


def _random_structure(rng: Generator, family: Family):
    """Each tensor takes some of the indices that are live, and brings new ones."""
    tensors = rng.integers(family.tensors // SMALL.tensors, family.tensors + 1)
    inputs, sizes, live = [], [], []

    def elements(labels):
        return math.prod(sizes[label] for label in labels)

    for number in range(tensors):
        labels = rng.permutation(live)[: rng.choice([0, 1, 1, 2, 2, 2, 3, 5])].tolist()
        while elements(labels) > family.leaf:
            labels.pop()
        # One that stays live is on three tensors or more, or is open.
        live = [label for label in live if label not in labels or rng.random() < 0.15]
        for _ in range(rng.integers(6 if number < tensors * 0.7 else 2)):
            size = int(rng.choice(RARE_SIZES if rng.random() < 0.08 else family.common_sizes))
            fits = size * elements(live) <= family.width and size * elements(labels) <= family.leaf
            if fits and len(live) < MOST_LIVE_INDICES:
                labels.append(len(sizes))
                live.append(len(sizes))
                sizes.append(size)
        if labels and rng.random() < 0.15:  # A trace or a diagonal.
            repeated = [*labels, int(rng.choice(labels))]
            labels = repeated if elements(repeated) <= family.leaf else labels
        inputs.append(tuple(labels))

    share_open = rng.choice([0, 0.3, 1])
    output = tuple(label for label in rng.permutation(live).tolist() if rng.random() < share_open)
    inputs += [(label,) for label in live if label not in output and rng.random() < 0.7]
    return inputs, output, sizes


def _random_array(rng: Generator, shape: list[int]) -> np.ndarray:
    array = np.array(gaussian(rng, *shape))
    if shape and shape[0] > 1 and rng.random() < 0.1:
        array[rng.integers(shape[0])] = 0  # Some slice or block is exactly zero.
    kind = TYPES[rng.integers(len(TYPES))]
    return np.array(array if np.issubdtype(kind, np.complexfloating) else array.real, dtype=kind)


def _with_extreme_exponents(problem: Problem, rng: Generator) -> Problem:
    least, most = [(-950, 1000), (800, 1000), (-950, -800)][rng.integers(3)]
    shifts = rng.integers(least, most, len(problem.arrays)).tolist()
    arrays = [
        np.asarray(array.astype(complex) * 2.0**shift)
        for array, shift in zip(problem.arrays, shifts, strict=True)
    ]
    reference = Scaled(problem.reference.mantissa, sum(shifts))
    return replace(problem, arrays=arrays, reference=reference)
