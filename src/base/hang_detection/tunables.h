// When a thread counts as hung. None of this bears on safety: a mistake costs only time.
#pragma once

#include "base/units.h"

namespace harrow::hang_detection {

// Longer than a busy disk keeps a sync waiting, and than any timed wait of a watched thread. Short
// enough to leave about 40 of the promised 60 s for a restore.
inline constexpr Seconds kHungAfter{15};
// A disk is reported as slow two samples before it would count as hung, so that the coordinator
// hears the cause before the node withdraws.
inline constexpr Seconds kCrawlsAfter{12};
// A thread is hung only if at least ten looks find it stuck.
inline constexpr Seconds kLookInterval{1.5};

// A thread that computes spins once it has run for this long without a tick, a beat or a file's
// bytes. That is a thousand times the work between two ticks, which leaves room for sanitizers and
// subnormal numbers. Time in the kernel does not count, since nothing bounds that of a page fault.
inline constexpr Seconds kMostCpuPerTick{15};
// A piece of work is unlikely to need more than this share of its Allowance, which is ten times its
// predicted time on one core. But it gets at least this long, so that a loop without ticks is found
// first as a spin: only such findings end a job that spins wherever it runs.
inline constexpr double kLikelyShareOfAllowance = 0.01;
inline constexpr Seconds kLeastLikelyCpu{25};

// Moving this much to or from files in those times is as good as a beat. A disk under 280 kB/s is
// hung. One under 18 MB/s only crawls: that may be a fault, or a disk that many nodes share.
inline constexpr Bytes kLeastBytes = 4 * MiB;
inline constexpr Bytes kLeastBytesOfASoundDisk = 205 * MiB;

// A node stays away this long after a hang. Each repeat doubles that, up to the longest, so that a
// crawling disk does not stall one gang after another.
inline constexpr Seconds kFirstProbation{4};
inline constexpr Seconds kLongestProbation{32};
// A hang this long after the last is no repeat.
inline constexpr Seconds kForgiveAfter{300};

// Threads of this name use a shared file system, whose stalls say nothing of the node.
inline constexpr char kSharedFilesThread[] = "shared-files";

}  // namespace harrow::hang_detection
