"""Plans for gangs of separate hosts, whose time goes to the bytes that they send."""

import pytest

import harrow
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe


def plan_of(recipe, **options):
    problem = recipe.make(0)
    options = {"nodes": 96, "threads": 2, "memory": "4GiB", "network_rate": 2e8} | options
    return harrow.plan(problem.arrays, problem.inputs, problem.output, **options)


@pytest.mark.parametrize(
    "recipe",
    [
        Recipe("corners", Lattice("square", 13, 40, (2,)), plain=True, real=True),
        Recipe("matrices", Lattice("square", 7, 12, (4,)), plain=True, real=True, tensors=4000),
    ],
    ids=lambda recipe: recipe.name,
)
def test_a_real_norm_is_halved_by_its_mirror_despite(recipe):
    plan = plan_of(recipe, verify=True)
    assert plan.symmetry == "Z1"
    assert plan.flops < 0.65 * plan_of(recipe, verify=True, symmetry=False).flops


def test_the_first_and_last_rows_of_a_mirrored_strip_need_no_exchange():
    plan = plan_of(
        Recipe("strip", Lattice("square", 15, 20, (2,)), plain=True, real=True), verify=True
    )
    half_of_mid_row = 4**16 * 8 / 2
    assert plan.symmetry == "Z1"
    assert plan.bytes_sent < 13.2 * half_of_mid_row  # Row by row it is 14.6.
