"""Correlations and gradients of symmetric and fermionic states, against symmray itself."""

import numpy as np
import pytest

import harrow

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
    with pytest.raises(harrow.Refused, match="parity"):
        harrow.correlations(state, odd, odd)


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
