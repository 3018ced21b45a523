# A miscalculating member could give wrong samples

## How it showed

A trial made independently of the code flipped bits in members' registers. In 2 of 19 struck jobs of tiny samples, nearly all environments were off by 1e-3, with an estimate of 2e-12 and no alarm.
A `bounded` sample had no protection at all: audits began at 10^11 flops, but of one sample, and lanes had none.

## Cause

The answer and its check used one copy of the loaded leaves, and of the constant 1 from which environments start.

## Fix

A check reads all leaves anew through a reader of its own, writes the constant again, and puts each sample into the next lane.

A `bounded` sample is made twice in that way, and must agree to the bit (`execute/samples/repeating.h`). Otherwise its node is left out. One that takes a gang is audited or, if too small for that, measured.
Without a cluster, samples are repeated from 10^11 flops in all, as other jobs are audited.

Checksums through each pass would be cheaper than repeating. They were not built: they see an error only beside a tensor's largest entries, and in a cold spin glass a small entry can later decide the sum.

## Test

`SampleRunner.AFaultInTheLastBitsOfAnyBoundedSampleIsFound`. The trial, repeated, gave no wrong sample in 89 struck jobs of four kinds. In 20 of the 34 `bounded` ones, a fault was found and mended.

## Cost

Twice the arithmetic for `bounded` samples. 10,000 glasses of 16 × 16 on 32 nodes, through a kill, took 8.1 s before and 8.7 s after, on different hosts.
