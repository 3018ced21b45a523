"""Every result's error is bounded or measured, and jobs that lose digits say so."""

import numpy as np
import pytest

import harrow
from bench.workloads import lossy, sectors
from bench.workloads.disguise import shuffle
from bench.workloads.lattice import Lattice
from bench.workloads.problem import Cost, Problem, Scaled
from bench.workloads.standard import SINGLE_JOBS, Recipe
from harrow.network import as_network

from .networks import random_network
from .support import (
    CORES,
    PATIENCE_SECONDS,
    assert_right,
    contract,
    eventually,
    for_each_seed,
    run_command,
    solve,
    strip,
    submit,
)

FIELDS = ["real", "complex"]
SPREAD_LOSSES = [
    lossy.second_eigenvector,
    lossy.second_at_both_ends,
    lossy.coupled_sector,
    lossy.alternating_signs,
    lossy.picked_later,
]
HIDDEN_SECTORS = [
    "odd parity",
    "odd parity, broken by 1e-8",
    "odd parity, skewed by 0.3",
    "Z3",
    "SU(2)",
    "damped circuit",
    "postselected circuit",
]


def field_of(name: str) -> lossy.Field:
    return lossy.Field(name, np.random.default_rng(0))


def widened(problem: Problem) -> Problem:
    """Wide enough for a gang to share."""
    return lossy.widen(problem, 1024)


def spin_glass(beta: float, width: int, length: int) -> Problem:
    """A partition function with couplings of +-1, whose reference sums logarithms."""
    rng = np.random.default_rng(0)
    arrays, inputs = [], []
    logs = np.zeros([2] * width, np.longdouble)

    def bond(first: tuple[int, int], second: tuple[int, int]) -> np.ndarray:
        arrays.append(np.exp(beta * rng.choice([-1, 1]) * np.array([[1, -1], [-1, 1]])))
        inputs.append((first, second))
        return np.log(arrays[-1].astype(np.longdouble))

    for row in range(length):
        for site in range(width if row else 0):
            step = bond((row - 1, site), (row, site))
            terms = np.moveaxis(logs, site, -1)[..., None] + step
            logs = np.moveaxis(np.logaddexp.reduce(terms, axis=-2), -1, site)
        for site in range(width - 1):
            logs += bond((row, site), (row, site + 1)).reshape(2, 2, *[1] * (width - site - 2))
    exp2, rest = divmod(np.logaddexp.reduce(logs, axis=None) / np.log(np.longdouble(2)), 1)
    return Problem(arrays, inputs, (), Scaled(np.asarray(2**rest, complex), int(exp2)), Cost(0, 0))


def comeback() -> tuple[list[np.ndarray], list[str], str]:
    """An entry falls to 1e-600 of the other, and then decides the answer."""
    falling, rising = np.array([1, 1e-200]), np.array([1e-250, 1])
    return [falling] * 3 + [rising] * 3, ["i"] * 6, ""


def nearly_orthogonal(field: lossy.Field, size: int) -> Problem:
    """A sum of `size` terms that cancel to eleven digits."""
    a, b = field.gaussian(2, size)
    b -= a.conj() * (a @ b) / (a @ a.conj()) * (1 - 1e-11)
    value = np.asarray(a.astype(np.clongdouble) @ b, complex)
    return Problem([a, b], [("i",), ("i",)], (), Scaled(value), Cost(0, 0))


def assert_wrong_and_says_so(problem: Problem, job: harrow.Job) -> None:
    with pytest.raises(harrow.Inexact) as alarm:
        job.result(PATIENCE_SECONDS)
    result = alarm.value.result
    assert problem.reference.error_of(result.mantissa, result.exp2) > 1e-10
    status = job.status()
    assert (status.slices_done, status.steps_done) == (status.slices_total, status.steps_total)


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.parametrize("family", SPREAD_LOSSES)
@pytest.mark.usefixtures("in_doubles")
def test_loss_spread_over_a_large_job_on_a_gang_raises_inexact(client, family, field):
    problem = widened(family(field_of(field), 10))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("kind", ["square", "cylinder"])
@pytest.mark.usefixtures("in_doubles")
def test_a_lossy_chain_woven_into_a_shuffled_peps_raises_inexact(client, kind):
    field = field_of("complex")
    problem = lossy.woven_into_peps(field, 10, Lattice(kind, 8, 60), column=3)
    problem = shuffle(problem, field.rng)
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.usefixtures("in_doubles")
def test_a_real_sector_that_no_single_bond_shows_raises_inexact(client):
    problem = widened(sectors.odd_parity(field_of("real"), 10))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("family", HIDDEN_SECTORS)
@pytest.mark.usefixtures("in_doubles")
def test_a_wide_complex_network_in_a_hidden_global_sector_raises_inexact(client, family):
    problem = widened(sectors.FAMILIES[family](field_of("complex"), 12))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


def test_a_sector_that_exact_zeros_enforce_is_right_after_one_check():
    field = field_of("complex")
    field.unitary = lambda size: np.diag(np.exp(1j * field.rng.random(size)))
    problem = widened(sectors.odd_parity(field, 12))
    result = contract(problem)
    assert_right(problem, result)
    assert result.stats.runs == 2


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.usefixtures("in_doubles")
def test_cancellation_in_one_step_of_a_large_job_raises_inexact(client, field):
    problem = widened(lossy.second_eigenvector(field_of(field), 10, rows=1, calm_rows=40))
    assert_wrong_and_says_so(problem, submit(client, problem, gang_size=5))


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.usefixtures("in_doubles")
def test_cancellation_between_65536_slices_raises_inexact(client, field):
    problem = nearly_orthogonal(field_of(field), 65536)
    job = submit(client, problem, sliced_indices=["i"])
    assert job.status().slices_total == 65536
    assert_wrong_and_says_so(problem, job)


@pytest.mark.parametrize("field", FIELDS)
@pytest.mark.usefixtures("in_doubles")
def test_loss_spread_over_a_job_of_65536_slices_raises_inexact(client, field):
    problem = lossy.widen(lossy.second_eigenvector(field_of(field), 10), 1024)
    problem = lossy.with_slices(problem, 65536)
    job = submit(client, problem, sliced_indices=["sliced"])
    assert job.status().slices_total == 65536
    assert_wrong_and_says_so(problem, job)


@pytest.mark.parametrize("field", FIELDS)
def test_a_doubt_is_settled_by_further_runs_whose_steps_are_counted(client, field):
    """One check in a hundred is so near the answer, by luck, that it leaves no doubt. So the result
    has eight copies of the value, each with noise of its own, and the worst of them counts."""
    problem = widened(lossy.second_eigenvector(field_of(field), 3))
    arrays = [np.stack([array] * 8) for array in problem.arrays]
    network = as_network(arrays, [("copy", *labels) for labels in problem.inputs], ["copy"])
    network.structure.joint = ["copy"]
    job = client.submit(network, optimize=problem.ssa_path, gang_size=5)
    result = job.result(PATIENCE_SECONDS)
    for copy in result:
        assert_right(problem, copy)
    status = job.status()
    assert result.stats.runs > 2
    steps = len(result) * (len(problem.arrays) - 1)
    assert status.steps_done == status.steps_total >= result.stats.runs * steps
    assert (status.assurance, status.inexact) == ("measured", False)


@pytest.mark.parametrize("shape", [Lattice("square", 7, 280), SINGLE_JOBS["deep"][1]], ids=str)
def test_standard_networks_pass_after_one_check(shape):
    problem = Recipe("once", shape).make(seed=0)
    result = contract(problem, probe=False)  # Otherwise the circuit is certified.
    assert_right(problem, result)
    assert result.stats.runs == 2


@pytest.mark.instant_and_queued
def test_an_unchecked_result_says_so_wherever_it_is_shown(cluster, client):
    job = submit(client, strip(3, 5), verify=False)
    result = job.result(PATIENCE_SECONDS)
    assert result.assurance == job.status().assurance == "unchecked"
    assert "unchecked" in repr(result)
    assert "unchecked" in repr(contract(strip(3, 5), verify=False))
    for command in (["result", job.id], ["status", job.id], ["jobs"]):
        assert "unchecked" in run_command(*command, "--dir", cluster.directory).stdout


@pytest.mark.instant_and_queued
def test_a_zero_by_symmetry_passes_with_atol_and_is_otherwise_marked_inexact(cluster, client):
    z, one = np.diag([1.0, -1]), np.eye(2)
    job = client.submit([z, one], ["ab", "ba"], "", name="trace of Z")
    with pytest.raises(harrow.Inexact, match=r"cancellation.*atol") as alarm:
        job.result(PATIENCE_SECONDS)
    assert alarm.value.cause == "cancellation"
    assert [status.inexact for status in client.jobs(name="trace of Z")] == [True]
    assert (
        "inexact" in run_command("jobs", "--name", "trace of Z", "--dir", cluster.directory).stdout
    )
    assert harrow.einsum("ab,ba", z, one, atol=1e-12, client=client) == 0


@pytest.mark.usefixtures("in_doubles")
def test_atol_may_be_a_result_beyond_the_range_of_floats():
    huge = [np.array(1e300)] * 3
    arrays, inputs = [np.diag([1.0, -1]), np.eye(2), *huge], ["ab", "ba", "", "", ""]
    loose, tight = (harrow.contract([*huge, size], [""] * 4, "") for size in (1e-12, 1e-20))
    assert harrow.contract(arrays, inputs, "", atol=loose).value == 0
    with pytest.raises(harrow.Inexact):
        harrow.contract(arrays, inputs, "", atol=tight)


def test_a_network_without_negative_numbers_is_bounded_after_one_run():
    problem = spin_glass(1, 8, 20)
    result = contract(problem)
    assert problem.reference.error_of(result.mantissa, result.exp2) < result.error_estimate < 1e-12
    assert (result.assurance, result.stats.runs) == ("bounded", 1)
    assert contract(problem, verify=True).assurance == "measured"


@pytest.mark.parametrize("options", [{}, {"verify": True}, {"min_slices": 4}], ids=str)
def test_a_cold_spin_glass_whose_underflows_do_not_matter_raises_nothing(client, options):
    problem = spin_glass(25, 14, 30)
    assert_right(problem, contract(problem, threads=3, **options))
    solve(client, problem, gang_size=3, **options)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("verify", [None, True])
def test_an_underflow_that_decides_the_answer_is_named_as_the_cause(sign, verify):
    arrays, inputs, output = comeback()
    path = [(0, 1), (6, 2), (7, 3), (8, 4), (9, 5)]
    with pytest.raises(harrow.Inexact, match="underflow") as alarm:
        harrow.contract([sign * a for a in arrays], inputs, output, optimize=path, verify=verify)
    assert alarm.value.cause == "underflow"


@pytest.mark.usefixtures("in_doubles")
def test_a_complex_sector_that_no_single_bond_shows_raises_inexact_if_it_is_narrow(client):
    problem = sectors.odd_parity(field_of("complex"), 10)
    problem = lossy.with_slices(lossy.widen(problem, 2), 65536)
    assert_wrong_and_says_so(problem, submit(client, problem, sliced_indices=["sliced"]))


def test_the_checks_take_any_network():
    def check(seed):
        problem = lossy.with_slices(random_network(seed), 128)
        assert_right(problem, contract(problem, sliced_indices=["sliced"], planning_seconds=0.01))

    for_each_seed(check, range(200), CORES)


def test_small_integers_come_out_exactly_with_their_zeros():
    a, b = np.random.default_rng(0).integers(-2, 3, (2, 60, 60))
    assert np.array_equal(harrow.contract([a, b], ["ab", "bc"], "ac").value, a @ b)


def test_a_correlation_in_a_cold_spin_glass_raises_nothing_despite_its_signs():
    problem = spin_glass(25, 14, 30)
    signs = [np.array([1.0, -1])] * 2  # On one spin, so that the reference stays.
    arrays, inputs = problem.arrays + signs, problem.inputs + [((15, 7),)] * 2
    result = harrow.contract(arrays, inputs, ())
    assert_right(problem, result)
    assert result.assurance == "measured"


@pytest.mark.parametrize("equation", ["i->", "ii"])
def test_a_sum_within_one_tensor_is_exact_however_it_cancels(equation):
    terms = np.array([1, 1e-25, 1e-50, 1e-75, -1, -1e-50, -1e-25])
    assert harrow.einsum(equation, terms if equation == "i->" else np.diag(terms)) == 1e-75


@pytest.mark.usefixtures("in_doubles")
def test_an_error_in_a_term_that_single_precision_drops_is_not_missed():
    """The second entry is 1e-60 of the first and loses 14 digits, and then comes back."""
    a, b = np.random.default_rng(0).standard_normal((2, 64))
    b -= a * (a @ b) / (a @ a) * (1 - 1e-14)
    first = np.eye(64)[0]
    arrays = [np.array([first, 1e-60 * a]), np.array([first, b]), np.array([1, 1e67])]
    with pytest.raises(harrow.Inexact):
        harrow.contract(arrays, ["si", "si", "s"], "", optimize=[(0, 1), (0, 1)])


def test_a_check_sends_as_many_bytes_as_the_answer():
    # It has one slice, and needs all three nodes. A smaller job's check might run on fewer, which
    # would send less. With two slices, one gang or two might compute the steps that they share.
    problem = strip(10, 14)
    # With pinned rates and no other job, the three share one plan.
    rates = {"core_flops": 3e10, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(5, "48MiB", **rates) as cluster, cluster.client() as client:
        eventually(lambda: all(node.rates for node in client.nodes()))
        once, default, doubles = (
            solve(client, problem, gang_size=3, verify=verify).stats.bytes_sent
            for verify in (False, None, True)
        )
    assert (default / once, doubles / once) == pytest.approx((2, 2), abs=0.1)


@pytest.mark.parametrize("options", [{}, {"tolerance": 1e-14}], ids=str)
def test_the_same_rounding_in_every_step_is_covered(options):
    """The path multiplies equal pairs first, and each product is rounded the same way."""
    pairs = 4000
    path = [(2 * pair, 2 * pair + 1) for pair in range(pairs)]
    path += [(2 * pairs + pair + 1, 3 * pairs + pair - 1) for pair in range(1, pairs - 1)]
    path.insert(pairs, (2 * pairs, 2 * pairs + 1))
    for first in np.random.default_rng(0).uniform(-2, -1, 5):
        arrays = [np.array(first), np.array(1 / first)] * pairs
        try:
            result = harrow.contract(arrays, [""] * len(arrays), "", optimize=path, **options)
        except harrow.Inexact as alarm:
            result = alarm.result
        exact = (np.longdouble(first) * (1 / first)) ** pairs
        assert abs(result.value / exact - 1) < result.error_estimate
