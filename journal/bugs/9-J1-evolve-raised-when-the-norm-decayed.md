# J1. `evolve` raised for right means once the norm had decayed

**Fixed.** Independent tests of sweeps and of the clients found it in format 9.

With a weak loss, 65 of 101 times raised, though all were right to 1e-15. A growing norm took ten runs. A state that ended as zero made the whole call raise.

## Cause

It is [K4](9-K4-each-output-has-its-own-goal.md)'s. The client sent one `atol`, which suited a norm of 1 and the smallest term. A decayed state met it at the first check, whose margin is 1,024, and the client then found that estimate too wide. A grown state could never meet it with a mean of zero.

## Fix

The engine reads the legend, and gives each term the tolerance times its norm times that time's squared norm. The client sends no `atol`, and takes the engine's verdicts. A zero state fails only its own times.
The engine ignores the `atol` that format 9's client sends, so that client is cured of the alarms too.

A new field of each reading was the other option. It would have changed the plan, the options and their fingerprint, to say what the legend already says.

Tests: `tests/test_lossy_evolution.py`.

## Cost

A decaying state now takes the runs that a unitary one does, which is three or more for a long quench, where it stopped at two. A node of format 9 raises for the new client's means of zero, so the cluster must be upgraded first.
