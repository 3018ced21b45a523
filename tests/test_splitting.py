"""Tensors of low rank are split where that spares most of the work, and cost no accuracy unseen."""

from functools import cache

import numpy as np
import pytest

import harrow
from bench.workloads.circuit import ISWAP, Grid
from bench.workloads.lossy import Field, Wires
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import Recipe
from harrow.network import as_network

from .support import CORES, assert_right, contract, for_each_seed, solve

WIDE = Recipe("wide", Grid(7, 7, 10)).make(seed=0)
# In the basis of X, where it is diagonal on no pair of axes.
HADAMARDS = np.kron([[1, 1], [1, -1]], [[1, 1], [1, -1]]) / 2
CZ = HADAMARDS @ np.diag([1.0, 1, 1, -1]) @ HADAMARDS


@cache
def cz_circuit() -> Problem:
    """Wide and real, with gates that split exactly. Its reference and cost are of whole tensors."""
    field, grid = Field("real", np.random.default_rng(0)), Grid(7, 7, 10)
    wires = [f"start {qubit}" for qubit in range(grid.qubits)]
    arrays, inputs = list(field.gaussian(grid.qubits, 2)), [(wire,) for wire in wires]
    for first, second in (pair for cycle in range(grid.cycles) for pair in grid.pairs(cycle)):
        a, b, c, d = (f"wire {len(arrays)} {end}" for end in "abcd")
        arrays += [CZ.reshape(2, 2, 2, 2), field.unitary(2), field.unitary(2)]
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


def dressed(field: Field, gate: np.ndarray) -> np.ndarray:
    before, after = (np.kron(field.unitary(2), field.unitary(2)) for _ in range(2))
    return before @ gate.reshape(4, 4) @ after


def equal_gates(field: Field, count: int) -> Problem:
    """What splitting rounds away is the same in each."""
    gate, wires = dressed(field, ISWAP), Wires(list(field.gaussian(3, 2)), np.eye)
    for _ in range(count // 2):
        wires.row(lambda: gate)
    return wires.close(list(field.gaussian(3, 2)))


def badly_scaled(field: Field) -> Problem:
    wires = Wires(
        list(field.gaussian(4, 2)), lambda size: np.diag(10 ** field.rng.uniform(-12, 12, size))
    )
    for _ in range(20):
        wires.row(lambda: dressed(field, CZ))
    return wires.close(list(field.gaussian(4, 2)))


def between(gate: np.ndarray, left: np.ndarray, right: np.ndarray) -> Problem:
    value = np.asarray(left.astype(np.clongdouble) @ gate @ right, complex)
    arrays = [gate.reshape(2, 2, 2, 2), left.reshape(2, 2), right.reshape(2, 2)]
    return Problem(arrays, [tuple("abcd"), tuple("ab"), tuple("cd")], (), Scaled(value), Cost(0, 0))


def cancelling_on_both_sides(field: Field, digits: float) -> Problem:
    """Each half loses only half of the digits, but the whole gate's rounding counts in full."""
    rows, columns = field.unitary(4), field.unitary(4)
    mix = np.array([10 ** (-digits / 2), 0, 1, 0])
    return between(rows[:, :2] @ columns[:2], mix @ rows.conj().T, columns.conj().T @ mix)


def cancelling_and_picked_out_later(field: Field, weight: float) -> Problem:
    """Both halves give nothing to the first of two terms, so no change to either shows in it."""
    rows, columns = field.unitary(4), field.unitary(4)
    gate, weights = rows[:, :2] @ columns[:2], np.diag([weight, 1])
    left, right = rows.conj().T[[2, 0]], columns.conj()[[2, 0]]
    value = np.asarray((left.astype(np.clongdouble) @ gate @ right.T * weights).sum(), complex)
    arrays = [gate.reshape(2, 2, 2, 2), left.reshape(2, 2, 2), right.reshape(2, 2, 2), weights]
    inputs = [tuple("abcd"), tuple("sab"), tuple("tcd"), tuple("st")]
    return Problem(arrays, inputs, (), Scaled(value), Cost(0, 0))


def test_a_circuit_is_split_on_a_cluster_unless_the_user_says_otherwise(client):
    assert was_split(solve(client, WIDE, verify=False))
    assert not was_split(solve(client, WIDE, verify=False, whole_tensors=True))


@pytest.mark.parametrize(
    "option", [{"whole_tensors": True}, {"min_slices": 2}, {"max_width": 26}], ids=str
)
def test_a_network_stays_whole_on_request_or_if_the_user_shapes_the_plan(option):
    assert not was_split(contract(WIDE, verify=False, **option))


def test_a_checked_job_is_split_only_where_that_is_exact():
    assert not was_split(contract(WIDE))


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
        error, result = error_and_result(beside_wide(equal_gates(field, 4000)))
        assert error < result.error_estimate < 1e-9

    for_each_seed(check, range(3), CORES)


def test_entries_of_very_different_sizes_all_keep_their_digits():
    problem = beside_wide(badly_scaled(Field("complex", np.random.default_rng(0))))
    error, result = error_and_result(problem)
    assert error < min(result.error_estimate, 1e-12)
    assert was_split(result)


def test_a_tiny_entry_that_decides_the_answer_is_not_dropped():
    last = np.array([0, 0, 0, 1.0])
    problem = beside_wide(between(np.diag([1, 1, 0, 1e-20]), last, last))
    result = contract(problem)
    assert_right(problem, result)
    assert was_split(result)


def test_cancellation_that_each_half_shows_only_in_part_is_not_missed():
    def check(digits):
        field = Field("complex", np.random.default_rng(digits))
        error, result = error_and_result(beside_wide(cancelling_on_both_sides(field, digits)))
        assert error < result.error_estimate

    for_each_seed(check, range(4, 14, 2), CORES)


def test_cancellation_that_neither_half_shows_is_not_missed():
    def check(digits):
        field = Field("complex", np.random.default_rng(digits))
        problem = beside_wide(cancelling_and_picked_out_later(field, 10.0**digits))
        error, result = error_and_result(problem)
        assert error < result.error_estimate

    for_each_seed(check, [8, 12], CORES)


def test_a_plan_from_values_is_that_of_the_split_circuit():
    problem = cz_circuit()
    plan = harrow.plan(as_network(problem.arrays, problem.inputs, problem.output))
    assert plan.form == "split"
    assert len(plan.ssa_path) == len(problem.inputs) - 1
