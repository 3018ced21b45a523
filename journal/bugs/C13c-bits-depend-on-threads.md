# C13c. The bits of a large product depended on a node's threads

Found by the review of `6b9627d`, independently of the code.

## How it showed

A product of two complex matrices with a few real rows differed between nodes of one thread and of four.

## Cause

A thread that met a strip of rows that was not well mixed took four multiplications for all its later strips. Where the strips began depended on the number of threads, too.

## Fix

Threads take whole strips of six rows, and each strip takes three multiplications or four by its own numbers alone. Those that need four are done in a second sweep over the panel.

## Test

`Dither.NoBitOfAMatrixProductDependsOnTheThreads`.

## Cost

A product with both kinds of strip packs its left factor twice.

Checked independently of the code: the test fails, on 2, 3 and 7 threads, with either half of the fix taken out.
