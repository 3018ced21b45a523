"""Sweeps with very many readings."""

import functools
import itertools

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit.quantum_info import SparsePauliOp, Statevector

import harrow

from .support import PATIENCE_SECONDS, SANITIZED
from .test_memory_bound import PeakWatch, nodes_above


def test_the_node_that_adds_up_many_readings_stays_within_the_plans_bound():
    count = 20_000
    vectors, readings = (
        [np.array([1.0, -0.5])] * (count + 1),
        [(k, k + 1) for k in range(1, count + 1)],
    )
    with harrow.LocalCluster(5, "512MiB") as cluster, cluster.client() as client:
        with PeakWatch(client.nodes()) as watch:
            job = client.submit(vectors, ["a"] * len(vectors), (), readings=readings)
            assert np.allclose(job.result(PATIENCE_SECONDS).value, 1.25)
        bound = job.status().plan.min_nodes_peak_bytes
    assert SANITIZED or len(nodes_above(watch, bound)) <= 1  # One has planned the job.


def rotations(qubits):
    step = qtn.Circuit(qubits)
    step.apply_gates([("RX", 0.3, qubit) for qubit in range(qubits)])
    return step


def test_a_cluster_takes_a_quench_of_many_steps_and_terms(client):
    terms = {sites: "ZZ" for sites in itertools.permutations(range(5), 2)} | {0: "Z"}
    means = harrow.evolve("0" * 5, rotations(5), 600, terms, client, tolerance=1e-8)
    z = np.cos(0.3 * np.arange(601))
    assert np.allclose(means.value, np.transpose([*[z * z] * 20, z]), 0, 1e-8)


@pytest.mark.parametrize("is_on_cluster", [False, True])
def test_evolve_takes_a_pauli_sum_of_thousands_of_terms(client, is_on_cluster):
    strings = ["".join(one) for one in itertools.product("IXYZ", repeat=6)][::2]
    total = SparsePauliOp(strings, np.random.default_rng(0).normal(size=len(strings)))
    means = harrow.evolve("0" * 6, rotations(6), 1, total, client if is_on_cluster else None)
    turned = functools.reduce(np.kron, [[np.cos(0.15), -1j * np.sin(0.15)]] * 6)
    due = [Statevector(one).expectation_value(total) for one in (np.eye(64)[0], turned)]
    assert np.allclose(means.value, due, 0, 1e-9)


@pytest.mark.parametrize(
    ("readings", "complaint"),
    [
        ([(1, 4_000_000_000, "quadratic"), (3, 4)], "must begin at"),
        ([(1, 3, "quadratic"), (1, 3, "quadratic"), (3, 4)], "must begin at"),
        ([(1, 1, "quadratic"), (3, 4)], "end after that"),
        ([(1, 4, "quadratic")], "the last reading cannot"),
    ],
)
def test_a_stretch_of_quadratic_readings_is_refused_out_of_place(readings, complaint):
    arrays = [np.ones(2), np.eye(2), np.eye(2), np.ones(2)]
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.contract(arrays, ["a", "ra", "sa", "a"], (), readings=readings)
