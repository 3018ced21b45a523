# J3. A long quench, or a long Pauli sum, was refused for its "options"

**Fixed.** Independent tests of sweeps and of limits found it in format 9.

A cluster refused 12 qubits with 23 terms and 500 steps. Even without a cluster, 1,400 Pauli terms were refused.

## Cause

Each term at each time was a reading in the line of options, of which a small node reads 320 KiB. And the legend has three numbers for each term, where no list may have over 4,096 values.

## Fix

A quadratic stretch of several tensors, which was refused, now stands for one reading of each. So a time takes about 26 bytes, whatever its terms. The client uses that from 4,000 readings on, so shorter jobs are sent as before.
The legend's numbers no longer count towards a list's limit, which is there for strings and labels: they take at most 28 bytes of memory for each byte of text, and a node allows 32.

Moving the readings into the archive was the other option. It would have changed the network's format, and every reader of it.

Tests: `tests/test_long_sweeps.py`.

## What limits a sweep now

5,000 terms pass on a default `LocalCluster`. 5,000 steps of 23 terms take 27 s without a cluster. That cluster refuses them after 15 s, since planning 235,000 tensors takes 336 MiB, and its nodes have 256 MiB.
A node of up to 640 MiB still reads only 320 KiB of options: about 12,000 steps, or 20,000 lengths of `powers`.
