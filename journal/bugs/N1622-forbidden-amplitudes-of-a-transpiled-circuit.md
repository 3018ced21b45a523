# N1622. Forbidden amplitudes of a transpiled circuit withheld the whole batch

Found by an independent test of the clients. `amplitudes(...).value` raised `Inexact`, though every entry was right to 2e-15 of the largest.
It did so for 5 of 600 transpiled qiskit circuits, each of which undid its own gates.

## Cause

A batch is given if all its inexact amplitudes are zeros: within their own error of 0, and below 4e-15 of the largest or a small share of the whole's estimate.
A transpiler rounds every angle, so a forbidden amplitude is up to 3e-14.

## Fix

The limit is 1e-13 of the largest. None of the 600 raises now. Such an amplitude still raises when it is taken out, or in a logarithm.

Dropping the limit would be wrong: an amplitude of 5e-13 with four right digits can be within its estimate of 0, and must raise.
So a batch still needs an `atol` if the transpiler's synthesis has left more: one of ten number-conserving circuits had 2e-13.

## Test

`test_so_is_one_that_the_rounded_angles_of_many_gates_allow`. `test_and_one_that_a_rougher_synthesis_allows` shows what is left, and is expected to fail.

## Cost

A problem that cancels to between 4e-15 and 1e-13 of the largest, and cannot be told from zero, is now in the `.value` of the whole.
