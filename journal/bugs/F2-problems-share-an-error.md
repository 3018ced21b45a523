# F2. Problems that shared a result shared its verdict

## How it showed

Ising rings at three temperatures, written with an open index over the temperature, gave a wrong log Z under `bounded`. `amplitudes` gave out an amplitude that was off by 1e-4, for which `amplitude` raises.

## Cause

A result had one error, relative to its largest entry. That is right for a density matrix, and says nothing of a small problem beside a large one.
A second cause showed while fixing it: bringing the sections of a sliced open index to one exponent could underflow with no note.

## Fix

The open indices that lie on several of the given tensors are noted in the plan. When the whole has passed, the same verdict is applied to each of their values, with its own distances
(`src/execute/accuracy/problems.h`), and a problem in doubt gets further runs. The job's record lists those that fail. HTTP and the command then say `inexact`, so an older client raises too.
In Python the result has no `mantissa`, so that every use raises but indexing, and that raises for the failed problems alone.

| option | why not |
|---|---|
| Compare each entry with the whole's absolute error, in the client | It raises for every sweep that spans ten decades, though those are right. |
| Fail the whole job | One amplitude that cancels would cost the other 999. |
| A table of errors after the mantissa | Older clients read the whole body as the mantissa. |
| Slice the index, for an exponent each | It makes underflowed problems right, but gives up the speed for which sweeps are written so. |

## What it costs

- Exact zeros in a simplified circuit put an open *qubit* on several tensors, and a state vector with zeros would have raised. Networks can now name such indices as `joint`.
- The least of n random real sums is n times smaller than the usual, so a batch of 10,000 now and then has one that truly misses 1e-10. `contract` raises for it. `einsum` stands in for numpy, and allows for chance. That first meant n² times the tolerance, which let an error of 3e-7 pass among 100 problems. Then the problem's size had to be one that chance explains too. That still passed an error of 1e-9 in a problem of the usual size, among 100,000 of which one was huge. Now its error must also be within the tolerance of the median problem. A small problem that has truly lost digits, and stays within that, cannot be told from chance.
- At first `.value` raised for any batch with a forbidden amplitude, which is most batches of a Clifford circuit. Amplitudes that cannot be told from zero are now given along with the others, and raise only by themselves or in a logarithm.
- Checked independently of the code, 27 other sweeps were judged rightly. But a density matrix with Schmidt weights on its open legs raised, so that rule now holds for every result. And a sum or a negation forgot that it held problems, so its square could underflow unnoticed.
- A batch whose smallest problem is in doubt takes further runs.
- Beyond 65,536 problems, their figures go through a scratch file, of 16 bytes each.

## Test

`tests/test_problems.py`.
