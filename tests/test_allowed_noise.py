"""Noise that was allowed once is not enlarged later."""

from fractions import Fraction

import numpy as np
import pytest

import harrow

exactly = np.vectorize(Fraction, [object])
BATCH = ["bi", "bij", "bj"], "b"


def zero(rng):
    u, matrix = rng.normal(size=4), rng.normal(size=(4, 4))
    return u, matrix - matrix.T, u


def small(rng, left):
    """About 1e-16, and so much of its terms."""
    matrix, u, v = rng.normal(size=(4, 4)), rng.normal(size=4), rng.normal(size=4)
    w = u @ matrix
    return u * 1e-16 / left, matrix, v - w * (w @ v) / (w @ w) * (1 - left)


def batch(*problems):
    """After one that is 1."""
    unit = np.eye(4)[0], np.eye(4), np.eye(4)[0]
    return [np.stack(one) for one in zip(unit, *problems, strict=True)]


NORMALISATIONS = {
    "by a result": lambda z, norm: z / norm,
    "by a float": lambda z, norm: z / norm.value,
    "times an inverse": lambda z, norm: z * (1 / norm),
    "in two steps": lambda z, norm: z / 1e15 * [1e-15, 1e-15],
    "by numpy": lambda z, norm: np.divide(z, float(norm)),
    "after a sum": lambda z, norm: (z + z) / (2 * norm.value),
}


@pytest.mark.parametrize("way", NORMALISATIONS)
def test_an_allowance_shrinks_with_its_numbers(way):
    left, *others = batch(zero(np.random.default_rng(0)))
    z = harrow.contract([1e30 * left, *others], *BATCH, atol=1e18)
    means = NORMALISATIONS[way](z, z[0])
    assert abs(float(means[1])) < 1e-12 and float((means * [1, 10]).sum()) == pytest.approx(1)
    for weigh in lambda w: (means * w).sum(), lambda w: w @ means:
        with pytest.raises(harrow.Inexact):
            float(weigh(np.array([1, 1e20])))


@pytest.mark.parametrize("norm", [1, 1e14, 1e30, 1e200])
def test_no_allowance_excuses_a_root_of_a_zero(norm):
    left, *others = batch(zero(np.random.default_rng(0)))
    z = harrow.contract([norm * left, *others], *BATCH, atol=1e-12 * norm, precision="double")
    for degree in 1 / 100, 1 / 4, 1 / 2:
        roots = abs(z) ** degree
        assert float(roots[0]) == pytest.approx(norm**degree)
        with pytest.raises(harrow.Inexact):
            _ = roots.value


def test_but_a_small_one_does_and_a_value_with_digits_keeps_its_own():
    rng = np.random.default_rng(0)
    z = harrow.contract(batch(zero(rng)), *BATCH, atol=1e-6, precision="double")
    assert float(abs(z[1]) ** 0.5) < 1e-6
    left, *others = batch(small(rng, 1e-9))
    z = harrow.contract([1e30 * left, *others], *BATCH, atol=1e18, precision="double")
    assert float(abs(z[1]) ** 0.01) == pytest.approx(abs(z.value[1]) ** 0.01)


@pytest.mark.parametrize("precision", [None, "double"])
def test_each_of_several_weighted_sums_is_right_for_the_given_doubles_or_raises(precision):
    """Closed walks on a ring, from its spectrum. The odd ones would be 0 with exact cosines."""
    steps = np.arange(3, 7)
    powers = (2 * np.cos(2 * np.pi * np.arange(12) / 12))[None] ** steps[:, None]
    weights = np.exp(-45.0 * (steps - np.array([[4], [5], [6]])) ** 2)
    true_zeros = np.where(steps[:, None] % 2, np.hstack([powers, -powers]), np.tile(powers, 2))
    for terms in powers, true_zeros:
        ends = np.full(terms.shape[1], 1 / 12), np.ones(4)
        walks = harrow.contract([terms, *ends], ["nk", "k", "n"], "n", precision=precision)
        exact = exactly(weights).dot(exactly(terms).dot(exactly(ends[0])))
        sums = (walks * weights).sum(-1)
        for row in range(3):
            try:
                assert float(sums[row]) == pytest.approx(float(exact[row]), rel=1e-9, abs=0)
            except harrow.Inexact:
                assert row == 1


@pytest.mark.parametrize(("zeros", "left"), [(3, 1e-11), (3, 2e-12), (4000, 1e-9), (4000, 1e-10)])
def test_zeros_excuse_no_small_problem_that_has_a_few_digits(zeros, left):
    for seed in range(3):
        rng = np.random.default_rng(seed)
        arrays = batch(small(rng, left), *(zero(rng) for _ in range(zeros)))
        with pytest.raises(harrow.Inexact):
            _ = harrow.contract(arrays, *BATCH, precision="double").value


@pytest.mark.parametrize("zeros", [3, 100, 4000])
def test_while_zeros_alone_leave_with_their_batch(zeros):
    rng = np.random.default_rng(0)
    for _ in range(5):
        arrays = batch(*(zero(rng) for _ in range(zeros)))
        assert harrow.contract(arrays, *BATCH, precision="double").value[0] == 1


@pytest.mark.xfail(strict=True, reason="a known issue: nothing tells its noise from a zero's")
def test_nor_one_that_has_hardly_any():
    rng = np.random.default_rng(0)
    with pytest.raises(harrow.Inexact):
        _ = harrow.contract(batch(small(rng, 1e-17), zero(rng)), *BATCH, precision="double").value


@pytest.mark.xfail(strict=True, reason="a known issue: a tensor's entries share one error")
def test_the_noise_in_a_small_entry_of_one_tensor_is_not_enlarged():
    tensor = harrow.contract(
        [np.array([[1, 2, 3], [0.7, 0.4, -1.1]]), np.full(3, 0.3)], ["ij", "j"]
    )
    with pytest.raises(harrow.Inexact):
        float((tensor * [1, 1e20]).sum())
