# 9-K5. The copies of a gate shared its rounding

Found by an independent test of the clients. An echo of 20,000 steps of `rx(1.125)` was up to 9e-10 off, and claimed 6e-11. Most of its readings were beyond their estimates.

## Cause

Harrow rounded the gate's cosine and sine once. All n copies had that error, whose effect grows as n. A check moves each copy by itself, and so sees the root of n.
The same held for a gate's `doubt`, and for the power of ten of a quimb row in `transfer`.

## Fix

Gates are computed in long doubles, and each copy is rounded up or down at random without bias (`circuits/rounding.py`). The errors then really are independent, as the check assumes, and the answer is better too.
A doubt is shared by the copies in any case, so it is enlarged by the root of their number. [The decision](../decisions/rounding-of-repeated-gates.md) has the options.

That echo now passes 19,996 readings, none beyond its estimate, and the worst is 3e-11 off.

## Tests

`tests/test_repeated_gates.py`: OpenQASM, a list of steps, qsim, qiskit, a Hamiltonian, a gate that only quimb defines, a fractional power, a plain amplitude and a row's exponent. All nine failed before.

## The fix's own bugs

An independent test found that qiskit's `rv` was missed, since it is no "standard" gate. Every gate of qiskit's library now counts as computed, unless its numbers are the user's.
A further test showed that this took the letters of a `PauliGate` for angles, and raised `ValueError`. Only the parameters of known gates are read now.

It also found that 400 steps of a fractional power of SWAP raised at 353 of 401 times, though they were right to 2e-14. That gate's doubt was already 128 roundings, before the root of n. A power is now corrected to long doubles, which makes its doubt 2,000 times smaller.
At first that held only up to four qubits, since long doubles have no BLAS, and on five 260 of 401 right means raised. Now each part acts only on its own qubits, and the correction multiplies in two halves by BLAS. None raises on five to seven qubits, or in 2,000 steps. Reading a power on ten qubits takes 11 s, where it took 9.

A quimb circuit still has the fault, relative to the ideal gate. Its matrices are the user's numbers, on which certificates and wide arithmetic rely, and no result can be right both for them and for the ideal. A strict expected failure shows it.

A doubt on each of quimb's gates covers both, and was tried:

| | without | with doubts |
|---|---|---|
| an echo of 6,000 steps: of 2,000 readings, those over 1e-10 from the ideal | 1 | 0 |
| those that raise | 0 | 7 |
| an echo of 20,000 steps | seconds | not done after a minute |
| `evolve` of 16 kicked spins, 100 steps | 0.35 s, 2 runs | 0.76 s, 3 runs |
| an amplitude of 12, 40 steps | 0.05 s, 2 runs | 0.11 s, 3 runs |

It was not kept. It doubles the time of ordinary circuits, and changes their keys. And quimb's rounding of a gate is no larger than the user's own of an angle such as 0.7, which no estimate covers either.

## Cost

Reading a circuit takes 63 microseconds for each gate, where it took 46. A gate that only quimb defines, or an exponential or a power on over four qubits, gets a doubt from about 64 copies on, which doubles its size.
Circuits of over 16 computed gates give other last bits than format 9 did.
