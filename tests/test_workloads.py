"""Each construction's reference against a plain numpy sweep, at widths that numpy can afford."""

import numpy as np
import pytest

from bench.workloads import circuit
from bench.workloads.chain import Chain, matrix_chain
from bench.workloads.circuit import Grid, circuit_amplitude, plain_circuit_amplitude
from bench.workloads.disguise import pad, shuffle
from bench.workloads.lattice import Lattice
from bench.workloads.peps import peps_norm, plain_peps_norm
from bench.workloads.problem import Problem
from bench.workloads.standard import made_plain, night, standard_workload

from .networks import contract_with_numpy

LATTICES = [
    Lattice("square", 4, 9),
    Lattice("square", 3, 6, (3,)),
    Lattice("square", 2, 7, (6,)),
    Lattice("square", 3, 6, (2, 3, 5)),
    Lattice("cylinder", 4, 6),
    Lattice("triangular", 3, 6),
    Lattice("honeycomb", 5, 6, (3,)),
]


def site_by_site(problem: Problem) -> Problem:
    sites = len(problem.arrays) // 2
    order = [site + layer for site in range(sites) for layer in (0, sites)]
    problem.arrays = [problem.arrays[tensor] for tensor in order]
    problem.inputs = [problem.inputs[tensor] for tensor in order]
    return problem


@pytest.mark.parametrize("open_sites", [0, 2])
@pytest.mark.parametrize("lattice", LATTICES, ids=str)
def test_peps_norm_matches_a_plain_sweep(lattice, open_sites):
    problem = site_by_site(peps_norm(lattice, np.random.default_rng(1), open_sites))
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13
    assert min(np.abs(array).min() for array in problem.arrays) > 1e-6


@pytest.mark.parametrize("real", [False, True])
@pytest.mark.parametrize("open_sites", [0, 2])
@pytest.mark.parametrize("lattice", LATTICES, ids=str)
def test_plain_peps_norm_has_exact_bras_and_matches_a_plain_sweep(lattice, open_sites, real):
    rng = np.random.default_rng(1)
    problem = site_by_site(plain_peps_norm(lattice, rng, open_sites, real=real))
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13
    for ket, bra in zip(problem.arrays[::2], problem.arrays[1::2], strict=True):
        assert np.array_equal(ket.conj(), bra)
        assert np.isrealobj(ket) == real


def test_a_padded_plain_norm_keeps_its_value():
    problem = plain_peps_norm(Lattice("square", 2, 2), np.random.default_rng(1), 1, tensors=18)
    assert len(problem.arrays) == 18
    assert problem.reference.error_of(contract_with_numpy(site_by_site(problem)), 0) < 1e-13


@pytest.mark.parametrize("seed", range(12))
def test_plain_circuit_amplitude_keeps_its_gates_and_matches_a_state_vector(seed, monkeypatch):
    monkeypatch.setattr(circuit, "MOST_TURNED_QUBITS", 1 + seed)
    grid, rng = Grid(1 + seed % 3, 4, cycles=1 + 2 * seed), np.random.default_rng(seed)
    tensors = len(circuit_amplitude(grid, rng, seed % 4).arrays) + 3
    problem = plain_circuit_amplitude(grid, rng, seed % 4, tensors)
    assert len(problem.arrays) == tensors
    assert all(np.array_equal(a, circuit.ISWAP) for a in problem.arrays if a.ndim == 4)
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize("seed", range(30))
def test_circuit_amplitude_matches_a_state_vector(seed):
    grid = Grid(1 + seed % 3, 4, cycles=1 + seed)
    problem = circuit_amplitude(grid, np.random.default_rng(seed), open_qubits=seed % 4)
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize("multiplies", [1, 2, 12])
def test_padded_and_shuffled_chain_matches_its_path(multiplies):
    rng = np.random.default_rng(2)
    problem = shuffle(pad(matrix_chain(Chain((2, 3, 4), multiplies), rng), 100, rng), rng)
    assert len(problem.arrays) == 100
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize(
    "kind", ["lattice", "plain lattice", "real lattice", "circuit", "plain circuit", "chain"]
)
def test_dropping_any_one_block_changes_the_answer(kind):
    rng = np.random.default_rng(3)
    if kind == "lattice":
        problem, at_step = site_by_site(peps_norm(Lattice("square", 4, 5), rng)), 18
    elif kind.endswith("lattice"):
        problem = plain_peps_norm(Lattice("square", 4, 5), rng, real=kind == "real lattice")
        problem, at_step = site_by_site(problem), 18
    elif kind == "plain circuit":
        problem, at_step = plain_circuit_amplitude(Grid(3, 3, 24), rng), 150
    elif kind == "circuit":
        problem, at_step = circuit_amplitude(Grid(3, 3, 8), rng), 50
    else:
        problem, at_step = matrix_chain(Chain((4, 4, 4), 3), rng), 7

    for block in range(64):

        def drop(step, product, block=block):
            if step == at_step:
                product = product.copy()
                product.reshape(64, -1)[block] = 0
            return product

        assert problem.reference.error_of(contract_with_numpy(problem, drop), 0) > 1e-7


@pytest.mark.parametrize(
    ("name", "tensors", "width", "teraflops"),
    [("strip", 4008, 26, 14), ("deep", 4005, 25, 1), ("fat", 41, 25.1, 21)],
)
def test_standard_workloads_are_as_specified(name, tensors, width, teraflops):
    [recipe] = standard_workload(name, seed=0, small=False).recipes
    problem = recipe.make(seed=0)
    assert len(problem.arrays) == tensors
    assert round(np.log2(problem.cost.largest), 1) == width
    assert round(problem.cost.flops / 1e12) == teraflops


def test_the_night_is_as_specified():
    recipes = night(seed=0, small=False).recipes
    costs = {recipe.name: recipe.cost() for recipe in recipes}
    mix = {"lattice": (16, 55), "deep": (12, 20), "compact": (8, 15), "fat": (4, 10)}
    for family, (jobs, teraflops) in mix.items():
        flops = [cost.flops for name, cost in costs.items() if name.startswith(family)]
        assert len(flops) == jobs
        assert sum(flops) == pytest.approx(teraflops * 1e12, rel=0.05)

    long = [cost for name, cost in costs.items() if name.startswith(("lattice", "deep"))]
    caps = [16 * cost.largest / 2**26 for cost in long]
    assert sum(count >= 8 for count in caps) >= 20
    assert max(caps) == 64
    assert max(recipe.arrival_seconds for recipe in recipes) <= 30


def test_in_the_plain_night_every_second_lattice_is_real():
    recipes = made_plain(night(seed=0, small=True)).recipes
    assert [r.name for r in recipes if r.real] == [f"lattice-{n:02}" for n in range(1, 16, 2)]
