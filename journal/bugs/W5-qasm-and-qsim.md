# W5. Valid OpenQASM and qsim were misread, with no alarm

Found by the review of `6b9627d`, independently of the code.

## How it showed
`g(0.3+0.4)` for a gate that halves its angle, parameters named `theta` and `theta2`, `2^3`, a defined gate over a register, `a[0] = 0.9`, and
qsim's `rx 1 0` were off by up to 2.4. Each `x_1_2`, `y_1_2` or `hz_1_2` turned all amplitudes by -pi/4. Other gates of qsim raised `KeyError`.

## Cause
The text went to quimb's readers, which match lines with regular expressions, paste arguments in as text, tell angles from qubits by the decimal
point, and look names up in quimb's own table.

## Fix
`circuit_qasm.py` and `qasm_expressions.py` are a recursive-descent parser: every token is understood, or the text is refused with the line's
number. `circuit_qsim.py` has qsim's gates with their numbers of qubits and angles, taken from its `lib/gates_qsim.h`. qiskit's parser was not
used: it is optional here, and version 3 needs yet another package.

The standards disagree with each other on global phases (`rz`, `u3`, `U`). We keep qiskit's, as before, and docs/accuracy.md now says so.

## Test
`tests/test_circuit_texts.py` compares with qiskit's reader of version 2, and with matrices written from their formulas. `tests/random_circuits.py`
puts seeded circuits through every form.

## Cost
Some text that was read is now refused, because its meaning is in doubt: `1/2` and `^` in version 3, `angle` and `float[32]`, and gates that
only quimb has, such as `rzz` in a qsim file or `FSIM` in OpenQASM. quimb's own reader still makes a circuit of those. Amplitudes of Sycamore
files change by a global phase. [N161](N161-valid-text-refused.md) has since brought most of that text back.

Checked independently of the code: about 90 hand-written texts were compared with the old reader, and most of the library circuits of W6, as qiskit exports them, with their state vectors. That found N48. What else differed was the exporter's: its Trotter steps and its dropped phases.
