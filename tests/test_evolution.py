"""Quadratic readings, and `harrow.evolve`."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator, Statevector

import harrow
from bench.memory import MemoryWatch

from .holding import held_job
from .support import PATIENCE_SECONDS, assert_within_caps
from .test_sweeps import kicks


def ring(qubits: int) -> QuantumCircuit:
    step = QuantumCircuit(qubits)
    step.rx(0.3, range(qubits))
    for qubit in range(qubits):
        step.rzz(0.7, qubit, (qubit + 1) % qubits)
    return step


def plus(qubits: int) -> QuantumCircuit:
    start = QuantumCircuit(qubits)
    start.h(range(qubits))
    return start


def magnetisation_of_ring(qubits: int, steps: int) -> list[float]:
    """<X> on any site, by free fermions."""
    momenta = np.pi * np.arange(1, qubits, 2) / qubits
    pairs = np.stack([np.ones(len(momenta), complex), np.zeros(len(momenta))])
    cosine, sine = np.sin(0.7) * np.cos(momenta), np.sin(0.7) * np.sin(momenta)
    bonds = np.cos(0.7) * np.eye(2)[..., None] - 1j * np.array([[cosine, sine], [sine, -cosine]])
    values = [1.0]
    for _ in range(steps):
        pairs = np.einsum("abk,b,bk->ak", bonds, np.exp([-0.3j, 0.3j]), pairs)
        values.append(1 - 2 * np.mean(abs(pairs[1]) ** 2))
    return values


@pytest.mark.parametrize("gang_size", [None, 1, 3, 5])
def test_any_terms_match_a_state_vector(client: harrow.Client, gang_size: int | None) -> None:
    random, qubits = np.random.default_rng(0), 9
    terms: dict[Any, Any] = {}
    for count in (1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 8):
        sites = tuple(random.permutation(qubits)[:count].tolist())
        terms[sites] = random.normal(size=(2**count, 2**count, 2)) @ [1, 1j]
    terms[0, 1] = np.kron(np.diag([1, -2]), [[0, 1], [3j, 0]])
    terms[8, 4, 2] = np.diag(random.normal(size=8))
    start, step = kicks(qubits, 1.1), ring(qubits)
    state, expected = Statevector(start), []
    for _ in range(4):
        expected.append([state.expectation_value(Operator(m), k[::-1]) for k, m in terms.items()])
        state = state.evolve(step)
    options: dict[str, Any] = {"client": client, "gang_size": gang_size} if gang_size else {}
    result = harrow.evolve(start, step, 3, terms, **options)
    assert np.allclose(result.value, expected, 0, 1e-12)


@pytest.mark.parametrize("gang_size", [1, 4])
@pytest.mark.parametrize("phase", [0, 1j])
def test_a_quadratic_reading_takes_any_sizes_and_scales(
    client: harrow.Client, gang_size: int, phase: complex
) -> None:
    random = np.random.default_rng(1)
    shapes = [(6, 37, 3), (3, 5, 4), (4, 6, 4, 6), (37, 5, 37, 5), (6, 37, 5, 4)]
    arrays = [random.normal(size=one) + phase * random.normal(size=one) for one in shapes]
    inputs = ["abx", "xcd", "DAda", "Bcbc", "abcd"]
    state = np.einsum("abx,xcd->abcd", *arrays[:2])
    expected = [
        np.einsum("AbcD,DAda,abcd", state.conj(), arrays[2], state),
        np.einsum("aBcd,Bcbc,abcd", state.conj(), arrays[3], state),
    ]
    arrays[0] = arrays[0] * 2.0**-900
    readings = [[2, 3, "quadratic"], [3, 4, "quadratic"], [4, 5]]
    job = client.submit(arrays, inputs, (), readings=readings, gang_size=gang_size, tolerance=1e-6)
    result = job.result(PATIENCE_SECONDS)
    assert np.allclose((result[:2] * 2.0**900 * 2.0**900).value, expected, 1e-10, 0)


def test_all_sites_and_bonds_cost_under_three_evolutions_of_the_whole_state() -> None:
    qubits, steps = 16, 20
    bonds = [(qubit, (qubit + 1) % qubits) for qubit in range(qubits)]
    terms = dict.fromkeys(range(qubits), "X") | dict.fromkeys(bonds, "ZZ")
    result = harrow.evolve(plus(qubits), ring(qubits), steps, terms)
    assert result.value.dtype == float
    assert np.allclose(result.value[:, :qubits].T, magnetisation_of_ring(qubits, steps), 0, 1e-12)
    assert result.stats.runs <= 3
    one = harrow.echo(plus(qubits), ring(qubits), steps, verify=False)
    assert result.stats.flops / result.stats.runs < 3 * one.stats.flops


def test_a_pauli_sum_is_added_up_and_a_state_is_normalised() -> None:
    step = qtn.Circuit(2)
    step.apply_gate_raw(1e-120 * np.array([[1.0, 0], [1, 1]]), [0])
    result = harrow.evolve("01", step, 3, {"ZI": 2, "IZ": 0.5})
    assert np.allclose(result.value, [2 * (1 - t * t) / (1 + t * t) - 0.5 for t in range(4)])


def test_a_state_that_has_lost_its_digits_fails_only_from_then_on() -> None:
    first, lossy = qtn.Circuit(1), qtn.Circuit(1)
    first.apply_gate_raw(np.array([[1 / 3, 0], [1 / 7, 1]]), [0])
    lossy.apply_gate_raw(np.array([[3, -7 - 1e-11], [6, -14 - 1e-11]]), [0])
    result = harrow.evolve("0", [first, lossy], 2, {0: "Z"})
    assert float(result[1, 0]) == pytest.approx(40 / 58)
    with pytest.raises(harrow.Inexact):
        result[2, 0]


@pytest.mark.parametrize(
    ("matrix", "readings", "complaint"),
    [
        ("Aa", [[1, 2], [2, 3, "quadratic"]], "the last reading cannot"),
        ("aA", [[1, 2, "quadratic"], [2, 3]], "its last axes must be open"),
        ("ba", [[1, 2, "quadratic"], [2, 3]], "its last axes must be open"),
        ("a", [[1, 2, "quadratic"], [2, 3]], "its last axes must be open"),
        ("Aa", [[1, 2, "cubic"], [2, 3]], "must be made of"),
    ],
)
def test_bad_quadratic_readings_are_refused(matrix: str, readings: Any, complaint: str) -> None:
    inputs = ["ab", matrix, "ab"]
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.contract([np.ones([2] * len(one)) for one in inputs], inputs, (), readings=readings)


def test_a_killed_node_loses_no_mean() -> None:
    qubits, steps = 20, 12
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=0.05) as cluster:
        client = cluster.client()
        nodes = client.nodes()
        terms = dict.fromkeys(range(qubits), "X")
        problem = plus(qubits), ring(qubits), steps, terms
        with MemoryWatch(nodes) as watch, ThreadPoolExecutor(1) as pool:
            call = pool.submit(harrow.evolve, *problem, client, gang_size=3)
            with held_job(nodes) as hold:
                gang, *_ = hold.advance_until(
                    lambda: [
                        one
                        for job in client.jobs()
                        for one in client.job(job.id).status().gangs
                        if one.checkpoint_step > 150
                    ]
                )
                [victim] = [node for node in nodes if node.id == gang.nodes[0]]
                os.killpg(victim.pid, signal.SIGKILL)
            result = call.result(PATIENCE_SECONDS)
    assert result.stats.recoveries >= 1
    assert np.allclose(result.value.T, magnetisation_of_ring(qubits, steps), 0, 1e-12)
    assert_within_caps(watch)


@pytest.mark.parametrize("terms", [{0: "Z", 1: "Z"}, {"ZI": 2, "IZ": 0.5j}])
def test_a_job_that_is_fetched_by_name_gives_the_means(client: harrow.Client, terms: Any) -> None:
    step = qtn.Circuit(2)
    step.apply_gate_raw(5 * np.array([[1.0, 0], [1, 1]]), [0])
    harrow.evolve("01", step, 3, terms, client, name="quench")
    expected = np.array([[(1 - t * t) / (1 + t * t), -1] for t in range(4)])
    fetched = client.job("quench").result(PATIENCE_SECONDS).value
    assert np.allclose(fetched, expected if 0 in terms else expected @ [2, 0.5j])


@pytest.mark.parametrize("phase", [0, 1j])
def test_terms_reach_across_the_chunks_and_pieces_of_blocks_with_other_scales(
    phase: complex,
) -> None:
    random, sizes = np.random.default_rng(2), [3, 2, 5, 2, 3, *[2] * 13]
    count = len(sizes)
    # A product state, whose pieces have many exponents; a reading; and a matrix on each site.
    sites = [random.normal(size=n) * 2.0 ** np.arange(n) for n in sizes]
    gates = [np.eye(n) + 0.2 * (1 + phase) * random.normal(size=(n, n)) for n in sizes]
    arrays, inputs = [*sites, *sites, *gates], [[k] for k in range(count)] * 2
    readings: list[Any] = [(count, 2 * count)]
    inputs += [[count + k, k] for k in range(count)]
    states = [gate @ site for gate, site in zip(gates, sites, strict=True)]
    norms, expected = [np.vdot(one, one) for one in states], []
    for a, b in ((k, (k + 7) % count) for k in range(count)):
        first, second = random.normal(size=(sizes[a],) * 2), np.diag(random.normal(size=sizes[b]))
        readings.append((len(arrays), len(arrays) + 1, "quadratic"))
        arrays.append(np.einsum("Aa,Bb->ABab", first, second))
        inputs.append([-1 - a, count + b, count + a, count + b])
        means = [np.vdot(states[k], m @ states[k]) / norms[k] for k, m in ((a, first), (b, second))]
        expected.append(np.prod(means))
    readings.append((len(arrays), len(arrays) + count))
    arrays, inputs = [*arrays, *sites], [*inputs, *([count + k] for k in range(count))]
    norm = abs(np.prod(norms))
    result = harrow.contract(arrays, inputs, (), readings=readings, atol=1e-9 * norm)
    assert np.allclose(result.value[1:-1] / norm, expected, 0, 1e-13)


def test_a_step_takes_no_more_flops_than_its_gates_one_by_one() -> None:
    qubits, steps = 22, 3
    echo = harrow.echo(plus(qubits), ring(qubits), steps, verify=False)
    assert echo.stats.flops < 1.1 * steps * 16 * qubits * 2**qubits
