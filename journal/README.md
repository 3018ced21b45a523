# The journal

One file for each key decision: the problem, the options with their numbers, and what failed. Most
figures were taken on a shared, busy machine, and say so; trust their ratios.

| | |
|---|---|
| **Measuring** | [the baseline](baseline.md); [the peers at their best](peers.md); [the night on separate machines](night-on-machines.md); [the forecast](forecast.md); [the night, against the baseline](night.md); [references for workloads](workload-references.md); [separate machines](separate-machines.md) |
| **Planning** | [order search](order-search.md); [layouts](layouts.md); [cheaper plans](cheaper-plans.md); [splitting gates](splitting.md); [the memory bound](memory-bound.md); [measured rates](rates.md); [resuming at production scale](resume-time.md) |
| **Computing** | [kernels](kernels.md); [the cost around them](tiles.md); [reuse between slices](reuse.md); [exchanges in place](exchanges.md); [moving less, and waiting less](moving-less.md); [what a byte costs, again](bytes.md); [the distributed multiply](distributed-multiply.md) |
| **Accuracy** | [error estimates](error-estimates.md); [thinly spread loss](thinly-spread-loss.md); [hidden symmetry](hidden-symmetry.md) |
| **Moving and keeping bytes** | [transport](transport.md); [HTTP](http-server.md); [TLS, and sealing gang traffic](security.md); [checkpoint redundancy](checkpoint-redundancy.md) |
| **The cluster** | [ledger and voters](ledger-and-voters.md); [exactly once](exactly-once.md); [scheduling](scheduling.md); [sharing a full cluster](sharing.md); [idle cores on a crowded host](idle-cores.md); [control at scale](control-at-scale.md); [the ledger under 1,000 busy nodes](ledger-under-load.md); [why gangs broke on sound machines](busy-members.md); [leases on busy processors](leases-on-busy-processors.md); [uneven shares](uneven-shares.md); [hung threads and disks](hangs.md); [acceptance and collection](acceptance-and-collection.md); [a node's memory](node-memory.md); [the client's failover](client-failover.md); [tokens and quotas](tokens-and-quotas.md); [the status page](status-page.md) |
| **Using** | [the Python client](python-client.md) |
| **Operating** | [metrics, versions, Slurm, systemd and their cost](operating.md) |
| **Checking** | [the history checker](history-checker.md); [checking the checker](checking-the-checker.md); [every soak](soaks.md); [faults on separate machines](faults-on-machines.md); [faults found](faults-found.md); [sanitizers and fuzzing](sanitizers-and-fuzzing.md) |
