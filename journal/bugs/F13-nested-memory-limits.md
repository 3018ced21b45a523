# F13: a limit in a nested control group was ignored

Only `/sys/fs/cgroup/memory.max` was read. That is right in a container with version 2, but Slurm and systemd put the limit on a group further down.
Under a mocked limit of 100 MiB, `harrow run` took 547. `cpu.max` had the same fault, and version 1 was not read at all.

`node/control_group.cc` now finds the process's groups in both versions, wherever they are mounted, and takes the tightest limit on the way to the root.

- `memory.high` counts, since a process beyond it is throttled almost to a halt.
- What is *available* is each limit less its group's anonymous and shared memory, since the caller's Python, with its arrays, is in the same group.
  `memory.current` was not used: it counts the page cache, and so is near the limit in any job that has read files.
- A `--memory` beyond what the group has free is lowered to 80% of that, with a warning, for `run` and for a node. At first it was held only to the limit, and took 103 MiB of 150 beside a caller that used 100. Refusing would have stopped
  setups that work on small jobs, and obeying ends with the kernel killing the process.
- The sum of a local cluster's caps is not held to the limit, just as it is not held to the host's memory: 1,000 nodes are rarely all full.

It costs a few dozen small reads as a process starts. The tests use made-up trees, and no real group.
