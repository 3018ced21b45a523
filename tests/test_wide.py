"""Wide arithmetic gives the number where doubles lose their digits (docs/wide-arithmetic.md)."""

import json
import os
import pickle
import signal
from dataclasses import replace
from fractions import Fraction

import numpy as np
import pytest

import harrow
from bench.accuracy import biases
from bench.accuracy.decimals import in_decimals
from bench.accuracy.plain_numpy import sweep_path, unsolved
from bench.workloads.lossy import Field, second_eigenvector, widen, with_slices
from bench.workloads.sectors import odd_parity

from .holding import held_job
from .networks import Family, random_network
from .support import (
    CORES,
    PATIENCE_SECONDS,
    assert_right,
    contract,
    eventually,
    for_each_seed,
    request,
    run_command,
    solve,
    strip,
    submit,
)
from .test_random_networks import QUICKLY, slicing_options
from .test_splitting import cz_circuit

FIELDS = pytest.mark.parametrize("field", ["real", "complex"])
CLOSE = 1 + 2.0**-52


def losing(digits, field="real", family=second_eigenvector):
    problem = family(Field(field, np.random.default_rng(1)), digits)
    return replace(problem, ssa_path=sweep_path(len(problem.arrays)))


def assert_within_estimate(problem, result, tolerance=1e-10):
    assert result.precision == "wide"
    assert in_decimals(problem).error_of(result) <= result.error_estimate <= tolerance


def dimers(side):
    """Each site has just one of its bonds covered."""
    tensors = []
    for row, column in np.ndindex(side, side):
        across = [f"-{row},{one}" for one in (column - 1, column) if 0 <= one < side - 1]
        down = [f"|{one},{column}" for one in (row - 1, row) if 0 <= one < side - 1]
        covered = np.indices([2] * len(across + down)).sum(0)
        tensors.append((1.0 * (covered == 1), (*across, *down)))
    return unsolved(tensors)


def test_random_networks_agree_with_numpy_whole_or_sliced():
    def check(seed):
        problem = random_network(seed)
        options = slicing_options(seed, problem) if seed % 2 else {}
        result = contract(problem, precision="wide", threads=1 + seed % 3, **options, **QUICKLY)
        assert_right(problem, result)
        assert result.precision == "wide" and result.stats.runs == 2

    for_each_seed(check, range(150), CORES)


@pytest.mark.parametrize("gang_size", [2, 5])
def test_random_networks_on_a_gang_have_the_digits_of_one_process(client, gang_size):
    def check(seed):
        problem = random_network(seed, Family(width=1 << (10 + seed % 6), tensors=24))
        options = {"precision": "wide", "tolerance": 1e-22, **QUICKLY}
        result, alone = (
            solve(client, problem, gang_size=gang_size, **options),
            contract(problem, **options),
        )
        if result.size < 2000:
            ours, theirs = (np.ravel(one.as_fraction("real")) for one in (result, alone))
            assert max(abs(ours - theirs)) <= Fraction(1, 10**21) * max(abs(theirs))
        return result.stats.bytes_sent

    assert any(for_each_seed(check, range(100 * gang_size, 100 * gang_size + 12), threads=4))


def test_a_large_product_on_a_gang_has_its_digits(client):
    rng = np.random.default_rng(0)
    left, right = rng.integers(-(2**40), 2**40, (2, 512, 512)).astype(float)
    options = {"gang_size": 4, "precision": "wide", "tolerance": 1e-24}
    result = client.submit([left, right], ["ij", "jk"], "ik", **options).result(PATIENCE_SECONDS)
    exact = left[7].astype(int).astype(object) @ right.astype(int).astype(object)
    assert list(result[7].as_fraction()) == list(exact) and result.stats.bytes_sent > 0


@FIELDS
@pytest.mark.parametrize("family", [second_eigenvector, odd_parity])
def test_a_job_that_loses_twelve_digits_goes_on_wide(field, family):
    problem = losing(12, field, family)
    with pytest.raises(harrow.Inexact) as alarm:
        contract(problem, precision="double")
    assert alarm.value.result.precision == "double"
    assert_within_estimate(problem, contract(problem))
    sliced = contract(with_slices(problem, 4), sliced_indices=["sliced"])
    assert_within_estimate(problem, sliced)


def test_a_job_that_keeps_its_digits_or_meets_its_atol_stays_in_doubles():
    assert contract(losing(1)).precision == "double"
    result = contract(losing(12), atol=abs(1e3 * contract(losing(12))))
    assert result.precision == "double"


@FIELDS
def test_a_tolerance_of_1e_24_is_met_and_its_digits_can_be_read(field):
    problem = losing(0, field)
    for options in {}, {"precision": "wide"}:
        result = contract(problem, tolerance=1e-24, **options)
        assert_within_estimate(problem, pickle.loads(pickle.dumps(result)), 1e-24)
        assert 2.0**-53 < (result * 1).error_estimate < 1e-15  # Arithmetic is in doubles.


def test_the_estimate_at_an_ordinary_tolerance_covers_the_rounding_to_a_double():
    result = harrow.contract([np.array([CLOSE])] * 2, ["i", "i"], "", precision="wide")
    assert result.as_fraction() == Fraction(CLOSE) ** 2 != Fraction(result.value)
    assert 2.0**-53 <= result.error_estimate < 1e-15


def test_sums_within_one_tensor_keep_their_low_parts():
    result = harrow.contract([np.diag([1, 2.0**-80, 1j])], ["ii"], "", precision="wide")
    assert result.as_fraction("real") == 1 + Fraction(2) ** -80 and result.as_fraction("imag") == 1
    with pytest.raises(TypeError, match="not real"):
        result.as_fraction()


def test_counts_are_exact_up_to_1e24():
    assert round(contract(dimers(12), precision="wide")) == 53_060_477_521_960_000
    assert int(contract(dimers(14), precision="wide")) == 112_202_208_776_036_178_000_000
    chain = [np.ones(3), *[np.ones((3, 3))] * 49, np.ones(3)]
    inputs = [(0,), *((k, k + 1) for k in range(49)), (49,)]
    assert round(harrow.contract(chain, inputs, (), precision="wide")) == 3**50
    with pytest.raises(OverflowError, match='precision="wide"'):
        round(contract(dimers(12)))
    with pytest.raises(OverflowError, match="last unit"):
        round(contract(dimers(16), precision="wide"))


def test_a_wide_count_is_compared_and_printed_with_all_its_digits():
    lucas, ring = 792070839848372253127, [(k, (k + 1) % 100) for k in range(100)]
    matrices = [np.array([[1, 1], [1, 0]])] * 100
    count = harrow.contract(matrices, ring, precision="wide")
    assert count == lucas and count != lucas + 1 and lucas - 1 < count < Fraction(2 * lucas + 1, 2)
    assert count == float(lucas) and count == count
    assert (f"{count:.0f}", f"{count:.3e}") == (str(lucas), "7.921e+20")
    both = harrow.contract([*matrices, np.array([1, -2j])], [*ring, ["n"]], ["n"], precision="wide")
    assert f"{both:.0f}" == f"[{lucas}, {-2 * lucas}j]"
    assert list(both == lucas) == [True, False] and not any(both == lucas + 1)


def test_low_parts_decide_a_tie_from_either_side_but_not_by_their_rounding():
    def sums(*lows):
        rows = np.array([[2.0**60, low] for low in lows])
        return harrow.contract([rows, np.ones(2)], ["ai", "i"], "a", precision="wide")

    both, one = sums(0, 1), sums(1)[0]
    assert list(both == one) == list(one == both) == list(both == sums(1, 1)) == [False, True]
    assert list(both == [2**60 + 1] * 2) == [False, True]
    assert np.int64(2**60) < one and one > np.int64(2**60)
    assert sums(2**60 * 1j + 1)[0] != sums(2**60 * 1j + 2)[0]
    seven = harrow.contract([np.array([3, 4]), np.ones(2)], ["i", "i"], "", precision="wide")
    assert str(seven) == "7"
    qtn = pytest.importorskip("quimb.tensor")
    network = qtn.TensorNetwork([qtn.Tensor(np.array([1.0, 7]), "i"), qtn.Tensor([0.0, 1], "i")])
    network.exponent = 23
    count = harrow.contract(network, precision="wide")
    assert count == round(count) == 7 * 10**23 and count != 7 * 10**23 + 1


def test_an_exact_zero_gets_one_wide_attempt_and_then_asks_for_an_atol():
    network = [np.array([0.1, 0.3]), np.array([0.3, -0.1])], ["i", "i"], ""
    with pytest.raises(harrow.Inexact, match=r"`atol`.*wide arithmetic") as alarm:
        harrow.contract(*network)
    assert alarm.value.result.precision == "wide" and alarm.value.result.stats.runs <= 5
    assert harrow.contract(*network, atol=1e-12).precision == "double"
    assert harrow.contract(*network, atol=1e-25).precision == "wide"


def test_a_job_that_loses_more_digits_than_wide_numbers_have_raises():
    with pytest.raises(harrow.Inexact):
        harrow.contract([np.array([1, 1e-25, -1]), np.full(3, CLOSE)], ["i", "i"], "")


@FIELDS
@pytest.mark.parametrize("steps", [0, 1, 8])
def test_a_sector_that_the_wide_check_would_shrink_away_raises(field, steps):
    runs = []
    for seed, bits in enumerate(np.arange(95, 102, 0.5)):
        rng = np.random.default_rng(seed)
        problem = biases.lost_sector(Field(field, rng), bits, 200, steps, total=125)
        # The sector then has a low part, so that its first sum drops the small term.
        factors = np.diag([1, rng.uniform(1, 2), 0, 0])
        arrays = [problem.arrays[0], factors, *problem.arrays[1:]]
        inputs = [("first",), ("first", 0), *problem.inputs[1:]]
        problem = replace(problem, arrays=arrays, inputs=inputs, ssa_path=sweep_path(len(arrays)))
        with pytest.raises(harrow.Inexact) as alarm:
            contract(problem, precision="wide")
        runs.append(alarm.value.result.stats.runs)
    assert max(runs) > 2, "no first check agreed with the wrong answer"


@FIELDS
@pytest.mark.parametrize("family", [name for name in biases.FAMILIES if "shrunk" in name])
def test_sectors_that_doubles_shrink_away_come_back(family, field):
    problem = losing(6, field, biases.FAMILIES[family])
    assert_within_estimate(problem, contract(problem, precision="wide"))


def test_a_part_that_underflows_and_then_matters_raises():
    shrink, grow = np.diag([1, 1e-200]), np.diag([1e-200, 1])
    for rounds in 2, 3:
        arrays = [np.array([1.0, -1]), *[shrink] * rounds, *[grow] * rounds, np.array([1.0, 3])]
        inputs = [(0,), *((k, k + 1) for k in range(2 * rounds)), (2 * rounds,)]
        with pytest.raises(harrow.Inexact) as alarm:
            harrow.contract(arrays, inputs, (), optimize=sweep_path(len(arrays)), precision="wide")
        assert alarm.value.cause == "underflow"


@FIELDS
def test_environments_go_on_wide(field):
    problem = losing(11, field)
    result = contract(problem, environments=True)
    assert_within_estimate(problem, result)
    for leaf in 0, 50, len(problem.arrays) - 1:
        pairs = enumerate(zip(problem.arrays, problem.inputs, strict=True))
        others = unsolved([pair for k, pair in pairs if k != leaf], problem.inputs[leaf])
        own = result.environments[leaf]
        assert in_decimals(others).error_of(own) <= own.error_estimate <= 1e-10


def test_only_the_failed_problems_and_samples_are_done_again():
    rng = np.random.default_rng(0)
    left, right = rng.uniform(1, 2, (2, 1000, 3)) * [[[1, 1, 1]], [[1, 1, 1j]]]
    left[[5, 70]], right[[5, 70]] = [CLOSE, 1, 0], [CLOSE, -1 - 2.0**-51 - 2.0**-44, 0]
    exact = Fraction(CLOSE) ** 2 + Fraction(right[5, 1].real)
    batch = harrow.contract([left, right], ["bi", "bi"], "b")
    samples = harrow.contract_many([left, right], ["i", "i"], "")
    in_doubles = harrow.contract_many([left, right], ["i", "i"], "", precision="double")
    assert list(np.flatnonzero(in_doubles.inexact)) == [5, 70] and not samples.inexact.any()
    assert [one.precision for one in samples[4:7]] == ["double", "wide", "double"]
    for found in batch, samples:
        assert found[70].value == pytest.approx(float(exact), rel=1e-15)
        assert found[6].value == pytest.approx(left[6] @ right[6], rel=1e-14)
    assert batch.precision == "wide"
    whole = harrow.contract([left, right], ["bi", "bi"], "b", precision="double")
    assert batch.stats.flops < 1.1 * whole.stats.flops


@pytest.mark.parametrize("rest", [0, 2.0**-70])
def test_the_zeros_of_a_batch_are_still_given_beside_a_restored_problem(client, rest):
    rows = np.array([[1, 1, 0], [1, -1, rest], [1, -1, 2.0**-52]])
    network = [rows, np.full((3, 3), 0.7)], ["bi", "bi"], "b"
    for found in harrow.contract(*network), client.submit(*network).result(PATIENCE_SECONDS):
        assert found.value == pytest.approx([1.4, 0, 0], abs=1e-14)
        assert found[2].value == pytest.approx(0.7 * 2.0**-52, rel=1e-10)
        with pytest.raises(harrow.Inexact):
            found[1]


def test_a_job_whose_gates_are_split_stays_wide():
    result = contract(cz_circuit(), precision="wide")
    assert_right(cz_circuit(), result)
    assert result.precision == "wide" and result.stats.flops < cz_circuit().cost.flops


def test_a_circuit_whose_gates_harrow_has_rounded_stays_in_doubles():
    text = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; rx(0.3) q; rx(-0.299999999999) q;'
    with pytest.raises(harrow.Inexact) as alarm:
        harrow.amplitude(text, "1")
    assert alarm.value.result.precision == "double"
    with pytest.raises(harrow.Refused, match="only in doubles"):
        harrow.amplitude(text, "1", precision="wide")
    as_an_older_client_sends_it = harrow.amplitude_network(text, "1")
    as_an_older_client_sends_it.structure.doubles_only = False
    with pytest.raises(harrow.Inexact):
        harrow.contract(as_an_older_client_sends_it)


def test_a_circuit_of_given_matrices_goes_on_wide():
    import quimb.tensor as qtn

    circuit = qtn.Circuit(1)
    circuit.rx(0.3, 0)
    circuit.rx(-0.299999999999, 0)
    result = harrow.amplitude(circuit, "1")
    assert result.precision == "wide" and result.value == pytest.approx(-0.5e-12j, rel=1e-3, abs=0)


def test_bad_requests_are_refused():
    with pytest.raises(harrow.Refused, match=r"double.*wide"):
        contract(losing(1), precision="quad")
    with pytest.raises(harrow.Refused, match="readings"):
        harrow.contract([np.ones(2)] * 3, "iii", "", readings=[[1, 2], [2, 3]], precision="wide")


def test_the_command_prints_and_saves_all_digits(tmp_path):
    replace(dimers(12), reference=losing(0).reference).save(tmp_path, "dimers")
    run = ["run", tmp_path / "dimers.npz", "--precision", "wide"]
    assert "5.30604775219600000000000000000e+16" in run_command(*run).stdout
    saving = ["--out-mantissa", tmp_path / "high.npy", "--out-low-parts", tmp_path / "low.npy"]
    losing(0).save(tmp_path, "strip")
    run[1] = tmp_path / "strip.npz"
    summary = json.loads(run_command(*run, *saving, "--json").stdout)
    high, low = (np.load(tmp_path / f"{name}.npy").item() for name in ("high", "low"))
    assert summary["precision"] == "wide" and summary["low_parts"]["mantissa"] == [[low, 0]]
    value = (Fraction(high) + Fraction(low)) * Fraction(2) ** summary["exp2"]
    assert abs(value / Fraction(in_decimals(losing(0)).parts[0].item()) - 1) < 1e-26


def test_a_cluster_goes_on_wide_under_the_same_id_and_serves_plain_doubles(cluster, client):
    problem = losing(12)
    job = submit(client, problem)
    assert_within_estimate(problem, job.result(PATIENCE_SECONDS))
    summary = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]
    assert (summary["precision"], summary["low_parts"], summary["bytes"]) == ("wide", None, 8)
    assert round(submit(client, dimers(12), precision="wide").result()) == 53_060_477_521_960_000


def test_a_job_that_does_not_fit_in_wide_numbers_raises_with_that_reason(client):
    lattice, cancelling = strip(10, 20), [np.array([0.1, 0.3]), np.array([0.3, -0.1])]
    arrays, inputs = [*lattice.arrays, *cancelling], [*lattice.inputs, ("x",), ("x",)]
    problem = replace(lattice, arrays=arrays, inputs=inputs)
    with pytest.raises(harrow.Inexact, match="does not fit in wide arithmetic") as alarm:
        submit(client, problem, gang_size=1, planning_seconds=1).result(PATIENCE_SECONDS)
    assert alarm.value.result.precision == "double"


def test_a_distributed_job_that_loses_twelve_digits_is_right_through_a_kill():
    problem = losing(12, "complex")
    rates = {"core_flops": 1e8, "network_rate": 1e9, "disk_rate": 1e9}
    with harrow.LocalCluster(nodes=7, memory="64MiB", checkpoint_seconds=0.5, **rates) as cluster:
        client = cluster.client()
        nodes = client.nodes()
        job = submit(client, widen(problem, 2**14), gang_size=3)
        eventually(lambda: "goes on in wide arithmetic" in job.status().reason)

        def gang_that(wanted):
            return lambda: next(filter(wanted, job.status().gangs), None)

        with held_job(nodes) as hold:
            hold.advance_until(gang_that(lambda gang: gang.current_step > 40))
            old = hold.wait_until(gang_that(lambda gang: gang.checkpoint_step > 0))
            victim = next(node for node in nodes if node.id == old.nodes[1])
            os.killpg(victim.pid, signal.SIGKILL)
            successor = gang_that(lambda gang: gang.epoch > old.epoch and gang.resumed_at)
            assert hold.wait_until(successor).resumed_at > 0
        result = job.result(PATIENCE_SECONDS)
    assert_within_estimate(problem, result)
    assert result.stats.recoveries > 0 and result.stats.bytes_sent > 0


@pytest.mark.parametrize("exponent", [22, 23, -1, 0.5, -299, 1234.5])
@pytest.mark.parametrize("options", [{"precision": "wide"}, {"tolerance": 1e-24}], ids=str)
def test_a_power_of_ten_has_all_its_digits_also_in_a_job_fetched_by_its_id(
    client, exponent, options
):
    qtn = pytest.importorskip("quimb.tensor")
    network = qtn.Tensor(np.array([1.0, 1]), ["i"]) & qtn.Tensor(np.array([1.0, 2]), ["i"])
    network.exponent = exponent
    job = client.submit(network, **options)
    fetched = client.job(job.id).result(PATIENCE_SECONDS)
    square = 9 * Fraction(10) ** int(2 * exponent)
    for result in (fetched, harrow.contract(network, optimize=[(0, 1)], **options)):
        assert abs(result.as_fraction() ** 2 / square - 1) < 1e-27
