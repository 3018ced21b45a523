"""The symmetric workloads: their references against plain numpy, and their frozen shapes."""

import itertools
from collections import Counter

import numpy as np
import pytest

import harrow
from bench.record_values import amplitude, density_matrix
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.standard import night, only
from bench.workloads.symmetric.circuits import HalfFilled, half_filled_amplitude
from bench.workloads.symmetric.instance import recorded_value
from bench.workloads.symmetric.night import symmetric_night
from bench.workloads.symmetric.states import SymmetricState, symmetric_norm

from .networks import contract_with_numpy
from .test_workloads import site_by_site


def norm_in_sweep_order(state, open_sites=0, real=False):
    value = density_matrix(state, open_sites)
    problem = symmetric_norm(state, value, np.random.default_rng(1), open_sites, real=real)
    return problem if state.group == "fermionic" else site_by_site(problem)


@pytest.mark.parametrize("real", [False, True])
@pytest.mark.parametrize(
    ("group", "lattice", "open_sites"),
    [
        ("z2", Lattice("cylinder", 3, 6), 0),
        ("z2", Lattice("triangular", 3, 5), 2),
        ("fermionic", Lattice("square", 4, 5), 0),
        ("u1", Lattice("square", 3, 5, (4,)), 0),
        ("u1", Lattice("square", 3, 5, (2, 3, 5)), 2),
        ("u1xu1", Lattice("square", 3, 4, (4,)), 2),
        ("u1xu1", Lattice("honeycomb", 4, 6, (3,)), 0),
    ],
    ids=str,
)
def test_a_norms_reference_matches_a_dense_sweep(group, lattice, open_sites, real):
    problem = norm_in_sweep_order(SymmetricState(group, lattice), open_sites, real)
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13
    assert all(2 * np.count_nonzero(array) <= array.size for array in problem.arrays)


def test_the_fermionic_reference_is_the_norm_of_a_state_of_fermions():
    """Each term of an amplitude gets the sign of sorting its odd legs into bonds, then sites."""
    state = SymmetricState("fermionic", Lattice("square", 3, 3))
    lattice, amplitudes = state.lattice, Counter()
    kets = {site: state.ket(site) for site in lattice.sites}
    rank = {leg: place for place, leg in enumerate([*lattice.sizes, *lattice.sites])}
    for bits in itertools.product((0, 1), repeat=len(lattice.sizes)):
        odd, term, line = dict(zip(lattice.sizes, bits, strict=True)), 1, []
        for site, bonds in lattice.bonds_at.items():
            odd[site] = sum(odd[bond] for bond in bonds) % 2
            term *= kets[site][tuple(odd[leg] for leg in (*bonds, site))]
            earlier = sum(bond[1] == site for bond in bonds)
            around = [*bonds[:earlier], site, *reversed(bonds[earlier:])]
            line += [rank[leg] for leg in around if odd[leg]]
        swaps = sum(a > b for a, b in itertools.combinations(line, 2))
        amplitudes[tuple(odd[site] for site in lattice.sites)] += (-1) ** swaps * term
    norm = sum(value**2 for value in amplitudes.values())
    assert density_matrix(state, 0).error_of(norm, 0) < 1e-13


def test_a_half_filled_amplitude_matches_a_dense_sweep():
    circuit = HalfFilled(Grid(3, 3, 12))
    problem = half_filled_amplitude(circuit, amplitude(circuit), np.random.default_rng(1))
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize(
    ("group", "bond", "at_step"),
    [("z2", 2, 18), ("fermionic", 2, 8), ("u1", 4, 18), ("u1xu1", 4, 18)],
)
def test_dropping_any_block_that_holds_something_changes_a_norm(group, bond, at_step):
    problem = norm_in_sweep_order(SymmetricState(group, Lattice("square", 8 // bond, 10, (bond,))))
    errors = []
    for block in range(64):
        held = []

        def drop(step, product, block=block, held=held):
            if step == at_step:
                product = product.copy()
                held.append(product.reshape(64, -1)[block].any())
                product.reshape(64, -1)[block] = 0
            return product

        errors += [problem.reference.error_of(contract_with_numpy(problem, drop), 0)] * sum(held)
    assert len(errors) >= 16
    assert min(errors) > 1e-8


def test_the_symmetric_night_is_as_specified():
    recipes, flops = symmetric_night(seed=0, small=False).recipes, Counter()
    for recipe, dense in zip(recipes, night(seed=0, small=False).recipes, strict=True):
        if isinstance(recipe.shape, SymmetricState):
            cost, wanted = recipe.cost(), dense.cost()
            assert cost.flops == pytest.approx(wanted.flops, rel=0.1)
            assert cost.largest == pytest.approx(wanted.largest, rel=0.3)
            assert recorded_value(recipe.shape.name(recipe.opened)).mantissa.any()
            flops[recipe.shape.group.replace("fermionic", "z2")] += cost.flops
    shares = {group: count / flops.total() for group, count in flops.items()}
    assert shares == pytest.approx({"z2": 0.25, "u1": 0.5, "u1xu1": 0.25}, abs=0.02)
    assert sum(isinstance(recipe.shape, HalfFilled) for recipe in recipes) == 6


def test_a_norm_takes_smaller_tiles_before_it_is_sliced() -> None:
    [recipe] = only(symmetric_night(0, small=True), ["lattice-00"]).recipes
    problem = recipe.make(0)
    plan = harrow.plan(problem.arrays, problem.inputs, problem.output, nodes=16, memory="64MiB")
    assert plan.symmetry == "U(1)"
    assert plan.slices == 1
