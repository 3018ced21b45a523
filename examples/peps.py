"""The norm of a PEPS and an expectation value in it, from quimb, without any truncation."""

import numpy as np
import quimb.tensor as qtn

import harrow

state = qtn.PEPS.rand(6, 6, bond_dim=2, seed=0, dtype="complex128")
pauli_z = np.diag([1.0, -1.0])
flipped = state.gate(pauli_z, (2, 2)).gate(pauli_z, (2, 3))
norm_network = state.make_norm()
correlation_network = flipped.make_overlap(state)

with harrow.connect() as client:
    norm_job = client.submit(norm_network, name="peps-norm")
    correlation_job = client.submit(correlation_network, name="peps-zz")
    norm = norm_job.result()
    correlation = correlation_job.result() / norm  # Works even if neither fits in a float.

print(f"<psi|psi> = {norm:.10e}")
print(f"<Z Z>     = {correlation:.10f}, with a relative error of {correlation.error_estimate:.0e}")

# This one is small enough for quimb to check, in an order from Harrow's planner.
optimizer = harrow.Optimizer()
exact = correlation_network.contract(optimize=optimizer) / norm_network.contract(optimize=optimizer)
assert abs(correlation.value / exact - 1) < 1e-9
