// The node's tunables. None of the times bears on safety.
#pragma once

#include "base/units.h"

namespace harrow {

// --- The process

// Below this, the process and one planning leave a gang nothing.
inline constexpr Bytes kMinMemoryCap = 32 * MiB;

// Idle connections take up to 2 KiB each, and no plan counts them. They live on the margins of the
// gang's and the planner's estimates, which shrink with the cap. So a node of the least cap keeps
// 256, and one of 64 MiB enough for every node of a cluster of 1,000.
inline constexpr Bytes kCapWithoutConnections = 24 * MiB;
inline constexpr Bytes kCapPerConnection = 32 * KiB;

// Holes in the heap take at most one part in so many of the cap.
inline constexpr Bytes kCapPerHole = 128;

// What TLS adds to a node that coordinates (journal/decisions/security.md). It is taken from the
// memory held back for planning, so that a cluster's plans are the same with and without it.
inline constexpr Bytes kTlsMemory = 3 * MiB;
// A larger node holds back more, and gives TLS this fraction of its cap, as far as a session for
// each of 1,000 peers. With fewer sessions than members, some reports cost a handshake.
inline constexpr Bytes kCapPerTlsMemory = 256;
inline constexpr Bytes kAmpleTlsMemory = 19 * MiB;
// A session takes 13 KiB. The rest is for the node's own calls.
inline constexpr Bytes kTlsMemoryPerPeer = 19 * KiB;
// Planning also leaves this much for the handshakes and kept sessions of a crowd of clients, 1.3
// MiB by their limits in wire/tunables.h, and for the holes that they make in the heap.
inline constexpr Bytes kClientsTlsMemory = 2 * MiB;

// Too long to guess, if it is random.
inline constexpr std::size_t kMinSecretLength = 16;

// --- Accepting jobs (accept/)

// No stage of accepting a job gets more processor time than this, unless the user has asked for a
// longer search. It is well beyond the search's own deadlines, and only ends what ignores those.
inline constexpr Seconds kMostStageTime{400};
// A search may be made for the live and for all known nodes, each with and without pooled memory.
inline constexpr unsigned kMostSearchesOfAJob = 4;
// A stage that reads or writes the tensors gets a second more for so many bytes of them.
inline constexpr double kLeastLeafRate = 1e6;
// A user's upload and its tensors together leave one part in so many of the disk's room free.
inline constexpr Bytes kDiskPerRoomLeftByUnpacking = 4;
// Planning that outgrows its memory borrows one part in so many more than it needs.
inline constexpr Bytes kPlanningGrowthSteps = 4;
// A longer search waits for a planner that others can spare. On a node that is kept from jobs for
// it, or is the only upgraded one, it is cut to this.
inline constexpr Seconds kBriefSearch{45};
// A node takes no further upload of a user whose waiting ones hold one part in so many of its room.
inline constexpr Bytes kDiskPerWaitingUploads = 16;
// A node that crashes while it accepts a job takes at most this long to say so before it ends. No
// node then takes the same upload for the second time, which is longer than any client retries.
inline constexpr std::chrono::seconds kCrashReportTime{5};
inline constexpr std::chrono::seconds kQuarantineTime{3600};
// Where caps differ, a shorter job is not worth a second search with their memory pooled.
inline constexpr Seconds kLeastTimeToPool{1};

// An upload of up to this size may be an instant job (accept/instant_job.h).
inline constexpr Bytes kMostInstantUpload = 512 * KiB;
// It is given up after this much processor time, which is about what scheduling it would take.
inline constexpr Seconds kMostInstantPlanning{0.3};
// No plan is laid out if the rough order would do even the most flops at less than this rate.
inline constexpr double kSlowestInstantRate = 2e9;
// Its engine has this share of the memory for planning, whose holes may take the rest.
inline constexpr double kInstantShareOfMemory = 0.75;
inline constexpr Bytes kMostInstantMemory = 64 * MiB;
// So much of its scratch files needs no disk.
inline constexpr Bytes kInstantScratchMemory = 256 * KiB;

// Fifty jobs whose sums take this share of the disks can run at once, so it need not be exact.
inline constexpr double kSmallShareOfDisks = 0.01;

// A plan for environments also holds the backward sweep, and the work that it repeats.
inline constexpr Bytes kEnvironmentPlanningFactor = 8;

// With so many unfinished jobs, a new one is shaped for this part of the cluster's cores. Less
// would save little more, and leave a job that ends the night unable to use the rest.
inline constexpr std::size_t kSeveralJobs = 2, kManyJobs = 6;
inline constexpr double kShareAmongSeveral = 1.0 / 4, kShareAmongMany = 1.0 / 16;

// Plans that one node keeps for others, and how long they wait for it before planning themselves.
inline constexpr std::size_t kCachedPlans = 32;
inline constexpr Bytes kMaxCachedPlanBytes = 64 * MiB;
inline constexpr Seconds kPlanCachePatience{1};
// What a node needs to send or take one, for each of its bytes: a copy or two, and the plan itself.
inline constexpr Bytes kCachedPlanExpansion = 4;

// A measured rate shapes plans only if it is this many times off the nominal one. Less would gain
// little (journal/decisions/rates.md), and is within what a busy machine does to a measurement.
inline constexpr double kRateDeadBand = 3;

// --- Answering clients (api/)

// A page of the list of jobs ends after this long, well before a client takes the node for silent.
inline constexpr Seconds kJobPageTime{0.5};

// All users together make at most two lists at once on a node, and each user one.
inline constexpr unsigned kListThreads = 3;
// While other lists wait, a thread rests so many times as long as its last one took.
inline constexpr double kRestsOfAList = 4;
// Statuses are read together, up to those of about 16 jobs.
inline constexpr std::size_t kKeysPerSharedRead = 128;

// How long a node relies on a token and its upload quota after reading them. The documents promise
// that a revoked token has stopped working everywhere after this time.
inline constexpr Seconds kTokenTrust{3};
// On routes that tolerate it, while the ledger cannot be read: long enough to watch it being
// mended.
inline constexpr Seconds kTokenTrustInOutage{900};
// Tokens that a node remembers, at about 300 bytes each.
inline constexpr std::size_t kKnownTokens = 512;

// Lists of nodes need permits: see schedule::kPermits.
inline constexpr Seconds kPermitTimeout{2};
// How long a node goes on asking the same node for permits.
inline constexpr Seconds kKeeperMemory{60};
// While that node is silent, one request in this many is admitted. A client tries a few times a
// second.
inline constexpr std::uint64_t kOddsWithoutKeeper = 16;

// The longest wait for a job's end in one request. Proxies tend to cut longer ones.
inline constexpr Seconds kMaxWait{60};
// Waiting requests hear of an end from a watch. They also look for themselves this often, in case
// the watch has stalled or the ledger is lost.
inline constexpr Seconds kWaitRecheck{2};
// The watch outlasts the last waiter by this much, since clients ask again at once.
inline constexpr Seconds kWatchLinger{3};

// How many nodes one request may ask for their usage, and how long they have to answer. The request
// holds a thread of the slow lane meanwhile.
inline constexpr std::size_t kUsageNodes = 16;
inline constexpr Seconds kUsagePatience{0.25};

// A longer list goes to a file before it is sent.
inline constexpr Bytes kListBytesInMemory = 64 * KiB;

// Large results that one node fetches for its clients at once.
inline constexpr unsigned kResultFetches = 2;

// A node's first job waits this long for the cluster's rates to be measured, and looks this often.
// A survey of 16 machines with slow links took 9 s.
inline constexpr Seconds kRatesPatience{15};
inline constexpr Seconds kRatesPollInterval{0.25};

// A job's time left rests on its own pace alone once it has done this share of its work. Until then
// the rest of that share is taken at the plan's pace, since the first steps are unlike the others.
inline constexpr double kWorkToTrustPace = 0.1;

// --- Background care (care/)

// The repairer looks for missing copies this often, in at most the given share of its time. A
// repair of a checkpoint that has failed is tried again after the longer time. See
// care/repair/tunables.h.
inline constexpr Seconds kRepairPeriod{1};
inline constexpr Seconds kScrubPeriod{10};
inline constexpr double kCareTimeShare = 0.1;
// A node that is leaving asks this often what it still holds.
inline constexpr Seconds kHandOverPollPeriod{0.2};
// It takes a silent node for one that stays, unless that has been out of the roster for this long,
// in which the cluster has repaired itself. Otherwise a lost host would hold up every later stop.
inline constexpr Seconds kSilenceOfALostNode{120};
// The repairer sends a large echo to so many nodes this often, but to none that answers more than
// once in a scrub's period. One that misses so many in a row counts as gone.
inline constexpr std::size_t kHolderEchoes = 24;
inline constexpr Seconds kHolderEchoPeriod{2};
inline constexpr unsigned kMissedEchoes = 4;
// Read from the ledger at once.
inline constexpr std::size_t kBlobsPerPage = 128;

// A disk is full once it has room neither for the node's memory nor for one such share of itself.
inline constexpr Bytes kFullDiskShare = 8;
// A node reports its disk's room again once that has grown by one such share. Each report is a
// write that every watcher of the nodes hears of.
inline constexpr Bytes kReportedShareOfRoom = 8;
// A node with more memory than this needs only this much room, or that share of its memory. Its
// checkpoints are fitted to the disks job by job, and may themselves leave no more free.
inline constexpr Bytes kAmpleDisk = 1 * GiB;
// It stays so until it has this many times that room, so that the ledger seldom hears of it.
inline constexpr Bytes kRoomAgainFactor = 2;

// The list of fewer nodes is a single page of the ledger, and as quick to read as their census.
inline constexpr std::size_t kNodesForACensus = 64;

// Nodes asked at once whether they are there. The repairer asks this many holders in each round,
// so that a small cluster need not wait for a dead holder's lease to end.
inline constexpr std::size_t kRollCallSize = 32;

// How often the holders of checkpoints are asked for their shards, and how often one that lasts is
// read through, if a third of the time is enough for that.
inline constexpr Seconds kCheckpointCarePeriod{2};
inline constexpr Seconds kCheckpointScrubPeriod{20};
// The captures of a checkpoint of this size are rebuilt and moved by their holders. The repairer
// mends a smaller one in less than the round that asking would take.
inline constexpr Bytes kLeastCheckpointToHandOut = 16 * MiB;
inline constexpr std::size_t kManifestsPerPage = 8;
// A voter that has left repairs to another, since it could not mend a checkpoint while a node or
// two were silent, does not do so again for this long.
inline constexpr Seconds kKeepOfficeTime{120};
// One whose every turn has failed for this long leaves repairs to another.
inline constexpr Seconds kLongestVainRepairing{20};

// A node asks whether a file is still needed when it is this old, and again at each doubling of
// its age, but at least once in the longer time. So 1,000 idle nodes hardly load the ledger.
inline constexpr Seconds kFirstCollectionAge{2};
inline constexpr Seconds kLongestCollectionGap{128};

// A node's rounds are this far apart for each node of the cluster, so that however large that is,
// the ledger sees at most 33 rounds a second.
inline constexpr Seconds kCollectionGapPerNode{0.03};
// The ledger keeps the records of so many abandoned submissions, at about 100 bytes each. A node
// that is off while more than these are abandoned keeps the files that it has of the earlier ones.
inline constexpr std::size_t kAbandonedJobsKept = 100'000;
// A round asks about this many jobs in one read, which costs the ledger little more than one.
inline constexpr std::size_t kJobsPerCollectionRead = 32;

// Coordinators remove most checkpoints before they are this old, and a busy node holds shards of
// many, so asking sooner would mostly load the ledger.
inline constexpr Seconds kCheckpointCollectionAge{16};

// A copy of a result that the ledger does not list may be a repair on its way there, or may be
// being downloaded. After this long it is neither.
inline constexpr Seconds kSurplusCopyAge{600};

// A job that goes on from its checkpoints is laid out for its live nodes, for all but two, and for
// their pooled memory. Each takes the first program that fits once this time has passed.
inline constexpr Seconds kTimeToLayOutAgain{20};
inline constexpr int kMostLayoutsToFollow = 3;
// A node holds so many jobs' requests for plans open. With TLS they take a quarter of kCallsBudget.
inline constexpr long kMostRequestsForPlans = 32;

}  // namespace harrow
