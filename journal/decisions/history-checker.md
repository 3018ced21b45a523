# The history checker

The problem: show that the promises hold while nodes fail, by a test that shares none of the engine's
assumptions. It was written from the public documents, independently of the code.

## Three parts, joined by two files

The recorder, the fault driver and the checker meet only in `history.jsonl` and `faults.jsonl`. So the
same recorder and checker serve separate machines, and a corrected check can judge old records again
without a new run. Both corrections of the checker below were settled that way.

No search for a linearization is needed: progress is one rising number, so each reply is compared with
the highest that had returned before its request was made.

## One host

| choice | instead of | why |
|---|---|---|
| A network namespace for each node, routed through one firewall | Loopback addresses in one namespace | etcd's outgoing connections come from 127.0.0.1, and would need rewriting by group id. Only reasoned about here. |
| nftables overwrites a byte of some packets | `tc netem corrupt` | Our kernel has no netem. A virtual link does not verify TCP's checksum, so the damage arrives: the nodes logged it in the first run. |
| Disks on tmpfs | ext4 on loop devices | It also works without root, and fills in an instant. It cannot lose unsynced writes, which is left to separate machines. Loop devices were not tried. |
| A fault is held until the jobs go on | Fixed durations | A fault healed after 10 s hides a job that would never have resumed. Holding showed stalls of 43, 50 and 58 s. |
| Three cores for seven nodes | All cores | The load is part of the test. 507 faults on eight clusters took 16 minutes. |

## Wrong guesses

- **A later gang has a higher epoch.** An older gang may take over a newer one's range. The checker
  reported dozens of such handovers as lost work in its first run. Gangs are now ordered by appearance.
- **Half a second of planning keeps a job light.** Under load it gave a job 16,384 slices instead of
  one, and that job outlasted the trial. The workloads now use the planner's counted default.
- **Light jobs never queue for a minute.** Behind a long job, on an overloaded host, one waited 72 s.
  No time is promised for a first turn, so the clock now runs only while there are nodes for the job.
- **That correction excuses nothing else.** Read independently, it passed four made-up histories
  that it should not: a job overtaken without end, nodes that another job failed to give back, a slow reply
  that showed an ended job's gang, and a job that had run unseen. All four are now reported, and the real
  waits are still excused.

The faults that it found are in [faults-found.md](../bugs/faults-found.md), and the proof that it can fail is in
[checking-the-checker.md](checking-the-checker.md).
