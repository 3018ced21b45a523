"""Results beyond the range of a float, and arithmetic with them."""

import math
import operator
import pickle
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

import harrow


def result(mantissa, exp2, error=1e-15, assurance="measured", labels=None):
    mantissa = np.array(mantissa, dtype=complex)
    return harrow.Result(mantissa, exp2, error, harrow.Stats(flops=8), assurance, labels=labels)


def test_value_is_the_mantissa_times_a_power_of_two():
    assert result(0.75 - 0.5j, 3).value == 6 - 4j
    assert result([0.5, 0], 1024).value.tolist() == [2.0**1023, 0]
    assert result(0, 10**12).value == 0


@pytest.mark.parametrize("exp2", [1026, 5771, 10**12, -1060, -5771, -(10**12)])
def test_value_is_never_infinite_or_a_false_zero(exp2):
    with pytest.raises(OverflowError, match="beyond the range"):
        _ = result([0.6j, 0], exp2).value


def test_any_result_prints_readably_and_has_a_logarithm():
    assert repr(result(0.5 - 0.25j, 5772)) == (
        "Result(1.75430e+1737-8.77152e+1736j, error_estimate=1.0e-15, measured)"
    )
    assert len(repr(result(np.ones((100, 100)), -5000))) < 600
    assert result(-0.5, 5772).log() == pytest.approx(5771 * math.log(2) + math.pi * 1j)


def test_a_result_formats_like_a_number():
    huge = result(0.8949, 5772)
    assert f"{huge:.2e}" == "3.14e+1737"
    assert huge.log10() == pytest.approx(1737.4969, abs=1e-4)
    assert str(result([0.5 + 1e-17j, -0.5j, 0, 1 + 1e-9j], 0)) == "[0.5, -0.5j, 0, 1+1.00000e-9j]"
    assert f"{result(0.5 + 0.25j, 0):+.2f}" == "+0.50+0.25j"


@pytest.mark.filterwarnings("ignore:invalid value")
def test_what_is_not_finite_is_printed_and_hides_no_other_entry():
    spoilt = result([1, 2, 3j], 0) - np.array([0.5, np.nan, 0])
    assert f"{spoilt:.1f}" == "[0.5, NaN, 3.0j]"
    assert math.isinf(spoilt.error_estimate)
    assert str(result(1, 0) + np.inf) == "Infinity"


def test_results_divide_however_large_they_are():
    ratio = result([0.5, 0.25j], 9001) / result(0.5, 9000)
    assert ratio.value.tolist() == [2, 1j]
    assert 2e-15 <= ratio.error_estimate < 3e-15
    with pytest.raises(ZeroDivisionError):
        ratio / result(0, 0)


OPERATORS = [operator.add, operator.sub, operator.mul, operator.truediv]


@pytest.mark.parametrize("operation", OPERATORS)
def test_arithmetic_agrees_with_numpy_on_either_side_of_a_plain_operand(operation):
    a, b = np.random.default_rng(0).normal(size=(2, 2, 3, 2)) @ [1, 1j]
    for other in (b, b[0], np.float64(1.5), 2j, 3):
        for found, expected in [
            (operation(result(a, 3), other), operation(8 * a, other)),
            (operation(other, result(a, 3)), operation(other, 8 * a)),
            (operation(result(a, 3), result(other, -2)), operation(8 * a, other / 4)),
        ]:
            assert isinstance(found, harrow.Result)
            np.testing.assert_allclose(found.value, expected, rtol=1e-14)
    with pytest.raises(TypeError):
        operation(result(1, 0), "text")


def test_arithmetic_never_overflows_or_underflows():
    huge, tiny = result(0.75, 10**6), result(0.75, -(10**6))
    assert (huge * tiny).value == 0.5625
    assert (sum([tiny, tiny, tiny]) / tiny).value == 3
    assert huge + tiny == huge and huge != tiny and 0 < tiny < 1e-300 < huge
    assert (result(1, 5000) / 2**5001).value == 0.5
    assert (tiny**5000).log10() == pytest.approx(5000 * tiny.log10(), rel=1e-14)
    assert float((huge * 2) ** 0.5 / 2**500_000) == pytest.approx(1.5**0.5, rel=1e-15)
    assert float(huge**-1e-6) == pytest.approx(0.5 * 0.75**-1e-6, rel=1e-14)


def exactly(found):
    return Fraction(float(found.mantissa.real)) * Fraction(2) ** found.exp2


def test_the_error_of_a_long_formula_covers_the_truth():
    rng = np.random.default_rng(1)
    for _ in range(200):
        pairs = []
        for _ in range(6):
            error = rng.choice([0, 1e-15, 1e-9, 1e-3])
            found = result(rng.normal(), int(rng.integers(-3, 4)), error)
            pairs.append((found, exactly(found) * (1 + Fraction(error) * int(rng.choice([-1, 1])))))
        found, truth = pairs.pop()
        for other, its_truth in pairs:
            operation = rng.choice(OPERATORS)
            found, truth = operation(found, other), operation(truth, its_truth)
        found, truth = abs(found) ** 3, abs(truth) ** 3
        assert abs(truth / exactly(found) - 1) <= found.error_estimate


def test_cancellation_shows_in_the_error_and_a_zero_keeps_its_absolute_error():
    one = result(1, 0, 1e-12)
    assert (one - (1 - 1e-6)).error_estimate == pytest.approx(1e-6, rel=1e-3)
    assert (one - one).error_estimate == math.inf
    assert (one - one + 1).error_estimate == pytest.approx(2e-12, rel=1e-2)
    assert (1 / result(1, 0, 1.5)).error_estimate == math.inf
    assert (result(4, 0, 1e-8) ** 0.5).error_estimate == pytest.approx(0.5e-8, rel=1e-3)

    entries = result([1, 1e-4, 0], 0, 1e-12)
    assert [entry.error_estimate for entry in entries] == pytest.approx([1e-12, 1e-8, math.inf])
    assert sum(abs(entries) ** 2).error_estimate < 1e-11


def test_the_assurance_is_the_weakest_of_the_operands():
    bounded, measured, unchecked = (
        result([1], 0, assurance=word) for word in ("bounded", "measured", "unchecked")
    )
    assert abs(2 * bounded - bounded)[0].assurance == "bounded"
    assert (bounded / measured).assurance == (measured + bounded).assurance == "measured"
    assert (measured * unchecked).real.assurance == "unchecked"


def test_a_result_converts_to_plain_numbers_but_never_drops_an_imaginary_part():
    assert float(result(0.75 + 1e-17j, 2)) == 3
    assert complex(result(0.5 + 0.25j, 2).conj()) == 2 - 1j
    assert float(result(0.5 + 0.25j, 2).imag) == 1
    assert f"{-abs(result(3 + 4j, 0)):.1f}" == "-5.0"
    assert np.asarray(result([1, 2j], 1)).tolist() == [2, 4j]
    assert not result(0, 7)
    for wrong in (float, lambda entry: entry < 1, lambda entry: entry**0.5):
        with pytest.raises(TypeError, match="not real"):
            wrong(result(0.5 + 0.25j, 2))
    with pytest.raises(ValueError, match="negative"):
        result(-1, 0) ** 0.5
    with pytest.raises(OverflowError):
        float(result(1, 5000))


def test_a_result_rounds_to_an_integer():
    count = result(0.75 - 1e-15, 4)
    assert (round(count), int(count), round(count / 7, 2)) == (12, 11, 1.71)


def test_a_count_beyond_the_last_unit_of_doubles_gives_no_integer():
    count = result(0.75, 60)
    for whole in round, int:
        with pytest.raises(OverflowError, match="last unit"):
            whole(count)
    assert round(count, 2) == float(count)


@pytest.mark.parametrize("whole", [round, int])
def test_nor_does_one_whose_error_is_over_half_a_unit(whole):
    def product(a, b):
        return harrow.contract([np.array([a], float), np.array([b], float)], "ii", "")

    with pytest.raises(OverflowError, match="last unit"):  # It is 1, and comes out as 0.
        whole(product(2**30, 2**30) - product(2**30 + 1, 2**30 - 1))
    assert whole(product(2**15, 2**15) - product(2**15 + 1, 2**15 - 1)) == 1


def test_numpy_takes_logarithms_at_any_scale_and_gives_plain_numbers_otherwise():
    huge = harrow.contract([np.full(2, 1e200)] * 3, ["a"] * 3, "")
    assert np.log10(huge) == pytest.approx(600 + math.log10(2))
    assert np.log(huge) == pytest.approx(huge.log()) and np.isrealobj(np.log(huge))
    assert (np.ones(2) * huge > np.float64(1)).all()
    matrix = result([[1, 2], [3, -4]], 1)
    assert np.abs(matrix).max() == 8 and (np.eye(2) @ matrix == matrix.value).all()


def test_sums_and_traces_keep_the_scale_the_labels_and_the_error():
    rho = result([[1, 2], [3, 4]], 9000, error=1e-12, labels=("ket", "bra"))
    assert float((rho / rho.trace())[1, 1]) == pytest.approx(0.8)
    assert float(np.sum(rho) / rho[0, 0]) == pytest.approx(10)
    assert rho.sum(-1).labels == ("ket",) and rho.T.labels == ("bra", "ket")
    assert rho.transpose()[0, 1] == rho[1, 0]
    assert rho.sum().error_estimate >= 4 * 4e-12 / 10  # Each entry may be off by 1e-12 of 4.


def test_labels_follow_indexing_and_decide_which_axes_meet():
    values = np.arange(8).reshape(2, 2, 2)
    tensor = result(values, 0, labels=("a", "b", 7))
    assert tensor.shape == (2, 2, 2) and tensor[1, 0, 1].value == 5
    assert tensor[0].labels == ("b", 7) and tensor[..., 0, :1].labels == ("a", 7)
    assert tensor[[0, 1]].labels is None
    assert (tensor[{7: 1, "a": 0}] == values[0, :, 1]).all()

    total = tensor + tensor.transpose(7, "a", "b")
    assert (total == 2 * values).all() and (total / tensor[1, 1, 1]).labels == ("a", "b", 7)
    with pytest.raises(ValueError, match="do not match"):
        tensor[0] + tensor[:, 0]
    with pytest.raises(KeyError, match="'c'"):
        tensor[{"c": 0}]


def test_a_contraction_labels_its_result(client):
    network = [np.ones((2, 3)), np.ones((3, 4))], [("i", "j"), ("j", (0, 1))]
    assert harrow.contract(*network).labels == ("i", (0, 1))
    assert harrow.contract(*network, [(0, 1), "i"], client=client).labels == ((0, 1), "i")


def test_results_and_errors_cross_between_processes():
    alarm = pickle.loads(pickle.dumps(harrow.Inexact(result(0.5, 1), "underflow", "why")))
    assert alarm.result.value == 1
    assert alarm.result.stats.flops == alarm.result.stats["flops"] == 8


@pytest.mark.parametrize("phase", [1, 1j])
def test_a_divisor_that_spans_the_doubles_gives_a_finite_quotient_within_its_estimate(phase):
    ones = result([1, 1], 0, 1e-16)
    quotient = ones / (phase * np.array([1e15, 1e-300]))
    assert abs(quotient.value[1] * phase * 1e-300 - 1) < quotient.error_estimate < 1e-7


@pytest.mark.parametrize("divisor", [3, 3j, np.array([3, 3, 3])], ids=str)
def test_an_ordinary_divisor_keeps_all_digits_of_the_smallest_entries(divisor):
    weights = np.array([1, 1.2345e-295, 1.2345e-305])
    quotient = result(weights, 0, 1e-16) / divisor
    assert np.allclose(quotient.value, weights / divisor, rtol=1e-15, atol=0)


def test_a_complex_quotient_of_subnormal_entries_is_within_its_estimate():
    dividend, divisor = np.array([0.5, 7j * 2.0**-1074]), np.array([0.5, (3 + 4j) * 2.0**-1074])
    quotient = result(dividend, 0, 0) / divisor
    assert abs(quotient.value[1] - 7j / (3 + 4j)) <= quotient.error_estimate * abs(
        quotient.value[1]
    )


@pytest.mark.parametrize("small", [1.1e-160, 1.1e-200])
def test_a_product_that_underflows_is_within_its_estimate(small):
    product = result(np.array([1, small, 0]), 0, 0) * np.array([0, small, 1])
    truth = np.longdouble(small) ** 2
    found = np.ldexp(np.longdouble(product.mantissa[1].real), product.exp2)
    assert abs(found - truth) <= product.error_estimate * truth


def test_results_in_a_list_keep_their_errors():
    poor, good = result(0.5, 3, 0.01, "unchecked"), result(0.5, 1, 0, "bounded")
    for operand in ([poor, good], ([poor, 1], [poor, good])):
        product = result([1, 1], 0, 0, "bounded") * operand
        assert (product.value == [4, 1]).all()
        assert 0.01 <= product.error_estimate < 0.011 and product.assurance == "unchecked"
    assert np.multiply([poor, good], good).error_estimate >= 0.01


@pytest.mark.parametrize("entries", [[1, 2e-11j], [1 + 5e-11j]])
def test_a_root_counts_the_imaginary_part_that_it_drops(entries):
    root = result(entries, 0) ** 0.5
    assert np.abs(root.value - np.sqrt(entries)).max() <= root.error_estimate


@pytest.mark.parametrize("exp2", [2000, 10**12])
def test_a_zero_beside_a_huge_entry_compares_as_zero(exp2):
    weights = result([0.5, 0], exp2)
    assert (weights == 1).tolist() == [False, False] and (weights != 1).all()
    assert (weights >= 1).tolist() == (weights > -0.0).tolist() == [True, False]
    assert (weights < 1).tolist() == (weights <= 1).tolist() == [False, True]
    assert (result([0.5, 0], -exp2) > [1, 0]).tolist() == [False, False]
    assert (result([0.5, 0.5], -exp2) > [1, 0]).tolist() == [False, True]


def test_an_infinity_equals_itself():
    endless = result(np.inf, 0)
    assert endless == np.inf
    assert endless != -np.inf


def test_a_small_item_beside_a_huge_one_is_compared_by_itself():
    pair, huge, three = result([1, 2], 0), result(0.5, 2000), result(3, 0)
    assert (pair < [huge, three]).all() and (pair * 0 != [huge, three]).all()
    assert np.greater([huge, three], pair).all() and np.less(pair, (huge, 3)).all()
    assert (pair < [[huge, three], [1, three]]).tolist() == [[True, True], [False, True]]
    assert (pair < [[huge], [pair[1]]]).tolist() == [[True, True], [True, False]]
    assert (result([[1, 4], [4, 2]], 0) < [huge, three]).tolist() == [[True, False], [True, True]]
    assert (three >= [huge, three, 4]).tolist() == [False, True, False]
    assert (np.array([1e300, 1e-300]) > pair * 0).all()


@pytest.mark.parametrize("container", [list, tuple, np.array])
def test_integers_too_large_for_numpy_are_compared_item_by_item(container):
    huge = result([0.5, 0.25], 1401)
    assert (huge == container([2**1400, 2])).tolist() == [True, False]
    assert (container([2**1400, 2]) != huge).tolist() == [False, True]
    assert (result([0.5, 0.25], 3) == container([10**400, 2])).tolist() == [False, True]
    assert (huge > container([[10**400, 10**500]])).tolist() == [[True, False]]
    assert (huge / container([2**1400, 2**1400])).value.tolist() == [1, 0.5]


@pytest.mark.parametrize("kind", [Fraction, Decimal])
def test_fractions_and_decimals_are_compared_as_numbers(kind):
    assert result(-0.5, -1) == kind("-0.25")
    assert result(0.5, 0) != kind(0)
    assert kind("1e-400") > result(0.5, -1400)
    assert (result([0.5, 0], 0) == [kind("0.5"), kind("1e-400")]).tolist() == [True, False]


MASKED = np.ma.array([1.0, 2.0], mask=[False, True])


@pytest.mark.parametrize("operand", [MASKED, [MASKED], ([MASKED],), np.ma.masked])
def test_what_lies_under_a_mask_is_never_computed_with(operand):
    for operation in (operator.add, operator.mul, operator.eq, operator.lt, np.multiply):
        with pytest.raises(ValueError, match="masked"):
            operation(result([1, 1], 0), operand)
    assert list((result([1, 1], 0) * np.ma.array([1.0, 2.0])).value) == [1, 2]


def test_an_inexact_problem_stays_withheld_in_a_pickle_of_the_last_release():
    """It holds the sums of 0.3 times (1e-6, 2e-6, 3e-6) and times (1, 3e-14, -1)."""
    sweep = pickle.loads((Path(__file__).parent / "releases/sweep-7.pickle").read_bytes())
    for one in sweep, pickle.loads(pickle.dumps(sweep)):
        assert float(one[0]) == pytest.approx(1.8e-6)
        with pytest.raises(harrow.Inexact):
            np.asarray(one)
