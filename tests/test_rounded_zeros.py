"""The few digits that a user's rounded entries leave in a zero are no cause for an alarm."""

import numpy as np
import pytest

import harrow


def assert_spectra_of_cosines(sites, decay=0):
    x = np.arange(sites)
    waves, weights = np.exp(-2j * np.pi * np.outer(x, x) / sites), np.exp(-decay * x / sites)
    for frequency in range(1, 5):
        cosine = np.cos(2 * np.pi * frequency * x / sites)
        found = harrow.contract([waves, cosine, weights], ["kx", "x", "k"], "k", precision="double")
        assert np.allclose(found.value, np.fft.fft(cosine) * weights, 0, 1e-12 * sites)


@pytest.mark.parametrize("sites", [100, 256, 512, 1000])
def test_a_spectrum_in_doubles_comes_with_its_zeros(sites):
    assert_spectra_of_cosines(sites)


@pytest.mark.parametrize("sites, decay", [(256, 14), (500, 14), (1000, 25)])
def test_also_if_a_filter_makes_those_far_smaller(sites, decay):
    assert_spectra_of_cosines(sites, decay)
