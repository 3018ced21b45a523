// The command line's tunables.
#pragma once

#include "base/units.h"

namespace harrow {

// A node's log file is set aside at this size, over the one before. It is looked at so often.
inline constexpr Bytes kLogLimit = 16 * MiB;
inline constexpr std::chrono::seconds kLogCheckInterval{60};

// How long `up` waits for its nodes. Far beyond the usual, since the host may be busy.
inline constexpr Seconds kStartPatience{180};
// After this long it says why, if that may take `harrow recover`. Nodes have started by then.
inline constexpr Seconds kSilentStart{10};

// Then it waits this long at most for the host's rates, which take about a second.
inline constexpr Seconds kSurveyPatience{10};
inline constexpr Seconds kSurveyPollPeriod{0.1};

// How long `down` lets nodes stop cleanly, and then how long a killed process may take to go.
inline constexpr Seconds kStopGrace{10};
inline constexpr Seconds kKillPatience{60};

// While a user waits for processes to start or end, and while a cluster waits for its parent.
inline constexpr Seconds kProcessPollPeriod{0.02};
inline constexpr Seconds kParentPollPeriod{0.25};

// Given several addresses, a command first asks so many which cluster they are of, for this long.
inline constexpr std::size_t kNodesAskedForTheirCluster = 7;
inline constexpr Seconds kClusterQuestionTime{2};

// A request may rightly take hours, so a node that is silent for this long is asked whether it
// lives, and is left if that takes as long again.
inline constexpr Seconds kProbePeriod{4};
// That question may take as much longer as the request's bytes have been moving, up to this.
inline constexpr Seconds kLongestQueueing{20};

// A node that replied once, and is silent now, is not asked again before two more such have been.
inline constexpr Seconds kLeastAbsenceOfASilentNode = 5 * kProbePeriod;

// A connection may die while its node lives. It is left when it has been silent for this long
// beyond the time that the node may take. That doubles each time, in case the node is only busy.
inline constexpr Seconds kFirstSilenceLimit{12};
// What the node may take: for a submission, beyond the planner's budget; and to fetch a result.
inline constexpr Seconds kAcceptanceTime{600};
inline constexpr double kSlowestFetchBytesPerSecond = 10e6;
// So often the kernel checks a silent connection, which also keeps a firewall from forgetting it.
inline constexpr std::chrono::seconds kKeepalivePeriod{5};

// The time for which nodes worked on a request is no part of --patience, in so many attempts. A
// request that every node fails after long work must still end.
inline constexpr std::size_t kLongAttempts = 3;

// A wait lists the nodes anew this often, or sooner if --patience is shorter.
inline constexpr Seconds kNodeListPeriod{60};

// How often `drain` asks what a node still holds. The answer reads through all that is stored.
inline constexpr Seconds kDrainPollPeriod{0.5};

// After every known node has declined a request.
inline constexpr Seconds kRoundPause{0.2};
// A submission that must wait for room is sent again at least this often.
inline constexpr Seconds kLongestPauseForRoom{5};

// How long one request waits for a job to end: while showing its progress, and otherwise.
inline constexpr Seconds kWatchPeriod{1};
inline constexpr Seconds kLongPoll{30};

// A local cluster's nodes get cores of their own if their threads fill more than this share of the
// host, and no more than all of it.
inline constexpr double kBoundShareOfCores = 0.9;

// The doctor's. A node may hold 2,048 requests, a link to each member of a gang of 1,000, and its
// own calls and files.
inline constexpr std::uint64_t kLeastDescriptors = 4096;
// Long enough to tell one OpenBLAS kernel from another.
inline constexpr Seconds kBlasProbeTime{0.1};
inline constexpr std::uint64_t kBlasProbeSize = 192;
// Every write to the ledger waits for a sync. An SSD takes about 1 ms, and a spinning disk 10.
inline constexpr int kSyncProbes = 3;
inline constexpr Seconds kSlowSync{0.05};
// A node that cannot reach the ledger may take 5 s to say so.
inline constexpr Seconds kPeerProbeTimeout{6};

// A user who has waited so long for a plan is told why.
inline constexpr Seconds kPlanningNoticeTime{10};
// Further unreachable nodes are only counted.
inline constexpr std::size_t kPeersNamed = 10;

// A result is read so much at a time. The entries of a sweep may lie far apart, so it is little.
inline constexpr Bytes kResultWindow = 4 * KiB;
// And it is saved so much at a time, which makes the calls' cost vanish.
inline constexpr Bytes kResultWrite = 128 * KiB;

}  // namespace harrow
