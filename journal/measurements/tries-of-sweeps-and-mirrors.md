# Tries of sweeps and mirrors

Checked independently of the code, at the commit "Record what quadratic readings cost". **No number was wrong without an alarm, and nothing crashed.**

## Sweeps

| what | reference | right | alarms |
|---|---|---|---|
| `powers`, 884 random rows up to 3 bonds wide, lengths below 60 | mpmath, 300 bits | 3,589 readings, to 1e-10 | 276, and 7 jobs of one length |
| `echo`, 502 random qiskit circuits of 1 to 15 qubits, half with a global phase | qiskit's state vector | 1,803 | 33, all of overlaps below 1e-12 |
| `evolve`, the same circuits, with Pauli, sparse and non-Hermitian terms of size 1e-30 to 1e30 | the same, and numpy | 4,082 means, and 101 Pauli sums | none |

The rows were complex, real, positive, sparse, nilpotent, scaled by up to 1e100 a tensor, or graded over 120 decades. `before` and `after` were permuted, and lengths were unsorted, repeated and zero. None of those raised.
All alarms came from three further kinds:

- 57 were of a rotation, at just those lengths where the reading cancels. Its other 312 readings were right.
- 154 were of rows in a gauge of up to 1e4 a bond. We did not count how many of those were right after all.
- 65 were of a reading that sees only a decaying sector, and all were below 1e-284. The running tensor has one exponent, so `diag(1e200, 3)` raises for its small sector from length 2.

Also right: quimb rows and boundaries with exponents from -700 to 5,000; a value of 500,000 decades; 500 steps in imaginary time; and a complex row of 20 bonds on five nodes of 32 MiB.
Fetched by name, that job was right, and in another only the reading that cancels raised.

About 40 bad inputs raised, most as `Refused`. Three rough edges are left:

- `readings` as a numpy array raises numpy's `ValueError` about truth values. A list works.
- An echo of 60 qubits is refused only after 34 s of planning.
- `readings=[]` is taken as no readings.

## Mirrors

A trial build took the mirror at any size and gain, so that long double could serve as the reference. The states were random PEPS of 5 by 7 sites with bonds of 3, two real and two complex. Their gauges were exact in doubles.

| what | jobs | mirrored | outcome |
|---|---|---|---|
| plain, or a real bra that is not conjugated | 6 | 6 | right |
| a bra that differs on one site: an entry, sign, phase, scale, last place or swap of axes, or no conjugation | 26 | 0 | right |
| Hermitian operators and signed weights | 16 | 16 | right |
| other operators, one of them within 1e-7 of Hermitian | 20 | 0 | right |
| shears of 2^2 to 2^30, and diagonal gauges of up to 2^100 | 52 | 52 | 15 right, 37 alarms |

Of those alarms, 7 had an error between 7e-12 and 1e-10, and the rest more. Diagonal gauges of up to 2^100 on all horizontal bonds raise without the mirror too.

**Not covered:** a mirrored norm above 200 GFlop in the ordinary build, mirrors on a cluster, and sweeps under faults. The jobs above had about 1 GFlop a run, and we did not confirm that the quick check mixed their sector kernels.
