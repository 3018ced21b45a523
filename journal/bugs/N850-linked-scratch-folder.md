# N850. A start emptied the target of a link at `store/scratch`

Found by a tester.

## How it showed

By reading the fix of [N707](N707-no-start-on-a-full-disk.md), and then in a test: a file in the folder that the link named was deleted.

## Cause

The test for a folder followed the link. Before N707 the link itself had been removed.

## Fix

So it is again, and only a true folder is emptied. Scratch files are renamed into the store, so a link to another disk could never have worked.

## Test

`Disk.AStartRemovesALinkInPlaceOfTheScratchFolderAndNothingBehindIt`.

## Cost

None.
