"""Norms, overlaps and partition functions of long strips, from their unit cells.

The bonds at the two ends of a strip are fixed in their first state. The seed gives each site its
own factor and each bond its own diagonal gauge, so no two arrays are alike, and yet the weights
decay and the symmetries hold as they did in the cell.
"""

from collections.abc import Hashable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from numpy.random import Generator

from ..counting import Indices
from ..disguise import pad
from ..lattice import Bond, Lattice, Site
from ..peps import best_sweep, sweep_cost, with_its_bra
from ..problem import Cost, Problem, Scaled
from .cells import DOWN, LEFT, RIGHT, ROWS, UP, Cell, Classical, Source, along, unit_cell

SPREAD = 0.05  # Of the logarithm of a site's factor, and of the entries of a gauge.


@dataclass(frozen=True)
class Strip:
    lattice: Lattice  # Of an even length.
    ket: Source
    bra: Source | None = None  # Only for an overlap.

    @property
    def classical(self) -> bool:
        return isinstance(self.ket, Classical)

    def name(self, opened: int) -> str:
        lattice = self.lattice
        shape = f"{lattice.kind} {lattice.width}x{lattice.length} D={lattice.bond_sizes[0]}"
        return f"{self.ket}{f' with {self.bra}' if self.bra else ''} {shape} open={opened}"

    def cells(self) -> list[Cell]:
        return [unit_cell(source, self.lattice) for source in (self.ket, self.bra) if source]

    def open_sites(self, count: int) -> list[Site]:
        """In the middle of the last row."""
        first = (self.lattice.width - count) // 2
        return [(self.lattice.length - 1, first + column) for column in range(count)]

    def cost(self) -> Cost:
        if not self.classical:
            return sweep_cost(self.lattice)
        sizes: dict[Hashable, int] = dict(self.lattice.sizes.items())
        tensors = {site: [Indices(bonds)] for site, bonds in self.lattice.bonds_at.items()}
        return best_sweep(self.lattice, sizes, [tensors])


def strip_problem(
    strip: Strip,
    cells: list[Cell],
    value: Scaled,
    rng: Generator,
    opened: int = 0,
    tensors: int = 0,
) -> Problem:
    """With `opened`, the reduced density matrix of that many sites."""
    sites = strip.open_sites(opened)
    each = tensors if strip.classical else tensors // 2
    layers = [_layer(strip, cell, rng, sites, each) for cell in cells]
    problem = layers[0]
    if not strip.classical:
        problem, other = with_its_bra(layers[0], sites), with_its_bra(layers[-1], sites)
        count = len(layers[0].arrays)
        problem.arrays[count:], problem.inputs[count:] = other.arrays[count:], other.inputs[count:]
    for layer in layers[:1] if strip.classical else (layers[0], layers[-1]):
        value = value.times(float(layer.reference.mantissa))
        value = Scaled(value.mantissa, value.exp2 + layer.reference.exp2)
    return replace(problem, reference=value, cost=strip.cost())


def _layer(strip: Strip, cell: Cell, rng: Generator, opened: list[Site], tensors: int) -> Problem:
    """The ket alone. Its reference is the product of the sites' factors.

    The root of a bond's weights stands at each of its ends. It is a matrix of its own at as many
    ends as bring the layer to `tensors`, and is multiplied into the site at the others.
    """
    lattice = strip.lattice
    real = np.isrealobj(cell.sites[0, 0])
    gauge = partial(_gauge, signs="+" if strip.classical else "+-" if real else "complex")
    gauges = {bond: gauge(rng, size) for bond, size in lattice.sizes.items()}
    ends = [(site, bond) for bond in lattice.sizes for site in bond]
    chosen = rng.permutation(len(ends))[: max(tensors - len(lattice.sites), 0)]
    apart = {ends[end] for end in chosen}

    layer = Problem([], [], (), Scaled(np.array(1.0)), Cost(0, 0))
    for site in lattice.sites:
        in_cell = site[0] % ROWS, site[1]
        bonds = {_axis(site, bond): bond for bond in lattice.bonds_at[site]}
        factor = float(np.exp(rng.uniform(-SPREAD, SPREAD)))
        array, place = cell.sites[in_cell] * factor, len(layer.arrays)
        labels: list[Hashable] = []
        for axis, bond in sorted(bonds.items()):
            root = np.sqrt(cell.weights_at(in_cell, axis))
            taken = gauges[bond] if site == bond[0] else 1 / gauges[bond]
            if (site, bond) in apart:
                share = _gauge(rng, len(root), "+")
                array = array * along(taken / share, axis)
                labels.append(("end", site, bond))
                layer.arrays.append(np.diag(root * share))
                layer.inputs.append((labels[-1], ("ket", bond)))
            else:
                array = array * along(taken * root, axis)
                labels.append(("ket", bond))
        array = array[tuple(slice(None) if axis in bonds else 0 for axis in range(4))]
        physical = ("ket" if site in opened else "physical", site)
        layer.arrays.insert(place, array[..., 0] if strip.classical else array)
        layer.inputs.insert(place, tuple(labels) if strip.classical else (*labels, physical))
        layer.reference = layer.reference.times(factor)
    return pad(layer, tensors, rng, lambda rng, size: np.diag(gauge(rng, size)))


def _gauge(rng: Generator, size: int, signs: str) -> np.ndarray:
    sizes = np.exp(rng.uniform(-SPREAD, SPREAD, size))
    if signs == "complex":
        return np.asarray(sizes * np.exp(2j * np.pi * rng.random(size)))
    return sizes if signs == "+" else sizes * rng.choice([-1, 1], size)


def _axis(site: Site, bond: Bond) -> int:
    first, second = bond
    if first[0] != second[0]:
        return DOWN if site == first else UP
    around_a_cylinder = second[1] - first[1] > 1
    return RIGHT if (site == first) != around_a_cylinder else LEFT
