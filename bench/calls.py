"""Times single calls from Python without a cluster, each beside a peer, and checks their answers.

Prints one line of JSON for each, with the median seconds of calls that follow a first one.
"""

import argparse
import json
import statistics
import time
from collections.abc import Callable
from typing import Any

import cotengra
import numpy as np
import quimb.tensor as qtn

import harrow

Call = Callable[[], Any]


def product(side: int, **options: Any) -> tuple[Call, Call]:
    a, b = np.random.default_rng(0).normal(size=(2, side, side))
    return lambda: harrow.einsum("ab,bc->ac", a, b, **options), lambda: a @ b


def norm(rows: int, columns: int) -> tuple[Call, Call]:
    network = qtn.PEPS.rand(rows, columns, 2, seed=1, dtype="complex128").make_norm()
    arrays, inputs = network.arrays, [tensor.inds for tensor in network]
    shapes = [array.shape for array in arrays]
    path = harrow.plan(arrays, inputs, (), objective="flops", whole_tensors=True).path
    expression = cotengra.array_contract_expression(inputs, (), shapes=shapes, optimize=path)
    return lambda: harrow.contract(arrays, inputs, ()).value, lambda: expression(*arrays)


def amplitudes(side: int, count: int) -> tuple[Call, Call]:
    state = qtn.PEPS.rand(side, side, 2, seed=1, dtype="complex128")
    table = np.random.default_rng(0).integers(2, size=(count, side**2))

    def by_quimb() -> Any:
        rows = (dict(zip(state.site_inds, row, strict=True)) for row in table.tolist())
        return [state.isel(row).contract(optimize="auto-hq") for row in rows]

    return lambda: harrow.amplitudes(state, table).value, by_quimb


def energy(side: int, gradient: bool) -> tuple[Call, Call]:
    """The peer computes only the energy."""
    state = qtn.PEPS.rand(side, side, 2, seed=1, dtype="complex128")
    terms = qtn.ham_2d_heis(side, side).terms

    def ours() -> Any:
        if gradient:
            return harrow.energy_and_gradient(state, terms)[0].value
        return harrow.expectations(state, terms).value.sum()

    return ours, lambda: state.compute_local_expectation_exact(terms, optimize="auto-hq")


def mean_of(samples: Any) -> Any:
    return samples.mean(axis=0)


def samples_of_peps(side: int) -> tuple[Call, Call]:
    """The peer is our own exact mean of each site."""
    state = qtn.PEPS.rand(side, side, 2, seed=1, dtype="complex128")
    terms = dict.fromkeys(state.sites, np.diag([0, 1]))
    return lambda: mean_of(
        harrow.sample(state, 1000)
    ), lambda: harrow.expectations(state, terms).value


def samples_of_circuit(side: int, cycles: int) -> tuple[Call, Call]:
    """The peer is one amplitude of ours. Each qubit of so deep a circuit has the mean 1/2."""
    rng, circuit = np.random.default_rng(0), qtn.Circuit(side**2)
    grid = np.arange(side**2).reshape(side, side)
    for cycle in range(cycles):
        for qubit in range(side**2):
            circuit.u3(*rng.uniform(0, 2 * np.pi, 3), qubit)
        for row in (grid if cycle % 4 < 2 else grid.T).tolist():
            for pair in zip(row[cycle % 2 :: 2], row[cycle % 2 + 1 :: 2], strict=False):
                circuit.fsim(np.pi / 2, np.pi / 6, *pair)

    def one_amplitude() -> Any:
        harrow.amplitude(circuit, "0" * side**2)
        return np.full(side**2, 0.5)

    return lambda: mean_of(harrow.sample(circuit, 1000)), one_amplitude


CALLS: dict[str, Callable[[], tuple[Call, Call]]] = {
    "einsum-4": lambda: product(4),
    "product-2000": lambda: product(2000),
    "product-2000-unchecked": lambda: product(2000, verify=False),
    "norm-6x6": lambda: norm(6, 6),
    "norm-4x60": lambda: norm(4, 60),
    "amplitudes-4x4": lambda: amplitudes(4, 10),
    "amplitudes-12x12": lambda: amplitudes(12, 1000),
    "energy-5x5": lambda: energy(5, gradient=False),
    "gradient-5x5": lambda: energy(5, gradient=True),
    "samples-8x8": lambda: samples_of_peps(8),
    "samples-25-qubits": lambda: samples_of_circuit(5, 113),
}


def timed(call: Call, seconds: float) -> tuple[Any, float]:
    value, times = call(), list[float]()
    end = time.perf_counter() + seconds
    while len(times) < 3 or time.perf_counter() < end:
        began = time.perf_counter()
        call()
        times.append(time.perf_counter() - began)
    return value, statistics.median(times)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run calls", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=CALLS, default=list(CALLS))
    parser.add_argument("--seconds", type=float, default=1, help="for each call, at least")
    arguments = parser.parse_args()
    for name in arguments.only:
        (found, ours), (right, peers) = (timed(call, arguments.seconds) for call in CALLS[name]())
        # For samples, five standard deviations.
        allowed = 0.08 if name.startswith("samples") else 1e-10 * np.abs(right).max()
        np.testing.assert_allclose(found, right, rtol=0, atol=allowed)
        print(
            json.dumps({"call": name, "seconds": round(ours, 6), "peer": round(peers, 6)}),
            flush=True,
        )


if __name__ == "__main__":
    main()
