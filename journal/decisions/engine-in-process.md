# The engine inside Python

At e27441a8 a call without a cluster wrote an .npz file, started the program and a shell that cleaned up after it, planned anew, and read a file back. A 4 × 4 `einsum` took 30 ms.

## The binding

| option | why not, or why |
|---|---|
| nanobind | Its stable ABI needs Python 3.12, and Harrow supports 3.10. The wheel would be one for each version of Python. |
| **Six C functions, called through ctypes** | One library serves every Python, needs no headers of Python, and the client alone still installs with no compiler. Arrays go by address. |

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

## Large products

Multiplying is about 40% of the engine's time for a 2000 × 2000 product. The rest is passes over the leaves (unpacking as complex numbers, with checksums, 8%; loading 20%) and over the result (collecting 4%; assembling and comparing 24%), all on one thread.

Not built: sending a lone product straight to the kernel, with an error bound from the norms of its rows and columns. That would be level with numpy, checked too. But it is a second engine for one shape of network, and would give `bounded` a second meaning.

## Figures

`bench/run calls` on 32 quiet cores of a Zen 3, checked, in milliseconds. Every aim was missed.

| | Harrow | numpy or cotengra | the aim |
|---|---|---|---|
| 4 × 4 `einsum` | 1.4 | 0.003 | 1 |
| 6 × 6 norm, planned before | 7.9 | 3.0 | level |
| 4 × 60 norm | 36 | 7.9 | |
| 2000 × 2000 product | 1,315; 634 unchecked | 24 | 2.5 times; 1.2 |

The first row is from before tiny jobs stopped weighing how to use 32 threads. On two busy cores the product took 9.7 and 5.1 times numpy's time; on 32 the passes on one thread are nearly all of it.

## What a call avoids

**Without a cluster** (`harrow run`, `harrow.contract`) the same engine runs as a gang of one. It reads large arrays of doubles where Python has them, and hands over a large result without a copy.
Two large tensors need no plan (`execute/lone_product.h`). An answer and its check run side by side, and a call's threads and compiled phases are kept for 5 s.
