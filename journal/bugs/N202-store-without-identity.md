# N202. A store that outlasted its node's folder could be erased by another cluster

Found by a developer, while fixing or checking other bugs.

## How it showed
By looking for other cases of [L7](L7-folders-without-identity.md). `DATA/store` may be a disk of its own. In a new folder it was taken by a node of any name and any cluster.

## Cause
The marks of node and cluster lay only in the folder around it.

## Fix
The store has both marks too. A node refuses, with nothing touched, a store of another node, or of another cluster than its folder's. A folder without a cluster takes its store's.

## Test
`Folders`, and `tests/test_destroying_last.py`.

## Cost
Two small files. A store is marked within a second of its node's joining; one that is wiped under a running node is marked at the next start.
