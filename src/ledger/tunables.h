// The ledger's tunables. None of the times bears on safety: a wrong one costs only time.
#pragma once

#include "base/cluster_scaling.h"
#include "base/units.h"

namespace harrow {

// ---- Clients ----

// A transaction's limits. etcd's defaults (128 and 1.5 MiB) are too small to lend 1,000 nodes.
inline constexpr std::size_t kMaxOperations = 4096;
inline constexpr Bytes kMaxTransactionBytes = 4 * MiB;

// How long one call keeps trying. It outlasts an election, which takes one to two seconds.
inline constexpr Seconds kLedgerPatience{5};

// How long a silent member is waited for. A read just moves on, so it can be hasty; a write that
// is given up has an unknown outcome, so it also allows for a slow fsync.
inline constexpr Seconds kConnectTimeout{1};
inline constexpr Seconds kReadTimeout{1.2};
inline constexpr Seconds kWriteTimeout{2.5};

// The times above are multiplied by the timeout scale (etcd/timeout_scale.h). Even before any
// timeout, it is 2 from 400 nodes on, and 3 from 800.
inline constexpr std::size_t kNodesPerTimeoutScale = 400;
inline constexpr std::size_t kMostTimeoutScaleForSize = 3;

// Each timeout multiplies the timeout scale for connecting and reading by this.
inline constexpr double kTimeoutScaleGrowth = 1.5;
// The limit on the scale. Waiting for three silent members in a row must not outlast a lease.
inline constexpr double kMostTimeoutScale = 4;
// How fast the scale decays, down to what the cluster's size calls for.
inline constexpr Seconds kTimeoutScaleHalfLife{15};

// Longer than a read's: moving on takes a new connection, which a busy member is slow to give.
inline constexpr Seconds kRenewalTimeout{2.5};

// A read or a renewal that is given up keeps its connection until it is this old. Then the link may
// have been cut, and a new connection would notice the repair sooner.
inline constexpr Seconds kLongestUnheard{8};

// The pause before work that failed is tried again.
inline constexpr Seconds kRetryInterval{0.25};

// An etcd that is killed while it is asked for its version is asked again, but one that always
// crashes must be reported.
inline constexpr int kVersionTries = 5;

// A watch on a quiet prefix gets an empty message this often; etcd leaves one out after a change.
inline constexpr Seconds kWatchHeartbeat{12};
// A watch ends after this much silence, or as soon as another call leaves its member.
inline constexpr Seconds kLongestSilence{30};
// A watch also ends after this long in any case. A new one costs a handshake and a scan, and every
// node has one.
inline constexpr Seconds kWatchLifetime{600};

// Each saves a TLS handshake, and costs about 45 KiB here and 60 KiB in etcd. They are enough for
// six threads with three witnesses each, and for renewals.
inline constexpr std::size_t kIdleRpcConnections = 20;
// All but one to each member are closed once they have gone unused for this long.
inline constexpr Seconds kSpareConnectionTime{60};
// Sets of connections for HTTPS, which only voters use.
inline constexpr std::size_t kIdleGatewayConnections = 2;

// ---- Membership ----

// A silent node is gone after 8 to 10 s; a live one may miss three renewals in a row.
inline constexpr std::chrono::seconds kLeaseLifetime{10};
inline constexpr Seconds kRenewalInterval{2};

// How often a node in good standing rereads the roster.
inline constexpr Seconds kRosterInterval{30};

// A node counts the cluster once the others have had time to start, and then ever less often.
inline constexpr std::chrono::seconds kFirstCountDelay{20}, kCountInterval{300};

// If a read is this slow before a node has registered, many nodes are probably starting at once.
inline constexpr Seconds kCrowdedRead{0.25};
// The node then backs off for a random time of up to 15 s, at most three times.
inline constexpr Seconds kCrowdWait{15};
inline constexpr int kMostCrowdWaits = 3;
// Until it has counted the nodes, it presumes this many.
inline constexpr std::size_t kPresumedCrowd = 1000;

// A large cluster runs more jobs at once on the same five voters, so each node does its routine
// work with the ledger less often. See journal/decisions/ledger-under-load.md.
inline constexpr ClusterScaling kIntervalScaling{.from_nodes = 300, .most = 3};
// From this many nodes on, the followers serve them, unless all share one host anyway. At 1,000 a
// leader with two cores fell behind: see journal/decisions/ledger-under-load.md.
inline constexpr std::size_t kNodesToRelieveLeader = 400;

// Nodes named in the roster besides the voters, for one who returns after all of those changed.
inline constexpr std::size_t kRosterContacts = 16;

// A sample of the live nodes. It has eight times what a checkpoint's shards need, and so nearly
// always some on each host that has a twentieth of the cluster.
inline constexpr std::size_t kSampledNodes = 64;

// Each page of a list of nodes is two round trips. One of this size has about 150 KiB.
inline constexpr std::size_t kNodesPerPage = 512;

// How many nodes are asked for their roster at a time, when the ledger cannot be reached.
inline constexpr std::size_t kAskedAtOnce = 8;

// How long a node that stops tries to say so. Its lease would expire anyway.
inline constexpr Seconds kFarewellTimeout{0.5};

// A role's holder whose work fails leaves the role to the others for this long,
inline constexpr Seconds kAbstentionTime{10};
// and does so at most once in this time.
inline constexpr Seconds kResignationGap{30};

// ---- Voters ----

// A write is then on three disks, and two voters may fail.
inline constexpr std::size_t kFullSet = 5;

// The members that must give an answer before it counts: one more than the disks that may be bad.
inline constexpr std::size_t kWitnesses = 3;

// A restart waits this long for nodes that would know if its voters had been replaced, where it
// need not wait for good. Machines that get their power back together boot about this far apart.
inline constexpr Seconds kLateNodeGrace{20};

// A disk whose reads fail counts as bad only once they have failed for this long on end.
inline constexpr Seconds kUnreadableAllowance{10};

// etcd listens at its node's port plus these, so that a node's address says where its member is.
inline constexpr int kClientPortOffset = 1000;
inline constexpr int kPeerPortOffset = 2000;

// The pace of a voter's checks: at rest, and while voters are being founded or replaced.
inline constexpr Seconds kVoterInterval{0.5};
inline constexpr Seconds kBusyVoterInterval{0.1};

// How often any other node checks whether the roster names it. An invitation wakes it at once.
inline constexpr Seconds kBystanderInterval{10};

// Members without a leader are left to elect one for this long; then they count as stuck.
inline constexpr Seconds kElectionAllowance{30};
// One that is stopped as stuck gets twice as long next time, up to this: etcd may need longer just
// to open a large database.
inline constexpr Seconds kLongestElectionAllowance{960};

// For asking a member or a node how it is, and for having a node stop or start its member.
inline constexpr Seconds kProbeTimeout{1};
inline constexpr Seconds kOrderTimeout{5};

// A read that a quorum has confirmed shows for this long that the ledger serves.
inline constexpr Seconds kProofLifetime{10};

// A restart that is due is left to each voter in turn for this long. The first may lack a link.
inline constexpr Seconds kConvenerTurn{3};

// A member that may have missed a commit is told again after this long. It outlasts an election.
inline constexpr Seconds kCommitReminder{8};

// A log is copied in pieces of this size, which fit one call.
inline constexpr Bytes kLogPiece = 256 * KiB;
// Its entries are read and appended this much at a time.
inline constexpr Bytes kLogBatch = 2 * MiB;
// Each batch reads the whole log, and a recovery first copies a whole database.
inline constexpr Seconds kDiskOrderTimeout{30};
inline constexpr Seconds kRecoveryTimeout{300};

// A recovery checks its database's records for at most this long, and this many at a time.
inline constexpr Seconds kRecoveryCheckTime{20};
inline constexpr std::size_t kRecordsPerCheck = 64;

// Enough for the first founder's etcd to be ready for the others' questions.
inline constexpr Seconds kFounderHeadStart{0.2};

// A silent voter is replaced after this long. One whose port refuses is replaced at once.
inline constexpr Seconds kVoterSilence{8};

// So is one whose node has no lease and does not answer. If the node does answer, it is given this
// long to register: it may be letting a crowd pass. One that has a lease is given as long to
// answer.
inline constexpr Seconds kUnregisteredAllowance{60};
// The manager calls the voters' nodes this often; and this often while one of them is in doubt.
inline constexpr Seconds kNodeCallInterval{5}, kSuspectCallInterval{30};
// One that was replaced for that stays last among the candidates: long enough to find the next.
inline constexpr Seconds kSilentNodeMemory = 3 * kUnregisteredAllowance;
// The manager says that it is unfit once it has reached none of them this many times in a row.
inline constexpr unsigned kMostVainNodeCalls = 3;

// A voter takes the lead once the leader's node has failed it, and a quorum, for this long. An
// answer may take all that time. Each voter with a lower address among those gets this much of a
// head start.
inline constexpr Seconds kManagerSilence{8};
inline constexpr Seconds kSuccessorHeadStart{4};

// The question to that node, and its answer, are padded to this size, which is over a jumbo
// frame's.
inline constexpr Bytes kFitnessPadding = 10 * KiB;

// A manager that has failed to repair the voters for this long hands over: the fault may be its
// own. It is well above a lease's lifetime, since every election extends all leases.
inline constexpr Seconds kManagerPatience{30};

// A voter's watchdog compares its member with the others this often.
inline constexpr Seconds kWatchdogInterval{1};
// A longer round counts only for this much: the node may have been paused, and its member with it.
inline constexpr Seconds kLongestWatchdogRound{2};
// But this much counts against the leader, for which a round may wait three times.
inline constexpr Seconds kLongestRoundWithLeader{4};

// It stops its member once that has been late, and the others not, for this long.
inline constexpr Seconds kLatenessAllowance{10};
// For each second in which it is not late, this much is taken off that time. So a member is stopped
// only if it is late more than a third of the time.
inline constexpr double kForgiveness = 0.5;

// A leader is late too if its log's syncs take this long, and this many times as long as the
// others'. A write waits for several, and from about here on it may time out.
inline constexpr Seconds kSlowSync{0.4};
inline constexpr double kSlowSyncRatio = 5;

// A follower's read is held up by the leader if it takes this long, and this many times as long as
// a quorum of followers take to answer by themselves.
inline constexpr Seconds kSlowRead{0.25};
inline constexpr double kSlowReadRatio = 4;
// A witness that is as slow, beside the member that was asked first, is asked last from then on.
// A node does that at most once in this time.
inline constexpr Seconds kLeastTimeWithAWitness{10};
// The leader has failed a follower once it has held it up for this long in all. That doubles
// whenever the lead moves in vain, up to a limit, until a leader has stayed within half the least
// for a while.
inline constexpr Seconds kLeastDelayAllowance{6}, kLongestDelayAllowance{384};
inline constexpr Seconds kDelayMemory{20};
// Each second without a delay takes this much off that time, so a fifth of the time is tolerated.
inline constexpr double kDelayForgiveness = 0.25;
// At most this much beyond the allowance is remembered, which is forgiven in 16 s.
inline constexpr Seconds kMostExcessDelay{4};

// A voter whose node has been unfit for this long gives up its vote. It outlasts a renewal, and the
// absence that follows a hang which ends at once.
inline constexpr Seconds kAilingVoterTime{8};

// A new member has this long to open its port, and then to catch up. A joining etcd waits 10 to
// 20 s for a member that pauses too late to be bypassed.
inline constexpr Seconds kStartAllowance{5};
inline constexpr Seconds kCatchUpAllowance{60};
// It has longer to catch up with a large database, at this rate.
inline constexpr double kLeastCopiedBytesPerSecond = 10e6;

// A node that failed to become a voter, or a disk that etcd failed or hung on, is passed over this
// long.
inline constexpr Seconds kExclusionTime{20};

// A voter reads its files from the disk this often, which with an audit and a join keeps within the
// 120 s for repairs. But it rests at least so many times as long as it has read.
inline constexpr Seconds kFolderScrubInterval{30};
inline constexpr double kFolderScrubRests = 10;
// It looks again this soon if it has found a fault, or its member does not answer.
inline constexpr Seconds kFolderScrubRepeat{3};

// How often the membership manager compares the members' contents, and calls on absent nodes.
inline constexpr Seconds kAuditInterval{30};
inline constexpr Seconds kAbsentCallInterval{2};
// It looks for them among this many each time, so that with the founders all are called at once.
inline constexpr std::size_t kKnownNodesPerCall = 56;

// However many nodes ask for an audit, it is not repeated sooner than this.
inline constexpr Seconds kLeastAuditInterval{1};

// The time that a member is given for its hash grows with its database, at this rate.
inline constexpr double kLeastHashedBytesPerSecond = 10e6;
// When the hashes differ, the audit reads all entries, this many at a time.
inline constexpr std::size_t kAuditedPerPage = 32;
// A voter that answers, but fails every audit for this long while others pass, has diverged.
inline constexpr Seconds kUnauditedAllowance{20};

// A member's database is rewritten once most of it, and at least this much, is free space. Less is
// soon used again.
inline constexpr Bytes kLeastWasteToDefragment = 32 * MiB;
// The member stands still meanwhile, so one with more in use is left alone: it would seem hung.
inline constexpr Bytes kMostBytesToDefragment = 256 * MiB;
// The least time between rewriting one member's and the next's.
inline constexpr Seconds kDefragmentationGap{1};

// New jobs are refused while the database has this much in use, which is about two million jobs; or
// this share of etcd's own quota, if it is run with one.
inline constexpr Bytes kLedgerLimit = 8 * GiB;
inline constexpr double kUsableShareOfQuota = 0.75;

// etcd's own log is emptied at this size.
inline constexpr Bytes kEtcdLogLimit = 16 * MiB;

// ---- Jobs ----

// A job's status mentions its broken gangs from this many on. Two nodes may fail at any time.
inline constexpr std::uint64_t kBreaksWorthMentioning = 3;

// ---- Users ----

// A user's quota until an administrator sets one: five nights of jobs, a fifth of the default
// queue; and far more data than any standard workload has, but less than a node's disk.
inline constexpr std::uint64_t kDefaultJobQuota = 200;
inline constexpr Bytes kDefaultUploadQuota = 16 * GiB;

}  // namespace harrow
