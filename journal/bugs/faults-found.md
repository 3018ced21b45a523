# Faults found, by the independent check and by review

Each has a test that was seen to fail without its fix, unless it says otherwise. "Check" is the history
checker of `tests/faults`, written independently of the code; "review" is a reading of the control plane
against the promises. Times are from a busy machine.

## Damage that was stored as good

We meant everything to be checksummed, and everything was: by whoever read it next. These five
were only found damaged after they had counted.

| found by | what happened | fix | test |
|---|---|---|---|
| review, then check | A sum rotted in `scratch/` before the store took its digest. Three perfect copies of bad bytes were committed, and the job stayed paused for ever. | The writer checks its file *after* the store has read it (`WritersCheck`). | `test_disks.py` |
| review | The same for the leaves, which wait there all through planning: an accepted job that could never run. | The same, and for the plan. | `test_disks.py` |
| review | The same for the result, which had no checksum of its own: **a wrong number**. The test's small job has a second pass, and raised `Inexact`; a large job has none. | A fingerprint of the elements as they leave memory. | `test_disks.py` |
| review | The same for a capture, which then superseded a good checkpoint. | A checksum as it is written. | `OneThatTheDiskDamaged…` (came with its fix) |
| review | Holders took shards unchecked, so one member with a damaging link spoiled a checkpoint. A blob's digest did not cover its job, so a copy could be filed under another. | Holders check both before they answer. | `…DamagedOnItsWayDoesNotCount` |

Checking the file *before* storing it only moves the gap. The cost is one more pass over a cached file,
and one more XXH3 over a capture; it was not measured apart.

## Checkpoints that were given up, or lost, too easily

**One reader's word** (check). A member with a damaging link failed twice to restore; the checkpoint was
dropped, and the job began again at step 0 with the same member. Now the member asks the holders to
read their own shards. Only if they say that too many are gone is the checkpoint lost; otherwise the
member is left out, until three have failed. *Rejected, by reasoning:* simply counting readers, which
makes a job with no spare node wait out bans for a checkpoint that really is gone.
*Wrong guess:* that the reader was the whole story. The capture that it could not read was its own,
so it may well have been stored damaged (above); the logs cannot tell.

**The lease's word** (check). A paused etcd leader woke, and every healthy node lost its lease. "0 of the
6 holders live" dropped a checkpoint, and valid jobs were refused with "there are 1". The list of live
nodes is a hint, and was used for two final decisions. Both now call the roll of the unlisted nodes
first. Tests: `Restoring.*`, and `NodesThatHaveOnlyLost…`, which came with its fix.

**No repair** (review). "The next checkpoint replaces it" is false for a paused job and for the invariant
values. The caretaker now rebuilds a worn capture and spreads it again, with a narrower code if nodes are
few, and changes the manifest by compare-and-swap. Rebuilding only the lost shards would write less, but
has nowhere to put them when seven shards lay on seven nodes. The coordinator's copy of a manifest goes
stale, so members read the ledger's. Test: `test_a_paused_job_keeps_its_checkpoint…`, which also covers
the collection of orphans.

**A silent holder** (check). Seven shards on seven nodes leave no rival for one that is silent, so each
capture waited out the 15 s: a job ran 19 s and 900 steps without a checkpoint, and then lost them. With
fewer than two nodes to spare, the roll is now called first. Test: `WithNoNodeToSpare…`.

## Blaming the wrong node

| found by | what happened | fix |
|---|---|---|
| check | A damaged message named no culprit, so members were left out in turn. With the coordinator as the damaging node, the simulated job never resumed. | A checksum failure names its link, and of the two ends the one with more bad links behind it goes. Simulated: 0.7 s to resume, worst 1.0 s. |
| check | A coordinator cut from all nodes banned them all, had no gang left to lose, and asked to be moved after 37 s. Two such nodes in turn took over 50 s in the simulator. | It resigns once it has lost three members and hears no other. All pairs of seven kinds of fault now resume within 50 s there. |
| check | A job with spare nodes showed `paused` while a member was being replaced. | Not until the replacement is overdue. |
| review | With every disk full, a job on 64 simulated nodes tried them one by one, and was `paused` for 1 s of 180. | Three nodes failing with no work saved between pause the job, and it lends its nodes back. Room for the sum is reserved before the work, so the reason has figures and a retry is cheap. Captures now respect the budget too. |

Tests: `src/schedule/simulation/recovery.test.cc`, `test_care.py`.

## Care

- **An unfit caretaker** (review) kept its lease, and so its role, with a full disk: nothing was repaired.
  One whose repair fails now steps aside.
- **A killed holder** was replaced only when its lease had ended, after up to 14.5 s. The caretaker now
  calls 32 holders a second; the test that kills one takes 2.6 s in all. It does not evict on a refusal,
  since a firewall on its own side would then evict everybody.
- **A surplus copy** (review; no test of the race itself) could be collected just as a repair made its
  node a holder. Its age is now read again under the store's lock, and a repair carries its caretaker's fence.

## A member of the ledger with a history of its own

The check saw a rotting etcd member serve damaged values, and sealing each value (below) ended that. The
next question was whether a key could go *missing*. Not directly: etcd's index is in memory. But a member
that judges a condition on a damaged record takes the other branch, alone. The test flips one bit, writes
a job's key under a condition, and that member then says that the key is absent, with every checksum
in order. Nearly all nodes ask the leader, so a rotting leader could give a false 404, acknowledge a job
that the others rejected, or have all three holders collect a live job's blobs. This was found by review
and shown on real members; the check never hit it.

| option | verdict |
|---|---|
| Audit more often | Narrows the 30 s, and closes nothing. Reasoned. |
| Confirm only collection and 404 | Leaves a false acceptance, and a status that goes back. Reasoned. |
| Ask a second member about the first one's revision | The damaged member counts one revision behind, so the others' past agrees with it. Reasoned. |
| **Ask a second member about the present; confirm each write at its revision** | Kept: `WitnessedLedger`. |

It doubles the ledger's reads. Medians of 400 alternating calls on three members: a read went from 1.7 to
3.4 ms, a write from 2.2 to 3.9 ms. Renewals and watches, which are all that an idle node does, are not
doubled. Its effect on a whole night was not measured.

A node that has had a doubtful answer now asks for an audit: a damaged leader was found out after 2.3 to
2.4 s in four runs by hand, not at the next 30 s mark. An audit also follows each promotion, since a new member may
have copied the leader's damage. Test: `WitnessTest`, which first shows that one member's word is wrong.

## Gangs that broke for no good reason

**Three kills, 9 to 13 recoveries.** The baseline's nights left no logs, so its `night --small` was run
again on 256 nodes, at a load of up to 300. It counted 12 recoveries, and 22 gangs broke:

| gangs | why |
|---|---|
| 3 | The kills. |
| 1 | A killed node still had its lease, and was lent to another job. `3dfd1aa` has since ended that. |
| 18 | The ledger answered too slowly for about 15 s, and members gave up on it as they started. All were at step 0, so no work was lost. |

*Wrong guess:* the limits on silence and stalls. Neither broke a healthy gang. A run of the present code, on
another seed and at a load of 200, had 3 kills and 3 recoveries. Which cause dominated the baseline's quiet
nights is not known.

**A woken leader revokes every lease** (check). Its log confirms etcd's issue 15247: leases run out during
the pause, and it proposes their end just as it steps down. It is a race. Pausing the leader for 9.8 to
12 s showed it in none of 16 runs, and in 1 of 12 with the whole cluster on one core. A removed member is not
heard, so a deposed leader that is silent is now removed at once: 5.8 to 7.7 s into the pause in 12 runs,
where none had been by 12 s, and before the first lease can run out at 8 s. No lease was lost in those, which
at that rate proves little; the time of removal is the evidence. *Rejected, by reasoning:* a node killing its own member
on waking, which may cost the quorum. With only four voters nobody is removed, and the race remains.

**Regrouping onto an old checkpoint** (check). A checkpoint was held up for 6 s, and when it counted, a gang
that was due to retire threw away the 2,000 steps since. Such a gang now waits for the next checkpoint.

**An allocator with a bad link** (check). With a tenth of its packets damaged it kept its lease but
lost most of its writes, and a job stood still for 58 s. *Wrong guess:* the job's coordinator, which was on
the same node. The allocator now steps aside at its first failure, as the caretaker does.

**A rotted etcd that hangs blocked every join** (check; 4bdef0a, seed 9407, and 2 of 16 more *rot_two_ledgers*).
One rotted member crashed and was removed. The other timed out in every audit, but answered probes, and so was never
judged lost. Three nodes took turns as learner for over two minutes, and each etcd ended with "discovery failed": it had
been given a list that still had the removed member, probably by the one that hung. Since 4d863a7 a member that is behind
and applies nothing for 8 s is lost, and is bypassed during joins (`src/ledger/voters/checkup.cc`). Test:
`TheStewardReplacesMembersThatAnswerButApplyNothing…`. The episode was run 34 times on the fix, and in four a member's audit timed out:

| seed | what the logs show |
|---|---|
| 9704 | The very fault: two learners died with "discovery failed". The hung voter was bypassed after 14 s, and replaced; five sound voters after 19 s. |
| 9703, 9504 | No learner died. Both rotted members were replaced, within 9 and 17 s of the first timeout. |
| 9702 | The leader hung, and the cluster never recovered: see below. |

So one episode shows the bypass working, and the 30 without a timeout show nothing about it.
The full soak on the fix (seeds 9600 to 9607, 507 faults) drew that episode once, and always repaired itself.

**A rotted etcd that hung while it led stopped the cluster** (check; 4d863a7, seed 9702, *rot_two_ledgers*; 1 of 34
such episodes). The leader timed out in its own node's audit, and the other rotted member crashed. Nobody else became
steward, and all seven nodes answered 503 for 450 s, until the run ended, with nine violations. The rule of 4d863a7 is the
steward's, and the steward acts through its own member. Since f83e33b and 5177374 [a node kills its own
member](../decisions/ledger-and-voters.md#a-member-that-is-alive-but-useless) when that hangs or crawls and the others do not. A seed does
not repeat a hang, so the tests, in `src/ledger/voters/watchdog.test.cc`, make one by holding up etcd's syncs.

## A wide job starved, and full disks

A job that needs all seven nodes stayed "waiting for its turn" for 67 s while every store was full (check; 4d863a7,
seed 9607). On separate machines another waited 83 s. They looked like one fault, and the histories show two.

- **A paused job kept one node.** In 9607 an older job had no room for its result, and paused. It asked for no nodes, but a
  demand was clamped to at least one, so it counted as running and about to end. The wide job waited for that node, and a
  one-node job waited behind the wide one for 56 s, with six nodes idle. A demand now says that its job is *resting*, and
  such a job holds nothing. The simulator showed the same words before the fix.
- **Least work first, for two minutes.** On separate machines the job had 0.9 s of predicted run, and a stream of smaller ones
  went before it. A job now goes first after ten times its run, within 10 s and two minutes. Those that are due go in the
  order in which they became so, which keeps least work first among jobs that came together.
- **And after that, for ever.** The test for the last point found a third fault, seen in no soak. A job could pass the waiting
  one if it would end *no later* than those running, so each of a stream of like jobs let in the next: the wide job had not
  started after 600 s. It must now end sooner.

Nodes with full disks were lent again and again, since each job had to find out for itself: 93 gangs broke in 70 s. A node
now marks itself in the ledger. In the simulator, 20 jobs on nine nodes with two full disks had 40 recoveries, and now have
none. These other ways were only reasoned about:

| way | why not |
|---|---|
| Free bytes in every node's record | 1,000 idle nodes would keep writing, and that record's revision is the incarnation. |
| Never lend a full node | In 9607 several jobs ran to their end on full stores, and an end is what makes room. |
| Recall a full node from its gang | It leaves at a checkpoint, which is what its gang cannot take. |

So the coordinator drops a member whose disk would not take its capture, at the first such checkpoint. It asks for a spare if it
needs one, and drops at most two between saves, or a job whose checkpoints fit no disk would never advance. In the simulator
the work at risk 400 s after a disk filled went from 16,030 steps to under 200. One mistake on the way: looking at the disk
renewed the measurement that writers trust for 10 s, and a test of a full budget caught it.

A stall of the ledger for 15 s, under overload, broke 18 gangs that were starting, since a member gave up after one read of 5 s.
It now tries for 20 s, also when it has a finished sum to store. The price is that a starting member that alone is cut from the
ledger is noticed when its lease ends, after 10 s instead of 5. This has a unit test; the overload was not repeated.

Six short soaks on these fixes, aimed at full disks and cuts from the ledger, had 48 faults, 285 jobs and no violation, at a
load of about 300. One replayed the first 15 episodes of seed 9607. Two struck gangs were cut from the ledger, and resumed within 22 s.

## Others

- **Two gangs showed the same range** (check, seed 9903), one in each run of a job that runs twice, so that one looked like a
  successor that had ignored a checkpoint. No work was redone. The status now numbers the second run's ranges after the first's.
- **A rotting etcd member** (check) served damaged values for up to 30 s, which clients saw as 422.
  Each value is now sealed with its key, and a bad seal counts as that member's failure.
- **A result that rotted between its check and its sending** (check) went out with status 200. The server
  now hashes the bytes that it sends, and withholds the last one unless they match.
- **Stalled calls between nodes** (review) could take all of a server's 4 MiB, and users got 503. Calls
  now get at most 3 MiB.
- **The client** (review) counted its patience from the start of a submission, so if planning had outlasted
  it, one failure ended the submission. And a deletion whose answer was lost raised `NotFound`.
- **One small or shrunken disk refused a valid job for good** (independent check, seed 9101). The node
  compared the network with its own disk and answered 400, which a client does not retry. Nodes now
  publish their disks' sizes, and only a network that exceeds the largest is refused; otherwise the answer
  is 503. The regression test then showed the same mistake in the limit on an upload's length.
- **A node blamed the client for its own disk** (independent check, seed 9201, twice in 500 faults). Damage to
  the plan or the leaves was caught, but answered with 422, which says that the upload was bad. The API now
  turns all damage that a node finds in its own data into 503. Uploads are checksummed as they arrive, so
  that one which rots afterwards can be told from one that came damaged.
- An upload that rots on the node's disk is no longer refused as malformed, and `resumed_at` follows a gang
  to its next range. Neither has a test of its own.

## Two cut-off nodes handed a coordinator back and forth

Soak seed 10304, at 5cade80: two nodes were cut from the others but kept their leases, and a new job stood still for
62 s. Each took 21 s to find that it could not coordinate, 17 of them waiting for the job's input. It then asked for
a successor, and only the *last* such node was avoided, so the office went from the first to the second and back.

The job's demand now remembers the last two, and the office goes to neither, even if that means a node outside the
job's loan. Two such nodes could thus still cost about 42 s. Asking the next holder sooner would not have helped: all three
were asked within 2 s, and all were out of reach. So after 5 s of silence a fetch now calls their roll, and gives up if none
answers. It takes 8.1 s instead of 17. Holders that answer, and whose disks are only busy, still get the whole wait.

## A struck job waited for the end of those that took its nodes

`test_every_promise_is_kept[bad_links]`, at 758ce42 and a load of 400: a job that needs all seven nodes lost one, paused
and lent the rest. A three-node job got them and ran for two minutes, and the struck job stood still for 124 s.
Jobs yielded to short jobs and poorer owners, but not to one that a failure had stopped.

Now those that began after it stopped do, at a checkpoint, once they have had their least stint, and however soon they
are predicted to end. A simulator test failed before the change. Our first version let any job yield, and so only passed
the wait on to a bystander; an existing test caught that.

In the same run `test_a_member_whose_disk_crawls_is_left_out` got its right answer in time, but no coordinator had
logged dropping the slow member. Its logs were not kept. We later found [two ways to that](../decisions/hangs.md#left-out-for-another-reason).

## A status showed a gang that had ended

Soak seed 10402, at 758ce42: a job's coordinator lost its lease while too few nodes were alive for the job, so it got no successor.
Only a coordinator writes the list of gangs, and the status went on naming a drained node that was by then called safe to stop.

Having the allocator delete the list would be simplest, but a successor counts its recoveries from it, and holders keep
a checkpoint while its gang is listed. So the list stays, and a status, which reads the loan at the same revision,
leaves out any gang with a member that the job no longer has. That is the very test that a drain applies.

## A rotten disk was repaired at the pace of the scrub

Soak seed 20005, at a load of 240 or more: every file in one running node's store was damaged. The first bad copy was found within 2 s, but
that told the repairer nothing about the others. The scrub met them in the order of their jobs, a second's worth every 12 s, and once met none for 96 s.
It came back to the oldest results 198 s after the damage, so 17 of them were still on two copies when the 120 s allowed from the episode's end ran out.

Now a holder that has lost one copy has all its blobs checked without rest. Treating it as restarted would have been less code, but that check
runs to its end, and one flipped bit among terabytes would then hold up the repair of a dead node. This one gives way every 10 s.
Two more ways to the same delay were found by reading. A node that holds only recent results was met only at the end of a round, so the scrub now also samples
the holders in turn. And the scrub rested nine times as long as it had waited for a silent holder; now it counts only the time that reading could have taken.

Damage to a single file still waits for the round, which grows with the store. Nodes that scrub their own disks would shorten it, but need a way to report.

## Looked for, and not found

By reading only: a missing sync of a file or folder in the store; collection racing with acceptance or
with a job's end; a late transaction of unknown outcome; any use of the wall clock that bears on safety.

## Left as it is

- After a general power loss, a job whose checkpoint has more than two holders still down goes back to the
  leaves rather than wait for them, even if they return seconds later. We never wait for data that can be recomputed. Starting again
  *and* keeping the checkpoint would need a second manifest for the slot, and a coordinator that follows the holders.
- A gang that cannot do without a member whose disk is full takes no checkpoints, and goes on computing.
- A holder that is cut from the other nodes but keeps its lease is replaced only as the scrub meets its blobs.
