# The ledger and its voters

The protocol and the argument for its safety are in [docs/ledger.md](../../docs/ledger.md). This is how we
came to it. All figures are from one 32-core host that was busy with other work (load 35 to 150), so
times are pessimistic.

## The problem

etcd believes its disk. `etcd/plain_etcd.test.cc` shows what follows: a write is acknowledged by three of
five members, one of them comes back on an old or an empty disk and votes with the two that never saw the
write, and a linearizable read no longer finds it. `voters/voter.test.cc` does the same to our voters,
with one disk old *and* one empty. They wait, name the voter that is missing, and lose nothing. With the
rule "hear every voter" taken out, that test fails.

## Restarting after a power loss: how to let only the newest log win

Only the last option was built; the others were reasoned about.

| option | why not |
|---|---|
| Start the newest with `--force-new-cluster` | It drops entries beyond its commit mark, and that mark is not synced, so they can be acknowledged writes. The ledger also passes through a single copy. |
| Start all five, four of them with a very long election timeout | Safety would rest on a clock. The timeout also sets the shortest lease, so all four need a second restart. |
| Copy the newest log over the other four | Sound, but we would be writing etcd's log and database ourselves, on the path that runs unattended. |
| **Start only a quorum that includes the newest** | Chosen. Each election needs the newest's vote, and Raft does the rest. |

Empty disks, forgotten votes and damaged databases need no cases of their own: such members are not
started, and join later as learners. The price is a few seconds with no failure to spare.

The argument needs the quorum to be three under *any* membership that a stale disk believes in. That is
why the steward never goes below four voters, and why it does not promote a successor before removing a
voter: six would make the quorum four.

Three holes were found on paper, before they could bite:

- An order to start from an abandoned attempt may arrive late, and make a fourth member run. Three of four
  can elect without the newest. Hence the ballots, and the second round that checks them.
- A joining etcd learns its id by looking up its own URL at any peer. A stale peer would give it the id of
  its predecessor on that node, vote included. So every member's URL has a random tag as its user name.
- etcd does not check whom a Raft message is for. Two members at one address, one dead and one new, would
  get each other's, so a node's old member is removed before its new one is added.

Comparing logs without starting etcd means reading its files. That takes about 300 lines, and ties us to the
3.4 format; the tests would show a change.

## What running it taught us

`ledger_soak_perf SEED ROUNDS` kills, pauses and restarts voters under a load of writes, with disks wiped or
rolled back across several memberships, and checks every write's verdict at the end.

Seeds 1 to 4, 80 rounds, with no write breaking its verdict. Seconds from the fault, or from the restart,
as median / worst:

| fault | rounds | until writes go on | until five vote |
|---|---|---|---|
| two killed | 16 | 1.3 / 2.6 | 7.3 / 17.4 |
| two restarted | 8 | 0.1 / 2.3 | 7.7 / 15.4 |
| two paused | 14 | 1.8 / 2.6 | 40.1 / 48.8 |
| three restarted | 13 | 4.3 / 7.0 | 9.2 / 17.5 |
| power lost | 11 | 1.2 / 3.6 | 6.2 / 12.2 |
| power lost while replacing | 11 | 1.4 / 3.2 | 9.7 / 23.4 |
| power lost twice | 7 | 1.2 / 1.7 | 10.1 / 20.5 |

"Power lost" here is SIGKILL on every node, so unsynced writes survive it.

- **A paused peer stalls a join.** We first added the successor and removed the lost voter afterwards. With two
  voters paused, five were never restored: a new etcd asks every member for its version, waits about 10 s
  each time for one that accepts connections and says nothing, and ran past our 30 s allowance. Now the lost
  voter goes first and the allowance is 60 s. Cut-off voters cost less: two were replaced in 23.5 s, and one
  in 13 to 14 s.
- **The longer allowance only outlasted the stall.** With two paused, the first join still waited for the second,
  and meanwhile the ledger had no failure to spare. Removing both first would make the quorum two. So the
  steward now *bypasses* a silent voter for the length of a join: its URL becomes `unixs://`, which fails at once
  and still names the node. After that change, seed 1 had five voters back in 18.2 and 18.2 s, and in 31.2, 33.4
  and 36.5 s when the leader was one of the two; the table is from before it, under a different load. The test of
  two paused voters took 30.7 s without (one run) and 24.1 and 24.4 s with. The price, reasoned about only: if a
  third voter is lost for good during that join, and the bypassed one wakes so far behind that it needs a snapshot,
  the ledger has no quorum until an operator recovers it.
- **Some joins take 7 s longer**, because etcd loses the new member's first proposal and retries after 7 s. We
  could promote earlier, when etcd deems a learner 90% caught up, but prefer to wait until it serves. Of 15 later
  rounds that killed or restarted two, seven had five voters after 1.3 to 3.7 s, four after 8 to 10 s and four after 15 to
  16 s, which fits that loss happening never, once or twice.
- **The audit did nothing at first.** We had guessed the path of etcd's hash call wrongly, and logged the failure
  too quietly. The test that changes a byte in a member's database found it.
- **And it was blind on an idle ledger.** The log of a resting cluster showed all five members left out of each audit:
  compaction had reached the present revision, which etcd will not hash. Nobody was condemned wrongly, and reads were
  still witnessed, but a damaged member stayed until the next write. When no member gives a hash, the steward now rewrites the
  roster and tries once more. `Steward.FindsOutADamagedMemberOfAnIdleLedger` failed after 60 s before, and takes 3.5 s now.
  Writing at every audit would be simpler, but would also change a busy ledger's timing under faults (reasoned).
- **Founding took 4.3 to 4.7 s**, since five new members each wait a second for each other. Starting one of them
  0.2 s early made it 0.5 to 1.1 s (five alternating runs).
- **One run of seed 3 stopped**, and is not in the table: an unrelated package script killed every etcd on the
  host while a voter was paused, and the ledger then waited for that voter, as designed. Nodes now log how
  their etcd ended.

## A member that is alive but useless

A soak left a cluster [without a ledger for good](../bugs/faults-found.md): the leader's rotted database hung it, while its
heartbeats went on. Only the last option was built; the others were reasoned about.

| option | why not |
|---|---|
| Another node asks the leader to hand over | It destroys nothing, but needs the hung process to serve a call. Killing would still be needed behind it. |
| A follower's node removes the leader | A second steward, and with four voters nobody may be removed. |
| Stop a member that applies nothing for some seconds | An overloaded host would stop all five. |
| Mark its disk as damaged, too | A restart ignores a damaged log, so a timeout could lose an acknowledged write. |
| **Its own node kills it when it lags behind a quorum** | Chosen. A crash is a fault that we already survive. |

`voters/watchdog.test.cc` traces real members and holds up their syncs: of the database, which stops applying but not
Raft, or of the log, which does the reverse. All five tests ran into their 60 s limit before the change. With it they take
17 to 22 s each, from founding to five sound voters, at a load of 100 to 200.

- **Lag alone missed a slow disk.** We expected a leader whose every sync takes 0.9 s to fall behind. It does in some
  runs, but in one of two it held the followers back with it, and clients timed out for a minute with nobody late. So
  the leader's node also reads etcd's own timing of its syncs. With that, ten of ten runs at 0.45 to 1.1 s a sync
  passed in 14 to 18 s. Nodes logged no failed call at 0.3 and 0.5 s, and eight at 0.7 s; hence the limit of 0.4 s.
- **A deposed leader whose log hangs says for good that it leads**, and the steward never removed a member that said so.
  It now disbelieves one that is lost.
- **Overload blames nobody.** With 1,000 nodes, four writers and 400 spinning threads on eight cores for 40 s, no member was
  late in a single round, and no lease was lost. With 200 nodes, 400 spinning threads on four cores, a busy disk and no
  priority for etcd, all five were late and 33 leases ended, but no round blamed anyone, and no member was removed.
- **The five tests at once, on two cores of a host at load 480, had three failures** in the first of three runs, and none
  as the load fell to about 220. Two were before any fault: the founders never all answered within a second. In the third the
  watchdog did its part, but the steward then removed a new voter that was only starved, and kept the dead one. It now removes
  a member that has ended before one that is silent. Its 8 s rule can still replace a starved follower, one at a time.
- **Real rot.** In 24 *rot_two_ledgers* (5177374, seeds 9700 to 9703, 636 jobs) the watchdog stopped three members, each 13 to
  16 s after it had been rotted, and no other. There was no violation.
- **A hung leader can still cost the leases.** With it and a follower hung, the ledger answered again after 20 s, and every node
  had to register anew. A shorter allowance might save them, at the price of less slack under load; we did not try.

## Five voters shown, and four there

A soak lost its ledger for good. A voter had been cut off for 7.4 s. Half a second after its links were restored, the manager removed it, on the strength of a probe that had begun before.
Its node had not noticed yet, so the list of nodes went on showing five voters. By the failure model the cluster was then repaired, and the test wiped two more. That left two disks of four.

| option | |
|---|---|
| The manager deletes the node's mark before the removal. | One could still see five voters after the fault had ended, and just before the removal. |
| Probe again just before the removal. | That only shortens the same gap. |
| Keep the lost member until its successor has caught up. | Four voters would last only milliseconds. But a silent member holds up every join, and a deposed leader must go at once. |
| **List it as lost, and remove it only if a later probe fails too.** | Whoever saw five voters saw them before that probe began, and so before the fault had ended. |

It costs one write and one more round: 0.1 s for a member whose port refuses, and 1.1 s for a silent one.

## The client

We speak to etcd's JSON gateway through libcurl; gRPC was ruled out beforehand, for its threads and memory.
Watches work through the gateway, as one line of JSON per batch, so nothing polls.

libcurl sends a request again, silently, when a reused connection dies, and then reports only the second
failure. A write that may have committed would look as if it had never been sent. We count the sends and forbid
the second; the test fails if libcurl's last error is believed. This, the client certificate and streamed
replies are why the ledger does not use `wire/http_client.h`.

**Keeping strangers out.** We could have put etcd on a Unix socket behind its node, but then a voter with a cap
of 64 MiB carries a thousand nodes' connections, and the peer port stays open. Passwords do not cover the peer
port either. Mutual TLS covers both, and with an Ed25519 authority derived from the cluster secret it needs no
setting up. It is always on. We did not measure without it, since the total is within the target.

## The cost of membership

`ledger_membership_perf 1000`, two runs: 1,000 nodes that run only their ledger register in 6.5 and 7.2 s. At rest
they take 0.17 cores in all and 6 MiB each, and etcd takes 0.43 to 0.44 cores and at most 139 MiB a member. No lease
was lost. Under whole nodes, measured separately, the figures were 0.7 to 0.9 and 0.8 to 1.0 cores: close to the target of
two, and we have not found why etcd's share doubles. Only the steward and the scheduler watch the list of nodes; the others renew and nothing more.

**Niceness was not enough.** We ran etcd at -10 and computing at +10, and expected that to settle it. But Linux
shares processors between *sessions* first, and each node had its own. With 512 nodes and 16 spinning processes a
core, on four cores, for 40 s:

| | median write | worst write | leases lost |
|---|---|---|---|
| a session for each node and spinner | 470 ms | over 10 s | 0 |
| one session | 20 ms | 0.3 s | 0 |

So `harrow up` puts all its nodes in one session.

A node that can send but not receive kept its lease for 29 s, not 10, presumably because renewals still
arrived over connections that it had open. Whoever needs such a node has to notice its silence for themselves.
We could not repeat this with whole nodes in network namespaces: 9.0 and 8.9 s for a voter, 10.5 s for another
node. Making a node read before it repeats a failed renewal gave 9.2 to 11.3 s, so that was not kept.

## Night after night

etcd compacts its history every minute. Under about 40 writes of 15 kB a second to 50 keys, the database grew
for three minutes and then stayed at 71 MiB to the end of the run, a minute later. [A longer run](control-at-scale.md#night-after-night) came later.

## The rules in detail

| | |
|---|---|
| Calls | Nodes speak gRPC to etcd (`etcd/rpc.h`). Only rare orders go through its JSON gateway. |
| Leases | A node's lease lasts 10 s and is renewed every 2 s, on a stream that stays open. An election starts all leases afresh. etcd and the renewing thread have the highest CPU priorities, so a busy host causes no false failures. |
| Roles | A role, such as the allocator's, is held under a lease. The revision at which it was taken is its *epoch*, the fencing token. |
| Finding the voters | Each node stores the *roster*: the members, up to 16 other nodes, and a committed log position. A returning node finds the ledger if it has its old address, or if any node in its roster or configuration is still in the cluster. |
| Failover | A node speaks to etcd's leader, or from 400 nodes on to a follower. It leaves a silent member after 1.2 s on a read or 2.5 s on a write, and later under load. A write is never sent twice. |
| Ports | A member listens 1000 (clients) and 2000 (peers) above its node's port, with mutual TLS derived from [the cluster's secret](../../docs/security.md#setting-up). A voter's address must not change. |

### Founding

The *founders* are the five nodes that `--voters` names. The one with the lowest address founds the ledger when all five answer, and none has a roster, a damaged disk or a log that ever had a leader.
So one empty disk cannot start a second ledger. Five would, unless their nodes have `--rejoin`. With fewer founders, the ledger grows to five voters as nodes join.

### Joining, while there is a quorum

The node of etcd's leader is the *membership manager* (`voters/membership_rules.h`). It replaces a voter when:

- its member's port refuses connections, or the member has been silent or has applied nothing for 8 s (a silent former leader goes at once, since on waking it might revoke every lease);
- its node is being drained, has failed, or for 60 s could not call or be called;
- its rack or host has too many voters; or
- its data is [corrupt](../../docs/ledger.md#silent-corruption).

A voter that seems lost is first taken off the list that clients see, and probed once more. If it answers, it stays. So if five voters are listed after a fault has ended, that fault will not cost one.

To replace a voter, the manager adds a live node as a non-voting *learner*, with a new id and an empty log, preferring the racks and then the hosts with the fewest voters. Nodes that have failed to join come last.
It promotes the learner when that has caught up, and **only then removes the predecessor**. Before it removes a drained voter, it tells all live nodes the roster.

Six voters survive as many failures as five, so a replacement costs nothing, even if the manager is wrong about who has failed.
A node that succeeds its own member must have that removed first, but only once it has ended. So there are always four, five or six voters.

A deposed manager's order may land late, and etcd cannot make a removal conditional. So each removal is first recorded in the ledger, and no other begins until that member has gone.
Ids are never reused, so a late order finds nothing to remove.

### A member that is alive but useless

Raft replaces a leader only if its heartbeats stop, and a hung disk or a bad link can leave those running. So every voter has a *watchdog* (`voters/watchdog_rules.h`).
It judges a member against the others, so an overloaded host gets nobody blamed. It discards no data, so safety does not depend on its clock.

| fault | response |
|---|---|
| Its own member does not answer, lags, or leads with a slow disk, for 10 s. | It kills the member, which is replaced as after a crash. If fewer than three others run, it first waits until every voter's node answers, since the ledger will have to restart. |
| Three followers have missed the manager for 8 s. | The leader is asked to hand over. If it does not, the most advanced of the three stands for election. |
| The leader's links keep delaying reads. | The same, after 15 to 25 s. Each move that does not help doubles that time. |

A manager that has failed at a repair for 30 s hands over by itself, or after 90 s while a learner is joining.
Recovery takes 10 to 20 s. Leases may end in that time, and running jobs then go back to their checkpoints. Three members that hang at once [need the operator](../../docs/failure-model.md#what-needs-the-operator).

### Silent corruption

etcd's database has no checksums, and etcd reads its log only when it starts. Four measures find the damage:

| measure | what it does |
|---|---|
| Checksums | Each entry carries one. A node that reads a bad entry asks another member. |
| Witnesses (`etcd/witnessed_ledger.h`) | **No read, and no transaction's outcome, counts until three members have given it.** One of any three is sound. From 600 nodes on, a read asks them at once. A node that reaches fewer counts as cut off, and lets its lease end. |
| Scrub (`voters/folder_scrub.h`) | Every 30 s each voter reads its files from the disk. One that finds the same fault twice is replaced. |
| Audit (`voters/audit_rules.h`) | The manager compares the members' hashes every 30 s, after a change of leader or a doubtful answer, and before each change of voters. A content that three share is right. A member that differs, skips writes or has a bad entry is replaced. |

A new member is a copy of the leader. So **no voter is added, promoted or relieved of its disk unless an audit has just shown the leader right**, and a learner is audited before it votes.
If no three agree for 8 s and a member is stopped, the ledger is restarted so that its disk is heard too. Failing that, the audit takes the content of the most undamaged voters, or changes nothing and logs why.
While more than two voters are down or damaged, reads that the damage touches wait for the manager's repair.

Watches, leases, registrations and *glances*, which are cheap looks at one member's own copy, have no witnesses, since an error there costs only time. Each node checks its registration, and its view of the live nodes, every 30 s.

### Restarting, when there is no quorum

After a general power loss, the ledger must start from a log that has every acknowledged write, though two disks may have lost some. `voters/restart_rules.h` has an example.
Only a linearizable read proves that there is a quorum, and each voter tries one twice a second. Without one:

1. **Hear every voter.** Each node reads its log without starting etcd. The newest log names the voters, and both sets if a change of members may not have committed. All must answer.
   If a quorum is still running, it first has 30 s to elect a leader.
2. **Ask the roster's other nodes.** If one has a roster later than the newest log, that log is never started. Three silent nodes could be all that know of later voters,
   so the restart waits while five are silent, or while three are and a disk has plainly lost something. Otherwise it gives three or four silent nodes 20 s. Nodes that had failed or were drained are not in the roster.
3. **Stop every member.** One voter has all adopt one new ballot, and asks again. If all still hold it, there was a moment when no member ran and every earlier command was void.
4. **Copy the newest log's last entries** to other logs, until at most two are behind.
5. **Start the voters that have their own logs,** with at most two that are behind. The manager then replaces the rest.

Four voters with two bad disks have no quorum, though the other two hold every write. One of the bad disks is then set aside, and its voter begins an empty log under its old id, so the voters never become fewer.
A log that cannot be read counts as bad only after 10 s of failed reads, and is never deleted.

#### Why this is safe

- *The newest log has every acknowledged write.* Each was on three disks, one of which is still good and has been heard. By Raft's comparison of logs, any log that is at least
  as new has it too. Copying removes no entry that the newest has, so it can be interrupted.
- *Only such a log can win.* At most two members that are behind run, and a quorum is three or more, under any membership that a stale disk may believe in. So every election
  needs the vote of a member with the whole log, which Raft denies to a log behind its own. Where a member may see fewer than four voters, correspondingly fewer may be behind.
- *Forgotten votes and acknowledgements do no harm.* Whoever counted on them was stopped in step 3. Every member starts as a follower, in the latest term that any disk knows,
  so no term gets a second leader.
- *A stale disk does not revive an old membership.* The change that ended it was on three of its disks. While one of them is good, it has a later log or a later
  roster, since a node deletes its log only after it has stored one. But retired voters' disks are never repaired, so in time all three may go bad. That is what step 2 is for.
- *A ledger of one or two voters may restart from bad disks, but it has confirmed no write.* So a roster of four voters *supersedes* every roster of fewer, and members of a superseded ledger are stopped.
  A node that starts with a roster of under four tells clients nothing of jobs or users until that ledger has grown or is recovered again.

The restart also ends: every quorum includes a member with the whole log, so no single member's failure stops the election.
`voters/search.test.cc` runs these rules and the manager's in a model of Raft, with faults between any two steps.

Two [known issues](../../docs/known-issues.md#after-an-operators-mistake) remain, both while the nodes that know better are off. Retired voters with three bad disks can restart if step 2 has no reason to wait.
And a ledger's only voter, restored from a backup, can grow anew on empty nodes.

### Giving up a log

Every member has a key in the ledger for good, written before it first starts. A node deletes its log only when a quorum confirms that its member has that key and is a member no longer.
A ledger that lacks the key is another history: the node keeps its log, results and checkpoints, and says so (`lineage.h`).

Logs from before a recovery are never deleted, but go to `ledger/member/set-aside/`. So does a log that turns up at another address, as when two nodes swap disks.

### A recovery

`harrow recover` is the way out. It shows what each voter holds and what is at risk. With the operator's consent it then:

1. Tries etcd on a private copy of the newest log, and checks its records for up to 20 s. If that fails, the disk is left as it was, and the next is tried.
   A disk that has failed is the last choice of a later `recover`, and is then used unchecked. If no log is left, it begins an empty one.
2. Starts that log alone, at whatever address its disk now has, in a new *era*. An era is later than all before it, and no less than the time on the operator's machine, since two recoveries may have no node in common.
3. Has the nodes put back what the log lacks from [the archive](../../docs/archive.md).

The command succeeds only once the ledger has taken a write and confirmed a read. Clients can then read, and their changes wait for four voters.
