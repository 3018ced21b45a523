# The mirror and the real form of fermions

**The problem.** Signs hid that a fermionic network is a norm. So it sent 1.6 to 2.1 times the bytes of a bosonic one, and did up to 4 times the flops.

Exchanging kets and bras conjugates a fermionic site, and multiplies it by i or -i for each bond whose two parities differ. The two ends of a bond have opposite factors, and a tensor has an even number of such bonds. So an entry's image is its conjugate times a sign.

| option | outcome |
|---|---|
| Python merges each ket and bra into a Hermitian site | Not built. A site of D=4 takes 1 MB, and the check would not cover its rounding. |
| Python writes each crossing as a Hermitian tensor on four bonds | Not built. A sweep in the other direction would be D² times wider, and real states would become complex. |
| **Find the signs from the values** (`network/symmetry/signed_mirror.h`) | Chosen. Directions come from a union-find, and the result rests on a comparison of all entries. The mirror multiplies by a sign from a table. The real form takes half of each factor out of its sites, which is a power of i and so exact. |

Cylinders failed at first, because one crossing of the closing bond lay on the far site. Any tensor may carry a sign, so it now goes to the site that has both legs.

Norms on 32 nodes of a quiet Zen 3, unchecked, two runs each. The aim is 1.2.

| state | bosons, s | fermions | ratio | bytes |
|---|---|---|---|---|
| Z2, D=2, 12 × 40, real | 1.33 | 1.38 | 1.04 | 1.00 |
| the same, complex, in the real form | 1.37 | 1.34 | 0.98 | 1.00 |
| Z2, D=4, 5 × 60, complex | 1.22 | 1.42 | 1.17 | 1.03 |

Those are running times. From the call to the answer, fermions took 0.6 to 0.8 s more, which is **1.3 to 1.4 times** for jobs this short. Python takes about 0.2 s to draw the signs. Another 0.3 s went to trying to split the axes that carry them, which has since been stopped.
Like tensors now share their tables of blocks and signs, which took Python's part for fermions from 0.47 s to 0.29, and [planning is shorter](needless-searches.md).
Converting and planning the three rows takes 0.56, 0.54 and 0.39 CPU s for bosons, and 0.62, 0.78 and 0.73 for fermions, on a busy Ice Lake. Added to the table's times, that gives 1.06, 1.11 and **1.34**: an estimate from two machines.
With D=4, two axes of signs make a tensor 16 times as large, and finding the symmetry reads every entry several times. That is most of the difference.
U(1) and Hubbard states were only planned: they have 0.6 to 1.06 times the bosons' flops, and at most 1.03 times the bytes.

200 random fermionic norms on three nodes agree with symmray, with cylinders, open sites and near misses among them. 64 used the mirror across an exchange.

**What gets no mirror:** weights on bonds, bonds of over 64 states, some drawings without site tags, and sites that the user has merged, such as those of `bench/run fermionic`.
numpy's merged sites need not be Hermitian to the last bit, and those of bosons get none either. The real form also needs a closed network, since an open bond would keep the root of i.
