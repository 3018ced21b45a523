"""The simplification of a circuit's network leaves its value as it was."""

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
from harrow.circuits.exact_zeros import simplified


def test_a_wire_that_meets_itself_on_a_gate_is_reversed_on_both_axes():
    gates = [("H", 0), ("CX", 0, 1), ("CX", 0, 1), ("X", 0), ("CX", 0, 2), ("H", 0)]
    circuit = qtn.Circuit.from_gates(gates)
    assert harrow.amplitude(circuit, "000").value == pytest.approx(0.5)
    found = harrow.amplitudes(circuit, ["000", "101", "011"])
    assert found.value == pytest.approx([0.5, -0.5, 0])


def test_networks_of_sparse_integers_keep_their_value_exactly():
    def value(tensors):
        return np.einsum(*(part for tensor in tensors for part in tensor), output)

    for seed in range(2000):
        rng = np.random.default_rng(seed)
        sizes = rng.choice([1, 2, 2, 2, 2, 3], 7)
        inputs = [rng.integers(7, size=rng.integers(4)).tolist() for _ in range(5)]
        tensors = [
            (rng.integers(1, 9, sizes[axes]) * (rng.random(sizes[axes]) < 0.6), axes)
            for axes in inputs
        ]
        output = sorted({label for axes in inputs for label in axes if label < 2})
        simple = simplified(tensors, output)
        assert all(len(set(axes)) == len(axes) for _, axes in simple), seed
        assert np.array_equal(value(simple), value(tensors)), seed
