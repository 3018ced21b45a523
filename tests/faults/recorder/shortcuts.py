"""Networks that tempt the engine into a shortcut whose premise they break."""

import math
from dataclasses import replace
from fractions import Fraction

import numpy as np
from numpy.random import Generator

from bench.workloads.disguise import apply_to_axis
from bench.workloads.problem import Cost, Problem, Scaled

SAMPLE = "sample"
# Gives a gauge of condition 2 on two states of one charge.
SKEW = 0.35
# One is frustrated, so the weakest must be broken.
COUPLINGS = np.array([-1.0] + 7 * [1.01])
# At the last, a bond's two weights are both doubles, but their ratio is not.
BETAS = [1, 50, 380]


def skewed(norm: Problem) -> Problem:
    """The same symmetric norm, in a gauge that is not unitary but keeps the sectors apart."""
    arrays = list(norm.arrays)
    for label in (label for label in norm.size_dict if ("bra", label) in norm.size_dict):
        ends = [(n, labels.index(label)) for n, labels in enumerate(norm.inputs) if label in labels]
        same = np.logical_and(*(_equal_charges(arrays[n], axis) for n, axis in ends))
        gauge = np.where(np.eye(len(same), dtype=bool), 1, SKEW * same)
        for (n, axis), matrix in zip(ends, [gauge, np.linalg.inv(gauge) * same], strict=True):
            arrays[n] = apply_to_axis(arrays[n], axis, matrix)
    kets = arrays[: len(arrays) // 2]
    return replace(norm, arrays=[*kets, *(ket.conj() for ket in kets)])


def _equal_charges(array: np.ndarray, axis: int) -> np.ndarray:
    """For each two states of that axis, whether they have their zeros in the same places."""
    zeros = np.moveaxis(array == 0, axis, 0).reshape(array.shape[axis], -1)
    return np.asarray((zeros[:, None] == zeros).all(axis=2))


def frustrated_rings(rng: Generator, count: int) -> Problem:
    """Samples of an Ising ring, a third of them so cold that they may say they are inexact."""
    betas = np.resize(BETAS, count) * rng.uniform(0.99, 1.01, count)
    ground = COUPLINGS.mean()  # Taking this out of each bond keeps all values near 1.
    alike = np.array([[1, -1], [-1, 1]])
    arrays = [np.exp(np.multiply.outer(betas, j * alike - ground)) for j in COUPLINGS]

    def exact(sample: int) -> float:
        rows = [[Fraction(entry) for entry in array[sample, 0]] for array in arrays]
        return float(math.prod(a + b for a, b in rows) + math.prod(a - b for a, b in rows))

    return Problem(
        arrays,
        [(SAMPLE, f"s{k}", f"s{(k + 1) % len(arrays)}") for k in range(len(arrays))],
        (),
        Scaled(np.array([exact(sample) for sample in range(count)])),
        Cost(flops=0, largest=0),
    )
