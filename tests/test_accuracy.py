"""Jobs that lose digits say so, though they are too large to be run twice as a matter of course."""

import numpy as np
import pytest

import harrow
from bench.workloads import lossy, sectors
from bench.workloads.disguise import shuffle
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import SINGLE_JOBS, Recipe

from .networks import random_network
from .support import CORES, PATIENCE_SECONDS, assert_right, contract, for_each_seed, solve, submit

CHEAP_FLOPS = 2e10  # docs/accuracy.md
FIELDS = ["real", "complex"]
SPREAD_LOSSES = [
    lossy.second_eigenvector,
    lossy.second_at_both_ends,
    lossy.coupled_sector,
    lossy.alternating_signs,
    lossy.picked_later,
]
HIDDEN_SECTORS = [
    "odd parity",
    "odd parity, broken by 1e-8",
    "odd parity, skewed by 0.3",
    "Z3",
    "SU(2)",
    "damped circuit",
    "postselected circuit",
]


def field_of(name: str) -> lossy.Field:
    return lossy.Field(name, np.random.default_rng(0))


def beyond_cheap(problem: Problem) -> Problem:
    size = 1024
    while True:
        wide = lossy.widen(problem, size)
        if planned_flops(wide) > CHEAP_FLOPS:
            return wide
        size *= 2


def planned_flops(problem: Problem) -> float:
    structure = problem.inputs, problem.output, problem.size_dict
    return harrow.plan(*structure, optimize=problem.ssa_path).flops


def nearly_orthogonal(field: lossy.Field, size: int) -> Problem:
    """A sum of `size` terms that cancel to eleven digits."""
    a, b = field.gaussian(2, size)
    b -= a.conj() * (a @ b) / (a @ a.conj()) * (1 - 1e-11)
    value = np.asarray(a.astype(np.clongdouble) @ b, complex)
    return Problem([a, b], [("i",), ("i",)], (), Scaled(value), Cost(0, 0))


def assert_wrong_and_says_so(problem: Problem, job: harrow.Job) -> None:
    with pytest.raises(harrow.Inexact) as alarm:
        job.result(PATIENCE_SECONDS)
    result = alarm.value.result
    assert problem.reference.error_of(result.mantissa, result.exp2) > 1e-10
    status = job.status()
    assert (status.slices_done, status.steps_done) == (status.slices_total, status.steps_total)


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.parametrize("family", SPREAD_LOSSES)
def test_loss_spread_over_a_large_job_on_a_gang_raises_inexact(client, family, field):
    problem = beyond_cheap(family(field_of(field), 10))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("kind", ["square", "cylinder"])
def test_a_lossy_chain_woven_into_a_shuffled_peps_raises_inexact(client, kind):
    field = field_of("complex")
    problem = lossy.woven_into_peps(field, 10, Lattice(kind, 8, 60), column=3)
    problem = shuffle(problem, field.rng)
    assert planned_flops(problem) > CHEAP_FLOPS
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


def test_a_real_sector_that_no_single_bond_shows_raises_inexact(client):
    problem = beyond_cheap(sectors.odd_parity(field_of("real"), 10))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("family", HIDDEN_SECTORS)
def test_a_wide_complex_network_in_a_hidden_global_sector_raises_inexact(client, family):
    problem = beyond_cheap(sectors.FAMILIES[family](field_of("complex"), 12))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


def test_a_sector_that_exact_zeros_enforce_is_right_and_runs_once():
    field = field_of("complex")
    field.unitary = lambda size: np.diag(np.exp(1j * field.rng.random(size)))
    problem = beyond_cheap(sectors.odd_parity(field, 12))
    result = contract(problem)
    assert_right(problem, result)
    assert result.stats.flops < 1.5 * planned_flops(problem)


@pytest.mark.parametrize("field", FIELDS)
def test_cancellation_in_one_step_of_a_large_job_raises_inexact(client, field):
    problem = beyond_cheap(lossy.second_eigenvector(field_of(field), 10, rows=1, calm_rows=40))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("field", FIELDS)
def test_cancellation_between_65536_slices_raises_inexact(client, field):
    problem = nearly_orthogonal(field_of(field), 65536)
    job = submit(client, problem, sliced_indices=["i"])
    assert job.status().slices_total == 65536
    assert_wrong_and_says_so(problem, job)


@pytest.mark.parametrize("field", FIELDS)
def test_loss_spread_over_a_job_of_65536_slices_raises_inexact(client, field):
    problem = lossy.widen(lossy.second_eigenvector(field_of(field), 10), 1024)
    problem = lossy.with_slices(problem, 65536)
    job = submit(client, problem, sliced_indices=["sliced"])
    assert job.status().slices_total == 65536
    assert_wrong_and_says_so(problem, job)


@pytest.mark.parametrize(("field", "runs"), [("real", 1), ("complex", 2)])
def test_a_large_job_that_loses_little_in_a_hidden_sector_is_right(client, field, runs):
    problem = beyond_cheap(lossy.second_eigenvector(field_of(field), 1))
    result = solve(client, problem, gang_size=5)
    assert round(result.stats.flops / planned_flops(problem)) == runs


@pytest.mark.parametrize("field", FIELDS)
def test_a_large_job_that_loses_little_is_right_and_runs_once(client, field):
    problem = beyond_cheap(sectors.odd_parity(field_of(field), 12, breaking=0.05))
    result = solve(client, problem, gang_size=5)
    assert result.stats.flops < 1.5 * planned_flops(problem)


def test_a_suspicion_that_the_second_run_does_not_bear_out_raises_nothing():
    problem = beyond_cheap(lossy.second_eigenvector(field_of("complex"), 3.7))
    result = contract(problem)
    assert_right(problem, result)
    assert result.stats.flops > 1.5 * planned_flops(problem)


@pytest.mark.parametrize("shape", [Lattice("square", 9, 40), SINGLE_JOBS["deep"][1]], ids=str)
def test_standard_networks_run_once(shape):
    problem = Recipe("once", shape).make(seed=0)
    result = contract(problem)
    assert_right(problem, result)
    assert CHEAP_FLOPS < result.stats.flops < 1.8 * problem.cost.flops


def test_a_complex_sector_that_no_single_bond_shows_raises_inexact_if_it_is_narrow(client):
    problem = sectors.odd_parity(field_of("complex"), 10)
    problem = lossy.with_slices(lossy.widen(problem, 2), 65536)
    assert_wrong_and_says_so(problem, submit(client, problem, sliced_indices=["sliced"]))


def test_the_checks_take_any_network():
    def check(seed):
        problem = lossy.with_slices(random_network(seed), 128)
        assert_right(problem, contract(problem, sliced_indices=["sliced"], planning_seconds=0.01))

    for_each_seed(check, range(200), CORES)


def test_small_integers_come_out_exactly_with_their_zeros():
    a, b = np.random.default_rng(0).integers(-2, 3, (2, 60, 60))
    assert np.array_equal(harrow.contract([a, b], ["ab", "bc"], "ac").value, a @ b)
