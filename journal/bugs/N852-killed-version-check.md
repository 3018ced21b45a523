# N852. A node exited if its `etcd --version` was killed

Found by a tester.

## How it showed

A fault that kills a node's etcd struck that child as the node started. The node exited with code 3, saying that etcd "does not tell its version".

## Cause

It asked only once. The same question precedes each start of a member.

## Fix

It asks again if the child was ended by a signal, five times in all.

## Test

`test_etcd_is_asked_for_its_version_again_if_it_is_killed`.

## Cost

None.
