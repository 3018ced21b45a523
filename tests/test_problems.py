"""Problems that share a result, through an open index on several tensors, are judged one by one."""

import json
import math
import pickle
import subprocess
from fractions import Fraction
from functools import partial

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import harrow
from harrow import command
from harrow.network import as_network
from harrow.samples import problems_as_samples

pytestmark = pytest.mark.queued

BETAS = np.array([1.0, 0.37, 0.9, 0.1])


def rings(spins: int, sign: complex = 1):
    weight = sign * np.exp(BETAS[:, None, None] * np.array([[1, -1], [-1, 1]]))
    return [weight] * spins, [("T", i, (i + 1) % spins) for i in range(spins)], ["T"]


def log_z(spins: int):
    return spins * np.log(2 * np.cosh(BETAS))


@pytest.fixture(params=["embedded", "cluster"])
def where(request):
    return {"client": request.getfixturevalue("client")} if request.param == "cluster" else {}


@pytest.fixture(params=["in doubles", "by default"])
def assert_lost(request):
    """For a number whose digits doubles lose. It raises in those, and is right by default."""

    def assert_raises(use, exact):
        with pytest.raises(harrow.Inexact) as alarm:
            use()
        assert alarm.value.cause == "cancellation"

    def assert_restored(use, exact):
        np.testing.assert_allclose(use(), np.array(exact, float), rtol=1e-10)

    if request.param == "by default":
        return assert_restored
    request.getfixturevalue("in_doubles")
    return assert_raises


def fractions(array):
    return np.vectorize(Fraction, [object])(array)


def exact_sums(a, b):
    return (fractions(a) * fractions(b)).sum(-1)


def rotated(angles, qubits=1):
    """A circuit, and its first qubit's exact state for the rounded matrices of those gates."""
    circuit, state = qtn.Circuit(qubits, gate_contract=False), np.array([1, 0], object)
    for angle in angles:
        circuit.ry(angle, 0)
        state = fractions(np.asarray(circuit.gates[-1].array).real) @ state
    return circuit, state


SWEEPS = [(1, {}), (1j, {}), (1, {"sliced_indices": ["T"]}), (-1, {"verify": False})]


@pytest.mark.parametrize("sign, options", SWEEPS)
def test_each_temperature_has_its_own_exponent(where, sign, options):
    z = pickle.loads(pickle.dumps(harrow.contract(*rings(2000, sign), **where, **options)))
    due = log_z(2000)
    logs = [z.log(), np.log(z), [one.log() for one in z], z[::-1].log()[::-1], (z * z).log() / 2]
    for log in [*logs, (2 * z.T / 2).log(), -(1 / z).log(), (z**2).log() / 2, abs(-z).log()]:
        assert np.real(log) == pytest.approx(due, abs=1e-9)
    assert z[{"T": 3}].error_estimate <= 1e-10 and np.allclose((z / z.conj()).real.value, 1)
    assert z.sum().log().real == pytest.approx(due[0], abs=1e-9) and "inexact" not in str(z)
    with pytest.raises(harrow.Inexact, match="share its exponent"):
        _ = z.mantissa


@pytest.mark.parametrize("sign, options", SWEEPS)
def test_on_one_exponent_only_the_temperatures_that_underflow_raise(where, sign, options):
    whole = as_network(*rings(2000, sign))
    z = pickle.loads(pickle.dumps(harrow.contract(whole, **where, **options)))
    for good in (0, 2):
        assert z[good].log().real == pytest.approx(log_z(2000)[good], abs=1e-9)
        assert z[{"T": good}].error_estimate <= 1e-10
    uses = [z.log, lambda: z[1], lambda: z[3], lambda: z.T[2:], lambda: np.log(z)]
    uses.append(lambda: (2 * z).value)
    for use in [*uses, lambda: z.value, lambda: z.mantissa, lambda: list(z)]:
        with pytest.raises(harrow.Inexact, match="2 lost digits, the first at place 1") as alarm:
            use()
        assert alarm.value.cause == "underflow" and alarm.value.result.mantissa.size
    assert str(z).count("inexact") == 2


@pytest.mark.parametrize("sign", [1, 1j])
def test_problems_that_each_underflow_on_the_way_get_their_own_exponents(where, sign):
    weights = [sign * np.array(pair) for pair in [(1e200, 1e-200), (3e-200, 2e200)]]
    z = harrow.contract(weights, ["T", "T"], "T", **where)
    assert z.value == pytest.approx(sign**2 * np.array([3, 2]), rel=1e-14)


def test_a_power_may_spread_a_sweep_beyond_one_exponent():
    z = harrow.contract(*rings(1000))
    assert z.stats.runs == 1 and np.allclose(z.log(), log_z(1000), rtol=0, atol=1e-9)
    for square in (z * z, abs(z) ** 2, (-z) * (-z), ((z + z) / 2) ** 2):
        assert square[2].log().real == pytest.approx(2 * log_z(1000)[2], abs=1e-9)
        assert square.log().real == pytest.approx(2 * log_z(1000), abs=1e-9)
        with pytest.raises(harrow.Inexact):
            _ = square.mantissa


@pytest.mark.parametrize("sign", [1, -1])
def test_a_loss_in_joining_the_slices_is_noticed(sign):
    spread = sign * np.array([1, 1e-130])
    labels = ["a", "a", "b", "b"]
    found = harrow.contract(as_network([spread] * 4, labels, "ab"), sliced_indices=["a"])
    assert found[1, 0].value == pytest.approx(1e-260, rel=1e-14, abs=0)
    with pytest.raises(harrow.Inexact):
        found[1, 1]
    apart = harrow.contract([spread] * 4, labels, "ab", sliced_indices=["a"])
    assert apart[1, 1].log10() == pytest.approx(-520)


def test_the_command_names_the_inexact_problems(tmp_path):
    with open(tmp_path / "rings.npz", "wb") as file:
        as_network(*rings(2000)).write(file)
    run = subprocess.run([command.find_program(), "run", file.name, "--json"], capture_output=True)
    summary = json.loads(run.stdout)
    assert run.returncode != 0 and summary["inexact"] and summary["problems"]["listed"] == [1, 3]


def test_an_amplitude_that_cancels_raises_alone(where, assert_lost):
    circuit, exact = rotated((0.7, 0.4, -1.1 + 1e-12), qubits=2)
    found = harrow.amplitudes(circuit, ["01", "10", "00", "11"], **where)
    assert list(found[[0, 2, 3]].value) == pytest.approx([0, 1, 0])
    assert_lost(lambda: found[1], exact[1])
    assert_lost(lambda: found.value, [0, exact[1], exact[0], 0])
    assert abs(harrow.amplitudes(circuit, ["00", "10"], atol=1e-12, **where).value[1]) < 1e-12


def test_a_forbidden_amplitude_is_a_zero_in_its_batch_but_has_no_logarithm(assert_lost):
    circuit, exact = rotated((0.7, 0.4, -1.1))
    found = harrow.amplitudes(circuit, ["0", "1"])
    assert np.allclose(found.value, [1, 0]) and np.allclose((abs(found) ** 2).value, [1, 0])
    log = math.log(abs(exact[1]))
    assert_lost(lambda: found[1], exact[1])
    assert_lost(lambda: found.log().real[1], log)
    assert_lost(lambda: np.log(abs(found) ** 2)[1], 2 * log)


def test_so_is_one_that_the_rounded_angles_of_many_gates_allow(assert_lost):
    circuit, exact = rotated(angle + 2**-52 for angle in (0.7, 0.4, -1.1) * 100)
    found = harrow.amplitudes(circuit, ["0", "1"])
    assert found.value == pytest.approx([1, 0], abs=1e-13) and abs(found.value[1]) > 1e-14
    assert_lost(lambda: found[1], exact[1])


@pytest.mark.xfail(strict=True, raises=harrow.Inexact, reason="a known issue: see N1622")
@pytest.mark.usefixtures("in_doubles")
def test_and_one_that_a_rougher_synthesis_allows():
    circuit = qtn.Circuit(1, gate_contract=False)
    for angle in (0.7, 0.4, -1.1) * 100:
        circuit.ry(angle + 2**-49, 0)
    assert harrow.amplitudes(circuit, ["0", "1"]).value == pytest.approx([1, 0], abs=1e-12)


@pytest.mark.parametrize("left", [0, 1e-10])
def test_a_zero_does_not_excuse_a_smaller_problem_that_is_no_zero(where, left, assert_lost):
    a, b = np.random.default_rng(0).normal(size=(2, 3, 6))
    for problem, value in (1, left), (2, 0):
        b[problem] -= a[problem] * (a[problem] @ b[problem] - value) / (a[problem] @ a[problem])
    a[1] *= 2.0**-20
    sums = harrow.contract([a, b], ["ti", "ti"], "t", **where)
    if left:
        assert_lost(lambda: sums.value, exact_sums(a, b))
    else:
        assert sums.value == pytest.approx([a[0] @ b[0], 0, 0], abs=1e-14)


def test_a_zero_that_a_weight_has_enlarged_is_withheld(assert_lost):
    rows = np.array([[1, 2, 3], [0.7, 0.4, -1.1]])
    z = harrow.contract([rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t")
    for harmless in z * [1, 100], (z - [1.8, 0]) * [1, 2], z / z[0]:
        assert abs(harmless.value[1]) < 1e-13
    exact = exact_sums(rows, 0.3)
    for way in (
        lambda z: z * [1, 1e16],
        lambda z: np.array([1e-16, 1]) * z,
        lambda z: z / [1, 1e-16],
    ):
        enlarged = way(z)
        assert enlarged[0].value
        assert_lost(partial(getattr, enlarged, "value"), way(exact))


def batch_with_a_zero(terms=(0.7, 0.4, -1.1), **options):
    rows = np.array([[1, 2, 3], terms])
    return harrow.contract([rows, np.full((2, 3), 0.3)], ["ti", "ti"], "t", **options)


ENLARGEMENTS = {
    "weight": lambda z: z * [1, 1e16],
    "nothing else is left": lambda z: z * [0, 1],
    "one row of a scan": lambda z: z * [[1, 1], [1e-40, 1]],
    "one sum of a scan": lambda z: (z * [[1, 1], [1e-40, 1]]).sum(1),
    "one batch of a list": lambda z: np.array([[1], [1]]) * z[0] * [z, z * [1e-40, 1]],
    "mask": lambda z: z * [0, 1e16],
    "sum of masks": lambda z: z * [1, 0] + z * [0, 1e16],
    "masked last": lambda z: z * [1, 0] + (z * 1e16) * [0, 1],
    "masked first": lambda z: z * [0, 1] * 1e16,
    "in small steps": lambda z: math.prod([[0, 10]] * 16, start=z),
    "after a difference": lambda z: (z - [1.8, 0]) * [1, 1e16] + [1, 0],
    "after a sum": lambda z: (z * np.eye(2)).sum(1) * [1, 1e16],
    "after a pickle": lambda z: pickle.loads(pickle.dumps((z * [0, 1]).T)) * 1e16,
    "total": lambda z: (z * [0, 1]).sum() * 1e16,
    "reciprocal": lambda z: 1 / (z * [0, 1] + [0, 1e-30]).sum(),
    "root": lambda z: abs(z) ** 0.01,
}
ZEROS = {
    "noise": {},
    "0.0": {"terms": (1, 1e-17, -1)},
    "loose": {"terms": (7e5 / 3, 4e5 / 3, -11e5 / 3), "tolerance": 1e-4},
}


@pytest.mark.parametrize("zero", ZEROS)
@pytest.mark.parametrize("way", ENLARGEMENTS)
@pytest.mark.usefixtures("in_doubles")
def test_a_zero_is_withheld_however_it_was_enlarged(way, zero):
    z = batch_with_a_zero(**ZEROS[zero])
    assert z.value == pytest.approx([1.8, 0], abs=1e-9)
    with pytest.raises(harrow.Inexact, match="cancellation") as alarm:
        _ = ENLARGEMENTS[way](z).value
    assert np.isfinite((2 * alarm.value.result).value).all()


@pytest.mark.parametrize("zero", ZEROS)
@pytest.mark.parametrize("way", ENLARGEMENTS)
def test_by_default_an_enlarged_zero_has_its_digits_or_is_withheld(way, zero):
    exact = exact_sums([[1, 2, 3], ZEROS[zero].get("terms", (0.7, 0.4, -1.1))], 0.3)
    enlarge, z = ENLARGEMENTS[way], batch_with_a_zero(**ZEROS[zero])
    if exact[1] == 0:  # No arithmetic finds a digit of that.
        with pytest.raises(harrow.Inexact, match="cancellation"):
            _ = enlarge(z).value
    else:
        due = harrow.contract([exact.astype(float), np.ones(2)], ["t", "t"], "t")
        np.testing.assert_allclose(enlarge(z).value, enlarge(due).value, 1e-10)


@pytest.mark.parametrize("zero", ZEROS)
@pytest.mark.parametrize("scale", [1, 1e-100, 1e100])
@pytest.mark.parametrize("precision", ["double", None])
def test_arithmetic_that_enlarges_no_zero_raises_no_alarm(precision, scale, zero):
    z = batch_with_a_zero(**ZEROS[zero], precision=precision) * scale
    masked, residual = z * [0, 1], z - z.value
    weights = [2, 1] if zero == "loose" else [1, 2]  # It is held to the error that it passed with.
    small = [residual, residual * weights, z.imag, masked + z * [1, 0] - z]
    small.append(abs(residual * residual.conj()) ** 0.5)
    for one in small:
        assert np.all(abs(one.value) < 1e-9 * scale)
    # These have lost the rest of their batch, so only a comparison can give them.
    alone = [masked, 3 * masked, masked.sum(), (z * np.eye(2)).sum(1) * [0, 1]]
    alone.append(masked - masked._accepted().value)
    alone += [(abs(one) ** 2).sum() ** 0.5 for one in (masked, residual)]
    alone.append(abs(masked * masked.conj()) ** 0.5)
    is_in_doubt = zero == "loose"
    assert is_in_doubt == (z.error_estimate > 1e-9)
    for one in [*small, *alone]:
        assert np.all(abs(one._accepted().value) < 1e-9 * scale)
        # A comparison within the error raises, and one just beyond it must not.
        beyond_error = 1.01 * (abs(one._accepted().value).max() + 2**one._log2_error)
        assert np.all(abs(one) < max(1e-9 * scale, is_in_doubt * beyond_error))
    if is_in_doubt:
        with pytest.raises(harrow.Inexact):
            _ = abs(masked) < 1e-9 * scale
    # What a mask has removed is exactly zero, whatever the error of the rest.
    assert masked[0] < 1e-30 * scale and (masked < [1e-30 * scale, scale])[0]
    if precision is None and not is_in_doubt:
        assert (masked < 1e-30 * scale)[0]
    assert z.sum().value == pytest.approx(1.8 * scale, 1e-8) and (z**0).value.tolist() == [1, 1]


def test_open_qubits_and_density_matrices_are_one_problem():
    circuit = qtn.Circuit(2, gate_contract=False)
    circuit.apply_gates([("H", 0), ("H", 1), ("H", 0), ("CZ", 0, 1), ("T", 0)])
    state = harrow.amplitude(circuit, "**").value
    assert np.allclose(state, [[0.5**0.5] * 2, [0, 0]])
    ket = np.array([[1, 1], [1, -1]]) / 2
    rho = harrow.contract([ket, ket], ["ka", "ba"], "kb")
    assert rho[0, 1].value == 0 and rho.stats.runs == 2


@pytest.mark.parametrize("size", [4, 60])
def test_a_density_matrix_with_weights_on_its_legs_has_its_zeros(size):
    basis = np.linalg.qr(np.random.default_rng(0).normal(size=(size, size)))[0]
    weights = 0.9 ** np.arange(size)
    rho = harrow.einsum("i,ik,jk,j->ij", weights, basis, basis, weights)
    assert np.allclose(rho, np.diag(weights**2))


def test_a_small_problem_that_has_lost_some_digits_is_not_taken_for_zero(assert_lost):
    terms = np.array([[0.3, 0.4], [1e-30, -1e-30 + 1e-39]])
    assert_lost(lambda: harrow.einsum("bi,bi->b", terms, np.ones((2, 2))), exact_sums(terms, 1))


def test_a_thousand_amplitudes_of_a_random_circuit_pass():
    rng, circuit = np.random.default_rng(0), QuantumCircuit(10)
    for layer, qubit in np.ndindex(12, 10):
        circuit.u(*rng.uniform(0, 6, 3), qubit)
        if qubit % 2 == layer % 2:
            circuit.cz(qubit - 1, qubit)
    found = harrow.amplitudes(circuit, [f"{number:010b}" for number in range(1000)])
    assert np.allclose(
        found.value, Statevector(circuit.reverse_bits()).data[:1000], rtol=1e-9, atol=0
    )


def test_more_problems_than_a_page_holds_keep_their_places(assert_lost):
    rng = np.random.default_rng(1)
    left, right = rng.uniform(1, 2, (300, 3, 2)), -rng.uniform(1, 2, (300, 700, 2))
    left[[7, 250]] = 1
    right[7, 699] = right[250, 3] = [1 + 1e-13, -1]
    found = harrow.contract([left, right, np.ones(700)], ["axs", "abs", "b"], "axb", verify=True)
    if found.precision == "double":
        assert np.argwhere(found._inexact()[:, 0]).tolist() == [[7, 699], [250, 3]]
    assert_lost(lambda: found[[7, 250], 0, [699, 3]], (1 + 1e-13) - 1)
    # Without a plan it sums those two more precisely.
    found = harrow.contract([left, right, np.ones(700)], ["axs", "abs", "b"], "axb")
    np.testing.assert_allclose(found.value[[7, 250], 0, [699, 3]], (1 + 1e-13) - 1, 1e-10)


def test_einsum_allows_for_chance_in_a_large_batch_but_not_for_a_loss(assert_lost):
    rows = np.random.default_rng(2).normal(size=(100_000, 2))
    rows[5] = [1 + 2e-7, -1]
    for verify in None, True:
        found = harrow.einsum("bi,bi->b", rows, np.ones_like(rows), verify=verify)
        assert np.allclose(found, rows.sum(1))
    signs = np.array([[1.0, 1], [1, -1]])
    assert harrow.einsum("bi,bi->b", signs, np.ones((2, 2))).tolist() == [2, 0]
    rows = rows[:1000]
    rows[5] = [1 + 5e-8, -1]
    assert_lost(lambda: harrow.einsum("bi,bi->b", rows, np.ones_like(rows)), exact_sums(rows, 1))


def test_einsum_excuses_no_problem_of_the_usual_size(assert_lost):
    rows = np.random.default_rng(3).uniform(1, 2, (100_000, 2))
    rows[0] = 1e8
    rows[5] = [1e8 / 3 + 3, -1e8 / 3]
    exact = float(exact_sums(rows[5], 0.7))
    assert_lost(
        lambda: harrow.einsum("bi,bi->b", rows, np.full_like(rows, 0.7), verify=True)[5], exact
    )
    unplanned = harrow.einsum("bi,bi->b", rows, np.full_like(rows, 0.7))
    assert unplanned[5] == pytest.approx(exact, rel=1e-10)


@pytest.mark.parametrize("spins", [300, 3000])
def test_an_operand_of_any_range_costs_no_problem_its_digits(spins):
    z = harrow.contract(*rings(spins))
    logs = np.linspace(-500, 500, len(z))
    weights = np.exp(logs)
    results = [harrow.contract([weight], [()]) for weight in weights]
    for product in z * weights, weights * z, z / weights[::-1], z * results:
        np.testing.assert_allclose(product.log().real, log_z(spins) + logs, 1e-12)


def test_nor_does_a_huge_term_that_is_added_to_another_problem():
    z = harrow.contract([np.array([1, 1e-150])] * 2, ["t", "t"], "t")
    np.testing.assert_allclose((z + np.array([1e100, 0])).log10(), [100, -300])


def test_configurations_are_problems_also_if_one_tensor_has_all_sites(assert_lost):
    states = np.ones((2, 2, 2))
    states[0, 0] = 0.3, -0.1 - 1e-13
    tensors = qtn.Tensor(states, ["k0", "k1", "b"], ["I0", "I1"]) & qtn.Tensor([0.1, 0.3], ["b"])
    state = tensors.view_as(
        qtn.TensorNetworkGenVector, sites=[0, 1], site_tag_id="I{}", site_ind_id="k{}"
    )
    amplitudes = harrow.amplitudes(state, ["00", "01"])
    assert amplitudes[1].value == pytest.approx(0.4)
    assert_lost(lambda: amplitudes[0], exact_sums(states[0, 0], [0.1, 0.3]))


def test_a_term_may_be_far_below_the_error_of_a_problem_that_cancelled():
    z = harrow.contract([np.array([1e100, 2e100])] * 2, ["t", "t"], "t")
    for total in z - z + 1e-200, z[0] - z[0] + 1e-200:
        assert total.error_estimate > 1


def test_problems_are_compared_with_numbers_of_any_range():
    z, other = (
        harrow.contract([roots] * 2, ["t", "t"], "t") for roots in ([1, 1e-150], [1e50, 1e-40])
    )
    assert list(z > np.array([1e100, 0])) == [False, True]
    assert list(z > other * [1, 0]) == [False, True]


def test_a_problem_far_below_the_error_of_another_is_no_exact_zero():
    z, apart = (
        harrow.contract([roots] * 2, ["t", "t"], "t") for roots in ([1, 1e100, 1], [1, 1, 1e200])
    )
    one = ((z + 1) * apart)[0]
    assert one.error_estimate > 1 or one.value == pytest.approx(2)


def test_a_product_that_would_be_subnormal_before_it_is_scaled_keeps_its_digits():
    weights = np.array([1, 1.2345e-161, 1e-100])
    z = harrow.contract([weights, np.ones(3)], ["t", "t"], "t")
    product = z * weights[::-1]
    assert product[0].log10() == pytest.approx(-100)
    assert product[1].log10() == pytest.approx(2 * np.log10(weights[1]), abs=1e-12)


@pytest.mark.parametrize("kind", [lambda samples: samples, list], ids=["samples", "list"])
def test_samples_keep_their_exponents_beside_a_single_result(kind):
    weights, inputs, _ = rings(2400)
    z = kind(harrow.contract_many(weights, [labels[1:] for labels in inputs]))
    due = log_z(2400)
    assert (z / z[0]).log().real == pytest.approx(due - due[0], abs=1e-9)
    assert (z[0] / z).log().real == pytest.approx(due[0] - due, abs=1e-9)
    assert (z + z[3])[3].log().real == pytest.approx(due[3] + np.log(2))


def test_problems_that_are_far_apart_compare_with_a_number():
    weights, inputs, _ = rings(2400)
    samples = harrow.contract_many(weights, [labels[1:] for labels in inputs])
    assert list(samples / samples[1] > 1) == [True, False, True, False]
    assert (samples > 1).all() and (harrow.contract(*rings(2400)) > 1).all()


def test_a_comparison_has_the_axes_of_its_left_side_at_any_scale():
    ones = harrow.contract([np.ones((2, 2))] * 4, ["ab"] * 4, "ab")
    apart = harrow.contract([np.array([[1, 1e100], [1e-100, 1]])] * 4, ["ab"] * 4, "ba")
    assert (ones < apart).tolist() == [[False, True], [False, False]]


def test_an_amplitude_that_underflows_is_not_taken_for_a_forbidden_one():
    circuit = QuantumCircuit(3)
    circuit.ry(1e-110, range(3))
    found = harrow.amplitudes(circuit, ["000", "111"])
    assert found.log().real[1] == pytest.approx(3 * np.log(0.5e-110), 1e-14)
    with pytest.raises(OverflowError):
        _ = found.value
    twice = harrow.amplitudes(circuit, ["000", "000"])
    assert (twice * [1e200, 1e-200]).log10() == pytest.approx([200, -200])


@pytest.mark.parametrize("lost", [0, 1e-10])
def test_no_inexact_problem_passes_however_many_there_are(where, lost, assert_lost):
    a, b = np.random.default_rng(0).uniform(1, 2, size=(2, 3000, 4))
    cancel = np.arange(3000) % 100 != 0
    b[cancel, 3] = -(a[:, :3] * b[:, :3]).sum(1)[cancel] / a[cancel, 3]
    a[-2], b[-1, 3] = 0, b[-1, 3] * (1 + lost)
    sums = harrow.contract([a, b], ["ti", "ti"], "t", **where)
    np.testing.assert_allclose(sums[::100].value, (a * b).sum(1)[::100], 1e-12)
    exact = exact_sums(a, b)
    assert_lost(lambda: sums[-1], exact[-1])
    if lost:
        assert_lost(lambda: sums.value[-1], exact[-1])
    else:
        np.testing.assert_allclose(sums.value, (a * b).sum(1), atol=1e-12)


@pytest.mark.parametrize("output", ["Th", "hT"])
def test_a_sweep_over_two_parameters_makes_the_same_job_in_every_process(output):
    network = as_network([np.ones((2, 2))] * 2, ["Th", "Th"], output)
    assert list(problems_as_samples(network).structure.sample_index) == [output[0]]


def test_a_sweep_as_atol_allows_no_problem_more_than_its_own_entry(assert_lost):
    sizes = np.array([0.7, 1e40])
    norms = harrow.contract([sizes, np.ones(2)], ["t", "t"], "t")
    terms, thirds = np.array([[0.1, 0.2, -0.3 + 1e-12], [1, 1, 1]]), np.full(3, 1 / 3)
    sums = harrow.contract([sizes, terms, thirds], ["t", "ti", "i"], "t", atol=1e-25 * norms)
    assert_lost(lambda: sums[0], Fraction(0.7) * exact_sums(terms[0], thirds))
    norms = norms[:, None] * np.array([1, 0])
    assert (
        harrow.contract([sizes, terms, thirds], ["t", "ti", "i"], "t", atol=1e-10 * norms)[0]
        < 1e-10
    )
