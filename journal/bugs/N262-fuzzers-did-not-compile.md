# N262. `make fuzz` did not compile, and `make mutants` let one mutant pass

Found by a developer, while fixing or checking other bugs.

## How it showed

Both failed when they were run on the fixed code, for T3.

## Cause

- W12's fix used `__builtin_shuffle`, which only g++ has. The fuzzers need clang.
- The mutant `no_checkpoints_in_checks` went unsaved for 5.7 s at most, since no run of the trial took longer on three fast cores. [That was foreseen](../decisions/checking-the-checker.md).

## Fix

The kernel uses `__builtin_shufflevector`, like the others. That mutant's trial and its control get one more client, whose jobs have runs four times as long. No limit of the checker has changed.
Giving the trial one core was tried first: it caught the mutant, but the real program then came within 0.7 s of the limit.

## Test

`make fuzz` and `make mutants` themselves. The mutant was caught at 21 s, and the real program had no violation in six faults under 26 jobs. That catch was of a job that the trial already had, which the new client slows down.

## Cost

None.
