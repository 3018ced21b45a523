"""A sample of `bench/run cliffs`: the planner on irregular networks, against sweeps by hand."""

import os

import numpy as np
import pytest

from bench.cliffs import WORST_RATIO, compare, compare_all, error_on_cluster
from bench.planner.irregular import FAMILIES, Network, draw


def test_no_irregular_network_is_refused_or_planned_much_worse_than_its_sweep():
    comparisons = compare_all(range(2 * len(FAMILIES)), min(8, len(os.sched_getaffinity(0))))
    assert [str(one) for one in comparisons if one.ratio > WORST_RATIO] == []


@pytest.mark.parametrize("seed", [92510, 97276])
def test_a_cluster_too_small_for_any_multiply_gets_a_wider_sweep_without_them(seed):
    assert compare(seed).ratio <= WORST_RATIO


@pytest.mark.parametrize("seed", [95030, 95478])
def test_a_short_job_whose_first_sweep_went_wrong_gets_another(seed):
    assert compare(seed).ratio <= WORST_RATIO


@pytest.mark.parametrize("seed", [150189, 160078])
def test_an_order_whose_layout_belies_its_estimate_is_replaced(seed):
    assert compare(seed).ratio <= WORST_RATIO


@pytest.mark.parametrize(("seed", "nodes"), [(170420, 14), (170422, None)])
def test_a_sweep_that_repairs_cannot_mend_is_begun_again(seed, nodes):
    assert compare(seed, nodes).ratio <= WORST_RATIO


def test_an_order_is_found_for_a_cluster_that_the_sweep_fills_to_the_last_megabyte():
    assert compare(170420, nodes=13).ratio <= WORST_RATIO


def test_that_order_is_also_found_when_the_first_six_searches_are_unlucky():
    assert compare(170420, nodes=13, search_seed=6).ratio <= WORST_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N1481")
def test_that_order_is_found_with_the_unluckiest_seed_that_we_know():
    assert compare(170420, nodes=13, search_seed=12).ratio <= WORST_RATIO


def test_a_thin_torus_is_sliced_to_fit_one_node():
    assert compare(160337).ratio <= WORST_RATIO


def test_the_known_value_of_a_network_is_its_contraction():
    inputs = [[0, 1, 5], [1, 2, 4], [2, 3, 4], [3, 0, 4, 6]]
    network = Network("ring", inputs, [6, 5], dict(enumerate([2, 3, 4, 2, 2, 2, 3])), [])
    arrays, value = network.with_values(seed=0)
    operands = [item for pair in zip(arrays, inputs, strict=True) for item in pair]
    np.testing.assert_allclose(np.einsum(*operands, network.output), value, atol=1e-14)


@pytest.mark.parametrize(("seed", "kind"), [(32, "junctions"), (21, "2 sites open")])
@pytest.mark.queued
def test_the_plan_of_an_irregular_network_gives_the_right_answer_on_a_cluster(client, seed, kind):
    assert kind in draw(seed).name
    assert error_on_cluster(client, seed) < 1e-10
