# What the first fixes of format 10 cost

`bench/run night --physical --at-once`, with three kills, in alternation with `37f04efe`, on 32 virtual cores of an AMD EPYC with AVX2. The candidate is `af30a61f`. All 240 answers were right, to 9e-14, and every night had 15 jobs of one run and 25 of two.

| order | commit | jobs an hour | processor seconds | seconds that the cores waited for their host |
|---|---|---|---|---|
| 1 | `37f04efe` | 1,056 | 3,687 | 862 |
| 2 | `af30a61f` | 1,012 | 3,690 | 995 |
| 3 | `37f04efe` | 1,021 | 3,614 | 1,036 |
| 4 | `af30a61f` | 1,957 | 2,440 | 0.4 |
| 5 | `37f04efe` | 1,787 | 2,661 | 0.5 |
| 6 | `af30a61f` | 1,947 | 2,500 | 0.4 |

Other tenants took the host's cores during the first three runs, so the ratio of the medians, 1.84, means nothing. Under like conditions the fixes are between 4% slower and 9% faster, with one run on one side of each comparison. So no cost shows, and one of a few percent is not ruled out. The symmetric night and the small standard one [were timed with all the fixes](the-nights-after-the-speed-work.md#before-the-speed-work), and show no cost either.

Each bug's entry has its own cost. The chief ones are not in speed:

| fix | cost |
|---|---|
| [Saved work is kept](../decisions/keeping-saved-work.md#cost) | The disks hold two plans' work. During an upgrade, or if no bearable plan fits, a job pauses where it began again. |
| [Saves are not cut short](../decisions/saves-that-advance.md) | A job that waits for nodes waits for a whole save. |
| [Gates are rounded afresh](../decisions/rounding-of-repeated-gates.md) | Reading a circuit takes 63 microseconds a gate, where it took 46. Format 9's keys no longer match such circuits. |
| [Places must be sure](../decisions/sure-places.md) | Eigenvalues that share a modulus with a defective one raise. |
