# Results, bases and samples, as a physicist uses them

Format 9's arithmetic of results, `basis=`, `sample` and the Slurm script's environment were checked independently of the code.
References were qiskit's state vectors, symmray's own blocks and numpy. Format 8 (a5aaf695) ran the same expressions.

## What is promised

A number is within its tolerance or raises (P3, P78), and few alarms are false (P31). Arithmetic never overflows, and its error covers its operands' (P36).
"numpy's other functions take a result too". Samples are exact and independent, follow final measurements, and repeat for a seed or a key (P81). A program of format 8 works, or the changelog says why not.

## What was tried

| what | how much | outcome |
|---|---|---|
| Expressions on the amplitudes of a transpiled circuit that conserves particles, on a density matrix, and on results near 1e400 and 1e-200, in both formats | 174 | the findings below |
| `sample` of circuits with two classical registers, permuted and partial measurements, transpiled at levels 0 to 3 onto 4, 7 and 40 qubits; as objects, QASM 2 and 3, and a file with a BOM and CRLF | 60 calls of 4,000 rows | all within five standard deviations |
| `amplitudes` of those rows | 60 with `by="measurements"`, 60 without | 18 right; the others refused, as the manual says |
| `basis=` in random orders after quimb's simple update: Hubbard in Z2, U(1) and U(1)×U(1), Heisenberg in Z2 and U(1), with dropped charges | 20 sets of all amplitudes, and 3,000 samples each | within 8e-16; histograms right |
| `sample` on five nodes, of a chain and a circuit: seeds, no seed, names, keys, and picking up by name | 12 checks | right |
| A result of 1e400 as a tensor on a cluster, repeated with its key, and picked up by name | 3 checks | right; the bare name is refused |
| The Slurm script | read, and its two tests of the environment run | nothing found. An inherited `HARROW_DIR` loses to the script's address. |

## What was mended

- **False alarms.** 45 numpy calls that format 8 answered raised `Inexact` for any batch with a forbidden amplitude, among them `np.where(allowed, p, 0)`, `total += p`, `np.bincount(N, weights=p)` and `np.outer(z, z.conj())`. 31 of them work again.
  A function that only chooses or adds entries now gets the zeros if its outcome outweighs their errors by the tolerance. Of the rest, `np.min`, `np.median` and `np.angle` do need a zero's digits. The others, such as `np.exp` and `np.corrcoef`, take `p.value`.
  Trying any unknown function with the zeros moved by their errors was not built: it bounds nothing, and repeats side effects.
- **A normalised table was no tensor.** A sum of n entries was given n roundings: 3.7e-9 for 2048 × 2048. So `einsum` of `p / p.sum()` raised from about 100,000 entries. Terms are now added in pairs, with log2 n roundings.
- **`np.convolve` of entries near 1e-200 gave zeros.** It raises `OverflowError`, as other products do.
- **The message for an error below 1e-6.** The engine's names both causes. The client's copy, for samples and amplitudes, said only "rounding", even where terms had cancelled. It now has the engine's words.

## A test that had been loosened

`test_arithmetic_that_enlarges_no_zero_raises_no_alarm` compared with 1e-6 where it had 1e-9, and had lost four expressions. That hid no wrong number.
Only the zero that passed a tolerance of 1e-4 needs 1e-6: its own error is above 1e-9, so format 8's `True` was a guess. The other two zeros are back at 1e-9.
All values are held to 1e-9, the loose comparison must raise, and three of the expressions are back. The fourth took `.value` of a batch that is only zeros, which the changelog withdraws.

## An error without limit

`float(1 / (a - b))` gave 2.3e13 with an infinite `error_estimate`. A quotient, a negative power or a logarithm now raises if its divisor or argument is within its error of zero.

A first try was withdrawn, since `test_chains_of_problems.py` allowed no alarm among sound problems, and seed 9 has a divisor of 1.1e-27 with an error of 2.3e-13.
Its quotient, 8.779357344573651e26, is in fact right: the terms that gave the error happened to cancel exactly. A wrong one has the same mantissa and error, so no narrower rule could tell them apart.
The test's model calls that entry unbounded too, and had never checked its digits. With the same seeds, the test now allows an alarm only where both the model and the estimate are infinite, and for a logarithm of less than 1e-10 of its terms.

The cost: all entries of one tensor have the error of its largest, so one below that error is no divisor, and has no logarithm, even if it is right.
The logarithm of a whole job whose error is proved is still given, since nothing cancels in it. After indexing or arithmetic it raises. An error for each entry of such a job would cure that.

## An `atol` that grew with the weights

With `atol=1e-9`, `float((z * [1, 1e20]).sum())` gave the noise of a zero times 1e20, and only `error_estimate` showed it. Now every error that missed the tolerance is a doubt, whether its problem failed or passed by `atol`. The latter come with an allowance, which no factor enlarges.
A result's JSON states its job's `atol`, so one that is picked up by name is judged alike. A job that an older release accepted has none, and behaves as before.

| what the allowance does in a product | why not |
|---|---|
| It grows with the factor, as before. | That is the wrong number. |
| It grows only with a factor that is the same for the whole batch. | `sum(w * x for w, x in zip(weights, z))` has only such factors. |
| It grows only with a factor that is a result. | Weights may be results too. |
| It never changes. | After `atol=1e-12 * norm` with a norm of 1e-50, `z / norm` raises. With a norm of 1e50, any weights pass. |
| **It never changes, but a quotient by a result is allowed the tolerance, or the `atol` over a divisor above 1.** | |

The cost: `1000 * zero` raises if the `atol` was only 100 times its error, and so may `z / norm.value`. And `float((p * np.exp(-40 * N)).sum())` is still 3.3e-33 for 1.8e-35, which is within its `atol` of 1e-12.

All problems of a job used to be given the error of the largest, once one had passed by `atol`. So a zero beside 1e10 seemed to be beyond its `atol`. The engine now reports the worst absolute error of such problems by itself.

## What is left

**`float(a - b)` of two sound results raises nothing, and should not.** It is right to the tolerance of its terms, which is what an `atol` would ask for, and arithmetic has no `atol`.
An alarm would stop every residual and connected correlator.

**numpy does not look into lists.** `np.dot([p, p], weights)` is `np.dot` of `.value`, as is any other package's use of a result. Each number is within its batch's tolerance when it leaves.
numpy asks for it exactly as for `np.asarray(p)`, so refusing it would also stop plots and `np.testing`. Giving the zeros as exact 0 was not built: a true 3e-17 times 1e20 is as wrong as 0 as it is as noise.

**A small entry of one tensor has the error of the largest,** and arithmetic that enlarges it raises nothing, as for `a - b`.

**Cost.** For a complex result of 2048 × 2048 (64 MiB), with allocations traced on a busy machine:

| | format 8 | format 9 |
|---|---|---|
| `(z / 2).value` | 0.72 s, 384 MiB | 1.11 s, 513 MiB |
| `(abs(z) ** 2).value` | 1.07 s, 352 MiB | 1.23 s, 544 MiB |
| `z.conj().value` | 0.36 s, 224 MiB | 0.64 s, 416 MiB |
| 20 single entries | 4.0 s | 0.007 s |

Arithmetic on a large result takes about eight times its size. Calculate with `.value` where that is too much.
