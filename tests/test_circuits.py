"""Circuits from qiskit, and many amplitudes in one job, against qiskit and its Aer."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import QFTGate, RYGate
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector, random_unitary
from qiskit_aer import AerSimulator

import harrow


def state_of(circuit: QuantumCircuit) -> np.ndarray:
    """With qubit 0 as the first axis."""
    return Statevector(circuit).data.reshape([2] * circuit.num_qubits).T


@pytest.mark.parametrize("seed", range(4))
def test_a_qiskit_circuit_gives_qiskits_state_with_its_global_phase(seed):
    circuit = random_circuit(5, 8, max_operands=4, seed=seed)
    circuit.global_phase = 0.3
    inner = random_circuit(2, 2, seed=seed)
    inner.global_phase = 1.1
    circuit.append(inner.to_gate(), [3, 1])
    circuit.append(QFTGate(4), [4, 0, 2, 1])
    circuit.append(RYGate(0.4).control(3, ctrl_state="101", annotated=False), [2, 4, 0, 3])
    circuit.unitary(random_unitary(16, seed=seed), [1, 4, 3, 0])
    expected = state_of(circuit)
    circuit.measure_all()
    assert np.abs(harrow.amplitude(circuit, "*****").value - expected).max() < 1e-13


@pytest.mark.parametrize(
    ("spoil", "complaint"),
    [
        (lambda circuit: (circuit.h(0), circuit.reset(0)), "'reset' is not a gate"),
        (lambda circuit: (circuit.measure(0, 0), circuit.h(0)), "'h' follows a measurement"),
        (lambda circuit: circuit.rx(Parameter("angle"), 0), "no value: angle"),
    ],
)
def test_a_qiskit_circuit_that_has_no_amplitudes_is_refused(spoil, complaint):
    circuit = QuantumCircuit(1, 1)
    spoil(circuit)
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.amplitude(circuit, "0")


@pytest.mark.parametrize("options", [{}, {"min_slices": 40}, {"sliced_indices": ["bitstring"]}])
def test_many_amplitudes_come_from_one_job_in_their_order(client, options):
    circuit = random_circuit(10, 12, max_operands=2, seed=0)
    bitstrings = np.random.default_rng(0).integers(2, size=(37, 10))
    bitstrings[:, 4], bitstrings[5] = 1, bitstrings[6]
    found = harrow.amplitudes(circuit, bitstrings, client=client, **options)
    assert np.abs(found.value - state_of(circuit)[tuple(bitstrings.T)]).max() < 1e-13


@pytest.mark.parametrize(("qubits", "depth"), [(14, 60), (20, 4)], ids=["deep", "shallow"])
def test_many_amplitudes_agree_with_aers(client, qubits, depth):
    circuit = random_circuit(qubits, depth, max_operands=2, seed=1)
    simulator = AerSimulator(method="statevector", max_parallel_threads=1)
    native = transpile(circuit, basis_gates=["u", "cx"], optimization_level=0)
    native.save_statevector()
    state = np.asarray(simulator.run(native).result().get_statevector())
    # Drawn by their probabilities, since most amplitudes of a shallow circuit are zero.
    drawn = np.random.default_rng(0).choice(len(state), size=200, p=abs(state) ** 2)
    bitstrings = drawn[:, None] >> np.arange(qubits) & 1
    found = harrow.amplitudes(circuit, bitstrings, client=client)
    np.testing.assert_allclose(found.value, state[drawn], rtol=1e-10)


@pytest.mark.parametrize("count", [2, 63, 500])
def test_bitstrings_that_are_sorted_into_groups_come_back_in_their_order(count):
    circuit = random_circuit(8, 10, max_operands=2, seed=count)
    circuit.cz(0, 1)  # These two indices are on several tensors,
    circuit.cp(0.3, 1, 2)  # which also have those of other qubits.
    bitstrings = np.random.default_rng(count).integers(2, size=(count, 7))
    found = harrow.amplitudes(circuit, [[*bits, "*"] for bits in bitstrings])
    assert found.labels == ("bitstring", "k7") and found.stats.flops > 0
    assert np.abs(found.value - state_of(circuit)[tuple(bitstrings.T)]).max() < 1e-13


def test_many_amplitudes_may_leave_the_same_qubits_open():
    circuit = random_circuit(3, 6, seed=1)
    state = state_of(circuit)
    found = harrow.amplitudes(circuit, ["0*1", "1*1"])
    assert found.labels == ("bitstring", "k1") and np.allclose(found, state[:, :, 1])
    assert np.allclose(harrow.amplitudes(circuit, ["***"] * 2), [state, state])
    assert harrow.amplitudes(circuit, []).shape == (0,)
    with pytest.raises(harrow.Refused, match="same places"):
        harrow.amplitudes(circuit, ["0*1", "*01"])


def test_bitstrings_reach_only_the_last_gates_even_if_a_qubit_is_only_ever_a_control():
    rng = np.random.default_rng(0)
    circuit = QuantumCircuit(14)
    circuit.h(0)
    for cycle in range(40):
        for qubit in range(1, 14):
            circuit.u(*rng.uniform(0, 6, 3), qubit)
        for qubit in range(cycle % 2, 13, 2):
            circuit.cz(qubit, qubit + 1)
    bitstrings = rng.integers(2, size=(200, 14))
    network = harrow.amplitudes_network(circuit, bitstrings)
    assert sum("bitstring" in labels for labels in network.structure.inputs) < 2 * 14
    many = harrow.contract(network)
    assert np.abs(many.value - state_of(circuit)[tuple(bitstrings.T)]).max() < 1e-13


def test_the_jobs_of_amplitudes_take_any_name_and_are_listed_once(client):
    circuit, name = "OPENQASM 2.0; qreg q[2]; ry(0.4) q[0];", "é" * 100
    for given in (name, ""):
        harrow.amplitudes(circuit, ["11", "00", "10", "01"], client=client, name=given)
    assert len(client.jobs(name=name)) == 1
    listed = [job.id for job in client.jobs(name="")]
    assert len(listed) == len(set(listed))
