"""A chain of large matrix multiplies over interleaved indices, along a given path.

A matrix has two indices of each of three sizes. Each multiply takes one of each size from the last
product, some from its rows and some from its columns, so the layout changes every time.

Each operand is a sum of two Kronecker products A x B x C of random matrices, and is built from
those by the path. The reference multiplies out the sums instead: for each choice of terms, the
chain falls apart into three chains of small matrices.
"""

import itertools
import math
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator

from .disguise import gaussian
from .problem import Cost, Problem, Scaled, SsaPath

TERMS = 2
# By multiply, in turn: for each size, which of the product's two indices is summed over. A fresh
# index takes its place, so consecutive rows never agree or differ in all three.
SIDES = [(1, 1, 1), (0, 1, 0), (0, 0, 1), (1, 0, 0), (1, 1, 0), (0, 1, 1)]


@dataclass(frozen=True)
class Chain:
    sizes: tuple[int, int, int]
    multiplies: int

    def cost(self) -> Cost:
        """Of the multiplies alone. Building the operands adds less than a thousandth."""
        side = math.prod(self.sizes)
        return Cost(flops=8.0 * self.multiplies * side**3, largest=side**2)


def matrix_chain(chain: Chain, rng: Generator) -> Problem:
    """The two indices of the first size stay open; a small matrix closes each other pair."""
    operands = chain.multiplies + 1
    arrays, inputs, ends, partial_products = [], [], [], []
    for strand, size in enumerate(chain.sizes):
        factors = [gaussian(rng, TERMS, size, size) / math.sqrt(size) for _ in range(operands)]
        sides = [SIDES[step % len(SIDES)][strand] for step in range(chain.multiplies)]
        loose = [(strand, "row"), (strand, "column")]
        inputs.append((("term", 0), *loose))
        for operand, side in enumerate(sides, start=1):
            inputs.append((("term", operand), loose[side], (strand, operand)))
            loose[side] = (strand, operand)
        arrays += factors
        ends.append(tuple(loose))
        partial_products.append(_products_by_choice(factors, sides))

    weights = 1
    for strand in (1, 2):
        closing = gaussian(rng, chain.sizes[strand], chain.sizes[strand])
        arrays.append(closing)
        inputs.append(ends[strand])
        weights = weights * np.tensordot(partial_products[strand], closing)
    reference = Scaled(np.tensordot(weights, partial_products[0], axes=1))

    return Problem(arrays, inputs, ends[0], reference, chain.cost(), _path(operands))


def _products_by_choice(factors: list[np.ndarray], sides: list[int]) -> np.ndarray:
    """One strand's product for each choice of a term from every operand."""
    products = factors[0]
    for factor, side in zip(factors[1:], sides, strict=True):
        if side == 1:
            products = products[:, None] @ factor
        else:
            products = factor.swapaxes(1, 2) @ products[:, None]
        products = products.reshape(-1, *factor.shape[1:])
    return products


def _path(operands: int) -> SsaPath:
    path, fresh = [], itertools.count(3 * operands + 2)

    def contract(left: int, right: int) -> int:
        path.append((left, right))
        return next(fresh)

    def build(operand: int) -> int:
        return contract(contract(operand, operands + operand), 2 * operands + operand)

    product = build(0)
    for operand in range(1, operands):
        product = contract(product, build(operand))
    contract(contract(product, 3 * operands + 1), 3 * operands)
    return path
