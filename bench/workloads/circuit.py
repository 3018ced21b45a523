"""Amplitudes of random circuits on a grid of qubits.

A cycle is a random one-qubit gate on every qubit, and then an iSWAP on a staggered quarter of
the couplers. All gates are Clifford gates, so the amplitude is a Gauss sum. A Haar-random gauge on
every wire then makes each tensor dense.
"""

import itertools
from dataclasses import astuple, dataclass, replace

import numpy as np
from numpy.random import Generator

from .counting import Tally
from .disguise import apply_to_axis, gauge, haar_unitary, pad, rescale
from .gauss_sum import QuadraticForm, gauss_sum
from .problem import Cost, Labels, Problem, Scaled
from .recorded import RECORDED_CIRCUITS

# By cycle, in turn: the step to the other qubit, and the parity of row + column at the first one.
COUPLERS = [((1, 0), 0), ((0, 1), 0), ((1, 0), 1), ((0, 1), 1)]

# Stands for 1 / sqrt(2), up to a phase, and is exact: thousands of equal roundings would add up.
ROOT_HALF = (1 + 1j) / 2
HADAMARD = np.array([[1, 1], [1, -1]]) * ROOT_HALF
ISWAP = np.array([[1, 0, 0, 0], [0, 0, 1j, 0], [0, 1j, 0, 0], [0, 0, 0, 1]]).reshape(2, 2, 2, 2)
# Of a plain circuit. Each doubles the terms that its reference adds up.
MOST_TURNED_QUBITS = 20


@dataclass(frozen=True)
class Grid:
    rows: int
    columns: int
    cycles: int
    slices: int = 1  # The least that the job asks for.

    @property
    def qubits(self) -> int:
        return self.rows * self.columns

    def pairs(self, cycle: int) -> list[tuple[int, int]]:
        (down, right), parity = COUPLERS[cycle % len(COUPLERS)]
        return [
            (row * self.columns + column, (row + down) * self.columns + column + right)
            for row in range(self.rows - down)
            for column in range(self.columns - right)
            if (row + column) % 2 == parity
        ]

    def merged_inputs(self) -> list[Labels]:
        """The two-qubit gates in time order, once they have absorbed all smaller tensors."""
        gates, last = [], {}
        for cycle in range(self.cycles):
            for pair in self.pairs(cycle):
                gates.append([])
                for qubit in pair:
                    if qubit in last:
                        last[qubit].append((qubit, cycle))
                        gates[-1].append((qubit, cycle))
                    last[qubit] = gates[-1]
        return [tuple(gate) for gate in gates]


def _phases(quarter_turns: int) -> np.ndarray:
    return np.array([1, (1, 1j, -1, -1j)[quarter_turns]], dtype=complex)


class _Circuit:
    """Writes each gate twice: as a tensor, and as terms of the Gauss sum's quadratic form."""

    def __init__(self, qubits: int, rng: Generator):
        self.arrays, self.inputs = [], []
        self.wires = list(range(qubits))  # By qubit: its last label.
        self.wire_count = qubits
        self.form = QuadraticForm()
        self.bits = []  # By qubit: the bit of the sum that its last wire carries.
        self.last_angles = {}  # By qubit: a phase of any angle on its closing state.
        for wire, turns in enumerate(rng.integers(4, size=qubits).tolist()):
            self.add(_phases(turns) * ROOT_HALF, (wire,))
            self.bits.append(self.form.add_bit(turns))

    def add(self, array: np.ndarray, labels: Labels) -> None:
        self.arrays.append(array)
        self.inputs.append(labels)

    def rotate(self, qubit: int, before: int, after: int) -> None:
        """S^before, Hadamard, S^after. The square roots of X and Y are of this form."""
        self._add_gate(np.outer(_phases(before), _phases(after)) * HADAMARD, [qubit])
        old, self.bits[qubit] = self.bits[qubit], self.form.add_bit(after)
        self.form.linear[old] += before
        self.form.add_product({old}, {self.bits[qubit]})

    def iswap(self, first: int, second: int) -> None:
        self._add_gate(ISWAP, [first, second])
        self.form.add_parity({self.bits[first], self.bits[second]}, 1)
        self.bits[first], self.bits[second] = self.bits[second], self.bits[first]

    def amplitude(self, closing: list[int]) -> complex:
        """With qubit q projected on (1, i^closing[q])."""
        form = self.form.copy()
        for bit, turns in zip(self.bits, closing, strict=True):
            form.linear[bit] += turns
        angles = {self.bits[qubit]: angle for qubit, angle in self.last_angles.items()}
        return gauss_sum(form, len(form.linear) + len(closing), dict(sorted(angles.items())))

    def _add_gate(self, array: np.ndarray, qubits: list[int]) -> None:
        before = [self.wires[qubit] for qubit in qubits]
        for qubit in qubits:
            self.wires[qubit] = self.wire_count
            self.wire_count += 1
        self.add(array, (*before, *(self.wires[qubit] for qubit in qubits)))


def circuit_amplitude(grid: Grid, rng: Generator, open_qubits: int = 0) -> Problem:
    """With `open_qubits`, the batch of amplitudes over that many qubits of the first row."""
    problem, wires = _amplitude(grid, rng, open_qubits, turned_qubits=0)
    return rescale(gauge(problem, wires, rng, haar_unitary), rng, typical=1)


def plain_circuit_amplitude(
    grid: Grid, rng: Generator, open_qubits: int = 0, tensors: int = 0
) -> Problem:
    """The same with every gate in its own basis, and padded to `tensors` with phase gates.

    In that basis, about four in ten of the blocks of a Clifford circuit add exactly nothing to an
    amplitude, and could be lost unnoticed. So some qubits are measured along random axes.
    """
    turned_qubits = min(grid.qubits - open_qubits, MOST_TURNED_QUBITS)
    problem, _ = _amplitude(grid, rng, open_qubits, turned_qubits)
    return pad(problem, tensors, rng, lambda rng, _: np.diag(_phases(rng.integers(1, 4))), 2)


def _amplitude(
    grid: Grid, rng: Generator, open_qubits: int, turned_qubits: int
) -> tuple[Problem, range]:
    """Also returns the labels of the wires."""
    circuit = _Circuit(grid.qubits, rng)
    for cycle in range(grid.cycles):
        for qubit, (before, after) in enumerate(rng.integers(4, size=(grid.qubits, 2)).tolist()):
            circuit.rotate(qubit, before, after)
        for pair in grid.pairs(cycle):
            circuit.iswap(*pair)

    for qubit in np.linspace(open_qubits, grid.qubits - 1, turned_qubits).round().tolist():
        circuit.last_angles[int(qubit)] = np.pi * rng.uniform(0.15, 0.35)
    closing, amplitudes = _nonzero_amplitudes(circuit, open_qubits, rng)
    for qubit, turns in enumerate(closing, start=open_qubits):
        state = _phases(turns) * ROOT_HALF
        if qubit in circuit.last_angles:
            state[1] *= np.exp(1j * circuit.last_angles[qubit])
        circuit.add(state, (circuit.wires[qubit],))
    output = tuple(("open", qubit) for qubit in range(open_qubits))
    for qubit, label in enumerate(output):
        basis = haar_unitary(rng, 2)
        circuit.add(HADAMARD @ basis, (circuit.wires[qubit], label))
        amplitudes = apply_to_axis(amplitudes, qubit, basis)

    problem = Problem(circuit.arrays, circuit.inputs, output, Scaled(amplitudes), best_cost(grid))
    return problem, range(circuit.wire_count)


def _nonzero_amplitudes(
    circuit: _Circuit, open_qubits: int, rng: Generator
) -> tuple[list[int], np.ndarray]:
    """Draws states for the closed qubits until some amplitude is not zero: one or two draws."""
    while True:
        closing = rng.integers(4, size=len(circuit.bits) - open_qubits).tolist()
        outcomes = itertools.product((0, 2), repeat=open_qubits)
        amplitudes = np.array([circuit.amplitude([*outcome, *closing]) for outcome in outcomes])
        if amplitudes.any():
            return closing, amplitudes.reshape([2] * open_qubits)


def best_cost(grid: Grid) -> Cost:
    """The recorded figure, or else the unsliced one, or else that of the sweep in time."""
    for key in (astuple(grid), astuple(replace(grid, slices=1))):
        if key in RECORDED_CIRCUITS:
            return RECORDED_CIRCUITS[key]
    gates = [frozenset(gate) for gate in grid.merged_inputs()]
    tally = Tally({label: 2 for gate in gates for label in gate})
    tally.absorb(gates)
    return tally.cost()
