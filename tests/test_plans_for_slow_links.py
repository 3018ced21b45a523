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


def real_strip(width, length):
    return Recipe("strip", Lattice("square", width, length, (2,)), plain=True, real=True)


def test_a_cluster_that_just_holds_the_plain_sweep_gets_the_mirror():
    cluster = {"nodes": 6, "threads": 1, "memory": "256MiB", "network_rate": 5e7}
    assert plan_of(real_strip(13, 20), **cluster, planning_seconds=0.2).symmetry == "Z1"


def test_a_roomy_cluster_gets_an_order_that_still_fits_once_it_has_shrunk():
    plan = plan_of(real_strip(15, 24), nodes=24)
    assert plan.symmetry == "Z1"
    assert plan.min_nodes <= 6  # With cheaper first and last rows it is 8.
