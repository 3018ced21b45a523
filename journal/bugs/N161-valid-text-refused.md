# N161. Valid OpenQASM, and quimb's dialect of qsim, were refused

Found by a developer, while fixing or checking other bugs.

## How it showed

These gave the right amplitudes before [W5](../README.md#bugs)'s fix, and were refused after it: `angle` and `float[32]` with values that they hold, `0x10`, `1 << k`, `q[n/2]`, a variable named `tau`, an unused `input`,
`2**-3`, names in capitals, quimb's further gates such as `RYY` and `FSIM`, and qsim lines with their angles first. Physical qubits (`$0`), modifiers and version 2 without its header had always been refused.

## Cause

The new parser refused a whole construct if any use of it was in doubt.

## Fix

Each is read wherever its meanings agree. A narrow type's value is taken if the type changes neither it nor what is computed from it. An index may drop a remainder if dropping it early or late gives the same.
A qsim line may have its angles first unless another line of the file can be read both ways. `inv`, `ctrl`, `negctrl` and whole powers are exact, and `ctrl` is refused on `U`, `u2` and `u3`, whose phases the standards dispute.

`rx(3/4*pi)` in version 3 stays refused, with the advice to write `3.0/4`. It is 0 by the standard ([its own `stdgates.inc` was mended for that](https://github.com/openqasm/openqasm/issues/528)), and 3π/4 to quimb,
so either number would be wrong for someone. So do `gphase`, fractional powers, `^` and control flow.

Some 70 texts were compared with the reader from before W5, and no number differs. It also read `bool`, comparisons, `~`, arrays of two dimensions and a variable within a gate's body, which are still refused.

## Test

`tests/test_circuit_texts.py`: `test_the_arithmetic_of_qasm3`, and its last three tests.

## Cost

None.

After these changes, `python -m tests.random_circuits 5000 --first 5000` had no wrong or raised call among 50,000.

Checked independently of the code: 1,000 random programs with modifiers, nested gates and `$0` were compared with qiskit's importer, and 1,000 with quimb's gates, `angle` and shifts with quimb's reader, where those could read them.
They differ in two ways, and Harrow follows the standard in both: qiskit 2.6 does not invert a further controlled `cu` rightly, and quimb keeps the half in `int k = 7/2`. Random qsim files showed [N360](N360-whole-angles-in-quimbs-dialect.md).
