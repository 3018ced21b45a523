# Faults against changes of plan, new kinds of job, upgrades and backups

Checked independently of the code, on local clusters of 5 to 13 nodes that shared four cores.
A client asked random nodes for each job's status throughout, about 10,000 times. Results were compared with the physical night's references, Kaufman's eigenvalues, or decimals.

No number was wrong, and no job was lost. Progress fell only through `harrow recover`, as documented.
Two faults were found and fixed: [Z20](../bugs/Z20-a-short-outage-left-a-ruinous-plan.md) and [Z21](../bugs/Z21-a-job-began-again-as-its-nodes-returned.md).

## Changes of plan

Most clusters shrank by a restart with less memory. "Restart" means that all nodes were killed at once.

| job, and its run | change | faults | outcome |
|---|---|---|---|
| `overlap-d2`, check | smaller | a restore while it needs a plan, and another once it has one | kept its work |
| `kicked-chain`, answer | smaller, twice | restarts; no save between the two plans | kept its work |
| `kicked-chain`, answer | much smaller | a restart during each step of the change | began again |
| `ising-critical` in sectors, both runs | smaller | two disks wiped, twice, while it had only its inherited checkpoints | kept both |
| the same | much smaller | its coordinator killed | stayed paused, and said why |
| `ipeps-d2` in wide numbers, both runs | smaller | a restore, a restart | kept both |
| a job that had gone wide | smaller | a restart | kept its work |
| three eigenvalues | smaller | a restart | began again |
| `overlap-d3`, answer | smaller | the five voters' logs destroyed, and `recover` | began again |
| `overlap-d3`, check | 8 nodes to 13 | its coordinator paused for 15 s, a restart | kept its work on 12 |
| `trotter-xx` and `trotter-heisenberg` in sectors, check | 8 to 13 | a restore or a restart while it needs a plan | kept its plan |

The last two stopped in vain, since another layout would have taken 99% of the time. So no growth of a job in sectors met a fault after its change.
`ising-critical` could not keep its work on 9 nodes of 72 MiB, though a fresh plan fitted 4 of them. The cause was not sought. A fresh plan may try smaller tiles, and a new layout does not.

## New kinds of job

A job that went wide, three eigenvalues at width 20, and a cylinder in parts each met a kill, two or three restarts, a restore into 5 nodes, a last backup restored into 8, and a drain. All were right.

## From format 8

| trial | outcome |
|---|---|
| Two clusters of 8 were rolled, by kills and by drains, under dense jobs and jobs in sectors, some in mid-check. | All were right. |
| Two jobs in sectors, planned by either release, had their nodes swap releases six times, mostly at checkpoints within an operation. | Both were right, in two runs each. |
| Eigenvalues and `precision="wide"` were submitted meanwhile. | A new node says to wait for the upgrade. An old one says only that there is no such option. |
| A job lost its digits meanwhile. | It raised `Inexact`, as in format 8. After the upgrade it went wide. |

## Repeated backups

About 300 jobs had deletions, cancellations and repeated keys between backups. A restore into a new cluster was compared with a model: every result, key and deletion, and the lists by state.
A result's file that was missing, cut short or had a flipped bit was copied again. A missing or damaged file of records, and another cluster's folder, were refused with code 2.

## Tests that had changed

| test | verdict |
|---|---|
| `test_splitting.py` | `runs == 3` had become `runs <= 4`, which also passes a job with one check, or none. It is now 3 or 4. |
| `test_splitting.py`, `test_replanning.py`, `test_fewer_bits.py` | They told a second plan by its runs and flops, which a wide plan now has too. They now also require doubles. |
| `test_replanning.py` | Its five tries repeat only the setting up, never a verdict. |
| `test_chains_of_problems.py` | It excuses the alarms that the product has gained, only where its own model says that a divisor or a logarithm's argument may be zero. |
| `test_expectations.py` | As strict, and now for both kinds of job. |
| `test_openapi.py` | As strict for the older options. Those of sweeps and eigenvalues are validated, but not sent to a node there. |

The soak's workload still has no eigenvalue job and no wide one.
