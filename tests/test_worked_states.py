"""States as users leave them, after gates, projections and `compress()`, against their vectors."""

from typing import Any

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow

from .test_symmray import assert_close

SITES = 8
BASIS = [(0, 0), (1, 0)]
BITS = np.indices([2] * SITES).reshape(SITES, -1).T


def operator(state: Any, diagonal: list[complex]) -> Any:
    array = state[0].data
    return sr.utils.from_dense(
        np.diag(diagonal), array.symmetry, [[0, 1]] * 2, [False, True], array.fermionic
    )


def worked_state(group: str, fermionic: bool, seed: int) -> Any:
    rng = np.random.default_rng(seed)
    state = sr.MPS_abelian_rand(
        group,
        SITES,
        6,
        2,
        fermionic=fermionic,
        seed=seed,
        dtype="complex128",
        site_charge=lambda site: site % 2,
    )
    index = sr.BlockIndex({0: 1, 1: 1})
    for site in rng.permutation(SITES - 1).tolist():
        gate = type(state[0].data).random(
            [index, index, index.conj(), index.conj()], seed=rng, dtype="complex128"
        )
        state.gate_(gate, (site, site + 1), contract="reduce-split")
    for site, charge in zip(rng.permutation(SITES)[:2].tolist(), (0, 1), strict=True):
        projector = operator(state, [1, 1])
        del projector.blocks[charge, charge]
        state.gate_(projector, site, contract=True)
    state.compress(max_bond=4)
    state.exponent = 3
    return state * (0.6 + 0.8j)


def vector_of(state: Any) -> Any:
    whole = state.contract(output_inds=state.site_inds, optimize="greedy").data
    vector = np.zeros([2] * SITES, complex)
    vector[np.ix_(*(list(index.chargemap) for index in whole.indices))] = whole.to_dense()
    return vector.ravel()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fermionic", [False, True])
@pytest.mark.parametrize("group", ["Z2", "U1"])
def test_every_call_agrees_with_the_vector(
    client: harrow.Client, group: str, fermionic: bool, seed: int
) -> None:
    state, where = worked_state(group, fermionic, seed), client if seed == 0 else None
    assert min(map(state.ind_size, state.site_inds)) == 1
    vector = vector_of(state)
    norm = np.vdot(vector, vector).real
    chances, number = abs(vector) ** 2 / norm, operator(state, [0, 1])
    pairs = BITS.T * chances @ BITS

    drawn = harrow.sample(state, 20, seed, where, basis=BASIS)
    right = vector[np.ravel_multi_index(tuple(drawn.T), [2] * SITES)]
    assert right.all()
    assert_close(harrow.amplitudes(state, drawn, where, basis=BASIS).value, right)
    terms = dict.fromkeys(state.sites, number)
    assert_close(harrow.expectations(state, terms, where).value, np.diagonal(pairs))
    assert_close(
        harrow.correlations(state, number, number, where, sites=[2, 3, 4]).value, pairs[2:5]
    )

    site = int(np.argmin(abs(np.diagonal(pairs) - 0.5)))
    weight = sr.BlockVector({0: np.array([1 + 0j]), 1: np.array([1j])})
    weighted = state.make_norm() | qtn.Tensor(weight, [state.site_ind(site)])
    found = harrow.contract(weighted | qtn.Tensor(np.array(2j), []), output=(), client=where)
    assert_close(found.value, 2j * norm * chances @ 1j ** BITS[:, site])
