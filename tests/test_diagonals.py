"""Diagonal gates and copy tensors become hyper-indices, which saves work and changes no answer."""

import itertools

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow

from .support import CORES, PATIENCE_SECONDS, for_each_seed

Gate = tuple[np.ndarray, tuple[int, ...]]
PAULI_X = np.array([[0, 1], [1, 0]])


def trotter_gates(qubits: int, edges: list[tuple[int, int]], steps: int) -> list[Gate]:
    rng, gates = np.random.default_rng(qubits), []
    for _ in range(steps):
        for qubit, angle in enumerate(rng.uniform(0.05, 0.2, qubits)):
            gates.append((np.cos(angle) * np.eye(2) - 1j * np.sin(angle) * PAULI_X, (qubit,)))
        for edge in edges:
            phases = np.exp(-1j * rng.uniform(0, 0.3) * np.array([1, -1, -1, 1]))
            gates.append((np.diag(phases).reshape(2, 2, 2, 2), edge))
    return gates


def return_amplitude(qubits: int, gates: list[Gate]) -> tuple[list, list, tuple]:
    """The network of <0|U|0>."""
    wires, names = list(range(qubits)), itertools.count(qubits)
    arrays, inputs = [np.array([1, 0j])] * qubits, [(wire,) for wire in wires]
    for gate, targets in gates:
        before = [wires[qubit] for qubit in targets]
        for qubit in targets:
            wires[qubit] = next(names)
        arrays.append(gate)
        inputs.append((*before, *(wires[qubit] for qubit in targets)))
    return arrays + arrays[:qubits], inputs + [(wire,) for wire in wires], ()


def by_state_vector(qubits: int, gates: list[Gate]) -> complex:
    state = np.zeros([2] * qubits, complex)
    state.flat[0] = 1
    for gate, targets in gates:
        first = range(len(targets))
        state = np.moveaxis(np.tensordot(gate, state, (first, targets)), first, targets)
    return state.flat[0]


def test_a_trotter_circuit_takes_less_than_half_the_work(client):
    edges = [(a, b) for a, b in itertools.combinations(range(18), 2) if b - a in (1, 4, 7)]
    gates = trotter_gates(18, edges, steps=8)
    joined, whole = (
        client.submit(*return_amplitude(18, gates), whole_tensors=choice).result(PATIENCE_SECONDS)
        for choice in (False, True)
    )
    amplitude = by_state_vector(18, gates)
    assert joined.value == pytest.approx(amplitude, rel=1e-10, abs=0)
    assert whole.value == pytest.approx(amplitude, rel=1e-10, abs=0)
    assert joined.stats.flops < whole.stats.flops / 2


def test_a_circuit_that_couples_all_its_qubits_needs_no_more_nodes_than_its_state():
    gates = trotter_gates(25, list(itertools.combinations(range(25), 2)), steps=6)
    plan = harrow.plan(*return_amplitude(25, gates), nodes=18, memory="64MiB")
    assert plan.form == "joined"
    assert plan.slices == 1


def test_diagonal_bond_weights_do_not_hide_a_norm():
    state = qtn.PEPS.rand(9, 12, bond_dim=2, dtype="complex128", seed=0)
    for bond in state.inner_inds():
        first, second = state.ind_map[bond]
        sites = [state.tensor_map[number].tags for number in (first, second)]
        state.insert_operator(np.diag([1.0, 0.5]), *sites, inplace=True)
    assert harrow.plan(state.make_norm(), nodes=4, memory="64MiB").form == "real"


def sparse_network(rng: np.random.Generator) -> tuple[list, list, tuple]:
    """Tensors that are diagonal on some axes, or nearly; open, shared and repeated indices."""
    sizes = rng.choice([1, 2, 2, 2, 3], 9)
    inputs = [tuple(rng.choice(9, rng.integers(6)).tolist()) for _ in range(rng.integers(1, 8))]
    arrays = []
    for axes in inputs:
        shape = sizes[list(axes)]
        array, digits = (
            rng.uniform(0.5, 1, shape) * (1 + 0.1j * rng.random(shape)),
            np.indices(shape),
        )
        for first, second in itertools.combinations(range(len(axes)), 2):
            if rng.random() < 0.4:
                array = array * (digits[first] == digits[second])
        array = np.array(array)
        if rng.random() < 0.2:
            array.flat[rng.integers(array.size)] = 0.7
        arrays.append(np.asfortranarray(array) if array.ndim and rng.random() < 0.3 else array)
    used = sorted(set(itertools.chain(*inputs)))
    return arrays, inputs, tuple(rng.permutation(used)[: rng.integers(4)].tolist())


def test_random_sparse_networks_agree_with_numpy():
    def is_joined(seed: int) -> bool:
        arrays, inputs, output = sparse_network(np.random.default_rng(seed))
        operands = itertools.chain(*zip(arrays, map(list, inputs), strict=True))
        expected = np.einsum(*operands, list(output))
        found = harrow.contract(arrays, inputs, output, threads=1).value
        np.testing.assert_allclose(found, expected, rtol=1e-12)
        return harrow.plan(arrays, inputs, output).form == "joined"

    assert sum(for_each_seed(is_joined, range(300), min(CORES, 4))) > 100
