# N983. A weak gate that its own option had split gave 0 for an amplitude of 5e-12

Found by following a lead that a tester had from reading.

## How it showed

In a quimb circuit with `gate_contract=False`, an RXX of 1e-11 was applied with `contract="split-gate"`, and then a Z with `contract=True`. Harrow gave 0, as quimb does, where the documents promise the exact value or a refusal.

## Cause

The check for truncated gates ran only if the circuit's own option splits them. A gate keeps no record of its options.

## Fix

It runs for `gate_contract=False` too. A gate passes if a tensor of the state has its very entries. Any other is refused if the circuit's `cutoff`, `cutoff_mode` or `max_bond` would truncate it, or if two neighbouring tensors multiply to its best approximation of a lower rank.
That also goes for a gate in whose place a tensor with other entries was found, as happens when merged tensors are as many as the gates.

It took three attempts, and testers broke the first two. The first compared bytes, and knew only the circuit's `cutoff`: it refused whole gates with `dagger`, or in singles, and still gave 0 for 0.149 with `max_bond=1`.
The second went by singular values and sorted magnitudes, which many gates share: an ISWAP vouched for a truncated RXX, and two Bell pairs were taken for a truncated CX. That tester also found that the circuit's own `max_bond=2` gave 0 for 0.5j, as it had before.
Its fuzzer then found the merged tensors.

A third tester found that a whole gate in the initial state vouched for a truncated one, that `cutoff_mode` was missed as a number, that a split with another `method` gave 5.85e-9 for 5e-9, and that reading had become quadratic.
A whole gate now vouches only with `gate_contract=False`, and is looked up by its bytes. A gate that another method split, and that cannot be made whole, is refused. Only its tests and that tester's scripts have tried this last part.
A circuit that contracts every gate, such as `CircuitDense`, is as before: its state is the `psi` that quimb has made.

## Closed

The rest was cured by refusing every contracted gate: see [F1](F1-contracted-quimb-circuits.md).
