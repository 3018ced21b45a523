# S10c. No checkpoint was taken within one long operation

Found by the review of `6b9627d`, independently of the code.

## How it showed

A product of two matrices of side 6,000 computed for over 25 s unsaved, at an interval of 1 s. A phase is no different: a matrix of side 2,000 times one of 100,000 columns is planned as one of over 20 s.

## Cause

A checkpoint's position was between two operations.

## Fix

The executor cuts a long distributed product, phase or backward phase into [stages](../../docs/engine.md#within-a-long-operation), and looks for a checkpoint after each. The planner is unchanged, so this holds for a user's own order too.

- A product adds each block's terms in the order of the gang that began it, whoever owns the block later. So neither stages nor a restore change a bit of it, or of its error estimate.
- A phase keeps each block's output in the room of its input, and exchanges in its last stage. The memory bound already allowed for that, since computing never waits for the network.
- A stage is about as long as a checkpoint there is assumed to take, or longer. Shorter operations, and any that is predicted to take under 0.2 s, run as before.

## Test

`tests/test_long_operations.py` kills a member within each of the three kinds. `Stages` resumes random programs from within an operation twice in a row, on other block maps, and compares bits.
The case that first showed it went 10 and 12 s unsaved at most in two runs, with five nodes on one core of a busy host.

## Cost

- Members wait for each other after each stage, and once before a long operation. A part of a round fetches its operand blocks again.
- A checkpoint within a product holds all three matrices, and the product waits until its result has been spilled or sent. It is taken only if the disks have room for two such. They are not planned for that,
  so on small or full disks the operation may stay unsaved. The job then [says so](N423-unsaved-without-a-reason.md).
- A gang of another size shares the stages of an operation that it did not begin unevenly.
- The last bits of environments can differ from run to run, if a backward phase is cut.
- A block is never cut. Nor is a phase that uses up a saved value from which a snapshot would have to be computed again.
- `Position`, `Capture`, `Manifest` and `GangStatus` have new fields. A gang's `checkpoint_step`, `current_step` and `resumed_at` can have a fraction in the Python client, but [not in the API](N420-fractions-in-whole-fields.md).

## What failed

Compacting the pool before a capture gave memory to pieces that had none yet, and a phase then took them for computed. `Stages` showed that as a wrong value.

Slicing in the planner was only reasoned about: it multiplies the work of a chain of products, and the planner does not know the pace that a gang will have.

## On one busy core (open)

With five nodes on one hardware thread, at a load of 60, that product still went 17 and 21 s unsaved, where 16 are allowed. The stages are no longer the cause: each save of 1.7 GB took 13 to 17 s, and the next began within a second.
Two thirds of those bytes are the operands, which do not change. Only checkpoints that refer to an earlier one's shards would spare them, and the first would still take 15 s. That was not built.
A later run, on a core that it shared with other tests at a load of 50 to 85, went 11 s unsaved.
Another, at a load of 14, went 15 s unsaved.
