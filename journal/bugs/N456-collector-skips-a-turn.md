# N456. The collector could pass over a file, which then stayed for twice the 128 s

Found by a tester, in the check of the promises.

## How it showed

One folder of a deleted job's shards was still there after 144 s. That was seen once, and two tries did not repeat it. The cause below was read from the code, and shown in a test; it is not proved to be that run's.

## Cause

A round asks about the files that have reached a certain age since the last round. It measured that time between the rounds' beginnings, but read the ages later, after a delay that varies.

## Fix

The time is measured up to the moment at which the file is looked at.

## Test

`AfterARecovery.AFileThatFallsDueWhileARoundIsHeldUpIsNotPassedOver`.

## Cost

A file is now and then asked about twice.
