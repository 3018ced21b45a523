"""Families of trials that go through `harrow.amplitude`, as quimb circuits.

The value that counts is that of the gates' own matrices, before anything has simplified them.
Each family takes the number of `digits` that it should lose, and aims at that roughly.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.random import Generator

from ..workloads.problem import Problem
from .dynamics import UP, Evolution, brickwork, edges

Gate = tuple[Any, ...]  # Its name, its angles and its qubits, as quimb takes them.


class Amplitude(NamedTuple):
    qubits: int
    gates: list[Gate]
    bits: str

    def circuit(self) -> Any:
        from quimb.tensor import Circuit

        circuit = Circuit(self.qubits)
        circuit.apply_gates(self.gates)
        return circuit

    def problem(self, circuit: Any) -> Problem:
        evolution = Evolution([UP] * self.qubits)
        for gate in circuit.gates:
            evolution.apply(np.asarray(gate.array), *gate.qubits)
        return evolution.overlap([None if b == "*" else np.eye(2)[int(b)] for b in self.bits])


def nearly_undone(rng: Generator, digits: float) -> Amplitude:
    """Two rotations that nearly cancel, whose remainder a ladder of CNOTs spreads."""
    qubits, angle = int(rng.integers(2, 9)), rng.uniform(0.3, 2.5)
    gates: list[Gate] = [("RY", angle, 0), ("RY", -angle + 10**-digits, 0)]
    gates += [("CX", qubit, qubit + 1) for qubit in range(qubits - 1)]
    return Amplitude(qubits, gates, "1" * qubits)


def _fourier(qubits: int) -> list[Gate]:
    gates: list[Gate] = []
    for target in range(qubits):
        gates.append(("H", target))
        gates += [("CU1", -np.pi / 2 ** (c - target), c, target) for c in range(target + 1, qubits)]
    return gates


def phase_estimation(rng: Generator, digits: float) -> Amplitude:
    """The leak into a wrong outcome, when the phase is nearly a whole number of steps."""
    qubits = int(rng.integers(5, 10))
    steps = int(rng.integers(2**qubits))
    phase = 2 * np.pi * (steps + 0.5 * 10**-digits) / 2**qubits
    gates: list[Gate] = [("H", qubit) for qubit in range(qubits)]
    gates += [("U1", phase * 2 ** (qubits - 1 - qubit), qubit) for qubit in range(qubits)]
    bits = format(steps ^ 8, f"0{qubits}b")[::-1]
    return Amplitude(qubits, gates + _fourier(qubits), bits)


def mirror_circuit(rng: Generator, digits: float) -> Amplitude:
    """Rotations and CZs, and then their inverses, slightly miscalibrated. Two qubits stay open."""
    qubits, gates = int(rng.integers(5, 10)), list[Gate]()
    for pair in brickwork(qubits, 8):
        gates += [(str(rng.choice(["RX", "RY"])), rng.uniform(0, 3), qubit) for qubit in pair]
        gates.append(("CZ", *pair))
    scale = -1 - 0.3 * 10**-digits
    inverses = [gate if gate[0] == "CZ" else (gate[0], scale * gate[1], gate[2]) for gate in gates]
    return Amplitude(qubits, gates + inverses[::-1], "1**".ljust(qubits, "0"))


def trotter_circuit(rng: Generator, digits: float) -> Amplitude:
    """The return amplitude of an Ising quench on 3 x 3 qubits."""
    steps, left_over = 8, 10 ** (-digits / 9)
    coupling = rng.uniform(0.2, 1) * left_over**2 / steps
    step = [("RZZ", coupling, *edge) for edge in edges(3, 3)]
    step += [("RX", 2 * np.arccos(left_over) / steps, qubit) for qubit in range(9)]
    return Amplitude(9, step * steps, "0" * 9)


FAMILIES: dict[str, Callable[[Generator, float], Amplitude]] = {
    "amplitude, nearly undone": nearly_undone,
    "amplitude, phase estimation": phase_estimation,
    "amplitude, mirror circuit": mirror_circuit,
    "amplitude, Trotter circuit": trotter_circuit,
}
