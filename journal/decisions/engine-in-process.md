# The engine inside Python

At e27441a8 a call without a cluster wrote an .npz file, started the program and a shell that cleaned up after it, planned anew, and read a file back. A 4 × 4 `einsum` took 30 ms.

## The binding

| option | why not, or why |
|---|---|
| nanobind | Its stable ABI needs Python 3.12, and Harrow supports 3.10. The wheel would be one for each version of Python. |
| **A few C functions, called through ctypes** | One library serves every Python, needs no headers of Python, and the client alone still installs with no compiler. Arrays go by address. |

- **Each call has a thread of its own.** Python waits for it 50 ms at a time, so Ctrl-C works. That thread resets its floating-point modes, which another library may have changed.
- **The library exports only those functions,** so that its `operator new` replaces nobody else's.
- **The program remains** for a client with no library beside it, and for a process that was forked while another thread was within a call: that child may have inherited a held lock.
- `peak_node_bytes` is then the growth of the process, sampled between operations.

## No files

The engine passes leaves, sums and results through `File`. Giving each of those a second form would have doubled much logic. So a path may now lie in a `ScratchVolume`: chunks in memory up to 5% of what is free, and
beyond that in one file with no name. With a memory limit, all goes to that file. `harrow run` uses it too, and needs no shell to clean up.

## Plans

The library keeps its last plans and rough plans by structure, in 16 MiB each. Free memory and disk are part of a plan's key, so they are rounded to five bits.
With only whole plans kept, a 6 × 6 norm still took 29 ms: half of it went on the rough plans that choose the real form, and a sixth on factoring tensors of a network too small to be split.

## Small calls

With all that, a 4 × 4 `einsum` took 1.4 ms, and a 6 × 6 norm 2.6 times cotengra's time. Arithmetic was a fifth of the engine's share of that norm. The rest, and its cures:

| share | | cure |
|---|---|---|
| 24% | compiling phases, for each run | A thread keeps the executors of its last eight small plans (`execute/kept_executors.h`). |
| 11% | finding the mirror and weighing real forms, all of which lost | Not done below 500,000 flops a tensor. |
| 10% | timing the plan anew, and sharing it among threads | Not done below 2e8 flops. |
| 8% | generating kernels, which belong to a thread | A call's thread waits for the next call (`library/call_thread.h`). |
| 6% | mapping pools, and looking for NUMA domains | The kept executors. |
| 5% | reading the control group's limits | Every 250 ms, and not 50. |
| 8% | loading leaves through tables | A small whole leaf is copied directly. |
| 4% | parsing the structure | A thread remembers its last one. |

The answer and its check also run side by side. On three busy cores the norm's best time fell from 8.6 to 3.1 ms before the last two cures. They were not timed apart.

What is kept is freed after 5 s without a call, or before a call with a memory limit. Idle threads are ended before a fork, since a child would wait for them in vain.

`bench/run calls` on 32 threads of a Zen 3, checked, in milliseconds. The second host was busier.

| | before | its peer | now | its peer | aim |
|---|---|---|---|---|---|
| 4 × 4 `einsum` | 1.4 | 0.003 | 0.73 | 0.004 | 1 |
| 6 × 6 norm, planned before | 7.9 | 3.0 | 3.0 | 5.9 | level |
| 4 × 60 norm | 36 | 7.9 | 13.5 | 15.1 | |

cotengra gains from having one BLAS thread. So limited, on an Ice Lake, its best time for the 6 × 6 norm was 2.97 ms, and ours 3.04 before the last two cures.

A run of that benchmark once seemed to hang in the kept threads. It was the benchmark, which summed all its times anew after each call of 4 µs.

[Large arrays](large-arrays-in-process.md) have their own entry.
