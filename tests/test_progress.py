"""Progress moves while a job is inside one long operation, and never goes back."""

import itertools

import numpy as np

from .support import PATIENCE_SECONDS, eventually


def test_progress_moves_within_a_single_step(client):
    # One multiply of two products of vectors, in the given order: nearly all the work is one step.
    side = 4096
    vector = np.ones(side) / side**0.5 * np.exp(1j)
    inputs = ["a", "b", "b", "c", "a", "c"]
    path = [(0, 1), (2, 3), (6, 7), (8, 4), (9, 5)]
    job = client.submit([vector] * 6, inputs, (), optimize=path, verify=False)
    seen = []

    def look() -> bool:
        seen.append(status := job.status())
        fractions = {s.fraction_done for s in seen if s.steps_done == status.steps_done}
        return len(fractions) >= 4 or status.ended

    eventually(look)
    assert not seen[-1].ended, [(s.steps_done, s.fraction_done) for s in seen]
    job.cancel()
    assert all(a.fraction_done <= b.fraction_done for a, b in itertools.pairwise(seen))
    assert 0 < seen[-1].seconds_left < 100 * PATIENCE_SECONDS
