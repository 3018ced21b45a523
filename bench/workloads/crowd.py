"""What a crowd adds to the night: quick jobs, and a sweep of spin glasses. It is frozen."""

from dataclasses import replace
from functools import cache

import numpy as np

from .circuit import Grid
from .lattice import Lattice
from .standard import Recipe, Workload

QUICK_JOBS = 300
QUICK_OWNERS = 80  # With the night's 19 and the sweep's, they are 100.
QUICK_FLOPS = 1.2e7, 9e9  # Aimed at, so that all lie between 0.01 and 10 GFlop.
LAST_ARRIVAL_SHARE = 0.95
SAMPLES = 10_000
GLASS = Lattice("square", 16, 16)


def with_a_crowd(night: Workload, seed: int, small: bool) -> Workload:
    rng = np.random.default_rng([seed, *b"crowd"])
    count = QUICK_OWNERS if small else QUICK_JOBS
    # Everybody submits one job, and a few submit most of the others.
    weights = 1 / np.arange(1, QUICK_OWNERS + 1)
    more = rng.choice(QUICK_OWNERS, count - QUICK_OWNERS, p=weights / weights.sum())
    owners = rng.permutation([*range(QUICK_OWNERS), *more])
    quick = [
        Recipe(
            f"quick-{number:03}",
            _circuit_of(flops) if number % 3 == 2 else _lattice_of(flops),
            owner=f"student-{owners[number]}",
            plain=True,
            real=number % 3 == 1,
            arrival_share=rng.uniform(0, LAST_ARRIVAL_SHARE),
        )
        for number, flops in enumerate(np.geomspace(*QUICK_FLOPS, count))
    ]
    return replace(night, recipes=night.recipes + quick, samples=SAMPLES // (10 if small else 1))


@cache
def _flops(shape: Lattice | Grid) -> float:
    return Recipe("", shape).cost().flops


def _lattice_of(flops: float) -> Lattice:
    """The widest whose length is at least twice its width."""
    lattices = [Lattice("square", width, 2 * width) for width in range(3, 10)]
    lattice = [lattice for lattice in lattices if _flops(lattice) <= flops][-1]
    per_row = _flops(replace(lattice, length=lattice.length + 1)) - _flops(lattice)
    return replace(lattice, length=lattice.length + round((flops - _flops(lattice)) / per_row))


def _circuit_of(flops: float) -> Grid:
    """The widest that has at least 24 cycles."""
    grids = [Grid(3, 3, 24), Grid(3, 4, 24), Grid(3, 5, 24), Grid(3, 6, 24), Grid(4, 5, 24)]
    grid = [grid for grid in grids if _flops(grid) <= flops][-1]
    per_cycle = (_flops(replace(grid, cycles=28)) - _flops(grid)) / 4
    return replace(grid, cycles=24 + round((flops - _flops(grid)) / per_cycle))


def glass_weights(lattice: Lattice, samples: int, seed: int) -> np.ndarray:
    """By bond, sample and its two spins: Boltzmann weights of Gaussian couplings, at T = 1."""
    couplings = np.random.default_rng([seed, *b"glass"]).normal(size=(len(lattice.sizes), samples))
    return np.exp(np.multiply.outer(couplings, [[1, -1], [-1, 1]]))


def partition_function(lattice: Lattice, weights: np.ndarray) -> float:
    """Of one sample on a square lattice, by a sweep of positive numbers."""
    of_bond, free = dict(zip(lattice.sizes, weights, strict=True)), np.ones((2, 2))
    boundary = np.zeros(2**lattice.width)  # The latest spin of each column, the newest first.
    boundary[0] = 1
    for site in lattice.sites:
        row, column = site
        above = of_bond.get(((row - 1, column), site), free)
        left = of_bond.get(((row, column - 1), site), free)
        boundary = (above.T @ boundary.reshape(-1, 2).T).reshape(2, 2, -1)
        boundary *= left.T[:, :, None]
    return float(boundary.sum())
