"""The forecast, from its command to its figures, and the multiples of a workload."""

import json
import subprocess
from collections import Counter
from pathlib import Path

from bench.multiples import multiplied
from bench.workloads.standard import night

RUN = Path(__file__).parents[1] / "bench" / "run"


def families(times: float) -> Counter:
    recipes = multiplied(night(0, small=True), times).recipes
    assert len({recipe.name for recipe in recipes}) == len(recipes)
    return Counter(recipe.name.partition("-")[0] for recipe in recipes)


def test_a_multiple_or_a_fraction_of_the_night_has_its_mix():
    assert multiplied(night(0, small=True), 1) == night(0, small=True)
    assert families(0.25) == {"lattice": 4, "deep": 3, "compact": 2, "fat": 1}
    assert families(2.5) == {"lattice": 40, "deep": 30, "compact": 20, "fat": 10}


def test_a_small_night_is_forecast_to_its_end():
    flags = "--night small --times 0.1 --nodes 32 --memory 67e6 --cores 1 --budget 0.2"
    output = subprocess.check_output([RUN, "forecast", *flags.split()], text=True)
    figures = json.loads(output.splitlines()[-1])
    assert (figures["jobs"], figures["refused"]) == (4, 0)
    shares = [share for name, share in figures.items() if name.startswith("share_")]
    assert min(shares) >= 0 and figures["share_working"] > 0
