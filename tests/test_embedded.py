"""Contracting and planning with no cluster."""

import math

import numpy as np
import pytest

import harrow

from .networks import Family, random_network
from .support import assert_right, contract, strip


def test_a_norm_far_beyond_a_float_comes_out_right():
    problem = strip(5, 400)
    result = contract(problem)
    assert_right(problem, result)
    assert result.exp2 > 5000
    with pytest.raises(OverflowError):
        _ = result.value


def test_verifying_gives_the_same_answer_and_a_measured_error():
    problem = strip(6, 20)
    result = contract(problem, verify=True)
    assert_right(problem, result)
    assert 0 < result.error_estimate < 1e-10


@pytest.mark.parametrize("options", [{}, {"verify": True}, {"sliced_indices": ["i"]}], ids=str)
def test_cancellation_raises_inexact_with_the_result(options):
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((2, 64))
    b -= a * (a @ b) / (a @ a) * (1 - 1e-11)
    with pytest.raises(harrow.Inexact) as alarm:
        harrow.contract([a, b], ["i", "i"], "", **options)
    assert alarm.value.result.error_estimate > 1e-10
    assert harrow.contract([a, b], ["i", "i"], "", tolerance=1, **options).value != 0


def test_linear_and_ssa_paths_are_followed():
    inputs, sizes = ["ab", "bc", "cd", "de"], dict(zip("abcde", [2, 30, 4, 50, 6], strict=True))
    for path in ([(1, 2), (0, 2), (0, 1)], [(1, 2), (0, 4), (3, 5)]):
        plan = harrow.plan(inputs, "ae", sizes, optimize=path)
        assert list(map(set, plan.ssa_path)) == [{1, 2}, {0, 4}, {3, 5}]


def test_a_plan_can_be_given_back_as_the_order():
    problem = random_network(5, Family(width=1 << 16, tensors=30))
    plan = harrow.plan(problem.inputs, problem.output, problem.size_dict, min_slices=8, seconds=0.1)
    assert plan.slices >= 8
    assert math.prod(problem.size_dict[label] for label in plan.sliced_indices) >= plan.slices
    result = contract(problem, optimize=plan.ssa_path, sliced_indices=plan.sliced_indices)
    assert_right(problem, result)


def test_the_shuffled_strip_is_planned_as_a_sweep_within_the_cap():
    problem = strip(12, 167)
    plan = harrow.plan(problem.inputs, (), problem.size_dict, nodes=32, memory="128MiB", seconds=3)
    assert plan.flops < 1.5 * problem.cost.flops
    assert plan.slices == 1
    assert 8 < plan.min_nodes <= 32
    assert plan.peak_node_bytes <= 128 << 20
    assert plan.bytes_sent > 0
    assert plan.seconds > 0
