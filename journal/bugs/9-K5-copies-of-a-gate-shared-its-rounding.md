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

It also found that 400 steps of a fractional power of SWAP raised at 353 of 401 times, though they were right to 2e-14. That gate's doubt was already 128 roundings, before the root of n. A power on up to four qubits is now corrected to long doubles, which makes its doubt 2,000 times smaller. On five qubits or more the alarm remains: 260 of 401 right means raised, where format 9 gave them. It has an expected failure. The fix stays, since the older bug was a wrong number.

A quimb circuit still has the fault, relative to the ideal gate. Its matrices are the user's numbers, on which certificates and wide arithmetic rely, and no result can be right both for them and for the ideal. A strict expected failure shows it.

## Cost

Reading a circuit takes 63 microseconds for each gate, where it took 46. A gate that only quimb defines, or an exponential or a power on over four qubits, gets a doubt from about 64 copies on, which doubles its size.
Circuits of over 16 computed gates give other last bits than format 9 did.
