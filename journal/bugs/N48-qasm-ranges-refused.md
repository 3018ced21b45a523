# N48. OpenQASM 3's `c[0:1] = measure q[0:1]` and `pow(a, b)` were no longer read

Found by a developer, while fixing or checking other bugs.

## How it showed

Both gave the right amplitudes before W5's fix, and were refused after it.

## Cause

The new parser knew neither ranges of a register nor functions of two numbers.

## Fix

It reads `[first:last]` and `[first:step:last]`, which include their end, and `pow`. An empty range is refused.

## Test

`test_a_range_of_a_register_includes_its_end` and `test_the_arithmetic_of_qasm3` in `tests/test_circuit_texts.py`.

## Cost

None.

Checked independently of the code: some 70 more texts were compared with the old reader. That found [N161](N161-valid-text-refused.md).
