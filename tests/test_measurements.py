"""Samples follow a circuit's final measurements, and no amplitude mistakes a bit for a qubit."""

from typing import Any

import numpy as np
import pytest
import qiskit.qasm2
import qiskit.qasm3
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector
from qiskit.transpiler import CouplingMap
from qiskit_aer import AerSimulator

import harrow

from .test_sampling import in_small_blocks

FORMS = {"object": lambda one: one, "2": qiskit.qasm2.dumps, "3": qiskit.qasm3.dumps}
THREE = 'OPENQASM 3.0; include "stdgates.inc"; qubit[3] q; x q[0];'


def outcomes(circuit: Any) -> set[str]:
    return {"".join(map(str, row)) for row in harrow.sample(circuit, 200, seed=0)}


def outcomes_in_aer(circuit: QuantumCircuit) -> set[str]:
    counts = AerSimulator().run(circuit, shots=200, seed_simulator=0).result().get_counts()
    return {key.replace(" ", "")[::-1] for key in counts}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("seed", range(4))
def test_partial_repeated_and_permuted_measurements_give_aers_bits(form: str, seed: int) -> None:
    rng = np.random.default_rng(seed)
    registers = ClassicalRegister(2, "b"), ClassicalRegister(4, "a")
    circuit = QuantumCircuit(QuantumRegister(3, "r"), QuantumRegister(2, "q"), *registers)
    circuit.h([0, 1])
    circuit.cx([0, 1], [2, 2])
    circuit.x(3)
    circuit.measure(rng.integers(5, size=7).tolist(), rng.integers(6, size=7).tolist())
    assert outcomes(FORMS[form](circuit)) == outcomes_in_aer(circuit)


def test_measurements_within_an_instruction_reach_its_bits() -> None:
    inner, circuit = QuantumCircuit(2, 2), QuantumCircuit(3, 4)
    inner.measure([0, 1], [1, 0])
    circuit.x(2)
    circuit.append(inner.to_instruction(), [2, 0], [0, 3])
    assert outcomes(circuit) == outcomes_in_aer(circuit.decompose()) == {"0001"}


@pytest.mark.parametrize(
    "text, right",
    [
        (THREE + "bit[3] c; c[2:-1:0] = measure q;", "001"),
        (THREE + "bit a; bit[2] c = measure q[0:1]; bit d = measure q[0]; measure q[1];", "0101"),
        (THREE + 'bit[3] c = "111"; measure q -> c; c[0] = 0;', "000"),
        (THREE + "measure q[2]; measure q[0];", "01"),
        (THREE + "bit[5] c;", "100"),
        ("OPENQASM 3.0; bit[2] c; x $90; c[1] = measure $90; c[0] = measure $7;", "01"),
        ("3\n0 x 0\n1 m 2 0\n2 m 0\n", "011"),
    ],
)
def test_each_way_to_write_a_measurement_is_followed(text: str, right: str) -> None:
    assert outcomes(text) == {right}


@pytest.mark.parametrize(
    "text, complaint",
    [
        (THREE + 'bit[2] c = "10"; c[0] = measure q[0];', "assigns a value to its classical bit 1"),
        (THREE + "bit a = measure q[0]; bit b = a;", "assigns a value"),
        (THREE + "bit[2] c = measure q;", "3 qubits cannot be measured into 2 bits"),
        (THREE + "bit[2] c; c[2] = measure q[0];", "none is number 2"),
        ("2\n0 m 2\n", "qubits below 2"),
    ],
)
def test_bits_that_cannot_be_followed_are_refused(text: str, complaint: str) -> None:
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.sample(text, 1)


@pytest.mark.parametrize("device", [None, CouplingMap.from_line(40)], ids=["alone", "on a device"])
def test_a_transpiled_circuit_has_the_originals_samples_and_amplitudes(device: Any) -> None:
    circuit = QuantumCircuit(3)
    circuit.x(0)
    circuit.ry(1, 2)
    circuit.swap(0, 1)
    circuit.cx(2, 0)
    vector = Statevector(circuit).data.reshape(2, 2, 2).T
    circuit.measure_all()
    moved = transpile(circuit, basis_gates=["u", "cx"], coupling_map=device, seed_transpiler=0)
    assert outcomes(moved) == outcomes(circuit) == {"010", "111"}
    assert np.allclose(harrow.amplitude(moved, "***", by="measurements").value, vector)
    found = harrow.amplitudes(moved, ["010", "111"], by="measurements").value
    assert np.allclose(found, [vector[0, 1, 0], vector[1, 1, 1]])


def test_a_bitstring_with_two_meanings_is_refused_and_a_term_is_on_qubits() -> None:
    text = THREE + "bit[3] c; c[2:-1:0] = measure q;"
    for call in harrow.amplitudes, harrow.amplitudes_network:
        with pytest.raises(harrow.Refused, match="qubit 2 into bit 0"):
            call(text, ["100"])
    with pytest.raises(harrow.Refused, match="qubit 2 into bit 0"):
        harrow.amplitude(text, "100")
    assert harrow.amplitude(text, "100", by="qubits").value == 1
    assert harrow.expectations(text, {0: "Z"}).value == pytest.approx([-1])
    partial = THREE + "bit c = measure q[1];"
    assert harrow.amplitude(partial, "100").value == 1
    with pytest.raises(harrow.Refused, match="every qubit with a gate"):
        harrow.amplitude(partial, "0", by="measurements")


def test_calls_without_a_seed_differ_unless_a_key_finds_their_jobs(client: harrow.Client) -> None:
    circuit = random_circuit(6, 3, max_operands=2, seed=1)
    circuit.h(range(6))

    def drawn(**options: Any) -> bytes:
        with in_small_blocks():
            return harrow.sample(circuit, 60, **options).tobytes()

    keyed = drawn(client=client, idempotency_key="shots")
    assert drawn(client=client, idempotency_key="shots") == keyed
    named = [drawn(client=client, name="shots") for _ in range(2)]
    assert len({keyed, *named, drawn(), drawn()}) == 5
