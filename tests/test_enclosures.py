"""Wherever a result is called `bounded`, its exact value lies within its estimate."""

import itertools
import math
from fractions import Fraction

import numpy as np
import pytest

import harrow

SAMPLES = 12


def wide_ring(rng: np.random.Generator) -> tuple[list[np.ndarray], list[list[int]]]:
    """Its entries are not negative, and no double holds their ratios. Some tensors are shared."""
    length, span = rng.integers(2, 6), rng.choice([300, 600, 1000])
    arrays = []
    for number in range(length):
        shape = (SAMPLES,) * (number < 2 or rng.random() < 0.5) + (2, 2)
        entries = np.ldexp(rng.uniform(1, 2, shape), rng.integers(-span - 60, span, shape))
        arrays.append(entries * (rng.random(shape) < 0.85))
    return arrays, [[k, (k + 1) % length] for k in range(length)]


def exact_trace(matrices: list[np.ndarray]) -> Fraction:
    return sum(
        math.prod(Fraction(matrix[spins[k - 1], spins[k]]) for k, matrix in enumerate(matrices))
        for spins in itertools.product((0, 1), repeat=len(matrices))
    )


def sample_of(arrays: list[np.ndarray], sample: int) -> list[np.ndarray]:
    return [array[sample] if array.ndim == 3 else array for array in arrays]


@pytest.mark.parametrize("way", ["alone", "samples", "complex samples", "cluster"])
def test_no_underflow_escapes_a_bounded_estimate(way, request):
    where = {"client": request.getfixturevalue("client")} if way == "cluster" else {}
    rings, passed = 4 if where else 60, 0
    for seed in range(rings):
        arrays, inputs = wide_ring(np.random.default_rng(seed))
        if way == "complex samples":
            phases = np.where(np.arange(SAMPLES) == 0, 1j, 1)
            results = harrow.contract_many([*arrays, phases], [*inputs, []], ())
        elif way != "alone":
            results = harrow.contract_many(arrays, inputs, (), **where)
        for sample in range(1, SAMPLES):
            own = sample_of(arrays, sample)
            try:
                result = harrow.contract(own, inputs, ()) if way == "alone" else results[sample]
            except harrow.Inexact as alarm:
                assert alarm.cause == "underflow"
                continue
            value = Fraction(float(result.mantissa.real)) * Fraction(2) ** int(result.exp2)
            assert abs(value - exact_trace(own)) <= Fraction(result.error_estimate) * value, seed
            passed += result.assurance == "bounded"
    assert passed > rings * SAMPLES / 2
