# N983. A weak gate that its own option had split gave 0 for an amplitude of 5e-12

Found by following a lead that a tester had from reading.

## How it showed

In a quimb circuit with `gate_contract=False`, an RXX of 1e-11 was applied with `contract="split-gate"`, and then a Z with `contract=True`. Harrow gave 0, as quimb does, where the documents promise the exact value or a refusal.

## Cause

The check for truncated gates ran only if the circuit's own option splits them. A gate keeps no record of its options.

## Fix

It runs for `gate_contract=False` too. A weak gate passes if its matrix is still in the state, whole.
A circuit that contracts every gate, such as `CircuitDense`, is as before: its state is the `psi` that quimb has made.

## Test

`test_and_so_is_one_that_was_split_by_an_option_of_its_own`

## Cost

With `gate_contract=False`, a gate weaker than 2e-10 is refused if a `contract` of its own, or of a later gate, has merged it into the state, though it may be intact.
