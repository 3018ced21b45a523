"""Correlations and gradients of symmetric and fermionic states, against symmray itself."""

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow
from harrow.observables.expectations import read_state
from harrow.observables.overlaps import OperatorNetwork

from .test_symmray import assert_close, random_state


def random_operator(state, sites, seed, **options):
    tensors = [(state[site], state.site_ind(site)) for site in sites]
    indices = [tensor.data.indices[tensor.inds.index(label)] for tensor, label in tensors]
    indices += [index.conj() for index in indices]
    return type(state[0].data).random(indices, seed=seed, dtype=state.dtype, **options)


def overlap(bra, ket):
    return (bra.conj() | ket).contract(optimize="greedy")


@pytest.mark.parametrize("seed", [1, 2, 4, 20])
def test_correlations(seed):
    state = random_state(seed, sites=4)
    a, b = (random_operator(state, (0,), seed) for seed in (1, 2))
    right = [
        [overlap(state, state.gate(b, j).gate(a, i)) / overlap(state, state) for j in state.sites]
        for i in state.sites
    ]
    assert_close(harrow.correlations(state, a, b).value, np.array(right))


def test_an_operator_that_changes_the_parity_is_refused():
    state = random_state(4, sites=4)
    odd = random_operator(state, (0,), 1, charge=1, label="c")
    with pytest.raises(harrow.Refused, match="only one of `a` and `b` changes"):
        harrow.correlations(state, odd, random_operator(state, (0,), 1))
    with pytest.raises(harrow.Refused, match="parity"):
        harrow.expectations(state, {(0, 1): [odd, odd]})


@pytest.mark.parametrize("seed", [1, 2, 4, 8, 20])
def test_a_gradient_gives_the_overlap_with_a_state_that_differs_on_one_site(seed):
    state, rng = random_state(seed, sites=5), np.random.default_rng(seed)
    groups = (2,), (0, 1), (3, 2), (4, 1), (4, 0, 3)
    terms = {sites: random_operator(state, sites, seed) for sites in groups}
    energy, gradient = harrow.energy_and_gradient(state, terms)

    def acted(bra):
        return sum(overlap(bra, state.gate(term, sites)) for sites, term in terms.items())

    norm = overlap(state, state)
    assert_close(energy.value, acted(state) / norm)
    found, right = [], []
    for site in state.sites:
        other = state.copy(deep=True)
        other[site].data.apply_to_arrays(lambda block: block * rng.normal(size=block.shape))
        found.append(np.vdot(other[site].data.to_dense(), gradient[site].value))
        right.append((acted(other) - energy.value * overlap(other, state)) / norm)
    assert np.abs(right).max() > 1e-3
    assert_close(found, right)


def as_operator_network(state, terms):
    """The product of terms on disjoint pairs, each split into two tensors."""
    network = qtn.TensorNetwork()
    for (a, b), term in terms.items():
        whole = qtn.Tensor(term, (f"u{a}", f"u{b}", f"l{a}", f"l{b}"))
        network |= whole.split([f"u{a}", f"l{a}"], method="svd", ltags=f"I{a}", rtags=f"I{b}")
    return network.view_as(
        qtn.TensorNetworkGenOperator,
        sites=state.sites,
        site_tag_id="I{}",
        upper_ind_id="u{}",
        lower_ind_id="l{}",
    )


@pytest.mark.parametrize("form", ["short product", "long product", "network"])
@pytest.mark.parametrize("seed", [1, 2, 4, 5, 8, 20])
def test_products_and_operator_networks_with_their_gradients(seed, form):
    state, rng = random_state(seed, sites=6), np.random.default_rng(seed)
    sites = (4, 0) if form == "short product" else (4, 0, 3, 5, 1)
    groups = [(4, 0), (1, 3)] if form == "network" else [(site,) for site in sites]
    factors = {group: random_operator(state, group, seed + group[0]) for group in groups}
    terms = (
        as_operator_network(state, factors) if form == "network" else {sites: [*factors.values()]}
    )
    acted, other = state.copy(), state.copy(deep=True)
    for group, factor in factors.items():
        acted = acted.gate(factor, group)
    other[3].data.apply_to_arrays(lambda block: block * rng.normal(size=block.shape))
    norm = overlap(state, state)
    right = overlap(state, acted) / norm

    assert_close(harrow.expectations(state, terms).value.sum(), right)
    _, gradient = harrow.energy_and_gradient(state, terms)
    slope = (overlap(other, acted) - right * overlap(other, state)) / norm
    found = np.vdot(other[3].data.to_dense(), gradient[3].value)
    assert found == pytest.approx(slope, abs=1e-10)


@pytest.mark.parametrize("seed", [4, 20])
def test_an_operator_network_is_judged_by_its_mean_square(seed):
    state = random_state(seed, sites=4)
    term = random_operator(state, (0, 1), seed)
    plain, symmetric, _ = read_state(state)
    network = as_operator_network(state, {(0, 1): term})
    square = harrow.contract(OperatorNetwork(network, plain.dimensions, symmetric).mean_square())
    assert_close(abs(square.value), np.linalg.norm(term.to_dense()) ** 2 / 4)


@pytest.mark.parametrize("lists_all_charges", [True, False])
@pytest.mark.parametrize("seed", [2, 4, 8])
def test_a_gradient_covers_the_blocks_that_a_tensor_does_not_store(seed, lists_all_charges):
    zeroed = random_state(seed, sites=4)
    terms = {sites: random_operator(zeroed, sites, seed) for sites in [(1, 0), (3, 1), (2, 1)]}
    sparse = zeroed.copy(deep=True)
    array = sparse[1].data
    charge = min(array.indices[0].chargemap)
    for sector in [sector for sector in array.blocks if sector[0] == charge]:
        zeroed[1].data.blocks[sector] *= 0
        del array.blocks[sector]
    if not lists_all_charges:
        array.modify(indices=(array.indices[0].drop_charges({charge}), *array.indices[1:]))
    found, right = (harrow.energy_and_gradient(one, terms)[1][1] for one in (sparse, zeroed))
    assert_close(found.value, right.value[-array.shape[0] :])


@pytest.mark.parametrize("seed", [1, 5])
def test_an_operator_that_numbers_the_charges_in_another_way_is_refused(seed):
    state = random_state(seed, sites=4)  # Its sites have the charges 0 and 1.
    spin = sr.BlockIndex({-1: 1, 1: 1})
    terms = {(0, 1): type(state[0].data).random([spin, spin, spin.conj(), spin.conj()], seed=0)}
    for form in terms, as_operator_network(state, terms):
        with pytest.raises(harrow.Refused, match=r"charges \[-1, 1\] on site"):
            harrow.expectations(state, form)


@pytest.mark.parametrize("pruned", ["state", "operator"])
@pytest.mark.parametrize("seed", [1, 4, 20])
def test_an_mpo_and_a_site_need_not_list_the_same_charges(seed, pruned):
    state = random_state(seed, sites=4)
    term = random_operator(state, (0, 1), seed)
    array, axis = (state[1].data, state[1].inds.index("k1")) if pruned == "state" else (term, 1)
    array.modify(blocks={key: block for key, block in array.blocks.items() if key[axis]})
    array.sync_charges(inplace=True)
    terms = {(0, 1): term}
    network = as_operator_network(state, terms)
    right = overlap(state, state.gate(term, (0, 1))) / overlap(state, state)
    assert_close(harrow.expectations(state, network).value, right)
    found, due = (harrow.energy_and_gradient(state, form)[1] for form in (network, terms))
    for site in state.sites:
        assert found[site].value == pytest.approx(due[site].value, abs=1e-10)


@pytest.mark.parametrize("seed", [1, 4, 20])
def test_a_state_may_keep_its_gauges_as_vectors_on_its_bonds(seed):
    absorbed, rng = random_state(seed, sites=4), np.random.default_rng(seed)
    terms, apart = {(0, 2): random_operator(absorbed, (0, 2), seed)}, absorbed.copy()
    tensor = absorbed[0]
    for label, index in zip(tensor.inds, tensor.data.indices, strict=True):
        if label != "k0":
            sizes = index.chargemap.items()
            gauge = sr.BlockVector({q: rng.random((size, 2)) @ [1, 1j] for q, size in sizes})
            tensor.multiply_index_diagonal_(label, gauge)
            apart |= qtn.Tensor(gauge, [label])
    right = overlap(absorbed, absorbed.gate(terms[0, 2], (0, 2))) / overlap(absorbed, absorbed)
    for form in terms, as_operator_network(absorbed, terms):
        assert_close(harrow.expectations(apart, form).value.sum(), right)


def test_an_mpo_on_a_fermionic_bra_is_refused():
    state = random_state(4, sites=4)
    network = as_operator_network(state, {(0, 1): random_operator(state, (0, 1), 0)})
    with pytest.raises(harrow.Refused, match="give the state as a ket"):
        harrow.expectations(state.conj(), network.conj())


@pytest.mark.parametrize(
    "symmetry, states, filling",
    [
        ("U1", {0: 1, 1: 2}, [1, 0, 1]),
        ("U1U1", {(0, 0): 1, (0, 1): 1, (1, 0): 1}, [(0, 1), (0, 0), (1, 0)]),
    ],
)
def test_electrons_are_counted_in_a_state_without_double_occupancy(symmetry, states, filling):
    state = sr.TN_fermionic_from_edges_rand(
        symmetry, [(0, 1), (1, 2)], 4, states, seed=0, site_charge=filling.__getitem__
    )
    number = sr.fermi_number_operator_spinful_local_array(symmetry)
    squares = dict.fromkeys(state.sites, number @ number)  # It no longer lists the empty state.
    assert_close(harrow.expectations(state, squares).value.sum(), 2)
