"""Without a cluster, large arrays are read where they lie, and two of them need no plan."""

import gc
import math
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
        result = harrow.contract([terms], ["a"], ())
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
