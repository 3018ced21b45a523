"""Thousands of random networks against numpy, by every route through the engine."""

import math

import pytest

from .networks import BULKY, WIDE, Family, random_network
from .support import CORES, assert_right, contract, for_each_seed, solve

# The order hardly matters at these sizes.
QUICKLY = {"planning_seconds": 0.01}


def slicing_options(seed: int, problem) -> dict:
    """Asks for slices in one of three ways. Open indices may be among those sliced."""
    short = [label for label, size in problem.size_dict.items() if size <= 7]
    possible = math.prod(problem.size_dict.values())
    return [
        {"min_slices": min(2 + seed % 30, possible)},
        {"sliced_indices": short[: 1 + seed % 4]},
        {"max_width": 9},
    ][seed % 3]


def test_small_networks_embedded():
    def check(seed):
        problem = random_network(seed)
        assert_right(problem, contract(problem, threads=1, **QUICKLY))

    for_each_seed(check, range(1200), CORES)


def test_wide_networks_embedded_on_several_threads():
    def check(seed):
        problem = random_network(seed, WIDE)
        assert_right(problem, contract(problem, threads=1 + seed % 3, **QUICKLY))

    for_each_seed(check, range(200), CORES)


def test_sliced_networks_embedded():
    def check(seed):
        problem = random_network(seed)
        options = slicing_options(seed, problem)
        assert_right(problem, contract(problem, threads=1, **options, **QUICKLY))

    for_each_seed(check, range(2000, 2600), CORES)


def test_small_and_sliced_networks_on_a_cluster(client):
    def check(seed):
        problem = random_network(seed)
        solve(client, problem, **(slicing_options(seed, problem) if seed % 2 else {}), **QUICKLY)

    for_each_seed(check, range(3000, 3200), threads=8)


def test_bulky_networks_stay_within_the_cap(client):
    def check(seed):
        gang = {"gang_size": 6 + seed % 8} if seed % 2 else {}
        solve(client, random_network(seed, BULKY), **gang, **QUICKLY)

    for_each_seed(check, range(60), threads=4)


@pytest.mark.parametrize("gang_size", [2, 3, 5, 7, 12])
def test_networks_distributed_over_a_gang(client, gang_size):
    def check(seed):
        problem = random_network(seed, Family(width=1 << (10 + seed % 8), tensors=24))
        slicing = {"sliced_indices": list(problem.size_dict)[:1]} if seed % 5 == 0 else {}
        return solve(client, problem, gang_size=gang_size, **slicing, **QUICKLY).stats.bytes_sent

    sent = for_each_seed(check, range(1000 * gang_size, 1000 * gang_size + 60), threads=6)
    assert sum(map(bool, sent)) >= len(sent) / 4, "too few networks were really distributed"
