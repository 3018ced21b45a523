# N741. A follower with a bad link slowed every call that it witnessed

Found by a developer, while checking the fix of N740.

## How it showed

Once the lead had left the node whose packets were damaged, a status still took 0.3 to 0.5 s instead of 0.15 s, for as long as the fault lasted. A job with many sums to add would have stood still as in N740.

## Cause

Since L1 and N640, each answer of the ledger needs three members, and a node keeps to the same three until one fails it. That follower took 0.5 s for many reads, which is within the timeout.

## Fix

A witness that takes over 0.25 s, and four times as long as the member that was asked first, goes to the end of the order.

## Test

`WitnessTest.ASlowWitnessIsAskedLast`.

## Cost

At most one more TLS handshake for each node in 10 s.
