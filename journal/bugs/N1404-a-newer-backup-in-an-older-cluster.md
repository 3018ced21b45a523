# N1404. An upgraded node restored a backup of format 8 into a cluster of format 7

Found by an independent test of upgrades. The old nodes could not read the restored jobs' plans, and were quarantined. The cluster's next backup, of format 7, then held records for which that release refused the whole folder.

**Cause.** A backup's format was compared with the node's, and not with the cluster's, as in [H2](H2-node-format-taken-for-the-clusters.md).

**Fix.** It is compared with both, also before a backup replaces it, since that may carry its items over.

**Test.** `Backups.OneOfALaterFormatThanTheClustersIsNeitherRestoredNorReplaced`.

**Cost.** Such a restore has to wait for the end of the upgrade.
