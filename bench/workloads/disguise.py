"""Changes to a problem that hide how it was built, and keep its reference right."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import replace

import numpy as np
from numpy.random import Generator

from .problem import Problem

# Padding goes on short axes only, so that it adds tensors but neither flops nor bytes to speak of.
LONGEST_PADDED_AXIS = 6


def gaussian(rng: Generator, *shape: int) -> np.ndarray:
    return rng.standard_normal(shape) + 1j * rng.standard_normal(shape)


def haar_isometry(rng: Generator, rows: int, columns: int, real: bool = False) -> np.ndarray:
    """A uniformly random matrix with orthonormal rows."""
    entries = gaussian(rng, columns, rows)
    q, r = np.linalg.qr(entries.real if real else entries)
    q = (q * (r.diagonal() / np.abs(r.diagonal()))).T
    # QR's rounding is biased, which would show in a product of thousands. A Newton step removes it.
    return q + (np.eye(rows) - q @ q.conj().T) @ q / 2


def haar_unitary(rng: Generator, size: int, real: bool = False) -> np.ndarray:
    return haar_isometry(rng, size, size, real)


def flat_unitary(rng: Generator, size: int) -> np.ndarray:
    """A Fourier matrix between random phases: all its entries have the same magnitude."""
    digits = np.arange(size)
    turns = np.outer(digits, digits) / size + rng.random((size, 1)) + rng.random((1, size))
    return np.exp(2j * np.pi * turns) / np.sqrt(size)


def apply_to_axis(array: np.ndarray, axis: int, matrix: np.ndarray) -> np.ndarray:
    """Contracts `axis` with the rows of `matrix`, whose columns take its place."""
    return (array.swapaxes(axis, -1) @ matrix).swapaxes(axis, -1)


def gauge(
    problem: Problem,
    bonds: Iterable[Hashable],
    rng: Generator,
    draw: Callable[[Generator, int], np.ndarray],
) -> Problem:
    """Multiplies one end of each bond by a matrix from `draw`, and the other by its inverse."""
    ends = defaultdict(list)
    for tensor, labels in enumerate(problem.inputs):
        for axis, label in enumerate(labels):
            ends[label].append((tensor, axis))

    arrays = list(problem.arrays)
    for bond in bonds:
        (first, first_axis), (second, second_axis) = ends[bond]
        matrix = draw(rng, arrays[first].shape[first_axis])
        # A unitary's adjoint would be off by a rounding, always one way.
        inverse = np.linalg.inv(matrix)
        arrays[first] = apply_to_axis(arrays[first], first_axis, matrix)
        arrays[second] = apply_to_axis(arrays[second], second_axis, inverse.T)
    return replace(problem, arrays=arrays)


def rescale(problem: Problem, rng: Generator, typical: float) -> Problem:
    """Multiplies each tensor by its own complex factor, of about the magnitude `typical`."""
    arrays, reference = [], problem.reference
    for array in problem.arrays:
        factor = typical * np.exp(rng.uniform(-0.25, 0.25) + 2j * np.pi * rng.random())
        arrays.append(array * factor)
        reference = reference.times(factor)
    return replace(problem, arrays=arrays, reference=reference)


def pad(
    problem: Problem,
    tensors: int,
    rng: Generator,
    draw: Callable[[Generator, int], np.ndarray] = haar_unitary,
    most_axes: float = math.inf,
) -> Problem:
    """Splits unitary matrices off the tensors of `most_axes`, until there are `tensors` in all.

    They are what bond weights are to a lattice, or more one-qubit gates to a circuit. A given path
    is made to start by putting them back.
    """
    arrays, inputs = list(problem.arrays), list(problem.inputs)
    places = [
        (tensor, axis)
        for tensor, array in enumerate(arrays)
        for axis, size in enumerate(array.shape)
        if size <= LONGEST_PADDED_AXIS and array.ndim <= most_axes
    ]
    places = itertools.cycle(rng.permutation(places).tolist())
    hosts = []
    while len(arrays) < tensors:
        tensor, axis = next(places)
        labels, inner = inputs[tensor], ("pad", len(arrays))
        unitary = draw(rng, arrays[tensor].shape[axis])
        arrays[tensor] = apply_to_axis(arrays[tensor], axis, unitary)
        inputs[tensor] = (*labels[:axis], inner, *labels[axis + 1 :])
        arrays.append(np.linalg.inv(unitary))
        inputs.append((inner, labels[axis]))
        hosts.append(tensor)

    path = problem.ssa_path and _path_after_padding(problem, hosts)
    return replace(problem, arrays=arrays, inputs=inputs, ssa_path=path)


def _path_after_padding(problem: Problem, hosts: list[int]) -> list[tuple[int, int]]:
    count = len(problem.arrays)
    fresh = itertools.count(count + len(hosts))
    renamed, path = list(range(count)), []
    for matrix, host in reversed(list(enumerate(hosts, start=count))):
        path.append((renamed[host], matrix))
        renamed[host] = next(fresh)
    for left, right in problem.ssa_path:
        path.append((renamed[left], renamed[right]))
        renamed.append(next(fresh))
    return path


def shuffle(problem: Problem, rng: Generator) -> Problem:
    """Shuffles the tensors, the axes of each and the labels, so that only the graph is left."""
    labels = list(problem.size_dict)
    names = {labels[old]: f"i{new}" for new, old in enumerate(rng.permutation(len(labels)))}
    order = rng.permutation(len(problem.arrays)).tolist()

    arrays, inputs = [], []
    for tensor in order:
        axes = rng.permutation(problem.arrays[tensor].ndim)
        arrays.append(problem.arrays[tensor].transpose(axes).copy())
        inputs.append(tuple(names[problem.inputs[tensor][axis]] for axis in axes))

    moved = {old: new for new, old in enumerate(order)}
    path = problem.ssa_path and [(moved.get(a, a), moved.get(b, b)) for a, b in problem.ssa_path]
    output = tuple(names[label] for label in problem.output)
    return replace(problem, arrays=arrays, inputs=inputs, output=output, ssa_path=path)
