# N983. A weak gate that its own option had split gave 0 for an amplitude of 5e-12

Found by following a lead that a tester had from reading.

## How it showed

In a quimb circuit with `gate_contract=False`, an RXX of 1e-11 was applied with `contract="split-gate"`, and then a Z with `contract=True`. Harrow gave 0, as quimb does, where the documents promise the exact value or a refusal.

## Cause

The check for truncated gates ran only if the circuit's own option splits them. A gate keeps no record of its options.

## Fix

It runs for `gate_contract=False` too. A gate passes if it is still in the state, whole or in halves that have lost nothing. Any other is refused if it is weak, if its rank is above the circuit's `max_bond`, or if the state has halves with only its first singular values.
The first form of this compared bytes, and knew only the circuit's `cutoff`. A second tester found that it refused whole gates with `dagger`, or in singles, and still gave 0 for 0.149 with `max_bond=1`.
A circuit that contracts every gate, such as `CircuitDense`, is as before: its state is the `psi` that quimb has made.

## What is left (open)

A gate that its own `max_bond` or larger `cutoff` has truncated, and that a later gate's `contract=True` has merged with others, is taken as quimb holds it. Nothing in the circuit records either option, and only a simulation could tell the merged tensor from the true one.
The one other way is to refuse every circuit in which a gate of two qubits was contracted, and those are ordinary.

## Test

`test_and_so_is_one_that_was_split_by_an_option_of_its_own` and the three after it, of which the last is expected to fail.

## Cost

With `gate_contract=False`, a gate weaker than 2e-10 is refused if a `contract` of its own, or of a later gate, has merged it into the state, though it may be intact. So, beside some other gates, is one weaker than about 1e-5, or 3e-3 in singles.
