"""Every way by which a number leaves a Result, and every call that takes one as a tensor."""

import copy
import math
import pickle
from pathlib import Path

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
import harrow.jax
from harrow.problems import reason_of_loss

from .releases.record_results import batch, results

pytestmark = pytest.mark.usefixtures("module_in_doubles")

ONES = np.ones(2)


@pytest.fixture(scope="module")
def zero():
    """1.8, and a zero that is known to about 1e-13."""
    return batch([0.7, 0.4, -1.1])


@pytest.fixture(scope="module", params=["lost", "enlarged zero", "scan"])
def inexact(request):
    """Entry 0 is sound, and entry 1 is not."""
    return results()[request.param]


@pytest.mark.xfail(strict=True, reason="a known issue: numpy does not look for results in lists")
def test_a_list_of_batches_gives_no_product_that_enlarges_their_zeros(zero):
    weights = np.array([1, 1e20])
    with pytest.raises(harrow.Inexact):
        np.dot([zero, zero], weights)


OF_ARRAYS = {
    "value": lambda z: z.value,
    "mantissa": lambda z: z.mantissa,
    "log": lambda z: z.log(),
    "log10": lambda z: z.log10(),
    "asarray": np.asarray,
    "in a list": lambda z: np.array([z, z]),
    "assigned": lambda z: np.zeros(z.shape).__setitem__(..., z),
    "np.log": np.log,
    "np.exp": np.exp,
    "np.abs": np.abs,
    "np.sqrt": np.sqrt,
    "in place": lambda z: np.ones(z.shape).__imul__(z),
    "reduce": np.maximum.reduce,
    "np.sum": lambda z: np.sum(z, dtype=float),
    "np.mean": np.mean,
    "np.linalg.norm": np.linalg.norm,
    "np.stack": lambda z: np.stack([z, z]),
    "np.dot": lambda z: np.dot(z, z),
    "np.allclose": lambda z: np.allclose(z, 0),
    "index": lambda z: z[...],
    "pickle": lambda z: pickle.loads(pickle.dumps(z)).value,
    "copy": lambda z: copy.deepcopy(z).value,
    "arithmetic": lambda z: abs(3 * z.T.conj() / 2).value,
    "atol": lambda z: harrow.contract([ONES, ONES], "ii", "", atol=z),
    "contract": lambda z: harrow.contract([z], ["i"[: z.ndim]]),
    "einsum": lambda z: harrow.einsum("...", z),
    "equals": lambda z: z == z._accepted().value,
    "less": lambda z: z < z._accepted().value,
    "np.greater": lambda z: np.greater(z._accepted().value, z),
    "jax": lambda z: harrow.jax.contract([z], ["i"[: z.ndim]]),
}
OF_NUMBERS = [float, complex, int, round, math.floor, math.ceil, math.exp, np.float64]
OF_NUMBERS += [lambda z: round(z, 3), lambda z: "%g" % z, lambda z: bool(z - z._accepted().value)]  # noqa: UP031


@pytest.mark.parametrize("way", OF_ARRAYS)
def test_an_inexact_entry_does_not_leave(inexact, way):
    for one in inexact, (inexact * [0, 1]).sum():
        with pytest.raises(harrow.Inexact):
            OF_ARRAYS[way](one)


@pytest.mark.parametrize("way", OF_NUMBERS)
def test_nor_as_a_number(inexact, zero, way):
    for one in inexact, zero:
        with pytest.raises(harrow.Inexact):
            way((one * [0, 1]).sum())


def test_nor_by_iteration_or_as_text_while_the_others_do(inexact):
    entries = iter(inexact)
    assert float(next(entries)) == pytest.approx(1.8) == float((inexact * [1, 0]).sum())
    with pytest.raises(harrow.Inexact):
        next(entries)
    assert f"{inexact:.1f}" == "[1.8, inexact]" and ", inexact]" in repr(inexact)
    assert f"{(inexact * [0, 1]).sum():.3e}" == "inexact"


def test_a_comparison_that_the_error_cannot_change_is_given(zero):
    assert (abs(zero) > 1e-9).tolist() == [True, False] and (zero != 5).all()
    with pytest.raises(harrow.Inexact):
        _ = zero > 0


WEIGHINGS = {
    "matmul": lambda w, z: w @ z,
    "dot": lambda w, z: np.dot(list(w), z),
    "vdot": np.vdot,
    "inner": np.inner,
    "tensordot": lambda w, z: np.tensordot(w, z, 1),
    "np.einsum": lambda w, z: np.einsum("i,i", w, z),
    "average": lambda w, z: np.average(z, weights=w) * w.sum(),
    "operators": lambda w, z: (w * z).sum(),
    "contract": lambda w, z: harrow.contract([w, z], "ii"),
    "einsum": lambda w, z: harrow.einsum("i,i", w, z),
    "quimb": lambda w, z: harrow.contract(qtn.Tensor(w, ["i"]) & qtn.Tensor(z, ["i"])),
}


@pytest.mark.parametrize("way", WEIGHINGS)
def test_a_weighted_sum_is_given_unless_it_needs_the_digits_of_a_zero(zero, way):
    assert float(WEIGHINGS[way](np.array([2.0, 3]), zero)) == pytest.approx(3.6)
    with pytest.raises(harrow.Inexact):
        float(WEIGHINGS[way](np.array([1e-30, 3]), zero))


def test_numpy_gets_the_zeros_of_a_batch_only_where_they_stay_small(zero):
    assert np.allclose(zero, [1.8, 0]) and np.argmax(zero) == 0
    assert np.linalg.norm(zero) == pytest.approx(1.8) == 2 * np.mean(zero)
    assert np.sqrt(abs(zero) ** 2) == pytest.approx([1.8, 0])
    for enlarges in np.reciprocal, np.sign, np.angle, np.prod, np.min, np.sqrt:
        with pytest.raises(harrow.Inexact):
            enlarges(zero)


@pytest.mark.parametrize("scale", [1e-300, 1e-200, 1e-161, 1e200])
def test_numpy_gives_what_fits_a_float_though_its_steps_do_not(scale):
    vector = harrow.contract([np.array([3.0, 4]) * scale], ["i"])
    assert np.linalg.norm(vector) == pytest.approx(5 * scale, rel=1e-15, abs=0)
    samples = harrow.contract_many([vector.value], [()])
    assert np.linalg.norm(samples) == pytest.approx(5 * scale, rel=1e-15, abs=0)
    assert np.std(vector) == pytest.approx(scale / 2, rel=1e-14, abs=0)
    rows = np.linalg.norm(vector * [[1], [1 / scale]], axis=1)
    assert rows == pytest.approx([5 * scale, 5], rel=1e-14, abs=0)
    for square in np.vdot, np.matmul, np.outer, lambda a, b: np.einsum("i,i", a, b):
        with pytest.raises(OverflowError):
            square(vector, vector)


@pytest.mark.parametrize("sign", [1, -1])
def test_a_count_just_short_of_a_whole_number_is_that_number(sign):
    count = sign * harrow.contract([np.full(49, 1 / 49)], ["i"], "") * (12 - 2.0**-48)
    assert abs(float(count)) < 12
    assert int(count) == math.floor(count) == math.ceil(count) == 12 * sign
    assert int(count * 0.99) == 11 * sign and math.ceil(abs(count) * 0.99) == 12


def poor(values, exp2=0):
    return harrow.Result(np.array(values), exp2, 1e-12, harrow.Stats(), "measured")


@pytest.fixture(params=["embedded", "cluster"])
def where(request):
    return {"client": request.getfixturevalue("client")} if request.param == "cluster" else {}


def test_a_result_keeps_its_error_and_its_scale_as_a_tensor(where):
    matrix, vector = np.array([[1.0, 2], [3, 1]]), poor([0.5, 0.25], 5000)
    for tensor in vector, list(vector):
        found = harrow.contract([matrix, tensor, poor(0.5, -3999)], ["ij", "j", ""], **where)
        assert found.value == pytest.approx(2.0**1000 * np.array([1, 1.75]), rel=1e-14)
        assert 2e-12 < found.error_estimate < 1e-11 and found.assurance == "measured"
        assert found.labels == ("i",)
    assert harrow.plan([matrix, vector], ["ij", "j"]).flops > 0


def test_that_error_counts_against_the_tolerance(where):
    network = [poor([0.5, 0.5]), np.array([1, 1e-4 - 1])], "ii"
    with pytest.raises(harrow.Inexact, match="results among its tensors") as alarm:
        harrow.contract(*network, **where)
    assert alarm.value.result.error_estimate >= 1e-12 / 0.5e-4
    for allowance in {"tolerance": 1e-6}, {"atol": 1e-10}:
        assert harrow.contract(*network, **allowance, **where).value == pytest.approx(0.5e-4)


def test_and_against_each_problem_by_itself():
    weights = np.array([[1, 1], [1, 1e-4 - 1]])
    sums = harrow.contract([poor(np.full((2, 2), 0.5)), weights], ["ti", "ti"], "t")
    assert sums[0].value == 1 and sums[0].error_estimate >= 1e-12
    with pytest.raises(harrow.Inexact, match="results among its tensors"):
        sums[1]


def state_with(site):
    state = qtn.MPS_product_state([ONES, ONES])
    state[0].modify(data=site)
    return state


def circuit_with(matrix):
    circuit = qtn.Circuit(1, gate_contract=False)
    circuit.apply_gate_raw(matrix, [0])
    return circuit


MATRIX, SITE = poor(np.eye(2)), poor([[0.6, 0.8]])
CALLS_THAT_CANNOT = {
    "environments": lambda: harrow.contract([MATRIX], ["ii"], "", environments=True),
    "contract_many": lambda: harrow.contract_many([MATRIX], ["i"], ""),
    "a list of samples": lambda: harrow.contract_many([list(MATRIX)], ["i"], ""),
    "jax": lambda: harrow.jax.contract([MATRIX], ["ii"], ""),
    "an operator": lambda: harrow.expectations(state_with(SITE.value), {0: MATRIX}),
    "correlations": lambda: harrow.correlations(state_with(SITE.value), MATRIX, "Z"),
    "a state's terms": lambda: harrow.expectations(state_with(SITE), {0: "Z"}),
    "its gradient": lambda: harrow.energy_and_gradient(state_with(SITE), {0: "Z"}),
    "its amplitudes": lambda: harrow.amplitudes(state_with(SITE), ["00", "10"]),
    "its samples": lambda: harrow.sample(state_with(SITE), 2),
    "a gate": lambda: harrow.amplitude(circuit_with(MATRIX), "0"),
}


@pytest.mark.parametrize("call", CALLS_THAT_CANNOT)
def test_a_call_that_cannot_carry_the_error_says_so(call):
    with pytest.raises(harrow.Refused, match=r"is a Result.*cannot carry.*`\.value`"):
        CALLS_THAT_CANNOT[call]()


def test_so_does_a_submission(client):
    for submit in client.submit, client.submit_many:
        with pytest.raises(harrow.Refused, match="cannot carry"):
            submit([MATRIX], ["ij" if submit == client.submit else "i"], "")


def test_an_alarm_of_amplitudes_names_a_place_among_the_bitstrings():
    circuit = qtn.Circuit(4, gate_contract=False)
    circuit.apply_gates([("H", qubit) for qubit in range(1, 4)])
    circuit.apply_gates([("RY", angle, 0) for angle in (0.7, 0.4, -1.1)])
    bits = sorted(np.ndindex(2, 2, 2, 2), key=lambda own: own != (0, 1, 1, 1))
    with pytest.raises(harrow.Inexact, match=r"axes \[0\], 8 lost digits, the first at place 8,"):
        harrow.amplitudes(circuit, bits).log()


def test_roundings_that_only_add_up_are_not_blamed_on_cancellation():
    arrays = np.random.default_rng(0).uniform(1, 2, (300, 2, 2, 2))
    inputs = [(site, site + 1) for site in range(300)]
    for call in (
        lambda: harrow.contract(arrays[:, 0], inputs, (), tolerance=1e-17),
        lambda: harrow.contract_many(arrays, inputs, (), tolerance=1e-17).value,
    ):
        with pytest.raises(harrow.Inexact, match="because of rounding") as alarm:
            call()
        assert "cancel" not in str(alarm.value) and "atol" not in str(alarm.value)


def test_results_that_format_8_pickled_keep_their_numbers_errors_and_verdicts():
    old = pickle.loads((Path(__file__).parent / "releases/results-8.pickle").read_bytes())
    for found in old, pickle.loads(pickle.dumps(old)):
        for name, new in results().items():
            if name != "scan":  # That release passed it.
                assert str(found[name]).count("inexact") == str(new).count("inexact"), name
        assert found["scan"][1].error_estimate > 1
        tensor = found["tensor"]
        assert tensor.value.tolist() == [[7, 10], [15, 22]] and tensor.labels == (0, 1)
        assert tensor.stats.runs and tensor.assurance == "bounded" and tensor.error_estimate > 0
        assert (tensor - found["moved"]).value.tolist() == [[0, -5], [5, 0]]
        with pytest.raises(ValueError, match="labels or positions"):
            tensor + found["numbered"]
        assert found["environments"].environments[0].value.tolist() == [[1, 2], [3, 4]]
        assert found["sound"][1].error_estimate < 1e-12
        assert found["far apart"][1].log10() == pytest.approx(10 * math.log10(1.8e-50))
        assert found["doubled zero"].value == pytest.approx(2 * found["zero"].value)
        assert found["samples"].inexact.tolist() == [False, True]
        assert abs(found["alarm"].result.value) < 1e-15
        for name in "lost", "zero", "doubled zero", "enlarged zero":
            assert found[name][0].value
            with pytest.raises(harrow.Inexact):
                found[name][1]


def added_in_place(z):
    total = np.zeros(2)
    total += z
    return total


WITH_THEIR_BATCH = {
    "where": lambda z: np.where([True, False], z, 0),
    "clip": lambda z: np.clip(z, 1e-20, 2),
    "maximum": lambda z: np.maximum(z, 1e-20),
    "take": lambda z: np.take(z, [1, 0]),
    "diag": np.diag,
    "table": lambda z: np.column_stack([[0, 1], z]),
    "split": lambda z: np.split(z, 2),
    "tile": lambda z: np.tile(z, 2),
    "in place": added_in_place,
    "std": np.std,
    "fft": np.fft.fft,
    "var": np.var,
    "reduce": np.add.reduce,
    "outer": lambda z: np.outer(z, z),
    "kron": lambda z: np.kron(z, [1, 2]),
    "convolve": lambda z: np.convolve(z, [1, 2], "valid"),
    "bincount": lambda z: np.bincount([0, 2], weights=z),
    "histogram": lambda z: np.histogram([0, 1], 2, weights=z)[0],
}


@pytest.mark.parametrize("way", WITH_THEIR_BATCH)
def test_numpy_takes_zeros_if_it_needs_none_of_their_digits(zero, way):
    function = WITH_THEIR_BATCH[way]
    np.testing.assert_allclose(function(zero), function(np.array([1.8, 0])), atol=1e-14)


def test_a_cumulative_sum_may_begin_with_a_zero():
    rows = np.array([[0.7, 0.4, -1.1], [1, 2, 3]])
    z = harrow.contract([rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t")
    np.testing.assert_allclose(np.cumsum(z), [0, 1.8], atol=1e-14)


WITHOUT_THEIR_BATCH = {
    "min": np.min,
    "take": lambda z: np.take(z, 1),
    "where": lambda z: np.where([False, True], z, 0),
    "condition": lambda z: np.where(z, 1.0, 2.0),
    "clip": lambda z: np.clip(z, -1e-20, 1e-20),
    "bins": lambda z: np.histogram(z, [-1, 1e-20, 2]),
    "bincount": lambda z: np.bincount([0, 1], weights=z * [1e-30, 1]),
    "density": lambda z: np.histogram([-1, 0], [-1, 0, 1e-20], weights=z, density=True),
    "a scan": lambda z: np.array([[1, 1], [1e-40, 1]]) @ z,
}


@pytest.mark.parametrize("way", WITHOUT_THEIR_BATCH)
def test_numpy_gives_no_zero_without_its_batch(zero, way):
    with pytest.raises(harrow.Inexact):
        WITHOUT_THEIR_BATCH[way](zero)


def test_a_convolution_gives_no_false_zeros(zero):
    tiny = zero[0] * np.full(2, 1e-200)
    with pytest.raises(OverflowError):
        np.convolve(tiny, tiny)


def test_a_logarithm_of_what_may_be_zero_is_inexact(zero):
    a = zero[0]
    noise = a * (1 + 2.0**-51) - a
    for use in noise.log, noise.log10, lambda: np.log(abs(noise)), (a - a).log:
        with pytest.raises(harrow.Inexact, match="logarithm") as alarm:
            use()
        assert alarm.value.result.log10() < -14
    assert (a * 1.001 - a).log10() == pytest.approx(math.log10(1.8e-3))
    assert (a * 0).log10() == -math.inf
    weights = harrow.contract([np.array([[1, 1], [1e-40, 1e-40]]), ONES], ["ij", "j"], "i")
    assert weights.log10() == pytest.approx(np.log10([2, 2e-40]))


def test_a_quotient_by_what_may_be_zero_is_inexact(zero):
    a = zero[0]
    noise = a * (1 + 2.0**-51) - a
    assert abs(float(noise)) < 1e-14 and float(a / (a * 1.001 - a)) == pytest.approx(1000)
    rows = np.array([[1, 2, 3], [0.7, 0.4, -1.1]])
    accepted = harrow.contract([rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t", atol=1e-9)
    ratios = 1 / (accepted + np.array([0, 1e-20]))
    for use in lambda: float(a / noise), lambda: float(noise**-2), lambda: ratios.value:
        with pytest.raises(harrow.Inexact, match="divisor") as alarm:
            use()
        assert np.isfinite(alarm.value.result.value).all()
    assert float(ratios[0]) == pytest.approx(1 / 1.8) == float((ratios * [1, 0]).sum())


def test_a_large_result_that_is_normalised_is_still_a_sound_tensor():
    weights = np.random.default_rng(0).random((2, 600))
    table = harrow.contract(list(weights), ["i", "j"], "ij")
    total = table.sum()
    assert total.error_estimate < 1e-12
    assert float(total) == pytest.approx(math.fsum(weights[0]) * math.fsum(weights[1]), 1e-14)
    assert harrow.einsum("ij->", table / total) == pytest.approx(1, 1e-13)


def test_an_alarm_for_a_few_lost_digits_names_cancellation_too():
    rows = np.array([[1, 2, 3], [0.7, 0.4, -1.1 + 1e-5]])
    z = harrow.contract(
        [rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t", tolerance=1e-14, verify=True
    )
    with pytest.raises(harrow.Inexact, match="terms are larger than their sum") as alarm:
        _ = z[1]
    assert alarm.value.cause == "cancellation"
    assert "terms are larger than their sum" in reason_of_loss("it", "cancellation", 1e-8)


ROWS = np.array([[1, 2, 3], [0.7, 0.4, -1.1]])


def accepted(scale=1.0, **options):
    """1.8, and a zero that passes only by the `atol`."""
    return harrow.contract([ROWS * scale, np.full((2, 3), 0.3)], ["ti", "ti"], "t", **options)


@pytest.mark.parametrize("weights", [[1e-35, 1], [1, 1], [0, -3], [1e20, 1e20]])
def test_a_weighted_sum_is_within_its_tolerance_or_the_atol(weights):
    total = (accepted(atol=1e-12) * weights).sum()
    due = 1.8 * weights[0] + 0.3 * math.fsum(ROWS[1]) * weights[1]
    error = total.error_estimate * abs(float(total))
    assert abs(float(total) - due) <= error <= max(1e-12, 1e-10 * abs(due))


WEIGHINGS_OF_AN_ACCEPTED_ZERO = {
    **{
        name: WEIGHINGS[name]
        for name in ("matmul", "dot", "vdot", "inner", "tensordot", "np.einsum", "operators")
    },
    "a loop": lambda w, z: sum(weight * one for weight, one in zip(w, z, strict=True)),
    "a list": lambda w, z: (z[0] * 0 + [list(z), list(z)] * (w + 0 * z[0])).sum() / 2,
    "a quotient": lambda w, z: (z / (1 / w)).sum(),
    "results as weights": lambda w, z: (z * (w + 0 * z[0])).sum(),
    "results as divisors": lambda w, z: (z / (1 / w + 0 * z[0])).sum(),
    "a pickle": lambda w, z: (w * pickle.loads(pickle.dumps(z))).sum(),
}


@pytest.mark.parametrize("way", WEIGHINGS_OF_AN_ACCEPTED_ZERO)
def test_weights_that_enlarge_a_zero_which_an_atol_has_accepted_raise(way):
    z, weigh = accepted(atol=1e-9), WEIGHINGS_OF_AN_ACCEPTED_ZERO[way]
    assert float(weigh(np.array([1e-9, 100]), z)) == pytest.approx(1.8e-9, abs=1e-12)
    with pytest.raises(harrow.Inexact, match="`atol` has accepted"):
        float(weigh(np.array([1, 1e20]), z))


ONE_ZERO = [ROWS[1], np.full(3, 0.3)], "ii"
ACCEPTED_ZEROS = {
    "a number": lambda **options: harrow.contract(*ONE_ZERO, **options),
    "a problem": lambda **options: accepted(**options)[1],
    "beside a large one": lambda **options: accepted([[1e10], [1]], **options)[1],
    "a sample": lambda **options: harrow.contract_many([ROWS, ONE_ZERO[0][1]], "ii", **options)[1],
    "an environment": lambda **options: harrow.contract(
        [*ONE_ZERO[0], 1.0], ["i", "i", ""], environments=True, **options
    ).environments[2],
    "of a result": lambda **options: harrow.contract(
        [poor(ROWS[1]), ONE_ZERO[0][1]], "ii", **options
    ),
}


@pytest.mark.parametrize("kind", ACCEPTED_ZEROS)
def test_every_job_remembers_its_atol(kind, where):
    zero = ACCEPTED_ZEROS[kind](atol=1e-9, **where)
    assert abs(float(zero)) < 1e-12 and abs(float(100 * zero)) < 1e-10
    with pytest.raises(harrow.Inexact) as alarm:
        float(1.8 + 1e20 * zero)
    assert alarm.value.result.error_estimate > 1 and np.isfinite(alarm.value.result.value)


TURN = np.linalg.qr(np.random.default_rng(0).normal(size=(4, 4)))[0]
SOUND_MATRICES = {
    "alone": lambda **options: harrow.contract([TURN, TURN], ["ij", "kj"], "ik", **options),
    "beside a zero": lambda **options: harrow.contract(
        [TURN, TURN, ROWS, np.full((2, 3), 0.3)], ["ij", "kj", "tx", "tx"], "itk", **options
    )[:, 0],
    "a sample": lambda **options: harrow.contract_many(
        [np.stack([TURN] * 2), TURN], ["ij", "kj"], "ik", **options
    )[1],
}


@pytest.mark.parametrize("kind", SOUND_MATRICES)
def test_an_atol_brings_no_alarm_to_the_zeros_of_a_matrix_that_met_its_tolerance(kind):
    matrix = SOUND_MATRICES[kind](atol=1e-11)
    due = 1e6 * float(matrix[0, 0]) * np.eye(4)
    assert np.dot(matrix, 1e6 * np.eye(4)) == pytest.approx(due, abs=1e-6)
    assert np.linalg.eigvalsh(1e6 * matrix) == pytest.approx(np.diag(due))


def test_also_if_it_is_picked_up_by_name(client):
    client.submit(*ONE_ZERO, atol=1e-9, name="accepted zero").result()
    zero = client.job("accepted zero").result()
    assert abs(float(100 * zero)) < 1e-10
    with pytest.raises(harrow.Inexact):
        float(1e20 * zero)


@pytest.mark.parametrize("scale", [1e-50, 1, 1e50])
def test_an_atol_that_is_a_share_of_a_norm_serves_the_normalised_values(scale):
    norm = accepted(scale, atol=scale)[0]
    z = accepted(scale, atol=1e-12 * norm)
    for ratio in z / norm, abs(z) ** 2 / norm**2, z * z[0] / norm / norm, z / z.sum():
        assert [float(one) for one in ratio] == pytest.approx([1, 0], abs=1e-14)
        with pytest.raises(harrow.Inexact):
            float((ratio * [1, 1e30]).sum())
    assert (1e6 * z).value == pytest.approx([1.8e6 * scale, 0], abs=1e-8 * scale)
