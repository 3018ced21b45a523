"""Errors that a second run would repeat: underflows, exact zeros, and terms that a sum absorbs."""

import math
from fractions import Fraction
from functools import reduce

import numpy as np
import pytest

import harrow

from .support import CORES, for_each_seed

PHASES = pytest.mark.parametrize("phase", [1, (3 + 4j) / 4], ids=["real", "complex"])


def outcome(arrays, inputs, output=(), **options) -> tuple[harrow.Result, str | None]:
    """The result, and the cause of its alarm if it raised one."""
    try:
        return harrow.contract(arrays, inputs, output, progress=False, **options), None
    except harrow.Inexact as alarm:
        return alarm.result, alarm.cause


def chain(first, matrices, last, rows=0):
    """With the order of a sweep. With `rows`, so many copies go through it side by side."""
    count = len(matrices)
    inputs = [(0,), *((i, i + 1) for i in range(count)), (count,)]
    if rows:
        first, inputs[0] = np.outer(np.ones(rows), first), ("row", 0)
    sweep = [(0, 1), *((count + i, i) for i in range(2, count + 2))]
    return {
        "arrays": [first, *matrices, last],
        "inputs": inputs,
        "output": ("row",) if rows else (),
        "optimize": sweep,
    }


def two_sectors(gains: list[float], phase: complex, rows: int = 0):
    """One state keeps its weight of -1, and four together have 4 times the product of `gains`."""

    def transfer(gain):
        matrix = np.zeros((5, 5))
        matrix[0, 0], matrix[1:, 1:] = 1, gain / 4
        return matrix

    last = phase * np.array([-1.0, 1, 1, 1, 1])
    return chain(np.ones(5), list(map(transfer, gains)), last, rows)


COMEBACK = [2.0**-40] * 28 + [2] * 2240 + [2.0**-40] * 28


@PHASES
@pytest.mark.parametrize("rows", [0, 64])
@pytest.mark.parametrize("verify", [None, True])
def test_a_sector_that_underflows_and_grows_back_is_right_or_raises(phase, rows, verify):
    result, cause = outcome(**two_sectors(COMEBACK, phase, rows), verify=verify)
    assert cause == "underflow" or np.allclose(result.value, 3 * phase, 1e-10, 0)


def test_a_sector_that_grows_back_on_a_gang_is_right_or_raises(client):
    result, cause = outcome(**two_sectors(COMEBACK, 1, 1024), client=client, gang_size=2)
    assert cause == "underflow" or np.allclose(result.value, 3, 1e-10, 0)


@PHASES
@pytest.mark.parametrize("rows", [0, 64])
def test_a_sector_that_underflows_for_good_raises_nothing(phase, rows):
    result, cause = outcome(**two_sectors([0.7] * 3000, phase, rows))
    assert cause is None
    assert np.allclose(result.value, -phase, 1e-10, 0)


def test_a_sector_that_stays_just_within_the_doubles_raises_nothing():
    result, cause = outcome(**two_sectors([2.0**-50] * 20 + [2.0**50] * 20, 1))
    assert result.value == pytest.approx(3, rel=1e-14)
    assert cause is None


@PHASES
@pytest.mark.parametrize("rows", [0, 64])
def test_at_the_end_of_the_doubles_an_alarm_is_raised_just_if_digits_are_lost(phase, rows):
    """The sector falls in many steps, or in one whose own tensor spans the whole range."""

    def judge(depth):
        for falls in (1, 20):
            gains = [2 ** (-depth / falls) * 1.1] * falls + [2 ** (depth / 20)] * 20
            result, cause = outcome(**two_sectors(gains, phase, rows))
            exact = phase * float(4 * math.prod(Fraction(gain / 4) * 4 for gain in gains) - 1)
            error = abs(np.asarray(result.value) / exact - 1).max()
            assert cause is None or error > 1e-11, (depth, falls)
            assert cause == "underflow" or error < result.error_estimate, (depth, falls)

    for_each_seed(judge, range(940, 1070, 6), CORES)


def test_a_signed_sector_that_underflows_while_its_moduli_do_not_raises():
    transfer = np.array([[1, 0, 0], [0, 0.5, 0.5], [0, 0.5, -0.5]])
    network = chain(np.array([1.0, 1, 0]), [transfer] * 2200, np.array([0.0, 1, 0]))
    assert outcome(**network)[1] == "underflow"


@PHASES
def test_entries_of_both_signs_that_are_lost_on_loading_raise(phase):
    arrays = [phase * np.array([1e300, -1e-300, 2e-300]), np.array([0.0, 1, 1])]
    assert outcome(arrays, ["a", "a"])[1] == "underflow"


@pytest.mark.parametrize("sign", [1, -1])
def test_an_underflow_is_remembered_through_a_faint_step(sign):
    first = np.outer(np.ones(64), [sign, 0])
    arrays = [first, np.diag([2.0**-600, 1]), np.diag([1e-300, 1e300])]
    assert outcome(arrays, ["ra", "ab", "bc"], "rc", optimize=[(0, 1), (3, 2)])[1] == "underflow"


@pytest.mark.parametrize("sign", [1, -1])
def test_an_underflow_in_the_sums_of_one_tensor_raises(sign):
    arrays = [np.array([[1.7e308, 1.7e308], [sign * 1e-310, 0]]), np.array([0.0, 1])]
    assert outcome(arrays, ["ab", "a"])[1] == "underflow"


def test_atol_does_not_accept_an_error_beyond_the_range_of_the_result():
    merge = np.array([[1.0, 0], [1, 0], [-1, 0], [0, 1]])
    first, last = np.array([1.0, 1e-17, 1, 1e-200]), np.array([1e20, 1e20])
    result, cause = outcome(**chain(first, [merge, np.diag([1, 1e-200])], last), atol=1e-12)
    assert cause or result.value == pytest.approx(1000, rel=1e-10)


def rotation(angle: float) -> np.ndarray:
    return np.array([[np.cos(angle), np.sin(angle)], [-np.sin(angle), np.cos(angle)]])


@PHASES
@pytest.mark.parametrize("sliced", [(), (1,)], ids=["in a step", "between slices"])
@pytest.mark.parametrize(("rest", "tolerance"), [(0, 1e-10), (1e-13, 1e-5)])
def test_what_is_left_of_a_small_cancellation_is_right_or_raises(phase, sliced, rest, tolerance):
    """A qubit is rotated and rotated back, and the little that is left in |1> is selected."""

    def misses(seed):
        rng = np.random.default_rng(seed)
        angle = rng.uniform(0.2, 1.3)
        there, back = rotation(angle), rotation(-angle) * [[1], [1 + rest + 2e-16]]
        scales = rng.uniform(1, 2, seed % 7)
        matrices = [there, back, np.diag([0, 1.0]), *(scale * np.eye(2) for scale in scales)]
        network = chain(np.array([1.0, 0]), matrices, np.array([phase, phase]))
        result, cause = outcome(**network, sliced_indices=sliced, tolerance=tolerance)
        terms = (Fraction(there[0, k]) * Fraction(back[k, 1]) for k in range(2))
        exact = phase * float(sum(terms)) * scales.prod()
        return not cause and abs(result.value - exact) > tolerance * abs(exact)

    assert not any(for_each_seed(misses, range(60), CORES))


@PHASES
@pytest.mark.parametrize("rows", [1, 32])
def test_small_terms_of_many_sums_are_not_lost(phase, rows):
    """The norm of a product state, whose sites have one large amplitude and 511 tiny ones."""
    sites, site = 1000, np.resize([1e-8, -1e-8], 512)
    site[0] = 1
    exact = math.exp(sites * math.log1p(511e-16))
    arrays = [np.outer(np.ones(rows), site), site] * sites + [np.full(rows, phase)]
    inputs = [labels for i in range(sites) for labels in (("row", i), (i,))] + [("row",)]
    result, cause = outcome(arrays, inputs, ("row",))
    assert cause is None
    assert abs(result.value / (phase * exact) - 1).max() < min(result.error_estimate, 1e-11)


@pytest.mark.parametrize("verify", [None, True])
def test_small_terms_of_a_sum_over_slices_are_not_lost(verify):
    terms = np.full(2**16, 5e-17)
    terms[0], terms[-1] = 1, -0.99
    arrays = [terms, np.ones(len(terms))]
    result, _ = outcome(arrays, ["a", "a"], sliced_indices=["a"], verify=verify)
    assert abs(result.value / math.fsum(terms) - 1) < min(result.error_estimate, 2e-11)


def test_a_cancellation_in_turning_environments_back_is_right_or_raises():
    """One ket of a norm has a further index of its own, whose terms are 1e30 x, t and -1e30 x."""
    side, rng = 7, np.random.default_rng(0)
    arrays, inputs = [], []
    for row, column in np.ndindex(side, side):
        bonds = [("down", r, column) for r in (row - 1, row) if 0 <= r < side - 1]
        bonds += [("right", row, c) for c in (column - 1, column) if 0 <= c < side - 1]
        ket, large = rng.normal(size=[2] * (len(bonds) + 3)) @ [1, 1j]
        if row == column == side // 2:
            chosen = len(arrays)
            ket, bonds = np.stack([1e30 * large, ket, -1e30 * large]), ["own", *bonds]
        arrays += [ket, ket.conj()]
        inputs += [[*((layer, bond) for bond in bonds), (row, column)] for layer in "kb"]
    options = {"environments": True, "threads": 2}
    exact = harrow.contract(arrays, inputs, (), whole_tensors=True, **options).environments[chosen]
    result, cause = outcome(arrays, inputs, **options)
    assert cause or np.allclose(result.environments[chosen].value, exact.value, 1e-9, 0)


def power_of_a_sum(lefts, right, count, weights, hidden=False, **options):
    """Sums weights * (left @ right) ** count over the rows. Each factor is a step of its own.

    `left` is the product of `lefts`, entry by entry. If the last sum is `hidden`, it is made beside
    a larger one, and is picked out afterwards.
    """
    beside = np.stack([weights, hidden * abs(weights)], axis=1)
    arrays = [*lefts, right] * count + [beside, np.array([1.0, 0])]
    inputs = [labels for i in range(count) for labels in [("row", i)] * len(lefts) + [(i,)]]
    inputs += [("row", "pick"), ("pick",)]
    path = []

    def join(first, second):
        path.append((first, second))
        return len(arrays) + len(path) - 1

    each = len(lefts) + 1
    sums = [reduce(join, range(each * i, each * (i + 1))) for i in range(count)]
    reduce(join, [*sums, len(arrays) - 2, len(arrays) - 1])
    result, _ = outcome(arrays, inputs, optimize=path, **options)

    exactly = np.vectorize(Fraction)
    excesses = math.prod(map(exactly, lefts)) @ exactly(right) - 1
    powers = 1 + exactly([math.expm1(count * math.log1p(excess)) for excess in excesses])
    exact = powers @ exactly(weights)
    return abs(Fraction(float(result.value)) / exact - 1), result.error_estimate


ROOT = (562949.45 * 2.0**-52) ** (1 / 3)  # Adding its cube to 1 drops 0.45 of a last place.


@pytest.mark.parametrize(
    ("small", "factors", "verify"),
    [
        (1e-8, 1, None),
        (1e-6, 1, None),
        (ROOT, 2, True),
        (ROOT, 2, None),
    ],
)
def test_what_many_short_sums_drop_is_covered_if_it_is_amplified(small, factors, verify):
    """Each sum is 1 and fifteen small terms, and they are left when the ones cancel."""
    column = np.array([1] + [small] * 15)
    rows = np.repeat([column, np.eye(16)[0]], 8, axis=0)
    weights = np.repeat([1, 1 / 300 - 1], 8)

    def is_covered(number):
        options = {"hidden": True, "verify": verify, "tolerance": 1e-5}
        count = 100 + 20 * number
        error, estimate = power_of_a_sum([rows] * factors, column, count, weights, **options)
        return error < estimate

    assert all(for_each_seed(is_covered, range(30), CORES))


def test_and_so_it_is_in_plain_view_at_the_default_tolerance():
    column = np.array([1] + [1e-8] * 15)
    rows = np.repeat([column, np.eye(16)[0]], 8, axis=0)

    def is_covered(seed):
        error, estimate = power_of_a_sum([rows], column, 400 + seed, np.repeat([1, 1 / 300 - 1], 8))
        return error < estimate

    assert all(for_each_seed(is_covered, range(40), CORES))


def test_equal_long_sums_of_equal_terms_are_covered():
    def is_covered(seed):
        entry = np.random.default_rng(seed).uniform(0.5, 1)
        left, right = np.full((16, 400), entry), np.full(400, 1 / (400 * entry))
        error, estimate = power_of_a_sum([left], right, 400 + seed, -np.ones(16))
        return error < estimate

    assert all(for_each_seed(is_covered, range(40), CORES))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N1627")
def test_an_underflow_is_named_as_the_cause_with_environments_too():
    bonds = []
    for y, x in np.ndindex(12, 4):
        bonds += [((x, y), ((x + 1) % 4, y))] + [((x, y), (x, y + 1))] * (y < 11)
    path = [(0, 1), *((len(bonds) + step, step + 2) for step in range(len(bonds) - 2))]
    for seed in 0, 56, 75:
        couplings = np.random.default_rng(seed).normal(size=len(bonds))
        weights = list(np.exp((150 + 0.1j) * np.multiply.outer(couplings, [[1, -1], [-1, 1]])))
        assert outcome(weights, bonds, optimize=path, environments=True)[1] != "cancellation"
