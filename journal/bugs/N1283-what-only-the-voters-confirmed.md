# N1283. `recover` cannot tell what the voters confirmed while all other nodes were away

Found by an independent test of [D4](D4-archive-left-its-disks.md)'s fix. Open.

The three nodes of eight that do not vote were killed. Ten jobs and a revocation were confirmed, with all copies on voters. Then all five voters were destroyed, and the three returned. `harrow recover` exited with 0, without those changes.

**Cause.** Five live nodes are a cluster of five, whose archive is on the voters. So are the only new counts.

| attempt | why it fails |
|---|---|
| Confirm nothing without a copy off the voters. | It was built for live nodes that take no copy, and one host's full disk then stopped the cluster. The loss of a host, or of three nodes one after another, must be survived. |
| Have `recover` detect it. | The survivors' disks are just as they would be had the voters been destroyed at the moment when those went away, and nothing been lost. No rule can tell the two apart. |
| Fail if every survivor has restarted. | That fails each whole recovery after a power loss, and still misses survivors that were only cut off. |

Only failing every recovery that has no log would be sound, and its exit code would then say nothing. The command names this risk before it asks for consent.

**Test.** `Archive.ARecoveryTellsOfAJobThatOnlyTheVotersHeld` shows it, and is skipped as a known issue while it does.
