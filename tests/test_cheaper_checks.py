"""Checks that sample their care, and probes in single precision, on networks made against them."""

import re
from dataclasses import replace
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.accuracy import biases
from bench.accuracy.plain_numpy import in_long_double, sweep_path
from bench.workloads.chain import Chain
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.lossy import Field
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe

from .test_shared_errors import outcome

RECIPES = [
    Recipe("lattice", Lattice("square", 5, 9, (2, 3)), opened=1),
    Recipe("real", Lattice("square", 6, 9), plain=True, real=True),
    Recipe("plain circuit", Grid(3, 4, 40), opened=2, plain=True),
    Recipe("products", Chain((4, 5, 6), 3)),
]


def with_random_phases(problem: Problem, cache: Path) -> Problem:
    """In some plans a whole block of a Clifford circuit cancels, which a probe must doubt."""
    rng = np.random.default_rng(0)
    arrays = [a * np.exp(0.3j * rng.uniform(size=a.shape) * (a.ndim <= 2)) for a in problem.arrays]
    problem = replace(problem, arrays=arrays)
    path = harrow.plan(problem.inputs, problem.output, problem.size_dict, threads=1).ssa_path
    return replace(problem, reference=in_long_double(problem, path, cache))


@pytest.mark.parametrize("recipe", RECIPES, ids=lambda recipe: recipe.name)
@pytest.mark.parametrize("probe", [False, True])
def test_a_sound_job_passes_its_first_check_and_all_its_audits(client, recipe, probe, tmp_path):
    problem = recipe.make(0)
    if probe and isinstance(recipe.shape, Grid):
        problem = with_random_phases(problem, tmp_path)
    options = {"optimize": problem.ssa_path, "probe": probe, "gang_size": 3, "min_slices": 2}
    if probe and recipe.real:
        options["tolerance"] = 16e-10  # Its margin has a further factor of 16.
    result = client.submit(problem.arrays, problem.inputs, problem.output, **options).result()
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate
    assert (result.assurance, result.stats.runs, result.stats.recoveries) == ("measured", 2, 0)


def test_a_probed_clifford_circuit_takes_at_most_one_more_run(client):
    problem = RECIPES[2].make(0)
    options = {"probe": True, "gang_size": 3, "min_slices": 2}
    result = client.submit(problem.arrays, problem.inputs, problem.output, **options).result()
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate
    assert (result.assurance, result.stats.recoveries) == ("measured", 0)
    assert result.stats.runs <= 3


@pytest.mark.parametrize("family", ["short sums", "sums of 16", "equal entries"])
@pytest.mark.parametrize("probe", [False, True])
def test_roundings_that_go_one_way_are_covered(family, probe, tmp_path):
    causes = []
    for seed, digits in enumerate([0.5, 1, 1.5, 2, 9]):
        problem = biases.FAMILIES[family](Field("complex", np.random.default_rng(seed)), digits)
        path = sweep_path(len(problem.arrays))
        result, cause = outcome(problem.arrays, problem.inputs, optimize=path, probe=probe)
        error = in_long_double(problem, path, tmp_path).error_of(result.mantissa, result.exp2)
        assert error < result.error_estimate
        causes.append(cause)
    assert causes == [None] * 4 + ["cancellation"]


@pytest.mark.parametrize("field", ["real", "complex"])
@pytest.mark.parametrize("family", [name for name in biases.FAMILIES if "shrunk" in name])
def test_no_error_hides_in_a_sector_that_the_probe_loses(family, field, tmp_path):
    for seed in range(6):
        problem = biases.FAMILIES[family](Field(field, np.random.default_rng(seed)), 6)
        path = sweep_path(len(problem.arrays))
        result, _ = outcome(problem.arrays, problem.inputs, optimize=path, probe=True)
        error = in_long_double(problem, path, tmp_path).error_of(result.mantissa, result.exp2)
        assert error < result.error_estimate


@pytest.mark.parametrize("field", ["real", "complex"])
def test_after_a_probes_doubt_the_answer_is_that_of_the_users_own_entries(field):
    problem = biases.short_sums(Field(field, np.random.default_rng(3)), 5)
    network, path = (problem.arrays, problem.inputs), sweep_path(len(problem.arrays))
    probed, plain = (outcome(*network, optimize=path, probe=probe)[0] for probe in (True, False))
    assert probed.stats.runs > 2 and probed.value == plain.value


def test_the_log_says_why_a_job_takes_further_runs(cluster, client):
    problem = RECIPES[3].make(0)
    options = {"optimize": problem.ssa_path, "probe": True, "tolerance": 1e-17}
    job = client.submit(problem.arrays, problem.inputs, problem.output, **options)
    with pytest.raises(harrow.Inexact):
        job.result()
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    said = re.search(rf"job {job.id}: needs a further run: the probe is (\S+) off", logs)
    assert said and 1e-10 < float(said[1]) < 1e-3


@pytest.mark.parametrize(("sizes", "probed"), [((8, 10, 12), True), ((4, 5, 6), False)])
def test_only_a_large_job_is_probed_by_default(sizes, probed):
    problem = Recipe("products", Chain(sizes, 2)).make(0)
    network, found = (problem.arrays, problem.inputs, problem.output), {}
    for probe in (None, True, False):
        result, cause = outcome(*network, optimize=problem.ssa_path, threads=1, probe=probe)
        assert (result.stats.runs, cause) == (2, None)
        found[probe] = result.mantissa
    assert (found[None] == found[probed]).all()
    assert (found[None] != found[not probed]).any()


@pytest.mark.parametrize("seed", range(4))
def test_terms_of_a_few_last_places_do_not_round_one_way_in_a_probed_answer(seed):
    """Each of 2^24 sums has 128 terms near 1, whose signs cancel later, and then 64 tiny ones."""
    rng, large, depth = np.random.default_rng(seed), 128, 192
    parities = np.array([(-1.0) ** i.bit_count() for i in range(64)])
    signs = np.outer(parities, parities)[:, :, None]
    arrays, sums = [], []
    for is_first in True, False:
        factors = 1.04 * (1 + 0.004 * rng.uniform(-1, 1, (2, depth)))
        factors[:, large:] = (10.8 * np.spacing(1.04**2 * large)) ** 0.5
        signed = (np.arange(depth) < large) == is_first
        if is_first:
            factors[:, 0], signed[0] = (2e-6 * large) ** 0.5, False
        factors = factors.astype(np.float32).astype(float)
        arrays += [np.where(signed, signs * factor, factor) for factor in factors]
        terms = factors.prod(axis=0)  # These are exact, and so are the weighted entries below.
        sums.append([sum(map(Fraction, terms[part])) for part in (signed, ~signed)])
    exact = sums[0][0] * sums[1][0] + sums[0][1] * sums[1][1]
    for array in arrays[:2]:
        weights = np.kron(1 + rng.integers(2**14, size=(32, 32)) / 2**24, np.ones((2, 2)))
        array *= weights[:, :, None]
        exact *= Fraction(weights.sum())
    result = harrow.contract(arrays, ["abk", "cdk", "acl", "bdl"], [], tolerance=1e-7, probe=True)
    assert abs(result.value / float(exact) - 1) < min(result.error_estimate, 1e-11)


def equal_terms_in_equal_slices(seed: int, slices: int) -> tuple[list, list, complex]:
    """Each sum has four large terms, of which signs cancel three later, and then 188 equal ones."""
    rng, depth = np.random.default_rng(seed), 192
    signs = np.array([[1.0, 1, 1, 1], [1, -1, 1, -1], [1, 1, -1, -1], [1, -1, -1, 1]])
    arrays, exact = [np.full(slices, 1j)], Fraction(slices * 4**4)
    for pair in range(2):
        factors = rng.uniform(1.05, 1.1, (2, depth))
        factors[:, 4:] = rng.uniform(1.1, 1.8, (2, 1)) * 2.0**-14
        kinds = np.where(np.arange(depth) < 4, 1 - pair, 2 + pair)
        if pair == 0:
            factors[:, 0], kinds[0] = 0.06, 0
        arrays += [signs[:, None, kinds] * signs[:, kinds] * factor for factor in factors]
        exact *= sum(Fraction(a) * Fraction(b) for a, b in factors.T[kinds == 0])
    return arrays, ["s", "abk", "cdk", "acl", "bdl"], 1j * float(exact)


def test_so_many_equal_slices_that_they_outgrow_a_probes_noise_are_checked_in_doubles():
    arrays, inputs, exact = equal_terms_in_equal_slices(seed=1, slices=4096)
    options = {"optimize": [(0, 1), (5, 2), (3, 4), (6, 7)], "sliced_indices": ["s"]}
    asked, plain = (
        harrow.contract(arrays, inputs, [], probe=probe, tolerance=1e-8, **options)
        for probe in (True, False)
    )
    assert abs(asked.value / exact - 1) < asked.error_estimate == plain.error_estimate


@pytest.mark.parametrize(("terms", "is_probed"), [(256, True), (520, False)])
def test_so_is_a_very_long_sum(terms, is_probed):
    left, right = np.exp(1j * np.random.default_rng(0).uniform(size=(2, 16, 256, terms)))
    network = [left, right, np.ones(16)], ["ajk", "bjk", "a"], "ab"
    probed, plain = (harrow.contract(*network, probe=probe) for probe in (True, False))
    assert np.array_equal(probed.value, plain.value) != is_probed
