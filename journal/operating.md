# Operating: metrics, versions, one file, Slurm

## Who reads the cluster's figures

Prometheus scrapes every node. If each page held the queue and the voters, 1,000 nodes would each read the list of
1,000 nodes twice a minute. Three ways out; only the last was built, and the others were reasoned about.

| | against it |
|---|---|
| The caretaker publishes a summary, and every node serves it. | It costs the ledger even if nobody looks, and gives 1,000 copies of each series. |
| Only the caretaker's own page has them. | That page then fails with the ledger, when it is most wanted. |
| A second page on any node, and service discovery marks the one to ask. | Needs a sample configuration. The figures have a gap when the caretaker changes. |

On 13 nodes of a busy host, `/metrics` took 0.7 ms and `/metrics/cluster` 13 ms. The text format takes a few lines of code,
so prometheus-cpp was left out. Work is counted where a member already samples its costs, never in a kernel.
While three jobs ran and a busy node was killed, 488 pages were served, none failed, no counter fell, and no cap was passed.

Median RssAnon of 13 idle nodes, in KiB, in two alternating runs:

| | before | after |
|---|---|---|
| not a voter | 3,014; 2,862 | 2,926; 3,024 |
| voter | 4,412; 3,960 | 4,184; 4,020 |

In another run, 30 pages from each node added 140 to 250 KiB. The night was not timed with and without all this.

## One format number

Records have no tags, so a build that misreads one may not notice. A version in each record would still need code to
read the old ones, and there are none yet. So there is [one number](../docs/formats/versions.md), checked at three
doors, and the price is that a new format needs an empty cluster.

A peer's complaint does not end a node, since it cannot tell which of the two is wrong. Only the ledger and its own
folder do. The folder's mark is checksummed, since one flipped bit in plain text would keep a node out for good.
The tests link a second program with the next number, instead of giving the real one a switch.

## Wrong guesses

- *A slow BLAS slows jobs.* No longer: nodes use their own kernels. With `OPENBLAS_CORETYPE=Prescott` the doctor read
  6 GFlop/s against 65, and it only warns. What would slow jobs is a processor without AVX2, so that is a check of its own.
- *The sample that looks right works.* Prometheus 2.42 got 401 from service discovery until the sample said `type: Bearer`.

## Slurm

Debian resolves a host's own name to loopback, so each task reports its address in a first step. Each task's shell
removes its own data, so that no further step has to start in a job that is being cancelled. The trial has three `slurmd`
of Slurm 22.05 on one host, over TLS: a node killed, a command that fails, and `scancel`. None left a process, data or a secret.

## Not tried

- The unit under a running systemd. Its `ExecStart` ran as the user `harrow`, with its umask and without new privileges,
  for six host names and one file; the guide's commands were followed there. Its sandbox, restarts and limits were only verified as text.
- Slurm on separate machines, with cgroups, at its time limit, with a host that dies, or with `HARROW_INTERFACE`.
- A real processor without AVX2: the test masks Highway's instruction sets. The slow BLAS kernel was caused by hand; its test judges names.
- Of the six alerts, only `HarrowNodeDown` was seen to fire.
