"""What any release has pickled gives what it gave there."""

import pickle
from pathlib import Path

import pytest

from .releases.record_pickles import reading_of

SAVED = {
    f"{name}, {file.stem}": saved
    for file in sorted(Path(__file__).parent.glob("releases/pickles-*.pickle"))
    for name, saved in pickle.loads(file.read_bytes()).items()
}


def assert_same(found, saved):
    """A class may have gained fields."""
    if isinstance(saved, dict):
        for name, one in saved.items():
            assert_same(found[name], one)
    elif isinstance(saved, list | tuple):
        for ours, theirs in zip(found, saved, strict=True):
            assert_same(ours, theirs)
    elif isinstance(saved, float | complex):
        assert found == pytest.approx(saved, rel=1e-12, abs=0)
    else:
        assert found == saved


def test_every_release_has_its_pickles():
    assert {f"tensor, pickles-{number}" for number in range(6, 10)} <= SAVED.keys()


@pytest.mark.parametrize("name", SAVED)
def test_a_pickle_gives_what_it_gave_and_so_does_a_pickle_of_that(name):
    text, reading = SAVED[name]
    assert_same(reading_of(loaded := pickle.loads(text)), reading)
    assert_same(reading_of(pickle.loads(pickle.dumps(loaded))), reading)
