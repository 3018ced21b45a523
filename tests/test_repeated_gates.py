"""The copies of a gate that Harrow has rounded do not share an error that the check cannot see."""

import math
from fractions import Fraction

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.circuit import library
from qiskit.circuit.library import PauliEvolutionGate, RVGate, get_standard_gate_name_mapping
from qiskit.quantum_info import Operator, SparsePauliOp

import harrow
from harrow.circuits.formats import as_circuit
from harrow.circuits.rounding import Rounding, is_long

STEPS, ANGLE = 6000, 1.125  # Doubles hold all multiples of this angle.


def qasm(gates, qubits=1):
    return f'OPENQASM 2.0; include "qelib1.inc"; qreg q[{qubits}]; {gates}'


def in_qiskit(gate, qubits=1):
    circuit = QuantumCircuit(qubits)
    circuit.append(gate, range(qubits))
    return circuit


def standard(name, *angles):
    return get_standard_gate_name_mapping()[name].base_class(*angles)


# Each turns the start by ANGLE, so that the echo is a cosine.
STEP_BY_FORM = {
    "OpenQASM": lambda: ("0", qasm(f"rx({ANGLE}) q[0];")),
    "a list of texts": lambda: ("0", [qasm(f"ry({ANGLE}) q[0];")] * STEPS),
    "qsim": lambda: ("0", f"1\n0 rxy 0 0.3 {ANGLE}"),
    "qiskit": lambda: ("0", in_qiskit(standard("r", ANGLE, 0.3))),
    "qiskit's rv": lambda: ("0", in_qiskit(RVGate(ANGLE, 0, 0))),
    "a Hamiltonian": lambda: (
        "0",
        in_qiskit(PauliEvolutionGate(SparsePauliOp(["X", "Y"], [3, 4]), 1 / 8)),
    ),
    "a formula of quimb's": lambda: ("01", qasm(f"givens({ANGLE / 2}) q[0], q[1];", 2)),
    "a fractional power": lambda: (
        "0",
        in_qiskit(standard("rx", 2 * ANGLE).power(0.5, annotated=True)),
    ),
}


def share_beyond_estimates(readings, exact):
    """Of those that pass. None may be beyond the tolerance."""
    beyond = []
    for place in range(len(exact) // 2, len(exact), 7):
        try:
            reading = readings[place]
        except harrow.Inexact:
            continue
        error = abs(complex(reading) / exact[place] - 1)
        assert error < 1e-10
        beyond.append(error > reading.error_estimate)
    assert len(beyond) > 50
    return np.mean(beyond)


@pytest.mark.parametrize("form", STEP_BY_FORM)
def test_the_estimates_of_a_long_echo_cover_the_rounding_of_its_gate(form):
    start, step = STEP_BY_FORM[form]()
    half_angle = 5 / 8 if form == "a Hamiltonian" else ANGLE / 2
    exact = np.cos(np.arange(STEPS + 1, dtype=np.longdouble) * half_angle)
    assert share_beyond_estimates(harrow.echo(start, step, STEPS), exact) < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_they_cover_the_rounding_that_quimb_has_made_too():
    step = qtn.Circuit(1)
    step.rx(ANGLE, 0)
    exact = np.cos(np.arange(STEPS + 1, dtype=np.longdouble) * ANGLE / 2)
    assert share_beyond_estimates(harrow.echo("0", step, STEPS), exact) < 0.05


def test_a_repeated_fractional_power_raises_no_false_alarm():
    step = in_qiskit(standard("swap").power(0.3, annotated=True), 2)
    means = harrow.evolve("01", step, 3000, {0: "Z"}).value[:, 0]
    half_turn = np.arccos(np.longdouble(-1))
    assert abs(means - np.cos(np.arange(3001) * half_turn * 0.3)).max() < 1e-12


def error_of_product(factors, exact):
    """In roundings. Sums of logarithms are exact enough in long doubles."""
    return float(abs(np.log(np.array(factors, np.longdouble) / exact).sum())) * 2.0**53


def test_the_roundings_of_a_circuits_gates_do_not_add_up():
    network = harrow.amplitude_network(qasm("h q[0];" * STEPS), "0")
    roots = [abs(array.flat[0]) for array in network.arrays if abs(abs(array.flat[0]) - 0.7) < 0.1]
    assert len(roots) == STEPS
    assert error_of_product(roots, np.sqrt(np.longdouble(0.5))) < 4 * math.sqrt(STEPS)


def test_nor_do_those_of_a_rows_power_of_ten():
    row = qtn.TensorNetwork([qtn.Tensor(np.array([[0.0, 1], [-1, 0]]), "ab")])
    row.exponent = -1.0
    sweep = harrow.transfer(row, ["a"], ["b"]).sweep([np.ones(2)], [np.ones(2)], [1, STEPS])
    tenths = [array for array in sweep.network.arrays if array.ndim == 0]
    assert len(tenths) == STEPS
    assert error_of_product(tenths, np.longdouble(1) / 10) < 4 * math.sqrt(STEPS)


def test_a_rounded_copy_keeps_its_zeros_and_its_equal_sizes_and_is_within_a_last_place():
    third = np.longdouble(1) / 3
    array = np.array([[third, 0, 0.5], [-1j * third, third / 7, 1]])
    for [(copy, _)] in Rounding().repeated([(array, "ab")], 200):
        assert copy.dtype == complex and copy[0, 0] == 1j * copy[1, 0]
        assert (copy[0, 1], copy[0, 2], copy[1, 2]) == (0, 0.5, 1)
        assert abs(Fraction(copy[0, 0].real) - Fraction(1, 3)) < math.ulp(1 / 3)


@pytest.mark.parametrize("state", [0, 1])
def test_every_standard_gate_of_qiskit_is_read_with_more_digits_than_a_double_has(state):
    for name, sample in get_standard_gate_name_mapping().items():
        if name in ("measure", "reset", "delay"):
            continue
        controls = {"ctrl_state": state} if hasattr(sample, "ctrl_state") else {}
        gate = sample.base_class(*[0.3, 1.1, -2.3, 0.7][: len(sample.params)], **controls)
        start = QuantumCircuit(max(gate.num_qubits, 1))
        for qubit in range(start.num_qubits):
            start.u(1 + qubit, 0.5 * qubit, 0, qubit)
        start.append(gate, range(gate.num_qubits))
        state_vector = harrow.amplitude(start, "*" * start.num_qubits).value
        assert state_vector.T.ravel() == pytest.approx(Operator(start).data[:, 0], abs=1e-14), name
        for part in as_circuit(start).gates:
            assert (
                is_long(part.matrix)
                or not (2 * part.matrix.astype(complex)).view(float).__mod__(1).any()
            ), name


@pytest.mark.parametrize(
    "gate",
    [
        library.PauliGate("XYZ"),
        library.PermutationGate([2, 0, 1]),
        library.DiagonalGate([1, 1j, -1, 1j]),
        library.LinearFunction([[1, 1], [0, 1]]),
        library.UCRYGate([0.3, 0.4]),
        library.MCPhaseGate(0.3, 2),
        library.QFTGate(2),
    ],
    ids=lambda gate: gate.name,
)
def test_a_gate_of_qiskits_library_may_have_parameters_that_are_no_angles(gate):
    count = gate.num_qubits
    circuit = QuantumCircuit(count)
    for qubit in range(count):
        circuit.ry(0.5 + qubit, qubit)
    circuit.append(gate, range(count))
    bits = [format(number, f"0{count}b")[::-1] for number in range(2**count)]
    expected = Operator(circuit).data[:, 0]
    np.testing.assert_allclose(harrow.amplitudes(circuit, bits).value, expected, atol=1e-13)
