# N463. A long evolution of eight qubits or more raised `Inexact` for amplitudes that were right

Found by a tester.

## How it showed

While attacking the fix of [N520](N520-computed-gates-outside-the-check.md), which brought it. In an Ising quench of 8 or 9 spins to a time of 50, as one `PauliEvolutionGate`, 6 of 31 amplitudes that were right to 1e-12 raised it. At a time of 100 only 4 of 15 were that exact, where all had been.

## Cause

From eight qubits on the exponential was computed in doubles, by squaring, and its error was counted with a margin of eight.

## Fix

The matrix is made more exact, and the margin stays. It is now held in long doubles at every size. Those have no BLAS, so a large product is made of three in doubles.
The leading 25 bits of both factors multiply without any rounding, and only the far smaller share of the other bits is rounded. At a time of 100 the doubt is 1e-16, and was 2e-13.
An entry below about 1e-8 has no leading bits, and keeps the digits of a double, as before.

A first version added the roundings of a sum's terms as squares. In one of 26 random gates an entry was then off by 1.1 times its doubt, since a symmetry makes terms equal, and their roundings too.
They are now added in full. In 30 short random gates on 8 and 9 qubits, against whole-number arithmetic, no entry was off by more than 0.35 of its doubt or last bit.

## Test

`test_a_long_evolution_of_eight_spins_raises_no_false_alarm`, and `test_each_entry_of_a_large_evolution_is_within_its_doubt`.

## Cost

An exponential on 8 qubits or more takes four to five times as long, and its matrices twice the memory. On one core, 10 qubits at a time of 100 take about 20 s, and took 5 s.
