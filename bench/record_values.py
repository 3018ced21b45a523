"""Computes the values that workloads/symmetric/values.json lacks, with no code of Harrow's.

Norms come from a sweep of the boundary's density matrix, and amplitudes from a state vector.
It needs the `dev` packages, and up to 3 GiB for each process.
"""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import reduce

import numba
import numpy as np
from scipy import sparse

from .workloads.lattice import Site
from .workloads.problem import Scaled
from .workloads.standard import SINGLE_JOBS, standard_workload
from .workloads.symmetric.circuits import HalfFilled
from .workloads.symmetric.instance import VALUES_FILE
from .workloads.symmetric.night import symmetric_night
from .workloads.symmetric.states import SymmetricState

Legs = dict[object, np.ndarray]  # The charges of the boundary's bonds and open sites, in order.


def amplitude(circuit: HalfFilled) -> Scaled:
    """By a state vector over the bitstrings that have the right number of particles."""
    first, last = (
        sum(bit << qubit for qubit, bit in enumerate(bits))
        for bits in (circuit.first_bits(), circuit.last_bits())
    )
    particles = reduce(np.add.outer, [np.array([0, 1], np.int8)] * circuit.grid.qubits).ravel()
    strings = np.flatnonzero(particles == particles[first])
    vector = (strings == first).astype(complex)
    for matrix, qubits in circuit.gates():
        if len(qubits) == 1:
            matrix = np.diag([matrix[0, 0], 0, 0, matrix[1, 1]])
        _apply_gate(matrix, 1 << qubits[0], 1 << qubits[-1], strings, vector)
    return Scaled(np.asarray(vector[strings.searchsorted(last)]))


@numba.njit
def _apply_gate(
    matrix: np.ndarray, first: int, second: int, strings: np.ndarray, vector: np.ndarray
) -> None:
    """Strings are sorted, so the nth with only the `first` bit meets the nth with only `second`."""
    both, partner = first | second, 0
    for at in range(len(strings)):
        bits = strings[at] & both
        if bits == 0 or bits == both:
            vector[at] *= matrix[3, 3] if bits else matrix[0, 0]
        elif bits == first:
            while strings[partner] & both != second:
                partner += 1
            own, other = vector[at], vector[partner]
            vector[at] = matrix[2, 2] * own + matrix[2, 1] * other
            vector[partner] = matrix[1, 2] * own + matrix[1, 1] * other
            partner += 1


def density_matrix(state: SymmetricState, open_sites: int) -> Scaled:
    """Of the last `open_sites`, or else the norm.

    The boundary is a matrix between its ket's and its bra's states, with one block for each total
    charge. A site takes it to the sum of K @ boundary @ K.T over its operators K.
    """
    legs: Legs = {}
    blocks, exp2 = {0: np.ones((1, 1))}, 0
    for site in state.lattice.sites:
        before = state.symmetry.wrapped(_totals(legs))
        operators, legs = _operators(state, site, legs, site in state.last_sites(open_sites))
        after = state.symmetry.wrapped(_totals(legs))
        shift = math.frexp(sum(block.trace() for block in blocks.values()))[1] // 2
        sums: dict[int, np.ndarray] = {}
        for charge, block in blocks.items():
            for operator in operators:
                part = operator[:, before == charge] * 2.0**-shift
                if part.nnz:
                    [reached] = np.unique(after[part.nonzero()[0]])
                    part = part[after == reached]
                    if reached not in sums:
                        sums[reached] = np.zeros((part.shape[0], part.shape[0]))
                    _add_sandwich(part.indptr, part.indices, part.data, block, sums[reached])
        blocks, exp2 = sums, exp2 + 2 * shift
    whole = np.zeros((len(after), len(after)))
    for charge, block in blocks.items():
        whole[np.ix_(after == charge, after == charge)] = block
    return Scaled(whole.reshape([len(state.symmetry.physical)] * 2 * open_sites), exp2)


def _totals(legs: Legs) -> np.ndarray:
    return reduce(np.add.outer, legs.values(), np.zeros(1, int)).ravel()


def _operators(
    state: SymmetricState, site: Site, legs: Legs, is_open: bool
) -> tuple[list[sparse.csr_matrix], Legs]:
    """One matrix on the ket's boundary for each physical state that is traced, and the new legs."""
    bonds = state.lattice.bonds_at[site]
    *charges, physical = state.charges(site)
    closed = [bond for bond in bonds if bond in legs]
    kept = {leg: own for leg, own in legs.items() if leg not in closed}
    new: Legs = {bond: own for bond, own in zip(bonds, charges, strict=True) if bond not in legs}
    if is_open:
        new[site] = physical
    numbers = np.arange(len(_totals(legs))).reshape([len(own) for own in legs.values()])
    columns = numbers.transpose([list(legs).index(leg) for leg in (*kept, *closed)]).ravel()
    ket = state.ket(site).reshape(len(columns) // len(_totals(kept)), len(_totals(new)), -1)

    # A fermion leaves past the bonds to the left of its site: a Jordan-Wigner string.
    row, column = site
    passed = {((row, c), (row + 1, c)) for c in range(column) if state.group == "fermionic"}
    string = _totals({leg: own * (leg in passed) for leg, own in kept.items()})
    operators = []
    for occupied in range(ket.shape[2]):
        signs = sparse.diags((-1.0) ** (string * occupied))
        operator = sparse.kron(signs, sparse.csr_matrix(ket[:, :, occupied].T), format="csr")
        operators.append(operator[:, columns.argsort()])
    return operators, kept | new


@numba.njit
def _add_sandwich(
    starts: np.ndarray, columns: np.ndarray, entries: np.ndarray, block: np.ndarray, to: np.ndarray
) -> None:
    """Adds K @ block @ K.T for a K in compressed rows, a few rows at a time to stay in cache."""
    rows = 16
    half = np.empty((len(block), rows))
    for first in range(0, len(to), rows):
        count = min(rows, len(to) - first)
        lines = np.zeros((rows, len(block) + 8))
        for row in range(count):
            for at in range(starts[first + row], starts[first + row + 1]):
                line, entry, source = lines[row], entries[at], block[columns[at]]
                for column in range(len(block)):
                    line[column] += entry * source[column]
        for column in range(len(block)):
            for row in range(rows):
                half[column, row] = lines[row, column]
        turned = np.zeros((len(to), rows))
        for column in range(len(to)):
            sums = turned[column]
            for at in range(starts[column], starts[column + 1]):
                entry, source = entries[at], half[columns[at]]
                for row in range(rows):
                    sums[row] += entry * source[row]
        for row in range(count):
            for column in range(len(to)):
                to[first + row, column] += turned[column, row]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()

    values, tasks = json.loads(VALUES_FILE.read_text()), {}
    for small in True, False:
        singles = [standard_workload(name, 0, small).recipes[0] for name in SINGLE_JOBS]
        for recipe in singles + symmetric_night(0, small).recipes:
            shape = recipe.shape
            if isinstance(shape, SymmetricState):
                tasks[shape.name(recipe.opened)] = density_matrix, shape, recipe.opened
            elif isinstance(shape, HalfFilled):
                tasks[shape.name()] = amplitude, shape
    with ProcessPoolExecutor(arguments.processes) as pool:
        names = {pool.submit(*task): name for name, task in tasks.items() if name not in values}
        for future in as_completed(names):
            value = future.result()
            real, imag = value.mantissa.real.tolist(), value.mantissa.imag.tolist()
            values[names[future]] = {"real": real, "imag": imag, "exp2": value.exp2}
            lines = (f"{json.dumps(name)}: {json.dumps(values[name])}" for name in sorted(values))
            VALUES_FILE.write_text("{\n" + ",\n".join(lines) + "\n}\n")
            print(names[future], flush=True)


if __name__ == "__main__":
    main()
