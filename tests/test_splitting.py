"""Tensors of low rank are split where that spares most of the work, and cost no accuracy unseen."""

import time
from collections.abc import Callable
from functools import cache

import numpy as np
import pytest

import harrow
from bench.workloads import low_rank
from bench.workloads.circuit import Grid
from bench.workloads.lossy import Field, Wires
from bench.workloads.low_rank import CZ, between, dressed, equal_gates, with_ballast
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import Recipe
from harrow.network import as_network

from .support import CORES, PATIENCE_SECONDS, assert_right, contract, for_each_seed, solve, submit

pytestmark = pytest.mark.queued

WIDE = Recipe("wide", Grid(7, 7, 10)).make(seed=0)
# In the basis of X it is diagonal on no pair of axes, and so is split rather than joined.
HADAMARDS = np.kron([[1, 1], [1, -1]], [[1, 1], [1, -1]]) / 2
TURNED_CZ = HADAMARDS @ CZ @ HADAMARDS


@cache
def cz_circuit() -> Problem:
    """Wide and real, with gates that split exactly. Its reference and cost are of whole tensors."""
    field, grid = Field("real", np.random.default_rng(0)), Grid(7, 7, 10)
    wires = [f"start {qubit}" for qubit in range(grid.qubits)]
    arrays, inputs = list(field.gaussian(grid.qubits, 2)), [(wire,) for wire in wires]
    for first, second in (pair for cycle in range(grid.cycles) for pair in grid.pairs(cycle)):
        a, b, c, d = (f"wire {len(arrays)} {end}" for end in "abcd")
        arrays += [TURNED_CZ.reshape(2, 2, 2, 2), field.unitary(2), field.unitary(2)]
        inputs += [(wires[first], wires[second], a, b), (a, c), (b, d)]
        wires[first], wires[second] = c, d
    arrays += list(field.gaussian(grid.qubits, 2))
    inputs += [(wire,) for wire in wires]
    whole = harrow.contract(arrays, inputs, (), whole_tensors=True, verify=False)
    reference = Scaled(whole.mantissa, whole.exp2)
    return Problem(arrays, inputs, (), reference, Cost(whole.stats.flops, 0))


def was_split(result: harrow.Result) -> bool:
    runs = 1 if result.assurance == "unchecked" else 2
    return result.stats.flops < 0.5 * runs * WIDE.cost.flops


def beside_wide(narrow: Problem) -> Problem:
    """The wide circuit makes splitting pay, and the narrow one has a reference in long double."""
    wide = cz_circuit()
    product = narrow.reference.times(wide.reference.mantissa)
    reference = Scaled(product.mantissa, product.exp2 + wide.reference.exp2)
    return Problem(
        wide.arrays + narrow.arrays, wide.inputs + narrow.inputs, (), reference, wide.cost
    )


def error_and_result(problem: Problem) -> tuple[float, harrow.Result]:
    result = contract(problem, tolerance=1e300, threads=1)
    return problem.reference.error_of(result.mantissa, result.exp2), result


def badly_scaled(field: Field) -> Problem:
    wires = Wires(
        list(field.gaussian(4, 2)), lambda size: np.diag(10 ** field.rng.uniform(-12, 12, size))
    )
    for _ in range(20):
        wires.row(lambda: dressed(field, CZ))
    return wires.close(list(field.gaussian(4, 2)))


def test_a_circuit_is_split_on_a_cluster_unless_the_user_says_otherwise(client):
    assert was_split(solve(client, WIDE, verify=False))
    assert not was_split(solve(client, WIDE, verify=False, whole_tensors=True))


@pytest.mark.parametrize(
    "option", [{"whole_tensors": True}, {"min_slices": 2}, {"max_width": 26}], ids=str
)
def test_a_network_stays_whole_on_request_or_if_the_user_shapes_the_plan(option):
    assert not was_split(contract(WIDE, verify=False, **option))


def test_a_checked_job_is_split_with_rounding_and_measured_in_pairs_of_runs(client):
    result = solve(client, WIDE)
    assert was_split(result)
    assert result.assurance == "measured" and result.stats.runs in (3, 5, 7, 9)


def test_a_job_that_asks_for_more_care_is_split_only_where_that_is_exact():
    assert not was_split(contract(WIDE, verify=True))


def test_a_tight_tolerance_that_whole_tensors_meet_raises_no_alarm():
    assert_right(WIDE, contract(WIDE, tolerance=1e-13))


def test_a_real_circuit_of_cz_gates_is_split_and_stays_real():
    problem = cz_circuit()
    result = contract(problem, verify=True)
    assert_right(problem, result)
    assert result.stats.flops < 0.25 * problem.cost.flops
    assert not result.mantissa.imag.any()


def test_a_deep_circuit_gains_nothing_and_stays_whole():
    problem = Recipe("deep", Grid(2, 11, 100)).make(seed=0)
    result = contract(problem, verify=False)
    assert_right(problem, result)
    assert result.stats.flops < 1.5 * problem.cost.flops


def test_the_estimate_covers_4000_equal_gates_that_would_not_split_exactly():
    def check(seed):
        field = Field("complex", np.random.default_rng(seed))
        problem = with_ballast(equal_gates(field, 4000))
        result = contract(problem, threads=1)
        assert result.stats.flops < 1e9
        assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate

    for_each_seed(check, range(3), CORES)


def test_entries_of_very_different_sizes_all_keep_their_digits():
    problem = with_ballast(badly_scaled(Field("complex", np.random.default_rng(0))))
    error, result = error_and_result(problem)
    assert error < min(result.error_estimate, 1e-12)
    assert result.stats.runs in (3, 4) and result.stats.flops < 1e9  # The fourth is loud.


def test_a_tiny_entry_that_decides_the_answer_is_not_dropped():
    last = np.array([0, 0, 0, 1.0])
    problem = beside_wide(between(np.diag([1, 1, 0, 1e-20]), last, last))
    result = contract(problem)
    assert_right(problem, result)
    assert was_split(result)


@pytest.mark.parametrize("family", low_rank.FAMILIES)
def test_the_estimate_covers_what_a_split_has_dropped(family):
    def check(digits):
        field = Field(["real", "complex"][digits % 2], np.random.default_rng(digits))
        problem = with_ballast(low_rank.FAMILIES[family](field, digits))
        error, result = error_and_result(problem)
        assert result.stats.runs in (3, 4) and result.stats.flops < 1e9  # The fourth is loud.
        assert error < result.error_estimate

    for_each_seed(check, range(4, 12), CORES)


@pytest.fixture(params=["embedded", "cluster"])
def run(request):
    if request.param == "embedded":
        return contract
    client = request.getfixturevalue("client")
    return lambda problem: submit(client, problem).result(PATIENCE_SECONDS)


def needing_whole_tensors(family: Callable) -> Problem:
    return with_ballast(family(Field("real", np.random.default_rng(0)), 11))


def test_a_doubt_that_only_splitting_has_raised_is_settled_with_whole_tensors(run):
    problem = needing_whole_tensors(low_rank.doubtful_only_if_split)
    result = run(problem)
    assert_right(problem, result)
    assert result.stats.runs >= 3 + 2 and result.precision == "double"


@pytest.mark.usefixtures("in_doubles")
def test_digits_that_whole_tensors_lose_too_raise_an_alarm(run):
    with pytest.raises(harrow.Inexact) as alarm:
        run(needing_whole_tensors(low_rank.cancelling_and_picked_out_later))
    stats = alarm.value.result.stats
    assert stats.runs >= 3 + 2
    assert stats.flops > 2e10, "only runs with whole tensors take so many"


def test_progress_goes_on_through_a_fallback_and_ends_at_its_totals(client):
    job = submit(client, needing_whole_tensors(low_rank.doubtful_only_if_split))
    seen = [job.status()]
    while not seen[-1].ended:
        time.sleep(0.02)
        seen.append(job.status())
    for figure in ("slices_done", "slices_total", "steps_done", "steps_total", "fraction_done"):
        figures = [getattr(status, figure) for status in seen]
        assert figures == sorted(figures)
    last = seen[-1]
    assert (last.slices_done, last.steps_done) == (last.slices_total, last.steps_total)
    assert job.result().stats.recoveries == 0


def test_a_plan_from_values_is_that_of_the_split_circuit():
    problem = cz_circuit()
    plan = harrow.plan(as_network(problem.arrays, problem.inputs, problem.output))
    assert plan.form == "split"
    assert len(plan.ssa_path) == len(problem.inputs) - 1
