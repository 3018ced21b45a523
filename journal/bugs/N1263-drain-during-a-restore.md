# N1263. A drain during a restore lost results

Found by an independent test of backups. Three nodes were called safe to stop, and one restored result then had no copy.

**Cause.** Files were stored long before the ledger named them, and a drain sees only those that it names.

**Fix.** The transaction that names them is made only while each holder is live in the same incarnation and not draining, and on the condition that no drain has begun. Otherwise they are loaded again. A job's saved work may lack one holder of each file, or a large one might never be restored among nodes that come and go.

**Test.** `tests/test_restore.py`.

**Cost.** Files are loaded again when a holder leaves.
