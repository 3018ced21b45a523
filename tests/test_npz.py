"""The client's .npz files are read as numpy's own are."""

import io

import numpy as np
import pytest

from harrow import npz

GRID = np.arange(24.0).reshape(2, 3, 4)
ARRAYS = {
    "scalar": 2.5,
    "text": np.frombuffer(b"{}", np.uint8),
    "fortran": np.asfortranarray(GRID * 1j),
    "strided": GRID[::-1, :, ::2].astype(np.float32),
    "swapped": GRID.astype(">f8"),
    "broadcast": np.broadcast_to(np.complex64(1j), (3, 2)),
}


@pytest.mark.parametrize("limit", [None, "_MOST_BYTES", "_MOST_ENTRIES"])
def test_arrays_of_any_type_and_layout_come_back_the_same(limit, monkeypatch):
    if limit:
        monkeypatch.setattr(npz, limit, 1)
    file = io.BytesIO()
    npz.write_npz(file, ARRAYS)
    read = np.load(io.BytesIO(file.getvalue()))
    assert list(read) == list(ARRAYS)
    for name, array in ARRAYS.items():
        np.testing.assert_array_equal(read[name], array, strict=True)


def test_another_program_can_read_a_file_that_is_still_open(tmp_path):
    """Z70: numpy's writer flushes, and so `Network.write` always has."""
    with open(tmp_path / "open.npz", "wb") as file:
        npz.write_npz(file, ARRAYS)
        with np.load(file.name) as read:
            assert list(read) == list(ARRAYS)
