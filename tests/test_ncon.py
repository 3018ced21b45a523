"""`harrow.ncon`."""

from typing import Any

import numpy as np
import pytest

import harrow


def test_the_negative_labels_give_the_order_of_the_axes() -> None:
    random = np.random.default_rng(0)
    first, second = random.normal(size=(2, 3, 5, 5)), random.normal(size=(3, 4))
    found = harrow.ncon([first, second], [[-2, 1, 7, 7], np.array([1, -1])])
    assert np.allclose(found.value, np.einsum("bicc,ia->ab", first, second))


@pytest.mark.parametrize(
    "labels", [[[1, -1], [2, -2]], [[1, -1], [1, -1]], [[0, 1], [0, 1]], ["ab"]]
)
def test_labels_outside_the_convention_are_refused(labels: Any) -> None:
    with pytest.raises(harrow.Refused, match="ncon"):
        harrow.ncon([np.eye(2)] * 2, labels)
