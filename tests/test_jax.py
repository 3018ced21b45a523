"""jax differentiates through a contraction."""

import math
from unittest import mock

import cotengra
import jax
import numpy as np
import pytest
import quimb.tensor as qtn

import harrow.jax

from .networks import closed_network

jax.config.update("jax_enable_x64", True)


def assert_same_gradients(arrays, inputs, output, **options) -> None:
    arrays = [array.astype(np.result_type(array, float)) for array in arrays]

    def by_einsum(arrays):
        operands = [part for pair in zip(arrays, map(list, inputs), strict=True) for part in pair]
        return jax.numpy.einsum(*operands, list(output), optimize="greedy")

    def gradient(contract):
        return jax.grad(lambda arrays: jax.numpy.sum(abs(contract(arrays) + 1) ** 2))

    ours = jax.jit(gradient(lambda arrays: harrow.jax.contract(arrays, inputs, output, **options)))
    for found, expected in zip(ours(arrays), gradient(by_einsum)(arrays), strict=True):
        assert found.dtype == expected.dtype
        assert abs(found - expected).max() <= 1e-10 * abs(expected).max()


@pytest.mark.parametrize("seed", range(8))
def test_gradients_of_random_networks_agree_with_jaxs_own(seed):
    problem = closed_network(seed)
    assert_same_gradients(problem.arrays, problem.inputs, ())


@pytest.mark.parametrize("seed", range(8, 14))
def test_so_do_those_from_slices_on_odd_gangs(client, seed):
    problem = closed_network(seed)
    slices = min(3 + seed % 4, math.prod(problem.size_dict.values()))
    options = {"client": client, "gang_size": [3, 5][seed % 2], "min_slices": slices}
    assert_same_gradients(problem.arrays, problem.inputs, (), **options)


def test_a_quimb_network_may_hold_the_arrays():
    def trace(matrix):
        network = qtn.Tensor(matrix, "ab") & qtn.Tensor(matrix, "ba")
        network.exponent = 1.0
        return harrow.jax.contract(network)

    matrix = np.arange(4.0).reshape(2, 2)
    assert np.allclose(jax.grad(trace)(matrix), 20 * matrix.T)


def test_gradients_go_through_open_indices():
    a, b, c = np.random.default_rng(0).standard_normal((3, 4, 4))
    assert_same_gradients([a, b + 1j * c], [(0, 1), (1, 2)], (2, 0))


def test_a_loss_may_be_blind_to_the_results_scale():
    a, b = map(jax.numpy.asarray, np.random.default_rng(0).standard_normal((2, 3, 3)))

    def gradient(product):
        return jax.grad(lambda a: (rho := product(a))[0, 1] / jax.numpy.trace(rho))(a)

    found = gradient(lambda a: harrow.jax.contract([a, b], ["ij", "jk"], "ik"))
    assert np.allclose(found, gradient(lambda a: a @ b), rtol=1e-10, atol=1e-12)


@pytest.mark.usefixtures("in_doubles")
def test_but_a_gradient_that_cancels_still_raises_the_alarm():
    a, b = jax.numpy.ones((1, 1)), np.array([[0.1, 0.2, -0.3]])

    def loss(a):
        return jax.numpy.sum(harrow.jax.contract([a, b], ["ij", "jk"], "ik"))

    with pytest.raises(Exception, match="Inexact"):
        jax.block_until_ready(jax.grad(loss)(a))


def test_the_gradients_job_takes_neither_the_name_nor_the_key_of_the_values(client):
    matrix = np.array([[1.0, 2.0], [3.0, 4.0]])
    options = {"client": client, "name": "a square", "idempotency_key": "a square"}

    def loss(a):
        return jax.numpy.sum(harrow.jax.contract([a, a], ["ij", "jk"], "ik", **options) ** 2)

    jax.grad(loss)(jax.numpy.asarray(matrix))
    assert client.job("a square").result().value == pytest.approx(matrix @ matrix)


def test_an_interrupted_gradient_advises_no_jobs_value(client, monkeypatch, capsys):
    def square(a):
        return harrow.jax.contract([a, a], ["ij", "jk"], "ik", client=client)

    value, pull_back = jax.vjp(square, jax.numpy.eye(2))
    value.block_until_ready()
    for step in "_poll", "_download":  # A job that is done when it is accepted needs no poll.
        monkeypatch.setattr(harrow.Job, step, mock.Mock(side_effect=KeyboardInterrupt))
    monkeypatch.setattr(jax, "pure_callback", lambda function, _, *values, **__: function(*values))
    with pytest.raises(KeyboardInterrupt):
        pull_back(value)
    advice = capsys.readouterr().err
    assert "goes on in the cluster" in advice and "client.job(" not in advice


@pytest.mark.parametrize("inputs", [["ij", "jk"], ["kj", "ji"], ["ij", "kl"], ["ii", "jk"]])
@pytest.mark.parametrize("output", [None, ()])
def test_the_same_arguments_mean_what_they_mean_to_contract(inputs, output):
    arrays = [np.array([[1.0, 2], [3, 4]]), np.array([[5.0, 6], [7, 9]])]
    expected = harrow.contract(arrays, inputs, output).value
    found = harrow.jax.contract(arrays, inputs, output)
    assert found.shape == expected.shape and np.allclose(found, expected)


@pytest.mark.parametrize("inputs", [None, ["ab", "bc"]])
def test_a_tree_names_the_open_indices(inputs):
    a = np.array([[1.0, 2], [3, 4]])
    tree = cotengra.array_contract_tree(["ab", "bc"], "cb", dict.fromkeys("abc", 2))
    found = harrow.jax.contract([a, a], inputs, optimize=tree)
    assert found.shape == (2, 2) and np.allclose(found, np.einsum("ab,bc->cb", a, a))


def test_a_logarithm_and_its_gradient_do_not_overflow():
    length = 1500

    def log_z(beta):
        bond = jax.numpy.exp(beta * np.array([[1.0, -1], [-1, 1]]))
        ring = [(site, (site + 1) % length) for site in range(length)]
        # One bond varies, and the others are plain arrays.
        return harrow.jax.log_contract([bond, *[np.exp([[1.0, -1], [-1, 1]])] * (length - 1)], ring)

    value, slope = map(float, jax.value_and_grad(log_z)(1.0))
    assert value == pytest.approx(length * math.log(2 * math.cosh(1)), rel=1e-13)
    assert slope == pytest.approx(math.tanh(1), rel=1e-10)
    assert float(log_z(1.0)) == pytest.approx(value, rel=1e-13)


def test_a_negative_value_has_only_a_complex_logarithm():
    found = harrow.jax.log_contract([np.array([-1j]), np.array([-2j])], ["a", "a"])
    assert found == pytest.approx(complex(math.log(2), math.pi))
    with pytest.raises(Exception, match="no logarithm in float64"):
        harrow.jax.log_contract([np.array([-1.0]), np.array([2.0])], ["a", "a"]).block_until_ready()


def test_a_problem_below_the_range_is_no_zero_beside_larger_ones():
    weights = jax.numpy.array([1e-50, 1e-165])
    with pytest.raises(Exception, match="beyond the range of float64"):
        harrow.jax.contract([weights, weights], ["t", "t"], "t").block_until_ready()


@pytest.mark.parametrize(
    "inputs, output, complaint",
    [
        (["abc", "bc"], None, "tensor 0 has shape"),
        (["ab"], None, "2 arrays, but labels for 1"),
        (["ab", "bc"], "z", "no tensor has the open index 'z'"),
    ],
)
def test_labels_that_do_not_fit_are_refused(inputs, output, complaint):
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.jax.contract([jax.numpy.eye(2)] * 2, inputs, output)


def test_the_slope_of_a_local_term_may_fade_with_distance():
    state = qtn.MPS_rand_state(30, 3, seed=1)
    kets, term = [tensor.inds for tensor in state], np.diag([1.0, -1])
    bras = [[one if one[0] == "k" and one != "k3" else one + "*" for one in own] for own in kets]

    def energy(arrays):
        rho = harrow.jax.contract(arrays * 2, kets + bras, ["k3", "k3*"])
        return jax.numpy.trace(rho @ term) / jax.numpy.trace(rho)

    _, right = harrow.energy_and_gradient(state, {3: term})
    with jax.enable_x64():
        found = jax.grad(energy)([jax.numpy.array(array) for array in state.arrays])
    for site, slope in enumerate(found):
        np.testing.assert_allclose(slope, 2 * right[site].value, 0, 1e-12)
