"""<c†_i c_j> and other pairs of odd operators, against Jordan-Wigner strings on state vectors."""

from unittest import mock

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow
from harrow.observables import jobs

from .test_symmray import A, B, assert_close, in_full, random_state

CHARGES = {"Z2": [0, 1], "U1": [0, 1], "U1U1": [(0, 0), (0, 1), (1, 0), (1, 1)]}
CHARGES["Z2Z2"] = CHARGES["U1U1"]
LOWER = np.array([[0.0, 1], [0, 0]])
GRAPHS = {
    "strip": qtn.edges_2d_square(2, 4),
    "cylinder": [*qtn.edges_2d_square(2, 4), *(((row, 0), (row, 3)) for row in range(2))],
}


def lattice_state(symmetry, graph):
    charges, rng = CHARGES[symmetry][-3:], np.random.default_rng(1)
    return sr.TN_fermionic_from_edges_rand(
        symmetry,
        GRAPHS[graph],
        len(charges),
        len(CHARGES[symmetry]),
        seed=rng,
        site_charge=lambda site: charges[sum(site) % 2],
        dtype="float64" if graph == "strip" else "complex128",
    )


def ladder(symmetry, rng=None):
    """c† and c; or with `rng`, random operators of their charges."""
    charges, group = CHARGES[symmetry], sr.get_symmetry(symmetry)
    lower = LOWER if len(charges) == 2 else np.kron(np.diag([1, -1]), LOWER)
    return [
        sr.utils.from_dense(
            matrix * (rng.normal(size=(*matrix.shape, 2)) @ [5, 5j] if rng else 1),
            symmetry,
            [charges] * 2,
            [False, True],
            fermionic=True,
            charge=charge,
            label="c",
        )
        for matrix, charge in [(lower.T, charges[1]), (lower, group.sign(charges[1]))]
    ]


def by_jordan_wigner(state, a, b):
    """The strings run over the later sites, as in symmray's Hamiltonians."""
    whole = state.contract(output_inds=list(map(state.site_ind, state.sites)), optimize="greedy")
    vector = in_full(whole, state)
    parity = np.diag([1, -1, -1, 1][: len(vector)])

    def acted(matrix, site):
        result = vector
        for axis, factor in enumerate([matrix] + [parity] * (vector.ndim - 1 - site), site):
            result = np.moveaxis(np.tensordot(factor, result, (1, axis)), 0, axis)
        return result.ravel()

    bras = [acted(a.to_dense().conj().T, site) for site in range(vector.ndim)]
    kets = [acted(b.to_dense(), site) for site in range(vector.ndim)]
    return np.conj(bras) @ np.transpose(kets) / np.vdot(vector, vector)


def assert_right(found, right):
    assert np.abs(np.triu(right, 2)).max() > 1e-4
    assert np.abs(found.value - right).max() <= found.error_estimate * np.abs(right).max()
    assert_close(found.value, right)


@pytest.mark.parametrize("graph", GRAPHS)
@pytest.mark.parametrize("symmetry", ["Z2", "U1", "U1U1"])
def test_the_one_particle_matrix_of_a_lattice(symmetry, graph):
    state, pair = lattice_state(symmetry, graph), ladder(symmetry)
    found = harrow.correlations(state, *pair, sites=state.sites[::3])
    assert_right(found, by_jordan_wigner(state, *pair)[::3])


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_random_odd_operators_on_a_random_graph(seed):
    state = random_state(seed)
    pair = ladder(type(state[0].data.symmetry).__name__, np.random.default_rng(seed))[::-1]
    assert_right(harrow.correlations(state, *pair), by_jordan_wigner(state, *pair))


def test_hopping_agrees_with_symmrays_hubbard_model():
    state = lattice_state("U1U1", "strip")
    first, *others = state.sites
    hopping = sr.fermi_hubbard_local_array("U1U1", t=(-0.5, 0), U=0, mu=0)
    right = [
        state.local_expectation_exact(hopping, (first, site), optimize="greedy") for site in others
    ]
    assert_close(harrow.correlations(state, *ladder("U1U1"), sites=[first]).value[0, 1:], right)


def test_pairing_vanishes_only_if_the_number_is_conserved():
    state, (_, c) = lattice_state("Z2", "strip"), ladder("Z2")
    assert_right(harrow.correlations(state, c, c), by_jordan_wigner(state, c, c))
    bases = [[(), (mode.dag,)] for mode in (A, B)]
    term = sr.build_local_fermionic_array([(1, (A, B))], bases, "Z2", [[0, 1]] * 2)
    right = state.local_expectation_exact(term, (state.sites[6], state.sites[1]), optimize="greedy")
    assert_close(by_jordan_wigner(state, c, c)[6, 1], right)
    state, (_, c) = lattice_state("U1", "strip"), ladder("U1")
    assert not harrow.correlations(state, c, c, sites=[(0, 1)]).value.any()


def test_a_row_keeps_the_states_symmetry():
    state = lattice_state("U1U1", "strip")
    with mock.patch.object(jobs, "contract", wraps=jobs.contract) as contract:
        harrow.correlations(state, *ladder("U1U1"), sites=[(1, 1)])
    plan = harrow.plan(*contract.call_args.args, environments=True, symmetry=True)
    assert plan.symmetry.startswith("U(1) x U(1)")


def test_each_chosen_row_is_one_job(client):
    state, pair = lattice_state("U1", "strip"), ladder("U1")
    with mock.patch.object(client, "submit", wraps=client.submit) as submit:
        found = harrow.correlations(state, *pair, client, sites=[state.sites[5], state.sites[0]])
    assert submit.call_count == 2
    assert_right(found, by_jordan_wigner(state, *pair)[[5, 0]])


@pytest.mark.parametrize("filling", [[1], [1, 0, 1]])
def test_a_site_that_lists_one_charge_has_its_occupation(filling):
    tensors = [
        qtn.Tensor(
            sr.utils.from_dense(np.ones(1), "U1", [[n]], [False], True, charge=n, label=site),
            [f"k{site}"],
            f"I{site}",
        )
        for site, n in enumerate(filling)
    ]
    state = qtn.TensorNetwork(tensors).view_as(
        qtn.TensorNetworkGenVector, sites=range(len(filling)), site_tag_id="I{}", site_ind_id="k{}"
    )
    assert_close(harrow.correlations(state, *ladder("U1")).value, np.diag(filling))
    number = sr.fermi_number_operator_spinless_local_array("U1")
    assert_close(harrow.correlations(state, number, number).value, np.outer(filling, filling))


def test_a_tolerance_out_of_reach_and_a_state_of_no_weight_raise():
    state, pair = lattice_state("Z2", "strip"), ladder("Z2")
    with pytest.raises(harrow.Inexact):
        harrow.correlations(state, *pair, sites=[(0, 1)], tolerance=1e-17)
    state[0, 0].modify(data=0 * state[0, 0].data)
    with pytest.raises(harrow.Refused, match="norm is zero"):
        harrow.correlations(state, *pair)


@pytest.mark.parametrize("seed", [3, 4])
def test_the_adjoint_of_a_labelled_operator_is_that_of_its_matrix(seed):
    state = random_state(seed, sites=4)
    raising, lowering = ladder(type(state[0].data.symmetry).__name__)
    right = by_jordan_wigner(state, raising, lowering)
    for pair in (lowering.H, lowering), (raising, raising.H), (lowering.H, raising.conj().T):
        assert_close(harrow.correlations(state, *pair).value, right)


def test_a_product_that_symmray_has_negated_counts_as_its_entries_say():
    state = random_state(3, sites=4)
    _, c = ladder(type(state[0].data.symmetry).__name__)
    empty = by_jordan_wigner(state, c, ladder(type(c.symmetry).__name__)[0])[0, 0]
    product = c @ c.H
    assert (np.diagonal(product.to_dense()) == -1).all() and not product.dummy_modes
    assert_close(harrow.expectations(state, {0: product}).value, -empty)
    assert_close(state.local_expectation_exact(product, (0,), optimize="greedy"), -empty)
    assert_close(harrow.correlations(state, c, c.H).value[0, 0], empty)


def tree_state(sites):
    edges = [((child - 1) // 2, child) for child in range(1, sites)]
    return sr.TN_fermionic_from_edges_rand("Z2", edges, 2, 2, seed=1)


def test_a_tree_is_right_and_stays_narrow_however_large():
    small, large, pair = tree_state(11), tree_state(127), ladder("Z2")
    found = harrow.correlations(small, *pair, sites=[0, 5, 10])
    assert_right(found, by_jordan_wigner(small, *pair)[::5])
    found = harrow.correlations(large, *pair, sites=[5, 12], memory="256MiB").value
    assert abs(found[0, 12]) > 1e-4
    assert_close(found[0, 12], found[1, 5])
