# The wheel

Installing Harrow needed root and Debian 12, and pip gave only the client. Most physicists have an account on somebody else's
cluster, often with RHEL 9, and no root. On Debian 13 the build stopped twice: at a package's name, and at a comparison of a
string with a JSON value that the newer library does not accept.

## What was chosen

`make wheel` builds the engine with scikit-build-core, adds Debian's etcd and OpenBLAS, lets auditwheel copy in the shared
libraries (36 of them), and adds every licence. The wheel has 30 MB, and 88 MB once installed.

| question | chosen | not chosen, and why |
|---|---|---|
| Where do etcd and the libraries come from? | Debian's packages, which are what all our tests run on. | Building them in a manylinux image would reach an older glibc, but with versions that we have never tested. |
| What does a plain `pip install .` give? | Only the client, as before. `make wheel` turns CMake on. | Building the engine too would make `make build` compile everything twice, and a laptop that only submits jobs would need a compiler. |
| How does the `harrow` command get on the `PATH`? | A small Python launcher finds the package, and becomes the program in it. | An entry point would also be installed by `make build`, where `.venv/bin/harrow` is a link to the built program, and it would import numpy for every command. |
| Which etcd does a node run? | The one beside its own program, or else the first on the `PATH`. | A setting for it: one more thing to get wrong on 512 hosts. |

etcd is a Go program, linked statically with 57 other packages whose licences are not installed with it. `deploy/wheel/finish.py`
reads their names from Debian's record of the build, and takes each licence from its package.

## pip now builds the engine

The second row above was a wrong choice. A newcomer's first command is `pip install git+URL`. It succeeded, and `harrow.contract` then failed for want of the program.
Both of that row's reasons could be met in other ways: an editable install, which is what `make build` does, skips CMake, and so do systems other than Linux and `HARROW_CLIENT_ONLY=1`.

| if packages are missing | why not, or why |
|---|---|
| Install the client alone, with a warning | pip hides a build's output when it succeeds, so this is the old fault again. |
| Let CMake fail | It names one library at a time, by CMake's name and not Debian's. |
| **Fail before CMake looks for a compiler, with the whole list and the way to the client alone** | The list is the one that `make` installs from. A Debian system with those libraries from elsewhere is refused too; `make wheel` there would also install the packages. |

`tests/wheel/pip_trial.py` tries both outcomes. The full one compiles everything, so it belongs to `make deployment`.

## One symbol stood between us and RHEL 9

We expected Debian 12's C++ runtime to rule out glibc 2.34, since that runtime itself needs 2.36. But a wheel does not carry the
runtime: it uses the system's, and RHEL 9 has that of GCC 11. `objdump -T` showed that the program, etcd and all the libraries need
nothing newer than glibc 2.34, and just one symbol newer than GCC 11: `std::condition_variable::wait`, which both our code and Debian's
spdlog call. The wheel's build links to the old version of that symbol, and compiles spdlog from its headers. auditwheel then
confirms `manylinux_2_34_x86_64`. No system with glibc 2.34 was at hand, so that rests on auditwheel's word.

Within the hour, a new call of `hypot` elsewhere raised the tag to 2.35, and nothing complained. It gets the same cure, and the wheel's trial now checks the tag.

## The version of etcd matters more than we thought

Debian 13 has etcd 3.5.16, where Debian 12 has 3.4.23. We feared for the format of its log, which Harrow reads; that had not changed.
But two of the ledger's tests failed, each for a real difference. Neither test was changed.

**Damage went unseen** (`Steward.FindsOutADamagedMemberOfAnIdleLedger`). The audit compares the voters' hashes at one revision. An idle ledger is compacted right up to its present revision. etcd 3.4 refuses to
hash that one, and Harrow then writes a new revision and asks again. etcd 3.5 answers, but with the hash that it remembered when it compacted.
So all five voters agreed, however damaged one's disk had become since, for as long as the ledger stayed idle. Now the audit also reads the revision before
the one that it hashed, which fails on both versions exactly when the hash may be a remembered one.

**Space was not given back** (`VoterTest.SpaceThatTheLedgerNoLongerNeedsGoesBackToEveryDisk`, in 3 of 6 runs). A voter's database is rewritten once
32 MiB of it are free, going by the size that etcd reports. Our first guess was that 3.5 reports the free space late. Watching the files showed something else:
3.4's file had exactly the size of its pages (41.2 MiB), while 3.5 grows it in steps of 16 MiB (48.2 MiB for 34.2 MiB of pages). The test failed just when a voter had 33.2 MiB of pages,
of which not quite 32 were free. Harrow now counts that step.

So a node accepts only the exact versions that were tested, and not a whole series. It asks `etcd --version` when it starts, and again each time
that it starts etcd, since a package may be upgraded under a running node.

## A wrong answer that only Debian 13 would have given

`make demo` passed on Debian 13, but four C++ tests of checkpoints and one fuzz program did not: what they read back was not what they had written. ISA-L, which computes our
parity shards, expands each coefficient into a table. We made one table for both parity shards and found the second shard's part at 32 bytes a coefficient.
ISA-L 2.31 packs its tables more tightly on processors with the GFNI instructions, so the second parity shard was computed from the wrong bytes, and
got a valid checksum. A job restored from it would have gone on with wrong numbers. Now each shard has a table of its own. Debian 12's ISA-L 2.30,
which the wheel holds, was not affected. The lesson is that a demonstration which works says little about a new system, and the tests must be run there.

## What was tried

- `tests/wheel/trial.py`, on Debian 12 and 13 systems made by debootstrap with only Python, as the user `nobody`: `einsum`, `plan`,
  `harrow limit`, and a `LocalCluster` with TLS that loses a voter between two jobs.
- By hand on Debian 12, as `nobody`, with only the wheel: its Slurm script on a real Slurm, with six nodes on three Slurm hosts of one machine.
- On Debian 13, from a system with only Python and make: `make demo`, with 7 of 7 answers right; all the C++ tests; and seven files of the Python tests
  (`jobs`, `restarting_nodes`, `failing_nodes`, `care`, `operating`, `command_line` and `embedded`), of which 81 passed and one was skipped.

## All the tests, on clean systems

At 1e651a6, on Debian 12 and 13 made by debootstrap with only `git`, `make`, `sudo` and certificates, an ordinary user ran `make demo`, the README's example and `make test JOBS=32`.
The demonstration, the example and the C++ tests passed on both, with nothing installed by hand. Of the 749 Python tests, 7 were skipped, and 5 failed on Debian 12 and 8 on Debian 13.
Both suites ran at once on 14 busy cores, where that number of jobs is meant for 32 each.

| failure | on | cause, and what was done |
|---|---|---|
| A node passed its memory bound. | 13 | [Larger libraries](memory-bound.md#debian-13). The bound now allows for them. |
| The trial `bad_links` crashed. | both | The kernel lets only root overwrite packets. The trial passes as root, and is now skipped for others. |
| A real norm needed no fewer nodes. | both | The form follows the measured rates, and the lattice was so small that one node against two decided. The test now plans a wider one, at nominal rates. |
| A check sent too few bytes. | 12 | One gang took both slices, and so computed their shared steps once. The test's job now has one slice. |
| A mutation no longer applied. | both | The code had moved, and the mutation was updated. |
| Four jobs were still running after 180 s. | 1 on 12, 3 on 13 | Probably the lack of cores, but their logs were not kept. Each passed in one later run with less load, in 54 to 91 s. Unchanged. |
| A member with a full disk was not in the first gang. | 13 | Its log was not kept. In a second run under that load, starved members were dropped as silent or for slow disks, and a gang of two formed, as in the failure. Unchanged. |

Both systems then ran the whole suite once more, with all 32 cores, and so with all eight fault trials. On Debian 13 (140314c) 747 tests passed, and two trials hung: for a user who is not root,
`mount` could not resize their disks. With that mended, 748 passed on Debian 12 (943c297), and one trial crashed, because it had drawn the fault that damages packets. Such a trial is now skipped too. As root all eight pass.

One run of the trials alone, on Debian 13, was beside a compiler on every core, which has a higher priority than the nodes' computing. Two failed: a gang computed for 25 s without a checkpoint, and the jobs took so long to end that a last refused submission counted as 68 s without one.
Nothing was changed for that.
