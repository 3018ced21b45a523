"""Without a cluster, large arrays are read where they lie, and a few of them need no plan."""

import gc
import itertools
import math
import pickle
from fractions import Fraction
from unittest import mock

import numpy as np
import pytest

import harrow
from harrow import library


def random_array(rng, shape, kind):
    array = rng.normal(size=shape)
    if kind.startswith("c"):
        array = array + 1j * rng.normal(size=shape) * (rng.random() < 0.8)
    return np.asarray(array, kind, order=rng.choice(["C", "F"]))


def test_any_pair_of_tensors_is_within_its_proved_error():
    for seed in range(60):
        rng = np.random.default_rng(seed)
        sizes = rng.permutation([*rng.integers(1, 6, 3), rng.integers(20, 40), 257 + seed])
        terms = [[], [], []]
        for label in range(len(sizes)):
            for place in rng.permutation(3)[:2]:
                terms[place].insert(rng.integers(len(terms[place]) + 1), label)
        kinds = rng.choice(["f8", "f8", "c16", "f4"], 2)
        a, b = (random_array(rng, sizes[terms[k]], kinds[k]) for k in range(2))
        result = harrow.contract([a, b], terms[:2], terms[2])
        exact = np.einsum(a.astype(np.clongdouble), terms[0], b, terms[1], terms[2])
        assert np.abs(result.value - exact).max() <= result.error_estimate * np.abs(exact).max()
        assert result.assurance == "bounded" or exact.size < 100, seed


def assert_each_problem_is_within_its_error(result, exact, own_axes):
    errors, sizes = np.abs(result.value - exact), np.abs(exact)
    assert errors.max() <= result.error_estimate * sizes.max()
    if result._are_problems:
        entries = result._entries()
        claimed = np.exp2(entries.log2_errors + entries.exp2)
        assert np.all(errors <= claimed)
        assert np.all(claimed <= 1.001e-10 * sizes.max(own_axes, keepdims=True))


def test_any_few_tensors_with_batches_sums_and_diagonals_are_within_their_proved_errors(seeds=80):
    bounded = 0
    for seed in range(seeds):
        rng = np.random.default_rng(seed)
        sizes = rng.permutation([*rng.integers(1, 5, 2), rng.integers(14, 40), 600 + seed % 99])
        terms = [list(rng.permutation(4)[: rng.integers(5)]) for _ in range(rng.integers(4))]
        terms.append(list(rng.permutation([0, 1, 2, 3, sizes.argmin()][: 4 + seed % 2])))
        output = list(rng.permutation(4)[: rng.integers(5)])
        arrays = [random_array(rng, sizes[own], rng.choice(["f8", "f8", "c16"])) for own in terms]
        result = harrow.contract(arrays, terms, output, threads=3)
        pairs = zip((array.astype(np.clongdouble) for array in arrays), terms, strict=True)
        exact = np.einsum(*itertools.chain(*pairs), output)
        own = [k for k, label in enumerate(output) if sum(label in one for one in terms) == 1]
        assert_each_problem_is_within_its_error(result, exact, tuple(own))
        assert result._are_problems == (exact.size > math.prod(exact.shape[k] for k in own))
        bounded += result.assurance == "bounded"
    assert bounded == seeds


@pytest.mark.parametrize("kind", ["f8", "c16"])
@pytest.mark.parametrize(("batch", "side"), [(3000, 1), (700, 3), (50, 17), (3, 160)])
def test_each_product_of_a_batch_has_its_own_error(batch, side, kind):
    rng = np.random.default_rng(0)
    a, b = (random_array(rng, (batch, side, side), kind) for _ in range(2))
    a *= np.logspace(-100, 20, batch)[:, None, None]
    b[1] = 0
    one, five = (harrow.contract([a, b], ["bij", "bjk"], "bik", threads=n) for n in (1, 5))
    assert one.assurance == "bounded" and np.array_equal(one.value, five.value)
    assert_each_problem_is_within_its_error(one, a.astype(np.clongdouble) @ b, (1, 2))
    assert 0 < pickle.loads(pickle.dumps(five))[0].error_estimate < 1e-12


@pytest.mark.parametrize("side", [1, 24])
@pytest.mark.usefixtures("in_doubles")
def test_one_product_of_a_batch_that_cancels_or_underflows_is_not_missed(side):
    a, b = np.random.default_rng(0).normal(size=(2, 9000 // side**2, side, 24))
    a[5] *= 1e-200
    b[5] *= 1e-200
    result = harrow.contract([a, b], ["bij", "bkj"], "bik")
    due = (a[5] * 1e200) @ (b[5].T * 1e200)
    np.testing.assert_allclose((result[5] * 1e200 * 1e200).value, due, atol=1e-12)

    a[5] = np.hstack([a[0, :, :12], -a[0, :, :12]])
    b[5] = np.hstack([b[0, :, :12], b[0, :, :12] * (1 + 1e-12)])
    result = harrow.contract([a, b], ["bij", "bkj"], "bik")
    np.testing.assert_allclose(result[4].value, a[4] @ b[4].T, atol=1e-12)
    with pytest.raises(harrow.Inexact, match="cancel"):
        result[5]


def test_an_entry_far_below_the_largest_of_an_elementwise_product_keeps_its_digits():
    a = np.full(9000, 1e25)
    a[7] = 1.2345e-150
    assert harrow.contract([a, a], "aa", "a")[7].value == pytest.approx(a[7] ** 2, 1e-14, 0)


def test_sums_that_are_small_by_chance_or_exactly_zero_need_no_plan():
    rng = np.random.default_rng(0)
    a, b = rng.normal(size=(2, 1000, 30))
    a[3, 0] -= (a[3] @ b[3] - 1e-6) / b[3, 0]
    result = harrow.contract([a, b], ["bi", "bi"], "b")
    exact = sum(Fraction(x) * Fraction(y) for x, y in zip(a[3], b[3], strict=True))
    assert abs(Fraction(result[3].value) / exact - 1) <= result[3].error_estimate <= 1e-10
    assert result.assurance == "bounded"

    a, b = rng.integers(-1, 2, size=(2, 1000, 30))
    result = harrow.contract([a, b], ["bi", "bi"], "b")
    assert result.assurance == "bounded" and np.array_equal(result.value, (a * b).sum(1))
    assert result[np.argmin(abs(result.value))].value == 0


def test_large_arrays_of_narrow_types_are_exact_or_refused():
    numbers = np.arange(-5000, 5000)
    assert np.array_equal(harrow.einsum("a,a->a", numbers, numbers > 0), np.maximum(numbers, 0))
    thirds = numbers.astype("f4") / 3
    assert np.array_equal(harrow.einsum("a,a->a", thirds, thirds), thirds.astype(float) ** 2)
    numbers[7] = -(2**53) - 1
    with pytest.raises(harrow.Refused, match="no double holds"):
        harrow.einsum("a,a->a", numbers, thirds)


def test_a_long_inner_product_keeps_its_small_terms():
    terms = np.random.default_rng(0).uniform(0, 1e-17, 1_000_001)
    terms[:64] = [1, -0.5] * 32
    result = harrow.contract([terms, np.ones(len(terms))], "aa", ())
    assert result.assurance == "bounded"
    assert abs(result.value / math.fsum(terms) - 1) < min(1e-15, result.error_estimate)


@pytest.mark.parametrize("equation", ["ab,bc->ca", "ab,bc,cd->da"])
def test_neither_threads_nor_the_program_change_a_bit(equation):
    rng = np.random.default_rng(0)
    arrays = [random_array(rng, (600, 600), "c16") for _ in equation.split(",")]
    found = [harrow.einsum(equation, *arrays, threads=threads) for threads in (1, 5)]
    with mock.patch.object(library, "engine", return_value=None):
        found.append(harrow.einsum(equation, *arrays))
    np.testing.assert_allclose(found[0], np.linalg.multi_dot(arrays).T, atol=1e-10)
    assert all(np.array_equal(one, found[0]) for one in found)


@pytest.mark.usefixtures("in_doubles")
def test_a_product_in_doubt_is_checked_like_any_other():
    a, b = np.random.default_rng(0).normal(size=(2, 100, 100))
    with pytest.raises(harrow.Inexact, match="cancel"):
        harrow.einsum("ab,bc", np.hstack([a, -a]), np.vstack([b, b * (1 + 1e-12)]))
    for scale in 1e-200, 1e200:
        result = harrow.contract([a * scale, b * scale], ["ab", "bc"])
        np.testing.assert_allclose((result / scale / scale).value, a @ b, atol=1e-12)
    a[0] *= 1e-200
    b[:, 0] *= 1e-200
    assert harrow.contract([a, b], ["ab", "bc"]).assurance == "measured"
    assert harrow.contract([b, b], ["ab", "bc"], verify=True).assurance == "measured"


@pytest.mark.parametrize("bad", [np.nan, -np.inf, complex(0, np.nan)])
def test_a_large_array_with_no_number_is_refused(bad):
    array = np.ones((301, 301), type(bad))
    array[-1, -1] = bad
    with pytest.raises(harrow.Refused, match=r"t1 holds NaN or infinity, at element 90600"):
        harrow.einsum("ab,bc", np.ones((2, 301)), array)


def test_one_sign_in_a_large_array_is_seen():
    for place in 0, 1, 70_000:
        terms = np.ones(70_001)
        terms[place] = -1
        result = harrow.contract([terms, 1.0], ["a", ""], (), optimize=[(0, 1)])
        assert (result.value, result.assurance) == (69_999, "measured")


def test_a_result_outlives_its_call_and_is_then_given_back():
    def resident():
        with open("/proc/self/statm") as sizes:
            return int(sizes.read().split()[1]) * 4096

    column = np.arange(2000.0)
    row = harrow.einsum("a,b", column, column)[3]
    before = resident()
    for _ in range(10):
        harrow.einsum("a,b", column, column)
    gc.collect()
    row += 1
    assert np.array_equal(row, 3 * column + 1) and resident() - before < 100e6


@pytest.mark.parametrize("kinds", [("f8", "f8"), ("c16", "c16"), ("f8", "c16"), ("f4", "f8")])
def test_many_samples_are_read_in_place(kinds):
    rng = np.random.default_rng(0)
    a, b = (np.ascontiguousarray(random_array(rng, (1001, 3, 3), kind)) + 9 for kind in kinds)
    a[500] *= -1
    results = harrow.contract_many([a, b, b[0]], ["ab", "bc", "ca"], ())
    np.testing.assert_allclose(results.value, np.einsum("sab,sbc,ca->s", a, b, b[0]), rtol=1e-13)
    assert results[500].assurance == "measured"
