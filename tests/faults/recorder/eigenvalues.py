"""A search for the eigenvalues of the critical Ising row, which Kaufman's formula gives."""

import math

import numpy as np
from numpy.random import Generator

import harrow

WIDTH = 18
CRITICAL = math.log(1 + math.sqrt(2)) / 2


def eigenvalues(client: harrow.Client, name: str, rng: Generator) -> float:
    """The two largest. One bond takes a factor, so that no two calls have the same answer."""
    factor = 1 + rng.random()
    bond = np.exp(CRITICAL * np.array([[1.0, -1], [-1, 1]]))
    before, after = ([(side, k) for k in range(WIDTH)] for side in "ab")
    inputs = [*zip(before, after, strict=True), *((after[k - 1], after[k]) for k in range(WIDTH))]
    row = harrow.transfer([factor * bond] + [bond] * (len(inputs) - 1), inputs, before, after)
    network, options = row.search(2)
    found = client.submit(network, **options, gang_size=3, name=name).result(progress=False)

    gamma = np.arccosh(2 - np.cos(np.pi * np.arange(2 * WIDTH) / WIDTH))
    expected = factor * 2 ** (WIDTH / 2) * np.exp([gamma[1::2].sum() / 2, gamma[::2].sum() / 2])
    return float(np.abs(found.value / expected - 1).max())
