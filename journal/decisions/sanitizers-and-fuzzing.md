# Sanitizers, fuzzing and hostile uploads

All runs were on a host with a load of 50 to 700 on 32 cores, so rates and times are pessimistic.

## Uploads against the memory cap

**The problem.** A node allowed the JSON a tenth of its planning memory, and the zip directory as much.
That factor came from real networks. Uploads built to be costly (`tests/hostile.py`) took a node of
64 MiB far over its cap. Peak private memory in MiB, sampled from outside; an idle node holds 3:

| upload | before | after | cause |
|---|---|---|---|
| a million entries, listed in a zip64 record | 306 | 3 | only the plain end record was checked |
| the same, behind a harmless second end record | 273 | 3 | libzip tries every end record in the tail |
| 5 MB of `"output":[0,0,…` | 198 | 22 | 2 bytes become a string in a growing vector |
| 5 MB of line breaks, then a syntax error | 196 | 8 | the parser's message spells each as `<U+000A>`, and is copied |
| 5 MB of distinct labels | 106 | 34 | a hash table and a list |
| 5 MB of `[],` | 100 | 9 | a vector each |
| options of tabs (400 kB before, 300 kB after) | 30 | 4 | as for line breaks; a computing node has 10 MiB to spare |
| options with a list of `{}` | 17, and 17 s | 4, at once | the parser searches the list after each object |

Arrays of 9,000 axes were accepted, and so was bzip2. Now an array has at most 64 axes, as in numpy,
and only deflate is inflated. 40,000 vectors of 4,096 elements peaked at 57 MiB where 46 had been
estimated, because planning also pays for each mode; the estimate now counts them.

**Options.** Only the last was built.
- Raise the factor from 10 to the worst seen, 40: that would refuse real networks with long labels.
- Count the allocator's bytes: it needs hooks under libzip too, and throws at arbitrary places.
- Pay for each tensor, axis, label, token and directory before holding it (`network/allowance.h`). By
  those prices, reading any standard workload costs at most 5.0 MiB, so a computing node still takes it.

The tests assert the cap on an idle node, which may borrow the gang's memory. That the same prices keep
a computing node within its 10 MiB is reasoned, not measured.

**Tried once, and within the cap** (at most 38 MiB): 40,000 tensors on one index, 50,000 scalars, random
graphs of degree 3 to 12 with up to 32,000 tensors, 4,000 tensors of 64 axes, 2^40 slices. 6,000
connections, idle or with unfinished heads, bodies or chunks, brought a node to at most 11 MiB.

## Fuzzing

libFuzzer with the address and undefined-behaviour sanitizers. Clang 14 cannot compile libstdc++ 12's
ranges, so `make fuzz` installs clang 19. A target puts the right checksum on its input, or the fuzzer
would test only the checksum; captures, sums and shards are the exception, where that is the point.

| program | must hold, besides no crash, hang or allocation of 64 MiB | seconds | runs |
|---|---|---|---|
| `network_network` | the promises of `Network` | 115 | 670,000 |
| `network_network_file` | the leaf file matches the structure | 265 | 200,000 |
| `network_leaf_file` | only `Corrupt`; no damaged value | 225 | 1,900,000 |
| `plan_make_plan` | refused, or a valid plan within the cap | 285 | 20,000 |
| `node_submission` | the same, from the JSON of options and structure | 265 | 490,000 |
| `execute_executor` | each small plan that decodes gives the brute-force answer, on a gang of one | 265 | 1,430,000 |
| `execute_capture` | a capture or sum file is `Corrupt`, or gives the right answer | 115 | 500,000 |
| `store_shard_reader` | any placement and damage: an error, or the right bytes | 115 | 150,000 |
| `wire_message` | HTTP in pieces of any size; ranges lie inside the file | 115 | 1,210,000 |
| `schedule_messages` | 21 kinds of record and message decode stably | 115 | 1,720,000 |
| `ledger_log_summary` | etcd's log and snapshot: only `Corrupt` | 225 | 1,070,000 |

**One finding.** A leaf file whose index, with a valid checksum, listed more elements than it had pages
overflowed an offset and threw `Unavailable` instead of `Corrupt`. The index is now checked.

**A wrong guess.** We expected fuzzing to find the memory faults. It found none: its inputs stay under
a few kilobytes, and those faults need megabytes. They came from reading the code.

**A useless first run.** The log's target wrote each record over the last, and ran 376,000 times at a
quarter of its later coverage. `make test` therefore requires every seed to be taken as valid.

These runs are short. Not fuzzed: etcd's JSON replies, the gang's handshake and frames, and what the
scheduler does with a message that decodes but makes no sense (only holders of the secret can send one).

A later run, at 4c881ef, found a wrong answer: a plan that calls its leaves real, given complex ones, dropped their imaginary parts.
A node sets that flag from each job's own leaves, and binds both by digest, so we know of no way there. The executor now checks it all the same,
and the target gives such a plan real leaves, so that the complex step is fuzzed too.
It next found a pointer made from a blocked value's offset, which means nothing and is not checked. The pointer was never used.

The planner's target missed [C1](../bugs/C1-submission-crashes-nodes.md), since it never asked for environments. It now draws those, lattices up to 2^64 elements wide, indices
on most tensors, orders in several parts, and the planner's other options, with a ceiling of one second. On the old code it found C1 within six minutes, and
[C8](../bugs/C8-planning-overruns-the-cap.md)'s table four times. Random inputs to the same target found [N60](../bugs/N60-planner-lists-every-group.md). After that fix it ran ten minutes
without a finding: some 10,600 inputs, on a busy host. For those runs `tensor/simd/simd.cc`, which the planner does not compute with, was built without sanitizers; with them, clang 19 had not finished it after eight minutes.

## Sanitizers

They reported nothing in our code, with no suppressions.

| | address and undefined | thread |
|---|---|---|
| C++ tests | 327 s, with all 10,000 simulated schedules | about 230 s, with 500, as `make sanitize` does for both |
| tests on real clusters, with kills, pauses, restarts and clean stops | 104 | 104 |
| once: the history checker, with damaged links, bad disks and a power cut | 10 faults, 32 jobs | 10 faults, 30 jobs |

`make sanitize` was run whole at 0165921, after most fixes: no report, in 33 minutes on a busy host. The
suites of `tensor`, `execute`, `wire` and `node`, which changed after that, were clean under both at 4bdef0a.

At 83721e3 the thread sanitizer made two reports, both inside libraries whose own atomics it cannot see: OpenSSL decoding a shared
certificate's extensions at their first use, and spdlog making its logger in a test's node. Both now happen before other threads start,
so there is still no suppression. At 158e50c both builds reported nothing, in the 26 C++ suites and 111 tests on clusters.

Memory caps are not asserted there: nodes held up to 750 MB. The checker's only complaints were of that.
Five large contractions in `test_jobs.py` are left out for their time, as are the other test files.

To see that a clean run means something, a race, a leak and an overflow were planted in small programs.
The overflow's report was lost: with g++'s shared runtimes it ignores `log_path` and goes to the node's
log, which is deleted with the cluster. So the runtimes are linked statically.

The pool is one mapping, so it tells the address sanitizer which stretches are free. An overrun from one
live value into the next stays invisible, and so do races inside libcurl, OpenSSL, OpenBLAS and ISA-L.
