"""Return amplitudes of Trotter and kicked circuits, with every gate in its own basis."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ..counting import Tally
from ..problem import Cost, Problem, Scaled
from ..symmetric.instance import fixed_uniform

DISORDER = 0.1  # Of an Ising circuit's angles, from qubit to qubit.


class Gate(NamedTuple):
    qubits: tuple[int, ...]
    matrix: np.ndarray  # The rows are the outputs.


@dataclass(frozen=True)
class Evolution:
    """The same step, again and again. Angles are those of RZZ, RX and RZ, in radians.

    "ising" starts from all zeros. A step is RZZ(coupling) on each bond, RZ(longitudinal) on each
    qubit unless that is 0, and RX(field) on each qubit.

    "xxz" is a chain that starts from the Néel state. A step is RXX(coupling) RYY(coupling)
    RZZ(longitudinal) as one gate on the even bonds, then on the odd ones, and then on each qubit an
    RZ with an angle between -field and field.
    """

    model: str
    rows: int
    columns: int
    steps: int
    coupling: float
    field: float
    longitudinal: float = 0

    @property
    def qubits(self) -> int:
        return self.rows * self.columns

    @property
    def free(self) -> bool:
        """Whether it is a chain of free fermions."""
        return self.rows == 1 and not self.longitudinal

    @property
    def start(self) -> list[int]:
        return [qubit % 2 if self.model == "xxz" else 0 for qubit in range(self.qubits)]

    def name(self, opened: int) -> str:
        angles = f"{self.coupling:g} {self.field:g} {self.longitudinal:g}"
        return f"{self.model} {angles} {self.rows}x{self.columns} {self.steps} steps open={opened}"

    def layers(self) -> list[list[Gate]]:
        """Of one step. The gates of a layer are all diagonal, or else on different qubits."""
        sites, columns = range(self.qubits), self.columns
        even, odd = (
            [(q, q + 1) for q in sites if q % columns in range(first, columns - 1, 2)]
            for first in (0, 1)
        )
        noise = iter(fixed_uniform("angles", 4 * self.qubits).tolist())
        if self.model == "xxz":
            exchange = _exchange(self.coupling, self.longitudinal)
            fields = [Gate((q,), _rz(self.field * next(noise))) for q in sites]
            return [*([Gate(pair, exchange) for pair in half] for half in (even, odd)), fields]

        def near(angle: float) -> float:
            return angle * (1 + DISORDER * float(next(noise)))

        pairs = even + odd + [(q, q + columns) for q in sites[:-columns]]
        diagonal = [Gate(pair, _rzz(near(self.coupling))) for pair in pairs]
        diagonal += [Gate((q,), _rz(near(self.longitudinal))) for q in sites if self.longitudinal]
        return [diagonal, [Gate((q,), _rx(near(self.field))) for q in sites]]

    def gates(self) -> list[Gate]:
        return [gate for layer in self.layers() for gate in layer] * self.steps

    def cost(self) -> Cost:
        """Of the sweep in time, once the gates on two qubits have absorbed all smaller tensors."""
        merged: list[set[tuple[int, int]]] = []
        last: dict[int, set[tuple[int, int]]] = {}
        for number, gate in enumerate(gate for gate in self.gates() if len(gate.qubits) == 2):
            merged.append(set())
            for qubit in gate.qubits:
                if qubit in last:
                    last[qubit].add((qubit, number))
                    merged[-1].add((qubit, number))
                last[qubit] = merged[-1]
        tally = Tally({wire: 2 for wires in merged for wire in wires})
        tally.absorb(map(frozenset, merged))
        return tally.cost()


def return_amplitude(circuit: Evolution, value: Scaled, opened: int = 0) -> Problem:
    """With `opened`, the batch of amplitudes over the first so many qubits."""
    states = [np.eye(2, dtype=complex)[bit] for bit in circuit.start]
    wires = [(qubit, -1) for qubit in range(circuit.qubits)]
    problem = Problem(list(states), [(wire,) for wire in wires], (), value, circuit.cost())
    for number, gate in enumerate(circuit.gates()):
        before = [wires[qubit] for qubit in gate.qubits]
        for qubit in gate.qubits:
            wires[qubit] = qubit, number
        problem.arrays.append(gate.matrix.reshape([2] * 2 * len(before)))
        problem.inputs.append((*(wires[qubit] for qubit in gate.qubits), *before))
    problem.arrays += states[opened:]
    problem.inputs += [(wire,) for wire in wires[opened:]]
    problem.output = tuple(wires[:opened])
    return problem


def _phase(angle: float) -> complex:
    """exp(-i angle) for an angle within 1e-6 of this one, with the same bits on every machine."""
    tangent = round(math.tan(angle / 2) * 2**20) / 2**20
    square = tangent * tangent
    return complex((1 - square) / (1 + square), -2 * tangent / (1 + square))


def _rz(angle: float) -> np.ndarray:
    return np.diag([_phase(angle / 2), _phase(-angle / 2)])


def _rx(angle: float) -> np.ndarray:
    phase = _phase(angle / 2)
    return np.array([[phase.real, 1j * phase.imag], [1j * phase.imag, phase.real]])


def _rzz(angle: float) -> np.ndarray:
    return np.diag(_rz(angle).diagonal()[[0, 1, 1, 0]])


def _exchange(coupling: float, longitudinal: float) -> np.ndarray:
    """Up to a global phase."""
    matrix = np.eye(4) * _phase(longitudinal)
    matrix[1:3, 1:3] = _rx(2 * coupling)
    return matrix
