# Independent tests of the speed work

Two tests of about 40 minutes read the changes from 80435a70 to a3c52958, and tried to break them on real clusters. **Neither saw a wrong answer, a crash or a node over its memory.** They found five regressions, each of which cost time.
The fixes have had no independent test.

| find | |
|---|---|
| [A chosen `gang_size` was lost](../bugs/10-G1-a-chosen-gang-size-was-lost.md) | fixed |
| [Blocks moved to and fro on slow links](../bugs/10-G2-blocks-moved-to-and-fro.md) | fixed |
| [Corners made a shrunken job begin again, and cost a tight cluster its mirror](../bugs/10-corners-needed-more-nodes.md) | reverted |
| [A proved norm waited for a rival plan](../bugs/10-a-proof-waited-for-its-rival.md) | fixed |

## What held

| test | result |
|---|---|
| Jobs of every kind on uneven hosts, under kills, SIGTERM and drains; over 90 gangs moved blocks | 88 answers right, 20 of them during a roll from 37f04efe |
| 48 bits in sectors and the mirror, against long doubles | 389 jobs within their estimates |
| Fermions, symmetries and physical states on eight hosts, with kills | 110 answers right |
| Clusters mixed with 37f04efe | 124 answers right |
| Norms that underflow, and a reading of the proof's new argument | 696 norms, 337 proved, none beyond its bound |
| Fractional powers of gates, against qiskit | 1,587, to 4e-15 |

## Leads

- Not tried: members of over 1 GiB under faults, a SIGTERM during a long move, moves on nearly full disks, copied folders, and a rival form whose rough order is far worse than its best.
- A drain with a save of 40 s took over 120 s, as it did before.
- `WaitingRoom.HoldsOnlySoManyRequestsForPlansOpen` accepts one request less than the cap, since one that is being queued counts twice for a moment. Its requests no longer race.
- Fractional powers of gates on 7 to 10 qubits take two to three times as long to compute as in 37f04efe.
- `result()` of an instant job that another handle has deleted now gives its value, where it raised `NotFound`.
- Drafts of the scheduler that sent more messages failed three seeds of the simulator: 209 and 113 of the full clusters, and 7 of `NewerJobsDoNotPassAPreemptedOneForAMinute`. They were not traced, and may be older bugs.
- At a load of ten times the cores, `test_a_committed_sum_that_loses_all_its_copies_is_computed_again` found no sum, and `test_large_and_small_nodes_hold_whole_what_no_even_gang_could_and_survive_a_loss` ran out of time. Both passed on a quieter machine.
- Linked by mold, also at 37f04efe, planning does not outgrow its memory where it does with the usual linker, so `test_planning_that_outgrows_its_estimate_is_refused_within_the_cap` fails. The cause is unknown.
