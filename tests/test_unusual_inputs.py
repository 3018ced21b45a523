"""Inputs from beside the usual ones are read rightly, or told what to do."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import harrow
import harrow.jax


def test_brakets_gates_need_no_definition() -> None:
    text = """OPENQASM 3.0; qubit[2] q; h q; v q[0]; si q[1]; cv q[1], q[0]; ti q[0]; vi q[1];
    phaseshift(0.7) q[0]; xx(0.3) q[0], q[1]; yy(0.4) q[0], q[1]; zz(0.5) q[0], q[1];
    xy(0.6) q[0], q[1]; prx(0.8, 0.9) q[1]; ecr q[1], q[0]; cphaseshift(1.1) q[0], q[1];
    cphaseshift01(1.2) q[0], q[1]; pswap(1.3) q[0], q[1];"""
    same = QuantumCircuit(2)
    same.h([0, 1]), same.sx(0), same.sdg(1), same.csx(1, 0), same.tdg(0), same.sxdg(1)
    same.p(0.7, 0), same.rxx(0.3, 0, 1), same.ryy(0.4, 0, 1), same.rzz(0.5, 0, 1)
    same.rxx(-0.3, 0, 1), same.ryy(-0.3, 0, 1), same.r(0.8, 0.9, 1), same.ecr(1, 0)
    same.cp(1.1, 0, 1), same.cp(1.2, 0, 1, ctrl_state=0)
    same.swap(0, 1), same.cx(0, 1), same.p(1.3, 1), same.cx(0, 1)
    right = Statevector(same).data.reshape(2, 2).T
    assert np.allclose(harrow.amplitude(text, "**").value, right, rtol=0, atol=1e-14)


def test_a_density_operator_is_told_a_purification_that_works() -> None:
    root = qtn.MPO_rand(4, 2, dtype="complex128", seed=1)
    with pytest.raises(TypeError, match="is an operator, not a state") as refusal:
        harrow.expectations(root, {0: "Y"})
    state = eval(str(refusal.value).split("`")[1], {"A": root, "qtn": qtn})
    dense = np.asarray(root.to_dense())
    rho = dense @ dense.conj().T
    right = np.trace(rho @ np.kron([[0, -1j], [1j, 0]], np.eye(8))) / np.trace(rho)
    assert harrow.expectations(state, {0: "Y"}).value[0] == pytest.approx(right, abs=1e-12)


def test_a_second_derivative_is_refused_as_such() -> None:
    def value(x: jax.Array) -> jax.Array:
        return harrow.jax.contract([x * jnp.ones(2)] * 2, ["i", "i"])

    assert jax.grad(value)(1.5) == 6
    for second in jax.grad(jax.grad(value)), jax.hessian(value):
        with pytest.raises(harrow.Refused, match="only first derivatives"):
            second(1.5)
