# N662. Python broke off a transfer that was moving

Found by a tester.

## How it showed

Over a link of 150 kB/s with one queue of 2 MiB, as an ssh tunnel has, a result of 20 MB never arrived: six attempts each began at the first byte. That was new with N527.
An upload of 8 MB failed in the same way.

## Cause

The node was probed every 2 s even while bytes arrived. The probe queued behind the transfer, and its timeout ended that.

## Fix

Bytes that move show life. A probe is sent only after silence, and its failure counts only if nothing moved meanwhile. Where the system tells, an upload also moves while the
kernel's queue drains. What a tunnel still holds of an upload cannot be seen, so a probe may take as much longer as the transfer has been moving, up to 12 s.

## Test

`test_a_transfer_that_moves_outlasts_a_failed_probe`, for both directions.

## Cost

A node that is paused in the middle of a long transfer is left up to 14 s later. A tunnel that holds more of an upload than it sends in 24 s still looks like a paused node.
