# A complex norm as a real network

## The problem

Most lattices that users submit hold a state and its exact conjugate. Every intermediate of such a network is a Hermitian
matrix between the ket's open bonds and the bra's, so half of its bytes repeat the other half. Harrow took as long over
these as over any network, and needed 12 nodes of 128 MiB for `strip --plain`.

## A rewrite, and no change to the engine

In a basis of Hermitian matrices on each fused bond the network is real (arXiv:2410.11596). We considered three places to use that.

- **The runs merge each site,** from exact real leaves: the ket, the bra and a change of basis for each bond. The check would then
  cover the merging with no further argument. But that is seven tensors for each site in place of two, and the plan of 14,000
  tensors would not fit a node of 64 MiB. (Reasoned.)
- **Loading a leaf merges it.** The leaf file stays small, but every member repeats the work in every run, and the executor
  gains a second kind of leaf. (Reasoned.)
- **The leaves are merged once, when the job is prepared.** This was built. The planner and the engine see an ordinary real
  network. The only other change is 15 lines that read a last index of size 2 as the two parts of a complex result.

## Why the check still covers everything

A second run of rounded leaves cannot see what the rounding dropped. It can only see what moves of that size do. That is enough under two conditions.

**Each entry is right relative to itself,** and not only to its terms. Entries are summed in double-double arithmetic with a running bound. One whose
bound is not 2^-62 of it is done again in exact integers, as happens where a symmetry makes it exactly zero. Long double would have sent several
entries in a hundred down that slow way. A site whose ket is nearly orthogonal to a projector so comes out right to 1e-12, where the
given form raises `Inexact` with an estimate of 1e-2.

**The errors are independent.** Rounded to the nearest, the 2,000 equal sites of a tiled iPEPS would err alike, and their errors would add up as
2,000 while the check's moves add up as its square root. So each entry is rounded up or down at random, right on average. Its standard
deviation is then at most 2^-53 of it and typically 0.6 of that, against 1.15 for a move, and the odds of an estimate that is too low stay within those of
[the check](checked-by-default.md). A real form always counts as measured, even if it has no negative entry, since its leaves are not exact.

The basis is not orthonormal: one end of a bond adds and subtracts, and the other also halves. So it has no 1/√2, and changes of basis are exact.

The first version called the library's `fma` for exact products, and took 200 ns for each. Dekker's splitting, with no call, takes 12.

## Finding the bra

The planner's own search for twins looks only at the graph, and gives up on operators and bond weights. Here two tensors are candidates if hashes of
their entries say that they are conjugates, and the pairing grows outward along matching axes. Hashes only guide it: each pair is then compared entry by
entry, and one that differs is carried as a complex site, so a wrong guess can cost time but not the answer.

A chiral tensor is its own conjugate reflected, so a lattice of them can also be mirrored from left to right. We first told
the two apart by counting the indices that stay in place, and on a small torus the reflection won. Now the pairing with the smallest merged tensors wins.

Matrices on the ket are multiplied into it before merging, in the same wide arithmetic. Left as tensors of their own, one on a physical index would
make its site four times as large.

## Large bonds

For each element of the running tensor, a merged site of a square lattice costs D⁴ real multiply-adds, and a complex ket and bra apart cost 16 D².
Keeping ket and bra apart on one real tensor computes both halves of a Hermitian matrix again, and gains nothing. But steps that are real
together can carry two real halves of the tensor as one complex tensor. `parted_form.h` writes that as a network too: a size-2 part
of an idle bond is threaded through the factors as their real and imaginary part. It costs 8 D², and 2 D² for each bond that changes its basis.
Such a network is cheap in only one order, so it is made from the rough order of the merged form, and a shortest path chooses which sites to part.

**A change of basis has two entries in a row,** but a network has only dense tensors. It mixes (x, y) with (y, x), and both have the class x + y modulo D. So a bond is now written as its class and y,
and the change is a D × D matrix for each class and then a permutation for each y: 3 D in place of 2 D². An odd bond that is halved keeps the dense matrix, since it would be padded by a whole row.
Absorbing all kets of a stretch before its bras was tried too, by hand, and took a third to a half more flops.

| bonds of 5, one thread of a busy Xeon, unchecked | GFlop | CPU seconds | MB of memory |
|---|---|---|---|
| 4 × 24, as given | 251 | 4.5 to 4.7 | 173 |
| real, with dense changes | 280 | 6.3 to 6.5 | 99 |
| real, class by class | 221 | 5.7 to 6.1 | 99 |
| 5 × 9, as given | 2,876 | 106 | 4,043 |
| real, class by class | 2,260 | 107 | 2,516 |

**So the night's lattice with bonds of 5 still stays complex, and rightly.** It is four sites wide. As given, the planner can absorb a ket ahead of its neighbour's bra, which saves a third of the flops on so narrow a strip,
and complex kernels use three multiplications for four. Wider lattices gain. These are predictions, for 64 nodes of 8 threads:

| | TFlop, as given and real | GB sent | seconds |
|---|---|---|---|
| 6 × 24, bonds of 5 | 381, 233 | 1,923, 980 | 67, 38 |
| 5 × 24, bonds of 6 | 136, 92 | 679, 411 | 23, 19 |
| 5 × 16, bonds of 8 | 4,640, 3,077 | 5,633, 7,868 | 403, 429 |

**The search's estimate chose badly between the forms.** It ran the first of these with merged sites, in a predicted 70 s, and the second as given. Against the cost model it was up to twice too high for parted
sites, and a third too low for merged ones. Close rivals of a long job are now laid out, at about 0.05 s each for these.

The real 5 × 9 lattice first took 207 s. Its plan has millions of pieces, and each time that small holes in the pool merged, the search for the first that fits began again from there. The pool now remembers such holes.

**The merged sites must fit the disks.** With bonds of 3 they are 46 MB for a lattice of 441 sites, and each member holds a copy. We first asked
that they fit if *every* node held one. Where 512 nodes share a disk, that kept the largest such lattice of the night in complex numbers, at twice the flops and bytes. Now
the rough plan's own gang is counted.

## Environments

The real form's backward sweep gives the environments of its sites, and the user wants those of the kets and bras. We could have had the runs merge each
site, so that the backward sweep reached the user's own tensors, but that is six leaves a site in a plan that already takes eight times the usual memory.
So the chain rule is applied while the result is assembled, in long double, and to every run before they are compared. The measured errors are thus those of
the numbers that the user gets. The assembling node finds the same form again from the given network, which is less to store and to validate than the form itself.
Matrices are then not absorbed into kets, which keeps each site a single product.

All 4,000 environments of a complex norm on 8 × 250 sites took 217 GFlop, against 895 as it was given and 49 for the norm alone.
