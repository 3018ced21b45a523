"""A true norm whose error can be proved takes one run."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

import harrow
from bench.accuracy.proved_norms import FAMILIES, trial
from bench.workloads.lattice import Lattice
from bench.workloads.physical.night import physical_job
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe

from . import support

contract = partial(support.contract, threads=1, optimize=None)


@pytest.fixture
def eager(monkeypatch: pytest.MonkeyPatch) -> None:
    """Norms that are too small for it to pay are then proved too."""
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")


def assert_proved(problem: Problem, result: harrow.Result) -> None:
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate < 1e-10


@pytest.mark.parametrize("name", ["ground-d2-ising", "quench-d2"])
def test_a_large_state_or_density_matrix_is_bounded_after_one_run(name: str) -> None:
    problem = physical_job(name, small=True)
    result = contract(problem, threads=3)
    assert_proved(problem, result)
    assert result.mantissa.dtype == np.result_type(*problem.arrays)


def test_a_norm_that_is_done_sooner_than_its_proof_is_measured() -> None:
    assert contract(physical_job("ground-d2-honeycomb", small=True)).assurance == "measured"


@pytest.mark.usefixtures("eager")
def test_no_proof_replaces_the_second_run_of_a_job_that_asks_for_it() -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    assert_proved(problem, contract(problem))
    assert contract(problem, verify=True).assurance == "measured"


@pytest.mark.usefixtures("eager")
@pytest.mark.parametrize("family", FAMILIES)
def test_no_bound_is_below_the_exact_error(family: str) -> None:
    outcomes = [trial(family, seed) for seed in range(12)]
    assert all(outcome.error <= outcome.estimate for outcome in outcomes if outcome.is_proved)
    assert any(outcome.is_proved for outcome in outcomes)


def test_a_norm_whose_proof_fails_gets_the_result_that_it_would_have_had(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A random state needs far larger chains than so small a job can afford."""
    problem = Recipe("random", Lattice("square", 9, 30), plain=True).make(seed=0)
    untried = contract(problem)
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")
    tried = contract(problem)
    support.assert_right(problem, tried)
    assert tried.assurance == "measured"
    assert (tried.mantissa, tried.error_estimate) == (untried.mantissa, untried.error_estimate)


@pytest.mark.usefixtures("eager")
def test_a_proved_job_whose_run_underflows_keeps_that_run_and_is_measured() -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    shrunk = [np.where(abs(a) < 1e-13 * abs(a).max(), 1e-60, 1) * a for a in problem.arrays]
    problem = replace(problem, arrays=shrunk)
    assert harrow.plan(problem.arrays, problem.inputs, problem.output).form == "proved"
    result = contract(problem)
    support.assert_right(problem, result)
    assert (result.assurance, result.stats.runs) == ("measured", 2)


@pytest.mark.usefixtures("eager")
def test_a_cluster_proves_a_norm_and_a_gang_runs_it_once() -> None:
    problem = physical_job("ipeps-d2", small=True)
    with harrow.LocalCluster(5, "256MiB") as cluster, cluster.client() as client:
        result = support.solve(client, problem, optimize=None, gang_size=3, objective="flops")
    assert_proved(problem, result)
