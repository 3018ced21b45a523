# Cheaper plans for the night

Moving data had become as costly as multiplying ([night.md](../measurements/night.md)). So we planned all 40 jobs of seed 7001 as a busy cluster does
(512 nodes of 64 MiB on 32 cores, a sixteenth of them), and counted on the fewest nodes, where a full cluster runs them.

| before → after | TFlop | best known | sent, GiB | passed over, GiB | predicted CPU s |
|---|---|---|---|---|---|
| 16 lattices | 46.5 → 45.3 | 54.9 | 464 → 415 | 2,475 → 2,407 | 1,557 → 1,497 |
| 12 deep circuits | 20.6 → 19.7 | 19.7 | 153 → 136 | 1,296 → 1,240 | 746 → 700 |
| 8 compact circuits | 19.4 | 15.1 | 65 | 1,355 | 637 |
| 4 fat chains | 10.0 | 10.0 | 46 | 26 | 217 |

Flops were at or below the best known, but for the compact circuits, `lattice-12` (4.46 TFlop against 3.21) and 5% on the deep
ones. The excess was in bytes. The compact circuits now cost next to nothing, since [their gates are split](splitting.md);
whole, they vary from 17.7 to 21.7 TFlop with the seed. Counts are exact; CPU times are from a Xeon under a load of 100 to 1,000.

## Lattices: turning at the end of a row

Across any cut of a row runs one more bond, so a tensor in mid-row is 4 or 9 times what it is between rows. Every row sums
every index, so the modes that choose a block's owner must change once in mid-row. That is a lower bound for sweeps (reasoned):
one wide tensor for each row. Taking two rows at once, in a skewed front, sends half as often but is 4 times as wide.

The sweeps sent 1.1 to 1.5 times that, because each row ran whichever way the ties fell. If a row starts where the last one
ended, one phase takes half of each, and nothing else is sent. The beam now charges a step a little for the age of the oldest leg that it
touches. Charges of 0.1 and 2 multiply-adds an element gave the same plans, within 0.1%.

| GiB sent | `lattice-00` | `-01` | `-02` | `-03` | `-06` | `-08` | `-15` | `strip` on 32 | on 12 | `strip-3` | `strip-mixed` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| before | 145 | 62.0 | 31.6 | 39.4 | 43.7 | 39.7 | 26.1 | 175 | 178 | 144 | 43.4 |
| after | 115 | 55.5 | 28.2 | 38.4 | 39.6 | 36.2 | 28.0 | 156 | 150 | 131 | 37.9 |

The square lattices with bonds of 2 and 3 are now at the bound, but for `lattice-00`, which takes each exchange in two hops and
sends 7% more. It also needs 147 nodes, not 121. The cylinder `lattice-15` got worse. Two other seeds gave the same sums, within 2 GiB.

The engine alone, alternating, in CPU seconds: `lattice-02` took 86.7 and 90.3 before, and 73.7 and 75.7 after; `lattice-07` 18.5 and
18.2, and 15.7 and 17.7. The answers agreed to 13 digits. We had predicted 6%, not 15%.

**We had not expected the deep circuits to gain.** Their sweeps now keep to neighbouring gates, and the trees that annealing
makes of those have the best known flops.

**What it broke.** The narrow tensor at a row's end was also the place for checkpoints, and is now inside a phase. A strip of
2 TiB then needed 56 nodes to resume in time, not 18. So where a node takes over 5 s to restore, a phase now stops there once in each
interval between checkpoints, and 18 do again. On small nodes that extra pass would come every other row, so they go without:
there a lattice's checkpoints can be 4 or 9 times as large as they were.

## What did not pay

**Light cones** (b90139d0 and 89060410, removed in 5b612680). For each pending gate we kept the set of modes in its past, chose
which modes to spare from those sets, and ran a beam over whole stretches. On three seeds the deep circuits sent 138, 130 and 138 GiB
against 136, 146 and 144, and `deep` 8.3 against 9.2. But run side by side on the same six cores, which repeats to about 1%, `deep` took
3% less CPU, `deep-02` 3% more and `deep-05` 1% more. Shaping the stretches for 2, 4 or 64 times the gang changed the sum by about 1%.

**Ends as two halves** (7a544b55, removed in 0bb95125). The first four or five rows are cheaper as two narrow halves and one fat step:
by hand, `lattice-00` came to 9.8 TFlop and 99 GiB. Bisecting just the ends of the winning tree found that, but a fat step needs
memory. `lattice-00` took smaller blocks and gained 4% of its predicted time. Five others gained 1 to 2% for 16 to 57% more nodes, and
were not chosen. Planning the lattices took 3 s more, for 12 s saved. ([A later attempt](sweep-ends.md) found why it needed the memory, and was kept.)

**Pieces of 4 KiB**, to spare `lattice-00` its second hop. On a strip of 13 × 14 they took 134 and 121 CPU s against 127 and 111.

**No charge for needing more nodes,** since one host has more nodes than cores: 2% less predicted time on the deep circuits, none on the
lattices, for 80% and 15% more nodes.

**A longer search.** Two seconds for each lattice found nothing. The first round alone is 3% worse on both families, and saves a fifth of
that in planning.

## Left to do

- A gang of 31 sends much more than one of 32: `deep-06` 9.8 GiB against 5.4. The allocator admits jobs at their fewest nodes, and
  does not know that.
- The phase search does not count a run's passes. A strip of width 10 makes two for each row, where one would do (reasoned).
- `fat` still gets its best grid by a margin of about 1%.
