# N1524. Every failed read of a neighbour's memory was reported as a member that had left

Found by an independent reading of the code.

## Cause

`Neighbour::read` dropped the error of `process_vm_readv`. So a bad address, a lack of memory or a withdrawn permission looked like an ordinary end of a gang.

## Fix

It says that the member has left only if its process or its word is gone. Otherwise it gives the system's reason.

## Test

`Neighbour.AFailedReadIsNotTakenForAMemberThatHasLeft`.

## Cost

None.
