"""Norms of random PEPS that conserve parity, spin, or the numbers of two kinds of particle."""

import math
from dataclasses import dataclass, replace
from functools import reduce

import numpy as np
from numpy.random import Generator

from ..disguise import apply_to_axis, haar_unitary, pad
from ..lattice import Lattice, Site
from ..peps import sweep_cost, with_its_bra
from ..problem import Cost, Problem, Scaled
from .instance import fixed_uniform


@dataclass(frozen=True)
class Symmetry:
    modulus: int  # Of charges; 0 for U(1).
    physical: tuple[int, ...]  # The charge of each basis state.
    bonds: dict[int, tuple[int, ...]]  # The same, by the bond's size.

    def wrapped(self, charges: np.ndarray) -> np.ndarray:
        return charges % self.modulus if self.modulus else charges


UP, DOWN = 1, 1000  # Two U(1) charges in one integer.
PARITY = Symmetry(2, (0, 1), {2: (0, 1)})
SYMMETRIES = {
    "z2": PARITY,
    "fermionic": PARITY,
    "u1": Symmetry(
        0,
        (0, 1),
        {2: (0, 1), 3: (0, 0, 1), 4: (-1, 0, 0, 1), 5: (-1, 0, 0, 1, 1), 6: (-1, 0, 0, 0, 1, 1)},
    ),
    "u1xu1": Symmetry(0, (0, UP, DOWN, UP + DOWN), {3: (0, UP, DOWN), 4: (0, UP, DOWN, UP + DOWN)}),
}


@dataclass(frozen=True)
class SymmetricState:
    group: str  # A key of SYMMETRIES. Fermions need a square lattice, and no open site.
    lattice: Lattice

    @property
    def symmetry(self) -> Symmetry:
        return SYMMETRIES[self.group]

    def name(self, open_sites: int) -> str:
        lattice = self.lattice
        shape = f"{lattice.kind} {lattice.width}x{lattice.length} D={list(lattice.bond_sizes)}"
        return f"{self.group} {shape} open={open_sites}"

    def cost(self) -> Cost:
        """As if it were dense."""
        return sweep_cost(self.lattice, len(self.symmetry.physical))

    def last_sites(self, count: int) -> list[Site]:
        return self.lattice.sites[len(self.lattice.sites) - count :]

    def charges(self, site: Site) -> list[np.ndarray]:
        """By axis: the site's bonds, then its physical index. A bond's two ends are opposite."""
        bonds = [self.symmetry.bonds[self.lattice.sizes[b]] for b in self.lattice.bonds_at[site]]
        return [(-1) ** sum(site) * np.array(axis) for axis in (*bonds, self.symmetry.physical)]

    def ket(self, site: Site) -> np.ndarray:
        """Of the fixed instance. It has the total charge that allows the most entries."""
        totals = self.symmetry.wrapped((-1) ** sum(site) * reduce(np.add.outer, self.charges(site)))
        values, counts = np.unique(totals, return_counts=True)
        entries = fixed_uniform(f"{self.name(0)} {site}", *totals.shape)
        return np.where(totals == values[counts.argmax()], entries, 0)


def symmetric_norm(
    state: SymmetricState,
    value: Scaled,
    rng: Generator,
    open_sites: int = 0,
    tensors: int = 0,
    real: bool = False,
) -> Problem:
    """`value` is the fixed instance's norm, or the density matrix of its last `open_sites`."""
    lattice, opened = state.lattice, state.last_sites(open_sites)
    gauges = {
        bond: _sector_gauge(np.array(state.symmetry.bonds[size]), rng, real)
        for bond, size in lattice.sizes.items()
    }
    kets, inputs = [], []
    for site in lattice.sites:
        scale, bonds = math.exp(rng.uniform(-0.25, 0.25)), lattice.bonds_at[site]
        ket, value = state.ket(site) * scale, value.times(scale * scale)
        for axis, bond in enumerate(bonds):
            matrix = gauges[bond]
            ket = apply_to_axis(ket, axis, matrix if bond[0] == site else np.linalg.inv(matrix).T)
        kets.append(ket)
        physical = ("ket" if site in opened else "physical", site)
        inputs.append((*(("ket", bond) for bond in bonds), physical))

    problem = Problem(kets, inputs, (), value, state.cost())
    if state.group != "fermionic":
        return with_its_bra(pad(problem, tensors // 2, rng, _bond_weights), opened)
    odd = {bond: (matrix[1] != 0).astype(int) for bond, matrix in gauges.items()}
    merged = [
        _double_layer(ket, site, {_other_end(b, site): odd[b] for b in lattice.bonds_at[site]})
        for site, ket in zip(lattice.sites, kets, strict=True)
    ]
    problem = replace(problem, arrays=merged, inputs=[labels[:-1] for labels in inputs])
    return pad(problem, tensors, rng, _bond_weights)


def _sector_gauge(charges: np.ndarray, rng: Generator, real: bool) -> np.ndarray:
    """A unitary that mixes states of equal charge, and then puts all in a random order."""
    matrix = np.zeros((len(charges), len(charges)), float if real else complex)
    for charge in np.unique(charges):
        sector = np.flatnonzero(charges == charge)
        matrix[np.ix_(sector, sector)] = haar_unitary(rng, len(sector), real)
    return matrix[:, rng.permutation(len(charges))]


def _bond_weights(rng: Generator, size: int) -> np.ndarray:
    return np.diag(np.exp(rng.uniform(-0.1, 0.1, size)))


def _other_end(bond: tuple[Site, Site], site: Site) -> Site:
    return bond[bond[0] == site]


def _double_layer(ket: np.ndarray, site: Site, parities: dict[Site, np.ndarray]) -> np.ndarray:
    """A fermionic ket times its bra, with the swap gates that make the lattice an ordinary one.

    `parities` has those of each bond's states, by the neighbour, in the order of the axes.
    """
    count = len(parities)
    both = np.tensordot(ket, ket.conj(), (count, count))
    axes = np.ix_(*parities.values(), *parities.values())
    of_ket = dict(zip(parities, axes[:count], strict=True))
    of_bra = dict(zip(parities, axes[count:], strict=True))
    row, column = site
    for pair, leg in ((row, column - 1), (row - 1, column)), ((row + 1, column), (row, column + 1)):
        if pair in parities and leg in parities:
            both = both * (-1) ** ((of_ket[pair] + of_bra[pair]) * of_ket[leg])
    paired = both.transpose([axis + layer for axis in range(count) for layer in (0, count)])
    return paired.reshape([size * size for size in ket.shape[:count]])
