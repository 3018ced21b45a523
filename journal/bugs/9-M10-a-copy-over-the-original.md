# M10. A recent copy that was put back over a voter's folder went unnoticed

Fixed, but for some uses of `rsync`. Found by an independent test of copied folders at `37f04efe`.

## How it showed

The five voters' folders were copied, a job was confirmed and a token revoked, and the power failed. After `cp -a copy/. folder` the old ledger served: the job got 404, and the token 200.

## Cause

The birthmark holds its own birth time, and a file that is overwritten keeps that. So the copy showed only if the mark had been made anew since, which happens every 30 s.

By reading, any error while the mark was read counted as "no mark". The mark was then written anew, which made a copy an original for good.

## Options

| | why not |
|---|---|
| Renew the mark whenever the log grows. | etcd writes by itself, so the renewal always lags. It only shortens the window, at one more sync each time. |
| Compare the time of a file's last change of status. | `chown -R` changes that too, and containers do it at every start. The cluster would wait for `harrow recover`. |
| Make the mark a symbolic link, which `cp` must replace. | It cannot hold its own birth time, and breaks `shutil.copytree`. |
| **Look for the traces that the copying itself leaves.** | Chosen: it has no window. |

## Fix

- The mark holds 32 KiB of the disk beyond its end. Whatever writes over a file truncates it first, which frees that room. `chown`, `chmod` and `mv` do not. A second file says whether the file system gave the room. At first the mark itself did, and an independent test of the fix showed that format 9 then took it for damaged, and missed a copy after an upgrade had been taken back.
- `rsync` skips the unchanged mark, and replaces the log's files with ones that have their old times. A file that was last written before it was born can only come from such a tool. It counts if it was born after the mark, so an adopted copy does not show again.
- `rsync --inplace` and `rsync -rc` leave neither of those traces, as an independent test showed. But etcd reserves 64 MB for a file of its log and writes only records, while they write the whole file. So a log whose last page is zeros that were *written*, as `FIEMAP` tells, is a copy if it has changed since the mark was made. etcd reserves that room anew at each start. A recovery's trial is such a copy too, so the mark looks at the data from before a trial.
- A mark that cannot be read counts as a copy's for this start, and is left as it is.

## What is left

Those two leave no trace if they skip the zeros: with `--sparse`, or in place from another host, where only changed blocks are written. Such a copy is noticed only if it is older than the last renewal. So is any overwriting on a file system that reserves no room, such as ZFS.

A reserve beyond the end of the log's own file would show those too. It was not built, since etcd frees that room itself at each start and each new file. A crash at the wrong moment would then make originals look like copies, and stop the ledger.

## Tests

Five in `BirthmarkTest`, and `test_copies_that_are_put_back_over_the_voters_folders_at_once_are_noticed`. With rsync itself, all five voters notice `-rc` and `-a --inplace`.

## Cost

32 KiB on each node, and a look at the log's files at the start.
