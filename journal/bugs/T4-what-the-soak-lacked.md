# T4. The soak reported none of the bugs that lost data or stopped the ledger

Found by the review of `6b9627d`, independently of the code.

## How it showed

Thousands of its faults had passed code in which two of six plain rolling restarts stopped the ledger for good (V1), and a late return from a power cut cost all work (L3).

## Cause

Each episode began on a repaired cluster and struck once or twice, so none met a change of voters half done. Links were either whole or cut, disks either roomy or full, and
clients polite. Disks were in memory, so no write could be lost for want of a sync. And the checker excused any lost checkpoint once three nodes had failed.

## Fix

Every third episode is now one of `ADDED`, in `tests/faults/driver/episodes.py`:

| what it lacked | episodes |
|---|---|
| rolling restarts | *rolling_restart*, by SIGKILL, SIGTERM or power cut; the new check `nodes_stop_cleanly` |
| failures during a change of voters | *while_replacing_a_voter*, *two_while_draining_a_voter*, *blackout_while_replacing_a_voter* |
| late returns from a power cut | *late_return*; the new check `late_nodes_cost_no_checkpoint` |
| damaged databases at a restart | *blackout_and_rotten_ledgers* |
| lossy links | *in_a_gang* and *as_coordinator*, with `lose_large_packets`, `lose_some_packets` and `crawl` |
| uneven disks | *uneven_disks* |
| a hostile client | *among_hostile_clients*: a stranger and a user hoard connections, and submit what is far too large |
| power cuts that drop unsynced writes | `--power-cuts` runs only power cuts, with each node on an ext4 image that is shut down without flushing. It needs root. |

The fixed trials of `test_promises.py` keep their seeds and episodes. `--without-added` gives a seed the episodes that it had before.

## Test

Made-up histories in `tests/faults/test_checker.py` show each new check failing. On `6b9627d`, seven of the new episodes showed V1, C8 and S7; two late returns did not show L3 there. [The runs](../measurements/promises-checked-again.md) have the rest.

## Cost

None to the system. The soak still has no skewed clocks, and none of the inputs behind part W, which have tests of their own.
