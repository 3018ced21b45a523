"""Ground states and quenches of an infinitely long strip, by the simple update."""

import numpy as np

from ..lattice import Lattice, Site
from ..symmetric.instance import fixed_uniform
from .cells import DOWN, PHYSICAL, RIGHT, ROWS, Cell, Evolved, along

X, Z = np.array([[0.0, 1], [1, 0]]), np.diag([1.0, -1])
IY = Z @ X
COOLING = [(0.2, 40), (0.05, 80), (0.01, 100)]  # Steps of imaginary time, and their number.
QUENCH_STEP = 0.02
DISORDER = 0.02  # Of each bond's energy, so that no two sites of a cell are alike.
SMALLEST_WEIGHT = 1e-8


def simple_update(state: Evolved, lattice: Lattice) -> Cell:
    cell = _product_state(state, lattice.width)
    bonds = [
        (site, axis)
        for site in cell.sites
        for axis in (DOWN, RIGHT)
        if _has_bond(lattice, site, axis)
    ]
    ends = [end for site, axis in bonds for end in (site, cell.neighbour(site, axis))]
    strengths = 1 + DISORDER * fixed_uniform("strengths", len(bonds))
    spectra = [
        np.linalg.eigh(
            strength * _energy(state, ends.count(site), ends.count(cell.neighbour(site, axis)))
        )
        for (site, axis), strength in zip(bonds, strengths, strict=True)
    ]
    quench = [(1j * QUENCH_STEP, round(state.time / QUENCH_STEP))]
    for step, count in quench if state.time else COOLING:
        gates = [(basis * np.exp(-step / 2 * levels)) @ basis.T for levels, basis in spectra]
        half_step = list(zip(bonds, gates, strict=True))
        for (site, axis), gate in (half_step + half_step[::-1]) * count:
            _apply(cell, site, axis, gate, lattice.bond_sizes[0])
    if any(len(weights) != lattice.bond_sizes[0] for weights in cell.weights.values()):
        raise ValueError(f"{state} does not fill the bonds of {lattice}")
    return cell


def _has_bond(lattice: Lattice, site: Site, axis: int) -> bool:
    if axis == DOWN:
        return lattice.kind != "honeycomb" or sum(site) % 2 == 0
    return lattice.kind == "cylinder" or site[1] < lattice.width - 1


def _product_state(state: Evolved, width: int) -> Cell:
    def spin(site: Site) -> np.ndarray:
        if state.model == "paramagnet":
            return np.ones(2)
        return np.array([0.0, 1] if state.model == "xxz" and sum(site) % 2 else [1.0, 0])

    sites = [(row, column) for row in range(ROWS) for column in range(width)]
    return Cell({site: along(spin(site), PHYSICAL) for site in sites}, {})


def _energy(state: Evolved, first_bonds: int, second_bonds: int) -> np.ndarray:
    """Of one bond, with its share of the field on either site."""
    if state.model == "xxz":
        return np.asarray((np.kron(X, X) - np.kron(IY, IY) + state.coupling * np.kron(Z, Z)) / 4)
    field = np.kron(X, np.eye(2)) / first_bonds + np.kron(np.eye(2), X) / second_bonds
    return -np.asarray(np.kron(Z, Z) + state.coupling * field)


def _apply(cell: Cell, site: Site, axis: int, gate: np.ndarray, bond: int) -> None:
    """Applies the gate to the two sites of a bond, with the other bonds' weights around them."""
    ends = [(site, axis), (cell.neighbour(site, axis), axis - 2)]
    rests, cores = [], []
    for end, leg in ends:
        around = np.ones([1] * 5)
        for other in {0, 1, 2, 3} - {leg}:
            around = around * along(cell.weights_at(end, other), other)
        tensor = np.moveaxis(cell.sites[end] * around, leg, -1)
        rest, core = np.linalg.qr(tensor.reshape(-1, 2 * tensor.shape[-1]))
        rests.append(rest.reshape(*tensor.shape[:3], -1) / np.moveaxis(around, leg, -1)[..., 0])
        cores.append(core.reshape(len(core), 2, -1))

    pair = np.einsum("apb,b,cqb->apcq", cores[0], cell.weights_at(site, axis), cores[1])
    pair = np.einsum("PQpq,apcq->aPcQ", gate.reshape(2, 2, 2, 2), pair)
    left, weights, right = np.linalg.svd(pair.reshape(2 * len(pair), -1), full_matrices=False)
    kept = min(bond, int(np.sum(weights > SMALLEST_WEIGHT * weights[0])))
    cell.weights[site, axis] = weights[:kept] / weights[0]
    for (end, leg), rest, core in zip(ends, rests, (left, right.T), strict=True):
        tensor = np.tensordot(rest, core[:, :kept].reshape(-1, 2, kept), 1)
        cell.sites[end] = np.moveaxis(tensor, -1, leg)
