# 9-C2. A long product of zeros raised `Inexact`, whatever its `atol`

Found by an independent test of the clients. The parity of a cluster state raised from 200 qubits on, with an error of "inf".

## Cause

From 1,000 tensors on, a job has a loud run. If the value is a product of hundreds of zeros, each factor is noise, and the loud run is over 2^1024 times the answer. Its distance was kept in the answer's unit, and overflowed, though it was about 2^-10,000.

## Fix

The unit of the evidence follows a check that is over 2^900 times larger (`execute/accuracy/units.h`). A tiny sample whose error overflows is left to the general engine. The client uses the absolute error where the relative one is infinite.

## Test

`tests/test_long_zeros.py`, for closed jobs, batches, samples, wide numbers and `expectations`. It also shows that noise beyond the `atol` still raises. The fix costs nothing.
