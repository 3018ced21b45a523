# Where the night's time goes

## The questions

On one host the night's 512 nodes share 32 cores, and no byte crosses a link. So these need a machine for each node:

1. With one node to a host, how far is the night from the hardware's limit, and what do the machines wait for?
2. Do the gains since a5aaf695 hold there? Most were made in the kernels, which may no longer set the pace.
3. What gives way under four times the load?
4. Does a fix of the largest item gain at full size?
