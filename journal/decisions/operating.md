# Operating: metrics, versions, one file, Slurm, systemd, and what they cost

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

In another run, 30 pages from each node added 140 to 250 KiB.

## One format number

Records have no tags, so a build that misreads one may not notice. A version in each record would still need code to
read the old ones, and there are none yet. So there is [one number](../../docs/formats/versions.md), checked at three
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

## systemd

The trial boots six containers of a fresh Debian 12 with systemd 252, and types the guide into them. A node killed in a job is restarted and
votes again, and the answer is right. A stopped voter leaves no process, and is replaced. A misspelt setting is not tried again. Threads have the
nicenesses 0, 9, 15 and 19. By hand, `tools/install-packages` ran there through `sudo`, and left all five daemons stopped and disabled.

It found one fault. A name that could not be resolved was a refusal, code 2, which systemd does not restart: a node that came up
before its name server, as after a power cut, stayed down. Now only a name that does not exist is refused. The guide also left out
`systemd-sysusers` and `chown` for an added host, and `ReadWritePaths` for `data` elsewhere.

## What all this costs

13 nodes of 64 MiB rested for 30 s, and then ran three jobs of about 130 GFlop in all, on gangs of 8, 4 and 1, without checkpoints.
Three runs of each row, in rotated order, on 32 cores at a load of 230 to 660. The page's four requests were replayed every 2 s
against one node, and Prometheus's every 15 s against all. Memory is RssAnon plus RssShmem in MiB, and seconds are processor time
of all 13 nodes without etcd. Single figures are medians.

| | idle, not a voter | idle voter | highest in the jobs | seconds at rest | seconds in the jobs |
|---|---|---|---|---|---|
| 4e81c21, before | 2.63 | 3.50 | 20.4 | 1.00; 0.80; 0.89 | 10.3; 5.2; 5.5 |
| 18f75079, plain | 2.90 | 3.90 | 20.6 | 0.83; 1.01; 0.99 | 6.1; 5.4; 5.1 |
| with TLS | 3.09 | 4.41 | 21.3 | 1.08; 0.85; 1.04 | 10.1; 6.1; 5.5 |
| with JSON logs | 2.91 | 4.07 | 20.6 | 0.87; 0.84; 0.97 | 6.7; 4.5; 5.3 |
| with the page | 2.98; its node 3.41 | 3.84 | 20.4 | 1.11; 1.02; 1.07 | 8.7; 5.1; 5.1 |
| with scrapes | 2.98 | 3.96 | 21.0 | 0.86; 1.04; 0.97 | 5.7; 4.6; 5.6 |

So a node has grown by 0.3 to 0.4 MiB, for these and all else in the 192 commits between, and TLS adds 0.2 to 0.6. An open page costs about
0.1 s in 30, and its node 0.5 MiB. TLS took 13% and 8% more in the two calmer runs, in line with [its cost for each byte](security.md). Logs and
scrapes are lost in the noise, but that is large: the runs over 8 s met loads over 600, and a change under 15% would not show.

**The bound.** With TLS, the 21 cases of `tests/test_memory_bound.py`, on six or seven nodes, kept to their bounds. The coordinator of a wide gang does not:

| the highest node in a gang of 120, MiB | bound | plain | TLS |
|---|---|---|---|
| strip of 8 by 20, three runs | 9.4 | 9.7; 9.4; 7.4 | 13.3; 11.2; 12.9 |
| 9 by 12 | 14.5 | 12.1 | 16.1 |
| 10 by 10 | 27.5 | 10.6 | 13.3 |

In the four runs in which I looked, that node was the coordinator and a voter. The median member held under 8 MiB. Adding 4 MiB to every bound would take
it from every pool, also of plain clusters, for the sake of one member. Adding it only with TLS, out of the planning reserve, would leave gangs as they are,
but the planner would have to know of TLS. Neither was built: [the excess is documented](../../docs/security.md#what-tls-costs).
Once it was 0.9 MiB more than is set aside for TLS, and once a plain node passed the bound by 0.3 MiB. Both were far below the cap.

A wrong guess: the first runs showed up to 25 s at rest, and nodes at three times their bound. That was the survey of rates, which on a starved
host can take minutes to succeed. The runs above began after it had.

## Not tried

- `LimitNICE` and `LimitNOFILE` above the host's own: the trial's machine forbade raising a limit, so systemd left them at 0 and
  20,000, and etcd ran at niceness 0, not -10. Nor a host's reboot, or separate machines under systemd.
- The night with and without TLS, the page and the scrapes. Only the small jobs above were timed.
- Slurm on separate machines, with cgroups, at its time limit, with a host that dies, or with `HARROW_INTERFACE`.
- A real processor without AVX2: the test masks Highway's instruction sets. The slow BLAS kernel was caused by hand; its test judges names.
- Of the six alerts, only `HarrowNodeDown` was seen to fire.

## What a drain moves

| what the node has | how it is moved |
|---|---|
| a place in a gang | It leaves at the end of a range, or at a checkpoint taken for the purpose. A job that cannot do without it pauses, and says how many nodes it needs. |
| a job's coordinator | The job restarts under another, and shows as `paused` meanwhile. |
| copies and shards | The repairer moves them. A checkpoint that is being saved is waited for. |
| a vote, or a place in the roster | It votes until its successor does. It leaves the roster, so that no [restart of the ledger](../../docs/ledger.md#restarting-when-there-is-no-quorum) waits for it. |
| the allocator's or the repairer's role | It loses that at once, unless all voters are being drained. |
