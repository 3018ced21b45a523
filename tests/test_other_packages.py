"""Networks and orders that come from quimb and cotengra."""

import math

import numpy as np
import pytest

import harrow

cotengra = pytest.importorskip("cotengra")
quimb_tensor = pytest.importorskip("quimb.tensor")


@pytest.mark.parametrize("exponent", [0, 2.5, 1737.25, -900])
def test_a_quimb_network_keeps_its_exponent(client, exponent):
    network = quimb_tensor.TN2D_rand(3, 3, 3, seed=0, dtype="complex128")
    expected = np.log(network.contract(optimize="greedy")) + exponent * math.log(10)
    network.exponent = exponent
    path = network.contraction_path(optimize="greedy")
    picked_up = client.job(client.submit(network, optimize=path).id)
    for result in (harrow.contract(network), picked_up.result()):
        assert abs(result.log() - expected) < 1e-10


def test_a_quimb_networks_outer_indices_stay_open():
    state = quimb_tensor.MPS_rand_state(5, 3, seed=0)
    assert np.allclose(harrow.contract(state).value, state.contract(optimize="greedy").data)
    output = state.outer_inds()[::-1]
    expected = state.contract(output_inds=output, optimize="greedy").data
    assert np.allclose(harrow.contract(state, output=output).value, expected)


def test_a_cotengra_tree_brings_its_order_and_its_slices(client):
    letters, _, shapes, _ = cotengra.utils.lattice_equation([3, 4], d_min=2, d_max=3, seed=0)
    inputs = [[("bond", letter) for letter in term] for term in letters]
    arrays = [np.random.default_rng(0).standard_normal(shape) for shape in shapes]
    tree = cotengra.array_contract_tree(inputs, (), shapes=shapes, optimize="greedy")
    tree.slice_(target_slices=6)

    job = client.submit(arrays, inputs, (), optimize=tree)
    assert job.result().value == pytest.approx(tree.contract(arrays), rel=1e-10)
    assert job.status().slices_total == tree.nslices


@pytest.mark.parametrize("seed", range(10))
def test_cotengras_awkward_equations(seed):
    for inputs, output, shapes, _ in (
        cotengra.utils.perverse_equation(8, seed=seed),
        cotengra.utils.rand_equation(8, 3, n_out=2, n_hyper_in=2, n_hyper_out=1, seed=seed),
    ):
        equation = cotengra.utils.inputs_output_to_eq(inputs, output)
        arrays = [np.random.default_rng(seed).standard_normal(shape) for shape in shapes]
        expected = np.einsum(equation, *arrays, optimize="greedy")
        error = np.abs(harrow.einsum(equation, *arrays) - expected).max()
        assert error < 1e-10 * np.abs(expected).max()
