"""Amplitudes of random circuits that conserve the number of particles, at half filling.

A cycle is a phase gate on every qubit, and then an fSim gate with random angles on the couplers
that `Grid` names. The gates interact, so these are not free fermions.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator

from ..circuit import Grid, best_cost
from ..disguise import gauge, pad
from ..problem import Cost, Labels, Problem, Scaled
from .instance import fixed_uniform


@dataclass(frozen=True)
class HalfFilled:
    grid: Grid

    def name(self) -> str:
        return f"half-filled {self.grid.rows}x{self.grid.columns} cycles={self.grid.cycles}"

    def cost(self) -> Cost:
        """As if it were dense."""
        return best_cost(self.grid)

    def first_bits(self) -> list[int]:
        return [qubit % 2 for qubit in range(self.grid.qubits)]

    def last_bits(self) -> list[int]:
        order = fixed_uniform(self.name(), self.grid.qubits).argsort()
        return [int(qubit) % 2 for qubit in order]

    def gates(self) -> Iterator[tuple[np.ndarray, tuple[int, ...]]]:
        """The fixed instance's matrices and their qubits. Swapping a gate's qubits keeps it."""
        for cycle in range(self.grid.cycles):
            draws = fixed_uniform(f"{self.name()} {cycle}", self.grid.qubits, 3)
            for qubit in range(self.grid.qubits):
                yield np.diag([1, np.exp(1j * np.pi * draws[qubit, 0])]), (qubit,)
            for pair in self.grid.pairs(cycle):
                _, hop, phase = draws[pair[0]]
                angle = np.pi * (0.3 + 0.1 * hop)
                matrix = np.diag([1, np.cos(angle), np.cos(angle), np.exp(1j * np.pi * phase)])
                matrix[1, 2] = matrix[2, 1] = -1j * np.sin(angle)
                yield matrix, pair


def half_filled_amplitude(
    circuit: HalfFilled, value: Scaled, rng: Generator, tensors: int = 0
) -> Problem:
    """`value` is the fixed instance's amplitude."""
    basis, fresh = np.eye(2, dtype=complex), itertools.count()
    wires = [next(fresh) for _ in range(circuit.grid.qubits)]
    arrays = [basis[bit] for bit in circuit.first_bits()]
    inputs: list[Labels] = [(wire,) for wire in wires]
    for matrix, qubits in circuit.gates():
        before = [wires[qubit] for qubit in qubits]
        for qubit in qubits:
            wires[qubit] = next(fresh)
        arrays.append(matrix.reshape([2, 2] * len(qubits)))
        inputs.append((*(wires[qubit] for qubit in qubits), *before))
    arrays += [basis[bit] for bit in circuit.last_bits()]
    inputs += [(wire,) for wire in wires]
    problem = Problem(arrays, inputs, (), value, circuit.cost())
    return pad(gauge(problem, range(next(fresh)), rng, _phase_gate), tensors, rng, _phase_gate, 2)


def _phase_gate(rng: Generator, size: int) -> np.ndarray:
    return np.diag(np.exp(2j * np.pi * rng.random() * np.arange(size)))
