# L10. Commands exited with 0 though their output had not been written

Found by the review of `6b9627d`, independently of the code.

## How it showed

On a full disk, `harrow result JOB > FILE && harrow delete JOB` deleted the only copy of a result.

## Cause

Standard output was flushed at exit, where nobody looks for an error. Files written by `--out` were not synced, so a file system that reports a full disk late, or a power cut, lost them too.

## Fix

Every command flushes its output before it ends, syncs it if it is a file, and exits with 3 if either fails. The files of `--out` and `--out-environments` are synced.

## Test

`test_a_command_fails_if_its_output_cannot_be_written` in `tests/test_commands_lose_nothing.py`. No test shows the sync itself.

## Cost

One sync for each file that is written.

Checked independently of the code: a closed output, a broken pipe and a full device, for `result`, `--out`, `--picture`, `submit`, `watch`, `jobs`, `nodes` and `token issue`. Each ended with 3.
