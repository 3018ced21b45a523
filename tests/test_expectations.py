"""Many local terms from a few sweeps, against dense state vectors."""

import functools
import re
import sys
from unittest import mock

import numpy as np
import pytest
import quimb
import quimb.tensor as qtn

import harrow
from bench.workloads.disguise import gaussian

PAULI_Z = np.diag([1.0, -1.0])


def dense_values(state, terms) -> np.ndarray:
    vector = state.to_dense()
    values = []
    for where, operator in terms.items():
        sites = [where] if state.has_site(where) else where
        moved = state.gate_inds(operator, [state.site_ind(site) for site in sites])
        values.append(np.vdot(vector, moved.to_dense()))
    return np.array(values) / np.vdot(vector, vector)


def random_terms(places: dict, dimension: int) -> dict:
    """`places` gives each its number of sites. The operators are neither real nor Hermitian."""
    rng = np.random.default_rng(0)
    return {where: gaussian(rng, dimension**n, dimension**n) for where, n in places.items()}


@pytest.mark.parametrize("embedded", [True, False])
def test_sites_bonds_and_distant_groups_of_a_peps_agree_with_its_dense_vector(client, embedded):
    state = qtn.PEPS.rand(3, 4, bond_dim=2, seed=0, dtype="complex128")
    places = dict.fromkeys(state.sites, 1) | dict.fromkeys(state.gen_bond_coos(), 2)
    places |= {((1, 1), (0, 1)): 2, ((0, 0), (2, 3)): 2, ((2, 1), (0, 0)): 2}
    places |= {((0, 0), (0, 1), (1, 1)): 3, ((0, 3), (2, 0), (1, 1)): 3}
    terms = random_terms(places, 2)
    result = harrow.expectations(state, terms, None if embedded else client)
    np.testing.assert_allclose(result.value, dense_values(state, terms), atol=1e-10)
    assert result.assurance == "measured"


def test_the_bonds_of_a_peps_too_large_for_a_dense_vector_agree_with_quimbs(client):
    state = qtn.PEPS.rand(5, 7, bond_dim=2, seed=2, dtype="complex128")
    terms = random_terms(dict.fromkeys(state.gen_bond_coos(), 2), 2)
    found = harrow.expectations(state, terms, client).value
    for number, (bond, operator) in list(enumerate(terms.items()))[::7]:
        expected = state.local_expectation_exact(operator, bond, optimize="greedy")
        assert abs(found[number] - expected) < 1e-10


def long_peps() -> tuple[qtn.PEPS, dict]:
    """With its Heisenberg terms. On one thread its norm is worth contracting in real numbers."""
    state = qtn.PEPS.rand(8, 24, bond_dim=2, seed=0, dtype="complex128")
    return state, dict.fromkeys(state.gen_bond_coos(), quimb.ham_heis(2))


def test_the_two_sites_of_a_bond_are_absorbed_apart_and_one_more_run_checks_that():
    """Merged, they would cost twice as much, in three of a backward sweep's four passes."""
    state, terms = long_peps()
    energies = harrow.expectations(state, terms, threads=1)
    assert energies.stats.runs == 2 * 4
    real_norm = 2 * state.nsites * 4**9 * 16  # Flops, if each site met the widest tensor.
    assert energies.stats.flops < 2 * 26 * real_norm
    for number, (bond, operator) in list(enumerate(terms.items()))[100::120]:
        norm, value = (
            harrow.contract(ket | state.H, verify=False)
            for ket in (state, state.gate(operator, bond, contract=False))
        )
        assert abs(energies.value[number] - (value / norm).value) < 1e-10


def test_sites_that_are_absorbed_apart_still_raise_inexact_when_digits_are_lost():
    state, terms = long_peps()
    gauge = np.array([[1, 1], [1, 1 + 1e-4]])
    state.insert_gauge(gauge, state.site_tag(4, 12), state.site_tag(4, 13))
    with pytest.raises(harrow.Inexact, match="in doubt"):
        harrow.expectations(state, dict(list(terms.items())[1::2]), threads=1)


def test_a_real_chain_of_qutrits_far_beyond_a_float_agrees_too():
    state = qtn.MPS_rand_state(6, 4, phys_dim=3, seed=1)
    terms = random_terms({2: 1, (0, 1): 2, (3, 2): 2, (0, 5): 2, (0, 3): 2}, 3)
    expected = dense_values(state, terms)
    for tensor in state.tensors:
        tensor.modify(data=tensor.data * 1e150)
    np.testing.assert_allclose(harrow.expectations(state, terms).value, expected, atol=1e-10)


def test_all_bonds_of_a_square_lattice_take_four_jobs_and_its_sites_no_more(client):
    state = qtn.PEPS.rand(4, 5, bond_dim=2, seed=0)
    terms = dict.fromkeys(state.gen_bond_coos(), quimb.ham_heis(2))
    harrow.expectations(state, terms | dict.fromkeys(state.sites, PAULI_Z), client, name="bonds")
    assert len(client.jobs(name="bonds")) == 4


@pytest.mark.parametrize("call", ["expectations", "amplitudes"])
def test_an_interrupted_call_is_picked_up_by_repeating_it_and_never_as_a_job(
    call, client, monkeypatch, capsys
):
    circuit = "OPENQASM 2.0; qreg q[3]; ry(0.4) q[0]; ry(1.1) q[1]; ry(2.0) q[2];"
    arguments = {
        "expectations": (qtn.MPS_rand_state(6, 3, seed=1), {2: PAULI_Z}),
        "amplitudes": (circuit, ["111", "000", "101", "010"]),
    }[call]
    compute, name = functools.partial(getattr(harrow, call), *arguments), f"interrupted {call}"
    client.submit([np.ones(2)], ["i"], "", name=name)  # An older job must not stand in.
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        for step in "_poll", "_download":  # A job that is done when it is accepted needs no poll.
            patch.setattr(harrow.Job, step, mock.Mock(side_effect=KeyboardInterrupt))
        compute(client=client, name=name)
    advice = capsys.readouterr().err
    assert "client.job" not in advice
    with pytest.raises(harrow.Refused, match="only parts"):
        client.job(name)
    key = re.search(r"idempotency_key='(\w+)'", advice)[1]
    found = compute(client=client, name=name, idempotency_key=key)
    assert found.value == pytest.approx(compute().value)
    assert len(client.jobs(name=name)) == 2


def test_terms_that_vanish_by_symmetry_raise_no_alarm():
    state = qtn.MPS_ghz_state(8)
    for site in state.sites:
        state.gate_(quimb.hadamard(), site, contract=True)
    result = harrow.expectations(state, dict.fromkeys(state.sites, PAULI_Z))
    assert np.abs(result.value).max() < 1e-10


def test_a_state_that_is_what_remains_of_a_cancellation_raises_inexact():
    state = qtn.MPS_rand_state(6, 3, seed=0)
    remainder = state - state * (1 - 1e-6)
    with pytest.raises(harrow.Inexact, match="in doubt") as alarm:
        harrow.expectations(remainder, dict.fromkeys(state.sites, PAULI_Z))
    assert alarm.value.result.value.shape == (6,)


def test_a_term_that_does_not_fit_the_state_is_refused():
    state = qtn.MPS_rand_state(4, 2, seed=0)
    for terms in ({7: PAULI_Z}, {(0, 1): PAULI_Z}, {(0, 0): np.eye(4)}, {}):
        with pytest.raises(harrow.Refused):
            harrow.expectations(state, terms)


def test_a_client_that_names_the_jobs_itself_is_given_no_name(client):
    naming = mock.Mock(submit=lambda *network, **more: client.submit(*network, name="own", **more))
    harrow.expectations(qtn.MPS_rand_state(4, 2, seed=1), {2: PAULI_Z}, naming)


@pytest.fixture(params=["environments", "open sites"])
def either_kind_of_job(request, monkeypatch):
    if request.param == "environments":
        monkeypatch.setattr(sys.modules["harrow.observables.densities"], "_MOST_DIRECT", 0)


def with_estimate(result, estimate):
    if not result.environments:
        return harrow.Result(result.mantissa, result.exp2, estimate, result.stats, result.assurance)
    environments = [with_estimate(one, estimate) for one in result.environments]
    return mock.Mock(environments=environments, stats=result.stats)


@pytest.mark.parametrize(
    "terms",
    [
        {(0, 3): np.kron(PAULI_Z, PAULI_Z)},
        {(0, 1): np.kron(quimb.hadamard(), quimb.hadamard())},
        {(0, 1): np.zeros((4, 4)), 1: quimb.hadamard()},
    ],
    ids=["distant", "dense", "read from a pair"],
)
@pytest.mark.usefixtures("either_kind_of_job")
def test_jobs_that_barely_meet_their_tolerance_raise_no_alarm(terms, monkeypatch):
    def barely(*network, tolerance, **options):
        return with_estimate(harrow.contract(*network, **options), 0.99 * tolerance)

    monkeypatch.setattr(sys.modules["harrow.observables.jobs"], "contract", barely)
    state = qtn.MPS_computational_state("0000")
    assert harrow.expectations(state, terms).value == pytest.approx(dense_values(state, terms))


@pytest.mark.usefixtures("either_kind_of_job")
def test_nor_do_jobs_that_give_up_on_the_tolerance_of_the_worst_case(client):
    def submit(*network, tolerance, **options):
        result = client.submit(*network, tolerance=tolerance, **options).result()
        done = with_estimate(result, 1e-5 if tolerance < 1e-11 else 1e-15)
        return mock.Mock(result=lambda progress: done)

    state, terms = qtn.MPS_rand_state(4, 2, seed=1), {(0, 3): np.kron(PAULI_Z, PAULI_Z)}
    key = f"two tries of {sys.modules['harrow.observables.densities']._MOST_DIRECT}"
    found = harrow.expectations(state, terms, mock.Mock(submit=submit), idempotency_key=key)
    assert found.value == pytest.approx(dense_values(state, terms))


def test_the_longest_keys_no_tolerance_and_a_name_from_a_file_are_taken(client):
    state, name = qtn.MPS_rand_state(4, 2, seed=1), "read from an npz"
    for key in ("k" * 200, "k" * 199 + "l"):
        options = {"name": np.array(name), "idempotency_key": key, "tolerance": None}
        harrow.expectations(state, {2: PAULI_Z}, client, **options)
    assert [job.name for job in client.jobs(name=name)] == [f"{name} (part)"] * 2
