"""Trials of the proof for norms against exact references.

    python -m bench.accuracy.proved_norms 500

runs so many of each family, and prints for each the largest error over its bound.
"""

import os
import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

import harrow

from ..workloads.disguise import apply_to_axis, shuffle
from ..workloads.lattice import Lattice
from .exact import exactly
from .states import State, sandwich

LATTICES = [
    Lattice("square", 3, 5),
    Lattice("square", 4, 4),
    Lattice("cylinder", 3, 4),
    Lattice("honeycomb", 4, 5),
    Lattice("square", 2, 6, (3,)),
    Lattice("square", 3, 3, (3,)),
    Lattice("square", 2, 5, (2, 3, 4)),
]


def gaussian(lattice: Lattice, rng: Generator, phase: complex) -> State:
    shapes = {s: (*map(lattice.sizes.get, bonds), 2) for s, bonds in lattice.bonds_at.items()}
    return {s: rng.normal(size=n) + phase * rng.normal(size=n) for s, n in shapes.items()}


def transformed(
    lattice: Lattice, ket: State, ends: Callable[[int], tuple[np.ndarray, np.ndarray]]
) -> State:
    """With a matrix multiplied into each end of each bond."""
    ket = dict(ket)
    for bond, size in lattice.sizes.items():
        for site, matrix in zip(bond, ends(size), strict=True):
            ket[site] = apply_to_axis(ket[site], lattice.bonds_at[site].index(bond), matrix)
    return ket


def decaying(lattice: Lattice, rng: Generator, phase: complex) -> State:
    def weights(size: int) -> tuple[np.ndarray, np.ndarray]:
        return (np.diag(0.3 ** np.arange(size)),) * 2

    return transformed(lattice, gaussian(lattice, rng, phase), weights)


def diagonal_gauge(lattice: Lattice, rng: Generator, phase: complex) -> State:
    def gauge(size: int) -> tuple[np.ndarray, np.ndarray]:
        factors = 10 ** rng.uniform(-4, 4, size)
        return np.diag(factors), np.diag(1 / factors)

    return transformed(lattice, decaying(lattice, rng, phase), gauge)


def dense_gauge(lattice: Lattice, rng: Generator, phase: complex) -> State:
    skew = 10 ** rng.uniform(-2, 0)

    def gauge(size: int) -> tuple[np.ndarray, np.ndarray]:
        matrix = np.eye(size) + skew * rng.normal(size=(size, size))
        return matrix, np.linalg.inv(matrix).T

    return transformed(lattice, decaying(lattice, rng, phase), gauge)


def difference(lattice: Lattice, rng: Generator, phase: complex) -> State:
    """Of two product states that are nearly the same."""
    ket, apart = gaussian(lattice, rng, phase), 10 ** rng.uniform(-6, 0)
    for site, array in ket.items():
        first, second = (0,) * (array.ndim - 1), (1,) * (array.ndim - 1)
        ket[site] = np.zeros_like(array)
        ket[site][first] = array[first]
        sign = -1 if site == lattice.sites[0] else 1
        ket[site][second] = sign * (array[first] + apart * array[second])
    return ket


def rounding_alike(lattice: Lattice, rng: Generator, phase: complex) -> State:
    """One large entry among equal small ones."""
    ket, small = gaussian(lattice, rng, phase), 10 ** rng.uniform(-9, 0) * (1 + phase)
    for array in ket.values():
        array[...] = small
        array.flat[0] = -1.1
    return ket


def underflowing(lattice: Lattice, rng: Generator, phase: complex) -> State:
    """All entries but those of one product state are so small that their products underflow."""
    ket, decades = gaussian(lattice, rng, phase), rng.uniform(40, 130)
    for array in ket.values():
        array *= 10 ** (-decades * rng.random() * (np.indices(array.shape)[:-1].sum(0) > 0))
    return ket


MAKERS = gaussian, decaying, diagonal_gauge, dense_gauge, difference, rounding_alike, underflowing
FAMILIES = {make.__name__: make for make in MAKERS}


class Outcome(NamedTuple):
    is_proved: bool
    error: float = 0
    estimate: float = 0


def trial(family: str, seed: int) -> Outcome:
    """Small norms are proved only with HARROW_TEST_EAGER_PROOFS in the environment."""
    rng = np.random.default_rng([seed, *family.encode()])
    lattice = LATTICES[seed % len(LATTICES)]
    ket = FAMILIES[family](lattice, rng, 1j if rng.random() < 0.4 else 0)
    opened = rng.permutation(len(lattice.sites))[: rng.choice([0, 0, 1, 2])]
    problem = sandwich(lattice, ket, opened=tuple(lattice.sites[site] for site in opened))
    reference, problem = exactly(problem), shuffle(problem, rng)
    options = {"tolerance": rng.choice([1e-10, 1e-6, 1e-2]), "precision": "double", "threads": 1}
    try:
        result = harrow.contract(problem.arrays, problem.inputs, problem.output, **options)
    except harrow.Inexact:
        return Outcome(False)
    error = reference.error_of(result.mantissa, result.exp2)
    return Outcome(result.assurance == "bounded", error, result.error_estimate)


def main() -> None:
    os.environ["HARROW_TEST_EAGER_PROOFS"] = "1"
    for family in sys.argv[2:] or FAMILIES:
        outcomes = [trial(family, seed) for seed in range(int(sys.argv[1]))]
        proved = [outcome for outcome in outcomes if outcome.is_proved]
        inexact = sum(outcome.error > 1e-10 for outcome in proved)
        worst = max(outcome.error / outcome.estimate for outcome in proved)
        print(f"{family}: {len(proved)} proved, {inexact} wrong by over 1e-10, at most {worst:.2g}")


if __name__ == "__main__":
    main()
