# The journal

`decisions/` has one file for each design decision: the problem, the options with their numbers, and what failed. `measurements/` has the benchmark and fault runs, and `bugs/` each bug with its cause and its fix.
An entry describes
the commit that it names, and [docs/](../docs/architecture.md) describes today's program. Most figures were taken on a shared, busy
machine, and say so; trust their ratios. *Load* is that machine's load average, on 32 cores. Names such as `strip`, `fat` and
`night` are [the standard workloads](../bench/README.md), and *the limit* is the flop rate of zgemm on all cores.

**Start with the ten in bold.** The others refine them.

## Planning

| | what was decided |
|---|---|
| **[Order search](decisions/order-search.md)** | Make trees by sweeps, by bisection and greedily; anneal and slice each; keep the one predicted to be fastest. |
| **[Layouts](decisions/layouts.md)** | Reorder steps that commute, and place the exchanges by a shortest path. Cheap exchanges beat few. |
| [No cliffs](decisions/planner-cliffs.md) | Sweeps are repaired where they are dearest, and meet at the open indices. A refusal comes only after the whole budget. |
| [Cheaper plans](decisions/cheaper-plans.md) | Sweeps turn at the end of a row. Light cones were built, and removed. |
| [Searches that found nothing](decisions/needless-searches.md) | A faster beam, and bounds in place of searches whose results were thrown away. |
| [Planning for less time](decisions/planning-time.md) | Each optional stage is weighed against what it is likely to save. Deep circuits' stretches were already as long as we could make them. |
| [The ends of a sweep](decisions/sweep-ends.md) | The first and last rows are two halves and a matrix product, which no longer costs nodes. A tensor that lives inside a phase is not charged for traffic. |
| [Plans for slow links](decisions/plans-for-slow-links.md) | Mirrors keep a good order, and fusion spares the qubits that tell members apart. Corners sent less, but needed more nodes. Dense lattices were already near their least bytes. |
| [Diagonal gates](decisions/diagonals.md) | Join the indices on which a tensor is diagonal, so that such gates merge, commute and need no exchange. |
| [Fusing diagonal gates](decisions/fusing-diagonals.md) | Each step takes a few qubits through as many gates as their partners allow. |
| [Fewer passes, and longer turns](decisions/fewer-passes.md) | Phases end where passes do. Within a host, members compute first and exchange afterwards. Larger tiles gained nothing. |
| [Fewer pieces](decisions/fewer-pieces.md) | Where nodes share cores, a program is shaped for its aligned gang, and two exchanges share the modes that change. |
| [Rows in parts](decisions/rows-in-parts.md) | A stretch of steps runs once for each value of a few new modes, written out in the program, with two operations that only move. |
| [Splitting gates](decisions/splitting.md) | Split small tensors of low rank, where that is no more than a rounding and saves flops. |
| [Checking a rounded split](decisions/checked-splits.md) | Pairs of runs with shifted halves have the whole network's value as their mean, so it need not be contracted. A doubt falls back to it. |
| [Shortcuts](decisions/shortcuts.md) | Every use of a network's structure, with its premise and why it is stable. |
| [Real norms](decisions/real-norms.md) | Rewrite a ket and its conjugate as a real network: with merged sites for small bonds, and two real halves as one complex tensor for large ones. |
| [A proof for norms](decisions/proof-for-norms.md) | Two small chains stay above the running tensor and its environment, and so bound the error of one run and set its checksums' thresholds. It is the default where it pays. |
| [Finding a symmetry](decisions/finding-symmetry.md) | Each nonzero entry is an equation for the charges, and is eliminated as it arrives. The result is checked against every entry. |
| [The memory bound](decisions/memory-bound.md) | Report two bounds: for the plan's own gang, and for the smallest. |
| [Measured rates](decisions/rates.md) | Time each idle host with the engine's own kernels and transport, and predict from that. |
| [Resuming at production scale](decisions/resume-time.md) | Give a job enough nodes to resume within 60 s, or warn that it cannot. |

## Computing

| | what was decided |
|---|---|
| **[Kernels](decisions/kernels.md)** | Fuse several steps on a tile that stays in cache. |
| [Complex products](decisions/complex-products.md) | Four real multiplications, since three lost up to 55 times more on a quench. Large well-mixed matrices keep three. |
| [Tiles](decisions/tiles.md) | Copy tiles a chunk at a time, and write pieces where their input was. |
| [Many threads in a node](decisions/threads.md) | Each thread takes whole slices or whole blocks where the memory allows, and shares a pass only where it does not. |
| [Reuse between slices](decisions/reuse.md) | Work that a sliced index does not touch is done once for all its values. |
| [Exchanges in place](decisions/exchanges.md) | Computing never waits, and a member receives whenever it has room. |
| [Moving less](decisions/moving-less.md) | The longest-lived indices choose a block's owner, and small pieces share a message. |
| [What a byte costs](decisions/bytes.md) | On loopback the computing thread reads small messages itself. No larger saving was found. |
| [Cheaper exchanges](decisions/cheaper-exchanges.md) | Links keep sending across a place for a checkpoint, and gangs get sizes at which they send less. No cheaper byte was found. |
| [Copying once](decisions/copying-once.md) | Within a host, the receiver reads straight from the sender's memory, so a stale member can harm nobody. |
| [Fewer bits](decisions/fewer-bits.md) | Where links bound a job that is checked in doubles, exchanges send 48 bits a number, with subtractive dither. |
| [Checks on slow links](decisions/checks-on-slow-links.md) | Sectors and the mirror send 48 bits too. Fewer bits for the check would open a hole, and fewer for the answer gain too little. |
| **[The distributed multiply](decisions/distributed-multiply.md)** | SUMMA with one panel streamed and the inner extent split, which sends 1.09 times COSMA's bytes. |
| [Idle cores](decisions/idle-cores.md) | On a crowded host, computing threads move themselves to shorter queues. Binding them lost. |
| [One kernel for four element types](decisions/one-kernel.md) | Rows of one cache line, and lanes changed by transposing. Real and single runs are 2 to 5 times as fast; complex doubles are no faster. |
| [Three multiplications in the passes](decisions/three-in-passes.md) | For well-mixed operands, rounded so that their sums are exact. With tighter loops, complex passes are 7 to 13% faster. |
| [Generated kernels](decisions/generated-kernels.md) | Generate the code for each step of a pass. Passes are 1.2 times as fast with AVX-512; the aim was 1.5. |
| [Parts apart](decisions/parts-apart.md) | Keep real and imaginary parts apart in tiles. Passes are another 1.2 times as fast with AVX2. |
| [Kernels at the limit](decisions/kernels-at-the-ports.md) | The core limits the passes, and not memory. Thirty variants gained at most 1%. |
| [Sharing one block](decisions/sharing-one-block.md) | Without a cluster too, threads share the passes of a small tensor, and change no bit. |
| [Sector tiles](decisions/sector-tiles.md) | Store only the entries that a symmetry allows, and deal them evenly to blocks. Exchanges and checkpoints are unchanged. |
| [Slabs and the mirror](decisions/sector-slabs.md) | Passes use pieces in place, a norm stores half, and circuits follow light cones. Memory is the limit. |
| [Sectors against their aims](decisions/sector-traffic.md) | Less padding, none of it sent, and tiles in chunks. The present figures, beside symmray and YASTN. |
| [The mirror of fermions](decisions/fermionic-mirror.md) | A fermionic norm is its own image up to a sign, which is found from the values. |
| [Audits by repetition](decisions/audits-by-repetition.md) | In sectors and environments, a second run finds a fault, and doing passes twice finds the member. |
| [Environments and slices in sectors](decisions/sector-environments.md) | An adjoint is stored like its tensor, and each slice has its own charges. |
| [Element types outside the kernels](decisions/element-types.md) | The executor moves bytes. A plan is for real or complex doubles, and any run of it can be in single precision. |
| [Environments](decisions/environments.md) | Differentiate the finished program, keep snapshots at narrow places, and read expectation values off identities. |
| [Sweeps](decisions/sweeps.md) | A tree in which a node has several parents gives every length or time from one running tensor. |
| [Eigenvalues](decisions/eigenvalues.md) | Each slice is one product of a Krylov search, whose own polynomial shows that nothing larger was missed. |
| [The dense engine on AVX2](decisions/towards-the-roofline.md) | The roofline of each kind of job, two choices of the planner that gained more than any kernel, and why a chain stays level with numpy. |
| [Kernels and tiles for sectors](decisions/sector-kernels.md) | Generated kernels, and a size of tile for each job. |
| [Moments](decisions/moments.md) | A counter through the sites gives all powers from one network. |
| [Around the kernels](decisions/around-the-kernels.md) | Lanes and pieces are ordered by the cost of their copies. Dense jobs gain up to 17%, and the rest is near the speed of memory. |
| [Passes in sectors](decisions/sector-passes.md) | One kernel for a whole step, and legs in an order that suits both neighbouring passes. |
| [Snapshots on disk](decisions/snapshots-on-disk.md) | A plain file that is lost with its gang; the next gang computes again whatever a checkpoint left out. |

## Accuracy

| | what was decided |
|---|---|
| **[Checked by default](decisions/checked-by-default.md)** | Bound every error by a proof, or measure it by further runs, with a margin that narrows as they agree. |
| [Cheaper checks](decisions/cheaper-checks.md) | Remove the waste from checks, and find a node that miscalculates by audits. |
| [One arithmetic for results](decisions/one-arithmetic.md) | Each entry carries its own error, and one rule judges it where numbers leave. A result keeps its error as a tensor. |
| [What a result claims](decisions/what-a-result-claims.md) | The engine says whether a result is exact, and whether anything could cancel or underflow. |
| [A gauge for every kind](decisions/a-gauge-for-every-kind.md) | Sweeps, environments and the mirror get the check's gauge too. |
| [Repeated gates](decisions/rounding-of-repeated-gates.md) | Each copy of a computed gate is rounded at random, so that the check sees it. |
| [Sure places](decisions/sure-places.md) | An eigenvalue's rank passes only if it is the same wherever in their discs the eigenvalues lie. |
| [One span for both factors](decisions/one-span.md) | A check takes care only where a column and its rows together span over 2^36. |
| [Quick checks](decisions/quick-checks.md) | Change the basis of each sum a little, so that no term is tiny. One contrived network passed it, and lifted sums replaced it. |
| [Lifted sums](decisions/lifted-sums.md) | Two multiply-adds a term keep every small term, with no floor of noise. |
| [Wide arithmetic](decisions/wide-arithmetic.md) | Double-doubles as a type of element, their check, and what must not go wide. |
| [A proof for circuits](decisions/proof-for-circuits.md) | Sampled corrections make each step unbiased, so one run can be certified. |
| [Circuits certified by default](decisions/circuits-certified-by-default.md) | When a certificate is tried; wide circuits, memory, new layouts, and the forecast. |
| [Weights of bonds](decisions/bond-weights.md) | They move into their ends. Three physical jobs lose a third run, and a sector that diagonal matrices enlarge gently is seen. |
| [What no second run can see](decisions/limit-of-a-second-run.md) | X5's remainder has no cure at the cost of one run in doubles: the argument and the construction. |
| [Probing by default](decisions/probing-by-default.md) | Check large jobs in single precision, made sound by a floor of noise and a trail. Audit each pass, and seal tensors between steps. |
| [Guards within passes](decisions/guards-in-passes.md) | Seal, sign and roughen chunks in the cache. Probe real jobs too, excuse blocks that are all noise, and let a plain run answer after a doubt. |
| [Trials against integers](decisions/blind-spots.md) | Try the checks on underflow, small cancellations and absorbed terms, against exact values. |
| [Error estimates](decisions/error-estimates.md) | Always follow the cancellation in each step. That running estimate is all that an unchecked job has. |
| [Thinly spread loss](decisions/thinly-spread-loss.md) | Since replaced: real networks carried a perturbation in their imaginary parts, and complex ones were probed. |
| [Hidden symmetry](decisions/hidden-symmetry.md) | Since replaced: a complex job ran twice if it had a symmetry that no exact zeros enforced. |

## Moving and keeping bytes

| | what was decided |
|---|---|
| **[Transport](decisions/transport.md)** | Our own, on the node's one port. With Gloo, one unexpected message aborted every receiver. |
| [Several streams](decisions/streams.md) | A large node's messages are cut into stripes, for as many streams and threads as it computes with. |
| [Bulk data and control](decisions/bulk-and-control.md) | A sender keeps 50 ms of its measured rate in flight, so that reports and votes never wait behind tensors. |
| **[Checkpoint redundancy](decisions/checkpoint-redundancy.md)** | Reed-Solomon, up to 6+2: it stores 1.34 times the bytes, where copies store 3 times. |
| [Checkpoints at the speed of the hardware](decisions/checkpoint-speed.md) | Send them from pinned memory while the gang computes, in sections, and spill only if the pool needs the room. |
| [Captures cannot be written](decisions/captures-cannot-be-written.md) | The pool hands out no writable memory that a save is reading, and a capture is verified as it is read. |
| [Checkpoints that fit](decisions/checkpoints-that-fit.md) | Keep the narrow places, then add nodes, then warn. A gang writes nothing unless all have room. |
| [Stretches without a checkpoint](decisions/unsaved-stretches.md) | Saving goes before computing, and an overdue checkpoint does not wait for a marked place. |
| [HTTP in 64 MiB](decisions/http-server.md) | Handlers run in three lanes of threads, and a waiting connection has no buffer. |
| [TLS](decisions/security.md) | Nodes sign their own certificates from the cluster's secret. Gang messages got a MAC, and are [now encrypted](bugs/F12-tensors-in-the-clear.md). |
| [Cheaper encryption](decisions/cheaper-encryption.md) | Gang links use the wide AES instructions, and encrypt only what the socket has room for. |
| [What a byte still costs](decisions/what-a-byte-still-costs.md) | A copy within a host is near a core's speed at cold memory. Encrypted TCP costs three times as much. |
| [Acceptance and collection](decisions/acceptance-and-collection.md) | Each file belongs to one job, so a node can delete its own with no clock. |
| [A node's memory](decisions/node-memory.md) | Keep glibc's malloc, with two arenas, and trim it every second. |
| [Large results](decisions/large-results.md) | Sums are counted against the disks, and fetched one at a time. There is a range for each gang while that pays. |

## The cluster

| | what was decided |
|---|---|
| **[Ledger and voters](decisions/ledger-and-voters.md)** | Five etcd members that never trust their own disks. After a power loss, only the three newest logs start. |
| [Shared work](decisions/shared-work.md) | A run gets no more gangs than shorten it noticeably, since each repeats what the slices share. |
| [Backup and restore](decisions/backup.md) | A backup is the archive's snapshots and their files, and a restore only adds. |
| [Preemption](decisions/preemption.md) | SIGTERM is a drain that ends with the process. Checkpoints follow the losses that were seen. |
| [Deleting on evidence](decisions/deleting-on-evidence.md) | Every place that deletes data or confirms a save, with its evidence. |
| [The archive](decisions/archive.md) | Jobs, tokens and quotas are also kept as files on other nodes, so they outlast all five voters. |
| [Salvage](decisions/salvage.md) | `recover` vouches only for what three logs show, and otherwise marks the ledger. |
| [Copied folders](decisions/copied-folders.md) | A file's birth time shows that a folder is a copy. Its log does not vote, unless the whole cluster was copied. |
| [Growing within racks](decisions/growing-within-racks.md) | A gang grows in its own racks, and shrinks rack by rack. The forecast gains little by that. |
| [Old jobs](decisions/old-jobs.md) | Unfinished jobs are listed from the queue, and a backup rereads only the jobs that have changed. |
| [Collecting on records](decisions/collecting-on-records.md) | A file goes only if the ledger says that its job ended, was deleted or was abandoned. That replaced four guards. |
| [A change of plan](decisions/replanning.md) | The upload is the job. A job that needs another plan waits in the queue of submissions, and one transaction replaces its plan. |
| [Following the cluster](decisions/following-the-cluster.md) | How one plan reads another's checkpoint, and when a job asks for that. |
| [Saved work is never thrown away](decisions/keeping-saved-work.md) | No timer deletes work. A job keeps its old plan beside a fresh one, until that has overtaken it. |
| [Saves that advance](decisions/saves-that-advance.md) | A gang that is saving is stopped only for a struck job that would miss its 60 s. |
| [Racks](decisions/racks.md) | Voters, copies and shards each survive two losses, so one rule puts at most two in a rack. |
| **[Exactly-once commits](decisions/exactly-once.md)** | Each range's sum has a key of its own, which one coordinator writes under four conditions. |
| **[Scheduling](decisions/scheduling.md)** | One allocator lends nodes through the ledger, least work first, and each job has a coordinator. |
| [Sharing a full cluster](decisions/sharing.md) | Plan for a share of the cores, let long jobs yield at a checkpoint, and keep two nodes spare. |
| [One priority](decisions/one-priority.md) | One order that does not change with time, one pool of nodes, and one rule of preemption. |
| [The parts of a coordinator](decisions/coordinator-parts.md) | Four advisers share one view of the job. |
| [Fewer rules in the scheduler](decisions/fewer-rules.md) | Each rule was switched off in turn. Those that the verdict and the priority have made needless are gone. |
| [One verdict on health](decisions/one-verdict.md) | The allocator judges from all reports, and writes its verdict into the node's record. |
| [A wide job that was passed](decisions/passing.md) | A start out of turn is taken back after two minutes, so no prediction can starve a job. |
| [Uneven shares](decisions/uneven-shares.md) | Give each member blocks in proportion to its memory and speed, and run the last ranges twice. |
| [Dealing while running](decisions/dealing-while-running.md) | Every exchange waited for the same slow machine. A gang now moves blocks between two operations, with no checkpoint. |
| [The start of a night](decisions/the-start-of-a-night.md) | Planning was not slow: the first job took every node. A new job now leaves room for those still being planned. |
| [Jobs that end together](decisions/ending-together.md) | Who gets idle nodes, when a gang grows, and cheaper regroupings. |
| [Control on 1,000 nodes](decisions/control-at-scale.md) | Members relay a job's inputs, and a large cluster begins only so many submissions at once. |
| [A cheap control plane](decisions/cheap-control-plane.md) | gRPC to etcd, with renewals on a stream. It takes 4.7% of the night, and the aim of 4% with the nodes' threads was missed. |
| [Tiny jobs, full queues and crowds](decisions/instant-jobs.md) | The node that receives a tiny job contracts it. Clients wait for room, and pollers share reads. |
| [Wide gangs](decisions/wide-gangs.md) | Links are made when they are needed, and reports are relayed. |
| [Gangs that wait](decisions/gangs-that-wait.md) | Between hosts, wide gangs were slower than narrow ones. Plans now count what each member delays an exchange. |
| [The ledger under load](decisions/ledger-under-load.md) | In a large cluster, followers serve the nodes, and the voters' hosts do not compute. |
| [The control plane](decisions/control-plane.md) | etcd took 6.7% of a night's cores. Where a stale answer costs only time, ask one member. |
| [Gangs that broke on sound machines](decisions/busy-members.md) | A coordinator forms a new gang before it dismisses the old, and is more patient in a large cluster. |
| [Leases on busy processors](decisions/leases-on-busy-processors.md) | All threads give way to etcd, and a late renewal is left to finish. |
| [Hung threads and disks](decisions/hangs.md) | A node asks the kernel about its own threads, and gives up its lease if one hangs. |

## Using and operating

| | what was decided |
|---|---|
| [The Python client](decisions/python-client.md) | Simplify a circuit before fixing its bits, so that all its amplitudes share one plan. |
| [What a name gives](decisions/what-a-name-gives.md) | A job that restores some problems is a part, and its name is refused with advice. |
| [Samples](decisions/samples.md) | One plan for many sets of values. Tiny ones share a vector's lanes, with a check of their own, and a task judges its own samples. |
| [Inputs in parts](decisions/inputs-in-parts.md) | Real leaves are stored as real, and a member reads only its part from the holders. |
| [Results and many amplitudes](decisions/results-and-amplitudes.md) | Arithmetic on results carries an absolute error. Many bitstrings are one more index, kept out of the circuit's depth. |
| [Observables](decisions/observables.md) | Pack short-range terms in bands, so that a lattice of any size takes a few jobs. Cut circuits to their light cones. |
| [Progress and time left](decisions/progress.md) | Weigh operations by predicted time, and report from inside them. |
| [The client's failover](decisions/client-failover.md) | While a node plans a submission, ask it every 2 s whether it is still there. |
| [Tokens and quotas](decisions/tokens-and-quotas.md) | Trust a token for 3 s. A job's quota is checked by the transaction that creates it. |
| [Greedy users](decisions/greedy-users.md) | Planning stops when its client has gone, and a quarter of the planners is kept for others. Uploads take disk only as they arrive. |
| [The status page](decisions/status-page.md) | It is a client of the API, and asks at most 16 nodes for their memory at a time. |
| [Operating](decisions/operating.md) | One node serves the cluster's metrics, and one number covers all formats. Tried on real Slurm and systemd. |
| [The wheel](decisions/wheel.md) | One file with the engine and etcd, built from Debian's packages. One C++ symbol stood between it and RHEL 9. |
| [Patch releases of etcd](decisions/patch-releases-of-etcd.md) | Try a later one at a node's first start with it, instead of refusing it. |
| [Parsers from libraries](decisions/parsers-from-libraries.md) | toml++ and protozero replace our own, so a configuration file must be valid TOML. |
| [Scratch files without a cluster](decisions/embedded-scratch-files.md) | Refuse what cannot fit the disk. Files have no names, or a second process removes them. |
| [The engine inside Python](decisions/engine-in-process.md) | A C library through ctypes, with scratch files in memory. It keeps plans, threads and executors. |
| [Large arrays without a cluster](decisions/large-arrays-in-process.md) | They are read in place. A lone product needs no plan, and its error is proved. |
| [A basis from the caller](decisions/basis-from-the-caller.md) | The arrays cannot show how a symmray site's states are numbered, so `sample` and `amplitudes` ask. |

## Checking

| | what was decided, or found |
|---|---|
| [The history checker](decisions/history-checker.md) | The recorder, the fault driver and the checker meet only in two files. |
| [Checking the checker](decisions/checking-the-checker.md) | Builds that lack a safeguard must be caught, and each change to a fault test is reviewed. |
| [Every soak](measurements/soaks.md) | All the runs, failed ones too, and the recovery times for each kind of fault. |
| [A soak of 539 faults](measurements/a-soak-of-539-faults.md) | No wrong answer and no job lost, but seven long waits and a lost checkpoint. Also the mutants and a fresh clone. |
| [The promises, checked again](measurements/promises-checked-again.md) | Every run of the independent check and of the soak on the fixed code, and what each violation was. |
| [The fixes, tried independently](measurements/fixes-tried-independently.md) | Other instances of the F bugs, and trials of the new features, with what each found. |
| [Faults on separate machines](measurements/faults-on-machines.md) | All the runs with real power losses, skewed clocks and destroyed machines. |
| [Faults found](bugs/faults-found.md) | Each bug that those runs or a review found, and its fix. |
| [Sanitizers and fuzzing](decisions/sanitizers-and-fuzzing.md) | A parser pays for memory before it takes it; a hostile upload had taken 306 MiB. |
| [References for workloads](decisions/workload-references.md) | Answers are known by construction: isometries, Clifford gates and Kronecker products. |
| [A physical night](decisions/physical-night.md) | Real states repeat a stored cell, so a numpy sweep of a few dozen rows gives their values. |
| [The heavy night](decisions/the-heavy-night.md) | Jobs of eight times a node, real states among them, and a limit from plain TCP. |
| [The nights in format 9](measurements/nights-in-format-9.md) | Beside a5aaf695, with each kind of check. |
| **[Where the night's time goes](measurements/where-the-time-goes.md)** | On 499 machines with one node each, beside the hardware's limit. |
| **[The heavy night, on separate machines](measurements/the-heavy-night.md)** | Jobs of minutes in a full cluster, beside an honest limit, and what stands in the way. |
| [Independent tests of the speed work](measurements/independent-tests-of-the-speed-work.md) | No wrong answer, and five regressions that cost time. |
| [The nights after the speed work](measurements/the-nights-after-the-speed-work.md) | On one host, in alternation with 37f04efe. |
| [Trials of weights, sweeps and eigenvectors](measurements/trials-of-weights-sweeps-and-eigenvectors.md) | Checked independently of the code. They found Z30 to Z34. |
| [Answers as they are used](measurements/answers-as-used.md) | Results' arithmetic, bases and samples, checked independently of the code. |
| [Tries of sweeps and mirrors](measurements/tries-of-sweeps-and-mirrors.md) | No wrong number without an alarm. |
| [A review of the proof for norms](measurements/review-of-the-proof-for-norms.md) | No wrong step, and no bound too low in 30,933 proofs. Its two gaps have since been closed. |
| [A review of the proof for circuits](measurements/review-of-the-proof-for-circuits.md) | The theorem holds, but two faults lay at its edges. |
| [A review of both proofs, as defaults](measurements/review-of-both-proofs-as-defaults.md) | No limit was too low in 15,000 trials. Two faults of a processor went unseen, and are fixed. |
| [Faults against the new kinds of job](measurements/faults-against-the-new-kinds-of-job.md) | Changes of plan, wide runs, eigenvalues, parts, the upgrade from format 8 and repeated backups. They found Z20 and Z21. |
| [Faults after the proofs and the cheaper saves](measurements/faults-after-proofs-and-slow-saves.md) | 84 faults, two rolls from a5aaf695 and a half-upgraded cluster: no wrong answer and no loss. |
| [Trials of lifted sums, wide runs and eigenvalues](measurements/trials-of-lifted-sums-wide-runs-and-eigenvalues.md) | Tuned networks and real states against exact references. They found Z10 to Z13. |
| [Timeouts on a starved host](measurements/timeouts-on-a-starved-host.md) | Three fault tests ran out of time at a load of hundreds, and are no slower than before. |
| [The mirror for speed](decisions/mirror-for-speed.md) | A large norm without a symmetry keeps half of each tensor, where that is predicted to be faster. |
| [Luck with sweeps](decisions/luck-with-sweeps.md) | A small network whose sweeps differ tenfold draws more, and a huge, thin one stops after its first. |
| [A speed limit](decisions/speed-limit.md) | Tests hold their nodes to a flop rate, so that jobs last on any processor. |
| [A shorter run of the tests](decisions/shorter-tests.md) | The tests mostly wait, so run more of them side by side, the longest first. |

## Measuring

| | what was decided, or found |
|---|---|
| [The night in format 7](measurements/the-night-in-format-7.md) | 1.1 to 1.3 times the jobs an hour of e27441a8. Twice that needs fewer flops. |
| [The night, profiled last](measurements/the-night-profiled-last.md) | Wide lattices take 12% less, and the night 1 to 5%. Multiplying is 53% of it. |
| [The final timings of format 7](measurements/final-timings-of-format-7.md) | The night at 1.8 times e27441a8, and the symmetric night at 6. |
| [Tries at the new parts](measurements/tries-at-the-new-parts.md) | A contrived network passed the probe, and a second backup erased a result. Both are fixed. |
| [The baseline](measurements/baseline.md) | Speed is measured against `fbad079`, where the workloads were frozen. |
| [The night with every answer checked](measurements/checked-night.md) | Faster than before where the networks have structure, and slower where they hide it. Every run, a profile, and what holds it back. |
| [The night, timed again](measurements/night-timed-again.md) | The latest figures beside their targets, with every run. The checked night is 1.3 times as fast as the baseline's unchecked one. |
| [What the fixes cost](measurements/what-the-fixes-cost.md) | The small night takes about a sixth longer. Each change of format, and what an operator must do about it. |
| [The night](measurements/night.md) | Every run against the baseline, a profile, and why two threads share a core. |
| [One job](measurements/one-job.md) | Every run of the single workloads against their targets. |
| [The peers at their best](measurements/peers.md) | How cotengra, Cyclops, Qulacs and Aer were tuned, and three comparisons with them. |
| [Unchecked jobs, and TBLIS](measurements/unchecked-and-tblis.md) | On a Zen 3, 1.2 to 1.4 times as fast as e27441a8, and 1.4 to 2.4 times as fast as TBLIS. |
| [The planner](measurements/planner.md) | Its orders beside sweeps by hand and the public planners, its own time, and its memory bound beside measured peaks. |
| [One job on separate machines](measurements/separate-machines.md) | `strip` and `fat` scale, and the network sets their pace. |
| [The night on separate machines](measurements/night-on-machines.md) | Each of 64 machines gave 94% of what each of 16 did. 1,000 nodes overwhelmed the ledger at first. |
| [4,096 nodes](measurements/four-thousand-nodes.md) | Eight small nights at once were right. A status took 312 ms at the 99th percentile. |
| [A norm of 2.47 TB](measurements/large-run.md) | Right on 104 machines, through the loss of one. It resumed in 28 s, and showed that sound members were dropped for a few shards too many. |
| [Where links stand idle](measurements/overlap.md) | Send windows shrank for no reason, and the survey was unlike an exchange. On capped links a job takes 1.2 times its sending. |
| [The forecast](measurements/forecast.md) | Predict production with the real scheduler and model gangs. That showed five bad decisions. |
| [The scheduler's rules](measurements/what-the-schedulers-rules-earn.md) | 24 rules were turned off in turn, and one could go. |
| [The accuracy trials in format 7](measurements/accuracy-trials-in-format-7.md) | No miss by default, with probes or with 48 bits. One in samples, which is fixed. |
| [The night with probes](measurements/the-night-with-probes.md) | About 1.6 times the jobs an hour of format 6. |
| [The sanitizers in format 7](measurements/sanitizers-in-format-7.md) | No report, in a partial run. No crash at 43,000 ended plannings. |
| [The fixes of format 8](measurements/what-the-fixes-of-format-8-cost.md) | The small night runs at 0.78 of its pace in format 7. |
| [The soak against known bugs](measurements/the-soak-against-known-bugs.md) | Its new jobs and episodes report five bugs of 92f3e52a, and none on the mended program. |
| [Tests checked for easing](measurements/tests-checked-for-easing.md) | The eased tests are restored, and every later change to a test has a verdict. |
| [Faults in format 9](measurements/faults-in-format-9.md) | 125 faults under 919 jobs, and two rolls from format 8: no wrong answer and no loss. |
| [Trials against the quick check](measurements/trials-against-the-quick-check.md) | Mixing could shrink away a sector that the answer dropped. Ordinary work has no new alarm. |
| [Tries under the default settings](measurements/tries-under-the-defaults.md) | Independent trials of format 9's new paths. |
| [The peers in format 9](measurements/peers-in-format-9.md) | Checked, 1.2 to 2.6 times as fast as cotengra with TBLIS. The disguised night gains 1.10. |
| [A first reading of the manual](measurements/a-first-reading-of-the-manual-in-format-9.md) | Every task was done from the manual alone. Three sentences were wrong, and two faults were found. |
| [The sanitizers and deployment in format 9](measurements/sanitizers-and-deployment-in-format-9.md) | Every deployment trial passes. A partial run of the sanitizers found three faults. |
| [A closing check of answers](measurements/closing-check-of-answers-in-format-9.md) | 4,444 trials: none of 906 errors above the tolerance was missed. |
| [Have earlier faults come back?](measurements/closing-check-of-old-faults-in-format-9.md) | None has: 167 of 170 reproducers pass. Stored data of formats 6 to 8 opens. |
| [The closing soak of format 9](measurements/the-closing-soak-of-format-9.md) | 791 faults under 4,318 jobs: no wrong answer, and no job or result lost. Three new faults, and five long waits. |
| [Independent tests for format 10](measurements/independent-tests-for-format-10.md) | What they found in format 9 and in its first fixes, the verdicts on changed tests, and the leads that are left. |
| [What the first fixes of format 10 cost](measurements/what-the-fixes-of-format-10-cost.md) | No cost shows in the physical night. |

## Bugs

One file for each bug that was found at or after `6b9627d`: who found it, how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
L is lost data, V a ledger that stops or lies, W a wrong number, C a crash, a security hole or a valid job turned away, S a job that stands still, and T a fault of the tests.
N marks one that was found while the others were being fixed, and F one that was found in `e27441a8`. Of those found in `92f3e52a`, A is a wrong answer, D lost data, H a crash or a stall, G a guard that leaks, and B or R any other. The names of those found in `37f04efe`, which has format 9, begin with 9. Those that are still open are in [the known issues](../docs/known-issues.md).

| bug | what happened |
|---|---|
| [L1](bugs/L1-two-damaged-disks.md) | Two damaged disks and a power cut destroyed a result on all five voters |
| [L2](bugs/L2-etcd-crash-during-restart.md) | One crash of etcd during a restart lost an accepted job |
| [L3](bugs/L3-checkpoint-of-absent-holders.md) | A confirmed checkpoint was thrown away while its holders were merely away |
| [L4](bugs/L4-repair-through-own-disk.md) | A result too large for the voters' disks was never repaired |
| [L5](bugs/L5-hopeless-blob.md) | One blob that could not be repaired stopped the repair of all later jobs |
| [L6](bugs/L6-scrub-reads-cache.md) | The scrub read the page cache, and not the disk |
| [L7](bugs/L7-folders-without-identity.md) | Folders had no identity, so the collector erased sound results |
| [L8](bugs/L8-retired-voters-revive-an-old-ledger.md) | Retired voters revived an old ledger, and the true one was deleted |
| [L9](bugs/L9-too-few-voters.md) | `--voters` with two addresses gave a ledger that two failures destroyed |
| [L10](bugs/L10-output-not-written.md) | Commands exited with 0 though their output had not been written |
| [L11](bugs/L11-cleaning-up-too-much.md) | Cleaning up deleted what was not its own |
| [L12](bugs/L12-recover-after-addresses-moved.md) | After addresses had moved, `harrow recover` deleted every copy of the ledger |
| [L13](bugs/L13-copied-folder.md) | A copy of a local cluster ran on the original's folders |
| [V1](bugs/V1-learner-remembers-its-leader.md) | A learner kept the ledger down for good |
| [V2](bugs/V2-removed-before-successor.md) | Two failures stopped the ledger for good, because a healthy voter was removed before its successor voted |
| [V2b](bugs/V2b-trial-under-load.md) | The trial of rolling restarts, and of drains with two kills, on real processes under load |
| [V3](bugs/V3-member-skips-writes.md) | A member that skipped every write was never found out |
| [V4](bugs/V4-paused-manager.md) | Pausing the leader's node, but not its etcd, stopped all replacement of voters |
| [V5](bugs/V5-deposed-manager.md) | A deposed manager woke and removed a second voter, so the quorum was two |
| [V6](bugs/V6-restart-chooses-an-unreachable-voter.md) | Every restart chose the same voter, whose etcd nobody could reach |
| [V6b](bugs/V6b-bad-candidates.md) | Two bad candidates were invited in turn for ever, while healthy nodes stood by |
| [V7](bugs/V7-recover-reports-success.md) | `harrow recover` reported success from a disk that never served |
| [V8](bugs/V8-space-alarm.md) | etcd's alarm for lack of space stopped the ledger for good |
| [V9](bugs/V9-founders-name-is-gone.md) | A retired founder's name that no longer resolved kept every node from starting |
| [W1](bugs/W1-plain-circuits.md) | Ordinary circuits got wrong amplitudes, or crashed `amplitudes` |
| [W2](bugs/W2-underflow-grows-back.md) | A sector that underflowed and then grew back was dropped, with no alarm |
| [W3](bugs/W3-forked-workers.md) | Workers forked from a client got each other's results |
| [W4](bugs/W4-check-cancels-to-zero.md) | The check passed one wrong result in five, when its own sum cancelled to exactly zero |
| [W5](bugs/W5-qasm-and-qsim.md) | Valid OpenQASM and qsim were misread, with no alarm |
| [W6](bugs/W6-qiskit-synthesis.md) | qiskit's gates were replaced by its approximations of them |
| [W7](bugs/W7-quimb-circuits.md) | A quimb circuit was rebuilt as another one, or taken with truncated gates |
| [W8](bugs/W8-site-on-several-tensors.md) | `expectations` was wrong if a site's index lay on several tensors |
| [W9](bugs/W9-reused-key.md) | A key that was used again for another network gave the first network's number |
| [W10](bugs/W10-name-means-another-job.md) | A job's name meant an older job, or a deleted one that had come back |
| [W11](bugs/W11-enclosure-loses-underflow.md) | The enclosure and the proof lost underflows, and gave 0 with an error of 0 |
| [W12](bugs/W12-absorbed-terms.md) | Small terms that a long sum absorbed were lost alike in every run |
| [W13](bugs/W13-wide-types.md) | Long doubles and large integers were rounded before any check |
| [W14](bugs/W14-jax-range.md) | `harrow.jax` gave 0, infinity or NaN for values in range, and its gradient refused a given order |
| [W15](bugs/W15-atol-accepts-infinity.md) | `atol` accepted an infinite error |
| [W16](bugs/W16-pull-back-unchecked.md) | Turning a real form's environments back rounded outside the check |
| [W17](bugs/W17-unchecked-read.md) | A small result or sum was kept from one read, and checked on another |
| [W18](bugs/W18-replaced-entry.md) | With a name twice in an .npz file, Harrow read the first entry and numpy the last |
| [W19](bugs/W19-tree-of-another-layout.md) | A tree made for another order of axes chose which indices were open |
| [W20](bugs/W20-transpose-undone.md) | `.T` of a result was undone in arithmetic |
| [C1](bugs/C1-submission-crashes-nodes.md) | One submission crashed node after node, until the ledger had no quorum |
| [C2](bugs/C2-planning-ignores-its-stop.md) | Unpacking and layout went on after their client had gone, and held the memory that gangs needed |
| [C3](bugs/C3-unread-replies.md) | A stranger or a user who did not read their replies broke every running job |
| [C4](bugs/C4-lock-out.md) | Idle connections with no token, or one user's waiting requests, locked everyone out |
| [C5](bugs/C5-planted-folder.md) | Another user of the host got etcd's key by making the data folder first |
| [C6](bugs/C6-impostor.md) | A plain cluster sent its secret to whoever listened at a dead node's address |
| [C7](bugs/C7-token-in-the-clear.md) | The Python client sent its token to other hosts in the clear |
| [C8](bugs/C8-planning-overruns-the-cap.md) | Planning took a node of 64 MiB to 260 MiB |
| [C9](bugs/C9-running-job-keeps-submissions-out.md) | One running job kept others from being accepted |
| [C10](bugs/C10-valid-jobs-refused.md) | Valid jobs were refused, or got 500 |
| [C11](bugs/C11-results-fill-every-disk.md) | One user's results filled every disk, and nobody could submit |
| [C12](bugs/C12-many-jobs.md) | Jobs could not be listed once some ten thousand were kept |
| [C13a](bugs/C13a-name-controls-terminal.md) | A job's name could control the administrator's terminal |
| [C13b](bugs/C13b-numpy-transpose.md) | `np.transpose`, `np.moveaxis` and `np.sum(keepdims=True)` raised on a result |
| [C13c](bugs/C13c-bits-depend-on-threads.md) | The bits of a large product depended on a node's threads |
| [C13d](bugs/C13d-files-from-the-future.md) | Files dated in the future were never collected |
| [S1](bugs/S1-deadlock-on-sums.md) | Jobs deadlocked on each other's partial sums, with no fault |
| [S2](bugs/S2-small-disks.md) | A job circled among small disks for ever, beside idle nodes that had room |
| [S3](bugs/S3-coordinator-cannot-commit.md) | A coordinator that could not commit held its job for ever |
| [S4](bugs/S4-bad-link.md) | One link that was bad, but not cut, held a job |
| [S5](bugs/S5-half-dead-node-as-room.md) | A half-dead node counted as room |
| [S6](bugs/S6-struck-job-waits.md) | In a full cluster, a struck job waited for another job's end |
| [S7](bugs/S7-recall-without-deadline.md) | A recall had no deadline |
| [S8](bugs/S8-two-cut-off-nodes.md) | Two cut-off nodes that reached each other held a job |
| [S9](bugs/S9-relays-in-a-circle.md) | Nodes that relayed a job's inputs waited for each other |
| [S10a](bugs/S10a-cut-off-member-saves-nothing.md) | A member that was cut off was not blamed for its failed saves |
| [S10b](bugs/S10b-one-full-disk.md) | One full disk stopped all checkpoints |
| [S10c](bugs/S10c-long-operation.md) | No checkpoint was taken within one long operation |
| [S10d](bugs/S10d-silent-holder.md) | A save waited 15 s for a silent holder, and without limit for one that trickled |
| [S11](bugs/S11-passed-without-limit.md) | A wide job was passed without limit |
| [S12](bugs/S12-made-way-and-waits.md) | A job that made way "briefly" waited for the whole life of others |
| [S13a](bugs/S13a-stale-mark.md) | A pause of etcd's leader left a mark in the ledger, and that node's drain never ended |
| [S13b](bugs/S13b-drain-gives-false-reason.md) | A job that a drain had paused said that the node was dead |
| [S14a](bugs/S14a-sum-of-absent-holders.md) | A committed sum was withdrawn while its holders were merely away |
| [S14b](bugs/S14b-two-nodes-of-one-id.md) | Two live nodes with one id evicted each other without end |
| [S14c](bugs/S14c-slow-disk.md) | A slow disk could slow a job without limit, and without a word |
| [S14d](bugs/S14d-spinning-thread.md) | A looping thread could hold a job for hours on a large node |
| [S14e](bugs/S14e-slow-resume.md) | A job whose checkpoint is too large for its hardware cannot resume in 60 s (open) |
| [S14f](bugs/S14f-wide-gang-does-not-form.md) | A wide gang could fail to form on sound machines |
| [T1](bugs/T1-member-dropped-under-load.md) | A test of checkpoints' room failed on a busy machine, with 8 of its 10 members left |
| [T2](bugs/T2-eased-trials.md) | Three things in the fault trials had been eased after they failed |
| [T3](bugs/T3-never-run.md) | The sanitizers, the fuzzers and the mutants had not been run on this code |
| [T4](bugs/T4-what-the-soak-lacked.md) | The soak reported none of the bugs that lost data or stopped the ledger |
| [N10](bugs/N10-unregistered-after-a-recovery.md) | After a recovery, a node could stay out of the cluster for good |
| [N11](bugs/N11-only-the-removed-voter-knows.md) | Two failures just after a sixth voter's removal could stop the ledger for good |
| [N12](bugs/N12-four-voters-lose-two-disks.md) | Four voters that lost two disks waited for the operator |
| [N13](bugs/N13-voters-interrupt-a-long-copy.md) | A restart that had to copy a log for over 3 s never ended |
| [N14](bugs/N14-torn-snapshot.md) | A snapshot that a power cut had torn made a sound disk count as damaged |
| [N15](bugs/N15-etcd-that-is-slow-to-start.md) | An etcd that needed over 30 s to start would be stopped for ever |
| [N20](bugs/N20-cut-from-leader.md) | A sound voter stopped its own member when the leader had lost its link to it |
| [N21](bugs/N21-unread-entries.md) | One read that timed out let copies of a damaged member outvote the sound ones |
| [N22](bugs/N22-damage-that-all-share.md) | Once all voters shared a damaged entry, one more flipped bit stopped their repair for good |
| [N23](bugs/N23-recovered-ledger-stays-alone.md) | A young ledger that was recovered from a damaged disk got no more voters, and so took no job |
| [N24](bugs/N24-join-that-never-ends.md) | A manager that could not pass its audit kept the lead for as long as there was a learner |
| [N25](bugs/N25-silent-voters-in-turn.md) | Two tests of the voters ran out of time on an overloaded host, and each silent voter slowed every step of a repair |
| [N30](bugs/N30-repair-spoils-shards.md) | The repair of a checkpoint could replace good shards with wrong ones |
| [N31](bugs/N31-checkpoint-from-an-unchecked-read.md) | A checkpoint was sent from one read of the disk, and checked on another |
| [N32](bugs/N32-readers-blamed-for-holders.md) | A job stood still while its members were blamed for a checkpoint that none could read |
| [N33](bugs/N33-own-disk-costs-a-checkpoint.md) | A sound checkpoint was thrown away for what a member's own disk misread |
| [N34](bugs/N34-no-room-to-supersede.md) | On tight disks, a checkpoint that was set aside kept its job from ever saving again |
| [N35](bugs/N35-unreadable-copy-removed.md) | A copy that could not be read for a while was removed, even the last |
| [N36](bugs/N36-result-through-a-small-disk.md) | A result cannot be downloaded through a node whose disk has no room for it |
| [N37](bugs/N37-restart-beside-a-dying-node.md) | A node that was restarted at once after a kill was refused its own folder |
| [N40](bugs/N40-extra-index-of-initial-state.md) | A further open index of a circuit's initial state was summed without a word |
| [N41](bugs/N41-shared-arrays.md) | Changing the arrays of an `amplitude_network` changed the circuit's later amplitudes |
| [N42](bugs/N42-two-archives-in-one-file.md) | Of two archives in one file, Harrow read the first and numpy the last |
| [N43](bugs/N43-transpose-by-numbers.md) | `rho.transpose(1, 0)` was undone in arithmetic if the labels were 0 and 1 |
| [N44](bugs/N44-controlled-evolution-refused.md) | A controlled time evolution whose time was assigned later was refused, even if its terms commute |
| [N45](bugs/N45-name-in-the-progress-bar.md) | A job's name could still control a terminal, through Python's progress bar |
| [N46](bugs/N46-local-cluster-ends-a-later-one.md) | A `LocalCluster` took down a later cluster in its folder |
| [N47](bugs/N47-keys-that-no-header-holds.md) | An idempotency key such as "β = 0.4" could not be sent, and one that ends in a space looked like an outage |
| [N48](bugs/N48-qasm-ranges-refused.md) | OpenQASM 3's `c[0:1] = measure q[0:1]` and `pow(a, b)` were no longer read |
| [N49](bugs/N49-order-of-a-trees-output.md) | A tree's order of the open indices was dropped, which transposed the result |
| [N50](bugs/N50-equal-steps-round-alike.md) | Hundreds of equal steps were rounded alike, and one estimate in thirty was too low |
| [N51](bugs/N51-hidden-bias-of-short-sums.md) | A bias of many short sums passed the check in single precision |
| [N52](bugs/N52-alarms-near-underflow.md) | A right result raised `Inexact` if numbers that matter were close to underflow |
| [N60](bugs/N60-planner-lists-every-group.md) | Pricing a huge multiply took gigabytes |
| [N61](bugs/N61-misread-option.md) | One misread bit changed a job's options |
| [N62](bugs/N62-one-user-fills-the-ledger.md) | One user's tiny jobs, or mere repeats of one, could fill the ledger, and nobody could submit |
| [N63](bugs/N63-downloads-fill-every-disk.md) | One user's downloads of their own results filled every disk |
| [N64](bugs/N64-crash-blamed-on-a-bystander.md) | A node that was aborted, or crashed in other work, got a valid job refused for an hour |
| [N65](bugs/N65-tensors-fill-every-disk.md) | The tensors of one user's running jobs filled the disks |
| [N66](bugs/N66-two-tests-that-raced.md) | Two tests raced with a node that was still clearing up |
| [N90](bugs/N90-dagger-of-a-dropped-gate.md) | `dagger=True` on a gate that quimb's split drops was missed |
| [N91](bugs/N91-large-disk-is-not-taken-back.md) | A struck job waited for another's end, beside idle nodes whose disks were too small for it |
| [N92](bugs/N92-two-struck-jobs.md) | Of two struck jobs, one waited for the other to resume, or was stopped for it |
| [N93](bugs/N93-suspect-lent-to-and-fro.md) | A sound job was regrouped every two seconds while another waited beside a half-dead node |
| [N94](bugs/N94-vain-tries-stop-others.md) | A job that failed again and again kept another from ever ending |
| [N95](bugs/N95-half-dead-node-handed-round.md) | In a full cluster, a half-dead node was handed from job to job |
| [N100](bugs/N100-base-changed-by-qpy.md) | A controlled gate from a QPY file got a wrong amplitude |
| [N110](bugs/N110-stale-views.md) | After two damaged voters had been replaced, no job ran, and a node that served was not listed |
| [N120](bugs/N120-writes-on-two-disks.md) | A restart could leave three voters, which confirmed writes that were on only two disks |
| [N121](bugs/N121-passing-read-errors.md) | One failed read made a sound log count as lost, and a confirmed write could go with it |
| [N122](bugs/N122-wandering-lead.md) | On an overloaded host the ledger's lead moved again and again |
| [N123](bugs/N123-managers-clocks.md) | A leader whose member missed a probe now and then never found a silent voter |
| [N124](bugs/N124-entry-check-cut-short.md) | An entry check that ran out of time counted as clean |
| [N125](bugs/N125-learner-of-a-large-ledger.md) | A ledger whose database took over 60 s to copy could never gain a voter |
| [N126](bugs/N126-revived-ledger-deletes-results.md) | Nodes deleted the newer results on the word of a ledger that retired voters had restarted |
| [N140](bugs/N140-sums-within-a-tensor-round-alike.md) | Sums within one tensor were rounded alike in every run, and estimates were too low |
| [N141](bugs/N141-small-part-of-a-complex-product.md) | A check dropped the small term of a complex product, just as the answer did |
| [N142](bugs/N142-quotient-of-a-wide-divisor.md) | Dividing a result by a tensor that spans over 308 decades gave infinity or NaN |
| [N160](bugs/N160-small-change-by-qpy.md) | A small change that QPY made to a controlled gate gave a wrong amplitude |
| [N161](bugs/N161-valid-text-refused.md) | Valid OpenQASM, and quimb's dialect of qsim, were refused |
| [N162](bugs/N162-key-and-memory-order.md) | The same values in Fortran order were refused under their key |
| [N163](bugs/N163-name-that-speaks-of-a-reversal.md) | A controlled evolution named "time_reversed" became a Trotter step |
| [N164](bugs/N164-complex-exponent.md) | The imaginary part of a quimb network's exponent was dropped |
| [N165](bugs/N165-tree-for-other-order-of-tensors.md) | A tree for the same labels on tensors in another order transposed the result |
| [N180](bugs/N180-a-minute-in-which-nobody-asked.md) | The checker reported a minute without submissions as a minute of refusals |
| [N181](bugs/N181-made-way-without-saying-so.md) | Among unequal nodes, a job that had made way did not say so |
| [N182](bugs/N182-waiting-for-a-gang-with-nothing-to-save.md) | A recall waited out its whole deadline for a gang that had nothing to save |
| [N183](bugs/N183-slow-ways-off-a-half-dead-node.md) | Five ways in which a job stayed too long with a half-dead node |
| [N184](bugs/N184-drains-and-planning-as-failures.md) | Planning could starve a job, and a drain could cost a third job its work |
| [N200](bugs/N200-shards-repaired-late.md) | A checkpoint's lost shards could stay unrepaired for five minutes or longer, and the log called it protected |
| [N201](bugs/N201-recovery-erased-forgotten-results.md) | After `harrow recover` from an older log, the collectors erased the results of the jobs that it had forgotten |
| [N202](bugs/N202-store-without-identity.md) | A store that outlasted its node's folder could be erased by another cluster |
| [N203](bugs/N203-same-misread-twice.md) | A disk that gave the same wrong bytes twice lost its copy for good |
| [N204](bugs/N204-stamped-voters-founded-again.md) | First voters that had lost only their `ledger` folders founded a new ledger, and then refused it |
| [N205](bugs/N205-room-made-at-the-furthest-checkpoint.md) | On tight disks a job gave up its furthest checkpoint before it had saved a later one |
| [N206](bugs/N206-narrowed-capture-kept-old-shards.md) | A checkpoint that was repaired in a narrower code kept its old shards, and a restore did not follow a repair |
| [N207](bugs/N207-held-thread-froze-its-node.md) | Tests that hold a job still sometimes froze a whole node, and gangs broke before the test's own fault |
| [N240](bugs/N240-slow-node-computes-snapshots-again.md) | A job of environments took 68 s to resume, on a node that was ten times too slow |
| [N260](bugs/N260-holes-in-the-heap.md) | A node that planned, coordinated and computed went over its memory cap |
| [N261](bugs/N261-tests-of-links-crowd-out-calls.md) | A large gang's tests of its links kept other nodes' calls from the member that it waited for |
| [N262](bugs/N262-fuzzers-did-not-compile.md) | `make fuzz` did not compile, and `make mutants` let one mutant pass |
| [N320](bugs/N320-ledger-waits-for-retired-nodes.md) | After a power cut the ledger waited for good for nodes that had been drained and stopped |
| [N321](bugs/N321-ledger-waits-at-old-addresses.md) | After a power cut the ledger waited for good for nodes that were back at other addresses |
| [N322](bugs/N322-empty-log-for-the-wrong-disk.md) | A restart tried for ever to begin an empty log on a disk that took no writes |
| [N340](bugs/N340-quotient-loses-small-entries.md) | Dividing a result by any number turned its smallest entries to zero |
| [N341](bugs/N341-slow-check-of-dense-products.md) | The check of large matrix products took twice as long as predicted |
| [N342](bugs/N342-rounded-sum-passes-for-exact.md) | The rounded sum of a lone tensor had an error estimate of exactly 0 |
| [N343](bugs/N343-complex-quotient-of-subnormals.md) | A complex quotient of two subnormal entries was far outside its estimate |
| [N360](bugs/N360-whole-angles-in-quimbs-dialect.md) | In quimb's dialect of qsim, a whole angle was taken for the qubit |
| [N361](bugs/N361-request-dropped-by-two-threads.md) | Two threads could free one request, if it was recalled just after its connection had timed out |
| [N362](bugs/N362-entry-with-two-names.md) | An entry of an .npz file with two names was another tensor to Harrow than to numpy |
| [N380](bugs/N380-struck-while-making-way.md) | A job that was struck as it made way, or just after a long pause, was not owed its minute |
| [N400](bugs/N400-too-few-blocks-for-the-disks.md) | A job was given more nodes for its checkpoints, and still never saved one |
| [N401](bugs/N401-damaged-files-outlast-their-job.md) | A damaged copy of a finished job's network, plan or sum kept its room until the job was deleted |
| [N402](bugs/N402-shards-rebuilt-by-one-node.md) | One node rebuilt all of a checkpoint's lost shards (the largest can still take over 120 s) |
| [N403](bugs/N403-test-took-an-old-gang-for-the-resumed-one.md) | A test took a gang from before its fault for the one that had resumed |
| [N420](bugs/N420-fractions-in-whole-fields.md) | Three integers of the API had become fractions |
| [N421](bugs/N421-later-stage-was-ignored.md) | A job did not go back to a checkpoint within the operation that it had begun again |
| [N422](bugs/N422-recalled-gang-did-not-save.md) | A recalled gang within a long operation was not asked to save |
| [N423](bugs/N423-unsaved-without-a-reason.md) | A long operation that the disks could not save gave no reason |
| [N424](bugs/N424-a-loop-that-ticks.md) | An endless loop that keeps ticking could hold a job for hours (minutes remain on large nodes) |
| [N425](bugs/N425-gang-shown-behind-its-start.md) | A gang was shown behind the checkpoint that it had started from |
| [N520](bugs/N520-computed-gates-outside-the-check.md) | A gate's matrix was rounded outside the check |
| [N521](bugs/N521-one-time-twice-on-a-qubit.md) | A file with two gates on a qubit at one time was read as qsim's |
| [N522](bugs/N522-product-that-underflows.md) | A product of results that underflowed kept an estimate of zero |
| [N440](bugs/N440-lost-write-drops-slices.md) | A disk that lost a write to a running sum dropped slices, and the result was `bounded` |
| [N441](bugs/N441-another-jobs-record.md) | A page of another job's tensors, checkpoint or snapshot passed for this job's |
| [N442](bugs/N442-format-was-not-raised.md) | Records had changed since `683cd58`, but the format was still 5 |
| [N443](bugs/N443-restored-ledger-erases-results.md) | After the voters' ledger was restored from a snapshot, the nodes erased every newer result |
| [N444](bugs/N444-cancelling-after-a-recovery.md) | A job that a recovery had made unfinished again lost its result when it was cancelled |
| [N445](bugs/N445-drain-of-a-dead-voter.md) | The drain of a dead node never ended if its successor had its address and voted |
| [N446](bugs/N446-doctor-passes-refused-settings.md) | The doctor passed settings that a node refused |
| [N447](bugs/N447-plans-depend-on-threads.md) | The last bits of a result can depend on the nodes' threads, since its plan does (open on a cluster) |
| [N448](bugs/N448-rot-in-a-running-voters-log.md) | Rot in running voters' logs added up unseen, and a plain power cut then lost the ledger |
| [N449](bugs/N449-room-measured-once.md) | A restart while the disks were full made the cluster refuse users for good |
| [N450](bugs/N450-commands-ignore-contacts.md) | Once the five founders had gone, every command with `--config` failed |
| [N451](bugs/N451-drains-leave-too-few.md) | A refused drain left nodes drained without a word, and drains at once left fewer than five |
| [N452](bugs/N452-up-runs-the-old-program.md) | `harrow up` restarted a cluster with the program that had first made its folder |
| [N453](bugs/N453-false-reason-for-min-slices.md) | A job that fitted only unsliced was told that its indices allowed no 16 slices |
| [N454](bugs/N454-a-second-gang-in-the-hang-tests.md) | The tests of hangs failed when a job's check ran in a second gang |
| [N456](bugs/N456-collector-skips-a-turn.md) | The collector could pass over a file, which then stayed for twice the 128 s |
| [N457](bugs/N457-rot-in-the-databases-tree.md) | Damage to the tree of a voter's database went unseen once the page cache had it too |
| [N458](bugs/N458-room-forgotten-with-the-lease.md) | A node that had lost its lease listed the room that it had at its start again |
| [N459](bugs/N459-hostile-uploads-during-the-survey.md) | Two tests of hostile uploads got 429 and not 400 on an overloaded host |
| [N460](bugs/N460-job-id-from-the-future.md) | One damaged voter could give a job an id from the future, and its name then meant that job for good |
| [N461](bugs/N461-scrub-condemns-sound-voters.md) | The walk of a large, busy database condemned sound voters |
| [N462](bugs/N462-lost-shards-hold-up-a-drain.md) | The shards of a lost checkpoint kept their holders' drains from ending |
| [N463](bugs/N463-alarms-on-long-evolutions.md) | A long evolution of eight qubits or more raised `Inexact` for amplitudes that were right |
| [N464](bugs/N464-two-tests-shared-a-name.md) | Two tests gave their jobs one name on the cluster that they share |
| [N465](bugs/N465-vain-tries-keep-a-job-waiting.md) | In a full cluster with half-dead nodes, one job's vain tries kept another waiting |
| [N466](bugs/N466-bound-left-no-margin.md) | A node held more than its plan's bound, though less than its cap |
| [N467](bugs/N467-no-request-as-python-ends.md) | Under Python 3.12 a client that was a minute old sent no request once the main thread had ended |
| [N468](bugs/N468-rest-of-a-lost-checkpoint.md) | The remaining shards of a lost checkpoint kept their holders' drains from ending |
| [N455](bugs/N455-log-bits-without-a-checksum.md) | Rot in the bits of a log that no checksum covers still went unseen |
| [N523](bugs/N523-deletion-that-said-it-failed.md) | `harrow delete` said that it had failed, and the repeat deleted an older job |
| [N524](bugs/N524-silent-connection-to-a-live-node.md) | The command waited for a week on a dead connection to a live node |
| [N525](bugs/N525-patience-spent-on-a-working-node.md) | A node's work used up the patience for its failure |
| [N526](bugs/N526-arithmetic-that-forgot-errors.md) | Arithmetic on results forgot errors, and compared a zero wrongly |
| [N527](bugs/N527-download-from-a-paused-node.md) | A paused node held Python's download of a large result |
| [N528](bugs/N528-late-attempt-undid-a-quota-or-drain.md) | A request that was left at a paused node undid a later quota or drain |
| [N529](bugs/N529-requests-dropped-without-a-word.md) | Nine small breaches of the documented interfaces |
| [N530](bugs/N530-synthesis-outside-the-check.md) | What a state's synthesis dropped was outside the check |
| [N531](bugs/N531-nodes-learnt-only-once.md) | A waiting client never learnt of new nodes |
| [N532](bugs/N532-empty-label-and-bits-by-key.md) | The empty label could not be sliced, and bits in a dictionary were read by their keys |
| [N600](bugs/N600-a-commit-too-large-for-etcd.md) | Many checkpoints at once made a commit too large for etcd |
| [N601](bugs/N601-stages-compared-by-whole-steps.md) | Two checkpoints within one operation were taken to be equally far |
| [N602](bugs/N602-an-assembly-that-cannot-be-stopped.md) | A cancelled job kept its node until its result was added up |
| [N640](bugs/N640-two-damaged-voters-witness-each-other.md) | Two damaged voters were each other's witness |
| [N641](bugs/N641-one-damaged-voter-gave-verdicts-and-revisions.md) | One damaged voter could reject a write that had committed, or make a scan stale |
| [N580](bugs/N580-recovered-ledger-confirms-on-one-disk.md) | A ledger of fewer than four voters confirmed writes that were on one or two disks |
| [N581](bugs/N581-swapped-voters-are-never-repaired.md) | Two of five voters that swapped disks or addresses were never repaired |
| [N582](bugs/N582-new-node-waits-among-old-ones.md) | A new node among nodes of format 4 stayed up, and did not exit with code 2 |
| [N560](bugs/N560-race-won-before-reading.md) | A gang that had finished another range won a race to resume before it had read anything |
| [N561](bugs/N561-race-run-only-once.md) | A race to resume was run only once |
| [N562](bugs/N562-slow-member-of-a-large-gang.md) | A slow member kept a gang from resuming, unless a whole second gang was idle |
| [N563](bugs/N563-missing-inputs-blamed-on-nodes.md) | A job whose network or plan was gone blamed one node after another, and gave a false reason |
| [N564](bugs/N564-recoveries-within-a-long-operation.md) | Two failures within one long operation counted as one recovery |
| [N603](bugs/N603-clients-tls-was-not-counted.md) | A small TLS node went over its memory cap under a crowd |
| [N620](bugs/N620-new-nodes-stranded-by-a-drain.md) | Replacing the old hosts left new nodes out for good |
| [N621](bugs/N621-drained-node-took-the-successors-turn.md) | A drain never ended if the only successor had once been away |
| [N622](bugs/N622-lost-blob-holds-up-a-drain.md) | A blob with no copy left kept its holders' drains from ending |
| [N623](bugs/N623-wiped-disk-waits-for-the-recheck.md) | A wiped disk waited until the whole store had been read |
| [N624](bugs/N624-up-ignored-flags-for-a-kept-cluster.md) | `up` ignored `--tls` and `--memory` for a kept cluster |
| [N625](bugs/N625-checkpoint-on-its-way.md) | A checkpoint on its way could land on nodes that are safe to stop |
| [N660](bugs/N660-weakened-assertion.md) | A test's assertion had been weakened |
| [N661](bugs/N661-comparison-with-a-list.md) | A comparison lost the small items of a list |
| [N662](bugs/N662-moving-transfer-broken-off.md) | Python broke off a transfer that was moving |
| [N663](bugs/N663-refused-drain-carried-out.md) | A refused drain was carried out when a paused node woke |
| [N664](bugs/N664-patient-client-learns-no-nodes.md) | A patient command, or a loop of short waits, never learnt of new nodes |
| [N665](bugs/N665-overrun-prolongs-wait-for-holdout.md) | An overrun doubled the wait for a later holdout |
| [N700](bugs/N700-superseded-while-a-drain-was-read.md) | A drain overlooked a checkpoint that was committed while it was being read |
| [N701](bugs/N701-collected-while-a-member-read-it.md) | The collector could remove a superseded checkpoint that a member was still reading |
| [N720](bugs/N720-another-jobs-upload.md) | Another job's upload could be unpacked in place of this one's |
| [N721](bugs/N721-comparing-with-huge-integers.md) | A result was unequal to any list that held a huge integer |
| [N740](bugs/N740-leader-with-a-bad-link.md) | A ledger's leader with a bad link kept the lead, and slowed every job |
| [N741](bugs/N741-slow-witness.md) | A follower with a bad link slowed every call that it witnessed |
| [N745](bugs/N745-four-eased-tests.md) | Four tests had been eased in passing |
| [N702](bugs/N702-unreadable-folder-taken-for-empty.md) | A folder that could not be listed was taken to be empty |
| [N703](bugs/N703-damaged-last-copy-and-a-drain.md) | A node whose damaged copy was the last was safe to stop |
| [N704](bugs/N704-repair-onto-drained-nodes.md) | A repair could hand a result to nodes that had been drained meanwhile |
| [N705](bugs/N705-hung-scrub-stops-the-voter.md) | A hung scrub stopped a retired voter from tending its next member |
| [N706](bugs/N706-silent-holder-slows-all-repair.md) | One silent holder slowed all repair to a blob in five seconds |
| [N707](bugs/N707-no-start-on-a-full-disk.md) | A node could not start on a full disk |
| [N746](bugs/N746-a-second-for-each-sum.md) | One silent holder cost a second for each sum that was added up |
| [N747](bugs/N747-command-breaks-off-an-upload.md) | The command broke off an upload that was moving |
| [N748](bugs/N748-doctor-and-a-separate-store.md) | The doctor passed a store on a disk of its own that was full |
| [N780](bugs/N780-plans-without-spare-nodes.md) | A job was planned to need every node, or the one large node (open in part) |
| [N781](bugs/N781-gang-of-unequal-nodes.md) | On nodes of two sizes, a gang that the cluster has was refused |
| [N782](bugs/N782-one-reachable-node.md) | The command gave up without asking its one reachable node again |
| [N783](bugs/N783-infinite-tolerance.md) | `harrow submit --tolerance inf` meant 1e-10 |
| [N784](bugs/N784-names-like-ids.md) | A job whose name looked like an id could not be found by it |
| [N785](bugs/N785-fortran-order-in-files.md) | A file with the same values in Fortran order was refused under its key |
| [N786](bugs/N786-einsum-of-integers.md) | `einsum` of integers would not give integers |
| [N787](bugs/N787-down-after-renaming.md) | `harrow down` on a renamed folder deleted the data and left the processes running |
| [N788](bugs/N788-masks-were-ignored.md) | What lay under numpy's masks was computed with |
| [N789](bugs/N789-stray-comma-in-addresses.md) | A stray comma in `HARROW_ADDRESS` broke the clients |
| [N790](bugs/N790-piped-network.md) | A piped network was refused with a false reason |
| [N800](bugs/N800-sums-fitted-to-one-large-disk.md) | With one disk larger than the rest, a job filled the others and never ended |
| [N801](bugs/N801-sums-fitted-to-dead-disks.md) | A job's sums were fitted to the disks of dead nodes |
| [N802](bugs/N802-stranded-job-keeps-the-disks.md) | A job that waited for dead nodes kept room that it did not use |
| [N803](bugs/N803-all-done-while-running.md) | `fraction_done` was 1 in a job that had most of its work before it |
| [N804](bugs/N804-refused-for-a-drained-node.md) | A job that needed a drained node was refused for good |
| [N820](bugs/N820-each-job-tries-a-bad-node.md) | Each new job tried a half-dead node again |
| [N821](bugs/N821-throttled-node-loses-its-lease.md) | A test of a throttled gang fails on crowded cores |
| [N822](bugs/N822-product-ends-before-any-save.md) | A long product could run with no checkpoint tried |
| [N830](bugs/N830-an-unsure-integer-zero.md) | einsum gave the integer 0 for -1 |
| [N831](bugs/N831-an-infinity-unequal-to-itself.md) | An infinite result did not equal infinity |
| [N822](bugs/N822-product-ends-before-any-save.md) | A long product could run with no checkpoint tried |
| [N850](bugs/N850-linked-scratch-folder.md) | A start emptied the target of a link at `store/scratch` |
| [N851](bugs/N851-disturbed-recoveries.md) | `recover` failed if a disk hung meanwhile, and waited five minutes behind another `recover` |
| [N852](bugs/N852-killed-version-check.md) | A node exited if its `etcd --version` was killed |
| [N853](bugs/N853-full-disk-without-a-ledger-folder.md) | A node could not start on a full disk that lacked `ledger/` |
| [N854](bugs/N854-relieved-coordinator-commits.md) | A relieved coordinator could commit a checkpoint on nodes that were safe to stop |
| [N832](bugs/N832-repair-onto-a-drained-node.md) | A drain moved copies onto nodes that had been called safe to stop |
| [N833](bugs/N833-one-user-holds-all-permits.md) | One user could hold all the permits of a large cluster |
| [N834](bugs/N834-a-silent-node-and-a-large-file.md) | A node that fell silent was waited for by the size of the file |
| [N835](bugs/N835-copies-on-a-half-dead-node.md) | Copies on a node that passed no large packets counted as good |
| [N836](bugs/N836-a-true-counted-as-its-byte.md) | A boolean in a file counted as its byte |
| [N837](bugs/N837-an-interrupted-call-picked-up-as-a-job.md) | An interrupted call, picked up as advised, gave other numbers |
| [N838](bugs/N838-shards-go-round-among-drained-nodes.md) | With one full disk, shards went round among drained nodes for ever |
| [N890](bugs/N890-recover-crossed-into-another-cluster.md) | `harrow recover` could take down another cluster's ledger, and `harrow doctor` passed a dead one |
| [N901](bugs/N901-drained-disks-counted-among-few-nodes.md) | Drained disks counted again while fewer than five nodes stayed, and no message named the drain |
| [N910](bugs/N910-repair-is-slow-on-saturated-cores.md) | On saturated processors, repair could take over 120 s (mended with F9) |
| [N911](bugs/N911-a-voter-whose-node-port-is-cut.md) | A voter that reached only the ledger kept its vote |
| [N912](bugs/N912-a-slow-night-on-one-machine.md) | On one machine the small night took several times as long (mended with F15) |
| [N913](bugs/N913-refused-while-nodes-were-silent.md) | A valid job was refused for good while nodes were silent for a moment |
| [N920](bugs/N920-slow-saves-starved-the-job.md) | Slow saves starved the job that they saved |
| [N921](bugs/N921-a-contact-that-moved.md) | One contact that had moved outweighed five voters |
| [N922](bugs/N922-gradient-of-a-normalised-quantity.md) | jax could not differentiate a normalised quantity |
| [N923](bugs/N923-retired-nodes-hid-silent-ones.md) | Retired nodes hid the silent ones, and a job was refused for good |
| [N924](bugs/N924-capacity-by-the-median-disk.md) | One paused node shrank the disks sixtyfold, and a user's job was refused |
| [N930](bugs/N930-expectations-leave-too-little-room.md) | `expectations` raised Inexact for values that a tighter tolerance let pass |
| [N931](bugs/N931-more-parts-offered-as-answers.md) | Three more ways in which another job's value was offered as a call's answer |
| [N932](bugs/N932-einsum-unsafe-casts.md) | einsum's unsafe casts gave wrong numbers |
| [N933](bugs/N933-valid-arguments-refused.md) | Valid arguments of `expectations`, and signed Paulis, raised errors |
| [N940](bugs/N940-the-configuration-file-was-misread.md) | The configuration file was misread without a word |
| [N941](bugs/N941-the-census-missed-the-drains-of-absent-nodes.md) | With 64 nodes or more, a node that was drained, stopped and put back in service counted as retired |
| [N950](bugs/N950-files-went-only-to-a-sample.md) | In a large cluster with few roomy disks, an accepted job never ended |
| [N960](bugs/N960-a-voter-that-cannot-call.md) | A voter whose node could not call the others kept its vote |
| [N961](bugs/N961-adding-up-without-a-word.md) | A job that was adding up its sums showed no gang and no reason |
| [N962](bugs/N962-a-dead-gang-stays-listed.md) | A gang that died with its coordinator can stay listed for over 20 s |
| [N980](bugs/N980-einsum-casts-to-other-types.md) | Two more of einsum's unsafe casts gave wrong values |
| [N981](bugs/N981-a-retired-node-got-a-vote.md) | A node that was safe to stop got a vote again, and the ledger then waited for it |
| [N982](bugs/N982-three-faults-of-the-doctor.md) | The doctor missed a taken port and an infinite rate, and found a sound cluster dead |
| [N983](bugs/N983-a-gate-split-by-its-own-option.md) | A weak gate that its own option had split gave 0 for an amplitude of 5e-12 |
| [N984](bugs/N984-a-moment-without-threads.md) | A moment in which no thread could be started hung nodes for good, or aborted them |
| [N985](bugs/N985-pythons-exit-removed-kept-data.md) | Python's exit removed a cluster that `down --keep-data` had kept |
| [N986](bugs/N986-the-bound-leaves-out-tls-and-planning.md) | A node's measured peak can pass a plan's bound while it plans (open) |
| [N987](bugs/N987-a-test-missed-a-resumption-at-step-0.md) | A test of a hung disk missed a gang that rightly resumed at step 0 |
| [N988](bugs/N988-lanes-share-a-fault-with-their-check.md) | Tiny samples shared a miscalculation with their check |
| [N989](bugs/N989-deployment-trials-were-stale.md) | The Slurm trial ran too fast to meet its time limit |
| [N1000](bugs/N1000-long-sums-outgrow-a-probe.md) | In a very long sum, or in many slices, the answer's error outgrew a probe's noise |
| [N1001](bugs/N1001-gauges-of-a-long-sliced-index.md) | A probed job took quadratic time in a long sliced index |
| [N1002](bugs/N1002-problems-lost-after-the-job.md) | Further instances of F2 and F5, after the job had ended rightly |
| [N1003](bugs/N1003-tiny-samples-estimates-too-low.md) | The estimates of tiny real samples were too low in up to 4% of them |
| [N1020](bugs/N1020-operators-that-are-not-square.md) | An operator of the wrong shape was taken if it had the right number of entries |
| [N1021](bugs/N1021-a-limit-on-flops-counted-unsaved-work.md) | A test's limit on flops could fail a sound run |
| [N1004](bugs/N1004-lanes-enclosed-what-was-already-lost.md) | A tiny sample's enclosure left out what its leaves had lost |
| [N990](bugs/N990-small-terms-round-one-way.md) | Small terms rounded one way, and the probe passed the answer |
| [N991](bugs/N991-a-restore-met-the-survey.md) | A restore into a new cluster could not fit a plan to it |
| [N992](bugs/N992-real-probes-odds.md) | Real probes had worse odds than promised, and are no longer the default |
| [N993](bugs/N993-a-planner-was-taken-for-crashed.md) | A node crashed when its planning was ended at the wrong allocation |
| [N839](bugs/N839-a-reused-key-holds-every-planner.md) | One user with a reused key could hold every planner |
| [N840](bugs/N840-a-file-on-its-way-to-drained-nodes.md) | A file on its way was committed on nodes that were safe to stop |
| [N841](bugs/N841-a-dead-disk-under-a-running-node.md) | A disk that died under a running node was repaired only at the scrub's pace |
| [N842](bugs/N842-two-edges-of-the-connectors.md) | A QASM input named tau, and einsum's narrow floats |
| [N843](bugs/N843-config-on-a-host-of-another-cluster.md) | On a host of another cluster, `--config` acted on that one |
| [N870](bugs/N870-large-packets-lost-between-members.md) | A leader that lost large packets one way, or only at its port for peers, still stopped the cluster |
| [N1010](bugs/N1010-newer-jobs-passed-a-preempted-one.md) | Newer jobs kept a preempted one waiting for over a minute |
| [N1011](bugs/N1011-a-sweep-was-left-with-one-node.md) | A sweep was left with one node beside hundreds of idle ones |
| [N1012](bugs/N1012-full-clusters-that-settle-late.md) | A full cluster with a half-dead node can settle late (open) |
| [N1013](bugs/N1013-two-tests-under-overload.md) | Two tests each failed once on an overloaded host (open) |
| [N1030](bugs/N1030-a-paused-jobs-shards-were-not-rebuilt-in-time.md) | A paused job's shards were not rebuilt in time |
| [N1031](bugs/N1031-waits-in-a-full-cluster.md) | Jobs in a full cluster stood still for up to 114 s (open) |
| [N1050](bugs/N1050-arithmetic-on-problems-far-apart.md) | Arithmetic on problems that are far apart recursed, or lost digits |
| [N1070](bugs/N1070-samples-beside-a-single-result.md) | Samples lost their exponents in arithmetic with a single result |
| [N1071](bugs/N1071-order-of-a-terms-sites.md) | A term's own order of sites was ignored |
| [N1072](bugs/N1072-gradient-at-zero-energy.md) | An MPO whose energy is zero had no gradient |
| [N1073](bugs/N1073-jax-and-labels-that-do-not-fit.md) | `harrow.jax` gave Python's own errors for labels that do not fit |
| [N1060](bugs/N1060-a-deep-circuit-took-four-runs.md) | A deep circuit took four runs, since its roundings lie at the edge of the margins (the cost remains) |
| [N1080](bugs/N1080-adjoint-of-an-odd-operator.md) | `c.H` gave the one-particle matrix the wrong sign |
| [N1081](bugs/N1081-gradient-in-blocks-not-stored.md) | A fermionic gradient was zero in blocks that were not stored |
| [N1082](bugs/N1082-operators-and-masks-that-do-not-fit.md) | Operators and masks that did not fit gave numbers |
| [N1083](bugs/N1083-reused-key-cancelled-jobs.md) | A key reused for other terms cancelled the first call's jobs |
| [N1090](bugs/N1090-one-rule-for-arithmetic-on-problems.md) | Arithmetic on problems shared one exponent and one error; now each entry has its own |
| [N1100](bugs/N1100-mpo-on-a-fermionic-bra.md) | An MPO on a fermionic bra gave a wrong energy |
| [N1101](bugs/N1101-mpo-on-pruned-charges.md) | An MPO was refused on a site with pruned charges |
| [N1102](bugs/N1102-number-operator-refused.md) | Products of number operators were refused on states without double occupancy |
| [N1103](bugs/N1103-gauges-as-vectors.md) | Gauges kept as vectors on the bonds raised `AttributeError` |
| [N871](bugs/N871-made-way-waits-to-the-end.md) | A job that has made way waits until the struck one ends |
| [N872](bugs/N872-submissions-do-not-queue.md) | Submissions did not queue while every node was planning (mended with F14) |
| [N873](bugs/N873-waits-for-disk.md) | Jobs wait for disk beside idle nodes |
| [N874](bugs/N874-unequal-shares-stay.md) | Users' shares stayed unequal after a failure |
| [N875](bugs/N875-drain-counted-as-failed-repair.md) | A repair that a drain had overtaken counted as one that had failed |
| [N844](bugs/N844-news-of-an-era-lifted-the-guard.md) | A restored lone voter denied jobs as it heard of a later era |
| [N845](bugs/N845-the-gradients-job-took-the-users-name.md) | The job of a gradient took the user's name and key |
| [N846](bugs/N846-pythons-integers-and-an-infinite-tolerance.md) | einsum rounded Python's integers, and an infinite tolerance raised an alarm |
| [N847](bugs/N847-threads-and-a-moved-host.md) | A client that was used from many threads refused its own addresses |
| [N848](bugs/N848-a-half-dead-repairer.md) | A repairer that passed no large packets kept its office, and nothing was repaired |
| [N749](bugs/N749-leader-that-loses-large-packets.md) | A ledger's leader that lost large packets stopped the whole cluster |
| [N750](bugs/N750-followers-of-a-crawling-leader.md) | Two sound voters stopped their own members behind a leader whose link crawled |
| [N751](bugs/N751-very-long-evolutions.md) | A very long evolution on few qubits was off by more than its estimate |
| [N752](bugs/N752-config-and-a-moved-founder.md) | With `--config`, a command could act on the cluster to which a founder had moved |
| [N753](bugs/N753-no-thread-at-exit.md) | Under Python 3.12, once the main thread had ended, nothing could be submitted or contracted |
| [N754](bugs/N754-sums-that-have-moved.md) | Sums that had been moved waited for a silent node that once held them |
| [N755](bugs/N755-two-bad-leaders.md) | Two voters that lost large packets passed the lead to and fro |
| [N756](bugs/N756-short-patience-and-two-paused-nodes.md) | With a short patience, the command gave up on two paused nodes |
| [N757](bugs/N757-restored-lone-founder.md) | A restored lone founder denied jobs for some seconds while the others ran |
| [N758](bugs/N758-large-packets-lost-at-etcds-ports.md) | A leader that lost large packets only at etcd's ports still stopped the cluster |
| [N759](bugs/N759-result-on-drained-nodes.md) | A result was stored on nodes that had been called safe to stop |
| [N742](bugs/N742-clients-of-a-moved-host.md) | Clients talked to another cluster, to which a host had been moved |
| [N743](bugs/N743-not-a-number-printed-as-zero.md) | A result that held a NaN or an infinity was printed as 0 |
| [N744](bugs/N744-rotation-about-the-identity.md) | qiskit's rotation about the identity lost its phase |
| [N760](bugs/N760-two-recoveries-of-one-era.md) | A second recovery reused the era of an abandoned one, whose ledger later took over |
| [N761](bugs/N761-restored-lone-voter-takes-over.md) | One disk, restored to when it was the only voter, took over the cluster |
| [N762](bugs/N762-old-node-stamps-a-new-ledger.md) | One node of an earlier release gave a new ledger its format, and all voters exited |
| [N763](bugs/N763-no-allocator-while-all-voters-are-drained.md) | While all five voters were being drained, no job started and nothing was repaired |
| [N764](bugs/N764-two-names-of-one-founder.md) | A retired founder's name that had passed to another founder kept every node from starting |
| [F1](bugs/F1-contracted-quimb-circuits.md) | A circuit that quimb had contracted was taken truncated |
| [F2](bugs/F2-problems-share-an-error.md) | Problems that shared a result shared its verdict |
| [F3](bugs/F3-out-saved-the-mantissa.md) | `--out` saved only the mantissa |
| [F4](bugs/F4-jax-summed-open-indices.md) | `harrow.jax.contract` summed the indices that `harrow.contract` keeps |
| [F5](bugs/F5-einsum-rounded-integers.md) | `einsum` rounded integers and counted booleans |
| [F6](bugs/F6-symmray-arrays.md) | symmray's arrays were refused obscurely, and the obvious way round was wrong |
| [F7](bugs/F7-an-upgrade-emptied-every-disk.md) | A new format meant emptying every disk |
| [F8](bugs/F8-records-only-on-the-voters.md) | Every job's record, and every scalar result, was lost with the five voters |
| [F9](bugs/F9-failures-outran-repair.md) | Single failures could outrun repair |
| [F10](bugs/F10-down-deleted-unfetched-results.md) | `harrow down` deleted results that nobody had fetched, without a word |
| [F11](bugs/F11-token-to-an-unverified-server.md) | curl and browsers gave their token to whoever had a dead node's address |
| [F12](bugs/F12-tensors-in-the-clear.md) | Tensors crossed the network in the clear |
| [F13](bugs/F13-nested-memory-limits.md) | A limit in a nested control group was ignored |
| [F14](bugs/F14-a-valid-job-was-never-accepted.md) | A valid job was never accepted |
| [F15](bugs/F15-a-gang-broke-with-no-fault.md) | A gang broke again and again with no fault (open in part: a gang of 512 on five cores can still drop a starved member) |
| [Slurm](bugs/slurm-without-ntasks.md) | The Slurm script stopped where `SLURM_NTASKS` is unset |
| [A1](bugs/A1-imaginary-weights-in-the-mirror.md) | The signed mirror took an imaginary weight for a real one |
| [A2](bugs/A2-rules-of-accuracy-three-times.md) | Samples lost a leaf's small entries, and called the number proved |
| [A3](bugs/A3-probe-misses-sampled-care.md) | A probe passed answers that were wrong by over 1e-10 |
| [A4](bugs/A4-charges-that-symmray-drops.md) | symmray drops unused charges, and six places assumed that it does not |
| [A5](bugs/A5-qiskit-operators-reversed.md) | A term that was an operator of qiskit's had its qubits reversed |
| [A6](bugs/A6-problems-beyond-the-list.md) | An inexact problem beyond the first 2,048 passed |
| [A7](bugs/A7-out-of-a-sweep.md) | `--out` saved a sweep with its axes in another order |
| [A8](bugs/A8-booleans-lost-a-true.md) | `einsum` of booleans gave False for True |
| [A9](bugs/A9-the-name-of-a-logarithm.md) | The name of a `log_contract` gave Z for log Z |
| [A10](bugs/A10-fermions-of-odd-order.md) | Fermions of Z3 got a number that depended on their order |
| [A11](bugs/A11-mirror-let-rounding-grow.md) | The mirror let rounding errors grow exponentially |
| [B1](bugs/B1-samples-times-slices-answer-500.md) | Samples times slices beyond 2^56 were answered with 500 |
| [B2](bugs/B2-wide-circuits-refused.md) | A wide, shallow circuit was refused |
| [B3](bugs/B3-fermionic-open-indices.md) | A right fermionic state vector raised `Inexact` |
| [B4](bugs/B4-keys-on-another-processor.md) | A repeated key was refused on another processor |
| [B5](bugs/B5-numbered-sites.md) | Sites that were numbered took a job for each bond |
| [B6](bugs/B6-underflow-called-a-zero-norm.md) | An underflow was called a zero norm |
| [B7](bugs/B7-a-sound-node-quarantined-again.md) | A sound node was quarantined again |
| [D1](bugs/D1-changes-during-the-last-backup.md) | The Slurm script forgot what was confirmed during its last backup |
| [D2](bugs/D2-preemption-deleted-all-data.md) | When Slurm took the allocation away, the script deleted all data with no backup |
| [D3](bugs/D3-notice-to-three-of-seven.md) | SIGTERM to three nodes of seven lost a result |
| [D4](bugs/D4-archive-left-its-disks.md) | The archive moved onto the voters, and `recover` forgot every job |
| [D5](bugs/D5-down-deleted-samples-never-shown.md) | `down` deleted samples that were never shown |
| [D6](bugs/D6-notice-lost-unsaved-work.md) | SIGTERM lost unsaved work, with most of the grace unused |
| [D9](bugs/D9-samples-are-not-saved.md) | Samples were not saved, however long their task ran |
| [D10](bugs/D10-good-checkpoint-deleted-for-a-lost-one.md) | A good checkpoint was deleted for one that had lost its shards |
| [D11](bugs/D11-calls-and-second-ends.md) | A recovery forgot which calls were served, and a job could keep a second end |
| [G1](bugs/G1-revoked-token-read-a-result.md) | A revoked token was given a job's value |
| [G2](bugs/G2-false-404-during-a-recovery.md) | Reads during a recovery got a false 404 or 401 |
| [G3](bugs/G3-restored-tokens-got-401.md) | Valid tokens from a backup got 401 for two minutes |
| [G4](bugs/G4-long-job-ids-overran-the-cap.md) | Long job ids pushed a busy node over its cap |
| [H1](bugs/H1-planning-ended-at-any-allocation.md) | A valid submission crashed its node, and was then refused for an hour |
| [H3](bugs/H3-slurm-script-never-requeued.md) | The Slurm script never requeued |
| [H4](bugs/H4-jobs-beside-idle-nodes.md) | Jobs stood still beside idle nodes |
| [H5](bugs/H5-sectors-ignored-the-deadline.md) | Planning a symmetric network ignored its budget |
| [H6](bugs/H6-instant-jobs-went-before-everyone.md) | One user's instant jobs all went before another's submission |
| [N1200](bugs/N1200-real-form-leaks-between-sectors.md) | A real form seeded sectors that should be empty |
| [N1201](bugs/N1201-parted-form-in-a-diagonal-gauge.md) | The parted real form lost digits in a diagonal gauge |
| [N1202](bugs/N1202-false-alarm-for-environments-in-a-diagonal-gauge.md) | Unchecked environments raise a false alarm in a diagonal gauge |
| [N1220](bugs/N1220-checks-share-their-luck.md) | Jobs of one structure shared the luck of their checks |
| [N1221](bugs/N1221-skipped-run-is-asked-for.md) | A sample could ask for a run that had been skipped for it |
| [N1222](bugs/N1222-plan-unchecked-in-process.md) | A plan that ran in process was never checked |
| [N1223](bugs/N1223-count-of-steps-overflows.md) | A job's number of steps could overflow |
| [N1224](bugs/N1224-flip-in-the-running-sum.md) | A flipped bit in the running sum gave a wrong `bounded` number |
| [N1240](bugs/N1240-other-deaths-were-held-against-an-upload.md) | Nodes that died for other reasons still got a valid job refused |
| [N1241](bugs/N1241-a-key-ignored-two-options.md) | An idempotency key took a request with other `joint` indices, or `whole_tensors`, for the same |
| [N1242](bugs/N1242-instant-jobs-hid-bugs-and-damage.md) | An instant job hid bugs and damage |
| [N1243](bugs/N1243-control-characters-in-the-log.md) | A job's owner reached the log with its control characters |
| [N1244](bugs/N1244-full-disks-could-not-list-jobs.md) | On full disks, a long list of jobs got 503 |
| [N1280](bugs/N1280-inputs-erased-after-a-rollback.md) | A new job's inputs were erased before the archive put the job back |
| [N1281](bugs/N1281-cancelled-job-locked-on-full-disks.md) | On full disks, a cancelled job could be neither shown nor deleted |
| [N1282](bugs/N1282-down-and-added-nodes.md) | `down` removed an unfetched result once three nodes had been added |
| [N1283](bugs/N1283-what-only-the-voters-confirmed.md) | `recover` cannot tell what the voters confirmed while all other nodes were away |
| [N1300](bugs/N1300-sampling-fermions.md) | `sample` of fermions cost 2^sites |
| [N1301](bugs/N1301-number-without-its-exponent.md) | With `--out`, the field `number` lost its exponent |
| [N1302](bugs/N1302-a-sweep-depended-on-the-hash-seed.md) | A sweep's key was refused from every second process |
| [N1303](bugs/N1303-a-long-product-was-an-exact-zero.md) | The expectation of a long product was a proved 0 |
| [N1304](bugs/N1304-samples-far-apart-in-weight.md) | `sample` raised `Inexact` for a long cat state |
| [N1305](bugs/N1305-a-sign-that-followed-labels.md) | The sign of `c_dagger @ c` followed its labels |
| [N1306](bugs/N1306-atol-of-a-sweep.md) | A sweep as `atol` gave every problem the largest one's allowance |
| [N1307](bugs/N1307-wide-sweeps-in-einsum-and-jax.md) | `einsum` and `harrow.jax` raised `Inexact` for a wide sweep |
| [N1308](bugs/N1308-a-burst-of-short-jobs.md) | Short jobs that waited together each stopped the long job anew |
| [R2](bugs/R2-the-doctor-called-a-roomy-disk-full.md) | The doctor called a roomy disk full |
| [N1245](bugs/N1245-long-polls-delayed-other-users.md) | One user's long polls delayed every other user's wait |
| [D7](bugs/D7-backup-silent-about-a-failed-save.md) | A backup was silent about a save that failed |
| [D8](bugs/D8-good-backup-could-not-be-restored.md) | A good backup could not be restored |
| [G5](bugs/G5-world-writable-backup.md) | A backup whose files anyone might write was restored |
| [H2](bugs/H2-node-format-taken-for-the-clusters.md) | A node's format was taken for its cluster's |
| [N1260](bugs/N1260-requeued-cluster-served-before-its-restore.md) | A requeued cluster served before its restore |
| [N1261](bugs/N1261-closed-cluster-showed-progress.md) | A closed cluster showed progress that its backup lacked |
| [N1262](bugs/N1262-old-node-ignored-close.md) | A node of format 7 ignored `--close` |
| [N1263](bugs/N1263-drain-during-a-restore.md) | A drain during a restore lost results |
| [N1264](bugs/N1264-name-meant-an-older-job.md) | After a restore, a name gave an older job's value |
| [N1265](bugs/N1265-restore-took-a-key.md) | A restore took the idempotency key of a job that was accepted while it ran |
| [N1266](bugs/N1266-backup-dropped-a-deletion.md) | A second backup dropped a deletion that only the folder had |
| [N1267](bugs/N1267-backup-named-only-twenty-jobs.md) | A backup named at most 20 of the jobs that it lacked |
| [N1268](bugs/N1268-cut-short-restore-left-files.md) | A restore that was cut short left an absent job's files on the disks |
| [N1269](bugs/N1269-leads-on-backups.md) | Smaller holes in backups |
| [N1270](bugs/N1270-went-on-from-a-partial-backup.md) | The next allocation went on from a backup that lacked a result |
| [N1271](bugs/N1271-an-empty-cluster-was-backed-up.md) | A task backed up a cluster that was yet to be restored |
| [N1272](bugs/N1272-an-older-backup-after-a-kill.md) | After a kill, a job with a command goes on from an older backup |
| [N1400](bugs/N1400-a-notice-opened-a-cluster-before-its-restore.md) | Slurm's notice opened a cluster before its restore, and its data was then deleted |
| [N1401](bugs/N1401-recover-was-silent-about-lost-files.md) | `recover` exited with 0 though results were lost with the voters |
| [N1402](bugs/N1402-two-clusters-damaged-a-backup.md) | Two clusters that backed up to one folder could damage the backup that succeeded |
| [N1403](bugs/N1403-leads-on-recoveries.md) | Smaller holes in recoveries |
| [N1404](bugs/N1404-a-newer-backup-in-an-older-cluster.md) | An upgraded node restored a backup of format 8 into a cluster of format 7 |
| [N1405](bugs/N1405-a-refused-job-failed-the-list.md) | On full disks, a job that was never confirmed failed the list of all jobs |
| [N1406](bugs/N1406-no-backup-after-a-failed-host.md) | With a failed voter, Slurm's notice was followed by no backup |
| [N1407](bugs/N1407-a-closed-cluster-takes-its-jobs-for-stalled.md) | A closed cluster took its running jobs for stalled |
| [N1408](bugs/N1408-two-jobs-started-from-one-backup.md) | Two Slurm jobs that started together both went on from one backup |
| [N1409](bugs/N1409-an-interrupted-resumption-never-started.md) | After an interrupted resumption, an allocation on the listed hosts did not start |
| [N1430](bugs/N1430-what-older-nodes-add-up.md) | A result that an older node adds up keeps that release's faults |
| [N1431](bugs/N1431-gradient-of-a-sweep.md) | `harrow.jax` gave a wrong gradient for a sweep |
| [N1432](bugs/N1432-einsum-flushed-a-problem.md) | `einsum` gave 0 for a problem below the range of float32 |
| [N1433](bugs/N1433-round-ignored-the-error.md) | `round(result)` ignored the error |
| [N1434](bugs/N1434-a-charge-that-every-site-dropped.md) | A charge that every site had dropped renumbered the states |
| [N1435](bugs/N1435-an-older-pickle-lost-its-guard.md) | A sweep that the last release had pickled gave out its inexact problems |
| [N1436](bugs/N1436-an-underflow-passed-for-a-zero.md) | A problem that had underflowed came out as a plain 0 |
| [N1437](bugs/N1437-a-slope-that-fades.md) | `harrow.jax` raised `Inexact` for the gradient of a local term |
| [N1438](bugs/N1438-odd-correlations-on-a-tree.md) | Odd `correlations` on a large fermionic tree were refused |
| [N1439](bugs/N1439-gradient-on-named-sites.md) | A gradient on shuffled sites took for ever unless they were Python integers |
| [N1440](bugs/N1440-einsum-and-gaussian-tails.md) | `einsum` raised `OverflowError` for a product of Gaussian kernels |
| [N1460](bugs/N1460-a-suspect-kept-a-job-from-its-turn.md) | A fault that had passed kept a job waiting until a later one ended |
| [N1461](bugs/N1461-long-steps-kept-a-short-job-waiting.md) | A job with steps of 9 s kept a short one waiting for 95 s |
| [N1462](bugs/N1462-turns-that-were-not-fair.md) | A user could be left without a share |
| [N1463](bugs/N1463-lost-work-looked-done.md) | A job that had lost its work was taken to be nearly done |
| [N1464](bugs/N1464-a-cancelled-job-acquitted-a-suspect.md) | A cancelled job acquitted a suspect |
| [N1465](bugs/N1465-too-many-loans-for-one-transaction.md) | The allocator could not change thousands of loans at once |
| [N1480](bugs/N1480-a-late-layout-gave-up-on-what-fits.md) | After its deadline, a layout gave up on an order that fits |
| [N1481](bugs/N1481-one-futile-search-ended-planning.md) | One futile search ended planning, though the plan was far too dear (open in part) |
| [N1482](bugs/N1482-saves-took-most-of-the-time.md) | Saves took most of the time if the interval was shorter than they are (mostly fixed) |
| [N1483](bugs/N1483-limits-of-an-overloaded-host.md) | On an overloaded host, jobs stand still and gangs break (open) |
| [N1520](bugs/N1520-a-recovering-network-breaks-a-gang.md) | A slow network broke a gang at the moment that it recovered |
| [N1521](bugs/N1521-audits-miss-a-fault-in-a-small-entry.md) | An audit missed a fault in a small entry, and the wrong number was called proved |
| [N1522](bugs/N1522-watches-that-repeat-or-skip.md) | A watch could repeat old changes, or leave some out for ten minutes |
| [N1523](bugs/N1523-etcds-limits-had-no-margin.md) | etcd refused a transaction that was within the ledger's limits |
| [N1524](bugs/N1524-a-failed-read-of-a-neighbour.md) | Every failed read of a neighbour's memory was reported as a member that had left |
| [N1525](bugs/N1525-a-submission-that-races-a-deletion.md) | A new network was taken for the job whose deletion freed its key |
| [N1526](bugs/N1526-a-port-that-a-dying-node-still-holds.md) | A node that was started on a new folder, just after a kill, exited |
| [N1527](bugs/N1527-a-notice-during-a-save.md) | A gang that got notice during a save stopped on that save |
| [N1600](bugs/N1600-a-full-disk-crowded-a-rack-with-shards.md) | Beside one full disk, a rack got three shards, and its loss cost the checkpoint |
| [Y3](bugs/Y3-a-rack-kept-three-votes.md) | One rack kept three of five votes after another had returned |
| [N1601](bugs/N1601-three-of-six-votes-in-a-rack.md) | While a voter was replaced, one rack of three had three of six votes |
| [N1602](bugs/N1602-files-went-before-their-deletion-was-archived.md) | A recovery could bring back a job whose files were collected |
| [N1620](bugs/N1620-a-subnormal-problem-in-einsum.md) | `einsum` gave a problem of a batch with most of its digits lost |
| [N1621](bugs/N1621-options-that-are-not-json.md) | An array as `atol` raised an error about JSON |
| [N1622](bugs/N1622-forbidden-amplitudes-of-a-transpiled-circuit.md) | Forbidden amplitudes of a transpiled circuit withheld the whole batch |
| [N1623](bugs/N1623-a-sweep-whose-problems-all-underflow.md) | A sweep raised `Inexact` if all its problems underflowed on the way |
| [N1624](bugs/N1624-one-site-drops-its-outer-charges.md) | One site that had dropped its outer charges was numbered as a smaller spin |
| [N1625](bugs/N1625-fermionic-amplitudes-took-too-many-tensors.md) | `amplitudes` of a long fermionic strip was refused |
| [N1626](bugs/N1626-delays-of-several-lengths.md) | qiskit's OpenQASM 2 of a scheduled circuit was refused |
| [N1627](bugs/N1627-an-underflow-blamed-on-cancellation.md) | With environments, an underflow can be reported as a cancellation (open) |
| [N1628](bugs/N1628-a-zero-excused-an-inexact-problem.md) | One zero in a batch excused a smaller problem that had lost digits |
| [N1650](bugs/N1650-a-bad-link-after-a-slow-spell.md) | After a slow spell of the whole network, a bad link was left up to two minutes late |
| [N1651](bugs/N1651-one-disk-stood-for-all.md) | A result of 5 KiB claimed all disks, if its planner's was larger and partly used |
| [N1652](bugs/N1652-lost-time-made-a-job-seem-long.md) | Time lost to a failure made a job seem ten times longer |
| [N1653](bugs/N1653-a-known-bad-link-was-kept.md) | Gang after gang stalled on a member whose links were known to be dead |
| [N1654](bugs/N1654-a-job-was-lent-too-many-nodes.md) | On nodes of unequal memory, the allocator could fail its own check |
| [N1670](bugs/N1670-an-older-node-planned-for-an-upgraded-one.md) | An older node planned what was sent to an upgraded one |
| [N1671](bugs/N1671-plans-that-older-members-get-wrong.md) | An upgraded node made plans that older members get wrong |
| [N1672](bugs/N1672-the-client-submitted-to-older-nodes.md) | The Python client submitted to older nodes, though it was given an upgraded one |
| [N1690](bugs/N1690-an-ended-command-skipped-its-backup.md) | After its command had ended, a requeued Slurm job skipped the backup that it owed |
| [N1691](bugs/N1691-srun-took-all-nodes-with-it.md) | When `srun` was ended, it killed all nodes, and no backup was made |
| [N1692](bugs/N1692-a-second-backup-dropped-checkpoints.md) | A second backup dropped checkpoints that only the folder had |
| [N1693](bugs/N1693-a-restore-was-silent-about-a-lost-result.md) | A restore exited with 0, and left a result lost that the backup had |
| [N1694](bugs/N1694-the-second-try-of-a-restore.md) | The second try of a restore took the first one's jobs for the cluster's own |
| [N1695](bugs/N1695-a-recovery-opened-a-closed-cluster.md) | A recovery opened a cluster that its last backup had closed |
| [N1696](bugs/N1696-a-last-backup-ignored-missing-jobs.md) | A last backup exited with 0, without jobs that a recovery had missed |
| [N1720](bugs/N1720-a-recovery-dropped-a-key.md) | A recovery took a live job's idempotency key away |
| [N1721](bugs/N1721-failed-totals-filled-a-disk.md) | Totals whose save had failed filled a disk |
| [N1722](bugs/N1722-a-holder-refuses-its-own-copy.md) | A node refused a file that it had, for want of room |
| [N1723](bugs/N1723-one-search-blocks-the-upgraded-node.md) | During an upgrade, a long search keeps others from submitting |
| [N1724](bugs/N1724-a-mask-lets-an-enlarged-zero-pass.md) | A mask let an enlarged zero of a batch pass |
| [N1800](bugs/N1800-refusals-of-newer-qiskit-objects.md) | The refusals of qiskit's `box` and `SparseObservable` did not say why |
| [N1820](bugs/N1820-a-repair-that-was-not-reported.md) | A checkpoint was repaired, but the log never said so |
| [N1821](bugs/N1821-later-changes-hid-missing-ones.md) | Later changes hid what a recovery had missed |
| [N1822](bugs/N1822-reads-showed-unarchived-changes.md) | A revocation and a quota were shown before they were archived |
| [N1840](bugs/N1840-shards-left-at-the-end-of-the-grace.md) | A leaving node still held a checkpoint's shard when its grace ended (partly open) |
| [Y1](bugs/Y1-a-surviving-gang-never-saved.md) | A sliced job stopped saving once its first gang was lost |
| [Y2](bugs/Y2-a-wish-was-a-floor.md) | A job that fitted two nodes stayed paused beside twelve |
| [Y4](bugs/Y4-blamed-during-a-notice.md) | A notice cost a job all its work, and the node exited with 0 |
| [Z1](bugs/Z1-a-dead-node-made-a-result-inexact.md) | One dead node of five cost a job its exact plan |
| [Z2](bugs/Z2-an-abandoned-job-with-a-result.md) | The collector removed the result of a job that looked abandoned |
| [Z3](bugs/Z3-a-closure-charged-to-a-notice.md) | A node of a closed cluster exited with 3 |
| [Z4](bugs/Z4-two-failures-in-a-run-of-the-tests.md) | A job waited over a minute for disk, and another never reported a failed try at planning |
| [Z5](bugs/Z5-queued-behind-a-job-that-is-held-up.md) | A job was `queued` behind one that could not go on |
| [Z10](bugs/Z10-equal-sums-round-alike.md) | Equal sums of a lifted check rounded alike |
| [Z11](bugs/Z11-an-overlooked-sensitive-eigenvalue.md) | A search overlooked a sensitive largest eigenvalue |
| [Z12](bugs/Z12-a-jordan-block-near-the-tolerance.md) | A long Jordan block passed with an error above the tolerance |
| [Z13](bugs/Z13-wide-digits-of-a-rounded-exponent.md) | Wide digits were given for a rounded power of ten |
| [Z20](bugs/Z20-a-short-outage-left-a-ruinous-plan.md) | A short outage left a job with a ruinous plan |
| [Z21](bugs/Z21-a-job-began-again-as-its-nodes-returned.md) | A job began again just as its nodes returned |
| [Z30](bugs/Z30-a-second-weight-halved-a-steep-one.md) | A second weight halved a steep one |
| [Z31](bugs/Z31-an-atol-brought-alarms-to-a-sound-matrix.md) | An `atol` brought alarms to a sound matrix |
| [Z32](bugs/Z32-a-high-tolerance-mixed-eigenvectors.md) | A high tolerance mixed eigenvectors |
| [Z33](bugs/Z33-the-loud-run-vouched-for-a-repeated-loss.md) | The loud run vouched for a repeated loss |
| [Z34](bugs/Z34-two-columns-round-alike-in-a-check.md) | Two columns rounded alike in a check |
| [Z40, Z41](bugs/Z40-faults-in-scaling-and-loading.md) | A job with one run missed faults in scaling and in loading |
| [Z42](bugs/Z42-stood-still-for-nodes-that-had-left.md) | A job stood still for new nodes that had left |
| [Z43](bugs/Z43-no-narrow-checkpoint.md) | A plan without valleys has no narrow checkpoint (open) |
| [Z44](bugs/Z44-four-joins-in-one-wait.md) | A test gives four voters one minute to join (open) |
| [Z45](bugs/Z45-a-test-took-a-gang-for-its-successor.md) | A test took the killed gang for its successor |
| [Z60](bugs/Z60-restored-lone-voter-breaks-true-members.md) | A restored lone voter's learner broke the true members' logs |
| [Z61](bugs/Z61-own-files-crowd-out-checkpoints.md) | A job's own files left no room for its checkpoints |
| [Z62](bugs/Z62-leaderless-member-spoils-joins.md) | A hung member without a leader spoiled every join |
| [Z70](bugs/Z70-an-open-network-file-was-empty.md) | A network's file was empty while it was open |
| [Z71](bugs/Z71-weights-that-peak-at-different-values.md) | Weights that peak at different values had a steep one halved |
| [Z80](bugs/Z80-full-disk-within-a-long-operation.md) | One full disk stops the checkpoints within a long operation |
| [Z90](bugs/Z90-the-address-build-did-not-compile.md) | `make sanitize` did not compile |
| [Z91](bugs/Z91-a-failure-that-could-not-be-printed-aborted.md) | A command aborted if it could not print its failure |
| [Z92](bugs/Z92-members-freed-twice-at-an-exception.md) | Eight more initializers could free a member twice |
| [Z100](bugs/Z100-a-pause-without-a-figure.md) | A pause gave no figure |
| [Z101](bugs/Z101-a-fresh-checkpoint-failed-its-checksum.md) | A fresh checkpoint failed its checksum |
| [Z102](bugs/Z102-half-a-mebibyte-over-the-cap.md) | A node went half a MiB over its cap (open) |
| [Z103](bugs/Z103-preempted-during-a-notice.md) | A gang was stopped unsaved during a notice |
| [N1860](bugs/N1860-a-forwarded-copy-could-revive-a-job.md) | A copy that a node had forwarded could bring a deleted job back |
| [N1880](bugs/N1880-a-slurm-job-succeeded-without-its-backup.md) | A Slurm job exited with 0, though it had made no backup |
| [N1881](bugs/N1881-the-slurm-script-idled-without-tasks.md) | The Slurm script idled after all its tasks were killed |
| [N1882](bugs/N1882-a-second-restore-was-silent-about-a-lost-file.md) | A second restore said nothing of a result that the backup lacks |
| [N1883](bugs/N1883-reopen-was-confirmed-unarchived.md) | `harrow reopen` succeeded though the reopening was not archived |
| [N1884](bugs/N1884-recover-believed-a-quorum-that-had-just-gone.md) | `harrow recover` was refused for a quorum that had just gone |
| [N1885](bugs/N1885-the-doctor-overlooked-what-a-recovery-missed.md) | The doctor found no fault in a ledger that lacked confirmed jobs |
| [N1886](bugs/N1886-certificates-passed-a-foreign-authority.md) | `harrow certificates` passed a folder whose `ca.pem` was of another secret |
| [N1887](bugs/N1887-an-old-reopening-opened-a-closed-cluster.md) | An old reopening opened a cluster after its last backup |
| [N1888](bugs/N1888-a-second-recovery-believes-old-notes.md) | After a recovery with no log, a second one can exit with 0 without confirmed jobs |
| [X4](bugs/X4-samples-ignored-the-measurements.md) | `sample` ignored where measurements go, and repeated itself |
| [X5](bugs/X5-check-shrinks-a-lost-sector.md) | The check shrank away what the answer had lost |
| [X6](bugs/X6-the-slurm-script-shared-its-environment.md) | The Slurm script shared its variables with the command, and trusted inherited ones |
| [9-K1](bugs/9-K1-a-name-gave-only-the-restored-problems.md) | A name gave only the problems that had gone wide |
| [9-K2](bugs/9-K2-bounded-had-three-meanings.md) | `bounded` had three meanings, and the client assumed the oldest |
| [9-K3](bugs/9-K3-eigenvalues-at-the-wrong-place.md) | Eigenvalues passed at the wrong place |
| [9-K4](bugs/9-K4-each-output-has-its-own-goal.md) | Wrong eigenvectors passed |
| [9-K5](bugs/9-K5-copies-of-a-gate-shared-its-rounding.md) | The copies of a gate shared its rounding |
| [9-K6](bugs/9-K6-checks-without-a-gauge.md) | Checks without a gauge still repeated a loss |
| [9-K7](bugs/9-K7-a-second-backup-changed-a-name.md) | After a second backup to one folder, a name meant the older job |
| [9-K8](bugs/9-K8-ids-after-a-recovery.md) | After a recovery, Python did not find new jobs by their ids |
| [9-K9](bugs/9-K9-a-closing-amplitude-shown-as-an-answer.md) | The amplitude that closes `evolve` was shown as its answer |
| [9-K10](bugs/9-K10-pickled-samples-were-misread.md) | Pickled samples of format 8 were misread |
| [9-K11](bugs/9-K11-the-client-dropped-wide-digits.md) | The client dropped or misread wide digits |
| [9-K12](bugs/9-K12-operations-that-did-nothing.md) | Some operations on a result silently did nothing |
| [9-K13](bugs/9-K13-allowed-noise-was-enlarged.md) | Noise that was allowed once was enlarged later |
| [9-K14](bugs/9-K14-floor-beside-a-large-number.md) | `floor` moved to the next whole number beside a large entry, or a large zero |
| [9-K15](bugs/9-K15-keys-of-format-9.md) | Keys of format 9's client were refused after its upgrade |
| [9-M1](bugs/9-M1-a-gang-overwrote-its-own-checkpoint.md) | A gang that sent 48 bits overwrote its own checkpoint |
| [9-M2](bugs/9-M2-a-borrowed-node-counted-as-lost.md) | A node that was borrowed for planning counted as lost |
| [9-M3](bugs/9-M3-a-sliced-job-dropped-its-slices.md) | A sliced job threw its committed slices away when its cluster shrank |
| [9-M4](bugs/9-M4-a-reboot-cost-the-newest-checkpoint.md) | A reboot of 45 s cost a job its newest checkpoint |
| [9-M5](bugs/9-M5-passing-refusals-were-final.md) | A refusal with a passing cause was final |
| [9-M6](bugs/9-M6-began-again-on-larger-nodes.md) | A job began again on larger nodes, any one of which could hold it |
| [9-M7](bugs/9-M7-a-saving-gang-was-stopped.md) | A gang that was saving was stopped after 15 s |
| [9-M8](bugs/9-M8-one-full-disk-stopped-saves.md) | One full disk stopped all saves within a long operation |
| [9-M9](bugs/9-M9-backups-of-a-job-with-another-plan.md) | Backups went wrong for a job that had changed its plan |
| [9-M10](bugs/9-M10-a-copy-over-the-original.md) | A recent copy that was put back over a voter's folder went unnoticed |
| [9-M11](bugs/9-M11-lost-sums-overtook-a-kept-plan.md) | Sums that were lost or out of reach made a job drop a sound plan |
| [9-E1](bugs/9-E1-options-of-another-network.md) | A complex norm with a parity crashed the node that planned it |
| [9-E2](bugs/9-E2-a-long-queue-choked-the-nodes.md) | A long queue choked the nodes |
| [9-E3](bugs/9-E3-adding-up-a-long-sweep.md) | Adding up a long sweep passed the cap |
| [9-E4](bugs/9-E4-a-cut-with-two-readers.md) | A sweep with large bonds had an invalid plan |
| [9-E4](bugs/9-E4-a-search-that-underflows.md) | A search whose products underflowed failed an internal check |
| [9-E5](bugs/9-E5-the-timesheet-showed-others-jobs.md) | The timesheet showed every user the jobs of others |
| [9-E6](bugs/9-E6-folders-moved-too-quickly.md) | Moving folders one node at a time stopped the ledger |
| [9-Q1](bugs/9-Q1-a-job-got-no-planner.md) | A job that needed a plan did not get one |
| [9-Q2](bugs/9-Q2-growth-stopped-another-job.md) | Adding nodes paused one of two running jobs |
| [9-Q3](bugs/9-Q3-a-job-stayed-on-few-nodes.md) | A job stayed on few nodes for life |
| [9-Q4](bugs/9-Q4-dropped-sums-filled-the-disks.md) | The sums of a dropped plan filled the disks |
| [9-Q5](bugs/9-Q5-two-older-waits.md) | Two older waits |
| [9-Q6](bugs/9-Q6-one-missing-node-paused-a-whole-job.md) | In a full cluster, one missing node paused a whole other job |
| [9-J1](bugs/9-J1-evolve-raised-when-the-norm-decayed.md) | `evolve` raised for right means once the norm had decayed |
| [9-J2](bugs/9-J2-a-converged-leading-eigenvalue-raised.md) | A converged leading eigenvalue raised by default |
| [9-J3](bugs/9-J3-long-quenches-were-refused.md) | A long quench, or a long Pauli sum, was refused for its "options" |
| [9-J4](bugs/9-J4-wide-arithmetic-is-not-tried.md) | Wide arithmetic is not tried, or raises, where it should answer |
| [9-J5](bugs/9-J5-a-proof-in-a-dense-form.md) | A proof was chosen in a form of 75,000 times the flops |
| [9-J6](bugs/9-J6-a-harmless-underflow-cost-a-proof.md) | A harmless underflow cost a norm its proof |
| [10-G1](bugs/10-G1-a-chosen-gang-size-was-lost.md) | A job lost its `gang_size` to a submission that was being planned |
| [10-G2](bugs/10-G2-blocks-moved-to-and-fro.md) | On slow links a gang moved its blocks to and fro |
| [10-G3](bugs/10-G3-regrouping-for-members-that-were-not-slow.md) | Gangs were formed anew for members that were not slow |
| [Corners](bugs/10-corners-needed-more-nodes.md) | An order with corners needed more nodes, so a shrunken job began again |
| [A proof's rival](bugs/10-a-proof-waited-for-its-rival.md) | A proved norm waited for a rival that did not fit |
| [9-U](bugs/9-U-a-doubt-that-luck-could-remove.md) | The test of a doubt rested on luck |
| [9-U2](bugs/9-U2-a-slow-gang-never-looked.md) | A gang that was far slower than predicted did not save |
| [9-U3](bugs/9-U3-a-test-raced-with-a-repair.md) | A test of backups raced with a repair |
| [9-Z11](bugs/9-Z11-a-start-that-roundings-emptied.md) | A sensitive eigenvalue that a restart had discarded was overlooked |
| [9-C1](bugs/9-C1-moments-dropped-a-charge.md) | `moments` was wrong if a site of a symmray state had dropped a charge |
| [9-C2](bugs/9-C2-a-long-product-of-zeros-raised.md) | A long product of zeros raised `Inexact`, whatever its `atol` |
| [9-C3](bugs/9-C3-samples-of-a-shallow-circuit.md) | A few samples of a shallow circuit take up to a gigabyte |
| [9-S1](bugs/9-S1-the-slurm-script-beside-failed-hosts.md) | The Slurm script made no backup, or gave up, beside failed hosts |
| [9-einsum](bugs/9-einsum-overflowed-for-a-large-result.md) | `einsum` overflowed for a result beyond a float |

## Older names

Entries keep the names that the code had when they were written.

| then | now |
|---|---|
| turnstile, and its passes; doorway | `AdmissionControl`, and its permits; `HandshakeLimiter` |
| bell, glance, sentry | `EventFd`, `PollSet`, `Epoll` |
| switchboard; seal | `ConnectionPool`; `Mac`, or a token's signature |
| leniency; patience, pace | `TimeoutScale`; `kTimeoutScaling`, `kIntervalScaling` |
| steward; caretaker | `MembershipManager`; `Repairer` |
| a voter's seat; a gang's seat | `LocalMember`; `GangMember` |
| summons, letter, courier, briefing | `JoinRequest`, `Message`, `MessageSender`, `GangSetup` |
| post | `CoordinatorShell` |
| shun list, grudge; to shun | `NodeBackoff`; to exclude |
| hand, muster | `MemberCapacity`, `GangCapacity` |
| deal, portion | `BlockMap`, `BlockShare` |
| vitals; duty, arrears | `hang_detection`; `WatchedThread`, `LostTime` |
| presence, checkup, the way | `Registration`, `HealthCheck`, `RosterReply` |
| an upload's allowance | `MemoryBudget` |
| overseer | `MemberSupervisor` |
| a pass of annealing | an iteration; a *pass* is now only a trip through memory |
