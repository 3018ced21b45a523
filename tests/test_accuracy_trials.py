"""A sample of the trials of `bench.accuracy`, and checks that their verdict can fail."""

from dataclasses import replace

import numpy as np
import pytest

from bench.accuracy import verdict
from bench.accuracy.exact import exactly
from bench.accuracy.plain_numpy import in_double, in_long_double, sweep_path, unsolved
from bench.accuracy.trials import FAMILIES, WAYS, Outcome, Setting, run_trial, way_of
from bench.workloads.lattice import Lattice
from bench.workloads.peps import peps_norm

from .support import CORES, for_each_seed

pytestmark = pytest.mark.queued

SOUND = Outcome("f", 0, "plain", 0, 1e-14, 1e-14, estimate=1e-13, alarm=False, bytes_sent=0)
# quimb's circuits take long to load, and the widest families long to judge.
LEFT_OUT = ("amplitude", "blind spot", "contrived", "split", "wide")
SAMPLED = [name for name in FAMILIES if not name.startswith(LEFT_OUT)]


def test_a_sample_of_ordinary_physics_has_no_wrong_number_without_an_alarm(cluster, tmp_path):
    setting = Setting(len(WAYS), 0, tmp_path, tuple(cluster.addresses), cluster.token)

    def try_family(place):
        near_the_tolerance = 7 + place % 3
        return run_trial(setting, SAMPLED[place], near_the_tolerance)

    outcomes = for_each_seed(try_family, range(len(SAMPLED)), CORES)
    assert not verdict.misses(outcomes)
    assert verdict.borderline(outcomes) >= 5
    assert verdict.times_numpy(outcomes) <= verdict.MOST_TIMES_NUMPY


def test_a_sample_of_the_blind_spots_has_no_estimate_that_is_too_low(tmp_path):
    setting = Setting(len(WAYS), 0, tmp_path, (), "")
    families = [name for name in FAMILIES if name.startswith("blind spot")]
    trials = [
        (family, number)
        for family in families
        for number in (4, 7, 8)
        if not way_of(family, number).distributed
    ]
    outcomes = for_each_seed(lambda i: run_trial(setting, *trials[i]), range(len(trials)), CORES)
    assert not verdict.too_low(outcomes)
    assert 0 < sum(outcome.alarm for outcome in outcomes) < len(outcomes)


def test_the_judge_in_integers_neither_rounds_nor_underflows():
    terms, tiny = np.array([1, 3j * 2.0**-200, -1]), np.full(3, (1 + 1j) * 2.0**-1000)
    value = exactly(unsolved([(terms, ("i",)), *[(tiny, ("i",))] * 20]))
    assert value.error_of(np.array(-3j), 10 - 200 - 20_000) == 0


def test_the_judge_finds_a_known_value_whatever_is_sliced(tmp_path):
    problem = peps_norm(Lattice("square", 2, 3), np.random.default_rng(0), open_sites=1)
    path = sweep_path(len(problem.arrays))
    sliced = in_double(problem, path, sliced=problem.inputs[3][:2])
    for value in (in_long_double(problem, path, tmp_path), sliced):
        assert problem.reference.error_of(value.mantissa, value.exp2) < 1e-14


def test_the_judge_keeps_digits_that_doubles_lose_and_so_does_its_cache(tmp_path):
    problem = unsolved([(np.array([1, 2.0**-60]), ("i",)), (np.ones(2), ("i",))])
    for _ in ("computed", "cached"):
        value = in_long_double(problem, [(0, 1)], tmp_path)
        assert np.ldexp(value.mantissa, value.exp2) - 1 == 2.0**-60


@pytest.mark.parametrize(
    ("change", "count", "words"),
    [
        ({"error": 1.1e-10}, 1, "no alarm"),
        ({"estimate": 9e-15, "assurance": "bounded"}, 1, "a bound of"),
        ({"estimate": 9e-15}, 2, "estimates are below"),
        ({"alarm": True}, 2, "false alarms"),
        ({"error": 3.1e-14}, 51, "times numpy's error"),
    ],
)
def test_the_verdict_fails_at_each_of_its_limits(change, count, words):
    def failures(changed):
        return verdict.failures([replace(SOUND, **change)] * changed + [SOUND] * (100 - changed))

    [failure] = failures(count)
    assert words in failure
    assert not failures(count - 1)


def test_with_enough_trials_the_ratio_of_the_medians_counts_too():
    better, worse = replace(SOUND, error=1e-15, numpy_error=1e-15), replace(SOUND, error=1e-13)
    outcomes = [better, worse, replace(worse, numpy_error=1e-13)]
    assert not verdict.failures(outcomes * 66)
    [failure] = verdict.failures(outcomes * 67)
    assert "10.0 times numpy's error" in failure
