# N582. A new node among nodes of format 4 stayed up, and did not exit with code 2

Found by a tester.

## How it showed

A node with an empty folder was pointed at a cluster of `6b9627d`. It logged "incompatible versions", and was still running after 60 s.

## Cause

A new node first asks which cluster it belongs to, and read the ledger's format only if most answers complained of its own. That release does not have the call, so it answered 404. The test used today's code with another number.

## Fix

A node that lacks the call counts as one of another format. As before, the ledger's own `ledger/format` then decides.

## Test

`Registration.ANewNodeIsTurnedAwayByAReleaseThatLacksItsFirstCall`. The case was also rerun against real nodes of `6b9627d`.

## Cost

None.
