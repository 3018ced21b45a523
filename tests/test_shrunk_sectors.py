"""A check's own noise can shrink away a sector that the answer has lost. The loud run shows it."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
import pytest

import harrow
from bench.accuracy.biases import lost_sector, without_diagonals
from bench.accuracy.plain_numpy import sweep_path, unsolved
from bench.workloads.lossy import Field, widen
from bench.workloads.problem import Problem

pytestmark = pytest.mark.usefixtures("module_in_doubles")

FIELDS = pytest.mark.parametrize("field", ["real", "complex"])
SEEDS = range(4)
GENTLE_STEPS = 24


def network(field: str, seed: int, bits: float = 51, rounds: int = 300, steps: int = 1) -> Problem:
    problem = lost_sector(Field(field, np.random.default_rng(seed)), bits, rounds, steps)
    return replace(problem, ssa_path=sweep_path(len(problem.arrays)))


def contract(problem: Problem, call: Callable[..., Any] = harrow.contract, **options: Any) -> Any:
    network = problem.arrays, problem.inputs, problem.output
    return call(*network, optimize=problem.ssa_path, progress=False, **options)


def with_rows(problem: Problem, flops: float) -> Problem:
    """So large that its loud run is not free."""
    return widen(problem, 1 << int(flops / 32 / len(problem.arrays)).bit_length())


@FIELDS
@pytest.mark.parametrize(
    ("bits", "rounds", "steps"),
    [(51, 300, 0), (51, 300, 1), (51.5, 18, 2), (49, 3000, 1), (51, 100, GENTLE_STEPS)],
)
def test_a_lost_sector_raises(field: str, bits: float, rounds: int, steps: int) -> None:
    for seed in SEEDS:
        problem = network(field, seed, bits, rounds, steps)
        for form in problem, without_diagonals(problem):
            with pytest.raises(harrow.Inexact):
                contract(form)


@FIELDS
@pytest.mark.parametrize("steps", [0, 1, 12])
def test_a_lost_sector_of_a_large_job_raises(field: str, steps: int) -> None:
    problem = without_diagonals(network(field, 0, rounds=100, steps=steps))
    with pytest.raises(harrow.Inexact):
        contract(with_rows(problem, 1e9))


def test_a_sector_of_a_large_job_that_diagonal_matrices_enlarge_gently_raises() -> None:
    with pytest.raises(harrow.Inexact):
        contract(with_rows(network("real", 0, rounds=400, steps=GENTLE_STEPS), 1e9))


def test_a_lost_sector_raises_on_a_gang(client: harrow.Client) -> None:
    with pytest.raises(harrow.Inexact):
        contract(with_rows(network("real", 0, rounds=100), 1e9), client=client, gang_size=2)


@FIELDS
@pytest.mark.parametrize(("rounds", "count"), [(300, 16), (20, 4096)])
def test_a_lost_sector_of_a_sample_raises(field: str, rounds: int, count: int) -> None:
    problem = network(field, 0, bits=51.5, rounds=rounds)
    first = np.outer(np.linspace(1, 2, count), problem.arrays[0])
    first[::2, 1] = 0
    results = contract(replace(problem, arrays=[first, *problem.arrays[1:]]), harrow.contract_many)
    for sample in range(0, count, count // 16 * 2):
        assert results[sample].value == pytest.approx(first[sample, 0], rel=1e-13)
        with pytest.raises(harrow.Inexact):
            results[sample + 1]


def test_a_lost_sector_of_one_small_problem_among_others_raises() -> None:
    problem = network("real", 0, bits=51.5, rounds=40)
    first = np.stack([problem.arrays[0] * [1, 0, 0, 0], problem.arrays[0] * 1e-280])
    arrays = [first, *problem.arrays[1:-1], np.stack([problem.arrays[-1]] * 2)]
    inputs = [("row", 0), *problem.inputs[1:-1], ("row", *problem.inputs[-1])]
    results = contract(replace(problem, arrays=arrays, inputs=inputs, output=("row",)))
    assert results[0].value == pytest.approx(1)
    with pytest.raises(harrow.Inexact):
        results[1]


@pytest.mark.parametrize(
    "verify",
    [
        True,
        pytest.param(
            None, marks=pytest.mark.xfail(strict=True, reason="a known issue: see docs/accuracy.md")
        ),
    ],
)
def test_a_sector_of_a_large_job_that_is_enlarged_gently_raises(verify: bool | None) -> None:
    problem = without_diagonals(network("real", 0, rounds=400, steps=GENTLE_STEPS))
    with pytest.raises(harrow.Inexact):
        contract(with_rows(problem, 1e9), verify=verify)


def twice_cancelled(seed: int) -> Problem:
    """Its value is 1e-6 + 2^-50. Roundings move it, but to first order no change of an entry does.

    A check repeats the answer's loss whenever it changes the matrix's two 1s alike.
    """
    signs = np.array([1.0, -1] * 4 + [0])
    rows = np.zeros((9, 9, 9, 3))
    rows[:8, :8, :8, 0] = 1 + np.random.default_rng(seed).random()
    rows[..., 1] = 2.0**-60 * np.einsum("a,b,c", signs, signs, signs)
    rows[8, 8, 8, 2] = 1e-6
    matrix, ends = np.array([[1.0, 1], [1, -1], [1, 0]]), np.append(signs[:8], 1)
    tensors = [(rows, "abck"), (matrix, "kn"), *((ends, label) for label in "abc")]
    problem = unsolved([(a, tuple(labels)) for a, labels in [*tensors, (signs[:2], "n")]])
    return replace(problem, ssa_path=sweep_path(len(problem.arrays)))


def test_a_loud_run_does_not_vouch_for_a_check_that_repeated_the_answer() -> None:
    for seed in range(50):
        with pytest.raises(harrow.Inexact):
            contract(twice_cancelled(seed))


def twice_cancelled_in_a_batch(seed: int, legs: str, columns: int) -> Problem:
    """Problem 1 loses 1e-9 of its value in 2^legs rows, which the running estimate does not see."""
    signs, loss = np.ones(()), 2.0 ** (len(legs) - 59)
    for _ in legs:
        signs = np.multiply.outer(signs, [1, -1, 0])
    matrix, difference = np.ones((3, columns)), np.zeros((2, columns))
    matrix[1, 1], matrix[2, 1:], difference[:, :2] = -1, 0, [1, -1]
    ends = [(np.array([1.0, -1, 1]), (leg,)) for leg in legs]
    rows = np.zeros((2, *signs.shape, 3))
    rows[1, ..., 0] = abs(signs) * (1 + np.random.default_rng(seed).random())
    rows[1, ..., 1] = 2.0**-60 * signs
    rows.reshape(2, -1)[:, -1] = 1, 1e9 * loss
    tensors = [(rows, ("t", *legs, "k")), (matrix, ("k", "n")), *ends, (difference, ("t", "n"))]
    return replace(unsolved(tensors, ("t",)), ssa_path=sweep_path(len(tensors)))


def test_such_a_loss_raises_in_one_problem_of_a_batch_too() -> None:
    """In this shape, the first two columns share a block both with AVX2 and with AVX-512."""
    for seed in range(60):
        with pytest.raises(harrow.Inexact):
            contract(twice_cancelled_in_a_batch(seed, "abcdefg", 16))[1]


@pytest.mark.parametrize("factor", [1, 1j])
def test_the_noise_of_two_equal_columns_does_not_cancel_over_a_few_rows(factor: complex) -> None:
    """Without a gauge, it is whole last places that add up to zero in 1 or 2 checks of 100."""
    for seed in range(500):
        problem = twice_cancelled_in_a_batch(seed, "abc", 16)
        with pytest.raises(harrow.Inexact):
            contract(replace(problem, arrays=[factor * problem.arrays[0], *problem.arrays[1:]]))[1]


@pytest.mark.parametrize("factor", [1, 1j])
@pytest.mark.parametrize(
    "options", [{}, {"sliced_indices": ["i", "k"]}, {"min_slices": 6}, {"gang_size": 3}], ids=str
)
def test_the_gauge_of_a_check_changes_no_term(
    client: harrow.Client, factor: complex, options: dict[str, Any]
) -> None:
    """With an index on three tensors, a diagonal, a lone index, padding and an open index."""
    rng = np.random.default_rng(0)
    sizes = {"i": 6, "j": 67, "k": 3, "l": 2, "m": 64, "n": 48, "o": 5}
    inputs = ["ijmn", "ikko", "ijl", "kmno"]
    arrays = [factor * (rng.random([sizes[i] for i in axes]) - 0.2) for axes in inputs]
    where = {"client": client} if "gang_size" in options else {}
    result = harrow.contract(arrays, inputs, "o", verify=True, **where, **options)
    assert result.stats.runs == 2 and result.error_estimate < 1e-11


def test_a_steep_gauge_takes_one_further_run_and_raises_nothing() -> None:
    rng = np.random.default_rng(0)
    matrices, gauges = rng.normal(size=(12, 4, 4)), 2.0 ** rng.integers(-60, 60, (13, 4))
    gauges[[0, -1]] = 1
    arrays = [matrix / gauges[k, :, None] * gauges[k + 1] for k, matrix in enumerate(matrices)]
    inputs = [(k, k + 1) for k in range(12)]
    result = harrow.contract(arrays, inputs, (0, 12), optimize=sweep_path(12))
    assert result.value == pytest.approx(np.linalg.multi_dot(matrices), rel=1e-11)
    assert result.stats.runs == 3
