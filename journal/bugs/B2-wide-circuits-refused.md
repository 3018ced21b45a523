# B2. A wide, shallow circuit was refused

Found by an independent test of observables: three Trotter steps on 150 × 150 qubits were said to need 1 EiB.

## Cause

Each gate's distance from a unitary was charged to the error, wherever it was. Once those filled their share of the tolerance, no earlier gate could be left out.

## Fix

From a product state, a defect that no operator on the cone's qubits reaches scales the value and the norm alike, to first order. So only the others are charged, with the square of the total for higher orders.

## Test

`test_a_wide_circuit_costs_only_its_light_cone_at_a_tight_tolerance`.

## Cost

Two more walks over the gates for each term, only where the total is too large.
