"""The unit cells of long strips: two rows of site tensors, which repeat along the length."""

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ..lattice import Lattice, Site

FOLDER = Path(__file__).parent
VALUES_FILE = FOLDER / "values.json"
ROWS = 2
UP, LEFT, DOWN, RIGHT, PHYSICAL = range(5)


@dataclass(frozen=True)
class Evolved:
    """A state of spins 1/2 from a simple update, which is stored in `cells/`."""

    # "xxz" is XX + YY + coupling ZZ from the Néel state, in spin operators. "ising" is
    # -ZZ - coupling X in Pauli matrices, from all spins up; "paramagnet" starts along the field.
    model: str
    coupling: float
    time: float = 0  # Of a quench. With 0, the ground state.

    def __str__(self) -> str:
        return f"{self.model}-{self.coupling:g}" + (f"-t{self.time:g}" if self.time else "")


@dataclass(frozen=True)
class Published:
    """Juraj Hasik's optimised infinite PEPS of the Heisenberg antiferromagnet, in `j1j2/`."""

    def __str__(self) -> str:
        return "j1j2"


@dataclass(frozen=True)
class Classical:
    """The Ising model for bonds of 2, and the Potts model for larger ones."""

    temperature: float  # Over the critical one.

    def __str__(self) -> str:
        return f"classical-{self.temperature:g}"

    def root_weight(self, states: int) -> float:
        """The entry beside 1 in the root of a bond's weights. Its 12 bits keep sites exact."""
        boltzmann = (1 + states**0.5) ** (1 / self.temperature)
        root = ((boltzmann - 1) / (boltzmann + states - 1)) ** 0.5
        weight: float = root if states == 2 else (1 - root) / (1 + (states - 1) * root)
        return round(weight * 4096) / 4096


Source = Evolved | Published | Classical


@dataclass
class Cell:
    """Each site has the five axes above. An axis with no bond has size 1."""

    sites: dict[Site, np.ndarray]
    # By site and axis, DOWN or RIGHT: the weights of that bond, of which the first is 1.
    weights: dict[tuple[Site, int], np.ndarray]

    @property
    def width(self) -> int:
        return len(self.sites) // ROWS

    def neighbour(self, site: Site, axis: int) -> Site:
        row, column = site
        down, right = [(-1, 0), (0, -1), (1, 0), (0, 1)][axis]
        return (row + down) % ROWS, (column + right) % self.width

    def weights_at(self, site: Site, axis: int) -> np.ndarray:
        key = (site, axis) if axis >= DOWN else (self.neighbour(site, axis), axis + 2)
        return self.weights.get(key, np.ones(self.sites[site].shape[axis]))

    def save(self, file: Path) -> None:
        arrays = {f"site {r} {c}": array for (r, c), array in self.sites.items()}
        arrays |= {f"weights {r} {c} {axis}": w for ((r, c), axis), w in self.weights.items()}
        np.savez_compressed(file, **arrays)  # type: ignore[arg-type]


def along(vector: np.ndarray, axis: int, axes: int = 5) -> np.ndarray:
    """Shaped to multiply one axis of a tensor."""
    return vector.reshape([-1 if other == axis else 1 for other in range(axes)])


def cell_file(state: Evolved, lattice: Lattice) -> Path:
    return FOLDER / "cells" / f"{state}-{lattice.kind}{lattice.width}-D{lattice.bond_sizes[0]}.npz"


def unit_cell(source: Source, lattice: Lattice) -> Cell:
    [bond] = lattice.bond_sizes
    match source:
        case Evolved():
            return _load(cell_file(source, lattice))
        case Published():
            return _tiled(_published_site(bond), lattice.width)
        case Classical():
            return _tiled(_classical_site(bond, source.root_weight(bond)), lattice.width)


def _load(file: Path) -> Cell:
    cell = Cell({}, {})
    with np.load(file) as arrays:
        for key, array in arrays.items():
            row, column, *axis = map(int, key.split()[1:])
            if axis:
                cell.weights[(row, column), axis[0]] = array
            else:
                cell.sites[row, column] = array
    return cell


def _tiled(site: np.ndarray, width: int) -> Cell:
    """A strip cut from the plane. The bonds that are cut are fixed in their first state."""
    row = [site[:, :1], *[site] * (width - 2), site[:, :, :, :1]]
    return Cell({(r, c): row[c] for r in range(ROWS) for c in range(width)}, {})


def _published_site(bond: int) -> np.ndarray:
    [file] = (FOLDER / "j1j2").glob(f"*_D{bond}_*.json")
    site = np.zeros([bond] * 4 + [2])
    for entry in json.loads(file.read_text())["sites"][0]["entries"]:
        physical, *bonds, value = entry.split()
        site[(*map(int, bonds), int(physical))] = float(value)
    return site


def _classical_site(states: int, weight: float) -> np.ndarray:
    """Ising's is in the basis of the high-temperature series, and Potts's in that of the spins."""
    if states == 2:
        root = np.array([[1, weight], [1, -weight]])
    else:
        root = np.where(np.eye(states), 1, weight)
    site = np.einsum("su,sl,sd,sr->uldr", root, root, root, root)
    return np.asarray(site[..., None] / (2 if states == 2 else 1))
