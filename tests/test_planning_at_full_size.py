"""Jobs of production's size get a valid plan, or a refusal with its figures.

`python -m tests.test_planning_at_full_size FIRST END` tries more seeds.
"""

import sys
import time

import numpy as np
import pytest

import harrow

from .large_networks import large_job
from .symmetric import peps_norm


def outcome_of(seed):
    network, options = large_job(seed)
    try:
        plan = harrow.plan(*network, **options)
    except harrow.Refused as refusal:
        assert any(character.isdigit() for character in str(refusal)), refusal
        return f"refused: {refusal}"
    assert 1 <= plan.min_nodes <= options["nodes"]
    return f"{plan.form}, {plan.symmetry}, {plan.flops:.1e} flops"


@pytest.mark.parametrize("seed", range(20))
def test_a_large_job_gets_a_valid_plan_or_a_refusal(seed):
    assert outcome_of(seed)


@pytest.mark.parametrize("environments", [False, True])
def test_the_forms_of_a_norm_with_a_parity_are_each_weighed_with_their_own_options(environments):
    arrays, inputs, _ = peps_norm(6, 10, [0, 1, 0, 1], [0, 1], modulus=2)
    cluster = {"nodes": 12, "memory": "2GiB", "threads": 1, "core_flops": 1e8}
    network = [*arrays, np.array(1j)], [*inputs, ()], ()
    plan = harrow.plan(*network, **cluster, seconds=0.2, environments=environments)
    assert plan.flops > 0


@pytest.mark.parametrize("bond", [640, 1024])
def test_a_cut_of_a_sweep_may_be_read_by_a_phase_and_a_multiply(bond):
    rng = np.random.default_rng(0)
    site, end = rng.random((bond, 2, bond)), rng.random(bond)
    matrix, exact = np.outer(end, end), []
    for _ in range(3):
        matrix = sum(site[:, state].T @ matrix @ site[:, state] for state in (0, 1))
        exact.append(end @ matrix @ end)
    row = harrow.transfer([site, site], ["apc", "bpd"], ["a", "b"], ["c", "d"])
    np.testing.assert_allclose(row.powers([end] * 2, [end] * 2, [1, 2, 3]).value, exact, rtol=1e-10)


if __name__ == "__main__":
    failures = 0
    for seed in range(*map(int, sys.argv[1:])):
        began = time.monotonic()
        try:
            outcome = outcome_of(seed)
        except (harrow.HarrowError, AssertionError) as error:
            outcome, failures = f"FAILS: {error}", failures + 1
        print(f"{seed} {time.monotonic() - began:.1f} s {outcome:.300}", flush=True)
    sys.exit(failures > 0)
