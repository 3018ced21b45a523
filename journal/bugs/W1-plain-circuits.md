# W1. Ordinary circuits got wrong amplitudes, or crashed `amplitudes`

Found by the review of `6b9627d`, independently of the code.

## How it showed
For `h 0; cx 0,1; cx 0,1; x 0; cx 0,2; h 0`, <000| is 0.5. Harrow gave 0, "bounded". So did 3 to 4% of random circuits of H, X, T, CX and CZ,
and as many raised "repeated axis in transpose" in `amplitudes`.

## Cause
The state was simplified by quimb's passes "ADC". "D" joins two indices, which can leave one index twice on a third tensor. "A" then reversed
only the first of those axes.

## Fix
`python/harrow/exact_zeros.py` applies the same three rules itself. Every change of a tensor goes through one function, which takes the diagonal
of a repeated index, so none is ever left. Mending quimb's result after each pass would not do: one pass makes many changes.

## Test
`tests/test_exact_zeros.py`: the six gates, and 2,000 sparse networks of integers, compared exactly.

`python -m tests.random_circuits 5000` put reversible, Clifford and general circuits through quimb, qiskit, OpenQASM 2 and 3 and qsim, for
`amplitude` and `amplitudes`. None of the 50,000 calls raised, or differed from a plain state vector by more than 1e-13. That was with the readers
of W5 to W7, and the engine's check as it was before W2 and W4. `tests/test_random_circuits.py` is a sample of it.

## Cost
None known.

Checked independently of the code: with the checks of W2 and W4 in place, 1,250 further random circuits (seeds from 5,000) gave no wrong amplitude and no `Inexact` in 12,500 calls.
Of 240 amplitudes at random bitstrings, none that is not zero raised `Inexact`. Of the 129 that are zero, 21 did, as documented for a zero that comes of cancellation; before the fixes 19 did.

`python -m tests.random_circuits 5000` was run whole again at 683cd58, after the changes to the check: none of its 50,000 calls was wrong or raised.
