// The limits that control groups put on this process, in either version of their interface. Slurm,
// systemd and containers set them on any group between the process's own and the root, and the
// tightest one holds.
#pragma once

#include <cstdint>

#include "base/file.h"

namespace harrow {

// Each is the largest number if no group limits it.
struct GroupLimits {
  Bytes memory = UINT64_MAX;
  Bytes free_memory = UINT64_MAX;  // What the groups' processes leave of it, not counting caches.
  std::uint64_t cores = UINT64_MAX;

  // `cap` if the groups have that much free, and otherwise most of what they have.
  Bytes lower(Bytes cap) const;
};

// Reads /proc and /sys under `root`.
GroupLimits read_group_limits(const Path& root = "/");

}  // namespace harrow
