# N530. What a state's synthesis dropped was outside the check

Found by a tester.

## How it showed

`prepare_state([1, 1e-14])` on a qubit that had been touched gave the amplitude 0, with an estimate of 0. The tail of a wave packet was off by more than its estimate.

## Cause

There the gate is qiskit's synthesis, which was accepted if it missed the vector by at most 1e-13. That is all of a small entry.

## Fix

If an entry is missed by more than its last bits, an identity follows the synthesis whose [doubt](N520-computed-gates-outside-the-check.md) spreads that miss over all entries. Of 96 such states, 32 were outside their estimates, and none is now.

## Test

`test_the_check_sees_what_a_states_synthesis_lost`.

## Cost

Two layers of H and one diagonal gate for each such preparation. Amplitudes that rest on entries below about 1e-5 then raise `Inexact`, also some that were right: 62 of those 96 do, and 32 did.
On untouched qubits, or with `unitary`, the numbers are exact as before.
