"""The networks that the peers are timed on still have the generators' answers."""

import numpy as np
import pytest

from bench.peers import threaded
from bench.peers.__main__ import run
from bench.peers.formulation import formulate, in_order
from bench.peers.state_vector import as_circuit
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("shape", [Lattice("square", 5, 6), Grid(3, 4, 14), Chain((3, 4, 5), 3)])
def test_a_merged_network_gives_the_reference(shape, plain, monkeypatch):
    monkeypatch.setattr(threaded, "PIECE_ELEMENTS", 100)
    error, _ = run("numpy", Recipe("job", shape, plain=plain), seed=1, merge=12)
    assert error < 1e-12


def test_open_indices_keep_their_order_when_their_sites_are_merged():
    recipe = Recipe("job", Lattice("square", 5, 6), opened=2, plain=True)
    error, _ = run("numpy", recipe, seed=1, merge=12)
    assert error < 1e-12


def test_a_real_lattice_is_given_in_real_numbers():
    recipe = Recipe("job", Lattice("square", 5, 6), plain=True, real=True)
    assert all(map(np.isrealobj, formulate(recipe, 1, 2**12).arrays))
    error, _ = run("numpy", recipe, seed=1, merge=12)
    assert error < 1e-12


@pytest.mark.parametrize("plain", [False, True])
def test_the_simulators_circuit_is_unitary_and_gives_the_reference(plain):
    problem = in_order(Recipe("job", Grid(3, 4, 14), plain=plain), seed=1)
    circuit = as_circuit(problem)
    state = np.zeros((2,) * circuit.qubits)
    state.flat[0] = 1
    for matrix, (low, high) in circuit.gates:
        assert np.allclose(matrix @ matrix.conj().T, np.eye(4))
        state = np.tensordot(matrix.reshape(2, 2, 2, 2), state, ([2, 3], [high, low]))
        state = np.moveaxis(state, [0, 1], [high, low])
    assert problem.reference.error_of(circuit.value(state.flat[0]), 0) < 1e-12
