# F1. A circuit that quimb had contracted was taken truncated

## How it showed

A default `CircuitMPS` with one RXX of 1e-5 gave 0, `bounded`, for -5e-6j. A Trotter circuit was 1% off with an estimate of 1e-12. N983 is the same kind.

## Cause

The reader took gates off the end of `psi` for as long as it recognised them, and used the rest as quimb had left it. For a plain `Circuit`, 110 lines then guessed whether
that rest had lost anything; each of their three versions had been broken. For other classes nothing was checked.

## Fix

One rule: every gate must be found in `psi`, whole or as its own two halves. Otherwise the circuit is refused, with the two things to do instead. The guessing is deleted.

- A whole tensor with other entries than its gate passes only if it is parametrized, since quimb never splits or merges those.
- Halves that fit the gate both straight and crossed are refused, like those that fit both `dagger` and `transpose`.
- A SWAP leaves no tensor. In an MPS, a contracted one shows in that the indices have stayed on their sites.

Rebuilding a `CircuitMPS` from `circuit.gates` was rejected: that list lacks `psi0` and `dagger`, so it would trade one silent error for another.
`CircuitDense` truncates nothing, but its roundings lie outside any check, so it is refused too.

Of 16,491 random circuits of up to five gates, with weak angles and random options of their own, none was wrong, and none that had only defaults was refused.

## SWAPs that undo each other

Contracted SWAPs that undo each other, each given `contract="swap+split"` of its own on an MPS `psi0`, leave what cannot be told from another `psi0`. So the truncated state was taken.
Leaving some SWAPs out keeps the permutation only if they form a cycle among the wires. So a cycle among the wires of `psi0`, before any other gate on them, is refused, whether or not it was contracted.
quimb's `gate_opts["info"]` might tell the two apart, but a gate can be given another.

Of 2,239 random circuits on an MPS, three quarters of whose gates were SWAPs, all 932 with a contracted one were refused. So were 285 of the others, and the other 1,022 were right.
