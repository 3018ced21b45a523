"""A complex network with a ket and its conjugate runs in real numbers, where that pays."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

import harrow
from bench.accuracy import states
from bench.accuracy.plain_numpy import in_long_double, sweep_path
from bench.workloads.disguise import shuffle
from bench.workloads.lattice import Lattice
from bench.workloads.lossy import Field
from bench.workloads.problem import Problem, Scaled
from bench.workloads.standard import Recipe
from harrow.network import as_network

from . import support
from .support import assert_right, solve, strip

pytestmark = pytest.mark.queued

WIDE = Lattice("square", 8, 24)
# On many threads, jobs as small as these would be over before their real leaves were written.
contract = partial(support.contract, threads=1)


def plain(lattice: Lattice, **options) -> Problem:
    return Recipe("plain", lattice, plain=True, **options).make(seed=0)


def complex_field(seed: int = 0) -> Field:
    return Field("complex", np.random.default_rng(seed))


def as_given(problem: Problem) -> harrow.Result:
    return contract(problem, whole_tensors=True)


def assert_real_form_agrees(problem: Problem, result: harrow.Result) -> None:
    ordinary = as_given(problem)
    assert Scaled(ordinary.mantissa, ordinary.exp2).error_of(result.mantissa, result.exp2) < 1e-10
    assert result.mantissa.dtype == complex
    assert result.assurance == "measured"
    assert result.stats.flops < 0.7 * ordinary.stats.flops


@pytest.mark.parametrize(
    "lattice",
    [WIDE, Lattice("cylinder", 7, 12), Lattice("triangular", 5, 9), Lattice("honeycomb", 16, 30)],
    ids=str,
)
def test_a_norm_takes_fewer_flops_and_is_still_a_complex_number(lattice):
    problem = plain(lattice, tensors=600)
    result = contract(problem)
    assert_right(problem, result)
    assert_real_form_agrees(problem, result)


@pytest.mark.parametrize("options", [{}, {"gang_size": 3}, {"min_slices": 4}], ids=str)
def test_a_density_matrix_comes_back_in_the_users_basis(client, options):
    problem = plain(Lattice("square", 9, 24), opened=3)
    result = solve(client, problem, **options)
    ordinary = solve(client, problem, whole_tensors=True, **options)
    assert result.stats.flops < 0.7 * ordinary.stats.flops


def test_operators_need_not_be_hermitian():
    field = complex_field()
    operators = {(4, 2): states.RAISING, (5, 3): field.square(2), (7, 7): states.Z}
    problem = shuffle(states.sandwich(WIDE, states.random_state(field, WIDE), operators), field.rng)
    result = contract(problem)
    assert abs(result.mantissa.imag) > 1e-3 * abs(result.mantissa)
    assert_real_form_agrees(problem, result)


def test_a_gate_may_have_been_multiplied_into_the_ket():
    field = complex_field()
    state = states.random_state(field, WIDE)
    acted_on = state | {site: state[site] @ field.square(2) for site in [(5, 3), (5, 4)]}
    problem = shuffle(states.sandwich(WIDE, acted_on, bra=state), field.rng)
    assert_real_form_agrees(problem, contract(problem))


def test_quimbs_norm_is_recognised():
    peps = pytest.importorskip("quimb.tensor").PEPS.rand(8, 24, 2, dtype="complex128", seed=0)
    result, ordinary = (
        harrow.contract(peps.make_norm(), whole_tensors=w, threads=1) for w in (False, True)
    )
    assert (result / ordinary).value == pytest.approx(1, abs=1e-10)
    assert result.stats.flops < 0.7 * ordinary.stats.flops


@pytest.mark.parametrize(("width", "length", "bond"), [(11, 60, 2), (7, 60, 3), (5, 60, 4)])
def test_a_norm_fits_on_fewer_nodes_whatever_its_bonds(width, length, bond):
    """At nominal rates: a cluster takes the form that is faster at the rates that it measured."""
    problem = plain(Lattice("square", width, length, (bond,)))
    network = as_network(problem.arrays, problem.inputs, problem.output)
    real, ordinary = (
        harrow.plan(network, nodes=32, memory="64MiB", threads=1, whole_tensors=whole)
        for whole in (False, True)
    )
    assert real.min_nodes < 0.75 * ordinary.min_nodes


def test_a_norm_with_large_bonds_runs_in_the_memory_of_a_real_one():
    """Its largest intermediate would take 256 MiB in complex numbers."""
    problem = plain(Lattice("square", 5, 10, (4,)), opened=1, tensors=200)
    result = contract(problem, memory="200MiB", threads=2)
    assert_right(problem, result)
    assert result.stats.flops < 2 * problem.cost.flops


def test_a_bra_in_another_gauge_takes_the_ordinary_way():
    problem = strip(8, 12)
    assert contract(problem).stats.flops == as_given(problem).stats.flops


def test_the_users_own_path_is_followed():
    field = complex_field()
    problem = states.sandwich(WIDE, states.random_state(field, WIDE))
    problem = replace(problem, ssa_path=sweep_path(len(problem.arrays)))
    assert contract(problem).stats.flops == as_given(problem).stats.flops


@pytest.mark.parametrize("digits", [4, 6, 8, 12])
def test_cancellation_between_sites_is_measured_in_the_real_form(digits, tmp_path):
    field, lattice = complex_field(digits), Lattice("square", 7, 8)
    problem = states.nearly_orthogonal(lambda _: lattice, field, digits)
    exact = in_long_double(problem, sweep_path(len(problem.arrays)), tmp_path)
    result = contract(problem, tolerance=1e300)
    assert (
        result.stats.flops
        < 0.7 * contract(problem, tolerance=1e300, whole_tensors=True).stats.flops
    )
    assert exact.error_of(result.mantissa, result.exp2) < result.error_estimate


def test_cancellation_within_a_site_costs_no_digits():
    """The site is a product with (1, 1 + 2^-25), and the operator projects that on (1, -1)."""
    field, site = complex_field(), (5, 3)
    state = states.random_state(field, WIDE)
    bonds = np.round(16 * state[site][..., :1])
    projected = states.sandwich(
        WIDE, state | {site: bonds * [1, 1 + 2**-25]}, {site: np.array([[1, -1], [-1, 1]])}
    )
    by_hand = as_given(states.sandwich(WIDE, state | {site: bonds * [2**-25, 0]}))
    assert (contract(projected) / by_hand).value == pytest.approx(1, abs=1e-12)


def assert_same_environments(found: harrow.Result, expected: harrow.Result) -> None:
    assert found.stats.flops < 0.7 * expected.stats.flops
    for ours, theirs in zip(
        (found, *found.environments), (expected, *expected.environments), strict=True
    ):
        error = Scaled(theirs.mantissa, theirs.exp2).error_of(ours.mantissa, ours.exp2)
        assert error <= ours.error_estimate + theirs.error_estimate < 1e-10
        assert (ours.mantissa.dtype, ours.assurance) == (complex, "measured")


def test_environments_are_those_of_the_tensors_that_were_given():
    problem = plain(WIDE, tensors=440)
    problem.arrays[::3] = [array.copy(order="F") for array in problem.arrays[::3]]
    found = contract(problem, environments=True)
    assert_same_environments(found, contract(problem, environments=True, whole_tensors=True))
    assert found.stats.runs == 2


@pytest.mark.parametrize("options", [{"gang_size": 3}, {"min_slices": 2}], ids=str)
def test_a_cluster_gives_the_environments_of_operators_too(client, options):
    field, lattice = complex_field(), Lattice("square", 9, 16)
    operators = {site: np.array([[3, 1j], [-1j, 2]]) for site in lattice.sites[::7]}
    problem = shuffle(
        states.sandwich(lattice, states.random_state(field, lattice), operators), field.rng
    )
    found, expected = (
        support.contract(problem, client=client, environments=True, whole_tensors=whole, **options)
        for whole in (False, True)
    )
    assert_same_environments(found, expected)


def test_environments_beside_an_operator_that_is_not_hermitian_take_the_ordinary_way():
    field = complex_field()
    problem = states.sandwich(WIDE, states.random_state(field, WIDE), {(4, 2): states.RAISING})
    found, expected = (
        contract(problem, environments=True, whole_tensors=whole, verify=False)
        for whole in (False, True)
    )
    assert found.stats.flops == expected.stats.flops


def test_the_energy_of_a_complex_peps_takes_a_few_dozen_of_its_real_norms():
    quimb, networks = pytest.importorskip("quimb"), pytest.importorskip("quimb.tensor")
    state = networks.PEPS.rand(23, 8, 2, dtype="complex128", seed=1)
    terms, options = dict.fromkeys(state.gen_bond_coos(), quimb.ham_heis(2)), {"verify": False}
    norm = harrow.contract(state.make_norm(), threads=1, **options)
    assert (
        harrow.expectations(state, terms, threads=1, **options).stats.flops < 100 * norm.stats.flops
    )


def test_a_plan_from_values_is_that_of_the_real_form():
    problem = plain(WIDE)
    network = as_network(problem.arrays, problem.inputs, problem.output)
    plan, whole = harrow.plan(network), harrow.plan(network, whole_tensors=True)
    assert (plan.form, whole.form) == ("real", "given")
    assert "real numbers" in str(plan)
    assert plan.flops < 0.3 * whole.flops
    assert harrow.plan(network, optimize=plan).form == "real"
    assert harrow.plan(network, optimize=plan.ssa_path).flops == pytest.approx(whole.flops, rel=0.5)
