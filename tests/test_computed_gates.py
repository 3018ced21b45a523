"""Gates whose matrices Harrow computes itself: every amplitude is within its error estimate."""

import decimal
import math
from fractions import Fraction

import numpy as np
import pytest
import scipy.linalg
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, InverseModifier, PowerModifier
from qiskit.circuit.library import (
    HamiltonianGate,
    PauliEvolutionGate,
    PauliProductRotationGate,
    RXGate,
    StatePreparation,
)
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector

import harrow
from harrow.circuits.gate_functions import evolution

from .test_circuit_objects import ising

BITS = 400  # Of the reference, which is in whole numbers.
NEAR_A_ZERO = 1.110720734539  # Of cos(sqrt(2) t).


def exact_column(hamiltonian: SparsePauliOp, time: float) -> np.ndarray:
    """exp(-iHt)|0...0>, by one long Taylor series."""
    parts = []
    for pauli, weight in zip(hamiltonian.paulis, hamiltonian.coeffs.real, strict=True):
        matrix = -1j * pauli.to_matrix()
        real = np.block([[matrix.real, -matrix.imag], [matrix.imag, matrix.real]]).astype(int)
        factor = Fraction(time) * Fraction(weight)
        parts.append((abs(real).argmax(1), real.sum(1).astype(object) * factor.numerator, factor))
    term = np.zeros(2 << hamiltonian.num_qubits, object)
    term[0] = 1 << BITS
    total, order = term, 0
    while abs(term).max() > 4 * len(parts):
        order += 1
        term = sum(term[at] * above // (factor.denominator * order) for at, above, factor in parts)
        total = total + term
    real, imaginary = np.split((total / (1 << BITS)).astype(float), 2)
    return real + 1j * imaginary


def circuit_of(gate) -> QuantumCircuit:
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, range(gate.num_qubits))
    return circuit


def assert_right(gate, bits: str, truth: complex) -> None:
    result = harrow.amplitude(circuit_of(gate), bits)
    assert abs(result.value / truth - 1) <= result.error_estimate + 2**-52


def assert_within_estimate(circuit, bits: str, truth: complex) -> None:
    try:
        result = harrow.amplitude(circuit, bits)
    except harrow.Inexact as alarm:
        result = alarm.result
    assert abs(result.value / truth - 1) <= result.error_estimate + 2**-52
    is_unknown = math.isinf(result.error_estimate)
    assert is_unknown or abs(result.value - truth) <= (result.error_estimate + 2**-52) * abs(
        result.value
    )


@pytest.mark.parametrize("pauli", ["IIII", "-IIIII", "IYIZ", "XYZIY", "II"])
@pytest.mark.parametrize("is_controlled", [False, True])
def test_a_rotation_about_any_pauli_keeps_its_phase(pauli, is_controlled):
    gate = PauliProductRotationGate(Pauli(pauli), 0.7)
    size, matrix = gate.num_qubits, gate.to_matrix()
    circuit = QuantumCircuit(size + is_controlled)
    for qubit in range(circuit.num_qubits):
        circuit.u(1 + qubit, 2, 3, qubit)
    start = Statevector(circuit).data
    if is_controlled:
        circuit.append(circuit_of(gate).to_gate().control(annotated=False), [size, *range(size)])
        matrix = scipy.linalg.block_diag(np.eye(2**size), matrix)
    else:
        circuit.append(gate, range(size))
    truth = pytest.approx((matrix @ start)[-1], abs=1e-13)
    assert harrow.amplitude(circuit, "1" * circuit.num_qubits).value == truth


@pytest.mark.parametrize(("spins", "field", "time"), [(4, 1, 0.002), (6, 0.3, 1e-3), (8, 0.01, 1)])
def test_a_tiny_entry_of_an_evolution_keeps_its_digits(spins, field, time):
    hamiltonian = ising(spins, field)
    truth = exact_column(hamiltonian, time)[-1]
    assert_right(PauliEvolutionGate(hamiltonian, time), "1" * spins, truth)
    assert_right(HamiltonianGate(hamiltonian.to_matrix(), time), "1" * spins, truth)


def test_terms_that_cancel_leave_what_is_between_them():
    hamiltonian = SparsePauliOp(["IX", "IX", "ZX", "IZ"], [1, 1e-25, -1, 0.3])
    assert_right(PauliEvolutionGate(hamiltonian, 0.5), "10", exact_column(hamiltonian, 0.5)[1])


@pytest.mark.parametrize("letters", ["X", "XXXXX"])
def test_a_time_and_a_weight_are_multiplied_exactly(letters):
    hamiltonian, time = SparsePauliOp(letters, 0.3), 5.23598775598
    gate, bits = PauliEvolutionGate(hamiltonian, time), "0" * len(letters)
    assert_within_estimate(circuit_of(gate), bits, exact_column(hamiltonian, time)[0])
    if len(letters) == 1:
        assert_right(gate, bits, exact_column(hamiltonian, time)[0])


@pytest.mark.parametrize("qubits", [1, 8])
def test_the_check_sees_what_an_evolution_lost_by_cancellation(qubits, client):
    hamiltonian = SparsePauliOp(["X" * qubits, "Y" + "X" * (qubits - 1)])
    gate, zeros = PauliEvolutionGate(hamiltonian, NEAR_A_ZERO), "0" * qubits
    truth = exact_column(hamiltonian, NEAR_A_ZERO)[0]
    assert_within_estimate(circuit_of(gate), zeros, truth)
    wrapped = AnnotatedOperation(gate, [InverseModifier(), ControlModifier(1, 0)])
    assert_within_estimate(circuit_of(wrapped), "0" + zeros, truth)
    with pytest.raises(harrow.Inexact):
        client.submit(harrow.amplitude_network(circuit_of(gate), zeros)).result()
    assert_right(gate, "1" * qubits, exact_column(hamiltonian, NEAR_A_ZERO)[-1])


def test_a_conserved_number_leaves_exact_zeros():
    hops = [(letters, [i, i + 1], 0.7) for i in range(7) for letters in ("XX", "YY", "ZZ")]
    circuit = QuantumCircuit(8)
    circuit.x(0)
    circuit.append(PauliEvolutionGate(SparsePauliOp.from_sparse_list(hops, 8), 2.0), range(8))
    assert harrow.amplitude(circuit, "11100000").value == 0


def test_a_root_of_a_small_rotation_keeps_its_digits():
    assert_right(AnnotatedOperation(RXGate(1e-9), PowerModifier(0.5)), "1", -0.25e-9j)


@pytest.mark.parametrize(
    ("angle", "power"), [(math.pi / 1.5 - 1e-9, 1.5), (2 * math.pi - 1e-7, 0.5)]
)
def test_the_check_sees_what_a_fractional_power_lost(angle, power):
    truth = exact_column(SparsePauliOp("X", power / 2), angle)[0]
    gate = AnnotatedOperation(RXGate(angle), PowerModifier(power))
    assert_within_estimate(circuit_of(gate), "0", truth)


@pytest.mark.parametrize("qubits", [1, 5])
@pytest.mark.parametrize("is_inverse", [False, True])
def test_the_check_sees_what_a_states_synthesis_lost(qubits, is_inverse):
    vector = np.array([1, *[0] * (2**qubits - 2), 1e-14])
    circuit = QuantumCircuit(qubits)
    for _ in range(1 if is_inverse else 2):
        circuit.x(range(qubits))
    circuit.append(StatePreparation(vector, inverse=is_inverse), range(qubits))
    assert_within_estimate(circuit, ("0" if is_inverse else "1") * qubits, vector[-1])
    if not is_inverse:
        assert harrow.amplitude(circuit, "0" * qubits).value == pytest.approx(vector[0], 1e-12)


def test_a_long_evolution_of_eight_spins_raises_no_false_alarm():
    terms = [("ZZ", [i, i + 1], 1) for i in range(7)] + [("X", [i], 0.9) for i in range(8)]
    circuit = circuit_of(PauliEvolutionGate(SparsePauliOp.from_sparse_list(terms, 8), 100))
    for index in range(1, 256, 17):
        harrow.amplitude(circuit, f"{index:08b}"[::-1])


def free_spins(spins: int, field: float, time: float, copies: int):
    """The circuit, and the amplitude to stay in 0...0, which has a closed form."""
    terms = [(p, [i], weight) for p, weight in (("Z", 1), ("X", field)) for i in range(spins)]
    gate = PauliEvolutionGate(SparsePauliOp.from_sparse_list(terms, spins), time)
    circuit = QuantumCircuit(spins)
    circuit.append(AnnotatedOperation(gate, PowerModifier(copies)), range(spins))
    with decimal.localcontext(prec=50):
        rate = (1 + decimal.Decimal(field) ** 2).sqrt()
        turn = 2 * decimal.Decimal("3.14159265358979323846264338327950288")
        angle = float(rate * decimal.Decimal(time) * copies % turn)
    return circuit, complex(math.cos(angle), -math.sin(angle) / float(rate)) ** spins


@pytest.mark.parametrize(
    ("spins", "field", "time", "copies"),
    [(7, 0.7, 7733248.0, 1), (7, 0.59, 262921.0, 64), (2, 0.7, 7733248.0, 2000)],
)
def test_a_very_long_evolution_of_equal_spins_is_within_its_estimate(spins, field, time, copies):
    circuit, truth = free_spins(spins, field, time, copies)
    assert_within_estimate(circuit, "0" * spins, truth)


@pytest.mark.parametrize(("spins", "field", "time"), [(8, 0.9, 4), (8, 0.01, 4), (9, 0.012, 0.3)])
def test_each_entry_of_a_large_evolution_is_within_its_doubt(spins, field, time):
    hamiltonian = ising(spins, field)
    gate = evolution(hamiltonian.to_matrix(), time).as_gate(list(range(spins)))
    truth = exact_column(hamiltonian, time)
    doubt = 0 if gate.doubt is None else gate.doubt[:, 0]
    assert (abs(gate.matrix[:, 0] - truth) <= doubt + 2**-51 * abs(truth)).all()
