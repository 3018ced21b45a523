"""Contraction along a given path with nothing but numpy.

In long double it is the judge of the trials, and in double the standard that Harrow must match.
"""

import hashlib
import math
import uuid
from collections import Counter
from collections.abc import Hashable, Sequence
from pathlib import Path

import numpy as np

from ..workloads.problem import Cost, Labels, Problem, Scaled, SsaPath

Tensor = tuple[np.ndarray, Labels]


def unsolved(tensors: Sequence[Tensor], output: Labels = ()) -> Problem:
    """A problem whose value is still to be found. Its tensors are in an order fit for a sweep."""
    arrays, inputs = zip(*tensors, strict=True)
    return Problem(list(arrays), list(inputs), output, Scaled(np.array(math.nan)), Cost(0, 0))


def sweep_path(tensors: int) -> SsaPath:
    """The first tensor absorbs all others, in their order."""
    return [(tensors + tensor - 2 if tensor > 1 else 0, tensor) for tensor in range(1, tensors)]


def in_double(problem: Problem, path: SsaPath | None = None, sliced: Labels = ()) -> Scaled:
    """The `sliced` indices are summed last, as they are when each slice is contracted alone."""
    return _contract(problem, path or sweep_path(len(problem.arrays)), sliced, np.float64)


def in_long_double(problem: Problem, path: SsaPath, cache: Path) -> Scaled:
    """Eleven bits better than doubles. That is slow, so values are kept in the folder `cache`."""
    if np.finfo(np.longdouble).eps >= np.finfo(float).eps:
        raise RuntimeError("long double is no wider than double here, so it cannot be the judge")
    digest = hashlib.sha256(repr((problem.inputs, problem.output, path)).encode())
    for array in problem.arrays:
        digest.update(array.tobytes())
    file = cache / f"{digest.hexdigest()}.npz"
    if not file.exists():
        value = _contract(problem, path, (), np.longdouble)
        cache.mkdir(parents=True, exist_ok=True)
        draft = cache / f"draft-{uuid.uuid4()}.npz"
        np.savez(draft, mantissa=value.mantissa, exp2=value.exp2)
        draft.replace(file)
    with np.load(file) as stored:
        return Scaled(stored["mantissa"], int(stored["exp2"]))


def _contract(problem: Problem, path: SsaPath, sliced: Labels, precision: type) -> Scaled:
    output = (*problem.output, *sliced)
    uses = Counter(label for labels in (*problem.inputs, output) for label in labels)
    tensors: list[Tensor | None] = []
    exp2 = 0

    def push(array: np.ndarray, labels: Labels) -> None:
        nonlocal exp2
        shift = int(np.frexp(np.abs(array).max())[1])
        tensors.append((array * np.ldexp(precision(1), -shift), labels))
        exp2 += shift

    for array, labels in zip(problem.arrays, problem.inputs, strict=True):
        push(array.astype(np.promote_types(array.dtype, precision)), labels)
    with np.errstate(all="ignore"):
        for left, right in path:
            push(*multiply(tensors[left], tensors[right], uses))
            tensors[left] = tensors[right] = None

    array, labels = tensors[-1]
    rest = (*sliced, *(label for label in labels if label not in output))
    array = grouped(array, labels, problem.output, rest).sum(axis=1)
    sizes = problem.size_dict
    return Scaled(array.reshape([sizes[label] for label in problem.output]), exp2)


def multiply(left: Tensor, right: Tensor, uses: Counter) -> Tensor:
    """One batched matrix product. `uses` counts each label's tensors, and is kept up to date."""
    (a, a_labels), (b, b_labels) = left, right
    shared = [label for label in a_labels if label in b_labels]
    uses.subtract(shared)
    batch = [label for label in shared if uses[label] > 1]
    inner = [label for label in shared if uses[label] == 1]
    rows = [label for label in a_labels if label not in shared]
    columns = [label for label in b_labels if label not in shared]
    product = grouped(a, a_labels, batch, rows, inner) @ grouped(b, b_labels, batch, inner, columns)
    sizes = dict(zip((*a_labels, *b_labels), a.shape + b.shape, strict=True))
    labels = (*batch, *rows, *columns)
    return product.reshape([sizes[label] for label in labels]), labels


def grouped(array: np.ndarray, labels: Labels, *groups: Sequence[Hashable]) -> np.ndarray:
    """The array with one axis for each group of its labels."""
    axes = [[labels.index(label) for label in group] for group in groups]
    shape = [math.prod(array.shape[axis] for axis in group) for group in axes]
    return array.transpose([axis for group in axes for axis in group]).reshape(shape)
