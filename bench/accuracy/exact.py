"""Contraction in Python's integers, which neither round nor underflow.

It judges the trials that long double could not: those whose terms span more than its range, or
are too small to show beside the others in its 64 bits.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from ..workloads.problem import Labels, Problem, Scaled
from .plain_numpy import grouped, multiply, sweep_path

KEPT_BITS = 64  # Of the final value: all that a long double holds.


class Integers(NamedTuple):
    """The tensor `(parts[0] + i parts[1]) * 2**exp2`. A real one has one part."""

    parts: list[np.ndarray]
    labels: Labels
    exp2: int


def exactly(problem: Problem) -> Scaled:
    """The value along the sweep, rounded once."""
    uses = Counter(label for labels in (*problem.inputs, problem.output) for label in labels)
    is_complex = any(map(np.iscomplexobj, problem.arrays))
    pairs = zip(problem.arrays, problem.inputs, strict=True)
    tensors: list[Integers | None] = [_as_integers(*pair, is_complex) for pair in pairs]
    for left, right in sweep_path(len(tensors)):
        tensors.append(_product(tensors[left], tensors[right], uses))
        tensors[left] = tensors[right] = None

    parts, labels, exp2 = tensors[-1]
    rest = [label for label in labels if label not in problem.output]
    parts = [grouped(part, labels, problem.output, rest).sum(axis=1) for part in parts]
    bits = max(abs(entry).bit_length() for part in parts for entry in part)
    real, *imaginary = (np.array([_fraction(entry, bits) for entry in part]) for part in parts)
    value = real + 1j * imaginary[0] if imaginary else real
    sizes = problem.size_dict
    return Scaled(value.reshape([sizes[label] for label in problem.output]), exp2 + bits)


def _as_integers(array: np.ndarray, labels: Labels, is_complex: bool) -> Integers:
    fractions, exponents = np.frexp(np.array([array.real, array.imag] if is_complex else [array]))
    least = int(exponents[fractions != 0].min())
    shifts = np.where(fractions != 0, exponents - least, 0).astype(object)
    integers = np.ldexp(fractions, 53).astype(np.int64).astype(object) << shifts
    return Integers([np.asarray(part, object) for part in integers], labels, least - 53)


def _product(left: Integers, right: Integers, uses: Counter) -> Integers:
    before, products = uses.copy(), []
    for a in left.parts:
        for b in right.parts:
            counts = before.copy() if products else uses
            product, labels = multiply((a, left.labels), (b, right.labels), counts)
            products.append(product)
    if len(products) > 1:
        products = [products[0] - products[3], products[1] + products[2]]
    return Integers([np.asarray(part, object) for part in products], labels, left.exp2 + right.exp2)


def _fraction(integer: int, bits: int) -> np.longdouble:
    """`integer / 2**bits`."""
    leading = (abs(integer) << KEPT_BITS) >> bits
    return np.ldexp(np.longdouble(np.uint64(leading)), -KEPT_BITS) * (-1 if integer < 0 else 1)
