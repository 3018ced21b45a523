"""Seeded circuits in every form, against a plain state vector that shares no code with Harrow.

python -m tests.random_circuits 5000
"""

import argparse
import multiprocessing
import sys
from dataclasses import dataclass

import numpy as np
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from scipy.linalg import block_diag, expm

import harrow

ONE = np.eye(2)
X, Y, Z = np.array([[[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
SWAP = (np.eye(4) + sum(np.kron(pauli, pauli) for pauli in (X, Y, Z))) / 2


@dataclass(frozen=True)
class Kind:
    """A gate has this name in qiskit and OpenQASM."""

    qubits: int
    matrix: object  # Or a function of the angle.
    in_quimb: str
    in_qsim: str  # With the qubits {0}, {1} and {2}, and the angle {a} or its negative {n}.


KINDS = {
    "x": Kind(1, X, "X", "x {0}"),
    "y": Kind(1, Y, "Y", "y {0}"),
    "z": Kind(1, Z, "Z", "z {0}"),
    "h": Kind(1, (X + Z) / 2**0.5, "H", "h {0}"),
    "s": Kind(1, np.diag([1, 1j]), "S", "s {0}"),
    "t": Kind(1, np.diag([1, 1j**0.5]), "T", "t {0}"),
    "sx": Kind(1, (ONE + X) / 2 + 1j * (ONE - X) / 2, "SX", "x_1_2 {0}"),
    "rx": Kind(1, lambda a: expm(-0.5j * a * X), "RX", "rx {0} {a}"),
    "ry": Kind(1, lambda a: expm(-0.5j * a * Y), "RY", "ry {0} {a}"),
    "rz": Kind(1, lambda a: expm(-0.5j * a * Z), "RZ", "rz {0} {a}"),
    "cx": Kind(2, block_diag(ONE, X), "CX", "cnot {0} {1}"),
    "cy": Kind(2, block_diag(ONE, Y), "CY", "c {0} y {1}"),
    "cz": Kind(2, block_diag(ONE, Z), "CZ", "cz {0} {1}"),
    "cp": Kind(2, lambda a: np.diag([1, 1, 1, np.exp(1j * a)]), "CPHASE", "cp {0} {1} {n}"),
    "cry": Kind(2, lambda a: block_diag(ONE, expm(-0.5j * a * Y)), "CRY", "c {0} ry {1} {a}"),
    "swap": Kind(2, SWAP, "SWAP", "sw {0} {1}"),
    "ccx": Kind(3, block_diag(np.eye(6), X), "CCX", "c {0} {1} x {2}"),
    "cswap": Kind(3, block_diag(np.eye(4), SWAP), "CSWAP", "c {0} sw {1} {2}"),
}
FAMILIES = {
    "reversible": "x x cx cx swap ccx cswap",
    "reversible, on a superposition": "h x x cx cx cx cx swap ccx ccx cswap",
    "Clifford": "h s sx x y z cx cx cy cz swap",
    "Clifford and T": "h x t cx cx cz",
    "any": " ".join(KINDS),
}

Gates = list[tuple[str, list[float], list[int]]]


def random_gates(seed: int) -> tuple[int, Gates]:
    rng = np.random.default_rng(seed)
    names = list(FAMILIES.values())[seed % len(FAMILIES)].split()
    qubits, gates = int(rng.integers(3, 8)), []
    for name in map(str, rng.choice(names, rng.integers(1, 60))):
        angle = rng.uniform(-7, 7) if rng.random() < 0.8 else int(rng.integers(-1, 3))
        on = rng.permutation(qubits)[: KINDS[name].qubits].tolist()
        gates.append((name, [angle] if callable(KINDS[name].matrix) else [], on))
    return qubits, gates


def evolved(state: np.ndarray, matrix: np.ndarray, on: list[int]) -> np.ndarray:
    moved = np.moveaxis(state, on, range(len(on)))
    product = np.reshape(matrix, (2 ** len(on), -1)) @ moved.reshape(2 ** len(on), -1)
    return np.moveaxis(product.reshape(moved.shape), range(len(on)), on)


def state_vector(qubits: int, gates: Gates) -> np.ndarray:
    state = np.eye(2**qubits)[0].reshape([2] * qubits)
    for name, angles, on in gates:
        matrix = KINDS[name].matrix
        state = evolved(state, matrix(*angles) if angles else matrix, on)
    return state


def in_quimb(qubits: int, gates: Gates) -> qtn.Circuit:
    circuit = qtn.Circuit(qubits)
    for number, (name, angles, on) in enumerate(gates):
        if name in ("cx", "ccx", "cry", "cswap") and number % 3 == 0:
            base, count = name.lstrip("c"), name.count("c")
            circuit.apply_gate(base, *angles, *on[count:], controls=on[:count])
        else:
            circuit.apply_gate(KINDS[name].in_quimb, *angles, *on)
    return circuit


def in_qiskit(qubits: int, gates: Gates) -> QuantumCircuit:
    circuit = QuantumCircuit(qubits)
    for name, angles, on in gates:
        getattr(circuit, name)(*angles, *on)
    return circuit


def _statements(gates: Gates) -> str:
    return "".join(
        f"{name}{''.join(f'({angle})' for angle in angles)} {','.join(f'q[{i}]' for i in on)};\n"
        for name, angles, on in gates
    )


def in_qasm2(qubits: int, gates: Gates) -> str:
    return f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubits}];\n{_statements(gates)}'


def in_qasm3(qubits: int, gates: Gates) -> str:
    return f'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[{qubits}] q;\n{_statements(gates)}'


def in_qsim(qubits: int, gates: Gates) -> str:
    lines = (
        f"{time} " + KINDS[name].in_qsim.format(*on, a=sum(angles), n=-sum(angles))
        for time, (name, angles, on) in enumerate(gates)
    )
    return "\n".join([str(qubits), *lines])


FORMS = (in_quimb, in_qiskit, in_qasm2, in_qasm3, in_qsim)


def faults(seed: int, forms=FORMS) -> list[str]:
    """Both calls include the largest amplitude, so neither has reason to raise `Inexact`."""
    qubits, gates = random_gates(seed)
    state, rng = state_vector(qubits, gates), np.random.default_rng([seed, 1])
    rows = rng.integers(2, size=(rng.integers(1, 20), qubits))
    rows[0] = np.unravel_index(np.abs(state).argmax(), state.shape)
    rng.shuffle(many := rows.copy())

    def some_open(rows: np.ndarray, share: float) -> tuple[list, np.ndarray]:
        is_open = rng.random(qubits) < share
        places = [tuple(np.where(is_open, slice(None), row)) for row in rows]
        bits = ["".join(np.where(is_open, "*", row.astype(str))) for row in rows]
        return bits, np.array([state[place] for place in places])

    (bits,), (expected,) = some_open(rows[:1], rng.choice([0, 0.5, 1]))
    calls = [(harrow.amplitude, bits, expected), (harrow.amplitudes, *some_open(many, 0.2))]
    found = []
    for form in forms:
        circuit = form(qubits, gates)
        for call, bits, expected in calls:
            try:
                np.testing.assert_allclose(call(circuit, bits, threads=1).value, expected, 0, 1e-13)
            except Exception as error:
                found.append(f"seed {seed}, {call.__name__} {form.__name__}: {error!r:.200}")
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    seeds, failures = range(arguments.first, arguments.first + arguments.count), 0
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        for done, own in enumerate(pool.imap(faults, seeds), start=1):
            failures += len(own)
            for line in own or [f"{done} circuits"] * (done % 250 == 0):
                print(line, flush=True)
    print(f"{failures} of {2 * len(FORMS) * len(seeds)} calls were wrong or raised")
    sys.exit(bool(failures))
