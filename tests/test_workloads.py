"""Each construction's reference against a plain numpy sweep, at widths that numpy can afford."""

import numpy as np
import pytest

from bench.workloads.chain import Chain, matrix_chain
from bench.workloads.circuit import Grid, circuit_amplitude
from bench.workloads.disguise import pad, shuffle
from bench.workloads.lattice import Lattice
from bench.workloads.peps import peps_norm
from bench.workloads.problem import Problem

LATTICES = [
    Lattice("square", 4, 9),
    Lattice("square", 3, 6, (3,)),
    Lattice("square", 2, 7, (6,)),
    Lattice("square", 3, 6, (2, 3, 5)),
    Lattice("cylinder", 4, 6),
    Lattice("triangular", 3, 6),
    Lattice("honeycomb", 5, 6, (3,)),
]


def contract(problem: Problem, path=None, damage=None) -> np.ndarray:
    """Along `path`, or tensor after tensor. `damage` may change the result of each step."""
    count = len(problem.arrays)
    path = path or [(0, 1), *((count + tensor - 2, tensor) for tensor in range(2, count))]
    live = dict(enumerate(zip(problem.arrays, problem.inputs, strict=True)))
    for step, pair in enumerate(path):
        operands = [live.pop(tensor) for tensor in pair]
        needed = {label for _, labels in live.values() for label in labels} | set(problem.output)
        seen = list(dict.fromkeys(label for _, labels in operands for label in labels))
        kept = [label for label in seen if label in needed] if live else problem.output
        arguments = [part for a, labels in operands for part in (a, list(map(seen.index, labels)))]
        product = np.einsum(*arguments, list(map(seen.index, kept)), optimize=True)
        live[count + step] = (damage(step, product) if damage else product, kept)
    [(result, _)] = live.values()
    return result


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
    assert problem.reference.error_of(contract(problem), 0) < 1e-13
    assert min(np.abs(array).min() for array in problem.arrays) > 1e-6


@pytest.mark.parametrize("seed", range(30))
def test_circuit_amplitude_matches_a_state_vector(seed):
    grid = Grid(1 + seed % 3, 4, cycles=1 + seed)
    problem = circuit_amplitude(grid, np.random.default_rng(seed), open_qubits=seed % 4)
    assert problem.reference.error_of(contract(problem), 0) < 1e-13


@pytest.mark.parametrize("multiplies", [1, 2, 12])
def test_padded_and_shuffled_chain_matches_its_path(multiplies):
    rng = np.random.default_rng(2)
    problem = shuffle(pad(matrix_chain(Chain((2, 3, 4), multiplies), rng), 100, rng), rng)
    assert len(problem.arrays) == 100
    assert problem.reference.error_of(contract(problem, problem.ssa_path), 0) < 1e-13


@pytest.mark.parametrize("kind", ["lattice", "circuit", "chain"])
def test_dropping_any_one_block_changes_the_answer(kind):
    rng = np.random.default_rng(3)
    if kind == "lattice":
        problem, at_step = site_by_site(peps_norm(Lattice("square", 4, 5), rng)), 18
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

        assert problem.reference.error_of(contract(problem, problem.ssa_path, drop), 0) > 1e-7
