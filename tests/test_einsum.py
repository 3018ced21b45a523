"""`harrow.einsum` against `numpy.einsum`."""

import math
import numbers
from decimal import Decimal
from fractions import Fraction

import ml_dtypes
import numpy as np
import opt_einsum
import pytest

import harrow
from bench.workloads.disguise import gaussian

EQUATIONS = [
    ("ab,bc->ac", (2, 3), (3, 4)),
    ("cb, ba", (2, 3), (3, 4)),
    ("bA,a", (2, 3), (4,)),
    ("ii", (3, 3)),
    ("ii->i", (3, 3)),
    ("ij->", (3, 2)),
    ("ijk->kij", (2, 3, 4)),
    (",", (), ()),
    (",i->i", (), (5,)),
    ("i,i,i->i", (5,), (5,), (5,)),
    ("...ij,...jk", (5, 2, 3), (5, 3, 4)),
    ("...ij,...jk->k...i", (6, 1, 2, 3), (5, 3, 4)),
    ("i...i", (3, 2, 3)),
    ("a...,b...->...", (2, 1), (3,)),
    ("ab,ab->ab", (1, 3), (2, 1)),
    ("ab,bc", (2, 1), (3, 4)),
]


def arrays(*shapes):
    rng = np.random.default_rng(0)
    return [gaussian(rng, *shape) for shape in shapes]


def assert_same(value, expected):
    assert np.shape(value) == np.shape(expected)
    assert np.abs(value - expected).max() < 1e-12 * np.abs(expected).max()


@pytest.mark.parametrize("case", EQUATIONS, ids=lambda case: case[0])
def test_equations_mean_what_they_mean_to_numpy(case):
    equation, operands = case[0], arrays(*case[1:])
    assert_same(harrow.einsum(equation, *operands), np.einsum(equation, *operands))


@pytest.mark.parametrize("output", [[], [[2, ..., 7]]])
def test_operands_may_be_interleaved_with_labels(output):
    a, b = arrays((5, 2, 3), (3, 4))
    operands = [a, [..., 7, 1], b, [1, 2], *output]
    assert_same(harrow.einsum(*operands), np.einsum(*operands))


def test_labels_may_be_any_letters_or_any_hashables():
    a, b = arrays((2, 3), (3, 4))
    assert_same(harrow.einsum("λψ,ψ字->字λ", a, b), (a @ b).T)
    assert_same(harrow.einsum(a, [7, "7"], b, ["7", (0, 1)], [7, (0, 1)]), a @ b)


def test_operands_may_be_anything_that_numpy_makes_an_array_of():
    backwards = np.arange(12, dtype=">i2").reshape(3, 4).T[::-1]
    operands = [backwards, [True, False, True], np.float16([1, 2, 3, 4]), 2]
    assert_same(harrow.einsum("ab,b,a,", *operands), np.einsum("ab,b,a,", *operands))


def test_numpys_keywords_are_honoured():
    operands = ["ab,bc,cd,de->ae", *arrays((2, 3), (3, 4), (4, 5), (5, 2))]
    expected, out = np.einsum(*operands), np.empty((2, 2), dtype=complex)
    for optimize in (True, "greedy", np.einsum_path(*operands)[0], [(0, 1, 2, 3)]):
        assert harrow.einsum(*operands, optimize=optimize, out=out) is out
        assert_same(out, expected)


def test_optimize_may_have_any_form_of_numpys_or_opt_einsums():
    operands = ["ab,bc,cd,d...->a...", *arrays((2, 3), (3, 4), (4, 5), (5, 2))]
    for optimize in (
        ("greedy", 2**20),
        ["optimal", 1e9],
        np.True_,
        opt_einsum.paths.greedy,
        opt_einsum.DynamicProgramming(),
        opt_einsum.RandomGreedy(max_repeats=2),
        *opt_einsum.contract_path(*operands),
    ):
        assert_same(harrow.einsum(*operands, optimize=optimize), np.einsum(*operands))


def test_only_real_operands_may_give_a_real_result():
    a = np.arange(4.0).reshape(2, 2)
    assert harrow.einsum("ab,bc", a, a, out=np.empty((2, 2))) == pytest.approx(a @ a)
    assert isinstance(harrow.einsum("aa", a), float)
    assert isinstance(harrow.einsum("aa", a + 0j), complex)
    assert isinstance(harrow.einsum("aa", a, dtype=complex), complex)
    with pytest.raises(TypeError, match="Cannot cast"):
        harrow.einsum("aa", 1j * a, dtype=float)


def test_integers_give_integers_as_in_numpy():
    a = np.arange(-7, 9).reshape(4, 4)
    assert harrow.einsum("i,i", [1, 2], [3, 4], out=np.zeros((), int)) == 11
    for array, dtype in [(a, int), (a.astype(np.int16), np.int32), (a > 0, bool)]:
        found = harrow.einsum("ab,bc", array, array, dtype=dtype)
        np.testing.assert_array_equal(found, np.einsum("ab,bc", array, array, dtype=dtype))
        assert found.dtype == dtype
    with pytest.raises(TypeError, match="Cannot cast"):
        harrow.einsum("aa", a / 2, dtype=int)


@pytest.mark.parametrize(("entry", "dtype"), [(2**30 + 1, np.int64), (100, np.int8)])
def test_an_integer_is_never_rounded_or_wrapped_around(entry, dtype):
    vector = np.array([entry], dtype)
    with pytest.raises(OverflowError):
        harrow.einsum("i,i", vector, vector, dtype=dtype, casting="unsafe")


@pytest.mark.parametrize("kind", [np.int32, np.int64, np.uint64, object])
def test_integers_give_the_exact_integer_or_an_error_by_default(kind):
    small, large = np.array([70_001, 3], kind), np.array([1_000_000_007, 1_000_000_009], kind)
    found = harrow.einsum("i,i", small, small)
    assert found.dtype == np.int64 and found == 70_001**2 + 9
    with pytest.raises(OverflowError, match="dtype=float"):
        harrow.einsum("i,i", large, large)
    assert harrow.einsum("i,i", large, large, dtype=float) == pytest.approx(2.000000032e18)


def test_integers_may_cancel():
    assert harrow.einsum("i,i", [3, -1, -2], [7, 7, 7]) == 0


def test_booleans_give_booleans_however_many_terms_are_true():
    reaches = np.triu(np.ones((40, 40), bool))
    chain = [one for step in range(40) for one in (reaches, [step, step + 1])]
    for found in (harrow.einsum("ab,bc", reaches, reaches), harrow.einsum(*chain)):
        np.testing.assert_array_equal(found, reaches, strict=True)
    assert harrow.einsum("ab->", reaches, dtype=int) == 820


def test_an_ellipsis_that_the_output_lacks_is_summed():
    a, b = arrays((2, 3, 4), (1, 4, 5))
    assert_same(harrow.einsum("a...->a", a), a.sum((1, 2)))
    assert_same(harrow.einsum("a...,...b->ba", a, b), np.einsum("aij,jb->ba", a, b[0]))


def test_an_integer_zero_is_given_only_if_it_is_sure():
    left, right = np.array([2**30 + 1, 2**30]), np.array([2**30 - 1, -(2**30)])
    with pytest.raises(OverflowError):  # It is -1.
        harrow.einsum("i,i,", left, right, 1, dtype=int, atol=1e6)
    assert harrow.einsum("i,i", np.array([1, 2, -3]), np.ones(3, int), dtype=int, atol=1e6) == 0


@pytest.mark.parametrize("entry", [1e30, 1e-30])
def test_a_narrow_float_is_never_infinite_or_a_false_zero(entry):
    vector = np.float32([entry])
    with pytest.raises(OverflowError):
        harrow.einsum("i,i", vector, vector, dtype=np.float32)


def test_but_the_tails_of_one_tensor_may_underflow():
    x = np.linspace(-30, 30, 200)
    kernel = np.exp(-((x[:, None] - x) ** 2))
    found = harrow.einsum("ij,jk", kernel / 1000, kernel)
    np.testing.assert_allclose(found, kernel / 1000 @ kernel, 0, 1e-16)


@pytest.mark.parametrize("faint", [1e-30, 1e-21], ids=["flushed", "subnormal"])
@pytest.mark.parametrize("dtype", ["f4", "c8"])
def test_nor_is_one_problem_of_a_batch(dtype, faint):
    held = np.array([1, 2.0**-70], dtype)
    assert np.array_equal(harrow.einsum("b,b->b", held, held, dtype=dtype), held * held)
    sizes = np.array([1, faint, 0], dtype)
    for way in {"dtype": dtype}, {"out": np.empty(3, dtype)}:
        with pytest.raises(OverflowError, match="smallest of the problems"):
            harrow.einsum("b,b->b", sizes, sizes, **way)
    rows = np.array([[1, 1e-30], [1e-5, 0]], dtype)  # Each is one problem, with a faint entry.
    right = np.einsum("bi,bj->bij", rows, rows)
    assert np.array_equal(harrow.einsum("bi,bj->bij", rows, rows, dtype=dtype), right)


@pytest.mark.parametrize(("kind", "dtype"), [(object, int), (object, object), (int, object)])
def test_nor_is_one_of_pythons_integers_rounded(kind, dtype):
    def product(a, b):
        left, right = np.array([a], kind), np.array([b], kind)
        return harrow.einsum("i,i->i", left, right, dtype=dtype, casting="unsafe")[0]

    with pytest.raises(OverflowError):
        product(2**30 + 1, 2**30 - 1)
    assert isinstance(product(6, 7), numbers.Integral)
    assert product(6, 7) == 42


@pytest.mark.parametrize("on_cluster", [False, True])
def test_an_option_is_any_kind_of_number_or_is_refused_by_name(client, on_cluster):
    def contract(**options):
        where = client if on_cluster else None
        return harrow.contract([np.ones(2)] * 2, ["i", "i"], "", client=where, **options).value

    for atol in np.longdouble(1e-3), Fraction(1, 100), Decimal("1e-3"), math.inf:
        assert contract(atol=atol, path=np.array([[0, 1]])) == 2
    for name in "atol", "tolerance", "seed":
        for value in np.array([1e-3, 1]), 1j, math.nan, np.random.default_rng(0):
            with pytest.raises(harrow.Refused, match=f"the option {name} must be"):
                contract(**{name: value})


def test_an_infinite_tolerance_raises_no_alarm_and_bounds_nothing():
    ones, options = np.ones(2), {"tolerance": math.inf}
    assert harrow.contract([np.zeros(2), ones], ["i", "i"], "", **options).value == 0
    signed = harrow.contract([np.array([2.0, -1.0]), ones], ["i", "i"], "", **options)
    assert signed.assurance == "measured"


@pytest.mark.parametrize("entry", [np.float16(3e-5), np.float32(1e-38), np.complex64(3e38 + 3e38j)])
def test_but_whatever_it_holds_is_given(entry):
    assert harrow.einsum("i->i", np.array([entry]), dtype=entry.dtype)[0] == entry


def test_a_client_moves_the_work_to_its_cluster(client):
    a, b = arrays((2, 3), (3, 4))
    assert_same(harrow.einsum("ab,bc", a, b, client=client, name="einsum"), a @ b)
    assert [job.state for job in client.jobs(name="einsum")] == ["done"]


@pytest.mark.parametrize("equation", ["ab", "ab,bc,cd", "ab,b.c", "ab,bc->z", "a,bc"])
def test_a_bad_equation_is_refused(equation):
    with pytest.raises(harrow.Refused):
        harrow.einsum(equation, *arrays((2, 3), (3, 4)))


@pytest.mark.parametrize(
    ("equation", "shapes"),
    [
        ("ab,bc->ac", [(2, 0), (0, 3)]),
        ("ab,bc->ac", [(0, 2), (2, 3)]),
        ("aa,b->", [(0, 0), (2,)]),
        ("ab,ab->b", [(1, 2), (0, 2)]),
        ("...a,...a->...", [(0, 2), (1, 2)]),
    ],
)
def test_axes_of_size_0_are_as_in_numpy(client, equation, shapes):
    arrays = [np.ones(shape) for shape in shapes]
    expected = np.einsum(equation, *arrays)
    for options in ({}, {"client": client}):
        found = harrow.einsum(equation, *arrays, **options)
        assert found.shape == expected.shape and not found.any()


def test_the_environment_of_an_empty_tensor_is_empty(client):
    for options in ({}, {"client": client}):
        network = [np.ones((3, 0)), np.ones(3)], ["ab", "a"], ""
        empty, other = harrow.contract(*network, environments=True, **options).environments
        assert empty.shape == (3, 0) and other.value.tolist() == [0, 0, 0]


def test_an_empty_result_makes_no_job(client):
    with pytest.raises(harrow.Refused, match=r"shape \(0, 3\) is empty"):
        client.submit([np.ones((0, 3))], ["ab"], "ab")


def test_floats_give_no_integer_that_is_rounded_or_wrapped_around():
    def square(entry, dtype):
        return harrow.einsum("i,i", [entry], [entry], dtype=dtype, casting="unsafe")

    for entry, dtype in [(2.0**30 + 1, np.int64), (1e15 + 0.5, np.int64), (100.5, np.int8)]:
        with pytest.raises(OverflowError):
            square(entry, dtype)
    assert (square(7.0, int), square(1.5, int), square(11.3, np.int8)) == (49, 2, 127)


def test_floats_with_fractions_give_no_integer_that_doubles_cannot_tell():
    large = [2.0**30 + 1, 0.5], [2.0**30 + 1, 2.0]
    cancelling = [2.0**30 + 11, -(2.0**30), 0.5], [2.0**30 + 11, 2.0**30 - 2.0**21, 2.0]
    for entries in large, cancelling:
        with pytest.raises(OverflowError, match="last unit"):
            harrow.einsum("i,i", *entries, dtype=int, casting="unsafe")


@pytest.mark.parametrize("dtype", ["m8[s]", "M8[s]", "U5", "S5", "V8"])
def test_a_type_that_is_no_number_is_refused(dtype):
    with pytest.raises(TypeError, match="einsum gives no"):
        harrow.einsum("i,i", [1e30], [1.5], dtype=dtype, casting="unsafe")


def test_a_type_or_an_out_that_numpy_refuses_is_refused():
    with pytest.raises(TypeError, match="bfloat16"):
        harrow.einsum("i,i", [1e30], [1e30], dtype=ml_dtypes.bfloat16, casting="unsafe")
    with pytest.raises(ValueError, match="2 axes"):
        harrow.einsum("i->i", [1.0, 2.0], out=np.zeros((3, 2)))


@pytest.mark.parametrize("least", [0, -(10**4)])
@pytest.mark.parametrize("options", [{}, {"min_slices": 4}])
def test_integers_are_given_if_no_sum_can_pass_the_last_unit(least, options):
    a, b, c = np.random.default_rng(0).integers(least, 10**4, (3, 150, 150))
    assert np.array_equal(harrow.einsum("ab,bc,cd->ad", a, b, c, **options), a @ b @ c)


@pytest.mark.parametrize("steps", [20, 100, 200])
@pytest.mark.parametrize("ends", [[64, 66, 67], [0, 64, 66, 67]])
def test_a_true_is_not_lost_beside_far_larger_counts(steps, ends):
    graph = np.zeros((68, 68), bool)
    graph[:64, :64] = graph[64:66, 64:66] = graph[66, 66] = True
    walk = [part for step in range(steps) for part in (graph, [step, step + 1])]
    try:
        found = harrow.einsum(*walk, np.eye(68, dtype=bool)[ends], ["end", steps], ["end"])
    except harrow.Inexact as alarm:
        assert alarm.cause == "underflow" and 64.0**-steps == 0
    else:
        assert found.tolist() == [end != 67 for end in ends]


def test_results_beyond_a_float_may_be_its_tensors():
    large, small = (harrow.contract([np.full(2, x)] * 2, "ij", "ij") for x in (1e200, 1e-200))
    assert harrow.einsum("ij,ij", large, small) == pytest.approx(4)
