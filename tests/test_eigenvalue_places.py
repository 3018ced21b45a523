"""An eigenvalue passes only at its own place, and an eigenvector only if it is right."""

import contextlib

import numpy as np
import pytest
from scipy.linalg import block_diag, expm

import harrow

from .test_eigenvalues import assert_are_eigenvectors, ising, of_matrix, similar_to


def passed(result):
    """The entries that do not raise, by their places."""
    found = {}
    for place in range(len(result)):
        with contextlib.suppress(harrow.Inexact):
            found[place] = result[place].value
    return found


def exactly_similar_to(matrix, seed):
    random, matrix = np.random.default_rng(seed), matrix.copy()
    for _ in range(3):
        i, j = random.choice(len(matrix), 2, replace=False)
        matrix[i] += matrix[j]
        matrix[:, j] -= matrix[:, i]
    return matrix


def hard_squares(width, activity, is_ring=True):
    before, after = ([(side, k) for k in range(width)] for side in "ab")
    inputs = [*zip(before, after, strict=True)]
    inputs += [(after[k - 1], after[k]) for k in range(0 if is_ring else 1, width)]
    arrays = [np.array([[1.0, 1], [1, 0]])] * len(inputs) + [np.array([1.0, activity])] * width
    return harrow.transfer(arrays, [*inputs, *zip(after)], before, after)


@pytest.mark.parametrize("tolerance", [1e-10, 3e-7, 1e-2])
@pytest.mark.parametrize(
    ("width", "turns"), [(4, [0, 0, 0, 0.25, -0.25, 0.5]), (5, [0, 0.1, 0.1, -0.1, -0.1, 0.3])]
)
def test_no_eigenvalue_passes_at_a_place_that_a_split_jordan_block_has_shifted(
    width, turns, tolerance
):
    """At activity -1 the eigenvalues are roots of unity (Fendley, Schoutens and van Eerten)."""
    exact = np.exp(2j * np.pi * np.array(turns))
    for k in (2, 4, 6):
        found = passed(hard_squares(width, -1).eigenvalues(k, tolerance=tolerance))
        assert all(abs(value - exact[place]) <= tolerance for place, value in found.items())


@pytest.mark.parametrize(
    "options", [{"atol": 1e-4}, {"atol": 1e-4, "vectors": True}, {"tolerance": 1e-2}]
)
@pytest.mark.parametrize(
    ("exact", "couplings"),
    [
        ([1, 1, 1j, -1j, 0.25], [1, 0, 0, 0]),
        ([1, 1, -1, 0.25], [2**-20, 0, 0]),
        ([1j, 1j, -1j, 0.25], [1, 0, 0]),
        ([1024, 1, 1, 1, 1j, 0.25], [0, 2**-4, 2**-4, 0, 0]),
        ([64, 1j, -1, -1, -1, 0.25], [0, 0, 1, 1, 0]),
        ([1024, 1, 1, 1, -1, 0.25], [0, 1, 0, 0, 0]),
    ],
)
def test_a_wide_tie_lets_no_eigenvalue_pass_at_a_place_of_a_jordan_block(exact, couplings, options):
    for seed in range(60):
        matrix = exactly_similar_to(np.diag(exact) + np.diag(couplings, 1), seed)
        found = passed(of_matrix(matrix, len(exact) - 1 - seed % 3, **options))
        assert all(abs(value - exact[place]) <= 1e-2 for place, value in found.items())


def test_a_member_of_one_of_two_equal_jordan_blocks_is_not_taken_for_sound():
    block = np.kron(np.eye(2), [[0, 1], [-1, 0]]) + 8 * np.eye(4, k=2)
    for seed in range(200):
        matrix = exactly_similar_to(block_diag(block, block, 0.75 * block, 0.25), seed)
        found = passed(of_matrix(matrix, 2, atol=0.1, vectors=True))
        assert all(abs(value - 1j) <= 0.1 for value in found.values())


def test_a_small_eigenvalue_does_not_pass_behind_the_spread_of_a_zero():
    """Roundings spread the chain's zeros over a circle of radius 0.05."""
    matrix = np.diag([2, 0.02, 0.01, *[0] * 12])
    matrix[3:, 3:] = np.eye(12, k=1)
    assert list(passed(of_matrix(similar_to(matrix), 15, tolerance=1e-2))) == [0]


def test_eigenvalues_well_below_a_defective_one_pass():
    matrix = np.diag([2, 2, 1.9, -1.9, *np.linspace(0, 1, 30)])
    matrix[0, 1] = 1
    found = passed(of_matrix(similar_to(matrix), 4))
    assert found == pytest.approx({2: 1.9, 3: -1.9}, abs=1e-10)


@pytest.mark.parametrize("angle", [0.1, 1e-3, 1e-5, 1e-8])
def test_the_channel_of_a_slow_precession_begins_with_its_fixed_points(angle):
    turn = expm(-0.5j * angle * np.array([[0, 1], [1, 0]]))
    due = np.exp(1j * angle * np.array([0, 0, 1, -1]))
    for k in (1, 3, 4):
        assert np.allclose(of_matrix(np.kron(turn, turn.conj()), k).value, due[:k], 0, 1e-12)


def test_a_large_norm_does_not_widen_a_tie():
    """The pair's moduli are 1e-11 apart, which is a few last places of the norm."""
    matrix = np.diag([1e4, -1 - 1e-11, 1, 0.5])
    found = passed(of_matrix(matrix, 3))
    assert 0 in found
    assert all(value == pytest.approx(matrix[i, i], rel=1e-10) for i, value in found.items())


def test_opposite_eigenvalues_that_roundings_cannot_rank_pass_with_a_wider_tie():
    matrix = similar_to(np.diag([1e5, 1, -1, *np.linspace(0, 0.5, 20)]))
    for options in ({"tolerance": 1e-7}, {"atol": 1e-7}):
        assert np.allclose(of_matrix(matrix, 3, **options).value, [1e5, 1, -1], 0, 1e-7)


@pytest.mark.parametrize("verify", [None, False])
def test_an_atol_neither_passes_nor_fails_a_vector(verify):
    matrix = 1e12 * similar_to(np.diag([4, 3.99, 3, 3, 3, *np.linspace(-1, 1, 60)]))
    result = of_matrix(matrix, 3, vectors=True, atol=400, verify=verify)
    assert np.allclose(result.value, [4e12, 3.99e12, 3e12])
    found = passed(result.vectors)
    assert list(found) == [0, 1]  # The third is of a triplet that k cuts.
    for place, vector in found.items():
        assert np.allclose(matrix @ vector / result[place].value, vector, 0, 1e-12)


def assert_has_its_parity_or_raises(vectors):
    for place, vector in passed(vectors).items():
        assert np.allclose(vector.ravel()[::-1], (-1) ** place * vector.ravel(), 0, 1e-10)


@pytest.mark.parametrize("coupling", [1.42, 1.5])
def test_the_vectors_of_two_eigenvalues_within_a_tie_are_not_mixed(coupling):
    result = ising(10, coupling).eigenvalues(2, vectors=True)
    assert 1e-13 < abs(result.value[1] / result.value[0] - 1) < 1.5e-12
    assert_has_its_parity_or_raises(result.vectors)


def test_the_copies_of_a_row_that_is_not_normal_give_their_vectors():
    gauge = np.random.default_rng(0).uniform(0.3, 3, 64)
    matrix = similar_to(np.diag([4, 3, 3, 3, *np.linspace(-1, 1, 60)])) * gauge / gauge[:, None]
    assert_are_eigenvectors(of_matrix(matrix, 4, vectors=True), matrix)


@pytest.mark.parametrize("options", [{}, {"vectors": True}, {"atol": 1e-300}])
def test_a_search_whose_products_underflow_is_right_or_raises(options):
    random, inputs = np.random.default_rng(0), [(k + 1, k) for k in range(7)]
    for _ in range(450):
        logs = -random.integers(0, 2, (7, 3)) * random.uniform(0.5, 1, (7, 3)) * 300
        row = harrow.transfer([np.diag(10.0**one) for one in logs], inputs, [0], [7])
        result = row.eigenvalues(2, **options)
        with contextlib.suppress(harrow.Inexact):
            first, due = result[0], logs.sum(0).max()
            if "atol" in options and due < -290:
                assert abs(first * 1e290) < 1
            else:
                assert float(first.log().real) / np.log(10) == pytest.approx(due, abs=1e-9)


@pytest.mark.parametrize("coupling", [1.7, 3])
def test_the_leading_vector_of_a_positive_row_is_not_mixed_however_close_the_next_is(coupling):
    result = ising(10, coupling).eigenvalues(2, vectors=True)
    assert result.value[1] / result.value[0] == pytest.approx(1, abs=1e-14)
    assert_has_its_parity_or_raises(result.vectors)


@pytest.mark.xfail(strict=True, reason="see docs/known-issues.md")
def test_nor_are_the_vectors_of_any_two_eigenvalues_that_doubles_cannot_tell_apart():
    matrix = np.diag([1, 1, 0.5, 0.25])
    matrix[0, 1] = matrix[1, 0] = 1e-20
    for vector in passed(of_matrix(matrix, 2, vectors=True).vectors).values():
        assert np.allclose(abs(vector[:2]), 0.5**0.5, 0, 1e-10)


# Of 4,300 such rows, these passed with the second largest eigenvalue.
@pytest.mark.parametrize("seed", [1000166, 1000355, 1000443, 1000614, 1001349, 1001447, 2001352])
def test_a_sensitive_eigenvalue_that_a_restart_has_discarded_is_not_overlooked(seed):
    """A weak link closes a chain, and a crowd just below its eigenvalue fills the basis."""
    rng = np.random.default_rng(seed)
    size, link = int(rng.choice([2, 2, 3, 4])), 10 ** rng.uniform(-17, -15.5)
    crowd = int(rng.integers(3, 12))
    vectors = int(crowd + size + rng.integers(3, 9))
    lead = link ** (1 / size) * rng.uniform(0.7, 0.99) ** (1 / size)
    ring = (1 + lead * 0.99) * np.exp(2j * np.pi * (np.arange(crowd) + 1) / (crowd + 1.5))
    rest = rng.uniform(-1, 1, 40) * rng.choice([0.01, 0.1, 0.4, 0.7])
    matrix = np.diag([*[1] * size, -(1 + lead), *ring, *rest])
    matrix[:size, :size] += np.eye(size, k=1)
    matrix[size - 1, 0] = link
    assert not passed(of_matrix(matrix, 1, krylov_vectors=vectors, most_products=150))


def exclusion_process(width, rate):
    hop = np.eye(4)
    hop[1:3, 2] = rate, 1 - rate
    before, middle, after = ([(side, k) for k in range(width)] for side in "abc")
    inputs = [(*middle[k : k + 2], *before[k : k + 2]) for k in range(0, width, 2)]
    inputs += [(after[k - 1], after[k], middle[k - 1], middle[k]) for k in range(0, width, 2)]
    return harrow.transfer([hop.reshape(2, 2, 2, 2)] * width, inputs, before, after)


def test_the_leading_eigenvalue_of_a_slow_exclusion_process_passes_by_default():
    assert np.allclose(exclusion_process(14, 0.1).eigenvalues(1).value, 1, 0, 1e-10)


@pytest.mark.xfail(strict=True, raises=harrow.Inexact, reason="see docs/known-issues.md")
def test_so_does_that_of_a_wider_one():
    assert np.allclose(exclusion_process(16, 0.1).eigenvalues(1).value, 1, 0, 1e-10)
