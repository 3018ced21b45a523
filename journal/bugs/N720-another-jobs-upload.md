# N720. Another job's upload could be unpacked in place of this one's

Found by a developer, in looking for other cases of [N441](N441-another-jobs-record.md).

## How it showed

In a test, and not on a cluster. The upload's file was given the bytes of another archive of the same structure, as a disk that loses writes might. Its tensors were taken without complaint.

## Cause

An upload was compared with its checksum before it was unpacked, perhaps from the page cache. From then on only the archive's own checksums guarded it, and any whole archive passes those.

## Fix

It is compared again once it has been unpacked. If it differs, the client is told to try again.

## Test

`Upload.AnotherUploadInItsPlaceIsNotUnpackedForIt`.

## Cost

Each upload is read once more.
