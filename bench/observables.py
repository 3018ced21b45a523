"""Times each observable on a small and a large input, beside quimb, and compares their answers.

Prints one line of JSON for each, with the seconds of a first call and of a second. quimb contracts
exactly, with its own choice of order. Where it is given only some of the terms or samples, its time
is scaled to all of them, and `peer_did` is that share.
"""

import argparse
import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import quimb
import quimb.tensor as qtn

import harrow

Z = np.diag([1.0, -1])


@dataclass(frozen=True)
class Race:
    ours: Callable[[], Any]
    peers: Callable[[], Any]
    share: float = 1
    allowed: float = 1e-9


def peps(rows: int, columns: int) -> Any:
    return qtn.PEPS.rand(rows, columns, 2, seed=1, dtype="complex128")


def by_quimb(state: Any, terms: dict[Any, Any]) -> Any:
    found = state.compute_local_expectation_exact(terms, optimize="auto-hq", return_all=True)
    return list(found.values())


def j1_j2(side: int, stride: int) -> Race:
    state, terms = peps(side, side), dict(qtn.ham_2d_j1j2(side, side).terms)
    some = dict(list(terms.items())[::stride])
    return Race(
        lambda: harrow.expectations(state, terms).value[::stride],
        lambda: by_quimb(state, some),
        len(some) / len(terms),
    )


def correlations(side: int, count: int) -> Race:
    state = peps(side, side)
    first, *others = state.sites
    some = {(first, other): np.kron(Z, Z) for other in others[-count:]}
    return Race(
        lambda: harrow.correlations(state, Z, Z).value[0, -count:],
        lambda: by_quimb(state, some),
        count / (len(others) * side**2 / 2),
    )


def gradient(side: int, stride: int) -> Race:
    """The peer computes only the energy. Both compare the sum of the terms that it is given."""
    state, terms = peps(side, side), dict(qtn.ham_2d_heis(side, side).terms)
    some = dict(list(terms.items())[::stride])
    values = harrow.expectations(state, terms).value
    rest = values.sum() - values[::stride].sum()
    return Race(
        lambda: harrow.energy_and_gradient(state, terms)[0].value - rest,
        lambda: sum(by_quimb(state, some)),
        len(some) / len(terms),
    )


def kicked_ising(side: int, steps: int) -> Any:
    circuit = qtn.Circuit(side**2)
    for _ in range(steps):
        for qubit in range(side**2):
            circuit.rx(0.7, qubit)
        for (a, b), (c, d) in qtn.edges_2d_square(side, side):
            circuit.rzz(-np.pi / 2, a * side + b, c * side + d)
    return circuit


def light_cone(side: int, steps: int) -> Race:
    circuit, middle = kicked_ising(side, steps), side**2 // 2
    return Race(
        lambda: harrow.expectations(circuit, {middle: Z}).value[0],
        lambda: circuit.copy().local_expectation(quimb.pauli("Z"), middle),
    )


def samples(side: int, steps: int, count: int) -> Race:
    """Both give each qubit's mean, which is compared to five standard deviations."""
    circuit = kicked_ising(side, steps)

    def peers() -> Any:
        drawn = kicked_ising(side, steps).sample(count, seed=0, dtype="complex128")
        return np.mean([list(map(int, bits)) for bits in drawn], axis=0)

    allowed = 2.5 * np.sqrt(1 / count + 1 / 1000)
    return Race(lambda: harrow.sample(circuit, 1000).mean(axis=0), peers, count / 1000, allowed)


RACES: dict[str, Callable[[], Race]] = {
    "j1-j2-3x3": lambda: j1_j2(3, 1),
    "j1-j2-8x8": lambda: j1_j2(8, 110),
    "correlations-3x3": lambda: correlations(3, 8),
    "correlations-8x8": lambda: correlations(8, 2),
    "gradient-3x3": lambda: gradient(3, 1),
    "gradient-8x8": lambda: gradient(8, 60),
    "light-cone-9-qubits": lambda: light_cone(3, 3),
    "light-cone-121-qubits": lambda: light_cone(11, 4),
    "samples-9-qubits": lambda: samples(3, 3, 1000),
    "samples-16-qubits": lambda: samples(4, 5, 1000),
}


def twice(call: Callable[[], Any], share: float = 1) -> tuple[Any, list[float]]:
    times = []
    for _ in range(2):
        began = time.perf_counter()
        value = call()
        times.append(round((time.perf_counter() - began) / share, 3))
    return value, times


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.observables", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=RACES, default=list(RACES))
    for name in parser.parse_args().only:
        race = RACES[name]()
        (found, ours), (right, peers) = twice(race.ours), twice(race.peers, race.share)
        np.testing.assert_allclose(found, right, rtol=0, atol=race.allowed)
        line = {"call": name, "seconds": ours, "peer": peers, "peer_did": round(race.share, 4)}
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
