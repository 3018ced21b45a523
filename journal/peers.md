# The peers at their best

A comparison with a badly used library says nothing. This is how the settings in
[docs/performance.md](../docs/performance.md#beside-the-peers) were chosen. All figures are single runs on the 32-core Xeon, in
useful GFlop/s, on 4 rows of `strip`, 16 cycles of `deep` and one multiply of `fat`, unless said otherwise.
Every answer was right.

The peers run the real generators' networks, shortened, and not a loop over one tensor of the right size:
that way their answers are checked, and `deep` gets its real pattern of gates.

## cotengra + numpy

The load average was between 1 and 26.

| log2 of an operand's elements | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|
| `strip`, as it comes | | | 32 | | 27 |
| `strip`, threaded transposes | 56 | 96 | 78 | **100** | 62 |
| `deep`, as it comes | | | 45 | | 51 |
| `deep`, threaded transposes | 58 | 85 | 88 | **115** | |

`fat` gave 471 as it comes, and **824** with threaded transposes. Threading them is our addition, but a user
who profiled would make it too. We stopped there: running the steps piece by piece in cache would be
Harrow's method, not numpy's.

## Cyclops

The load average was 55 to 320, and 32 ranks that wait for each other could not be timed at all. So the
formulation was chosen on 8 ranks (16 for `fat`), and differences under a fifth mean nothing.

| | tried | GFlop/s |
|---|---|---|
| `strip` | result's indices stored soonest summed first / as they come / soonest last | 31 / 37 / **39** |
| | moved before the step, with operands of 2^12 / 2^16 / 2^18 (load 300) | 34 / 32 / 39 |
| `deep` | the same three orders | 32 / 31 / **32** |
| `deep`, 24 cycles | mapped by Cyclops / results placed by hand / also moved before the step | 19 / 26 / **38** |
| | moved, with operands of 2^14 / 2^16 / 2^18 | 18 / **38** / 21 |
| `fat` | mapped by Cyclops / results placed by hand | **575** / 547 |

Placing the results alone was not enough. A step of `deep` that summed an index over which its operand was
spread took 2.5 s, against 0.3 s for the others; moving the operand first brought it to 0.5 s.

Two checks that we did not hobble it. A separate program, tuned by hand for a helical strip alone, gave 42
on the same 8 ranks, and 123 on 32 when the machine was quiet. And a 4096³ multiply on 16 ranks gave 546 as plain
matrices, against 457 to 496 with twelve interleaved indices; `fat` has six, and matrices would need a
change of layout between multiplies besides.

## On all 32 cores, quiet

One short run of each setting chose those of [the table](../docs/performance.md#beside-the-peers). GFlop/s:

| | tried | `strip` | `deep` | `fat` |
|---|---|---|---|---|
| numpy | operands of 2^18 / 2^16 | 64 / 108 | 80 / 70 | 942 |
| | the same, with malloc on huge pages and a shorter spin of BLAS's threads | 130 / **143** | 126 / **150** | **1,004** |
| Cyclops | operands of 2^16; ranks free / bound to cores | **94** / 90 | 104 / **116** | 1,111 / **1,276** |
| | smaller operands / 2^18 | 84 / 65 | 93 / 115 | |
| | `strip`: only results placed by hand; `fat`: indices in order of use | 55 | | 1,223 |

The settings that we had chosen under load would have cost numpy half its speed. A first table, taken at a load of
190 to 410, ranked nothing; it is in commit 4ad0a86.
