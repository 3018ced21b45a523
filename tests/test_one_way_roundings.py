"""Checks and audits, on networks whose roundings go one way and on sound ones."""

import math
import re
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
from bench.workloads.standard import Recipe

from .test_shared_errors import outcome

pytestmark = pytest.mark.queued

RECIPES = [
    Recipe("lattice", Lattice("square", 5, 9, (2, 3)), opened=1),
    Recipe("real", Lattice("square", 6, 9), plain=True, real=True),
    Recipe("plain circuit", Grid(3, 4, 40), opened=2, plain=True),
    Recipe("products", Chain((4, 5, 6), 3)),
]


@pytest.mark.parametrize("recipe", RECIPES, ids=lambda recipe: recipe.name)
@pytest.mark.parametrize("probe", [False, True])
def test_a_sound_job_passes_its_first_check_and_all_its_audits(client, recipe, probe):
    problem = recipe.make(0)
    options = {"optimize": problem.ssa_path, "probe": probe, "gang_size": 3, "min_slices": 2}
    result = client.submit(problem.arrays, problem.inputs, problem.output, **options).result()
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate
    assert (result.assurance, result.stats.runs, result.stats.recoveries) == ("measured", 2, 0)


@pytest.mark.parametrize("family", ["short sums", "sums of 16", "equal entries"])
@pytest.mark.parametrize("probe", [False, True])
@pytest.mark.usefixtures("in_doubles")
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
@pytest.mark.usefixtures("in_doubles")
def test_no_error_hides_in_a_sector_that_noise_shrinks_away(family, field, tmp_path):
    for seed in range(6):
        problem = biases.FAMILIES[family](Field(field, np.random.default_rng(seed)), 6)
        path = sweep_path(len(problem.arrays))
        result, _ = outcome(problem.arrays, problem.inputs, optimize=path, probe=True)
        error = in_long_double(problem, path, tmp_path).error_of(result.mantissa, result.exp2)
        assert error < result.error_estimate


@pytest.mark.parametrize("field", ["real", "complex"])
def test_after_a_doubt_the_answer_is_that_of_the_users_own_entries(field):
    problem = biases.short_sums(Field(field, np.random.default_rng(3)), 5)
    network, path = (problem.arrays, problem.inputs), sweep_path(len(problem.arrays))
    probed, plain = (outcome(*network, optimize=path, probe=probe)[0] for probe in (True, False))
    assert probed.stats.runs > 2 and probed.value == plain.value


def test_the_log_says_why_a_job_takes_further_runs(cluster, client):
    problem = RECIPES[3].make(0)
    options = {"optimize": problem.ssa_path, "probe": True, "tolerance": 5e-14}
    job = client.submit(problem.arrays, problem.inputs, problem.output, **options)
    assert job.result().stats.runs > 2
    logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
    said = re.search(rf"job {job.id}: needs a further run: a check is (\S+) off", logs)
    assert said and 1e-17 < float(said[1]) < 5e-14


@pytest.mark.parametrize("sizes", [(8, 10, 12), (4, 5, 6)])
def test_the_way_of_checking_changes_no_bit_of_the_answer(sizes):
    problem = Recipe("products", Chain(sizes, 2)).make(0)
    network = problem.arrays, problem.inputs, problem.output
    unchecked = harrow.contract(*network, optimize=problem.ssa_path, threads=1, verify=False)
    for probe in (None, True, False):
        result, cause = outcome(*network, optimize=problem.ssa_path, threads=1, probe=probe)
        assert (result.stats.runs, cause) == (2, None)
        assert np.array_equal(result.value, unchecked.value)


def gates_near_the_identity(seed: int, size: int) -> tuple[list, list, complex]:
    """Plain sums drop all but the gates' diagonals, and only a few rows of the state count."""
    depth, small, rng = 20 + seed, 0.7 * 2.0**-53, np.random.default_rng(seed)
    shape = 2**18 // size, size
    state = rng.uniform(1, 1.3, shape) + 1j * rng.uniform(1, 1.3, shape)
    gate = np.where(np.eye(size) > 0, 1, small)
    arrays = [state, *[gate] * depth, np.ones(size), 1.0 * (np.arange(len(state)) < 4)]
    inputs = [["row", 0], *([step, step + 1] for step in range(depth)), [depth], ["row"]]
    total = complex(math.fsum(state[:4].real.flat), math.fsum(state[:4].imag.flat))
    return arrays, inputs, total * (1 + depth * (size - 1) * small)


@pytest.mark.parametrize(("size", "probe"), [(8, False), (8, True), (16, True)])
def test_the_first_check_sees_all_that_the_answer_drops_in_a_few_rows(size, probe):
    for seed in range(8):
        arrays, inputs, exact = gates_near_the_identity(seed, size)
        result = harrow.contract(arrays, inputs, [], optimize=sweep_path(len(arrays)), probe=probe)
        assert result.stats.runs == 2
        assert result.error_estimate / 1024 == pytest.approx(abs(result.value / exact - 1), 0.3, 0)


@pytest.mark.parametrize("seed", range(4))
def test_terms_of_a_few_last_places_do_not_round_one_way_unseen(seed):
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


def test_equal_terms_in_many_equal_slices_are_covered():
    arrays, inputs, exact = equal_terms_in_equal_slices(seed=1, slices=4096)
    options = {"optimize": [(0, 1), (5, 2), (3, 4), (6, 7)], "sliced_indices": ["s"]}
    asked, plain = (
        harrow.contract(arrays, inputs, [], probe=probe, tolerance=1e-8, **options)
        for probe in (True, False)
    )
    assert abs(asked.value / exact - 1) < asked.error_estimate == plain.error_estimate


@pytest.mark.parametrize("way", ["alone", "samples", "cluster"])
def test_jobs_that_differ_in_one_idle_entry_do_not_share_the_luck_of_their_checks(way, client):
    matrices = np.random.default_rng(0).normal(size=(12, 4, 4))
    inputs = [*([k, k + 1] for k in range(12)), ["idle"], ["idle"]]

    def estimate(idle: float) -> float:
        arrays = [*matrices, np.array([1.0, 0]), np.array([1, idle])]
        if way == "cluster":
            job = client.submit(arrays, inputs, [0, 12], optimize=sweep_path(len(arrays)))
            return job.result().error_estimate
        if way == "samples":
            arrays[-1] = arrays[-1][None]
            return harrow.contract_many(arrays, inputs, [0, 12])[0].error_estimate
        return harrow.contract(arrays, inputs, [0, 12]).error_estimate

    estimates = [estimate(k / 8) for k in range(1, 7)]
    assert len(set(estimates)) > 2 and estimate(1 / 8) == estimates[0]
