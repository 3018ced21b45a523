// The survey's tunables. journal/decisions/rates.md has the measurements behind them.
#pragma once

#include "base/units.h"

namespace harrow::survey {

// Nodes that are measured together: enough to load a network as a gang does.
inline constexpr std::size_t kGroupSize = 32;

// A survey waits until no node has come or gone for this long, since starting nodes disturb it.
inline constexpr Seconds kSettlingTime{0.25};
// Machines change, and may have been busy the last time. A survey costs them under 0.3% of this.
inline constexpr Seconds kSurveyPeriod{900};
// With nothing to do, or after a failure, the pauses double up to this.
inline constexpr Seconds kLongestPause{16};

inline constexpr Seconds kFormingTimeout{2};
// A member gives up after this long, as when another has been paused.
inline constexpr Seconds kMemberTimeout{20};

// Each kernel is timed this long, on blocks that together exceed a core's own caches.
inline constexpr Seconds kKernelTime{0.05};
inline constexpr std::size_t kLeastTimings = 9;
inline constexpr Bytes kBlockBytesPerThread = 1 * MiB;
inline constexpr Bytes kLeastBlockBytes = 64 * KiB;
inline constexpr std::size_t kBlocks = 8;

// Links are timed this long, alone and again beside computing.
inline constexpr Seconds kLoopbackTime{0.08};
inline constexpr Seconds kNetworkTime{1};
// Dozens of meetings, even where each takes 10 ms.
inline constexpr Seconds kMeetingTime{0.5};
// As a member has several blocks in a phase.
inline constexpr unsigned kTurnsAtOnce = 4;
// A member's own pace is that of this share of a round's messages. The rest wait for late peers.
inline constexpr double kBusyShareOfRound = 0.75;
// A typical exchange moves this share of a node's cap.
inline constexpr Bytes kCapPerRound = 16;
// Of its links, a member times this many singly.
inline constexpr unsigned kSingleLinks = 8;
// Bounds on Rates::network_load. Where cores move the bytes, the probe reads more than jobs show.
inline constexpr double kLeastLoad = 0.01;
inline constexpr double kMostNetworkLoad = 1.3;
inline constexpr double kMostLoopbackLoad = 1.6;

// Enough that the sync's own latency is small beside it, but at most this share of the free room.
inline constexpr Bytes kDiskBytes = 16 * MiB;
inline constexpr double kDiskShare = 1.0 / 64;
inline constexpr Bytes kDiskChunk = 64 * KiB;

}  // namespace harrow::survey
