"""The engine says whether a result is exact, and whether anything could cancel or underflow."""

import contextlib
import itertools
import math
import pickle
from dataclasses import replace

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
from bench.accuracy.plain_numpy import sweep_path
from harrow.counts import Counting
from harrow.problems import checked_result

from .test_counts import COUNT, FACTORS

SIDE = 8
SITES = list(itertools.product(range(SIDE), repeat=2))


def blockade(weights):
    """The norm of a Rydberg array in which an excitation has these weights, and its exact value."""
    ways, arrays, inputs = {0: 1}, [], []
    for (r, c), weight in zip(SITES, weights, strict=True):
        bit, later = 1 << c, {}
        for front, number in ways.items():
            later[front & ~bit] = later.get(front & ~bit, 0) + number
            if not front & (bit | bit >> 1):
                later[front | bit] = later.get(front | bit, 0) + number * int(weight) ** 2
        ways = later
        entering = [("v", r - 1, c)] * (r > 0) + [("h", r, c - 1)] * (c > 0)
        leaving = [("v", r, c)] * (r < SIDE - 1) + [("h", r, c)] * (c < SIDE - 1)
        ket = np.zeros((2,) * (1 + len(entering) + len(leaving)), np.int64)
        ket[(0, *[slice(None)] * len(entering), *[0] * len(leaving))] = 1
        ket[(1, *[0] * len(entering), *[1] * len(leaving))] = weight
        for layer in "ket", "bra":
            arrays.append(ket)
            inputs.append([("p", r, c), *((layer, *bond) for bond in entering + leaving)])
    return arrays, inputs, sum(ways.values())


def test_a_proved_norm_of_whole_numbers_is_not_taken_for_exact(monkeypatch):
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")
    arrays, inputs, count = blockade([2] * 8 + [1] * (len(SITES) - 8))
    assert 2**44 < count < 2**53
    options = {"threads": 1, "memory": "2GiB"}
    assert harrow.plan(arrays, inputs, (), **options).form == "proved"
    norm = harrow.contract(arrays, inputs, (), **options)
    assert abs(float(norm) / count - 1) < norm.error_estimate
    assert not norm._has_relative_errors
    assert (
        harrow.einsum(*itertools.chain(*zip(arrays, inputs, strict=True)), [], **options) == count
    )


def test_a_count_is_exact_in_a_lone_product_and_in_a_sweep():
    large = np.full((300, 300), 2**22 + 1)
    assert round(harrow.contract([large, large], ["ij", "jk"])[0, 0]) == 300 * (2**22 + 1) ** 2
    row = harrow.transfer([np.array([[1, 1], [1, 0]])], ["ab"], ["a"], ["b"])
    fibonacci = row.powers([np.array([1, 0])], [np.array([0, 1])], [10, 78, 80])
    assert [round(fibonacci[0]), round(fibonacci[1])] == [55, 8944394323791464]
    with pytest.raises(OverflowError):
        round(fibonacci[2])


def overlaps_of_a_basis():
    basis = np.linalg.qr(np.random.default_rng(0).normal(size=(200, 200)))[0]
    return harrow.contract([basis, basis], ["ij", "ik"], "jk")


def distant_correlations():
    root = np.sqrt([[0.6, 0.4], [0.4, 0.6]])
    arrays = [np.eye(2), *[np.einsum("ls,sr->lrs", root, np.eye(2))] * 38, root]
    state = qtn.MatrixProductState(arrays, shape="lrp")
    return harrow.expectations(state, {(0, distance): "ZZ" for distance in (1, 27, 35)})


def chain(weight):
    """Its result is 1 and the 20th power of the weight."""
    return [np.ones(2), *[np.diag([1, weight])] * 20], [(0,), *itertools.pairwise(range(21))]


def underflowed_weights():
    return harrow.contract(*chain(1e-20))


def underflowed_sample():
    arrays, inputs = chain(1e-20)
    return harrow.contract_many([np.ones((3, 2)), *arrays[1:]], inputs)[1]


@pytest.mark.parametrize(
    "call", [overlaps_of_a_basis, distant_correlations, underflowed_weights, underflowed_sample]
)
def test_a_bounded_entry_that_has_no_digit_has_no_logarithm(call):
    result = call()
    assert result.assurance == "bounded"
    for logarithm in harrow.Result.log, harrow.Result.log10, np.log:
        with pytest.raises(harrow.Inexact):
            logarithm(result)


def test_tiny_entries_have_logarithms_if_nothing_could_cancel_or_underflow(client):
    arrays, inputs = chain(1e-5)
    samples = [np.ones((3, 2)), *arrays[1:]]
    rows = np.outer(np.logspace(0, -100, 300), np.ones(300))
    for result in (
        harrow.contract(arrays, inputs),
        harrow.contract_many(samples, inputs)[1],
        client.job(client.submit(arrays, inputs).id).result(),
    ):
        assert result.log10() == pytest.approx([0, -100])
    lone = harrow.contract([rows, np.ones((300, 300))], ["ij", "jk"])
    assert lone.log10()[-1] == pytest.approx(math.log10(300) - 100)


CLAIMS = {
    "a count": ((FACTORS, "iii", ""), (True, False, False)),
    "fractions": (chain(1e-5), (False, False, False)),
    "an underflow": (chain(1e-20), (False, False, True)),
    "signs": (chain(-0.5), (False, True, False)),
}


@pytest.mark.instant_and_queued
@pytest.mark.parametrize("kind", CLAIMS)
def test_a_stored_result_says_what_is_proved_of_it(client, kind):
    network, claims = CLAIMS[kind]
    job = client.submit(*network)
    job.result()
    summary = job._read(0)["result"]
    assert (summary["exact"], summary["may_cancel"], summary["may_underflow"]) == claims


def test_so_have_entries_that_an_underflow_did_not_touch():
    """The first index has a value whose weight vanishes."""
    arrays, inputs = chain(1e-20)
    arrays, inputs = [*arrays, np.array([[1, 1e-40], [1, 1]])], [*inputs, (20, "open")]
    sample = harrow.contract_many([np.ones((3, 2)), *arrays[1:]], inputs, optimize=sweep_path(22))[
        1
    ]
    for result in harrow.contract(arrays, inputs, optimize=sweep_path(22)), sample:
        assert result.stats.runs == 3 and result.log10() == pytest.approx([0, -40])


def as_in_format_9(result):
    """Its pickle there."""
    old = result._with()
    vars(old).pop("_has_relative_errors", None)
    return pickle.loads(pickle.dumps(old))


def test_a_pickle_of_format_9_keeps_its_logarithms_only_where_they_were_right():
    assert as_in_format_9(harrow.contract(*chain(1e-5))).log10() == pytest.approx([0, -100])
    for call in overlaps_of_a_basis, distant_correlations, underflowed_weights:
        with pytest.raises(harrow.Inexact):
            as_in_format_9(call()).log()


def test_so_do_its_samples_and_their_counts():
    arrays, inputs = chain(1e-5)
    small = harrow.contract_many([np.ones((3, 2)), *arrays[1:]], inputs)
    counts = harrow.contract_many([np.array([one, one]) for one in FACTORS], "iii", "")
    records = [small._records.copy(), counts._records.copy()]
    records[0]["claims"] = records[1]["claims"] = 0
    records[1]["0"]["error_estimate"], records[1]["0"]["log2_error"] = 2.0**-50, 2
    assert replace(small, _records=records[0])[1].log10() == pytest.approx([0, -100])
    old = replace(counts, _records=records[1], _counting=Counting([]))
    assert round(pickle.loads(pickle.dumps(old))[1]) == COUNT


@pytest.mark.parametrize(
    "estimate, runs, has_digits", [(12, 1, True), (12, 3, False), (12.3, 1, False)]
)
def test_and_what_its_nodes_give(estimate, runs, has_digits):
    """A proved norm's bound is no whole number of roundings, and an underflow takes three runs."""
    summary = {"shape": [2], "exp2": 0, "error_estimate": estimate * 2.0**-53, "log2_error": None}
    summary |= {"assurance": "bounded", "inexact": False}
    summary["stats"] = {"runs": runs, "planning_seconds": 0.1}
    with contextlib.nullcontext() if has_digits else pytest.raises(harrow.Inexact):
        assert checked_result(summary, np.array([1, 1e-20]), None).log10()[1] == pytest.approx(-20)


def test_jax_gives_no_logarithm_of_a_value_that_has_passed_only_by_its_atol():
    import harrow.jax

    basis = np.linalg.qr(np.random.default_rng(0).normal(size=(50, 2)) + 1j)[0]
    with pytest.raises(Exception, match="within its error of zero"):
        harrow.jax.log_contract([basis[:, 0].conj(), basis[:, 1]], "ii", (), atol=1e-10)
