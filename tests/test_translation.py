"""What reaches the engine is the user's own network, and what comes back behaves as in numpy."""

import json
import math
import pickle
from fractions import Fraction

import cotengra
import jax
import numpy as np
import opt_einsum
import pytest
import quimb.tensor as qtn

import harrow
import harrow.jax
from harrow import command

from .random_circuits import X, Y, Z, evolved, in_quimb, random_gates

WIDE = np.longdouble


@pytest.mark.parametrize("seed", [2, 3, 4, 9])
def test_expectations_of_a_state_whose_sites_lie_on_several_tensors(seed):
    qubits, gates = random_gates(seed)
    gates += [("ry", [0.3 + i], [i]) for i in range(qubits)]
    gates += [("cp", [0.9], [i, i - 1]) for i in range(1, qubits)]
    state = in_quimb(qubits, gates).get_psi_simplified("ADC")
    # Not the circuit's vector: for some of its random labels, quimb simplifies to another state.
    labelled = [part for tensor in state for part in (tensor.data, tensor.inds)]
    vector = opt_einsum.contract(*labelled, state.site_inds)
    vector = vector / np.linalg.norm(vector)
    assert set(state.site_inds) - set(state.outer_inds())
    terms = {(0,): X, (2, 1): np.kron(Y, Z), (0, qubits - 1): np.kron(X, Y)}
    expected = [np.vdot(vector, evolved(vector, terms[on], list(on))) for on in terms]
    assert np.abs(harrow.expectations(state, terms).value - expected).max() < 1e-10


def test_a_tree_for_other_axes_leaves_a_quimb_networks_outer_indices_open():
    state = qtn.MPS_rand_state(5, 2, seed=1)
    tree, expected = state.contraction_tree(optimize="greedy"), harrow.contract(state).value
    state.permute_arrays("lpr")
    state[2].transpose_(*reversed(state[2].inds))
    result = harrow.contract(state, optimize=tree)
    assert result.labels == state.site_inds and np.allclose(result, expected)


def test_the_order_of_a_trees_open_indices_is_never_dropped():
    a, b = np.arange(16.0).reshape(2, 2, 2, 2)
    network = qtn.Tensor(a, "ixy") & qtn.Tensor(b, "xyj")
    tree = network.contraction_tree("greedy", output_inds="ji")
    assert harrow.contract(network, optimize=tree).labels == ("j", "i")
    expected = np.einsum("ixy,xyj->ji", a, b)
    assert np.allclose(harrow.jax.contract(network, optimize=tree), expected)
    network = qtn.Tensor(a, "ixy").transpose(*"xiy") & qtn.Tensor(b, "xyj")
    with pytest.raises(harrow.Refused, match="give `output=`"):
        harrow.contract(network, optimize=tree)


@pytest.mark.parametrize(
    ("theirs", "ours", "output"),
    [(["ab", "bc"], ["ji", "jk"], "ac"), (["ab", "ab"], ["ba", "ba"], "a")],
)
def test_a_tree_that_does_not_show_the_open_indices_is_refused(theirs, ours, output):
    tree = cotengra.ContractionTree.from_path(
        theirs, output, dict.fromkeys("abc", 2), path=[(0, 1)]
    )
    arrays = np.arange(8.0).reshape(2, 2, 2)
    with pytest.raises(harrow.Refused, match="give `output=`"):
        harrow.contract(arrays, ours, optimize=tree)
    expected = np.einsum(",".join(ours) + "->", *arrays)
    assert harrow.contract(arrays, ours, (), optimize=tree).value == expected


def test_a_tree_may_leave_a_quimb_networks_shared_index_open_if_that_is_clear():
    a, b = np.arange(8.0).reshape(2, 2, 2)
    network = qtn.Tensor(a, ["x0", "x1"]) & qtn.Tensor(b[0], ["x1"])
    tree = network.contraction_tree("greedy", output_inds=["x1"])
    assert np.allclose(harrow.contract(network, optimize=tree), a.sum(0) * b[0])
    network = qtn.Tensor(a, ["x0", "x1"]) & qtn.Tensor(b, ["x0", "x1"])
    tree = network.contraction_tree("greedy", output_inds=["x1"])
    for tensor in network:
        tensor.transpose_("x1", "x0")
    with pytest.raises(harrow.Refused, match="give `output=`"):
        harrow.contract(network, optimize=tree)


@pytest.mark.parametrize(
    "values",
    [
        np.exp(np.array([-1000, -1001], WIDE)),
        np.array([1j * (1 + WIDE(2) ** -60), -1j]),
        np.array([2**60 + 1, -(2**60)]),
        np.array([2**64 - 1, 0], np.uint64),
        [2**60 + 1, -(2.0**60)],
        [10**30 + 1, -(10**30)],
        [Fraction(1, 10**400), 0],
        np.ma.array([1.0, 2.0], mask=[False, True]),
    ],
)
def test_entries_that_no_double_holds_are_refused(values):
    with pytest.raises(harrow.Refused, match=r"tensor 0 .*double"):
        harrow.contract([values], ["a"], ())


def test_masked_entries_are_refused_within_lists_too():
    row = np.ma.array([1.0, 2.0], mask=[False, True])
    for values, labels in [([row, row], "ab"), (([row], [row]), "abc")]:
        with pytest.raises(harrow.Refused, match="masked"):
            harrow.contract([values], [labels], ())
    assert harrow.contract([[row[:1], row[:1]]], ["ab"], ()).value == 2


def test_wide_types_are_taken_if_doubles_hold_their_entries():
    arrays = [np.array([0.1, 0], WIDE), np.array([2**60, 1]), [Fraction(1, 2), 2**70], [1e300, 1]]
    assert harrow.contract(arrays[:3], "aaa", ()).value == 0.1 * 2**59
    assert harrow.contract(arrays[3:], "a").value == pytest.approx(arrays[3])


@pytest.mark.parametrize("values", [[2**60 + 1, -(2**60)], [2**64 - 1, 2**63], [2**63 - 1, 0]])
def test_so_are_such_integers_in_a_file(tmp_path, values):
    structure = json.dumps({"inputs": [["a"]], "output": [], "size_dict": {"a": 2}})
    np.savez(file := tmp_path / "network.npz", network=structure, t0=np.array(values))
    with pytest.raises(harrow.Refused, match=f"entry {values[0]}, which no double holds"):
        command.report("run", str(file))


def test_arithmetic_keeps_the_scale_and_counts_the_rounding_of_wide_types():
    one = harrow.Result(np.array(1.0), 0, 0.0, harrow.Stats())
    for exponent in (-1000, 1000):
        assert (one * np.exp(WIDE(exponent))).log().real == pytest.approx(exponent, rel=1e-14)
    assert (one * 2.0**60 - np.array(2**60 + 1)).error_estimate == math.inf


def matrix_result(values: np.ndarray, labels=("i", "j")) -> harrow.Result:
    return harrow.Result(values, 0, 0.0, harrow.Stats(), labels=labels)


@pytest.mark.parametrize("labels", [("i", "j"), (1, 0), None])
@pytest.mark.parametrize(
    "formula",
    [
        lambda rho: (rho + rho.T.conj()) / 2,
        lambda rho: (rho * rho.T).sum(),
        lambda rho: 2 * rho.transpose()[:, :] ** 2 - rho,
        lambda rho: (rho - rho.T).T + rho,
        lambda rho: pickle.loads(pickle.dumps(rho.T)) == rho,
        lambda rho: rho - np.transpose(rho),
        lambda rho: rho - np.transpose(rho, (1, 0)),
        lambda rho: rho - np.moveaxis(rho, 0, -1),
        lambda rho: rho / np.sum(rho, axis=1, keepdims=True),
        lambda rho: np.sum(rho, 0, complex, initial=1, where=[True, False]),
    ],
)
def test_axes_that_are_moved_by_position_stay_moved(formula, labels):
    values = np.array([[1, 2 + 1j], [3 - 5j, 4]])
    found, expected = np.asarray(formula(matrix_result(values, labels))), formula(values)
    assert found.shape == expected.shape and np.allclose(found, expected)


def test_labels_that_may_be_positions_do_not_move_axes_back():
    values = np.array([[1, 2 + 1j], [3 - 5j, 4]])
    rho = matrix_result(values, (0, 1))
    turned = rho.transpose(1, 0)
    assert np.array_equal(turned.value, values.T) and turned.labels == (1, 0)
    for formula in (lambda: rho + turned.conj(), lambda: 2 * turned[:, :] - rho):
        with pytest.raises(ValueError, match="labels or positions"):
            formula()
    assert np.array_equal((turned + matrix_result(values, (1, 0))).value, values.T + values)
    assert np.array_equal((rho + matrix_result(values, (1, 0))).value, values + values.T)
    assert np.array_equal((rho + rho.transpose((1, 0))).value, values + values.T)


@pytest.fixture(params=[False, True], ids=["32 bits", "64 bits"])
def x64(request):
    before = jax.config.jax_enable_x64
    jax.config.update("jax_enable_x64", request.param)
    yield request.param
    jax.config.update("jax_enable_x64", before)


def test_jax_applies_a_quimb_networks_exponent_before_it_rounds(x64):
    def value(matrix, exponent):
        network = qtn.TensorNetwork([qtn.Tensor(matrix, [i, (i + 1) % 40]) for i in range(40)])
        network.exponent = exponent
        return harrow.jax.contract(network)

    matrix = 1e10 * np.eye(2)
    assert value(matrix, -400.0) == pytest.approx(2, rel=1e-6)
    found, (by_matrix, by_exponent) = jax.jit(jax.value_and_grad(value, (0, 1)))(matrix, -400.0)
    assert found == pytest.approx(2, rel=1e-5)
    assert by_matrix[0, 0] * 1e10 == pytest.approx(40, rel=1e-5)
    assert by_exponent == pytest.approx(2 * math.log(10), rel=1e-5)


def test_jax_raises_rather_than_give_zero_or_infinity(x64):
    def value(x, factor):
        return harrow.jax.contract([x, factor, factor], [(), (), ()])

    for factor in [1e200, 1e-200] if x64 else [1e25, 1e-25]:
        with pytest.raises(Exception, match="beyond the range"):
            float(value(1.0, factor))
        assert value(1 / factor, factor) / factor == pytest.approx(1, rel=1e-6)
        with pytest.raises(Exception, match="beyond the range"):
            float(jax.grad(value)(1 / factor, factor))


def test_jax_does_not_round_arrays_that_are_not_its_own(x64):
    arrays = [np.array([1e-60 * (1 + 1e-4), -1e-60]), np.array([1e60, 1e60])]
    assert harrow.jax.contract(arrays, "aa") == pytest.approx(1e-4, rel=1e-6)


def test_a_gradient_through_open_indices_takes_the_users_order(x64):
    a, b, c = np.random.default_rng(0).normal(size=(3, 4, 4))
    network = ["ij", "jk", "kl"], "il", dict.fromkeys("ijkl", 4)
    for options in (
        {"optimize": [(1, 2), (0, 1)]},
        {"path": [[1, 2], [0, 3]]},
        {"optimize": harrow.plan(*network, min_slices=4)},
        {"optimize": cotengra.array_contract_tree(*network).slice(target_slices=4)},
    ):

        def total(a, options=options):
            return harrow.jax.contract([a, b, c], *network[:2], **options).sum()

        assert np.allclose(jax.grad(total)(a), np.ones((4, 4)) @ (b @ c).T, rtol=1e-5)


@pytest.mark.parametrize("bond", ["x", "bond"])
def test_a_tree_with_our_labels_on_other_tensors_does_not_transpose_the_result(bond):
    sizes = dict.fromkeys(["i", "j", bond], 2)
    tree = cotengra.ContractionTree.from_path(
        [("i", bond), (bond, "j")], "ij", sizes, path=[(0, 1)]
    )
    arrays, inputs = [np.array([[1, 2], [3, 4]]), np.eye(2)], [("j", "x"), ("x", "i")]
    with pytest.raises(harrow.Refused, match="output="):
        harrow.contract(arrays, inputs, optimize=tree)
    assert harrow.contract(arrays, inputs, "ij", optimize=tree).value.tolist() == [[1, 3], [2, 4]]
