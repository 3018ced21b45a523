"""Problems that share a result, through an open index on several tensors, are judged one by one."""

import json
import pickle
import subprocess

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import harrow
from harrow import command
from harrow.network import as_network

BETAS = np.array([1.0, 0.37, 0.9, 0.1])


def rings(spins: int, sign: complex = 1):
    weight = sign * np.exp(BETAS[:, None, None] * np.array([[1, -1], [-1, 1]]))
    return [weight] * spins, [("T", i, (i + 1) % spins) for i in range(spins)], ["T"]


def log_z(spins: int):
    return spins * np.log(2 * np.cosh(BETAS))


@pytest.fixture(params=["embedded", "cluster"])
def where(request):
    return {"client": request.getfixturevalue("client")} if request.param == "cluster" else {}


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
    uses = [z.log, lambda: z[1], lambda: z[3], lambda: z.T[2:], lambda: np.log(z), lambda: 2 * z]
    for use in [*uses, lambda: z.value, lambda: z.mantissa, lambda: list(z)]:
        with pytest.raises(harrow.Inexact, match="2 lost digits, the first at place 1") as alarm:
            use()
        assert alarm.value.cause == "underflow" and alarm.value.result.mantissa.size
    assert str(z).count("inexact") == 2


def test_a_sweep_within_range_passes_until_a_power_spreads_it():
    z = harrow.contract(*rings(1000))
    assert z.stats.runs == 1 and np.allclose(z.log(), log_z(1000), rtol=0, atol=1e-9)
    for square in (z * z, abs(z) ** 2, (-z) * (-z), ((z + z) / 2) ** 2):
        assert square[2].log().real == pytest.approx(2 * log_z(1000)[2], abs=1e-9)
        with pytest.raises(harrow.Inexact):
            square.log()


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


def test_an_amplitude_that_cancels_raises_alone(where):
    circuit = qtn.Circuit(2, gate_contract=False)
    for angle in (0.7, 0.4, -1.1 + 1e-12):
        circuit.ry(angle, 0)
    found = harrow.amplitudes(circuit, ["01", "10", "00", "11"], **where)
    assert list(found[[0, 2, 3]].value) == pytest.approx([0, 1, 0])
    for use in (lambda: found[1], lambda: found.value):
        with pytest.raises(harrow.Inexact, match="cancellation"):
            use()
    assert abs(harrow.amplitudes(circuit, ["00", "10"], atol=1e-12, **where).value[1]) < 1e-12


def test_a_forbidden_amplitude_is_a_zero_in_its_batch_but_has_no_logarithm():
    circuit = qtn.Circuit(1, gate_contract=False)
    for angle in (0.7, 0.4, -1.1):
        circuit.ry(angle, 0)
    found = harrow.amplitudes(circuit, ["0", "1"])
    assert np.allclose(found.value, [1, 0]) and np.allclose((abs(found) ** 2).value, [1, 0])
    for use in (lambda: found[1], found.log, lambda: np.log(abs(found) ** 2)):
        with pytest.raises(harrow.Inexact):
            use()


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


def test_a_small_problem_that_has_lost_some_digits_is_not_taken_for_zero():
    terms = np.array([[0.3, 0.4], [1e-30, -1e-30 + 1e-39]])
    with pytest.raises(harrow.Inexact):
        harrow.einsum("bi,bi->b", terms, np.ones((2, 2)))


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


def test_more_problems_than_a_page_holds_keep_their_places():
    rng = np.random.default_rng(1)
    left, right = rng.uniform(1, 2, (300, 3, 2)), -rng.uniform(1, 2, (300, 700, 2))
    left[[7, 250]] = 1
    right[7, 699] = right[250, 3] = [1 + 1e-13, -1]
    found = harrow.contract([left, right, np.ones(700)], ["axs", "abs", "b"], "axb")
    assert np.argwhere(found._problems.inexact[:, 0]).tolist() == [[7, 699], [250, 3]]


def test_einsum_allows_for_chance_in_a_large_batch_but_not_for_a_loss():
    rows = np.random.default_rng(2).normal(size=(100_000, 2))
    rows[5] = [1 + 2e-7, -1]
    assert np.allclose(harrow.einsum("bi,bi->b", rows, np.ones_like(rows)), rows.sum(1))
    signs = np.array([[1.0, 1], [1, -1]])
    assert harrow.einsum("bi,bi->b", signs, np.ones((2, 2))).tolist() == [2, 0]
    rows = rows[:1000]
    rows[5] = [1 + 5e-8, -1]
    with pytest.raises(harrow.Inexact):
        harrow.einsum("bi,bi->b", rows, np.ones_like(rows))


def test_einsum_excuses_no_problem_of_the_usual_size():
    rows = np.random.default_rng(3).uniform(1, 2, (100_000, 2))
    rows[0] = 1e8
    rows[5] = [1e8 / 3 + 3, -1e8 / 3]
    with pytest.raises(harrow.Inexact):
        harrow.einsum("bi,bi->b", rows, np.full_like(rows, 0.7))
