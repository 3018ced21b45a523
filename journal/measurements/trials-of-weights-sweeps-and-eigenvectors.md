# Trials of moved weights, sweeps and eigenvectors

These were made independently of the code. They found five faults, [Z30](../bugs/Z30-a-second-weight-halved-a-steep-one.md), [Z31](../bugs/Z31-an-atol-brought-alarms-to-a-sound-matrix.md), [Z32](../bugs/Z32-a-high-tolerance-mixed-eigenvectors.md), [Z33](../bugs/Z33-the-loud-run-vouched-for-a-repeated-loss.md) and [Z34](../bugs/Z34-two-columns-round-alike-in-a-check.md). The last is open.
A star marks trials of which half ran with AVX2, and half with AVX-512.

| subject | trials | reference | outcome |
|---|---|---|---|
| Weights with zeros, signs, up to 128 bits, open, sliced and hyper-indices, given orders, wide arithmetic | 3,000 small networks | 1,200 bits | No error above its estimate, and no alarm. |
| The same with a tolerance of 1e-22 | 327 | 1,200 bits | 326 right, and one raised or was refused. |
| Simple-update states with their weights as vectors, matrices, roots, inverses, or unequal powers | 170 norms and density matrices, twice | a sweep in long double | All right, in 2 or 3 runs. Moving the weights cost none its cheaper form, and spared four a third run. |
| Lost sectors that grow back through several weights on a bond | 54 | known | Z30. |
| Arithmetic after an `atol` | about 140 formulas | a5aaf695 | Z31, and the changes below. |
| Lattices with U(1), U(1)×U(1) and Z2 to Z5, bonds up to 40, gauges, slices, environments* | 1,364 | long double | No error above its estimate, as far as the reference can tell. |
| 1,200 of those without wide arithmetic, with the mirror where it applies* | 1,200 | long double | All 22 errors above the tolerance raised. No error below 1e-12 did. |
| Small terms in sums of 2 to 2,000, whose loss a later tensor picks out* | about 850 | known | Z33 and Z34. Few of these ran in sectors. |
| The same from small symmetric tensors* | 800 | known | None passed wrongly. But in sectors the mirror's answers lost nothing, and no other trial saved flops, so this says little about those kernels. |
| Sweeps with plain and quadratic readings, of sites with 1 to 1,500 states* | 800 jobs, and 120 on gangs of 1 to 5 | a state in long double | 7,293 readings right. 64 quadratic ones raised, mostly in a gauge of 2^200. |
| Eigenvalues and vectors: Ising, six-vertex, Floquet, close pairs, gauges, rows that are not normal* | 700 jobs after Z32's fix, and 80 on gangs | Newton's method in long double | Of 1,520 vectors, one was mixed with that of an eigenvalue 5e-13 away, as the manual now says. 35 could be judged only by their residuals. |
| Jordan blocks near the tolerance: uneven, full, several, tensor products ([Z12](../bugs/Z12-a-jordan-block-near-the-tolerance.md)) | 600 jobs | their diagonals | 401 eigenvalues passed, all rightly, and 674 raised. |
| quimb's exponents from -1e5 to 4,000, also fractions, to 1e-24 ([Z13](../bugs/Z13-wide-digits-of-a-rounded-exponent.md)) | 30 | 1,200 bits | All right. |

## Formulas of a5aaf695 that now raise

All take a zero that passed only by its `atol`, and enlarge its error beyond that: `z / norm.value` and `z * (1 / norm)` for a small norm, `1e4 * z / norm`, and `abs(z / norm) ** 0.5`. The manuals of a5aaf695 show none of them.
With a norm of 1e30, `z / norm.value` keeps an allowance of 1e18, so any weights then pass, as they did before.

## The argument that no second run can cure X5

[It](../decisions/limit-of-a-second-run.md) holds for the checks that it defines, and says itself that it is no proof. The manual had stated it of every second run in doubles, and now says less.
Two of its steps rest on judgement. A signal that costs ordinary jobs a third run is excluded by price, and not by the construction. And its own simulation shows that other noise lowers the odds fourfold.
