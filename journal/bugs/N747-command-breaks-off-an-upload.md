# N747. The command broke off an upload that was moving

Found by a tester.

## How it showed

Over a link of 150 or 300 kB/s with one queue of 2 MiB, as an ssh tunnel has, `harrow submit` never got a file of 8 MB through. Each attempt began at the first byte. N662 had mended that only in Python.

## Cause

The kernel takes megabytes of an upload at once, which then looked like silence. The probe that followed queued behind the upload, which was not fed meanwhile, and its timeout ended the attempt.

## Fix

The command lets the kernel hold only 64 KiB that are not yet sent. A probe runs beside the request, fails it only if nothing moved meanwhile, and may take as much longer as the request has been moving, up to 20 s.

## Test

`test_an_upload_of_the_command_that_moves_outlasts_a_failed_probe`.

## Cost

A node that is paused in the middle of a long transfer is left up to 20 s later. A tunnel that holds more than it sends in about 26 s still looks like a paused node.
