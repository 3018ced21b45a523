# Element types outside the kernels

**The problem.** Every tensor was complex doubles. quimb makes real tensors by default, and Harrow spent four times the arithmetic and twice the
memory on them. Measuring every answer's error by a second run doubled the time, though that run needs only a few digits.

**Where the type lives.** A network is real if no value has an imaginary part, whatever type its arrays had. That is found while the upload is unpacked,
and it is part of the plan and of the plan cache's key. A plan is always for doubles. Precision belongs to a run.

**Three ways to carry it through the executor.**

| way | what it would have cost |
|---|---|
| Templates on the element type | Four copies of every operation, all of the executor in headers, and one executor for each precision. |
| A pool that counts elements | Its grain, and so the memory bound, would depend on the run. Changing precision would mean a new mapping. |
| A pool that counts bytes (chosen) | Each place that turns elements into addresses multiplies by one number. |

Only the third was built. Pieces, exchanges, multiplies and captures now move bytes. Loading and summing are the only code outside the
kernels that reads a number, and both work in doubles.

**A run in single precision uses the same plan.** It keeps the places and the pool that were sized for doubles, and half fills them. So the memory bound
needs no second proof, one gang can alternate between runs of either precision, and the spare half of the pool lets an exchange receive earlier. A plan of
its own could use blocks twice as large and so exchange less often, but would double the planning and the plan's size.

**Leaves are read as doubles and then converted,** since their scale is known only once they have been read, and entries may lie anywhere between 1e-308
and 1e308. The conversion notes what is too small for a float. **Sums are doubles** in every run, so the order of slices and the format of sums do not
depend on the precision.

**Left as it was.** The leaf file holds complex doubles even for a real network, which costs disk but no memory or traffic between members. The planner's sizes that are
counted in elements, such as the smallest piece, were chosen for complex doubles and were not tuned again.

**A wrong guess.** We expected the compiler to find every place that the change of unit touched, because pointers changed their type. It missed
one: the products' packing buffer asked the pool for a plain count of elements, got a sixteenth of its memory, and crashed each node while it measured its rates.
The executor's own tests passed, since their matrices are small.
