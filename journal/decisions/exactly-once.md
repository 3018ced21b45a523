# Exactly once

**The problem.** Each slice must count once, although gangs are rerun, coordinators wake from pauses
believing that they are still in office, and etcd can time out on a transaction that then commits, at
once or twenty seconds later. A dropped or doubled range is a wrong number that nothing else would catch.

## What was built

Sums are never added as they arrive. Each range's sum lies under a key of its own, and the result is
made at the end from all of them in their fixed order. The key is the done mark, so sum and mark cannot
part. A sum over 2 KiB is synced on three nodes first, and the key names it.

Only the coordinator writes, with one transaction in flight (`coordinator/job_book.cc`). Its conditions:

| condition | stops |
|---|---|
| the plan's hash | writes to a job that has ended, since ending deletes this key |
| the epoch | a predecessor |
| each range's key is absent | a second sum |
| the progress record is at the revision last seen | a late copy of the coordinator's *own* earlier transaction |

The fourth was not in our first design. It is needed because a transaction that carries only progress
or a checkpoint has no done mark to guard it: sent twice, its first copy can land after a later one, and
take progress back or name a checkpoint whose shards are gone.

An unknown outcome is resolved by sending the same transaction again. It reads the progress record, which
holds the writer's epoch and a sequence number, so a rejection tells "my earlier copy won" from "I was
deposed". Claims and the allocator's writes are chained in the same way.

## Options (the rejected ones were reasoned about, not built)

- *Gangs commit for themselves.* One hop fewer, but a transaction for each range, and etcd gave 5,500 a
  second at best (measured before Harrow was begun). Progress would have many writers. Through the coordinator,
  1,000 simulated gangs of one commit 8,192 ranges in fewer than a twentieth as many transactions (a test
  holds it to that), and no gang waits for the ledger.
- *A running total in the ledger.* Less to store, but it depends on the order of arrival unless the
  accumulator is exact, and a tensor result would be rewritten at every commit.
- *A successor adopts the running gangs.* It would save the work since the last checkpoint. But the
  coordinator sits on one of the job's own nodes, so its death has usually broken the gang anyway.

## How we know

The simulator's checker keeps its own account of every transaction that commits. 10,000 schedules take
about 4 s on eight threads of a busy machine. Three tests each remove one condition (the epoch, the
order of a coordinator's writes, the order of the allocator's), and the checker reports each.

**What it found.** The first 10,000 seeds passed at once, which we wrongly took for a sign that the
protocol was done. Of the next 200,000, 21 failed (12876 is the first). An allocator whose transaction
had an unknown outcome read the loans afresh, and the transaction landed *after* that reading. The
version check kept this safe, but only rejects the *next* write. With nothing to write, the allocator
never learned that the ledger differed from its copy, and a loan outlived its job. Now a new reading
begins with a write, which shuts out whatever is still on its way. Seeds 0 to 209,999 now pass.

**What it cannot see.** Members are a model, the shells around the pure logic are simpler twins of the
real ones, and the allocator's view of the queue is late but never partial. Those parts are covered only
by the tests on real clusters.

## A sum that loses all its copies

A large sum is a blob with three holders. With [14 of 32 machines cut off](../measurements/faults-on-machines.md), one job waited 84 s for such a sum, and had the machines been destroyed it would never have ended.
Now the coordinator *withdraws* the sum, once three members in turn have failed to fetch it: at most two are faulty, so the fault is then the sum's. One transaction removes the sum's key, which is also its
range's done mark, and the range is handed out again like any other. So a range still has at most one sum in the ledger, and is added once. We did not overwrite the sum in place, since that needs a second
kind of task, which counts for no progress and which a successor must know of. The progress that clients see is a maximum, and stands still meanwhile.

The member names all sums that have no other live holder, so a partition costs three failures and not three for each sum. Sums that are lost while their holders live are found one at a time.
