"""Results beyond the range of a float."""

import math
import pickle

import numpy as np
import pytest

import harrow


def result(mantissa, exp2):
    return harrow.Result(np.array(mantissa, dtype=complex), exp2, 1e-15, harrow.Stats(flops=8))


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
        "Result(1.75430e+1737-8.77152e+1736j, error_estimate=1.0e-15, unchecked)"
    )
    assert len(repr(result(np.ones((100, 100)), -5000))) < 600
    assert result(-0.5, 5772).log() == pytest.approx(5771 * math.log(2) + math.pi * 1j)


def test_a_result_formats_like_a_number():
    huge = result(0.8949, 5772)
    assert f"{huge:.2e}" == "3.14e+1737"
    assert huge.log10() == pytest.approx(1737.4969, abs=1e-4)
    assert str(result([0.5 + 1e-17j, -0.5j, 0, 1 + 1e-9j], 0)) == "[0.5, -0.5j, 0, 1+1.00000e-9j]"
    assert f"{result(0.5 + 0.25j, 0):+.2f}" == "+0.50+0.25j"


def test_results_divide_however_large_they_are():
    ratio = result([0.5, 0.25j], 9001) / result(0.5, 9000)
    assert ratio.value.tolist() == [2, 1j]
    assert ratio.error_estimate == 2e-15
    with pytest.raises(ZeroDivisionError):
        ratio / result(0, 0)


def test_results_and_errors_cross_between_processes():
    alarm = pickle.loads(pickle.dumps(harrow.Inexact(result(0.5, 1), "underflow", "why")))
    assert alarm.result.value == 1
    assert alarm.result.stats.flops == alarm.result.stats["flops"] == 8
