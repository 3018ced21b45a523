// The sizes and times of the store. Times only decide when to try elsewhere, never what is safe.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "store/disk_queue.h"

namespace harrow::store {

// ---- The disk ----

// Of the file system, left for the ledger and the logs; but at most a twentieth of it.
inline constexpr Bytes kFileSystemReserve = 1 * GiB;
// A file's room is taken this much at a time, with a look at the file system before each. So nodes
// that share one, and all write at once, cannot go far into that reserve.
inline constexpr Bytes kAllocationStep = 4 * MiB;
// Of the budget, closed to checkpoints so that they cannot keep a result from being stored.
inline constexpr Bytes kEssentialReserve = 64 * MiB;
// Held against other programs, for the archive's files of about 60 changes.
inline constexpr Bytes kSpareRoom = 256 * KiB;
// What a file may take beyond its size: the rest of its last block, and blocks of its folders.
inline constexpr Bytes kFileOverhead = 16 * KiB;
// How long a measurement of the disk is trusted.
inline constexpr Seconds kMeasurementLife{10};

// ---- When to try another node ----

// After this much silence a second node is tried beside the first. Someone waits for a blob or a
// read; nobody waits for a shard, and trying twice would only add to a busy disk's load.
inline constexpr Seconds kReadPatience{1};
inline constexpr Seconds kBlobPatience{1};
inline constexpr Seconds kShardPatience{4};
// That many times longer, if the second node would put two parts on one host.
inline constexpr int kPatienceForAHost = 3;

// With no second node to try, a shard's holder is given up once it has taken its patience and this
// many times as long as the others, if those can hold a narrower code.
inline constexpr double kStragglerRatio = 4;

// A transfer under this rate (bytes/s) trickles. The time that it loses counts like silence, after
// a grace for busy hosts.
inline constexpr double kTrickleRate = 4e6;
inline constexpr Seconds kTrickleGrace{3};
// A reader of shards prefers other holders to one that has lost this much in one small read.
inline constexpr Seconds kSlowReadLoss{0.1};

// After this much silence from every node that could serve, the operation fails.
inline constexpr Seconds kGiveUpAfter{15};
// A fetch fails after this much if none of them answers a roll call either. A gang's member is
// given up after as long.
inline constexpr Seconds kOutOfReachAfter{5};

// A node is silent while it checks and syncs a file, so it gets extra time at this rate (bytes/s).
inline constexpr double kSlowDiskRate = 20e6;

inline Seconds disk_time(Bytes size) {
  return Seconds(size / kSlowDiskRate);
}

// After a repair that took this long, its copies are looked for again.
inline constexpr Seconds kLongRepair{60};

// Transfers are judged by their lag, not their length.
inline constexpr Seconds kLongestTransfer{24 * 3600};
inline constexpr Seconds kSilenceCheckInterval{0.1};

inline constexpr Seconds kRollCallTimeout{1};
// More than a packet of any link.
inline constexpr Bytes kLargeEchoBytes = 10 * KiB;
// The extra time of a large file is only for a node that answers roll calls meanwhile. They begin
// after this much silence, and are repeated as often. A second node is tried beside one that has
// answered none for its patience.
inline constexpr Seconds kRollCallInterval{1};
inline constexpr Seconds kAbsencePatience{4};
// For requests whose answer is not needed.
inline constexpr Seconds kCourtesyTimeout{1};

// ---- Fetching blobs ----

// Hints asked for a blob before its holders, and in all.
inline constexpr std::size_t kHintsFirst = 3;
inline constexpr std::size_t kHintsInAll = 16;

// A relay that lacks a blob is asked again after a quarter of the time waited so far, within these.
inline constexpr Seconds kLeastRelayPause{0.005};
inline constexpr Seconds kLongestRelayPause{0.25};
// It is given up if it has not begun to fetch the blob after this long,
inline constexpr Seconds kRelayPatience{2};
// or once no byte has come to it, or to a relay before it, for this long. By then the first in a
// chain has turned to the holders, so the others need not.
inline constexpr Seconds kFetchingRelayPatience{5};
// In any case it is given up after kRelayPatience, and this many times the blob's disk_time: it may
// be the third in a chain, in which each serves eight.
inline constexpr double kRelayDiskTimes = 24;
// The source of a blob of this size is logged.
inline constexpr Bytes kLoggedDownload = 1 * MiB;

// ---- Repair and scrub ----

// A node begins no further copy of a batch after this long, so that those it has made are recorded.
inline constexpr Seconds kLongestCopyBatch{2};

// How often the files of a store of this size are read through, for one slow disk's worth of
// reading in the whole cluster: from 10 s to 23 hours. Each interval divides all longer ones.
inline Seconds scrub_interval(Bytes stored) {
  constexpr Seconds kLeast{10};
  constexpr double kMostDoublings = 13;
  const double doublings = std::ceil(std::log2(disk_time(stored) / kLeast));
  return kLeast * std::exp2(std::clamp(doublings, 0.0, kMostDoublings));
}

// Copies that wait to be read on one node, at about 150 bytes each.
inline constexpr std::size_t kMostWaitingScrubs = 1024;

// ---- Shards ----

// 6+2 stores 1.33 times a capture. 12+2 would save 12% more, for twice the requests and syncs.
inline constexpr std::size_t kMostDataShards = 6;
// Below this a shard costs more in syncs than it saves in bytes.
inline constexpr Bytes kLeastShardSize = 256 * KiB;

// Members that share a disk take turns at sending their captures, so that each is saved well within
// its holders' patience. One under a mebibyte counts as that, for its syncs.
inline constexpr DiskPace kSavingPace{kShardPatience / 2, kShardPatience, 32 * MiB, 512 * MiB};
static_assert(kSavingPace.least_window < kSlowDiskRate * kSavingPace.target.count());
// Holders take turns at writing shards to it. A sync of the ledger's waits for two or three turns.
inline constexpr DiskPace kWritingPace{Seconds{0.05}, Seconds{1}, 2 * MiB, 64 * MiB};
// A host's nodes may leave this much of short-lived files in the page cache, and each node half of
// it. That is far below what makes the kernel write back, as it does anyway after half a minute.
inline constexpr DiskPace kCachedFiles{Seconds{1}, Seconds{30}, 256 * MiB, 256 * MiB};
// Each cluster hashes to one set of these queues, so that its faults seldom delay another's saves.
// A set takes 96 KiB of the host's memory until it restarts, so there are only this many.
inline constexpr std::uint64_t kQueueSets = 64;
// From this rate (bytes/s) on, all that the kernel queues for a disk is written within a second.
inline constexpr double kQuickDiskRate = 250e6;

// A reader's buffer, filled ahead when reads are consecutive. Larger reads bypass it.
inline constexpr Bytes kReadWindow = 768 * KiB;
// For copying a capture out of that buffer.
inline constexpr Bytes kCopyBuffer = 64 * KiB;
// The most that is read again when a holder fails in the middle.
inline constexpr Bytes kLargestFetch = 32 * MiB;

// A node begins no further rebuild once the repairer has not asked for this long. It may have left
// office, or given the captures to others.
inline constexpr Seconds kRebuildRequestLife{20};

}  // namespace harrow::store
