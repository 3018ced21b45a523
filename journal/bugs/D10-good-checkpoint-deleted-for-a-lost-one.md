# D10. A good checkpoint was deleted for one that had lost its shards

Found by an independent test of stalls. One member's save took a minute. Three holders of the other member's new shards were wiped 20 s apart, each after the cluster had repaired itself. The job later went from step 294 to 0.

**Cause.** The coordinator took the members' reports for evidence however old they were, and the repairer sees only committed checkpoints.

**Fix.** A holder's acknowledgement counts for one second. After a slower save the coordinator asks the holders before it writes the manifest, and [keeps the checkpoint before](../../docs/scheduling.md#checkpoints) until the new one is whole.
Asking after every save would cost a job of many small gangs a read of the ledger for each, and would be no newer evidence. Refusing every checkpoint that lacks a shard would throw work away for one failure.

## Finished rebuilds were dropped

The repairer records a holder's rebuild in its next round. If a third holder had gone by then, it dropped the rebuild, since the *old* placement could no longer be read. The same shards were lost if the rebuilder or the repairer ended first.

- A rebuild that has been handed out is now waited for in any case.
- If a capture cannot be read, the repairer asks all nodes for its shards, and records those that it finds.
- A repair that had failed once was tried again only when no urgent work took up the round. It is now urgent itself.

Any of these would explain [N1030](N1030-a-paused-jobs-shards-were-not-rebuilt-in-time.md).

**Tests.** `ASlowSave.*` in `schedule/coordinator/reports.test.cc`, and `CareOfCheckpoints.ShardsOfARepairThatWasNeverRecorded…`.

**Cost.** After a slow save, two reads of the ledger and one call to each holder come before the commit. A silent holder delays that by 4 s. A job that is paused on a worn checkpoint keeps two until it runs again.
