"""A sample of tests/random_circuits.py."""

import pytest

from . import random_circuits


@pytest.mark.parametrize("form", random_circuits.FORMS)
def test_random_circuits_agree_with_a_plain_state_vector(form):
    first = 30 * random_circuits.FORMS.index(form)
    seeds = range(first, first + 30)
    assert not [fault for seed in seeds for fault in random_circuits.faults(seed, [form])]
