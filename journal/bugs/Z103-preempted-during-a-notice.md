# Z103. A gang was stopped unsaved during a notice

**Settled** by [9-M7](9-M7-a-saving-gang-was-stopped.md). The 1.3 s were the limit for a gang that had finished nothing yet. What follows was written before.

Seen twice in [the closing soak](../measurements/the-closing-soak-of-format-9.md), with seeds 69001 and 69002, during upgrades of full clusters on busy cores.

A node got SIGTERM, and its gang was told to save and stop. About 1.3 s later the coordinator logged that the gang "must stop for another job", with 3 or 4 s of work unsaved.
Earlier saves of those jobs had taken 2 to 6 s. The node handed everything else over, said that its job had lost work, and exited with 3, as documented for that case. No answer was wrong.

The cause was not traced. A job that is resuming may stop others [whether they have saved or not](../../docs/scheduling.md#who-runs), and that limit seems to apply to a gang that is saving for a notice too.
There is no test.
