# Sure places: when an eigenvalue's rank may pass

## The problem

`eigenvalues(k)[i]` claims a value and a rank. Runs that agree show the value, but they can share a wrong rank ([K3](../bugs/9-K3-eigenvalues-at-the-wrong-place.md)).
Physical rows are full of exact ties: multiplets, conjugates, and the pairs λ and −λ of an antiferromagnet. So a rule that is a little too careful raises for nearly every row.

## Options

Only the last two were built. The others were rejected by the figures given.

| option | verdict |
|---|---|
| Fail every entry after the first that fails | It misses the case in which nothing fails, and loses sound eigenvalues far below a defective one. |
| Take each error estimate as a disc | One check has a margin of 1,024, so a sound eigenvalue's estimate is 4.6e-12, and a tie is 1.6e-12. Every exact tie would raise. |
| Rank a cluster by its mean, which is well conditioned | It would answer for hard squares. But no double tells a Jordan block from a true pair that is 1e-8 apart, so it is a guess. |
| Discs from condition numbers | The zeros of a constrained row form long chains, whose first-order discs would cover the leading eigenvalue. |
| **In each run, discs from shaking the projection** | A shake of 256 last places, scaled back, gives the first-order radius of a simple value, and stays small for a chain. A Jordan block's radius is its cluster's width (Z12), which counts only downward: errors leave the outermost value too large. |
| **At the verdict, the estimate of an eigenvalue that has failed** | The shakes assume that a product is off by a last place. This rule covers rows whose products cancel, and needs no such assumption. |

Two eigenvalues are in a sure order if the first surely has the larger modulus, or if it leads among equals and its modulus is not smaller by two ties. Exchanging two equal values is harmless.
An unsure pair unsettles all places between them. The doubt travels as the others do: a check moves the value by it.

## Ties

"The larger real part first" cannot be computed as it stands: the real parts of 1 and exp(1e-8 i) are one double. On a circle it is the same as "the smaller angle first", which is well conditioned.
But angles alone would put 1 - 1e-6 before exp(0.001i) at a loose tolerance, against both the moduli and the real parts. So real parts decide where roundings leave them apart, and angles otherwise.

The search keeps its wider tie of 2^-48 of the norm. With a narrower one, noise would make two eigenvalues displace each other for ever. Only the doubt uses the tie that the manual states.

## Trials

170 rows of up to 1,024 states were compared with `numpy.linalg.eigvals`: Ising (ferromagnetic, antiferromagnetic, triangular, in real and imaginary fields), Potts, chiral clock, hard squares and hexagons, six-vertex, Domany-Kinzel, exclusion processes, AKLT, kicked Ising and random vertices.
Each had eight calls, with k from 1 to 12, tolerances from 1e-12 to 1e-2, an `atol`, and vectors.

| | passed, as the reference has them | raised | passed, and differ from it |
|---|---|---|---|
| format 9 | 8,259 | 366 | 45 |
| now | 8,182 | 488 | 0 |

The reference is itself unsure where Jordan blocks tie, so the 45 are a rough count. All of them, and nearly all new alarms, are of hard squares at activity -1.
The other new alarms are five zeros of hard hexagons behind two that fail, and vectors ([K4](../bugs/9-K4-each-output-has-its-own-goal.md)).

## Defective rows with a wide tie

The first trials missed [four ways](../bugs/9-K3-eigenvalues-at-the-wrong-place.md#the-first-fix-was-incomplete) in which a block still shifted others, since a dense reference cannot rank such rows.
The second used exact integer similarities of Jordan forms: blocks of 2 to 6 at 1, -1, i and -i, couplings from 2^-30 to 8, real and complex, with up to 60 other eigenvalues, k up to 7, an `atol` and a tolerance up to 0.1, vectors and small bases.

| rule | entries that passed wrongly |
|---|---|
| the first fix | 54, in 1,180 rows |
| members' discs reach their head | 4, in 2,940 rows |
| and smaller clusters, and the distance between two forms | 0, in 7,280 rows; but 8 in 1,278 rows with equal blocks |
| and neighbours that a shake could move onto the value | 0, in 3,155 rows with equal blocks and 3,317 others |

To give every Ritz value a width that counts upward too was rejected, untried: a crowd's width can be a third of its modulus, and would fail a sound leading eigenvalue above it.
A head widens only what follows it, so only values between a cluster's members get new doubt. In 1,134 rows whose blocks had other moduli, 2,086 entries passed rightly, against 2,091 before.

In 5 of 9,000 such rows, moduli that were 6e-5 apart came in the order of equal ones, at an `atol` of 0.01 or more. That is the tie which the manual permits.

96 physical rows of up to 128 states had seven calls each, four of them with an `atol`. Before and after, the same 3,753 entries passed, each with the modulus that `numpy.linalg.eigvals` has at its place, and the same 183 raised.
