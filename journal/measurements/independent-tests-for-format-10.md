# Independent tests of format 9, and of its first fixes

Three independent tests went at `37f04efe` itself, and five at the fixes, each for 20 to 50 minutes on a few cores of a busy machine. None of them had written the code that it tried.

## At `37f04efe`

| part | what held | what it found |
|---|---|---|
| The core, with each node on a host of its own | 243 jobs of six users, through 142 changes of plan and 31 faults aimed at those. All 240 answers were right, and no count fell. | Growth threw saved work away, lost a proof, and took nodes that could not reach each other: [the decision](../decisions/keeping-saved-work.md), [Q2](../bugs/9-Q2-growth-stopped-another-job.md) and [Q3](../bugs/9-Q3-a-job-stayed-on-few-nodes.md). |
| The clients | About 8,000 cases against numpy, qiskit and symmray, or against a plain run. 329 calls through 42 kills. | [C1](../bugs/9-C1-moments-dropped-a-charge.md), a wrong answer; [C2](../bugs/9-C2-a-long-product-of-zeros-raised.md); [C3](../bugs/9-C3-samples-of-a-shallow-circuit.md). |
| The operator's tools | Eleven kinds of job through 11 allocations. 1,357 jobs through a backup. | A name that meant an older job ([K7](../bugs/9-K7-a-second-backup-changed-a-name.md)), a backup that kept void work ([M9](../bugs/9-M9-backups-of-a-job-with-another-plan.md)), and [four in the Slurm script](../bugs/9-S1-the-slurm-script-beside-failed-hosts.md). |

## At the fixes

Each of the first four found faults in the fixes, 24 in all, and over half of those were regressions. The worst would have broken every gang of two releases during an upgrade: a constant that looked like a tunable is part of a gang's protocol. No test in CI runs two releases side by side.

| part | found | now |
|---|---|---|
| Checkpoints, backups, folders and Slurm | 6 | Four are fixed. `rsync -rc` is still unnoticed, and some keys of format 9 are refused. |
| The engine's numbers | 6 | Three are fixed. quimb's own gates, checks that are planned during an upgrade, and the keys of circuits are left. |
| The client's values | 9 | Six are fixed, and three in part: a zero's error in a batch, a filtered spectrum, and the keys again. |
| Changes of plan | 3 | All are fixed. |
| The fixes of those 24 | 4 | A crash for qiskit's `PauliGate` is fixed. Fractional powers on five qubits, and two minor faults of format 9 in wide results, are left. |

That last test rolled eight hosts from `37f04efe` three times, under 28 kinds of job and 31 kills. None of 199 results was wrong, and no gang broke without a kill. It aimed no kill at a checkpoint of a sweep, or of a symmetric, sliced or wide job.

## Tests that were changed

| test | verdict of those who had not written it |
|---|---|
| `test_a_backup_names_every_job_that_it_lacks` | As strict. |
| `test_a_doubt_is_settled_by_further_runs_whose_steps_are_counted` | Its bound on steps had become weaker. It now holds with equality again. |
| `test_on_smaller_nodes_a_dense_job_goes_on…` | The first replacement was weaker: no fault met a new layout. Tests of that, and of a job that ends on a fresh plan, were added. So were two assertions that a second reading missed. |
| The deleted test of an older client in `test_wide.py` | Two things were left untested, and have tests again. |
| `test_proved_norms.py` | As strict on the proof. On real nodes a new layout is now proved only for growth. |
| `calls.py` and `test_wide_digits.py`, both new | Later fixes had dropped some of their checks, which are back. A single reading is no longer picked up after a restore. |
| `test_every_kind.py`, also new | It has 100 seeds for the mirror where it began with 400, and 2 for 48 bits where it had 3. |
| The simulator's, and the other C++ tests | As strict, or stricter. |

## Leads that nobody has tried

- A kept plan is never refitted to larger nodes, counts excluded nodes as room, and its disk is left out of its job's share. None has met `harrow recover`.
- A coordinator does not compare the positions of a checkpoint's captures. By reading, that can give no wrong answer, since the position seeds every checksum of a capture.
- If a backup keeps the folder's item of a job, it keeps that item's older counts and calls too. It may also carry over the checkpoint of a plan that has been dropped, with a false warning.
- Slurm jobs whose ids differ by a multiple of ten get the same ports. A backup's folder that holds other files is refused only at the allocation's end. On NFS, the note of a SIGTERM may come too late to tell a preempted command from one that has ended.
- A copied folder that starts at a new address is healthy at once. A clock that steps back could make a file of the ledger predate its birth, and so look like a copy.
- A quimb network with an exponent, picked up by name, has more environments than tensors.
- Saves of a minute, one full disk and a queue of 1,000 have met only their own scripts and tests, and a missing node in a full cluster one light run.
