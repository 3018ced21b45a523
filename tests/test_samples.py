"""Many sets of values in one job: each sample is right, and has its own exponent and verdict."""

import json
import math
import os
import pickle
import signal
from fractions import Fraction

import numpy as np
import pytest

import harrow
from bench.workloads.crowd import glass_weights, partition_function
from bench.workloads.lattice import Lattice

from .support import PATIENCE_SECONDS, eventually, run_command
from .test_absent_holders import resumed_from

# Tiny samples share the lanes of a vector, unless they are given a gang.
WAYS = ["embedded", "cluster", "gang"]


@pytest.fixture(params=WAYS)
def where(request):
    if request.param == "embedded":
        return {}
    gang = {"gang_size": 2} if request.param == "gang" else {}
    return {"client": request.getfixturevalue("client"), **gang}


def random_case(seed: int, closed: bool = False):
    """With hyper-indices, traces, shared tensors, and samples with signs and without."""
    rng = np.random.default_rng(seed)
    sizes = rng.integers(1, 6, 7)
    inputs = [rng.integers(7, size=rng.integers(4)).tolist() for _ in range(rng.integers(1, 10))]
    used = sorted({label for labels in inputs for label in labels})
    output = [] if closed else rng.permutation(used)[: rng.integers(3)].tolist()
    count, arrays = rng.integers(1, 20), []
    for number, labels in enumerate(inputs):
        shape = [count] * (number == 0 or rng.random() < 0.6) + [sizes[label] for label in labels]
        array = np.asarray(rng.uniform(0.5, 1, shape))
        if seed % 3 == 1:
            array = array * np.exp(1j * rng.uniform(0, 1, shape))
        arrays.append(np.asarray(array, order=rng.choice(["C", "F"])))
    arrays[0][::3] *= -1
    return arrays, inputs, output


def sample_of(arrays, inputs, sample):
    pairs = zip(arrays, inputs, strict=True)
    return [array[sample] if np.ndim(array) > len(labels) else array for array, labels in pairs]


def by_numpy(arrays, inputs, output):
    return np.einsum(*(part for pair in zip(arrays, inputs, strict=True) for part in pair), output)


def test_random_networks_agree_with_numpy(where):
    for seed in range(4 if where else 100):
        arrays, inputs, output = random_case(seed)
        results = harrow.contract_many(arrays, inputs, output, **where)
        due = [
            by_numpy(sample_of(arrays, inputs, i), inputs, output) for i in range(len(arrays[0]))
        ]
        np.testing.assert_allclose([one.value for one in results], due, rtol=1e-12, err_msg=seed)
        np.testing.assert_allclose(results.value, due, rtol=1e-12, err_msg=seed)


def test_environments_are_those_of_each_sample_alone(where):
    for seed in range(3 if where else 30):
        arrays, inputs, _ = random_case(seed, closed=True)
        last = harrow.contract_many(arrays, inputs, (), environments=True, **where)[-1]
        alone = harrow.contract(sample_of(arrays, inputs, -1), inputs, (), environments=True)
        for found, due in zip(last.environments, alone.environments, strict=True):
            np.testing.assert_allclose(found.value, due.value, rtol=1e-12, strict=True)
            assert found.labels == due.labels and found.error_estimate < 1e-10


@pytest.mark.parametrize("verify", [None, True, False])
def test_spin_glasses_are_right_within_their_estimates(verify):
    lattice = Lattice("square", 11, 12)
    weights = glass_weights(lattice, 21, seed=0)
    results = harrow.contract_many(list(weights), list(lattice.sizes), (), verify=verify)
    due = [partition_function(lattice, one) for one in weights.swapaxes(0, 1)]
    assert np.abs(results.value / due - 1).max() < 1e-13
    assert results[0].assurance == {None: "bounded", True: "measured", False: "unchecked"}[verify]
    assert set(results.runs) == {2 if verify else 1}


@pytest.mark.parametrize("options", [{}, {"min_slices": 4}, {"environments": True}])
def test_samples_too_large_for_lanes(where, options):
    rng = np.random.default_rng(0)
    arrays = [rng.uniform(-0.5, 1, shape) for shape in [(3, 640, 640), (640, 640), (3, 640)]]
    inputs = [(0, 1), (1, 0), (1,)]
    results = harrow.contract_many(arrays, inputs, (), **where, **options)
    np.testing.assert_allclose(results.value, np.einsum("sab,ba,sb->s", *arrays), rtol=1e-11)
    if "environments" in options:
        due = np.einsum("ab,b->ba", arrays[0][2], arrays[2][2])
        np.testing.assert_allclose(results[2].environments[1].value, due, atol=1e-12)


def test_copy_tensors_are_used_but_never_joined_with_the_samples():
    """The first tensor is diagonal in its sample and its spin."""
    lattice = Lattice("square", 8, 8)
    weights = glass_weights(lattice, 2, seed=0)
    legs = [[(site, bond) for bond in lattice.sizes if site in bond] for site in lattice.sites]
    legs[0].append("pin")
    copies = [np.zeros([2] * len(labels)) for labels in legs]
    for copy in copies:
        np.fill_diagonal(copy, 1)
    inputs = [["pin"], *([(site, bond) for site in bond] for bond in lattice.sizes), *legs]
    network = [np.eye(2), *weights, *copies], inputs, ()
    joined, whole = (harrow.contract_many(*network, whole_tensors=one) for one in (False, True))
    due = [partition_function(lattice, one) / 2 for one in weights.swapaxes(0, 1)]
    np.testing.assert_allclose([joined.value, whole.value], [due, due], rtol=1e-13)
    assert joined.stats.flops < whole.stats.flops


def test_shared_gates_are_split():
    rng, wires, count = np.random.default_rng(0), dict.fromkeys(np.ndindex(7, 7), 0), 40
    arrays = [rng.uniform(0.5, 1, (count, 2)) for _ in wires]
    inputs = [[wire] for wire in wires.items()]
    stay, flip = np.eye(2), 1 - np.eye(2)
    bonds = Lattice("square", 7, 7).sizes
    for pair in 2 * sorted(bonds, key=lambda bond: (bond[0][0] == bond[1][0], sum(bond[0]) % 2)):
        arrays.append(np.einsum("ab,cd", stay, stay) + np.einsum("ab,cd", flip, flip) / 2)
        inputs.append([(site, wires[site] + later) for site in pair for later in (0, 1)])
        wires |= {site: wires[site] + 1 for site in pair}
    split = harrow.contract_many(arrays, inputs, ())
    whole = harrow.contract(sample_of(arrays, inputs, 7), inputs, (), whole_tensors=True)
    assert float(split[7] / whole) == pytest.approx(1, rel=1e-12)
    assert split.stats.flops < count * whole.stats.flops / 4


def test_each_sample_has_its_own_exponent(where):
    scales = np.array([1e300, 1e-300, 1, 0, -5e-324, -1.7e308])
    ring = [scales[:, None, None] * np.ones((2, 2))] * 41
    results = harrow.contract_many(ring, [(i, (i + 1) % 41) for i in range(41)], (), **where)
    with np.errstate(divide="ignore"):
        np.testing.assert_allclose(results.log().real, 41 * (np.log(abs(scales)) + math.log(2)))
    assert results[2].value == 2**41 and results[3].value == 0 and results[4] < 0
    with pytest.raises(OverflowError):
        _ = results.value


@pytest.mark.usefixtures("in_doubles")
def test_a_bad_sample_raises_alone_and_only_doubtful_ones_run_again(where):
    terms = np.random.default_rng(0).uniform(-2, -1, (20, 3))
    terms[7], terms[11] = [0.1, 0.2, -0.3], [0.1, 0.2, -0.30003]
    arrays = [terms, np.full(3, 0.7)]
    results = pickle.loads(pickle.dumps(harrow.contract_many(arrays, "aa", (), **where)))
    assert np.flatnonzero(results.inexact).tolist() == [7]
    assert results.runs[11] > 2 and set(np.delete(results.runs, [7, 11])) == {2}
    assert results.stats.flops <= results.runs.sum() * 6 * where.get("gang_size", 1)
    assert results[11].value == pytest.approx(0.7 * math.fsum(terms[11]), rel=1e-10)
    assert len(results[~results.inexact].value) == 19
    for use in (lambda: results[7], lambda: results.value, results.log, lambda: list(results)):
        with pytest.raises(harrow.Inexact, match="sample 7") as alarm:
            use()
        assert alarm.value.cause == "cancellation" and abs(alarm.value.result.value) < 1e-15
    assert not harrow.contract_many(arrays, "aa", (), atol=1e-12, **where).inexact.any()


@pytest.mark.parametrize("sign", [1, -1, 1j])
def test_an_underflow_is_judged_for_its_own_sample(where, sign):
    """Sample 1 loses what does not matter. Sample 2 loses what later decides the sum."""
    first, last = np.ones((9, 2)) * sign, np.ones((9, 2))
    first[1:3, 1], last[2, 0] = 1e-200, 1e-250
    arrays, path = [first] * 4 + [last] * 4, [(0, 1), *((i + 6, i) for i in range(2, 8))]
    results = harrow.contract_many(arrays, ["a"] * 8, (), optimize=path, **where)
    np.testing.assert_allclose(results[[0, 1, 3]].value, [2, 1, 2])
    if "gang_size" in where:  # Each block has an exponent of its own.
        assert results[2].log10() == pytest.approx(-800)
        return
    assert np.flatnonzero(results.inexact).tolist() == [2]
    with pytest.raises(harrow.Inexact, match="underflow"):
        results[2]


@pytest.mark.parametrize("small", [1, 1e-17, 1e-40])
@pytest.mark.usefixtures("in_doubles")
def test_no_estimate_is_below_the_exact_error(small):
    """Long sums drop their small terms, and the large ones then cancel to any degree."""
    rng = np.random.default_rng(1)
    terms = small * rng.uniform(0, 1, (300, 2, 200))
    terms[:, :, 0] = 1
    terms[:, 1, 1:] = 0 if small < 1 else terms[:, 0, 1:]
    signs = np.stack([np.ones(300), -1 + 10 ** rng.uniform(-18, 0, 300)], 1)
    results = harrow.contract_many(
        [terms, np.ones(200), signs], ["ab", "b", "a"], (), optimize=[(0, 1), (2, 3)]
    )
    assert 30 < np.count_nonzero(results.inexact) < 270
    for i in np.flatnonzero(~results.inexact):
        exact = sum(Fraction(signs[i, a]) * sum(map(Fraction, terms[i, a])) for a in (0, 1))
        assert abs(Fraction(float(results[i])) / exact - 1) <= results[i].error_estimate


def test_bad_input_names_the_tensor_and_the_sample(where):
    good, bad = np.ones((5, 2, 3)), np.ones((5, 3, 2))
    bad[3, 1, 0] = np.nan
    for arrays, message in [
        ([good, bad], "t1 holds NaN.*sample 3"),
        ([good, np.asfortranarray(bad)], "t1 holds NaN.*sample 3"),
        ([good, bad[:2]], "tensor 1 has 2 samples, but tensor 0 has 5"),
        ([good, good], "t1 has size 2"),
        ([good[0], good[0].T], "no samples"),
    ]:
        with pytest.raises(harrow.Refused, match=message):
            harrow.contract_many(arrays, ["ab", "ba"], (), **where)
    assert len(harrow.contract_many([good[:0]], ["ab"], (), **where)) == 0


def test_a_sample_of_another_shape_is_named():
    with pytest.raises(harrow.Refused, match=r"tensor 1 has shape \(3,\) in sample 2, but \(2,\)"):
        harrow.contract_many([[1, 2], [[1, 2], [3, 4], [5, 6, 7]]], ["a", "a"], (), None)


def test_more_slices_in_all_samples_than_a_job_can_have_are_refused_with_the_figures(client):
    arrays = [np.ones((2**16, 2)), *[np.array([[1, 0.5], [0.25, 1]])] * 50]
    inputs = [[0], *([k, (k + 1) % 50] for k in range(50))]
    with pytest.raises(harrow.Refused, match=r"65536 samples of \d+ slices each"):
        client.submit_many(arrays, inputs, (), min_slices=2**41, planning_seconds=0.1)


def test_a_hundred_thousand_samples_are_counted_and_can_be_picked_up(client):
    rows = np.random.default_rng(0).uniform(1, 2, (100_000, 4, 4))
    job = client.submit_many([rows, rows[0], rows], ["ab", "bc", "ca"], ())
    results = client.job(job.id).result()
    np.testing.assert_allclose(results.value, np.einsum("sab,bc,sca->s", rows, rows[0], rows))
    assert job.status().slices_done == job.status().slices_total == 100_000


def test_the_command_prints_and_saves_each_sample(tmp_path):
    network = {"inputs": [["s", "a"]], "output": [], "size_dict": {"s": 3, "a": 3}}
    terms = np.array([[1, 2, 3], [0.1, 0.2, -0.3], [1e300, 1e300, 0]])
    np.savez(tmp_path / "in.npz", network=json.dumps(network | {"sample_index": "s"}), t0=terms)
    run = run_command("run", tmp_path / "in.npz", "--out", tmp_path / "out.npy")
    assert run.returncode != 0 and "sample 1" in run.stderr and "2.00000000000e+300" in run.stdout
    saved = np.load(tmp_path / "out.npy")
    assert saved["inexact"].tolist() == [0, 1, 0]
    assert np.ldexp(saved["mantissa"], saved["exp2"])[::2].tolist() == [6, 2e300]


@pytest.fixture(scope="module")
def slow_cluster():
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=0.5, max_flops=1e9) as cluster:
        yield cluster


def kill(client: harrow.Client, victim: str) -> None:
    os.killpg(next(node.pid for node in client.nodes() if node.id == victim), signal.SIGKILL)


def test_a_kill_changes_no_tiny_sample_and_repeats_none_that_was_saved(slow_cluster):
    slow_client = slow_cluster.client()
    lattice = Lattice("square", 12, 12)
    shared = glass_weights(lattice, 1, seed=1)[:, 0]
    scales = np.arange(1.0, 30_001)
    arrays = [*(scales[:, None, None] * bond for bond in shared[:8]), *shared[8:]]
    job = slow_client.submit_many(arrays, list(lattice.sizes), ())
    share_saved = eventually(lambda: job.status().slices_done) / len(scales)
    gangs = eventually(lambda: job.status().gangs)
    kill(slow_client, gangs[0].nodes[0])
    attempts = {(gang.range, gang.epoch) for gang in gangs}

    def has_ended():
        status = job.status()
        attempts.update((gang.range, gang.epoch) for gang in status.gangs + status.duplicates)
        return status.ended

    eventually(has_ended)
    worked_on = {number for number, _ in attempts}
    ranges = max(worked_on) + 1
    assert len(worked_on) <= ranges - round(share_saved * ranges)
    results = job.result(PATIENCE_SECONDS)
    np.testing.assert_allclose(
        results.value, scales**8 * partition_function(lattice, shared), 1e-12
    )
    assert job.status().slices_done == len(scales) and set(results.runs) == {1}
    # If the victim coordinated, each node's range begins again. The last ones may get a duplicate.
    repeats = len(attempts) - len(worked_on)
    assert repeats < 2 * len(slow_cluster.addresses)
    # Flops also count unsaved work that was lost, and duplicates, of which two may go unseen.
    repeated = (repeats + 2) / ranges
    made_twice = 2 * harrow.contract_many(arrays, lattice.sizes, ()).stats.flops
    assert results.stats.flops < (1 + repeated) * made_twice


def test_a_long_sample_goes_on_from_its_checkpoint(slow_cluster):
    slow_client = slow_cluster.client()
    rng = np.random.default_rng(0)
    starts, turn = rng.uniform(0, 1, (2, 256, 256)), rng.uniform(0, 1, (256, 256)) / 128
    arrays = [starts, *[turn] * 400]
    inputs = [("rows", 0), *((i, i + 1) for i in range(400))]
    path = [(0, 1), *((399 + i, i) for i in range(2, 401))]
    job = slow_client.submit_many(arrays, inputs, ("rows", 400), optimize=path, gang_size=2)
    saved = eventually(lambda: [gang for gang in job.status().gangs if gang.checkpoint_step])
    kill(slow_client, saved[0].nodes[1])
    due = starts @ np.linalg.matrix_power(turn, 400)
    np.testing.assert_allclose(job.result(PATIENCE_SECONDS).value, due, rtol=1e-11)
    assert max(resumed_from(slow_cluster)) > 0


def test_a_check_that_gives_the_answers_very_bits_does_not_make_its_estimate_too_low():
    """Two digits cancel, so the two runs are often the same few last places from the truth."""
    left, right = np.random.default_rng(0).uniform(1, 2, (2, 5000, 2))
    right[:, 1] = -0.99 * left[:, 0] * right[:, 0] / left[:, 1]
    results = harrow.contract_many([left, right], ["a", "a"], "")
    errors = abs(results.value / (left.astype(np.longdouble) * right).sum(axis=1) - 1)
    assert np.count_nonzero(errors > results.error_estimates) <= 5


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("small", [1e-180, 1.2345678e-140])
def test_an_entry_that_is_lost_as_its_leaf_is_scaled_raises_only_where_it_counts(is_shared, small):
    wide = np.array([small, 1e180])
    arrays = [wide if is_shared else np.stack([wide, wide]), np.array([[1.0, 0], [1, 1]])]
    results = harrow.contract_many(arrays, ["a", "a"], "")
    assert list(results.inexact) == [True, False]
    assert results[1].value == pytest.approx(1e180)
