"""The norm of a random PEPS, with ket and bra apart.

Each site is a random isometry from the bonds of earlier sites to its physical index and the bonds
to later sites. So the last site cancels against its conjugate, then the one before it, and so on:
the norm is exactly 1, however entangled the state is.
"""

import math
from collections.abc import Hashable
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.random import Generator

from .counting import Indices, Tally
from .disguise import apply_to_axis, flat_unitary, gauge, haar_isometry, haar_unitary, pad, rescale
from .lattice import Bond, Lattice, Site
from .problem import Cost, Labels, Problem, Scaled

PHYSICAL_SIZE = 2
# Makes the entries about 1, as Gaussian ones are, and the norm of `strip` about 2^5800.
TENSOR_SCALE = 2.75
# Of the plain norm's gauges. More would give lost blocks more weight, but cancel more digits.
SKEW = 0.35


def peps_norm(lattice: Lattice, rng: Generator, open_sites: int = 0) -> Problem:
    """With `open_sites`, the reduced density matrix of that many sites of the first row."""
    kets = _isometric_kets(lattice, rng)
    opened = lattice.sites[:open_sites]
    inputs = [
        _labels(lattice, site, layer, opened) for layer in ("ket", "bra") for site in lattice.sites
    ]
    problem = Problem(
        arrays=[*kets, *(ket.conj() for ket in kets)],
        inputs=inputs,
        output=tuple((layer, site) for layer in ("ket", "bra") for site in opened),
        reference=Scaled(_density_matrix(kets[:open_sites], inputs[:open_sites])),
        cost=sweep_cost(lattice),
    )
    # Ungauged, the rest of the network is the identity between ket and bra, and would not see
    # blocks off the diagonal. A flat gauge on the bra gives all blocks the same weight.
    problem = gauge(problem, [("bra", bond) for bond in lattice.sizes], rng, flat_unitary)
    return rescale(problem, rng, TENSOR_SCALE)


def plain_peps_norm(
    lattice: Lattice, rng: Generator, open_sites: int = 0, tensors: int = 0, real: bool = False
) -> Problem:
    """The same as a physicist would write it: each bra is exactly its ket's conjugate.

    The ket alone is gauged, scaled, and padded to half of `tensors`. Then it is mirrored.
    """
    kets, opened = _isometric_kets(lattice, rng, real), lattice.sites[:open_sites]
    inputs = [_labels(lattice, site, "ket", opened) for site in lattice.sites]
    reference = Scaled(_density_matrix(kets[:open_sites], inputs[:open_sites]))
    scales = TENSOR_SCALE * np.exp(rng.uniform(-0.25, 0.25, len(kets)))
    for scale in scales:
        reference = reference.times(scale * scale)
    kets = [ket * scale for ket, scale in zip(kets, scales, strict=True)]

    ket = Problem(kets, inputs, (), reference, sweep_cost(lattice))
    ket = gauge(ket, [("ket", bond) for bond in lattice.sizes], rng, partial(_skew, real=real))
    return with_its_bra(pad(ket, tensors // 2, rng, partial(haar_unitary, real=real)), opened)


def with_its_bra(ket: Problem, opened: list[Site]) -> Problem:
    """Adds each tensor's conjugate. The two layers share the labels ("physical", site)."""

    def mirrored(labels: Labels) -> Labels:
        return tuple(label if label[0] == "physical" else ("bra", label) for label in labels)

    output = tuple(("ket", site) for site in opened)
    return replace(
        ket,
        arrays=[*ket.arrays, *(array.conj() for array in ket.arrays)],
        inputs=[*ket.inputs, *map(mirrored, ket.inputs)],
        output=output + mirrored(output),
    )


def _skew(rng: Generator, size: int, real: bool) -> np.ndarray:
    """A gauge that is not unitary, for the earlier end of a bond.

    The later sites then add up to a matrix `metric` between ket and bra, and not to the identity.
    No entry of it is small, in its real or its imaginary part, so every block has some weight.
    """
    signs = rng.choice([-1, 1], (2, size, size)) * rng.uniform(0.7, 1, (2, size, size))
    entries = signs[0] if real else (signs[0] + 1j * signs[1]) / math.sqrt(2)
    upper = np.triu(entries, 1) * SKEW / math.sqrt(max(size - 1, 1))
    metric = np.diag(rng.uniform(0.9, 1.1, size)) + upper + upper.conj().T
    return np.linalg.inv(np.linalg.cholesky(metric))


def _labels(lattice: Lattice, site: Site, layer: str, opened: list[Site]) -> Labels:
    physical = (layer if site in opened else "physical", site)
    return (*((layer, bond) for bond in lattice.bonds_at[site]), physical)


def _ranks(lattice: Lattice) -> dict[Bond, int]:
    """How much of each bond the state uses: all of it, but where an isometry would not fit."""
    ranks = {}
    for site in reversed(lattice.sites):
        bonds = lattice.bonds_at[site]
        room = PHYSICAL_SIZE * math.prod(ranks[bond] for bond in bonds if bond[0] == site)
        incoming = {bond: lattice.sizes[bond] for bond in bonds if bond[1] == site}
        while math.prod(incoming.values()) > room:
            incoming[max(incoming, key=incoming.get)] -= 1
        ranks.update(incoming)
    return ranks


def _isometric_kets(lattice: Lattice, rng: Generator, real: bool = False) -> list[np.ndarray]:
    ranks = _ranks(lattice)
    # Orthonormal rows that spread the part in use over the whole bond, so that no entry is zero.
    spread = {
        bond: haar_isometry(rng, ranks[bond], size, real) for bond, size in lattice.sizes.items()
    }

    kets = []
    for site in lattice.sites:
        bonds = lattice.bonds_at[site]
        shape = [*(ranks[bond] for bond in bonds), PHYSICAL_SIZE]
        incoming = math.prod(ranks[bond] for bond in bonds if bond[1] == site)
        ket = haar_isometry(rng, incoming, math.prod(shape) // incoming, real).reshape(shape)
        for axis, bond in enumerate(bonds):
            ket = apply_to_axis(ket, axis, spread[bond] if bond[0] == site else spread[bond].conj())
        kets.append(ket)
    return kets


def _density_matrix(kets: list[np.ndarray], inputs: list[Labels]) -> np.ndarray:
    """Of the first few sites. All later ones cancel, which traces out the bonds to them."""
    numbers, operands = {}, [np.array(1 + 0j), []]
    for ket, labels in zip(kets, inputs, strict=True):
        operands += [ket, [numbers.setdefault(label, len(numbers)) for label in labels]]
    physical = [numbers[labels[-1]] for labels in inputs]
    used = [numbers[label] for labels in inputs for label in labels[:-1]]
    loose = [number for number in used if used.count(number) == 1]
    state = np.einsum(*operands, physical + loose).reshape(PHYSICAL_SIZE ** len(kets), -1)
    return (state @ state.conj().T).reshape([PHYSICAL_SIZE] * (2 * len(kets)))


def sweep_cost(lattice: Lattice, physical_size: int = PHYSICAL_SIZE) -> Cost:
    """The fewest flops among a family of row-by-row sweeps, and the least width among them."""
    sizes = {
        (layer, bond): size for layer in ("ket", "bra") for bond, size in lattice.sizes.items()
    }
    sizes |= {("physical", site): physical_size for site in lattice.sites}
    apart = {
        site: [frozenset(_labels(lattice, site, layer, [])) for layer in ("ket", "bra")]
        for site in lattice.sites
    }
    merged = {site: [ket ^ bra] for site, (ket, bra) in apart.items()}
    return best_sweep(lattice, sizes, [apart, merged])


def best_sweep(
    lattice: Lattice, sizes: dict[Hashable, int], forms: list[dict[Site, list[Indices]]]
) -> Cost:
    """Each form gives the tensors of every site."""
    costs = [
        _sweep(lattice, tensors, Tally(sizes), end_rows)
        for tensors in forms
        for end_rows in range(min(lattice.width, lattice.length) // 2 + 1)
    ]
    cheapest = min(costs, key=lambda cost: cost.flops)
    return replace(cheapest, largest=min(cost.largest for cost in costs))


def _sweep(
    lattice: Lattice, tensors: dict[Site, list[Indices]], tally: Tally, end_rows: int
) -> Cost:
    """The `end_rows` at either end are done as two narrow halves, which is cheaper."""

    def patch(rows, columns):
        return (tensor for row in rows for column in columns for tensor in tensors[row, column])

    rows, columns = range(lattice.length), range(lattice.width)
    left, right = columns[: lattice.width // 2], columns[lattice.width // 2 :]
    first, last = (
        tally.contract(tally.absorb(patch(end, left)), tally.absorb(patch(end, right)))
        for end in (rows[:end_rows], rows[::-1][:end_rows])
    )
    middle = rows[end_rows : lattice.length - end_rows]
    tally.contract(tally.absorb(patch(middle, columns), into=first), last)
    return tally.cost()
