# N461. The walk of a large, busy database condemned sound voters

Found by a tester.

## How it showed

While attacking the fix of [N457](N457-rot-in-the-databases-tree.md), which brought it. With 440 MB of like records written straight to etcd, three of five voters were replaced for no fault. Nothing was lost.

## Cause

The walk read the rest of the root page only after it had walked all the keys. etcd had used that page again by then, and like records gave the same false fault in three walks.

## Fix

A page is read whole before its children. A fault counts only if the way from the present root to that page shows it again, with no commit in between. That rests on no chance.

## Test

`DatabaseTree.WritesAreNoDamageButAnyBitOfAPagesHeadIs` now allows no false fault at all, even once. Its database is too small to show this one: it passed five times of five without the fix. Only the tester's script, of 250 MB, showed it.

## Cost

None.
