# N757. A restored lone founder denied jobs for some seconds while the others ran

Found by a tester.

## How it showed

While attacking the fix of N761. A cluster was founded by one node, which was backed up then, and grew to seven. When that backup was restored, the node answered 404 for a job and 401 for a valid token for 2 to 4 s, in 6 of 9 tries.

## Cause

Only a recovered ledger waited before it restarted alone. A founder raced the manager's call to absent nodes.

## Fix

Any ledger for which fewer than four nodes answer waits 20 s, as a recovered one does. With 7 s the bug still showed once in three tries, since the manager calls nobody while it replaces a voter. That is a wait and no proof, so such a node now also
[says nothing of jobs or users](N761-restored-lone-voter-takes-over.md) until its ledger has grown, however late the others call.

## Test

`RestartRulesTest.ALoneFounderGivesRunningNodesTimeToCallIt`, and `test_a_lone_voter_that_is_restored_from_a_backup_denies_nothing`.

## Cost

A cluster of under four nodes restarts 20 s later.
