# Hidden symmetry

*All of this has since been [replaced](checked-by-default.md) by checking every result. Commit fe8854a has the code, and the trials as they are described here.*

## The problem

[thinly-spread-loss.md](thinly-spread-loss.md) left one known wrong answer. A wide complex network
whose boundary is in a subdominant global sector was missed 22 times in 22. Roundings leak into the
dominant sector, that outgrows the signal, and no bond or small step shows it.

## The choice: suspect the symmetry, not the sector

We had turned this down because every sound symmetric network would then run twice. That was the
wrong trade, and it costs less than we thought: symmetric networks are mostly written in the basis
of their charges, where exact zeros make them safe, and that can be told apart. Reading off the
boundary's charge was only reasoned about. It needs the group and its phases on every tensor, and
with complex weights the trivial sector need not be the dominant one.

- The tensors around a bond, times their conjugates, give operators on it that commute with any
  symmetry. One to three tensors deep on either side gives six.
- If they leave a part of the bond to itself, it has sectors. No group is named, so Z_n, U(1) and
  SU(2) are one case, and so is a symmetry that is slightly broken.
- A connected region of such bonds is suspect if it has eight tensors that are not unitary, and a
  bond whose sectors no exact zeros enforce. The standard circuits have sectors everywhere, since all
  their operators are white, but no tensor to start from.

## Results

`python -m bench.accuracy --fields complex`, with the families of `bench/workloads/sectors.py`: 40
trials now, and 8 before. "Skewed by s" adds s times a Gaussian matrix to each unitary gauge.

| family | misses before | **now** | false alarms | right, but run twice |
|---|---|---|---|---|
| Gaussian strip | 0/0 | **0/0** | 0/40 | 0 |
| unitary strip | 0/0 | **0/0** | 0/40 | 0 |
| Gaussian gauges | 0/0 | **0/0** | 0/35 | 0 |
| odd parity | 4/4 | **0/22** | 1/12 | 11 |
| odd parity, broken by 1e-12 | 4/4 | **0/23** | 0/12 | 11 |
| odd parity, broken by 1e-8 | 4/4 | **0/23** | 0/12 | 11 |
| odd parity, broken by 1e-5 | 0/0 | **0/0** | 6/22 | 21 |
| odd parity in the spin basis | 4/4 | **0/21** | 0/14 | 13 |
| Z3 | 4/4 | **0/24** | 0/9 | 7 |
| U(1) | 4/4 | **0/24** | 1/11 | 9 |
| U(1), sectors of 1, 2 and 1 | 5/5 | **0/25** | 1/12 | 10 |
| SU(2) | 2/2 | **0/13** | 2/21 | 20 |
| damped circuit | 3/3 | **0/20** | 1/18 | 16 |
| postselected circuit | 3/3 | **0/20** | 2/17 | 15 |
| PEPS with Z2 | 3/3 | **0/21** | 0/16 | 14 |
| odd parity, skewed by 0.01 | 4/4 | **0/22** | 1/12 | 11 |
| odd parity, skewed by 0.3 | 4/4 | **0/22** | 1/12 | 11 |
| Z3, skewed by 0.3 | 5/5 | **0/24** | 1/11 | 9 |
| U(1), skewed by 0.3 | 4/4 | **0/23** | 1/10 | 8 |
| SU(2), skewed by 0.3 | 2/2 | **0/10** | 1/20 | 19 |
| damped circuit, skewed by 0.3 | 2/2 | **0/18** | 0/17 | 15 |
| PEPS with Z2, skewed by 0.3 | 3/3 | **1/17** | 1/16 | 10 |

The false alarms come with the second run, which is meant to be about seven times the error.
Made real, these families had 0 misses in 60.
No symmetry is found in any of 247 standard networks (all at full size, and the small night from
five seeds), even with no limit on the work.

Then the search alone was tried on shuffled PEPS norms of full width, with and without Z2 symmetry:

| bonds of | 2 | 3 | 4 | 6 | 10 |
|---|---|---|---|---|---|
| no symmetry, in any gauge; or exact zeros | quiet | quiet | quiet | quiet | quiet |
| Z2 in a unitary gauge | found | found | found | found | found |
| Z2 in a skewed or a Gaussian gauge | found | found | found | **missed** | **missed** |

Of 160 rows, 6 symmetric ones were found in a unitary gauge, and 20 were **missed** in a skewed one.
A complex Ising model on hyper-indices was found without a field, and quiet with one.

## Gauges that are not unitary

A skew of 0.01 was enough to blind the first version. The remedy is to find the gauge in which the
symmetry is unitary. Misses in 8 trials:

| skewed by 0.3 | parity | Z3 | U(1) | SU(2) | damped | PEPS |
|---|---|---|---|---|---|---|
| each tensor balanced alone (741a7b0) | 4/4 | 0/5 | 2/4 | 2/2 | 2/2 | 3/3 |
| **patches of 16 balanced together** | 0/4 | 0/5 | 0/4 | 0/2 | 0/2 | 0/3 |

One tensor alone has too many symmetries of its own. The Ising gate commutes with exp(tX) on either
wire, so its balanced form is not unique, and each gate settles on another. Neighbours pin that down.

Balancing with momentum was unstable: the U(1) and damped patches were still 0.002 to 0.12 out after
900 rounds. Over-relaxation by 1.5, 1.7 and 1.85 took one U(1) patch 729, 523 and 395 rounds. Some
patches of the standard lattices never balance, and took 25 s when the work had no limit, so a patch
is now given up once it gains only as 1/rounds.

## What else went wrong

- A small triangular lattice was suspected. We took its last rows to be unitary on bonds that are
  partly unused, and judging gates on the parts in use cured it.
- Unitary tensors are not always harmless. With an ancilla that is prepared and postselected on the
  same gate, 3 of 3 were missed. Such a tensor no longer counts as a gate.
- A sector of a single line of bonds is now suspect too, though the probe would clear it. We kept
  that, as mean field can misjudge. It costs a needless second run when little is lost: of the
  91 right answers in the complex single-bond families, 79 now run twice, where 28 did.

## Cost

Processor time of one core, on a very busy machine, with the least budget (`execute_checks_perf`).
Circuits take 2 to 25 ms, `fat` 7 ms, the night's fat jobs about 0.15 s, and lattices 0.09 to 0.41 s
(`strip` 0.23 s). For lattices that is more than the tens of milliseconds that we aimed for. It
allocated at most 1.5 MiB on those networks.

## Still open

- In gauges that are not unitary: bonds of 6 or more, unless the job is long enough to pay for the
  balancing; a symmetry of only part of the network; and patches that do not balance.
- Unitary gates whose postselected ancillas live through several gates (reasoned, not tried). They
  look like any shallow circuit, and suspecting those would run `compact` twice.
- A symmetry that no tensor has by itself, such as translation round a cylinder (reasoned too).
- Circuits whose gates are split in two have tensors that are not unitary, so they may run twice.
