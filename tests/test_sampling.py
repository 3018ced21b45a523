"""Amplitudes of states, and samples of states and circuits, against plain state vectors."""

import itertools
from unittest import mock

import numpy as np
import pytest
import quimb.tensor as qtn
import scipy.stats
from qiskit import QuantumCircuit
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector

import harrow
from harrow.observables import jobs, sampling

from .test_symmray import assert_close, in_full, random_state

STATES = {
    "PEPS": lambda: qtn.PEPS.rand(2, 4, 2, seed=1, dtype="complex128"),
    "ring of spins 1": lambda: qtn.MPS_rand_state(5, 3, phys_dim=3, seed=2, cyclic=True),
    "graph": lambda: qtn.TN_from_edges_rand(
        list(itertools.combinations("abcdef", 2))[::2], 2, 2, seed=3
    ),
    "bosons": lambda: random_state(20),
    "fermions": lambda: random_state(4),
}
CIRCUITS = {"circuit": lambda: random_circuit(7, 5, max_operands=2, seed=4)}


def vector_of(state):
    if isinstance(state, QuantumCircuit):
        return Statevector(state).data.reshape([2] * state.num_qubits).T
    whole = state.contract(output_inds=list(map(state.site_ind, state.sites)), optimize="greedy")
    return in_full(whole, state) if hasattr(whole.data, "blocks") else whole.data


def basis_of(state):
    """For symmray's, the states that each site lists."""
    if isinstance(state, QuantumCircuit) or not hasattr(state.arrays[0], "blocks"):
        return None
    return {
        site: state[site].data.indices[state[site].inds.index(state.site_ind(site))].linearmap
        for site in state.sites
    }


def in_small_blocks():
    return mock.patch.multiple(sampling, _MOST_ENTRIES_OF_STATE=16, _MOST_ENTRIES_OF_CIRCUIT=16)


@pytest.mark.parametrize("name", STATES)
def test_amplitudes_of_a_state_are_entries_of_its_vector(name):
    state = STATES[name]()
    vector = vector_of(state)
    configurations = np.random.default_rng(0).integers(vector.shape, size=(40, vector.ndim))
    found = harrow.amplitudes(state, configurations, basis=basis_of(state))
    assert_close(found.value, vector[tuple(configurations.T)])


def test_configurations_may_be_text_or_dicts_and_the_exponent_counts():
    state = STATES["PEPS"]()
    right = 1000 * vector_of(state)[0, 1, 1, 0, 0, 0, 1, 0]
    state.exponent = 3
    by_site = dict(reversed(list(zip(state.sites, [0, 1, 1, 0, 0, 0, 1, 0], strict=True))))
    assert_close(harrow.amplitudes(state, ["01100010", by_site]).value, [right] * 2)
    assert harrow.amplitudes(state, []).shape == (0,)


@pytest.mark.parametrize(
    ("configurations", "complaint"),
    [
        ([[0] * 7], "each of 8 sites"),
        ([[0] * 8, [0] * 7], "each of 8 sites"),
        ([[0.5] * 8], "whole number"),
        ([[0] * 8, [0] * 7 + [-1]], r"configuration 1 has -1 on the site \(1, 3\)"),
        (["00200000"], "states are 0 to 1"),
    ],
)
def test_a_bad_configuration_is_refused(configurations, complaint):
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.amplitudes(STATES["PEPS"](), configurations)


@pytest.mark.parametrize("name", STATES | CIRCUITS)
def test_samples_have_the_states_distribution_whatever_the_blocks(name):
    state, count = (STATES | CIRCUITS)[name](), 50_000
    weights, basis = np.abs(vector_of(state)) ** 2, basis_of(state)
    with in_small_blocks():
        samples = harrow.sample(state, count, seed=1, basis=basis)
    found = np.bincount(np.ravel_multi_index(samples.T, weights.shape), minlength=weights.size)
    expected = count * weights.ravel() / weights.sum()
    assert not found[expected < 1e-12].any()
    common = expected > 5
    deviation = np.sum((found - expected)[common] ** 2 / expected[common])
    assert 0.001 < scipy.stats.chi2.sf(deviation, common.sum()) < 0.999
    np.testing.assert_array_equal(harrow.sample(state, 100, seed=1, basis=basis), samples[:100])
    assert not np.array_equal(harrow.sample(state, 100, seed=2, basis=basis), samples[:100])


def test_a_cluster_draws_the_same_samples(client):
    state = STATES["PEPS"]()
    with in_small_blocks():
        found = harrow.sample(state, 3, seed=0, client=client)
    np.testing.assert_array_equal(found, harrow.sample(state, 3, seed=0))


def test_a_circuit_a_little_too_wide_for_one_job_takes_two():
    circuit = random_circuit(12, 4, max_operands=2, seed=5)
    with (
        mock.patch.object(sampling, "_MOST_ENTRIES_OF_CIRCUIT", 2**9),
        mock.patch.object(jobs, "contract", wraps=jobs.contract) as contract,
    ):
        samples = harrow.sample(circuit, 50, seed=0)
    assert contract.call_count == 2
    np.testing.assert_array_equal(samples, harrow.sample(circuit, 50, seed=0))


def test_a_circuit_too_wide_for_its_vector_is_sampled():
    circuit = QuantumCircuit(60)
    circuit.h(0)
    circuit.cx(range(59), range(1, 60))
    samples = harrow.sample(circuit, 200, seed=0)
    assert (samples == samples[:, :1]).all()
    assert 70 < samples[:, 0].sum() < 130


def test_a_state_of_no_weight_is_refused():
    state = STATES["PEPS"]()
    assert harrow.sample(state, 0).shape == (0, 8)
    state[0, 0].modify(data=0 * state[0, 0].data)
    with pytest.raises(harrow.Refused, match="norm is zero"):
        harrow.sample(state, 1)
