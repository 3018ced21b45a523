"""A check must see dropped terms even if they then pass through a gauge that spans 2^65."""

from typing import Any

import numpy as np
import pytest

import harrow
from bench.accuracy.biases import without_diagonals
from bench.accuracy.mixing import shrunk_by_mixing
from bench.accuracy.plain_numpy import sweep_path
from bench.workloads.lossy import Field

pytestmark = pytest.mark.usefixtures("module_in_doubles")

SEEDS = range(6)
GENTLE = {"bits": 65, "steps": 60, "depth": 45}


def expect_alarms(field: str, seeds: range, shape: dict[str, Any], **options: Any) -> None:
    """Each answer lacks a sector of about 3e-10."""
    for seed in seeds:
        rng = np.random.default_rng(seed)
        problem = without_diagonals(shrunk_by_mixing(Field(field, rng), **shape))
        path = sweep_path(len(problem.arrays))
        with pytest.raises(harrow.Inexact):
            harrow.contract(
                problem.arrays, problem.inputs, (), optimize=path, progress=False, **options
            )


@pytest.mark.parametrize("field", ["real", "complex"])
@pytest.mark.parametrize("bits", [0, 40, 80])
def test_dropped_terms_raise_after_a_gauge(field: str, bits: int) -> None:
    expect_alarms(field, range(1), {"bits": bits, "rounds": 10})


@pytest.mark.parametrize("verify", [None, True])
def test_dropped_terms_raise_after_a_gauge_of_65_bits(verify: bool | None) -> None:
    expect_alarms("real", SEEDS, {"bits": 65}, verify=verify)


@pytest.mark.parametrize("dead_column", [False, True])
def test_dropped_terms_raise_after_such_a_gauge_that_rises_gently_in_a_small_job(
    dead_column: bool,
) -> None:
    expect_alarms("real", SEEDS, {**GENTLE, "lanes": 2**12, "dead_column": dead_column})


@pytest.mark.parametrize("verify", [None, True])
def test_dropped_terms_of_a_large_job_raise_after_a_gentle_gauge(verify: bool | None) -> None:
    expect_alarms("real", SEEDS, GENTLE, verify=verify)
