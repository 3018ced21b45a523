# N842. A QASM input named tau, and einsum's narrow floats

Found by a tester.

## How it showed

In a gate's body an `input float tau` was taken as 2π, where any other input is refused. And `einsum(..., dtype=float32)` gave infinity for 1e60, and 0 for 1e-60.

## Cause

An input did not hide the constant of its name. The range was checked only for doubles.

## Fix

It hides it. A result that its type would change by more than rounding raises `OverflowError`. At first that went by the type's normal range, and a second tester showed that it refused subnormal numbers that the type holds.

## Test

A case in `test_circuit_texts.py`, and `test_a_narrow_float_is_never_infinite_or_a_false_zero`

## Cost

None.
