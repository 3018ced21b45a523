// Scheduling's tunables. None bears on safety: a wrong one costs only time.
#pragma once

#include <cstddef>

#include "base/cluster_scaling.h"
#include "base/units.h"

namespace harrow::schedule {

// --- The allocator

// Where nodes share a host, this many compute threads to a core keep it busy while some wait for
// each other. More finish no more jobs, and make each take longer: see
// journal/decisions/fewer-passes.md.
inline constexpr double kThreadsPerCore = 3;
// Beside wide gangs a core has this many, so a narrow job takes that much longer than alone.
inline constexpr double kCriticalCrowding = 2 * kThreadsPerCore;
// This many nodes of a host may always work, so that a small cluster is used in full.
// Several hosts share the number, as far as it would give a core over one thread more.
inline constexpr std::size_t kLeastBusyPerHost = 32;

// From this many nodes on, the ledger needs most of a small host. The voters' hosts then get no
// work, unless they have more than this share of the nodes.
inline constexpr std::size_t kNodesToSpareVotersHosts = 600;
inline constexpr double kMostSparedForVoters = 0.125;
// A job with less work than this is *quick*: it starts though the processors are busy.
inline constexpr Seconds kQuickWork{5};
// A job is due once it has waited this many times its own running time, or at most this long. It
// may then preempt jobs that are this many times longer.
inline constexpr double kWaitPerRunTime = 10;
inline constexpr Seconds kQueuePatience{120};
// One that a failure has interrupted is due once its wait and its predicted resume add up to this.
// The other half of the promised minute is for noticing a hang, and for other jobs' checkpoints.
inline constexpr Seconds kResumePatience{30};
// A job's least running time is this many times what it costs to stop it.
inline constexpr double kRunningTimePerRestart = 5;
// So many waiting jobs have a reservation, which backfill must not delay.
inline constexpr std::size_t kReservations = 8;
// At most one node in so many is quarantined, or kFaultyNodes.
inline constexpr std::size_t kNodesPerQuarantined = 20;
// Of the disks' room that the job with the largest sums leaves, other jobs' sums may take this
// share; the rest is for the results and checkpoints that come meanwhile. Small sums can always use
// the room that the large job needs only at its end.
inline constexpr double kRoomBesideSums = 0.5;
inline constexpr double kLeastRoomBesideSums = 0.05;
// One node in so many, up to kFaultyNodes, is not promised to a new job. It replaces one that
// fails.
inline constexpr std::size_t kNodesPerSpare = 128;
// A gang's size is *aligned* if it sends under this share of what one more member would,
inline constexpr double kAlignedTraffic = 0.9;
// and a job's share of the nodes is moved to such a size by up to this part of itself.
inline constexpr double kMostAlignment = 0.125;
// An expected start is revised once it is off by this share of the whole wait, and by kQuickWork.
inline constexpr double kExpectedStartSlack = 0.2;
// Keeps the allocator's transactions within the ledger's limits in a burst of submissions.
inline constexpr std::size_t kJobsPerRound = 256;
// How often a voter looks whether the allocator's role is vacant, and the allocator reconsiders.
inline constexpr Seconds kCampaignInterval{0.5};

// A recalled gang has at least this long to save its work and stop, if a job that is resuming waits
// for its nodes, and for any other job also the time that a checkpoint should take. After that it
// is stopped unless its save advances.
inline constexpr Seconds kRecallLimit = kResumePatience / 2;
// From the allocator's word that a gang must stop, until another job has a gang on its nodes.
inline constexpr Seconds kTimeToHandOver{3};

// So many queued jobs may have coordinators at once: one for each node, within these limits. A turn
// lasts this long, and then for as long as its job waits for a planner.
inline constexpr std::size_t kFewestTurns = 4;
inline constexpr std::size_t kMostTurns = 64;
inline constexpr Seconds kTurnToAsk{35};

// --- Submissions: see allocator/submission_queue.h

// The cluster begins this many submissions at once, and a large one as many lists of nodes. A
// permit lapses, since a submission that takes longer is being planned, and does not load the
// ledger.
inline constexpr std::size_t kPermits = 16;
inline constexpr Seconds kPermitLifetime{2};
// One node in so many is kept for the brief searches of users who have none being planned.
inline constexpr std::size_t kNodesPerKeptPlanner = 4;
// A node asks for its submissions' turns again after this long for each place in the queue.
inline constexpr Seconds kPollPerPlace{0.02};

// --- Noticing failures. Their sum must leave room for a restore within the promised 60 s.

inline constexpr Seconds kTickInterval{0.05};
// Rank 0 reports this often, so that status is fresh; other members only show that they live.
inline constexpr Seconds kLeaderReportInterval{0.25};
inline constexpr Seconds kMemberReportInterval{1};
// Those of a job with more nodes, in however many gangs, report only this often. A small node
// cannot keep a TLS session for each, so many of their reports cost it a handshake.
inline constexpr std::size_t kMostMembersReportingOften = 128;
inline constexpr Seconds kCrowdReportInterval = 2 * kMemberReportInterval;
// A job with more gangs than this hears from their ranks 0 no more often than from the others.
inline constexpr std::size_t kCloselyFollowedGangs = 64;
// A member that has not been heard for this long is given up.
inline constexpr Seconds kSilenceLimit{5};
// A member that has not reached its coordinator for this long gives up. By then it was given up.
inline constexpr Seconds kAbandonAfter = 2 * kSilenceLimit;
// Both limits are this much longer for a member that still exchanges bytes with its peers.
inline constexpr Seconds kGraceWhilePeersHear = 4 * kSilenceLimit;
inline constexpr Seconds kCallTimeout{2};
inline constexpr Seconds kCallRetryInterval{0.1};
// Longer than kSilenceLimit, so that a silent member is named before its peers are suspected.
inline constexpr Seconds kFormingTimeout = kSilenceLimit + kCallTimeout;
// A large cluster has large gangs on crowded machines, where a call may wait seconds for its turn.
// So the limits on silence, calls and forming are longer there. At their longest, silence is found
// about as soon as a lease ends. See journal/decisions/busy-members.md.
inline constexpr ClusterScaling kTimeoutScaling{.from_nodes = 128, .most = 2};
// A gang whose members have all waited this long for each other is stalled. The limit doubles, up
// to twice, after a stall that no cut link explains, since a slow network looks the same.
inline constexpr Seconds kStallLimit{8};
// A node that failed a job is kept from it this long; doubled, up to twice, if it does so again.
inline constexpr Seconds kExclusionTime = 2 * kSilenceLimit;
// For this long afterwards, a further failure counts as a repeat, and no running gang is regrouped
// to take the node in.
inline constexpr Seconds kFailureMemory{300};
// A job's broken gangs are forgotten when it saves work this long after the last of them.
inline constexpr Seconds kSteadyTime{120};
// A coordinator commits this often even without news, as does the allocator while any job runs. And
// the allocator looks for a coordinator's commits this often.
inline constexpr Seconds kSignOfLifeInterval{4};
inline constexpr Seconds kLookAtCommitsInterval = kSignOfLifeInterval / 2;
// A round of the allocator or of a coordinator that takes this much of a processor will never end.
inline constexpr Seconds kMostCpuPerRound{15};
// A checkpoint is given up, or a job failed, at this many attempts: one might have been bad luck.
inline constexpr unsigned kAttempts = 2;

// The nodes that may be faulty at once. A trouble that more of them meet is not theirs.
inline constexpr std::size_t kFaultyNodes = 2;
// The job then pauses this long before it tries again; doubled, up to twice.
inline constexpr Seconds kRestTime{5};

// A job waits this long for the holders of a checkpoint or a sum, since machines do not all boot at
// once. It leaves time to resume within 60 s without them.
inline constexpr Seconds kWaitForHolders{35};
// From then on too it looks for them, for no more than this share of the time.
inline constexpr double kLookForHoldersShare = 0.2;

// --- Gangs that hardly get on: see coordinator/gang_monitor.h

// A gang's pace is taken over this long.
inline constexpr Seconds kPaceWindow{4};
// Its links are tested if it is this many times slower than its job has been, or than predicted.
inline constexpr double kCollapse = 5;
inline constexpr double kCollapseAgainstPrediction = 20;
// The least pause between a gang's tests. From one's start to the next it is doubled, up to twice.
inline constexpr Seconds kLinkTestInterval{6};
// A member tests its links to this many peers at most, since each takes 50 KiB meanwhile.
inline constexpr std::size_t kTestedPeers = 8;
// A node that more than this many test at once may be slow for that reason alone.
inline constexpr std::size_t kMostTestersOfOne = 4 * kTestedPeers;
// A smaller gang also tests those to this many other nodes, of which most must be sound.
inline constexpr std::size_t kWitnesses = 5;
// After one echo that is larger than a jumbo frame, a link carries this many of this size: 1 MiB in
// all. It is cut short after the limit.
inline constexpr Bytes kEchoBytes = 64 * KiB;
inline constexpr unsigned kEchoes = 8;
inline constexpr Seconds kEchoLimit{3};
// Two tries, and one by the witnesses, and the reports that carry the order and the answer.
inline constexpr Seconds kLinkTestLimit = 5 * kEchoLimit;
// A link is bad if it takes this long in two tries, and this many times as long as sound ones do.
// Sharing a link with a gang's own traffic slows it less than that.
inline constexpr Seconds kSlowLink{0.5};
inline constexpr double kBadLinkRatio = 20;
// Where even the sound ones take this long, a busy node's queue can outlast the test.
inline constexpr Seconds kSlowNetwork = 2 * kSlowLink;
// A gang is *idle* while all its members wait, and what it sends only trickles. If that lasts this
// long, and its links take less than this, its connections are at fault.
inline constexpr Seconds kIdleLimit = 2 * kStallLimit;
inline constexpr Seconds kFastLink{0.1};
// A member is left once all the others have waited this long for it in the middle of their work. It
// doubles each time, since a block may really take longer. A node finds its own spinning thread in
// about 17 s of processor time. That goes first, since only such findings end a job that spins
// wherever it runs.
inline constexpr Seconds kLongestWaitForOne{45};

// --- Commits

// Finished ranges and progress wait this long to share a transaction. The job's last does not.
inline constexpr Seconds kCommitInterval{0.2};
// Mere progress waits for this share of the newest gang's age, if that is longer, up to a second.
// A commit costs the five members about 25 ms of processor time.
inline constexpr double kProgressIntervalPerAge = 0.1;
// `fraction_done` never goes back, so it keeps a part for the work that a doubt may add: for a
// second plan if the job has one, and for further runs.
inline constexpr double kFractionOfFirstPlan = 0.9;
inline constexpr double kMostFractionBeforeTheEnd = 0.99;
inline constexpr std::size_t kSumsPerCommit = 256;
// Beside the sums, these keep a commit within kMaxOperations and kMaxTransactionBytes.
inline constexpr std::size_t kPlacesPerCommit = 1024;
inline constexpr Bytes kManifestBytesPerCommit = 1 * MiB;
inline constexpr std::size_t kSumsPerPage = 128;  // When they are read back.
// A job's remaining work is written again once it has fallen to this share of the last figure,
// since each change makes the allocator think again.
inline constexpr double kRemainingWorkStep = 0.9;
// A sum or a result up to this size goes into the ledger itself.
inline constexpr Bytes kInlineBytes = 2 * KiB;

// --- Checkpoints and regrouping

// The time between a gang's failures that is assumed until some are seen.
inline constexpr Seconds kAssumedFailureInterval{3600};
// What a member protects in a second, until that is measured.
inline constexpr double kAssumedCheckpointRate = 200e6;
// A host's disks are assumed to keep up with this many such members.
inline constexpr std::size_t kSaversPerHost = 4;
// However cheap, checkpoints are this far apart, unless that gives fewer than so many to a failure.
inline constexpr Seconds kLeastDefaultCheckpointInterval{10};
inline constexpr double kCheapSavesPerFailure = 10;
// A job's status tells of a checkpoint that is this much later than its interval and cost explain.
inline constexpr Seconds kOverdueSave{60};
// By default a leaving node waits at most this long for saves and for its files to move. A save of
// a full node takes up to 90 s, and a notice may need two. deploy/systemd allows a little more.
inline constexpr Seconds kLongestGrace{600};
// A backup that has not renewed its request for this long has ended.
inline constexpr Seconds kBackupHoldTime{15};
// After a save that took this long, a gang only computes for so many times as long. But that rest
// is at most this share of its time at the task, and delays the next save to no later than this.
inline constexpr Seconds kSlowSave{0.5};
inline constexpr double kRestsPerSave = 3;
inline constexpr double kMostShareOfRest = 0.125;
inline constexpr Seconds kMostTimeWithARest{7};
// Except that two slow saves in a row are followed by this share of the quicker one's time.
inline constexpr double kLeastRestPerSave = 0.25;
// A holder's word that it has synced a shard is evidence for this long, in which no failure is
// repaired. After a slower save the holders are asked again.
inline constexpr Seconds kShardEvidenceLife{1};
// A checkpoint that takes this long is logged.
inline constexpr Seconds kLoggedCheckpointTime{2};
// The pause after a checkpoint that failed, so that a full disk is not tried at every phase.
inline constexpr Seconds kCheckpointRetryInterval{2};
// A checkpoint that is due waits for a marked place for one more interval, but at least this long.
inline constexpr Seconds kLeastPatienceForAPlace{1};
// The gang looks up from its work at least twice in this time, so that it can save when recalled.
inline constexpr Seconds kMostTimeBetweenPlaces{10};
// An overdue one is taken anywhere, if it is no larger than at some marked place, or than this for
// each of the job's fewest nodes, which they read back in a few seconds.
inline constexpr Bytes kQuickRestoreBytes = 256 * MiB;
// Captures are cut into sections of at least this size, so that several threads can send them, to
// different holders. A manifest lists about 150 bytes for each, which bounds their number.
inline constexpr Bytes kLeastSectionBytes = 128 * MiB;
inline constexpr std::size_t kMostSectionsOfAMember = 64;
inline constexpr std::size_t kMostSectionsOfAGang = 1024;
// A gang of this size, on this many hosts, holds its own checkpoints' shards. Others borrow disks.
inline constexpr std::size_t kSelfSufficientGang = 8;
inline constexpr std::size_t kSelfSufficientHosts = 4;
// Forming a gang and fetching its files, besides the checkpoint that regrouping needs.
inline constexpr Seconds kRegroupTime{1};
// A gang that is to be formed anew computes nothing during its last save, for at most this long.
// That keeps it from its next step no longer than a failure would, which takes as long to notice.
inline constexpr Seconds kLongestStandForASave{15};
// Growing must save this many times its cost. Further members help less than in full, and a first
// regrouping between busy hosts takes half as long again as is assumed.
inline constexpr double kGainPerCostOfGrowth = 2;
// In a job's pace, its prediction counts as much as this share of a run that was measured.
inline constexpr double kWeightOfPrediction = 0.02;
// A gang grows, a member counts as slow, or a range is run twice, only for more than this factor.
inline constexpr double kNoticeable = 1.15;

// --- Uneven nodes

// A node's room is found to within this share of itself. Each halving walks the program once more.
inline constexpr double kRoomPrecision = 1.0 / 32;
// Members are compared over spells of this length, which has a report from each,
inline constexpr Seconds kSpell = 1.25 * kMemberReportInterval;
// and an opinion of one changes only if this many in a row agree.
inline constexpr std::size_t kSpellsToJudge = 3;
// A sound member is one that this share of its gang outruns.
inline constexpr double kSoundQuantile = 1.0 / 3;
// Nodes of one host have the same processors, so between them a small difference is luck.
inline constexpr double kLeastSlownessOnSharedHost = 1.75;
// A host is crowded if most of its members wait for a core for this share of their work. Such waits
// then do not count: they befall one node and then another, and leave no core idle.
inline constexpr double kCrowdedShare = 0.1;
// A gang is rebalanced only to save this share of its time.
inline constexpr double kLeastGain = 0.08;
// The usual pace of a job's gangs is the median over this many ranges.
inline constexpr std::size_t kPacesKept = 15;
// A range is run twice if its gang has taken this many times as long as is usual,
inline constexpr double kLeastLag = 1.5;
// or if it has not resumed in the predicted time, or in this if that is longer.
inline constexpr Seconds kLateResume{20};
// A member of such a gang is left if it takes this many times as long for a byte as any other.
// Where a checkpoint's shards lie can make a difference of two.
inline constexpr double kSlowRestoreRatio = 3;

// --- Following the cluster

// So many must live for an accepted job to be planned, since its new files need as many holders.
inline constexpr std::size_t kLeastNodesToFollow = 3;
// A job that no longer fits waits this long for its nodes, which outlasts a restart of their
// processes. With a lease and a restore, it then computes again within the promised minute.
inline constexpr Seconds kPatienceForLostNodes{20};
// If no plan is found it asks again after four times as long, and so on up to this, or as soon as
// its cluster changes. Disks may have filled, or a search been unlucky.
inline constexpr Seconds kLongestWaitAfterRefusal{3600};
// A job that has gone back to a plan for more nodes keeps the one for fewer at least this long.
inline constexpr Seconds kTimeToTrustNodes{600};
// Before a plan is dropped, the holders of its successor's sums are asked for so many in each
// round. Each reads its copy, and the same thread has other work.
inline constexpr std::size_t kSumsToConfirmAtOnce = 64;
// A request that fails is repeated after a pause, which doubles up to this.
inline constexpr Seconds kLongestPauseInAsking{30};
// A job that has begun makes way for the planning of submissions for at most this long. That covers
// a search on a reserved node, and leaves time to resume within the promised minute.
inline constexpr Seconds kLongestPauseForPlanning{50};
// It then keeps its nodes for this much longer than usual.
inline constexpr Seconds kLeastRunAfterPlanning{10};
// A job looks for a faster plan once its cluster has grown by this factor,
inline constexpr double kGrowthToFollow = 1.5;
// and no node has come for this long.
inline constexpr Seconds kPatienceForNewNodes{10};
// That plan must take at most this share of the present one's time.
inline constexpr double kMostTimeOfFasterPlan = 0.75;
// And if every node helped in full, it must save this many times what the change costs,
inline constexpr double kGainPerCostOfChange = 3;
// which is this, beside saving and restoring.
inline constexpr Seconds kTimeToLayOut{10};
// The job gives up if its gangs take this long to stop, and again if a planner does.
inline constexpr Seconds kLongestStopToGrow{120};
// After this long with no word from a planner, a job's status says so.
inline constexpr Seconds kLongWaitForPlan{15};

// --- The member

// This many members fetch a job's inputs from its holders, and as many from each member that has
// them. 1,000 nodes are then reached in four steps.
inline constexpr std::size_t kFetchersPerRelay = 8;
// A member that needs the ledger tries for this long. Longer than a lease, which ends the wait of a
// node that alone is cut off. A coordinator that commits nothing for as long is replaced.
inline constexpr Seconds kLedgerStallLimit{20};
// A new gang waits this long for a slow disk to release the last one's work. Under kSilenceLimit.
inline constexpr Seconds kWindDownLimit{3};
// Reading a plan or adding up sums for this much processor time, with no file moving, never ends.
inline constexpr Seconds kMostCpuBesideSteps{600};
// How often the compute thread turns its position into a step.
inline constexpr Seconds kStepSampleInterval{0.02};

// --- How they must relate

static_assert(2 * kCrowdReportInterval < kSilenceLimit, "one lost report loses no member");
static_assert(kWindDownLimit < kSilenceLimit, "nor does the wait for its last gang");
static_assert(kSilenceLimit < kStallLimit, "a silent member is named before its gang stalls");
static_assert(2 * kSignOfLifeInterval < kLedgerStallLimit / 2, "one lost commit deposes nobody");
static_assert(kLinkTestLimit + kLinkTestInterval < kLongestWaitForOne, "links are tested first");
static_assert(kPatienceForLostNodes + kPatienceForNewNodes < kTurnToAsk, "a job asks in its turn");
static_assert(kRunningTimePerRestart > 1, "a job that is preempted again and again gets on");

}  // namespace harrow::schedule
