"""Many sums round the same way, and a cancellation that no single step shows lays that bare.

A check in single precision cannot see such a bias, so every network is checked in doubles.
"""

import math

import numpy as np
import pytest

from bench.accuracy.plain_numpy import sweep_path, unsolved

from .support import CORES, for_each_seed
from .test_shared_errors import outcome, power_of_a_sum

ROWS = 16


def accumulating(rng, steps, phase):
    """Matrices with zeros, but without a tiny entry, add fifteen terms of 1e-16 to 1 in each step.

    Half of the rows lack the small terms, and take away all but a share of the others at the end.
    """
    first = np.zeros((ROWS, 16))
    first[:, 0], first[: ROWS // 2, 1:] = 1, 1.1e-16
    tensors = [(first, ("row", 0))]
    for step in range(steps):
        matrix = np.eye(16)
        matrix[1:, 0] = rng.uniform(0.9, 1, 15)
        tensors.append((matrix, (step, step + 1)))
    weights = np.repeat([1, 1 / 400 - 1], ROWS // 2)
    last = np.einsum("rp,b->rbp", np.stack([weights, abs(weights)], axis=1), np.eye(16)[0])
    return [*tensors, (last, ("row", steps, "pick")), (np.array([phase, 0]), ("pick",))]


@pytest.mark.parametrize("phase", [1, (3 + 4j) / 4], ids=["real", "complex"])
def test_small_terms_that_zeros_keep_apart_are_not_lost_without_an_alarm(phase):
    def misses(seed):
        tensors = accumulating(np.random.default_rng(seed), 200 + 10 * seed, phase)
        problem, order = unsolved(tensors), sweep_path(len(tensors))
        result, cause = outcome(problem.arrays, problem.inputs, optimize=order)
        gains = sum(matrix[1:, 0].sum() for matrix, _ in tensors[1:-2]) * 1.1e-16
        exact = phase * ROWS / 2 * (1 + (1 / 400 - 1) + gains)
        return not cause and abs(result.value / exact - 1) > result.error_estimate

    assert not any(for_each_seed(misses, range(20), CORES))


def test_what_one_step_drops_in_each_of_many_rows_is_covered():
    """The noise of a check averages out over the rows, and what they drop does not."""
    pairs, small, rest = 2**17, 1e-16, 2.0**-9
    large = np.random.default_rng(2 * pairs).uniform(1, 1.1, pairs)
    left = np.zeros((2 * pairs, 16))
    left[:, 0], left[::2, 1:] = np.repeat(large, 2), small
    weights = np.resize([1, rest - 1], 2 * pairs)
    arrays = [left, np.ones(16), np.stack([weights, abs(weights)], axis=1), np.array([1.0, 0])]
    inputs = [("row", "term"), ("term",), ("row", "pick"), ("pick",)]
    result, cause = outcome(arrays, inputs, optimize=sweep_path(len(arrays)), tolerance=1e-8)
    exact = math.fsum(large) * rest + pairs * 15 * small
    assert cause is None
    assert abs(result.value / exact - 1) < result.error_estimate


def test_a_bias_is_covered_though_samples_of_every_tensor_look_random():
    """As above, but no two weights are equal, and rows at regular intervals are plain noise."""
    pairs, rest, rng = 2**17, 2.0**-9, np.random.default_rng(0)
    left, right = np.zeros((2 * pairs, 16)), rng.uniform(1, 1.01, 16)
    left[:, 0], left[::2, 1:] = np.repeat(rng.uniform(1, 1.1, pairs), 2), 1e-16
    weights = np.outer(rng.uniform(1, 1.1, pairs), [1, rest - 1]).ravel()
    noisy = np.arange(2 * pairs) % 4096 < 4
    left[noisy] = rng.uniform(0.01, 0.02, left[noisy].shape)
    beside = np.stack([weights, rng.uniform(1, 2, 2 * pairs)], axis=1)
    arrays = [left, right, beside, np.array([1.0, 0])]
    inputs = [("row", "term"), ("term",), ("row", "pick"), ("pick",)]
    result, cause = outcome(arrays, inputs, optimize=sweep_path(len(arrays)), tolerance=1e-8)
    exact = ((left.astype(np.longdouble) @ right) * weights).sum()
    assert cause is None
    assert abs(result.value / exact - 1) < result.error_estimate


@pytest.mark.parametrize("phase", [1, 1j], ids=["real", "complex"])
def test_what_the_sums_within_one_tensor_round_alike_is_covered(phase):
    """They are exact until each is rounded to a double, which drops the same from every row."""
    pairs, rest = 2**19, 2.0**-9

    def is_covered(seed):
        large, weights = np.random.default_rng(seed).uniform(1, 1.1, (2, pairs))
        leaf = np.stack([np.repeat(large, 2), np.resize([1.1e-16, 0], 2 * pairs)], axis=1)
        weights = np.outer(weights, [1, rest - 1]).ravel()
        arrays = [phase * leaf, np.stack([weights, abs(weights)], axis=1), np.array([1.0, 0])]
        inputs = [("row", "own"), ("row", "pick"), ("pick",)]
        result, cause = outcome(arrays, inputs, optimize=sweep_path(3), tolerance=1e-8)
        exact = phase * (leaf.sum(axis=1, dtype=np.longdouble) * weights).sum()
        return cause is None and abs(result.value / exact - 1) < result.error_estimate

    assert all(for_each_seed(is_covered, range(4), CORES))


def test_equal_long_sums_are_covered_if_they_are_amplified():
    def is_covered(seed):
        entries = np.random.default_rng(seed).integers(2**19, 2**20, 2) / 2**20
        left = np.full((ROWS, 400), entries[0])
        left[ROWS // 2 :] *= np.resize([1.5, 0.5], 400)
        right = np.full(400, 1 / (400 * entries[0]))
        weights = np.repeat([1, 1 / 300 - 1], ROWS // 2)
        options = {"hidden": True, "tolerance": 1e-4}
        error, estimate = power_of_a_sum([left], right, 400 + seed, weights, **options)
        return error < estimate

    assert all(for_each_seed(is_covered, range(30), CORES))


@pytest.mark.parametrize("phase", [-1, 1j], ids=["real", "complex"])
@pytest.mark.parametrize("verify", [None, False])
def test_the_rounded_sum_of_a_lone_tensor_does_not_pass_for_exact(phase, verify):
    """It rounds to a power of two, which a check can give again to the last bit."""
    result, _ = outcome([phase * np.array([1, 1e-16])], ["a"], verify=verify)
    assert result.value == phase
    assert result.error_estimate >= 1e-16
