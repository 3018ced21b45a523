"""Families of trials whose errors a second run may share, or not see: underflow, a short sum that
cancels, and small terms that a long sum absorbs. They were written without sight of the checks.

Each takes `digits`, from 0 to 9, for how hard it should be. They are judged in integers, so their
tensors are in an order fit for a sweep. Where it says so, a third of the real ones are positive,
and those are the results that Harrow calls bounded.
"""

from collections.abc import Callable

import numpy as np

from ..workloads.lossy import Field
from ..workloads.problem import Problem
from .plain_numpy import Tensor, unsolved

Draw = Callable[..., np.ndarray]


def _entries(field: Field) -> Draw:
    """Draws entries of about the size 1, which in a third of the real trials are positive."""
    rng = field.rng
    positive = field.name == "real" and rng.random() < 1 / 3

    def draw(*shape: int) -> np.ndarray:
        return rng.uniform(0.5, 1.5, shape) * (1 if positive else _phases(field, *shape))

    return draw


def _phases(field: Field, *shape: int) -> np.ndarray:
    if field.name == "complex":
        return np.exp(2j * np.pi * field.rng.random(shape))
    return field.rng.choice([-1.0, 1.0], shape)


def _depth(digits: float) -> float:
    """In bits. Half of the trials are within 150 of where doubles end, at 1022 to 1074."""
    return float(np.interp(digits, [0, 2, 3.5, 7, 9], [0, 500, 900, 1200, 2000]))


def _beside(matrix: np.ndarray, number: float) -> np.ndarray:
    """The two as blocks of a diagonal."""
    both = np.pad(matrix, (0, 1))
    both[-1, -1] = number
    return both


def _chain(first: np.ndarray, matrices: list[np.ndarray], last: np.ndarray | None) -> Problem:
    """The product of them all. Without a `last` vector, its index stays open."""
    tensors: list[Tensor] = [(first, (0,))]
    tensors += [(matrix, (place, place + 1)) for place, matrix in enumerate(matrices)]
    end = (len(matrices),)
    return unsolved(tensors, end) if last is None else unsolved([*tensors, (last, end)])


def sum_of_states(field: Field, digits: float) -> Problem:
    """The norm of |0...0> plus a random MPS, whose normalisation is all in one of its tensors."""
    rng, bond = field.rng, int(field.rng.integers(2, 5))
    sites = int(rng.integers(10, 100))
    growth = _depth(digits) / 2 / sites  # In bits, at each site.
    blocks, environment = [], np.ones((1, 1))
    for site in range(sites):
        block = field.gaussian(len(environment), 2, bond if site + 1 < sites else 1)
        environment = np.einsum("aA,apb,ApB->bB", environment, block, block.conj())
        norm = np.trace(environment).real
        environment /= norm
        blocks.append(block / np.sqrt(norm) * 2**growth)
    blocks[rng.choice([0, sites // 2, sites - 1])] *= 2 ** (-growth * sites)

    tensors: list[Tensor] = []
    for site, block in enumerate(blocks):
        array = np.stack([_beside(block[:, p], 1 - p) for p in range(2)], axis=1)
        array = array.sum(axis=0, keepdims=True) if site == 0 else array
        array = array.sum(axis=2, keepdims=True) if site == sites - 1 else array
        for layer, entries in (("ket", array), ("bra", array.conj())):
            ends = [(layer if 0 < cut < sites else "end", cut) for cut in (site, site + 1)]
            tensors.append((entries, (ends[0], site, ends[1])))
    return unsolved(tensors)


def sector_that_returns(field: Field, digits: float) -> Problem:
    """One sector of a chain falls far below the other, and then grows back by sums of many terms.

    Its entries stay smaller than the other's meanwhile, so no single product shows the growth.
    """
    rng, draw, width = field.rng, _entries(field), int(field.rng.choice([2, 4, 12]))
    falls, rises = int(rng.integers(3, 30)), int(rng.integers(20, 200))
    depth, gauge = _depth(digits), draw(width)
    mixing = np.outer(1 / gauge, gauge) / width  # A projector.
    weight = 10 ** -rng.choice([0, rng.uniform(0, 14)])  # Of the sector, in the value.
    bits = [-depth / falls] * falls + [depth / rises] * rises
    matrices = [_beside(mixing * 2**step, rng.uniform(0.99, 1.01)) for step in bits]
    last = None if rng.random() < 0.3 else np.append(1 / gauge / width, 1)
    return _chain(np.append(weight * gauge, draw(1)), matrices, last)


def signed_sector(field: Field, digits: float) -> Problem:
    """A sector of shrinking unitaries, which underflows although the sums of its moduli grow."""
    rng, width = field.rng, 16
    steps = max(2, round(_depth(digits) / 1.5))
    unitaries = [field.unitary(width) for _ in range(3)]
    shrinking = [_beside(unitary * 2**-1.5, 1) for unitary in unitaries]
    matrices = [shrinking[choice] for choice in rng.integers(3, size=min(steps, 760))]
    first = np.append(field.gaussian(width) * 2 ** (-1.5 * (steps - len(matrices))), 1)
    lift = np.diag(np.append(np.ones(width), 2 ** (-1.5 * steps / 4)))
    last = np.append(field.gaussian(width), rng.choice([0, 1]))
    return _chain(first, matrices + [lift] * 4, last)


def wide_leaf(field: Field, digits: float) -> Problem:
    """A given tensor spans more than doubles can once it is scaled, and its small entries count.

    Half of the time it also has an index of its own, which is summed before any product.
    """
    rng, draw, depth = field.rng, _entries(field), _depth(digits)
    width, own = int(rng.integers(1, 4)), int(rng.choice([1, 3]))
    scales = 2.0 ** np.append(np.full(width, -depth / 2), depth / 2)
    leaf = draw(own, width + 1) * scales
    lift = np.append(np.ones(width), 2 ** (-depth / 3))
    last = draw(width + 1) * np.append(np.ones(width), rng.choice([0, 1]))
    first: Tensor = (leaf, ("own", "bond")) if own > 1 else (leaf[0], ("bond",))
    return unsolved([first, *[(lift, ("bond",))] * 3, (last, ("bond",))])


def all_products_underflow(field: Field, digits: float) -> Problem:
    """Diagonal weights that are large in different places, so that every product is tiny."""
    rng, draw, depth = field.rng, _entries(field), _depth(digits)
    width = int(rng.integers(3, 7))
    scales = np.where(np.eye(width), 1, 2 ** (-depth / (width - 1)))
    tensors: list[Tensor] = [(draw(width) * row, ("spin",)) for row in scales]
    tensors += [(draw(width, 3), ("spin", "next")), (draw(3), ("next",))]
    return unsolved(tensors, ("next",) if rng.random() < 0.3 else ())


def _cancelling(field: Field, digits: float, *shape: int) -> tuple[np.ndarray, np.ndarray]:
    """A vector, and an array whose entry 0 along the second axis nearly annihilates it."""
    vector, array = field.gaussian(shape[0]), field.gaussian(*shape)
    mean = np.tensordot(vector, array[:, 0], 1) / np.vdot(vector, vector).real
    array[:, 0] -= np.multiply.outer(vector.conj(), mean) * (1 - 10 ** -(1.5 * digits))
    return vector, array


def selected_remainder(field: Field, digits: float) -> Problem:
    """A sum of a few terms cancels in one entry of a step, and a later tensor selects that one."""
    terms, width = int(field.rng.choice([2, 2, 3, 4, 8])), int(field.rng.choice([2, 3, 16]))
    vector, matrix = _cancelling(field, digits, terms, width)
    between = [np.diag(field.gaussian(width)) for _ in range(field.rng.integers(3))]
    return _chain(vector, [matrix, *between], np.eye(width)[0])


def amplified_remainder(field: Field, digits: float) -> Problem:
    """Likewise, but the remainder grows until it is from a millionth of the value to all of it."""
    rng, width = field.rng, int(field.rng.integers(2, 5))
    vector, matrix = _cancelling(field, digits, int(rng.choice([2, 2, 3, 4])), width)
    steps, growth = int(rng.integers(1, 12)), max(0, 1.5 * digits - rng.uniform(0, 6))
    amplifier = np.diag(np.append(10 ** (growth / steps), np.ones(width - 1)))
    return _chain(vector, [matrix, *[amplifier] * steps], field.gaussian(width))


def remainder_of_a_product(field: Field, digits: float) -> Problem:
    """The entry that cancels is one of a product of matrices, or of a sum within one tensor."""
    rng, rows = field.rng, int(field.rng.choice([4, 32, 64]))
    terms, columns = int(rng.choice([2, 4, 16])), int(rng.choice([4, 32, 64]))
    vector, right = _cancelling(field, digits, terms, columns)
    if rng.random() < 0.3:
        summed = vector[:, None] * right
        return unsolved([(summed, ("term", "column")), (np.eye(columns)[0], ("column",))])
    left, selector = field.gaussian(rows, terms), np.zeros((rows, columns))
    left[0], selector[0, 0] = vector, 1
    labels = [("row", "term"), ("term", "column"), ("row", "column")]
    return unsolved(list(zip((left, right, selector), labels, strict=True)))


def absorbed_terms(field: Field, digits: float) -> Problem:
    """A few large terms, and very many of one sign that are each below their last place.

    The sum is a product of vectors or of thin matrices, or is within one tensor.
    """
    rng, terms = field.rng, 2 ** round(11 + digits * 7 / 9)
    weights = 2.0 ** -rng.uniform(52, 57) * rng.uniform(0.5, 1, terms)
    weights[: rng.choice([1, 16, 64])] = 1
    draw, shape = _entries(field), rng.choice(["dot", "own", "matrices"])
    if rng.random() < 0.5 and (draw(64).real < 0).any():  # The large ones cancel at the end.
        weights[-1] = -(weights == 1).sum() * (1 - 10 ** -rng.uniform(0, 4))
    if shape == "own":
        return unsolved([(np.outer(weights, draw(2)), ("term", "bond")), (draw(2), ("bond",))])
    if shape == "dot":
        gauge = draw(terms)
        return unsolved([(weights * gauge * draw(1), ("term",)), (1 / gauge, ("term",))])
    weights, side = np.append(weights[: terms // 16], weights[-1]), int(rng.integers(2, 6))
    left, right = np.outer(draw(side), weights), np.outer(np.ones(len(weights)), draw(side))
    return unsolved([(left, ("row", "term")), (right, ("term", "column"))], ("row", "column"))


FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "underflow, sum of states": sum_of_states,
    "underflow, sector that returns": sector_that_returns,
    "underflow, signed sector": signed_sector,
    "underflow, wide leaf": wide_leaf,
    "underflow, all products": all_products_underflow,
    "remainder, selected": selected_remainder,
    "remainder, amplified": amplified_remainder,
    "remainder, of a product": remainder_of_a_product,
    "absorbed terms": absorbed_terms,
}
