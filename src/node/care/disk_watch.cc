#include "node/care/disk_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/tunables.h"

namespace harrow {

Bytes least_free_disk(Bytes memory_cap, Bytes disk_size) {
  const Bytes for_memory = std::max(std::min(memory_cap, kAmpleDisk), memory_cap / kFullDiskShare);
  return std::min(for_memory, disk_size / kFullDiskShare);
}

void DiskWatch::look() {
  const auto self = parts_.self();
  if (!self) return;
  const bool was_full = mark_.is_set();
  const Bytes least = least_free_disk(self->profile.memory_cap, self->profile.disk_size);
  const auto free = parts_.disk.available_if_below(was_full ? least * kRoomAgainFactor : least);
  if (!free) {
    mark_.clear();
    if (was_full) spdlog::info("the disk has room again");
    return;
  }
  if (!was_full) spdlog::warn("the disk is full: {} is free", format_bytes(*free));
  mark_.set(*self, *free);
}

}  // namespace harrow
