"""Times `harrow.evolve`, checked, against Qiskit Aer's state vector in doubles.

    python -m bench.quench [--qubits 26] [--steps 30] [--terms Z] [--threads N] [--no-aer]

A step is RX on each qubit of a ring, and RZZ on each bond. Aer must be installed.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli

import harrow

Terms = dict[tuple[int, ...], str]


def by_aer(step: QuantumCircuit, steps: int, terms: Terms, threads: int) -> np.ndarray:
    from qiskit_aer import AerSimulator

    circuit = QuantumCircuit(step.num_qubits)
    for done in range(steps + 1):
        if done:
            circuit.compose(step, inplace=True)
        for sites, name in terms.items():
            circuit.save_expectation_value(Pauli(name), list(sites), label=f"{done} {sites}")
    simulator = AerSimulator(method="statevector", precision="double", max_parallel_threads=threads)
    found = simulator.run(circuit, shots=1).result().data()
    return np.array([[found[f"{done} {sites}"] for sites in terms] for done in range(steps + 1)])


def timed(work: Callable[[], Any]) -> tuple[Any, dict[str, float]]:
    wall, processor = time.monotonic(), time.process_time()
    outcome = work()
    return outcome, {
        "seconds": time.monotonic() - wall,
        "processor_seconds": time.process_time() - processor,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--qubits", type=int, default=26)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--terms", nargs="+", default=["Z"], help="such as X ZZ, at every site")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--no-aer", action="store_true")
    given = parser.parse_args()

    qubits = given.qubits
    step = QuantumCircuit(qubits)
    step.rx(0.3, range(qubits))
    for qubit in range(qubits):
        step.rzz(0.7, qubit, (qubit + 1) % qubits)
    terms = {
        tuple((first + k) % qubits for k in range(len(name))): name
        for name in given.terms
        for first in range(qubits)
    }
    means, ours = timed(
        lambda: harrow.evolve("0" * qubits, step, given.steps, terms, threads=given.threads)
    )
    figures: dict[str, Any] = {"harrow": ours | {"runs": means.stats.runs}}
    if not given.no_aer:
        theirs, figures["aer"] = timed(lambda: by_aer(step, given.steps, terms, given.threads))
        figures["largest_difference"] = float(np.abs(means.value - theirs).max())
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
