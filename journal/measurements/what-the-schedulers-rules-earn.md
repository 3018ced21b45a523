# What the scheduler's rules earn

`src/schedule` was to end with fewer lines and far fewer tunables than at `e27441a8`. That is missed.

| | `e27441a8` | now |
|---|---|---|
| source lines | 10,588 | 12,093 |
| the simulator's | 2,292 | 2,298 |
| tests' | 4,719 | 5,655 |
| constants in its `tunables.h` | 132 | 117 |

Two designs were built: the allocator with a case for each symptom, and [one priority](../decisions/one-priority.md). The folder has since also gained the queue of submissions, relayed reports, racks, notices of preemption, backups, turns at saving, and the fetching of samples.

## Each rule, turned off by itself

No function or constant of its headers is unused. So 24 rules that looked dispensable were turned off one at a time, against the quick tests of the allocator and the simulator. Five also ran in the forecast of the standard night on 32 cores, which takes 212.9 s with a median turnaround of 71 s.

Fifteen failed a test that shows their purpose, or another. Four of those were among the five:

| without | night, s | turnaround, s | |
|---|---|---|---|
| gang sizes that send less | 213.4 | 71 | Kept. The forecast of a production night shows no gain either, but [counted bytes](../decisions/cheaper-exchanges.md#gang-sizes) do. |
| narrow jobs on the critical path | 212.9 | 71 | Kept. It changes nothing in this night; its test has a case where a job would end alone. |
| a lone job's whole gang | 212.1 | 71 | Kept. It is for single jobs. |
| overdue jobs start beside busy processors | 213.3 | 83 | Kept. |

Nine failed none:

| without | |
|---|---|
| suspects ranked by how long jobs have excluded them | **Removed.** All the simulator's tests pass. |
| a job that overruns tenfold loses its rank | Kept. The night's turnaround rises to 79 s. |
| a preemptor forgets its own; a job that has begun preempts only near its end | Kept. [Seeds of the long trials](../decisions/one-priority.md#what-failed), which were not run here, called for both. |
| as few jobs as possible are preempted | Kept. It spares checkpoints. |
| a death during a trial; no regrouping while a node plans; an interval from recent breaks; rarer tests of links in overload | Kept. Only the quick tests were run, and those are too little evidence against rules for rare faults or overload. |

So the size lies in what the scheduler does. Removing all nine would save about 40 lines of the 1,500.
