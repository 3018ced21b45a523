"""Qulacs, Qiskit Aer and qsim, which simulate a circuit by updating its whole state vector."""

import os
import time
from dataclasses import dataclass

import numpy as np

from ..workloads.problem import Problem, Scaled


@dataclass
class Circuit:
    """Two-qubit unitaries, whose <0...0|U|0...0> times `factor` is the network's value."""

    qubits: int
    gates: list[tuple[np.ndarray, list[int]]]  # The first qubit listed is the matrix's low bit.
    factor: Scaled

    def value(self, amplitude: complex) -> np.ndarray:
        return self.factor.mantissa * amplitude * 2.0**self.factor.exp2


def as_circuit(problem: Problem) -> Circuit:
    """Reads a network of states and gates in time order, each gate a multiple of a unitary.

    The initial and closing states become one-qubit gates, and all of those join a two-qubit gate.
    """
    gates, factor = [], Scaled(np.array(1.0))
    qubit_at = {}  # By the label of a wire that no later tensor has used yet.
    pending = []  # By qubit: the product of its one-qubit gates since its last two-qubit gate.
    last_gate = {}
    for array, labels in zip(problem.arrays, problem.inputs, strict=True):
        side = max(1, len(labels) // 2)
        scale = np.linalg.norm(array) / (1 if len(labels) == 1 else 2 ** (side / 2))
        array, factor = array / scale, factor.times(scale)
        if labels[0] not in qubit_at:
            qubit_at[labels[0]] = len(pending)
            pending.append(_with_first_column(array))
            continue
        qubits = [qubit_at.pop(label) for label in labels[:side]]
        qubit_at.update(zip(labels[side:], qubits, strict=False))
        if len(labels) == 4:
            high, low = qubits
            matrix = array.reshape(4, 4).T @ np.kron(pending[high], pending[low])
            last_gate[high] = last_gate[low] = len(gates)
            pending[high] = pending[low] = np.eye(2)
            gates.append((matrix, [low, high]))
        else:
            matrix = array if len(labels) == 2 else _with_first_column(array)
            pending[qubits[0]] = matrix.T @ pending[qubits[0]]
    for qubit, number in last_gate.items():
        matrix, qubits = gates[number]
        high, low = (pending[qubit] if one == qubit else np.eye(2) for one in reversed(qubits))
        gates[number] = np.kron(high, low) @ matrix, qubits
    return Circuit(len(pending), gates, factor)


def _with_first_column(state: np.ndarray) -> np.ndarray:
    return np.array([state, [-state[1].conj(), state[0].conj()]]).T


def _fused(circuit: Circuit, fused_qubits: int):
    """A Qulacs circuit whose gates each act on up to so many qubits."""
    import qulacs
    from qulacs.circuit import QuantumCircuitOptimizer

    program = qulacs.QuantumCircuit(circuit.qubits)
    for matrix, qubits in circuit.gates:
        program.add_dense_matrix_gate(qubits, matrix)
    if fused_qubits > 2:
        QuantumCircuitOptimizer().optimize(program, fused_qubits)
    return program


def with_qulacs(circuit: Circuit, fused_qubits: int) -> tuple[np.ndarray, float]:
    """The answer, and the seconds that it took. Fusing gates is left off the clock."""
    import qulacs

    program = _fused(circuit, fused_qubits)
    state = qulacs.QuantumState(circuit.qubits)
    began = time.monotonic()
    program.update_quantum_state(state)
    return circuit.value(state.get_amplitude(0)), time.monotonic() - began


def with_aer(circuit: Circuit, fused_qubits: int) -> tuple[np.ndarray, float]:
    """The seconds are Aer's own count, which leaves out its conversion of the circuit.

    Qulacs fuses the gates for it, because Aer's own cost model declines to fuse any of these.
    """
    from qiskit import QuantumCircuit
    from qiskit_aer import AerSimulator

    fused, program = _fused(circuit, fused_qubits), QuantumCircuit(circuit.qubits)
    for gate in map(fused.get_gate, range(fused.get_gate_count())):
        program.unitary(gate.get_matrix(), gate.get_target_index_list())
    program.save_amplitudes([0])
    simulator = AerSimulator(method="statevector", fusion_enable=False)
    result = simulator.run(program, shots=1).result()
    return circuit.value(result.data()["amplitudes"][0]), result.results[0].time_taken


def with_qsim(circuit: Circuit, fused_qubits: int) -> tuple[np.ndarray, float]:
    """In single precision, which is all that it has. Its conversion is left off the clock."""
    import cirq
    import qsimcirq

    line = cirq.LineQubit.range(circuit.qubits)
    program = qsimcirq.QSimCircuit(
        cirq.Circuit(
            cirq.MatrixGate(matrix).on(line[high], line[low])
            for matrix, (low, high) in circuit.gates
        )
    )
    options = qsimcirq.QSimOptions(
        max_fused_gate_size=fused_qubits,
        cpu_threads=len(os.sched_getaffinity(0)),
        denormals_are_zeros=True,
    ).as_dict()
    options |= {"c": program.translate_cirq_to_qsim()[0], "i": "0" * circuit.qubits, "s": 0}
    began = time.monotonic()
    [amplitude] = qsimcirq.qsim.qsim_simulate(options)
    return circuit.value(amplitude), time.monotonic() - began
