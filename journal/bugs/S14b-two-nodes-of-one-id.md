# S14b. Two live nodes with one id evicted each other without end

Found by the review of `6b9627d`, independently of the code.

## How it showed
The documents admitted it. Each found its lease ended, registered again, and so ended the other's, with its roles and its place in a gang.

## Cause
`register_node` took any live node of the same id for an earlier life of its own.

## Fix
That is certain only at the same address. At another, the newcomer waits until that lease ends, and says which node has its name. So one of the two serves, and keeps serving.

## Test
`Registering.ANodeDoesNotEvictOneOfItsNameAtAnotherAddress`, and `tests/test_identity.py`.

## Cost
A node that is killed and comes back at another address waits up to 10 s for its old lease. If the first of two twins loses its lease, the second takes its place, and
the repairer treats that like a restart on a wiped disk.
