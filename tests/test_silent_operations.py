"""An operation on a result does what numpy's would, or raises."""

import itertools

import numpy as np
import pytest

import harrow

MATRIX = np.arange(1.0, 10).reshape(3, 3)


@pytest.mark.parametrize("numbers", [(-1, -2), (0, 1), (-1, -2, -3), (0, 1, 2), (0, -1, -2)])
def test_a_transpose_by_numbers_is_given_just_if_labels_and_positions_agree(numbers):
    values = np.arange(2.0 ** len(numbers)).reshape([2] * len(numbers))
    for labels, order in itertools.product(itertools.permutations(numbers), repeat=2):
        result = harrow.contract([values], [labels], labels)
        by_label = values.transpose([labels.index(label) for label in order])
        if np.array_equal(by_label, values.transpose(order)):
            assert np.array_equal(result.transpose(*order).value, by_label)
        else:
            with pytest.raises(ValueError, match="labels or positions"):
                result.transpose(*order)


def test_numbers_that_are_no_positions_are_labels_and_sums_still_meet_by_them():
    result = harrow.contract([MATRIX], [(1, 2)], (1, 2))
    assert np.array_equal(result.transpose(2, 1).value, MATRIX.T)
    ours, theirs = (harrow.contract([MATRIX], [(-1, -2)], order) for order in ((-1, -2), (-2, -1)))
    assert np.array_equal((ours + theirs).value, 2 * MATRIX) and np.all(ours == theirs)


WRITES = {
    "fill_diagonal": lambda r: np.fill_diagonal(r, 0),
    "copyto": lambda r: np.copyto(r, 0),
    "put": lambda r: np.put(r, 0, 0),
    "putmask": lambda r: np.putmask(r, MATRIX > 0, 0),
    "place": lambda r: np.place(r, MATRIX > 0, 0),
    "put_along_axis": lambda r: np.put_along_axis(r, np.zeros((1, 3), int), 0, 0),
    "at": lambda r: np.add.at(r, 0, 1),
    "out of a median": lambda r: np.median([MATRIX] * 3, 0, r, overwrite_input=True),
    "out": lambda r: np.dot(MATRIX, MATRIX, out=r),
    "out by position": lambda r: np.cumsum(MATRIX, 0, None, r),
    "out of a ufunc": lambda r: np.exp(MATRIX, r),
    "asarray": lambda r: np.asarray(r, copy=False).fill(0),
}


@pytest.mark.parametrize("way", WRITES)
def test_numpy_does_not_write_into_a_copy(way):
    WRITES[way](MATRIX.copy())
    with pytest.raises((TypeError, ValueError)):
        WRITES[way](harrow.contract([MATRIX], ["ij"]))


def test_but_what_numpy_gives_is_the_callers_own():
    result, target = harrow.contract([MATRIX], ["ij"]), np.zeros((3, 3))
    for array in np.asarray(result), np.ravel(result), *np.split(result, 3):
        array[0] = 0
    np.copyto(target, result)
    assert np.array_equal(target, MATRIX)


MAY_SKIP_A_COPY = {
    "nan_to_num": lambda r: np.nan_to_num(r, copy=False),
    "median": lambda r: np.median(r, overwrite_input=True),
    "by position": lambda r: np.nanmedian(r, 0, None, True),
    "percentile": lambda r: np.percentile(r, 30, overwrite_input=True),
    "masked_less": lambda r: np.ma.masked_less(r, 5, copy=False).sum(),
    "asarray": lambda r: np.asarray(r, copy=False),
}


@pytest.mark.parametrize("way", MAY_SKIP_A_COPY)
def test_leave_to_skip_a_copy_gives_the_value_and_spoils_no_result(way):
    falling = 10 - MATRIX
    result = harrow.contract([falling], ["ij"])
    assert np.array_equal(MAY_SKIP_A_COPY[way](result), MAY_SKIP_A_COPY[way](falling.copy()))
    assert np.array_equal(result.value, falling)
