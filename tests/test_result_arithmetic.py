"""The arithmetic of results, beside exact fractions.

Each operand's truth lies at the very edge of its error. After any formula, each entry must be
within its own error of the truth. If it owes that error to a failed problem, and may leave all the
same, it must be within the tolerance.
"""

import operator
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
import pytest

from harrow.values import arithmetic, rule
from harrow.values.entries import normalised

SHAPE = (2, 3)
SLACK = 1 + Fraction(1, 10**9)  # Errors are kept as logarithms, which are rounded too.


@dataclass(frozen=True)
class Exact:
    re: Fraction
    im: Fraction = Fraction(0)

    def __add__(self, other):
        return Exact(self.re + other.re, self.im + other.im)

    def __sub__(self, other):
        return Exact(self.re - other.re, self.im - other.im)

    def __mul__(self, other):
        return Exact(
            self.re * other.re - self.im * other.im, self.re * other.im + self.im * other.re
        )

    def __truediv__(self, other):
        return self * Exact(other.re / other.square, -other.im / other.square)

    @property
    def square(self):
        return self.re**2 + self.im**2


def each(function, *arrays):
    return np.asarray(np.frompyfunc(function, len(arrays), 1)(*arrays), object)


def values_of(entries):
    def value(mantissa, exp2):
        scale = Fraction(2) ** int(exp2)
        return Exact(Fraction(mantissa.real) * scale, Fraction(mantissa.imag) * scale)

    return each(value, entries.mantissa, entries.exp2)


def errors_of(entries, log2_errors=None):
    """None where there is no limit."""

    def error(log2, exp2):
        if not np.isfinite(log2):
            return None if log2 > 0 else Fraction(0)
        return Fraction(2 ** (log2 % 1)) * Fraction(2) ** (int(log2 // 1) + int(exp2))

    return each(error, entries.log2_errors if log2_errors is None else log2_errors, entries.exp2)


def operand(rng, phases, shape=SHAPE, failures=0.0):
    """With `failures`, only that share of the entries has an error."""
    mantissa = rng.uniform(0.5, 1, shape) * rng.choice(phases, shape) * (rng.random(shape) > 0.05)
    exp2 = rng.integers(-1, 2, shape) * rng.choice([1, 30, 1500])
    failed = rng.random(shape) < failures
    log2_errors = rng.choice([-np.inf, -50, -30, -10, -2, 1], shape)
    if failures:
        log2_errors = np.where(failed, rng.choice([-30.0, -10, 1], shape), -np.inf)
    entries = normalised(np.asarray(mantissa), exp2, log2_errors)
    entries = rule.with_failures(entries, np.asarray(failed), "cancellation", "", are_zeros=False)
    turns = [Exact(Fraction(1)), Exact(Fraction(-1))]
    turns += [Exact(Fraction(3, 5), Fraction(-4, 5))] * np.iscomplexobj(mantissa)
    moves = each(lambda error: Exact(error) * turns[rng.integers(len(turns))], errors_of(entries))
    return entries, np.asarray(values_of(entries) + moves)


def step(rng, phases, failures, entries, truth):
    other, its_truth = operand(rng, phases, [SHAPE, SHAPE[1:], ()][rng.integers(3)], failures)
    cube = each(lambda one: one * one * one, truth)
    ways = [
        lambda: (arithmetic.add(entries, other), truth + its_truth),
        lambda: (arithmetic.subtract(other, entries), its_truth - truth),
        lambda: (arithmetic.subtract(arithmetic.add(entries, other), other), truth),
        lambda: (arithmetic.multiply(entries, other), truth * its_truth),
        lambda: (arithmetic.divide(entries, other), truth / its_truth),
        lambda: (arithmetic.divide(other, entries), its_truth / truth),
        lambda: (arithmetic.power(entries, Fraction(3)), cube),
        lambda: (
            arithmetic.power(entries, Fraction(-3)),
            each(Exact(Fraction(1)).__truediv__, cube),
        ),
        lambda: (arithmetic.part(entries, np.real), each(lambda one: Exact(one.re), truth)),
        lambda: (
            arithmetic.power(arithmetic.magnitude(entries), Fraction(2)),
            each(lambda one: Exact(one.square), truth),
        ),
        lambda: (arithmetic.total(arithmetic.stack([entries] * 2), 0), truth + truth),
        lambda: (arithmetic.add(arithmetic.total(entries, None), entries), truth + truth.sum()),
    ]
    try:
        return ways[rng.integers(len(ways))]()
    except ZeroDivisionError:
        return entries, truth


def formulas(phases, failures=0.0):
    for seed in range(60):
        rng = np.random.default_rng(seed)
        entries, truth = operand(rng, phases, failures=failures)
        for _ in range(3):
            entries, truth = step(rng, phases, failures, entries, truth)
            yield seed, entries, each(operator.attrgetter("square"), values_of(entries) - truth)


PHASES = {"real": [1.0, -1.0], "complex": [1, 1j, -0.6 + 0.8j]}


@pytest.mark.parametrize("kind", PHASES)
def test_each_entry_is_within_its_own_error(kind):
    tight = 0
    for seed, entries, squares in formulas(PHASES[kind]):
        for square, error in zip(squares.flat, errors_of(entries).flat, strict=True):
            if error is not None:
                assert square <= (error * SLACK) ** 2, seed
                tight += square > (error / 4) ** 2
    assert tight > 300, "the bounds should not be idle"


@pytest.mark.parametrize("kind", PHASES)
def test_what_may_leave_is_within_the_tolerance_unless_the_formula_itself_cancelled(kind):
    counts = [0, 0]
    for seed, entries, squares in formulas(PHASES[kind], failures=0.2):
        sizes = each(operator.attrgetter("square"), values_of(entries))
        terms = entries.doubts.log2_terms if entries.doubts else entries.log2_sizes()
        has_cancelled = entries.log2_sizes() < terms - 6
        for place, is_inexact in np.ndenumerate(rule.inexact(entries)):
            if entries.doubts and not has_cancelled[place]:
                counts[bool(is_inexact)] += 1
                assert is_inexact or squares[place] <= sizes[place] / (9 * 10**19), seed
    assert min(counts) > 100


@pytest.mark.parametrize("exponent", [Fraction(1, 2), Fraction(1, 3), Fraction(7, 5)])
def test_a_root_is_within_its_own_error(exponent):
    rng = np.random.default_rng(0)
    entries, truth = operand(rng, [1.0], (200,))
    roots = arithmetic.power(entries, exponent)
    for root, error, due in zip(values_of(roots), errors_of(roots), truth, strict=True):
        least, most = max(root.re - error * SLACK, 0), root.re + error * SLACK
        power = max(due.re, 0) ** exponent.numerator
        assert least**exponent.denominator <= power <= most**exponent.denominator
