# N1626. qiskit's OpenQASM 2 of a scheduled circuit was refused

Found by an independent test of the clients. The reader said that a delay was opaque, so its matrix was not known.

## Cause

qiskit declares each further length of delay as a gate of its own, such as `delay_140229163566864`. Only the bare name was read.

## Fix

Those names are delays too.

## Test

`test_qiskits_delays_may_have_several_lengths`.

## Cost

None.
