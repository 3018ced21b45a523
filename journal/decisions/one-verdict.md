# One verdict on each node's health

## The problem

A lease proves only that small packets pass. Jobs shared their suspects, each preempted job kept a copy of those, the allocator remembered others, and the repairer had a list of its own.
None knew of the rest, placement knew of none, a new allocator forgot them, and no operator could see them.

## What was built

`allocator/health.h` hears the jobs' accusations, its own deposing of coordinators, and the repairer's echo test. Its verdict is a field of the node's record.
Repair already follows those records, placement already samples them, and `harrow nodes` lists them, so no reader pays a request for it, and a healthy cluster writes nothing. It ends with the node's incarnation.

| option | why not |
|---|---|
| A key of its own for the verdicts | Each placement would read one more key. |
| One level | One job's word is often a passing fault or the other end of a link. Copying all of a node's files on that would move terabytes for nothing. |
| Repair sends nothing to a quarantined node | Two wrong accusations would stop all repair in a cluster of five. |

## What failed

- **Clearing all verdicts when too many nodes were accused.** Coordinators that resign accuse themselves, so innocents piled up until the faulty node was let out with them (full clusters, seed 210). Now those that jobs have excluded for longest stay. Only the nodes of an overloaded host are all let off.
- **Forgetting after five minutes while jobs wait.** One then preempted others to run on the bad node (seed 620). A waiting job tries it anyway, at no cost to others.
- **Lending a job its own suspects as spares.** It forgot its suspicion, grew onto the node, and so seemed to acquit it (seeds 414 and 852). But lending none left a job on a trickling link beside sound suspects (bad links, seeds 1381 and 1868). Now only a job that already runs on one gets others.

## What stays apart

A coordinator still finds which member has broken its gang, and a transfer still hedges a lagging peer: they must act within seconds, and the first is where the reports come from. The voters' watchdog works without a ledger.
Repair now needs the allocator to act on missed echoes, and copies the files of at most a twentieth of the nodes on that ground.
So `Care.CopiesOnANodeThatPassesOnlySmallMessagesAreMadeAnew` now runs an allocator too, with the same fault and assertions.

## Two limits

At most a twentieth of the nodes are quarantined, or two. If more are accused, or more than two but not all of one host's, the cause is taken to be the network or an overloaded host, and they are not.
If a suspect fails a preempted job too, that job goes back to waiting.
