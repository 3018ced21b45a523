# N941. With 64 nodes or more, a node that was drained, stopped and put back in service counted as retired

Found by a tester.

## How it showed

On 66 nodes, the only large one was drained and stopped, and the drain undone, as the guide says for maintenance. A job that needed it was refused for good, until some other node restarted. On 8 nodes it was accepted, and waited.

## Cause

The census says which absent nodes are drained, but is published only when the live nodes change. The drain of an absent node, or its undo, changes none.

## Fix

The census names the absent and the draining nodes, so `read_census` reads their own records afresh. No record changes.

Deleting the census at each such change was considered. But a census that was being taken meanwhile would bring the old state back.

## Test

`ManyNodes.TheCensusFollowsTheDrainsOfAbsentNodesAndEveryUndoAtOnce`. On the tester's 66 nodes the job is now accepted, and waits.

## Cost

While a node is absent or draining, reading the census takes a third request to the ledger, with one small record for each such node.
