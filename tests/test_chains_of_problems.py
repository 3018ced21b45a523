"""Random chains of every operation on problems, beside a model of 60 digits (journal/bugs/N1090).

Each entry is within its own estimate. If nothing cancelled in it, it is right to 1e-10.
An exception needs a reason that the model shows. For more seeds, set HARROW_CHAINS=START:STOP.
"""

import contextlib
import decimal
import math
import operator
import os
import pickle
import random
import re
from decimal import Decimal
from fractions import Fraction

import numpy as np

import harrow

from .precise import CONTEXT, Precise

SEEDS = range(*map(int, os.environ.get("HARROW_CHAINS", "0:60").split(":")))
TOLERANCE = Decimal("1e-10")
NUMBER = re.compile(r"([+-]?[0-9.]+e[+-][0-9]+)(j?)")
UFUNCS = {
    operator.add: np.add,
    operator.sub: np.subtract,
    operator.mul: np.multiply,
    operator.truediv: np.divide,
    operator.lt: np.less,
    operator.le: np.less_equal,
    operator.gt: np.greater,
    operator.ge: np.greater_equal,
    operator.eq: np.equal,
    operator.ne: np.not_equal,
}
ARITHMETIC, ORDERINGS, COMPARISONS = list(UFUNCS)[:4], list(UFUNCS)[4:8], list(UFUNCS)[4:]


def each(function, *arrays):
    return np.asarray(np.frompyfunc(function, len(arrays), 1)(*arrays), object)


def model(plain):
    return each(Precise.of, np.array(plain, object))


def require_close(found: Precise, due: Precise, tolerance=TOLERANCE):
    assert due.has_cancelled or (found - due).size <= tolerance * due.size, (found, due)


def any_may_be_complex(due):
    return any(one.im or one.has_cancelled for one in np.ravel(due))


def any_may_be_zero(due):
    return any(not one.size or one.has_cancelled for one in np.ravel(due))


def may_reach_zero(one):
    """It is below the most that its estimate may be."""
    return one.terms and not one.size > TOLERANCE * one.terms


def may_have_no_limit(due):
    """The model makes the terms endless if a divisor has cancelled."""
    return any(not one.terms.is_finite() for one in np.ravel(due))


def any_may_not_fit(due):
    return any(
        one.has_cancelled or (one.size and not 1e-307 < one.size < 1e307) for one in np.ravel(due)
    )


def excusing(error, has_reason):
    return contextlib.suppress(*[error] * bool(has_reason))


def share_terms(due):
    """The entries of one tensor have one error."""
    terms = max(one.terms for one in due.flat)
    return each(lambda one: Precise(one.re, one.im, terms), due)


class Chain:
    """`found` is a result, and `due` an array of what its entries should be."""

    def __init__(self, seed):
        self.rng, self.pick = np.random.default_rng(seed), random.Random(seed).choice
        self.phases = self.pick([[1], [1], [1, -1], [1, 1, 1j, 0.6 - 0.8j]])
        self.has_bad_problems = False
        shape = self.pick([(2,), (3,), (4,), (2, 2), (2, 3)])
        start = self.pick([self.sweep, self.sweep, self.ratios, self.single, self.amplitudes])
        self.found, self.due = start(shape)

    def numbers(self, shape, decades=(0, 8, 80, 160, 300)):
        sizes = 10 ** (self.pick(decades) * self.rng.uniform(-1, 1, shape))
        sizes = sizes * self.rng.uniform(1, 2, shape) * (self.rng.random(shape) > 0.03)
        return np.asarray(sizes * self.rng.choice(self.phases, shape))

    def factors(self, shape):
        """Each has a last axis to be summed, along which nothing cancels."""
        count = self.pick([2, 2, 3, 12])
        scales = self.numbers(shape, (0, 8, 50, 75, 150))[..., None]
        return [scales * self.rng.uniform(1, 2, (*shape, 2)) for _ in range(count)]

    def sweep(self, shape, labels=None):
        labels, factors = labels or "stuvwxyz"[: len(shape)], self.factors(shape)
        found = harrow.contract(factors, [(*labels, "a")] * len(factors), tuple(labels))
        return found, np.asarray(model(factors).prod(0).sum(-1))

    def single(self, shape):
        return self.sweep(())

    def samples(self, shape):
        """With two axes, each sample is a sweep."""
        factors, labels = self.factors(shape or (1,)), "a" if len(shape) < 2 else "ba"
        found = harrow.contract_many(factors, [labels] * len(factors), labels[:-1])
        return found[::-1], model(factors).prod(0).sum(-1)[::-1]

    def ratios(self, shape):
        samples, due = self.samples(shape)
        return (
            self.sweep(shape) if any_may_be_zero(due[0]) else (samples / samples[0], due / due[:1])
        )

    def amplitudes(self, shape):
        """The last qubit may be turned back, so that its 1 is forbidden."""
        angles = 10 ** -self.rng.uniform(30, self.pick([40, 88]), 3)  # They share one exponent.
        gates = [f"ry({2 * angle:.17e}) q[{qubit}];" for qubit, angle in enumerate(angles)]
        gates += [f"ry({angle}) q[3];" for angle in (0.75, 0.5, -1.25)]
        text = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[4];\n' + "\n".join(gates)
        bits = (self.rng.random((shape[0], 4)) < [0.5, 0.5, 0.5, 0.15]).astype(int)
        if bits[:, 3].any():
            bits[0] = 0  # Otherwise the error of a forbidden one may spoil the whole.
        self.has_bad_problems = bits[:, 3].any()
        one = Precise.of(1)
        allowed = np.where(bits[:, :3], model(angles), one).prod(1)
        return harrow.amplitudes(text, bits), np.where(bits[:, 3], one - one, allowed)

    def plain(self, shape):
        numbers = self.numbers(shape)
        wide = numbers * np.longdouble(10) ** self.rng.integers(-2000, 2000, shape)
        whole = self.rng.integers(-3, 4, shape) * self.pick([1, 2**60 + 1])
        huge = each(lambda power: 3 * Fraction(10) ** power, self.rng.integers(-900, 900, shape))
        exact = [huge.tolist(), each(math.ceil, huge).tolist(), whole]
        plain = self.pick([numbers, numbers[()], numbers.tolist(), wide, *exact])
        return plain, model(plain)

    def other_sweep(self, shape):
        labels = self.found.labels
        if shape == self.due.shape and type(labels) is tuple:  # Axes meet by their labels.
            found, due = self.sweep(shape[::-1], labels[::-1])
            return found, due.T
        found, due = self.sweep(shape)
        return found[None][0], due

    def listed(self, shape):
        found, due = self.pick([self.sweep, self.samples])(shape or self.due.shape or (2,))
        return self.pick([list, tuple])(found), due

    def itself(self, shape):
        factor = self.pick([1, -1, 1 + 1e-9])
        return self.found * factor, each(operator.mul, self.due, model(factor))

    def environments(self, shape):
        """Of the first tensor in each sample."""
        if self.due.shape[-1:] not in [(), (1,), (2,)]:
            return self.plain(shape)
        factors = self.factors(self.due.shape[-2:-1] or (3,))
        samples = harrow.contract_many(factors, "a" * len(factors), (), environments=True)
        due = [share_terms(row) for row in model(factors[1:]).prod(0)]
        return [sample.environments[0] for sample in samples], np.array(due)

    def operand(self):
        own = self.due.shape
        wider = (2, *(1 for _ in own)) if len(own) < 2 else (*own[:-1], 1)
        kinds = [self.single, self.samples, self.listed, self.itself, self.environments]
        kind = self.pick([*kinds, *[self.plain] * 3, *[self.other_sweep] * 2])
        return kind(self.pick([own, own, own[1:], (), wider]))

    def both_sides(self):
        other, its_due = self.operand()
        order = self.pick([1, -1])
        due, labels = (self.due, its_due), getattr(other, "labels", None)
        if order < 0 and labels and labels != self.found.labels:  # The first one's order holds.
            due = self.due.T, its_due.T
        return (self.found, other)[::order], due[::order]

    def combine(self):
        operation, (found, due) = self.pick(ARITHMETIC), self.both_sides()
        with excusing(ZeroDivisionError, any_may_be_zero(due[1])):
            return self.pick([operation, UFUNCS[operation]])(*found), each(operation, *due)

    def power(self):
        exponent = self.pick([0, 1, 2, 3, 7, -1, -2, 2.0, 0.5, 0.01, -1.5, Fraction(1, 3)])
        is_root = exponent % 1
        may_have_none = any_may_be_complex(self.due) or any(one.re < 0 for one in self.due.flat)
        with (
            excusing(ZeroDivisionError, exponent < 0 and any_may_be_zero(self.due)),
            excusing((TypeError, ValueError), is_root and may_have_none),
        ):
            found = self.found**exponent
            for one in self.due.flat if is_root else ():
                require_close(abs(one), one)
            return found, each(lambda one: one**exponent, self.due)

    def part(self):
        same = [(one, one) for one in (abs, operator.neg, operator.pos)]
        others = [
            (operator.attrgetter("real"), Precise.real_part),
            (operator.attrgetter("imag"), Precise.imaginary_part),
            (operator.methodcaller("conj"), Precise.conjugate),
            (lambda one: pickle.loads(pickle.dumps(one)), operator.pos),
        ]
        of_result, of_entry = self.pick(same + others)
        return of_result(self.found), each(of_entry, self.due)

    def select(self):
        found, due, labels = self.found, self.due, self.found.labels
        if not due.ndim:
            return found[None], due[None]
        places = self.rng.integers(len(due), size=2)
        mask = np.isin(range(len(due)), places)
        index = self.pick([-1, (..., 0), slice(None, None, -1), list(places), mask])
        ways = [(lambda: found[index], due[index])] * 2
        ways += [(lambda: found.T, due.T), (lambda: np.transpose(found), due.T)]
        if labels:
            ways.append((lambda: found[{labels[-1]: 0}], due[..., 0]))
            ways.append((lambda: found.transpose(*labels[::-1]), due.T))
        take, taken = self.pick(ways)
        return take(), taken

    def total(self):
        found, due = self.found, self.due
        if not due.ndim:
            return found.sum(), due
        axis = self.pick([None, 0, -1, tuple(range(due.ndim))])
        options = {"axis": axis, "keepdims": self.pick([False, True])}
        ways = [(np.sum(found, **options), due.sum(**options))] * 2 + [(sum(found), due.sum(0))]
        return self.pick([*ways, (found.trace(), due.trace())] if due.ndim == 2 else ways)

    def check_entries(self):
        assert self.found.shape == self.due.shape
        errors, sizes = [], []
        for place, due in np.ndenumerate(self.due):
            with excusing(harrow.Inexact, self.has_bad_problems and due.has_cancelled):
                try:
                    entry = self.found[place]
                except harrow.Inexact as alarm:
                    if may_have_no_limit(due) and alarm.result.error_estimate == math.inf:
                        continue
                    raise
                found = Precise.of(entry.mantissa, entry.exp2)
                errors.append((found - due).size - due.size / 10**40)
                sizes.append(found.size)
                assert not errors[-1] > Decimal(entry.error_estimate) * found.size, (entry, due)
                assert due.has_cancelled or entry.error_estimate <= 1000 * TOLERANCE, (entry, due)
                require_close(found, due)
        if len(errors) == self.due.size:
            assert not max(errors) > Decimal(self.found.error_estimate) * max(sizes)

    def check_comparison(self):
        operation, (found, due) = self.pick(COMPARISONS), self.both_sides()
        if self.rng.random() < 0.2:
            found, due = zip(self.samples((3,)), self.plain(self.pick([(), (3,)])), strict=True)
        differences = each(operator.sub, *due)
        with excusing(TypeError, operation in ORDERINGS and any_may_be_complex(differences)):
            is_ufunc = self.pick([False, any(isinstance(one, harrow.Result) for one in found)])
            verdicts = (UFUNCS[operation] if is_ufunc else operation)(*found)
            assert np.shape(verdicts) == differences.shape
            for verdict, one in zip(np.ravel(verdicts), differences.flat, strict=True):
                if operation in ORDERINGS:
                    require_close(one.real_part(), one, 1000 * TOLERANCE)
                assert one.has_cancelled or verdict == operation(one.re or one.im, 0)

    def check_plain_numbers(self):
        due, count = self.due, Precise.of(self.due.size)
        ways = [
            (operator.attrgetter("value"), due),
            (np.asarray, due),
            (np.abs, each(abs, due)),
            (np.conj, each(Precise.conjugate, due)),
            (np.square, due * due),
            (np.prod, due.prod()),
            (np.cumsum, due.cumsum()),
            (np.mean, due.sum() / count),
        ]
        convert, due = self.pick(ways if due.ndim else [*ways, (complex, due), (float, due)])
        with (
            excusing(OverflowError, any_may_not_fit(self.due) or any_may_not_fit(due)),
            excusing(OverflowError, convert is np.prod and any_may_not_fit(self.due.cumprod())),
            excusing(TypeError, convert is float and any_may_be_complex(due)),
            np.errstate(invalid="ignore"),
        ):
            each(require_close, model(convert(self.found)), due)

    def check_logarithms(self):
        ways = [
            lambda z: z.log(),
            lambda z: z.log10() * math.log(10) + 1j * z.log().imag,
            lambda z: np.log(z + 0j),
            lambda z: np.log2(z + 0j) * math.log(2),
            lambda z: np.log10(z + 0j) * math.log(10),
        ]
        try:
            with np.errstate(divide="ignore", invalid="ignore"):
                logs = np.ravel(self.pick(ways)(self.found))
        except harrow.Inexact:
            if any(map(may_reach_zero, self.due.flat)):
                return
            raise
        for log, due in zip(logs, self.due.flat, strict=True):
            size = Precise(Decimal(log.real).exp(), Decimal(0), Decimal(0))
            found = size * Precise.of(np.exp(1j * log.imag)) if size.re else size
            require_close(found, due, TOLERANCE + Decimal(4 * math.ulp(log.real) if size.re else 0))

    def check_text(self):
        if self.due.size <= 16:  # More are abridged.
            words = f"{self.found:.14e}".replace("[", "").replace("]", "").split(",")
            for word, due in zip(map(str.strip, words), self.due.flat, strict=True):
                if word == "inexact":
                    assert (self.has_bad_problems and due.has_cancelled) or may_have_no_limit(due)
                    continue
                parts = {unit: Decimal(digits) for digits, unit in NUMBER.findall(word)}
                zero = Decimal(0)
                require_close(Precise(parts.get("", zero), parts.get("j", zero), zero), due)

    def excusing_alarms(self):
        is_unlimited = may_have_no_limit(self.due) and self.found.error_estimate == math.inf
        return excusing(harrow.Inexact, self.has_bad_problems or is_unlimited)

    def run(self, length):
        self.check_entries()
        steps = [*[self.combine] * 4, self.power, self.part, self.select, self.total]
        checks = [self.check_plain_numbers, self.check_logarithms, self.check_text]
        for _ in range(length):
            with self.excusing_alarms():
                self.pick([*checks, self.check_comparison])()
            with self.excusing_alarms():
                if outcome := self.pick(steps)():
                    self.found, self.due = outcome[0], np.asarray(outcome[1])
            self.check_entries()


def test_each_entry_of_a_random_chain_is_right_within_its_own_estimate():
    for seed in SEEDS:
        try:
            with decimal.localcontext(CONTEXT):
                Chain(seed).run(6)
        except Exception as error:
            raise AssertionError(f"the chain of seed {seed} failed") from error
