"""The engine says whether a result is exact, and whether anything could cancel or underflow."""

import itertools
import math

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
from harrow.problems import checked_result

from .test_counts import FACTORS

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


def test_a_result_of_an_earlier_release_claims_nothing():
    summary = {"shape": [2], "exp2": 0, "error_estimate": 1e-15, "log2_error": math.log2(1e-15)}
    summary |= {"assurance": "bounded", "inexact": False, "stats": {}}
    with pytest.raises(harrow.Inexact):
        checked_result(summary, np.array([1, 1e-20]), None).log()


def test_jax_gives_no_logarithm_of_a_value_that_has_passed_only_by_its_atol():
    import harrow.jax

    basis = np.linalg.qr(np.random.default_rng(0).normal(size=(50, 2)) + 1j)[0]
    with pytest.raises(Exception, match="within its error of zero"):
        harrow.jax.log_contract([basis[:, 0].conj(), basis[:, 1]], "ii", (), atol=1e-10)
