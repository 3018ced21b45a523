# F9. Single failures could outrun repair

## How it showed

Five nodes of ten were lost 10 s apart, on starved cores, and each was replaced at once. That lost 3 of 831 results, and then 2 of 696.
[N910](N910-repair-is-slow-on-saturated-cores.md) had seen the slowness, but no loss.

## Cause

One node repaired one file at a time, 10 to 40 a second. Each file took a read and a sync on its surviving holders, a copy, two reads of the ledger and a commit, one after another.
Six kinds of pass took turns with that, and all of them read and changed the same lists of failed files, silent holders and suspects, so none could run beside another.

## Fix

`src/node/care/repair/` has one pass, one pure planner and one kind of step.

- **A move replaces one holder by one checked and synced copy.** No move can lower the number of good copies, so the surviving holders need not be asked first. A file with one copy gets its second
  before any file gets its third, which is what matters when repair is behind.
- **Health is one value:** for each live node its place, and fit, suspect or unfit. `Inventory::health_of` makes it, and is the one place for a verdict of the whole cluster to take over.
- **Every node fetches its own batch** of up to 64 files, and syncs them after the last. All copies that are finished share one transaction, on a thread of its own.
- **The inventory trusts nothing.** It asks all holders for all files each time, which costs a `stat` each. That replaced the passes over restarted holders, suspects and failed files, and the incarnations that they went by.
- **Holders scrub themselves.** A file is due when the wall clock passes its key's hash, modulo an interval that follows the store's size. That needs no cursor in the ledger and no samples.
  Intervals are powers of two, so a change of interval skips no file. A node reads everything after a start, and after one bad read.
- **Checkpoints** are handed to their holders by the size of the whole checkpoint, and no longer of each capture. A gang of 512 with captures of 10 MiB had gone through the repairer alone. Moves for a drain are handed out too.

## Figures

`python -m tests.test_repair 5000`: ten nodes and five etcd members on three cores, 14,300 results of 3 KiB. The machine was shared, at a load of 200 to 680, and compilers ran on the same cores. Each row is one run.

| | one node lost | one node drained | then five losses, 10 s apart |
|---|---|---|---|
| before, in the runs that found the fault | 10 to 40 files a second | | 3 of 831 lost |
| parallel, on the thread of the other chores | 5,001 files in 47 s; 5,012 in 30 s | 4,415 in 55 s | not finished |
| and on a thread of its own | 5,013 in 25 s | 5,098 in 29 s | 0 of 14,320 lost |

In the second row, one run's first move came after 11 s, most likely because a round of garbage collection held the thread. With its own thread it came after 2 s. The rate is 200 to 380 files a second.
A profile put 60% of the nodes' time in the kernel: 22% in `fsync`, and 18% in creating files. Batched commits and parallel copies were not timed apart.

## Wrong guesses

- The trial first ran 5,000 real jobs, at four a second. It now clones 40 real results on the disks and in the ledger.
- The first clones stopped all repair, since each value of the ledger ends in a checksum that covers its key. The repairers only said that large messages might not reach them, and passed the office round.
- Having each node scrub its whole disk by itself was dropped before it was built. A node does not know which of its files it holds for the cluster, so all members of a gang would read their fetched leaves again and again.

## Tests

`RepairSimulation` drives the real backlog and planner through stale listings, late news of deaths, full disks, drains and lost commits, and checks at each commit that no good copy is given up.
`Moves` has the rules, and `tests/test_repair.py` a small form on real processes. `Care.ARepairThatHasToWaitHoldsUpNoOther` and `CareOfLargeCheckpoints.ShardsAreMovedAwayFromTheRepairerForADrain` were expected failures before.
Tests that asserted the order of commits, or the scrub's cursor, were replaced by tests of the planner's order and of the holders' scrub.

## Cost, and what is left

- A holder that keeps its lease but is silent is replaced after 20 s, and no longer after 5 s. With repair this quick, one stalled disk would otherwise have all its files moved.
- Each page of the inventory calls every holder on it. With thousands of nodes and files that is about three calls a file. A pass that only reads the ledger would find a dead node's files sooner.
- Checkpoints keep their own loop (`checkpoint_care.cc`), which is parallel but not pure, and has no simulator. Their repair was not timed again. N402's limit for very large parts stands.
- One file for many small results would save most of the kernel's time.

## A gap in the scrub

Read from the code, and not yet tested: a new repairer makes up only 30 s of a vacancy. Files that fell due earlier in a longer one wait for the next round, up to 23 hours later.
