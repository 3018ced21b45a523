# N1004. A tiny sample's enclosure left out what its leaves had lost

Found by `python -m bench.accuracy --as-samples --hard`, in `underflow, wide leaf`. A sample came back as **0, `bounded`, with an estimate of 0,** where its value was 4e-180.
It took a sample without negative numbers, one of whose tensors spans over 308 decades, and whose small entries decide the value. A sweep that `contract` had turned into samples was wrong in the same way.

## Cause

The lanes scale each leaf as they load it, which flushed those entries to zero. That was noticed, and called for the two runs that enclose the value.
But those set their direction of rounding only after the leaves were loaded, so the upward run began from the same zeros.

## Fix

Leaves are loaded in their run's direction, and again whenever that changes. Handing such samples to the executor would have been right too, but far slower for a cold sweep in which the loss is harmless.

Random networks of up to 12 tensors, with entries from 2^-1070 to 2^1024, against long doubles:

| wrong without an alarm | before | now |
|---|---|---|
| samples without signs | 42 of 3,936 | 0 of 51,000 |
| the same as a sweep over an open index | 26 of 2,976 | 0 of 36,960 |
| samples and sweeps with signs or phases | 0 of 6,744 | 0 of 85,224 |
| single jobs | 0 of 984 | 0 of 12,747 |

Earlier tries gave whole samples extreme exponents, but evidently no leaf such a span where it counted.
