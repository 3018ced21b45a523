"""With HARROW_PROVE_NORMS=1, a true norm whose error can be proved takes one run."""

from functools import partial

import numpy as np
import pytest

import harrow
from bench.workloads.lattice import Lattice
from bench.workloads.physical.night import physical_job
from bench.workloads.standard import Recipe

from . import support

contract = partial(support.contract, threads=1, optimize=None)


@pytest.fixture(autouse=True)
def proofs_are_on(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HARROW_PROVE_NORMS", "1")


@pytest.mark.parametrize("phase", [1, 0.6 + 0.8j])
def test_a_ground_state_is_bounded_after_one_run(phase: complex) -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    entries = [sorted(array.flat) for array in problem.arrays]
    ket = int(np.argmax([array.ndim for array in problem.arrays]))
    bra = entries.index(entries[ket], ket + 1)
    problem.arrays[ket] = problem.arrays[ket] * phase
    problem.arrays[bra] = problem.arrays[bra] * phase.conjugate()
    result = contract(problem)
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert result.mantissa.dtype == type(1.0 * phase)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate < 1e-10


def test_a_proof_is_not_tried_unasked_or_for_a_job_that_must_be_verified(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    assert contract(problem, verify=True).assurance == "measured"
    monkeypatch.delenv("HARROW_PROVE_NORMS")
    assert contract(problem).assurance == "measured"


def test_a_norm_whose_proof_fails_gets_the_result_that_it_would_have_had(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A random state needs far larger chains than so small a job can afford."""
    problem = Recipe("random", Lattice("square", 9, 30), plain=True).make(seed=0)
    tried = contract(problem)
    monkeypatch.delenv("HARROW_PROVE_NORMS")
    untried = contract(problem)
    support.assert_right(problem, tried)
    assert tried.assurance == "measured"
    assert (tried.mantissa, tried.error_estimate) == (untried.mantissa, untried.error_estimate)


def test_a_proved_job_whose_run_underflows_keeps_that_run_and_is_measured() -> None:
    problem = physical_job("ground-d2-honeycomb", small=True)
    for number, array in enumerate(problem.arrays):
        problem.arrays[number] = np.where(abs(array) < 1e-13 * abs(array).max(), 1e-90, 1) * array
    result = contract(problem)
    support.assert_right(problem, result)
    assert (result.assurance, result.stats.runs) == ("measured", 2)


def test_a_cluster_proves_a_norm_and_a_gang_runs_it_once() -> None:
    problem = physical_job("ipeps-d2", small=True)
    with harrow.LocalCluster(5, "256MiB") as cluster, cluster.client() as client:
        result = support.solve(client, problem, optimize=None, gang_size=3, objective="flops")
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate
