# Fewer rules in the scheduler

## The problem

The scheduler had grown a rule for each symptom. [One verdict](one-verdict.md) and [one priority](one-priority.md) were meant to leave it with fewer lines than at e27441a8, and far fewer tunables. **That was missed.**

| `src/schedule`, without `*.test.cc` | lines | tunables |
|---|---|---|
| e27441a8 | 12,931 | 132 |
| 72d77a55 | 13,590 | 138 |
| with the verdict and the priority | 14,473 | 128 |
| after this change, and 50 lines for wide gangs | 14,388 | 117 |

Much of the growth is features: the queue of submissions (400 lines), the verdict (190), turns at a disk and shards by rack (170), leaves fetched in parts (140), and relays (110). The simulator is 2,300 of each count.

## What was deleted

| rule | what serves instead |
|---|---|
| The coordinator tested its own links after every broken gang, on a thread of its own. | It resigns if its node fails a gang's test, or if it keeps losing members. The old test also called a sound coordinator badly linked when three of its witnesses were in a lost rack. |
| Such a test could clear a coordinator that had lost one member twice. | A job now preempts another before it tries a suspect again. |
| A list of the nodes that might be cut off, for placing coordinators | The job's suspects |
| Three records of the nodes that were left for their links, one of them in the ledger | One count, with a doubling wait |
| The loan said whether the job could do without its suspects. | A job is lent a suspect only if it can get no other. |
| Two limits on a recall | One |
| A second list of the kinds of failure; a queue and a thread for chores | `Failure::Kind`; a `ThreadLane` |

Thirteen tunables went, mostly for another that said nearly the same. Together this removed about 400 lines and added 250, the cures of [N562](../bugs/N562-slow-member-of-a-large-gang.md), [N873](../bugs/N873-waits-for-disk.md) and [N962](../bugs/N962-a-dead-gang-stays-listed.md) included.
The simulator's seeds and limits are unchanged, and so are the seven scenes of `test_standstills.py`.

## What could not be

We had guessed that most special rules had become needless. So 26 were switched off, one at a time, against the scheduler's named scenarios. Nineteen were still needed, and one is deleted above.

| without | tests that fail |
|---|---|
| any test of links, which would save about 700 lines | 12 |
| resigning when no other node is heard | 4 |
| the race to resume; waiting for a replacement; trying suspects; remembering them while a job waits | 3 each |
| a preempted job's trial; leaving a holdout; leaving a full disk | 2 each |
| ten smaller rules | 1 each |

The other six broke no named scenario.

| rule | why it stays |
|---|---|
| A job stands first for 30 s after its resume. | Seed 160 of the full clusters fails without it. |
| The verdict prefers the nodes that were excluded longest; a job on a suspect is lent others. | The usual seeds pass without them. But each was added for one or two seeds in thousands, and any change reshuffles those. |
| A failure counts from when it began, and not from when it was found. | The promise does too. |
| A gang in which all wait is broken; a coordinator whose gangs never advance resigns. | They catch faults whatever the cause, and the simulator has only the causes that we know. |

So even a scheduler with no tests of links would have 13,700 lines. To get under 12,931, a promise or a feature must go.
