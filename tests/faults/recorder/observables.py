"""Calls of `expectations` and `amplitudes` whose answers are known in closed form.

Each takes a client and the name for its jobs, and returns its error. No two calls have the same
answer.
"""

import itertools
from typing import Any

import numpy as np
import quimb.tensor as qtn
from numpy.random import Generator

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.disguise import gaussian

ROWS, COLUMNS = 14, 8
GRID = Grid(3, 7, 12)
BITSTRINGS = 200


class _NamingClient:
    """Gives each job of one call a name of its own, since the checker takes a name for a key."""

    def __init__(self, client: harrow.Client, name: str):
        self._client, self._names = client, (f"{number}.{name}" for number in itertools.count())

    def submit(self, *network: Any, **options: Any) -> harrow.Job:
        return self._client.submit(*network, name=next(self._names), **options)


def _unitary(rng: Generator, size: int) -> np.ndarray:
    return np.linalg.qr(gaussian(rng, size, size))[0]


def _rows_as_a_peps(rng: Generator) -> tuple[qtn.PEPS, list[np.ndarray]]:
    """Each row is a state of its own, which is also returned. The bonds between rows hide that."""
    state = qtn.PEPS.rand(ROWS, COLUMNS, bond_dim=2, dtype="complex128")
    vectors = {
        state.bond((row, column), (row + 1, column)): _unitary(rng, 2)[0]
        for row, column in itertools.product(range(ROWS - 1), range(COLUMNS))
    }
    rows = []
    for row in range(ROWS):
        chain = []
        for column in range(COLUMNS):
            site = state[row, column]
            own = [index for index in site.inds if index not in vectors]
            tensor = qtn.Tensor(gaussian(rng, *[2] * len(own)), own)
            chain.append(tensor)
            for index in set(site.inds) - set(own):
                vector = vectors[index].conj() if row % 2 else vectors[index]
                tensor = tensor @ qtn.Tensor(vector, [index])
            site.modify(data=tensor.transpose(*site.inds).data)
        physical = [state.site_ind(row, column) for column in range(COLUMNS)]
        dense = qtn.tensor_contract(*chain, output_inds=physical, optimize="greedy").data
        rows.append(dense / np.linalg.norm(dense))
    return state, rows


def _density(row: np.ndarray, column: int, sites: int) -> np.ndarray:
    vector = row.reshape(2**column, 2**sites, -1)
    return np.einsum("aib,ajb->ij", vector, vector.conj())


def expectations(client: harrow.Client, name: str, rng: Generator) -> float:
    """A random unitary on every bond, which takes four jobs."""
    state, rows = _rows_as_a_peps(rng)
    terms = {bond: _unitary(rng, 4) for bond in state.gen_bond_coos()}
    expected = []
    for ((row, column), (other_row, _)), operator in terms.items():
        if row == other_row:
            density = _density(rows[row], column, 2)
        else:
            density = np.kron(_density(rows[row], column, 1), _density(rows[other_row], column, 1))
        expected.append(np.trace(operator @ density))
    found = harrow.expectations(state, terms, _NamingClient(client, name), gang_size=3)
    return float(np.abs(found.value - expected).max())


def amplitudes(client: harrow.Client, name: str, rng: Generator) -> float:
    """A product state goes through a random circuit, and then through its inverse."""
    circuit = qtn.Circuit(GRID.qubits, gate_contract=False)
    qubits = []
    for qubit in range(GRID.qubits):
        gate = np.exp(2j * np.pi * rng.random((2, 1))) * np.array([[1, 1], [1, -1]]) / np.sqrt(2)
        circuit.apply_gate_raw(gate, [qubit])
        qubits.append(gate[:, 0])
    gates = [(_unitary(rng, 4), pair) for cycle in range(GRID.cycles) for pair in GRID.pairs(cycle)]
    for gate, pair in gates + [(gate.conj().T, pair) for gate, pair in reversed(gates)]:
        circuit.apply_gate_raw(gate, pair)
    # The same every time, so that the plan is too.
    bitstrings = np.random.default_rng(0).integers(2, size=(BITSTRINGS, GRID.qubits))
    expected = np.array(qubits)[range(GRID.qubits), bitstrings].prod(axis=1)
    found = harrow.amplitudes(circuit, bitstrings, client=client, name=name, gang_size=3)
    return float(np.abs(found.value - expected).max() / np.abs(expected).max())
