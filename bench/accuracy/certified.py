"""Tries the proof for circuits against long double: python -m bench.accuracy.certified

Each trial is an amplitude of a shuffled circuit, at a tolerance from 1e-11 to 1e-8. The exit code
is 1 if more than 1 in 1,000 certified limits are too low, or if under half are certified.
See docs/proof-for-circuits.md.
"""

import argparse
import math
import multiprocessing
import os
import re
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

import harrow

from ..workloads.disguise import haar_unitary, shuffle
from ..workloads.problem import Problem
from .plain_numpy import in_long_double, sweep_path, unsolved

Gate = tuple[np.ndarray, tuple[int, ...]]  # Its rows are the outputs.
ZERO, PLUS = np.array([1, 0j]), np.array([1 + 1j, 1 + 1j]) / 2
SWAP = np.eye(4)[[0, 2, 1, 3]]
QUBITS, LAYERS = 15, 50


class Circuit(NamedTuple):
    start: list[np.ndarray]
    gates: list[Gate]
    end: list[np.ndarray]  # Qubits beyond these stay open.

    def problem(self) -> Problem:
        """In the order of time."""
        wires = [(qubit, -1) for qubit in range(len(self.start))]
        tensors = [(state, (wire,)) for state, wire in zip(self.start, wires, strict=True)]
        for number, (matrix, qubits) in enumerate(self.gates):
            before = [wires[qubit] for qubit in qubits]
            for qubit in qubits:
                wires[qubit] = qubit, number
            shape = [len(self.start[qubit]) for qubit in qubits] * 2
            tensors.append((matrix.reshape(shape), (*(wires[qubit] for qubit in qubits), *before)))
        tensors += [(state, (wire,)) for state, wire in zip(self.end, wires, strict=False)]
        return unsolved(tensors, tuple(wires[len(self.end) :]))


def _bricks(qubits: int = QUBITS, layers: int = LAYERS) -> Iterator[tuple[int, int]]:
    return ((q, q + 1) for layer in range(layers) for q in range(layer % 2, qubits - 1, 2))


def _near_one(rng: Generator, size: int, angle: float) -> np.ndarray:
    basis = haar_unitary(rng, size)
    hermitian = basis @ np.diag(rng.normal(size=size)) @ basis.conj().T
    one = np.eye(size)
    return np.linalg.solve(one + 0.5j * angle * hermitian, one - 0.5j * angle * hermitian)


def haar(rng: Generator) -> Circuit:
    gates = [(haar_unitary(rng, 4), pair) for pair in _bricks()]
    return Circuit([ZERO] * QUBITS, gates, [ZERO] * (QUBITS - rng.integers(4)))


def one_gate(rng: Generator) -> Circuit:
    """Every merged operand is rounded in the same way."""
    gate = _near_one(rng, 4, 10 ** rng.uniform(-2, 0))
    return Circuit([ZERO] * QUBITS, [(gate, pair) for pair in _bricks()], [ZERO] * QUBITS)


def echo(rng: Generator) -> Circuit:
    """Each environment is the state itself, so an error along the state counts in full."""
    gates = [(haar_unitary(rng, 4), pair) for pair in _bricks(layers=LAYERS * 2 // 3)]
    back = [(matrix.conj().T, pair) for matrix, pair in reversed(gates)]
    return Circuit([ZERO] * QUBITS, gates + back, [ZERO] * QUBITS)


def equal_rows(rng: Generator) -> Circuit:
    """All of the state's entries stay equal, so all samples of a step have the same error."""
    flat = np.kron(*[np.array([[1, 1], [1, -1]])] * 2) / 2
    inner = np.eye(4, dtype=complex)
    inner[1:, 1:] = haar_unitary(rng, 3)
    gate = flat @ inner @ flat * np.exp(2j * np.pi * rng.random())
    return Circuit([PLUS] * QUBITS, [(gate, pair) for pair in _bricks()], [PLUS] * QUBITS)


def dropped_terms(rng: Generator) -> Circuit:
    """Each sum has terms just below its last place, all with one sign."""
    gate = SWAP * (0.6 + 0.8j) + np.ones((4, 4)) * (0.6 + 0.8j) * 2 ** rng.uniform(-57, -53)
    return Circuit([PLUS] * QUBITS, [(gate, pair) for pair in _bricks()], [PLUS] * QUBITS)


def kicked(rng: Generator) -> Circuit:
    """Its gates on two qubits are diagonal, and show no direction of time."""
    coupling, field = np.exp(1j * rng.uniform(0.05, 0.8)), rng.uniform(0.05, 1.5)
    bond = np.diag([coupling, coupling.conjugate(), coupling.conjugate(), coupling])
    kick = math.cos(field) * np.eye(2) + 1j * math.sin(field) * np.eye(2)[::-1]
    step: list[Gate] = [(bond, pair) for pair in _bricks(layers=2)]
    step += [(kick, (qubit,)) for qubit in range(QUBITS)]
    return Circuit([ZERO] * QUBITS, step * (LAYERS * 2 // 3), [ZERO] * QUBITS)


def controlled(rng: Generator) -> Circuit:
    """Controlled gates between any two qubits."""
    gates: list[Gate] = []
    for _ in range(LAYERS * QUBITS // 3):
        control, target = rng.permutation(QUBITS)[:2].tolist()
        gate = np.eye(4, dtype=complex)
        gate[2:, 2:] = haar_unitary(rng, 2)
        gates += [(haar_unitary(rng, 2), (control,)), (gate, (control, target))]
    return Circuit([ZERO] * QUBITS, gates, [PLUS] * QUBITS)


def not_unitary(rng: Generator) -> Circuit:
    """Each gate has a scale of its own, and damps some states."""
    damping = 10 ** rng.uniform(-4, -1)
    gates = [
        (haar_unitary(rng, 4) * (1 - damping * rng.random(4)) * 2 ** rng.uniform(-3, 3), pair)
        for pair in _bricks()
    ]
    return Circuit([ZERO] * QUBITS, gates, [ZERO] * QUBITS)


def qudits(rng: Generator) -> Circuit:
    sizes = rng.permutation([2, 2, 3, 3, 3, 3, 4, 4, 5]).tolist()
    pairs = [pair for pair in _bricks(len(sizes)) if sizes[pair[0]] * sizes[pair[1]] <= 16]
    gates = [(haar_unitary(rng, sizes[a] * sizes[b]), (a, b)) for a, b in pairs]
    states = [haar_unitary(rng, size)[0] for size in sizes]
    return Circuit(states, gates, states)


FAMILIES: dict[str, Callable[[Generator], Circuit]] = {
    make.__name__.replace("_", " "): make
    for make in (haar, one_gate, echo, equal_rows, dropped_terms, kicked, controlled, not_unitary)
} | {"qudits": qudits}


class Outcome(NamedTuple):
    certified: bool
    error: float
    estimate: float


def run_trial(family: str, seed: int, number: int, cache: Path) -> Outcome:
    rng = np.random.default_rng([seed, number, *family.encode()])
    problem = FAMILIES[family](rng).problem()
    reference = in_long_double(problem, sweep_path(len(problem.arrays)), cache)
    given = shuffle(problem, rng)
    options = {"tolerance": 10 ** rng.uniform(-11, -8), "threads": 1, "progress": False}
    try:
        result = harrow.contract(given.arrays, given.inputs, given.output, **options)
    except harrow.Inexact as alarm:
        result = alarm.result
    error = reference.error_of(result.mantissa, result.exp2)
    return Outcome(result.assurance == "certified", error, result.error_estimate)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m bench.accuracy.certified", description=__doc__)
    parser.add_argument("--families", default="", help="a regular expression for their names")
    parser.add_argument("--trials", type=int, default=40, help="of each family")
    parser.add_argument("--seed", type=int, default=0)
    cache = Path(__file__).parents[2] / "build" / "accuracy-references"
    parser.add_argument("--cache", type=Path, default=cache, help="the folder for the references")
    arguments = parser.parse_args()
    os.environ |= dict.fromkeys(["HARROW_TEST_EAGER_PROOFS", "OPENBLAS_NUM_THREADS"], "1")

    print(f"{'family':16}{'trials':>8}{'certified':>11}{'too low':>9}{'most error / limit':>20}")
    trials = certified = too_low = 0
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), context) as pool:
        for family in filter(re.compile(arguments.families).search, FAMILIES):
            futures = [
                pool.submit(run_trial, family, arguments.seed, number, arguments.cache)
                for number in range(arguments.trials)
            ]
            outcomes = [future.result() for future in futures]
            shares = [one.error / one.estimate for one in outcomes if one.certified]
            low = sum(share > 1 for share in shares)
            most = max(shares, default=0)
            print(f"{family:16}{len(outcomes):8}{len(shares):11}{low:9}{most:20.1e}", flush=True)
            trials += len(outcomes)
            certified += len(shares)
            too_low += low
    return 1 if 1000 * too_low > certified or 2 * certified < trials else 0


if __name__ == "__main__":
    sys.exit(main())
