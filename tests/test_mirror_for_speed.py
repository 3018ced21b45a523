"""A large norm that has no symmetry is still halved by its mirror, where that is faster."""

from dataclasses import replace
from typing import Any

import pytest

import harrow
from bench.workloads.physical.night import physical_job
from bench.workloads.problem import Problem
from bench.workloads.standard import made_plain, night

from .support import assert_right, contract, real_strip


def plan_of(problem: Problem, **options: Any) -> harrow.Plan:
    return harrow.plan(
        problem.arrays, problem.inputs, problem.output, threads=1, memory="4GiB", **options
    )


@pytest.mark.parametrize("name", ["ground-d2-cylinder", "ground-d3", "quench-d4"])
def test_a_large_norm_takes_about_half_the_flops(name: str) -> None:
    problem = physical_job(name)
    plan = plan_of(problem, verify=True)  # Or one dense run with a proof might be cheaper.
    assert plan.symmetry == "Z1"
    assert plan.flops < 0.65 * plan_of(problem, symmetry=False, verify=True).flops


def test_far_fewer_flops_decide_where_the_predicted_work_is_close() -> None:
    recipe = next(r for r in made_plain(night(0, False)).recipes if r.name == "lattice-09")
    problem = recipe.make(0)
    plan = harrow.plan(
        problem.arrays, problem.inputs, problem.output, nodes=512, cores=32, memory="64MiB"
    )
    assert plan.symmetry == "Z1"


def test_a_norm_whose_mirror_is_slower_stays_dense() -> None:
    assert plan_of(physical_job("ground-d5")).symmetry is None


def test_a_short_norm_does_not_wait_for_a_second_layout() -> None:
    assert plan_of(real_strip(8, 24)).symmetry is None


def test_whole_tensors_keep_a_norm_dense() -> None:
    assert plan_of(physical_job("ground-d3"), whole_tensors=True).symmetry is None


def test_one_changed_entry_is_not_mirrored_away() -> None:
    problem = physical_job("ground-d3")
    arrays = list(problem.arrays)
    site = max(range(len(arrays)), key=lambda number: arrays[number].size)
    arrays[site] = arrays[site].copy()
    arrays[site].flat[1] += 1e-9
    assert plan_of(replace(problem, arrays=arrays)).symmetry is None


def test_a_mirrored_norm_is_right_and_measured() -> None:
    problem = physical_job("ipeps-d4")
    result = contract(problem, threads=4)
    assert_right(problem, result)
    assert result.assurance == "measured"
    assert result.stats.flops < 1e12  # Two dense runs have 1.4e12.
