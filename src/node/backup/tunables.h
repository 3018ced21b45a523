// The sizes and times of backups and restores.
#pragma once

#include "base/units.h"

namespace harrow::backup {

// A file of records ends with the one that fills it. It is built in memory, on nodes of 64 MiB too.
inline constexpr Bytes kVolumeBytes = 128 * KiB;
// None is larger than this, which is several of the largest manifest of a checkpoint.
inline constexpr Bytes kLargestRecordFile = 2 * MiB;

// An end may hold a result of 2 KiB, so a reply with these stays near 128 KiB.
inline constexpr std::size_t kEndsPerRead = 64;
// For each page, etcd counts all the keys that follow it. So pages are as large as memory allows.
inline constexpr std::size_t kSubjectsPerListing = 512;

// A warning names its jobs in so many bytes, which is some 12,000 of them.
inline constexpr Bytes kMostNameBytes = 256 * KiB;
// A restore adds so many jobs in one transaction. Nobody repairs their files before that.
inline constexpr std::size_t kItemsAtOnce = 64;

// A node copies a file through a buffer of this size.
inline constexpr Bytes kCopyBytes = 256 * KiB;
// The node in charge has one other node at work for so much of its cap.
inline constexpr Bytes kCapPerErrand = 4 * MiB;
// A file is given up once so many nodes have failed with it.
inline constexpr unsigned kTriesOfAFile = 4;

// A plan in memory, with the walks that bound it, against its file.
inline constexpr Bytes kMemoryPerPlanByte = 24;
// The survey of a new cluster borrows all its nodes' memory, for a few seconds.
inline constexpr Seconds kWaitForLentMemory{10};

// How often the node in charge looks at what it waits for.
inline constexpr Seconds kPollPeriod{0.1};
// The most that it waits for gangs to save, unless it is told otherwise.
inline constexpr Seconds kDefaultTimeToSave{120};

}  // namespace harrow::backup
