"""Answers that docs/known-issues.md says are withheld. Each test states the answer that is due."""

import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit

import harrow


def known_issue(raises):
    return pytest.mark.xfail(strict=True, raises=raises, reason="see docs/known-issues.md")


CANCELLING = pytest.mark.parametrize(
    "small", [2.0**-4, pytest.param(2.0**-40, marks=known_issue(harrow.Inexact))]
)


@CANCELLING
def test_a_sweep_that_loses_its_digits_goes_on_in_wide_arithmetic(small):
    row = harrow.transfer([np.diag([1 + small, 1])], ["ab"], ["a"], ["b"])
    values = row.powers([np.ones(2)], [np.array([1.0, -1])], [2, 3])
    assert float(values[1]) == pytest.approx(small * (3 + small * (3 + small)), rel=1e-10, abs=0)


@CANCELLING
def test_so_does_a_circuit_from_qiskit(small):
    circuit = QuantumCircuit(2)
    circuit.rx(1, 0)
    circuit.cx(0, 1)
    circuit.rzz(0.5, 0, 1)
    circuit.cx(0, 1)
    circuit.rx(small - 1, 0)
    flipped = complex(harrow.amplitudes(circuit, ["10"])[0])
    assert abs(flipped) == pytest.approx(np.sin(small / 2), rel=1e-10, abs=0)


@known_issue(harrow.Inexact)
def test_a_reading_far_below_the_largest_sector_has_its_digits():
    row = harrow.transfer([np.diag([1e200, 3])], ["ab"], ["a"], ["b"])
    assert float(row.powers([np.ones(2)], [np.array([0.0, 1])], [1, 2])[1]) == pytest.approx(9)


@pytest.mark.parametrize("bits", [0, pytest.param(60, marks=known_issue(harrow.Inexact))])
def test_a_gauge_on_the_bonds_changes_no_eigenvalue(bits):
    random = np.random.default_rng(0)
    matrix = random.normal(size=(40, 40))
    matrix += matrix.T
    gauge = 2.0 ** random.integers(0, bits + 1, 40)
    row = harrow.transfer([matrix * gauge / gauge[:, None]], ["ab"], ["a"], ["b"])
    largest = max(np.linalg.eigvalsh(matrix), key=abs)
    assert complex(row.eigenvalues(1)[0]) == pytest.approx(largest, rel=1e-10)


@known_issue(harrow.Inexact)
def test_a_right_entry_far_below_the_largest_has_a_logarithm():
    small = 1e-20
    result = harrow.contract([np.diag([1, -small]), np.array([0.3, -0.7])], ["ab", "b"], "a")
    assert np.log(result)[1] == pytest.approx(np.log(0.7 * small))


@known_issue(harrow.Inexact)
def test_a_harmless_underflow_keeps_no_job_from_wide_arithmetic():
    bond = np.full((3, 3), 1e-170)
    bond[:2, :2] = np.exp(0.3 * np.array([[1, -1], [-1, 1]]))
    for length in range(28, 34):
        arrays = [np.array([1.0, 0, 0]), *[bond] * length, np.array([1.0, -1, 0])]
        inputs = [(0,), *((k, k + 1) for k in range(length)), (length,)]
        exact = (bond[0, 0] - bond[0, 1]) ** length
        assert float(harrow.contract(arrays, inputs, ())) == pytest.approx(exact, rel=1e-10, abs=0)


@pytest.mark.parametrize("label", ["i", pytest.param("wire 0", marks=known_issue(harrow.Inexact))])
def test_nor_does_a_label(label):
    arrays = [np.array([1.0, 2.0**-40, -1]), np.full(3, 0.3)]
    value = float(harrow.contract(arrays, [[label], [label]], ()))
    assert value == pytest.approx(0.3 * 2.0**-40, rel=1e-10, abs=0)


@known_issue(harrow.Inexact)
def test_results_with_more_digits_than_doubles_serve_as_tensors():
    matrix = np.random.default_rng(0).random((3, 3))
    square = harrow.contract([matrix, matrix], ["ij", "jk"], tolerance=1e-24)
    trace = float(harrow.contract([square, square], ["ij", "ji"]))
    assert trace == pytest.approx(np.trace(np.linalg.matrix_power(matrix, 4)), rel=1e-10)


@known_issue(harrow.Inexact)
def test_wide_arithmetic_gives_a_squared_distance_that_has_lost_18_digits():
    state = qtn.MPS_rand_state(20, 4, seed=1)
    other = state.multiply(-1, spread_over=1)
    other[3].modify(data=other[3].data * (1 + 1e-9))
    difference = state.add_MPS(other, compress=False)
    assert float(harrow.contract(difference.H & difference)) == pytest.approx(1e-18, 1e-5, abs=0)


@pytest.mark.parametrize("qubits", [4, 5, 6])
def test_a_fractional_power_of_a_wide_gate_may_be_repeated_hundreds_of_times(qubits):
    layer, step = QuantumCircuit(qubits), QuantumCircuit(qubits)
    layer.rx(0.7, range(qubits))
    for qubit in range(qubits - 1):
        layer.rzz(0.4, qubit, qubit + 1)
    step.append(layer.to_gate().power(0.5, annotated=True), range(qubits))
    assert (abs(harrow.evolve("0" * qubits, step, 400, {0: "Z"}).value) <= 1 + 1e-10).all()


@known_issue(OverflowError)
def test_a_wide_batch_of_counts_that_is_submitted_keeps_its_low_parts(client):
    size, sites = 12, 300
    steps = np.array([np.tri(size), np.tri(size) - np.tri(size, k=-2)])
    inputs = [(0,), *(("batch", k, k + 1) for k in range(sites)), (sites,)]
    arrays = [np.ones(size), *[steps] * sites, np.ones(size)]
    counts = client.submit(arrays, inputs, ["batch"], precision="wide").result()
    due = [np.linalg.matrix_power(one.astype(int).astype(object), sites).sum() for one in steps]
    assert [round(count) for count in counts] == due
