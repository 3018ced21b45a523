# N993. A node crashed when its planning was ended at the wrong allocation

In `bench/run night --small --seed 97011`, on a Zen 3 whose host was busy, `compact-07` was refused 0.5 s after its submission, and before any kill:
"node n375 crashed while it planned this very submission". The other 39 jobs were right. The node's log was not kept, and `harrow plan` planned that network 24 times without a fault.

## How it was found

The upload is below 512 KiB, so it is first tried as an instant job, which is given up after 0.3 s of processor time. That fits the 0.5 s. The confinement ends such work by an
exception from `operator new`, wherever the work then is. On a quiet machine the attempt is over before that.

Repeating the job would try one allocation of millions each time. So a node was linked with an `operator new` that forks at the 1st, 2nd, 16th and 1,024th allocation from each place
(a return address with a depth of stack), and throws in the copy. One submission of that very job gave 14,000 copies in 77 s. Three ended with "free(): double free detected", all in
`choose_grid`, under the instant attempt. Four jobs of the plain night showed two more places.

The log is gone, so this is the only crash found on that job's path, and not proof that it was the one that night.

## Two causes

**g++ 12.2 destroys some members twice.** In `Outer{.inner = {.list = list}, .later = may_throw()}`, if `inner` also has a constant member, the compiler registers one cleanup for
`inner.list` and another for all of `inner`. It does so too if `inner` is left out of the braces. That hit `choose_grid`, and `shape_of`, whose `rooms` holds a map by default.

**A Boost `small_vector` forgets its inline room** once its heap block has been moved away. The next move into it, as in a swap, allocates, though it is `noexcept`. An exception there
is `std::terminate`. That hit `PassAudit`, which reverses a list of operands.

Either could also strike when a gang recalls a planner's memory, or when a client goes away.

## The fix

- `tools/check_unwinding.py` reads the cleanups that g++ generates, and reports each member that a reachable handler destroys after its owner. It found about 30 such initializers. Most
  are outside planning, with members that are empty. All are mended, and `make sanitize` runs it. It is too slow for `make lint`.
- `SmallVector` restores its inline room before a move into it. Whatever planning reaches uses it.
- `EndedPlanning` forks in the same way at each of about 4,000 places of two jobs. Before the fix, 22 of its copies died. `SmallVector`'s test ends in `std::terminate` with Boost's own class.
- A node that crashes writes its stack to its log, and `bench/run` prints the end of the log of any node that died unbidden.

## What did not work, and wrong guesses

- The first suspects were the fusing of diagonals and the count of passes, which were new, and races between search threads. Failed checks throw, and crash nothing.
- The sanitizers cannot find this: they replace `operator new`, so no allocation throws under them.
- Naming the inner type, `.left = Value{...}`, cured a small example but not `choose_grid`. `Inner inner = Inner{};` cures nothing, while `= Inner()` does. Hence a tool that reads what the compiler did, and no rule of style.
- The exception tables of the program list 236 functions in which an allocation's exception would end the process. Of those that planning reaches, only `small_vector`'s move was seen to allocate.
- Planning in a child process would make any such fault harmless. It was not built: planning borrows memory from the node's gangs as it grows, and the cap is for one process.
