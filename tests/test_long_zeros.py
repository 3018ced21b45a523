"""A product of hundreds of zeros is noise of any size, and passes by its `atol` all the same."""

import itertools

import numpy as np
import pytest

import harrow

SITES = 400
HALF = np.sqrt([0.5, 0.5])


def parity_of_plus_states():
    arrays, inputs = [], []
    for site in range(SITES):
        arrays += [HALF, np.diag([1.0, -1]), HALF]
        inputs += [(2 * site,), (2 * site, 2 * site + 1), (2 * site + 1,)]
    return arrays, inputs


def closed(arrays, inputs, **options):
    return harrow.contract(arrays, inputs, (), **options)


def batch(arrays, inputs, **options):
    return harrow.contract([*arrays, HALF, HALF], [*inputs, "t", "t"], "t", **options)[1]


def samples(arrays, inputs, **options):
    return harrow.contract_many([np.stack([HALF] * 8), *arrays[1:]], inputs, (), **options)[1]


def wide(arrays, inputs, **options):
    return closed(arrays, inputs, **options | {"precision": "wide"})


@pytest.mark.parametrize("kind", [closed, batch, samples, wide])
def test_it_passes_in_every_kind_of_job(kind):
    zero = kind(*parity_of_plus_states(), atol=1e-12, precision="double")
    assert abs(zero) < 1e-12


def test_so_does_the_mean_of_a_long_pauli_string():
    pairs = "".join(f"cz q[{a}], q[{b}];" for a, b in itertools.pairwise(range(SITES)))
    assert abs(harrow.expectations(f"qubit[{SITES}] q; h q; {pairs}", "Z" * SITES).value) < 1e-12


@pytest.mark.parametrize("kind", [closed, batch, samples])
def test_noise_beyond_the_atol_still_raises(kind):
    """Each factor's noise is about 2^-12, and in the loud run at least 1."""
    arrays, inputs = parity_of_plus_states()
    arrays[1::3] = [array * 2.0**41 for array in arrays[1::3]]
    with pytest.raises(harrow.Inexact):
        kind(arrays, inputs, atol=1e-12, precision="double")
