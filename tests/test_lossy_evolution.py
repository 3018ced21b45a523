"""The means of `evolve` have the same goal, whatever becomes of the state's norm."""

import numpy as np
import pytest
import quimb.tensor as qtn
from scipy.linalg import expm

import harrow

X, Z = np.array([[0.0, 1], [1, 0]]), np.diag([1.0, -1])
QUBITS, STEPS = 8, 200


def applied(state, matrix, qubits):
    moved = np.moveaxis(state, qubits, range(len(qubits)))
    moved = (matrix @ moved.reshape(len(matrix), -1)).reshape(moved.shape)
    return np.moveaxis(moved, range(len(qubits)), qubits)


@pytest.mark.parametrize("factor", [0.01, 0.98, 1.1, 100])
def test_the_means_pass_however_the_norm_changes(factor):
    kick, bond = expm(0.1j * X + 0.02 * X), expm(0.1j * np.kron(Z, Z))
    gates = [(factor * kick, (q,)) for q in range(QUBITS)]
    gates += [(bond, (q, (q + 1) % QUBITS)) for q in range(QUBITS)]
    start, step = qtn.Circuit(QUBITS), qtn.Circuit(QUBITS, gate_contract=False)
    start.apply_gates([("H", q) for q in range(QUBITS)])
    for gate in gates:
        step.apply_gate_raw(*gate)
    # The last two are zero by symmetry.
    means = harrow.evolve(start, step, STEPS, {1: 1e-9 * X, 2: 1e9 * Z, 3: Z})

    state, due = np.ones([2] * QUBITS, complex), []
    for _ in range(STEPS + 1):
        state /= np.linalg.norm(state)
        due.append([np.vdot(state, applied(state, X, (1,))).real, 0, 0])
        for gate in gates:
            state = applied(state, *gate)
    assert np.allclose(means.value / [1e-9, 1e9, 1], due, 0, 1e-10)
    assert means.stats.runs < 9  # No reading has used up the checks.


def test_a_state_that_ends_as_zero_keeps_its_earlier_means():
    turn, select = qtn.Circuit(2), qtn.Circuit(2)
    turn.apply_gate("RX", 0.3, 0)
    select.apply_gate_raw(np.diag([0, 1.0]), [1])
    means = harrow.evolve("00", [turn] * 4 + [select, turn], 6, {0: "Z"})
    assert np.allclose(means[:5, 0].value, np.cos(0.3 * np.arange(5)), 0, 1e-10)
    for time in (5, 6):
        with pytest.raises(harrow.Inexact, match="has become zero"):
            means[time, 0]
    with pytest.raises(harrow.Inexact):
        means.value  # noqa: B018


def test_a_state_of_rounding_noise_has_no_means():
    there, back, select = (qtn.Circuit(2) for _ in range(3))
    there.apply_gates([("RX", 0.1, 1), ("RX", 0.2, 1)])
    back.apply_gate("RX", -0.3, 1)
    select.apply_gate_raw(np.diag([0, 1.0]), [1])
    means = harrow.evolve("00", [there, back, select], 3, {0: "Z", 1: "X"})
    assert np.allclose(means[:3].value, [1, 0], 0, 1e-10)
    for term in (0, 1):
        with pytest.raises(harrow.Inexact):
            means[3, term]
