"""The powers of a term pass through charges that its site does not list."""

from functools import reduce

import numpy as np
import pytest
import symmray as sr

import harrow

SITES = 4


@pytest.mark.parametrize("measured", [[], [2], range(SITES)], ids=["none", "one", "all"])
@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.parametrize("in_parts", [False, True])
def test_a_site_that_has_dropped_a_charge_has_the_same_moments(measured, size, in_parts):
    charges = np.repeat([0, 1], size // 2)
    kind = {"symmetry": "Z2", "index_maps": [charges.tolist()] * 2, "duals": [False, True]}
    matrix = np.random.default_rng(0).normal(size=(size, size))
    is_odd = charges[:, None] != charges
    odd, even = matrix * is_odd, matrix * ~is_odd * in_parts
    terms = dict.fromkeys(range(SITES), sr.utils.from_dense(odd, charge=1, **kind))
    if in_parts:
        terms |= {(site,): [sr.utils.from_dense(even, **kind)] for site in range(SITES)}

    edges = [(site, site + 1) for site in range(SITES - 1)]
    state = sr.TN_abelian_from_edges_rand("Z2", edges, bond_dim=2, phys_dim=size, seed=1)
    outputs = list(map(state.site_ind, range(SITES)))
    vector = np.array(state.contract(all, output_inds=outputs).data.to_dense())
    projector = sr.utils.from_dense(np.diag(1.0 - charges), **kind)
    for site in measured:
        state = state.gate(projector, (site,), contract=True)
        assert state.ind_size(outputs[site]) == size // 2
        np.moveaxis(vector, site, 0)[charges == 1] = 0

    total = sum(
        reduce(np.kron, [odd + even if other == site else np.eye(size) for other in range(SITES)])
        for site in range(SITES)
    )
    vector = vector.ravel() / np.linalg.norm(vector)
    due = [vector @ np.linalg.matrix_power(total, n) @ vector for n in range(5)]
    assert np.allclose(harrow.moments(state, terms).value, due, 1e-10, 1e-10)
