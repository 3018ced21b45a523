# Wide arithmetic

**The problem.** A job near a Fisher zero, or for a rare outcome, loses 6 to 14 digits in doubles. The check saw that, so its user waited for all its runs and got `Inexact`.
The check knew that the number was wrong, and had no way to get the right one.

## The number

Timed on one step of 16 real terms, against a plain kernel, before any of this was built:

| | AVX-512 | AVX2 | digits; under a steep diagonal gauge |
|---|---|---|---|
| one offset for all sums, 6 operations a term | 4.6 | 4.4 | 30; 19 |
| **an offset from each sum's own terms, 7 operations** | **5.6** | **6.3** | **30.5; 30.5** |
| Ozaki's split on dgemm, for large products | 3.8 or 6.9 | | 21 or 27.5 |

Only the second keeps its digits under a gauge, which is where doubles often fail. So there is one kernel, and large products use it too.
One offset over 2^20 terms lost six digits, so a sum goes in stretches of 64 terms. A matrix without low parts, such as a leaf in the answer's run, takes 6 operations.

## Its place in the engine

| option | |
|---|---|
| The two parts as a further index of size 2 | Exchanges and checkpoints need not know. But the search, the slicer and every layout must be kept from that index, and it is not an index: its two values do not multiply as a tensor's do. Not built. |
| A third instantiation of the tile passes, as for single precision | They assume that a row is one cache line and a sum is one register, in generated code too. Not built. |
| **A type of element with passes of its own** | The planner, the memory bound, exchanges and checkpoints already took an element's size as a parameter, and needed no change. `Run`, `add_to` and `add_product` each have one branch. |

The wide passes are far simpler than those for doubles: with seven times the arithmetic for twice the bytes, a plain gather and scatter is good enough. There is no pass for tiny steps either.
Passes do not depend on the threads, and rows have 8 lanes on every processor, so the bits are the same everywhere.

A matrix is packed at 2^452, above any scale at which it can be stored. Packing then never underflows, which spares the second packing that doubles need in a check.

## The check

The first design began each low part with noise of 2^-100 × terms × offset, and changed no leaf. On paper it repeats two of the answer's errors:
a term below the low part's last place is dropped in both runs, and a small term's rounding depends only on high parts, which are the same in both.
Over N sums such an error grows as N, and the noise only as its root. So the check has the leaves' random factors too, and adds its noise with *each* term, before the smallest products.
That is the same noise in all, but it also rounds the low part at random. It costs an eighth operation. `WideRun.ACheckKeepsSmallTermsOnAverage` shows the answer dropping such terms, and the check keeping them.

The factors are undone with 160 bits. Long double, as for doubles, would put an error of 1e-19 between the runs.
The loud run enlarges the sums' noise as well as the leaves', since the sums' is the larger here.

## What must not go wide

A circuit's computed gate carries its doubt as `doubt * (1 - 1) * 2^53`, which relies on a check moving each 1 by the last bit of a *double*. A wide check would have measured none of it, and passed a wrong number.
More plainly, `rx(0.3)` is rounded before the engine sees it, and the estimate promises to cover that. Moving such leaves by 2^-52 in a wide check would be sound, but cures almost nothing: what enlarges a step's rounding enlarges a gate's.
So those networks are marked `doubles_only`. The mark is in the network's JSON and not an option, so it stays with a saved file, and a node of an older release ignores it where it would refuse an option.

The real form of a norm rounds its leaves, so a wide plan does not take it. Splits are taken only if they are exact.

## Batches and samples

A second plan for a whole batch would make one unlucky sum among a million cost twelve runs. For samples in lanes it would cost far more, since wide samples have no lanes.
So the client keeps the first job in doubles, and sends the failed values of the problems' indices as a second. Taking those index by index, and not problem by problem, keeps the network's structure and never enlarges a tensor.
The largest problem goes along, so that the second job passes as a whole even if all the others are zeros.
The first merge took all of the second job's verdicts. A density matrix's zeros, which rounded entries lift to 1e-19, then had a few right digits, were no longer zeros, and made `einsum` raise where it had not.
So a zero that the second job does not restore keeps its first verdict, and a wide job counts as zeros what doubles could not have told from zero.

## What went wrong on the way

- **Splitting reset the element to doubles,** since the split network took its type from its new leaf file. `precision="wide"` then ran in doubles, and said so. The trials found it, as 4 of 293 alarms that stayed. The plan's type is now asserted.
- **A wide plan may fit only with thousands of slices,** or without the sectors that made the job feasible. Nobody had asked for that, so an unasked wide plan may have 30 times the flops at most.
- **A sweep with one reading is an ordinary job,** and would have gone wide with its circuit's rounded gates. Sweeps are marked too.
- **Older clients mark nothing.** Their circuits are known by labels such as `wire 12`. Their other observables show nothing, and at first could go wide with tensors that the client had rounded. Now a node knows those clients by their headers, and keeps their jobs in doubles.
- **Long double cannot judge a wide result.** It made right answers look wrong by up to 1e-8. The trials of wide runs use decimals of 70 digits.

## Results

One core of a busy Xeon with AVX-512, the answer and its check, best of three:

| job | doubles | wide | ratio |
|---|---|---|---|
| a real lattice, bonds of 4 | 0.13 s | 0.78 s | 6.1 |
| a complex lattice | 0.10 s | 0.68 s | 6.7 |
| a circuit of 20 qubits | 0.23 s | 1.33 s | 5.7 |
| products of matrices of side 512 | 0.33 s | 2.44 s | 7.3 |
| a ground state with D = 3 | 7.8 s | 43.8 s | 5.7 |

The target was 6. Rows of a lattice alone, in the answer's run, with low parts in every operand:

| bond | 2 | 3 | 4 | 9 | 16 |
|---|---|---|---|---|---|
| real, AVX-512 | 3.9 | 4.8 | 5.6 | 7.3 | 5.7 |
| complex, AVX-512 | 6.3 | 6.3 | 7.4 | 9.8 | 6.5 |
| real, AVX2 | 7.7 | 6.6 | 6.3 | 7.3 | 5.6 |
| complex, AVX2 | 9.0 | 8.1 | 8.2 | 9.6 | 7.0 |

A complex term has 28 operations, against 3 in doubles where those take three multiplications. A check takes up to a third longer than the answer. A job of tiny steps takes 1.6 times as long as in doubles.
Not tried: one offset for a sum's real and imaginary parts, which makes that 25 operations; and skipping an operand's zeros.

`python -m bench.accuracy.wide --trials 4` made 404 hard trials, before the fix for splitting. Of their 293 alarms for cancellation, 289 became right answers within their estimates, and none a wrong one.
The other 4 were those that splitting had put back into doubles. All 17 alarms for underflow stayed.
After the fix, all 17 alarms of the split families became right answers, those 4 among them. With `--trials 3 --seed 1` on the other families, so did all 211 alarms for cancellation, and 12 for underflow stayed.
