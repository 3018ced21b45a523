# The sanitizers and the deployment trials in format 9

Neither had run since format 8. **All trials of `make deployment` passed. `make sanitize` was not run whole.** The parts that ran found three faults, which are fixed:

| fault | found by |
|---|---|
| [Z90](../bugs/Z90-the-address-build-did-not-compile.md): the address build did not compile. | building it |
| [Z91](../bugs/Z91-a-failure-that-could-not-be-printed-aborted.md): a command aborted if it could not print its failure. | the address sanitizer, whose only report this was |
| [Z92](../bugs/Z92-members-freed-twice-at-an-exception.md): eight initializers could free a member twice. | `tools/check_unwinding.py` |

Most runs had eight cores of a host whose load was 120 to 280 on 32. After the first hour, the load fell to about 20.

## How the builds differed from the Makefile's

One file of the scheduler took these seconds of processor time to compile with `-fsanitize=address,undefined`:

| compiler | `-O2` | `-O1` | `-Og` | `-O0` |
|---|---|---|---|---|
| g++ 12 | 46 | 28 | 19 | 19 |
| clang 19, with the standard headers precompiled | | 19 | | 8 |

At that rate the 985 steps of the address build need about ten hours of processor time, which was not available. `simd.cc` and `step_kernel.cc` each need over five minutes. So a wrapper around the compiler chose the options:

- **Address and undefined behaviour.** It instrumented `base`, `network`, `tensor`, `execute`, `proof` and `prepare`, and each other source with at least eight lines added since `a5aaf695`. The other sources were plain, as was most code of the tests themselves.
  About 135 files had `-O2`, and the others `-Og`. At `49b014ba` all of Highway's kernels had `-O2`.
- **Thread.** It instrumented the whole program, about a third at `-O2` and the rest at `-Og`.

So it was not shown that every file compiles with the Makefile's own options.

## Address and undefined behaviour

| commit | what | outcome |
|---|---|---|
| `080f0045` and Z90's fix | `network_test`, `tensor_test`, `proof_test`, `prepare_test`, `execute_test` | 52, 102, 12, 34 and 104 passed. One test of the heap's size skips itself. |
| the same | `plan_test` | 128 passed, and one skips itself. `SlicesThatFitNowhereAreRefusedForThatReason` was stopped after over three minutes. |
| the same | `test_wide` | 44 of 59 passed and one timed out, before the run was stopped. |
| the same | `test_eigenvalues` | 17 of 68 passed before the run was stopped. |
| the same | `test_following` | All 3 passed. |
| the same | `test_parts`, `test_certified_circuits` | 1 and 9 passed, and one of each timed out, before the runs were stopped. |
| the same | `test_a_large_density_matrix_is_bounded_after_one_run` | Stopped after eight minutes. |
| `49b014ba` | `test_sweeps`, `test_evolution`, `test_enclosures` | All 78, 22 and 4 passed. |
| `49b014ba` | parts of `test_shrunk_sectors` and `test_proved_norms`, with the check's gauge | 13 and 6 passed. |
| `49b014ba` | the three that had timed out, and the wide job that loses a node | All 4 passed. |

Each timeout was a job still running after 180 s. The last row had optimized kernels and a quiet host, and the same tests take 7 to 21 s in the plain build.

## Thread

The build was of `080f0045` with Z90's fix. There was no report.

| what | outcome |
|---|---|
| `test_jobs` and `test_restarting_nodes`, as the Makefile selects them | All 18 passed. |
| `test_many_threads`, `test_following`, and the four tests of `test_wide` that are named for a gang or a distributed job | 7 passed, and 2 timed out. |

The two waited 180 s for a job to reach a stage: `test_a_distributed_job_that_loses_twelve_digits_is_right_through_a_kill` and `test_on_smaller_nodes_a_dense_job_goes_on_and_a_sliced_one_says_that_it_begins_again`.
Both pass in the plain build, in 17 and 46 s, and both passed under the address sanitizer. Slowness is the likely cause, but that was not shown.

## Exceptions

`tools/check_unwinding.py` read all sources at `9c7a306c`, and again those that changed up to `49b014ba`. Nothing that it found is left. It needs a finished `make build`, since `page.cc` includes a generated file.

## Deployment

The target's commands were run one by one, so that they could overlap with the builds.

| commit | what | outcome |
|---|---|---|
| `080f0045` | Slurm | All 14 passed. |
| `080f0045` | Prometheus (`test_metrics`) | Both passed. |
| `080f0045` | systemd | Passed, in 69 s. |
| `080f0045` and Z90's fix | `make wheel`, and the wheel on bare Debian 12 and 13 | All 4 passed. It has 40 MB, and is for `manylinux_2_34`. A first try began while the wheel was still being written, and so could not open it. |
| the same | `pip install` of the git URL | Both passed. The build was given the wheel's folder name, so that the compiler's cache served it. |
| the same, and Z91's fix | `make demo` in a fresh clone | 7 of 7 answers were right in 32 s, with one node killed. With a warm cache, all of it took 113 s. |
| the same | the README's example in that clone | It printed -0.5910001 and 2.2e-11, after four minutes on the loaded host. |

## Not covered

- Under the address sanitizer: the C++ suites of `base`, `wire`, `ledger`, `store`, `migration`, `schedule`, `worker`, `node`, `cli` and `forecast`, the fuzzers' seeds, and the Makefile's own list of tests on clusters.
- Under the thread sanitizer: every C++ suite, `test_care`, `test_bad_input`, `test_hostile_input` and `test_command_line`, and the check's gauge, which came later.
- What no sanitizer sees: accesses by generated kernels, races between processes in shared memory, and the library inside Python.
