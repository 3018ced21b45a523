"""symmray drops the charges and blocks that an array does not use. That changes no answer."""

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow

from .test_symmray import assert_close


@pytest.fixture(params=[sr.PEPS_abelian_rand, sr.PEPS_fermionic_rand], ids=["bosons", "fermions"])
def states(request):
    """One state twice: with zeros in some blocks, and without those blocks and their charges."""
    full = request.param(
        "U1",
        2,
        3,
        bond_dim=4,
        phys_dim=2,
        site_charge=lambda at: sum(at) % 2,
        seed=3,
        dtype="complex128",
    )
    pruned = full.copy(deep=True)
    for site, charge in ((0, 0), 1), ((1, 1), 0), ((0, 2), 1):
        axis = full[site].inds.index(full.site_ind(site))
        for sector in [one for one in full[site].data.blocks if one[axis] != charge]:
            full[site].data.blocks[sector] = 0 * full[site].data.blocks[sector]
            del pruned[site].data.blocks[sector]
        pruned[site].modify(data=pruned[site].data.sync_charges())
    assert pruned[0, 0].shape[:-1] != full[0, 0].shape[:-1]
    return full, pruned


def part_of(entries, full, pruned):
    """Of an array that is shaped like `full`."""
    kept = [
        np.repeat([q in few.chargemap for q in every.chargemap], list(every.chargemap.values()))
        for every, few in zip(full.data.indices, pruned.data.indices, strict=True)
    ]
    return entries[np.ix_(*kept)]


def test_a_gradient_has_its_tensors_shape(states):
    full, pruned = states
    index = full[0, 0].data.indices[-1]
    term = type(full[0, 0].data).random([index, index, index.conj(), index.conj()], seed=1)
    terms = dict.fromkeys(qtn.edges_2d_square(2, 3), term)
    (_, right), (_, found) = (harrow.energy_and_gradient(state, terms) for state in states)
    for site in full.sites:
        assert found[site].shape == pruned[site].shape and found[site].labels == pruned[site].inds
        assert_close(found[site].value, part_of(right[site].value, full[site], pruned[site]))


def test_so_has_an_environment_also_if_the_job_is_picked_up(states, client):
    full, pruned = (state.make_norm() for state in states)
    right = harrow.contract(full, environments=True)
    path = [(0, 1)] * (pruned.num_tensors - 1)
    job = client.submit(pruned, environments=True)
    for found in (
        harrow.contract(pruned, environments=True, optimize=path),
        client.job(job.id).result(),
    ):
        assert_close(found.value, right.value)
        for number, (every, few) in enumerate(zip(full, pruned, strict=True)):
            assert found.environments[number].shape == few.shape
            wanted = part_of(right.environments[number].value, every, few)
            assert_close(found.environments[number].value, wanted)


def test_configurations_keep_their_numbers(states):
    full, pruned = states
    basis = [(0, 0), (1, 0)]
    samples = harrow.sample(full, 20, seed=1, basis=basis)
    assert samples[:, 0].all() and np.array_equal(
        harrow.sample(pruned, 20, seed=1, basis=basis), samples
    )
    assert_close(*(harrow.amplitudes(one, samples, basis=basis).value for one in (pruned, full)))


@pytest.mark.parametrize("fermionic", [False, True])
def test_einsum_does_not_broadcast_an_end_that_lists_one_state(fermionic):
    two = {0: 1, 1: 1}
    edge = sr.utils.get_rand("Z2", [{0: 1}], [False], seed=1, fermionic=fermionic)
    site = sr.utils.get_rand("Z2", [two] * 3, [True, False, False], seed=2, fermionic=fermionic)
    assert_close(harrow.einsum("a,apb->pb", edge, site), sr.tensordot(edge, site, 1).to_dense())


@pytest.mark.parametrize("order", [3, 5])
def test_fermions_whose_group_does_not_keep_the_parity_are_refused(order):
    bond = dict.fromkeys(range(order), 1)
    arrays = [
        sr.utils.get_rand(f"Z{order}", [bond] * 3, [dual] * 3, seed=1, fermionic=True)
        for dual in (False, True)
    ]
    with pytest.raises(harrow.Refused, match=r"tensor 0 .* sign is undefined"):
        harrow.contract(arrays, ["abc", "abc"])


def test_the_signs_of_fermions_make_no_problems_of_a_state_vector(states):
    state, _ = states
    output = list(state.site_inds)
    found = harrow.contract(state, output=output)
    assert_close(found.value, state.contract(output_inds=output, optimize="greedy").data.to_dense())
    assert not found._are_problems
