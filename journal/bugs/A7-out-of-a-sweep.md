# A7. `--out` saved a sweep with its axes in another order

Found by an independent test of the command line. Once eight tensors carried the open index, the file held records, with that index first.

## Cause

The client had made the sweep into samples, and the command had a second way to report those, which ignored `samples.axes`.

## Fix

`ResultEntries` reads any result as the tensor that was asked for. The text, `--json`, `--out` and `--out-mantissa` all take their entries from it.

## Test

`tests/test_ways_out.py`, for ten orders of the output.

## Cost

`--out` of a network whose output has its `sample_index` is now the value. `--out-samples` still gives the records.
