# The embedded mode's scratch files

**The problem.** `harrow.contract` of a state with 40 open indices asked for 16 TiB, and wrote 24 GB before it was killed. After
SIGTERM to Python, 31 GB stayed behind, and `harrow run` went on computing. Clean-up was done by destructors and `with` blocks,
and neither runs when a process is killed.

**Refusing.** The result's size is known before planning, and the sums' size after it. Both are compared with what the disk has free.

**Leaving nothing.** We weighed three ways.

| way | why not, or why |
|---|---|
| Signal handlers | They cannot see SIGKILL, and a library should not take Python's. |
| Files with no names | The kernel removes them, whatever happens. But a sliced job has up to 4,096 sums, more than many users may have open. |
| A second process that waits on a pipe | It works for any number of files. It fails only if it is itself killed by SIGKILL. |

Python has three files, so it uses the second way and passes them as `/dev/fd/N`. `harrow run` uses the third, with a shell in a session
of its own, and ends when its caller does (`--parent`). Before the change, four of the six ways of ending a caller in
`tests/test_embedded.py` left files behind: all but SIGINT.
