# The sanitizers in format 7

They had not run since many threads, generated kernels and shared memory were added. **They reported nothing, but `make sanitize` was not run whole.**
Both builds were of `5cd422d8`, which has AES-OCB and the pool's new pieces. They ran on five cores of a host whose load was 60 to 240 on 32.

| sanitizers | what | outcome |
|---|---|---|
| thread | the target's tests on real clusters, and `test_many_threads`, `test_instant_jobs`, `test_samples`, `test_symmetry` and `test_backup` | Stopped at 98%. 208 passed, and in three the job was still running after 180 s. |
| address, undefined | the target's tests on real clusters, and three more files | Stopped at about 75%. 67 passed. |
| address, undefined | `test_hostile_input`, whose nodes had not timed their rates within 180 s in that run | 39 passed. |
| address, undefined | `compact-07` of the small night 97011, on six nodes | Right to 5e-15. |
| address, undefined | `base_test`, `wire_test`, and the seeds of all eleven fuzzers | Passed. |
| address, undefined | `execute_test` | No failure in 500 s, after which it was stopped. |

Two more failures under the address sanitizer came with no report. The job that closes `test_bad_input` had one recovery, and should have none.
`test_a_failure_is_one_sentence_and_an_exit_code` twice saw more than one line, and passed when it was run a third time, to show them. Load is the likely cause of all of these, but that was not shown.

## Not covered by those runs

- The other C++ suites, any of them under the thread sanitizer, and fuzzing beyond the seeds.
- Later code: batched products (`loop_nest.cc`), `passes/care.cc`, and changes to layouts. Its build was given up after 11 minutes. `simd.cc` and `tile_moves.cc` each take over four minutes of processor time with these sanitizers.
- What no sanitizer sees: accesses by generated kernels, races between processes in shared memory, and the library inside Python, which such builds leave out.

## Exceptions at any allocation

After the fix of [N993](../bugs/N993-a-planner-was-taken-for-crashed.md), real nodes met a breach at over 43,000 allocations, each in a copy of the process. The eight jobs were two lattices,
environments, samples, and one of each family of the symmetric night. No copy died. `tools/check_unwinding.py` read all sources, and again those that changed up to `3b94a471`. Nothing that it found is left.

## The C++ suites, on later code

Both builds were made again at `fab3f33d`, which has the batched products and the new layouts. They ran on what cores a soak left idle, and were stopped after about half an hour.

| sanitizers | passed | stopped, or not reached |
|---|---|---|
| address, undefined | `base`, `network`, `tensor`, `plan`, `wire`, `store`, `execute`, `node`, `cli`, `forecast`, three quarters of `ledger`, and the fuzzers' seeds | `schedule` |
| thread | `base`, `network`, `tensor`, `wire`, `ledger`, `store` | `plan`, `execute`, `schedule`, `node`, `cli`, `forecast` |

There was one report, which ended the other quarter of `ledger`: an "invalid vptr" of an exception, in the test that allows its process no descriptors. That check probes memory through a new pipe, which it then cannot open.
So we take the report for the sanitizer's own, and the test is skipped in that build. That quarter was not run again.
