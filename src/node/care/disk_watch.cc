#include "node/care/disk_watch.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "node/tunables.h"
#include "store/folders.h"

namespace harrow {

Bytes least_free_disk(Bytes memory_cap, Bytes disk_size) {
  const Bytes for_memory = std::max(std::min(memory_cap, kAmpleDisk), memory_cap / kFullDiskShare);
  return std::min(for_memory, disk_size / kFullDiskShare);
}

DiskRoom measure_room(const Path& store, Bytes budget) {
  const Bytes room = free_on_file_system(store) + store::size_of(store);
  struct stat status {};
  ::stat(store.c_str(), &status);
  const Bytes own = std::min(room, budget);
  return {.own = own - std::min(own, essential_reserve(budget)),
          .file_system = room,
          .device = status.st_dev};
}

// Refusals rest on this room and are final, so it is never lowered: what others have taken may be
// given back.
void DiskWatch::report_more_room(const LiveNode& self) {
  if (listed_.incarnation != self.incarnation) {
    listed_ = self;
    least_free_ = 0;
  }
  const Path& store = parts_.disk.folder();
  const Bytes listed = listed_.profile.disk_room.file_system;
  const Bytes step = listed / kReportedShareOfRoom;
  const Bytes free = free_on_file_system(store);
  least_free_ = std::min(least_free_, free);
  if (free - least_free_ <= step) return;  // Measuring walks the whole store.
  const DiskRoom room = measure_room(store, budget_);
  if (room.file_system > listed + step) {
    set_disk_room(parts_.ledger, self.profile.id, room);
    listed_.profile.disk_room = room;
  }
  least_free_ = free;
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
    return report_more_room(*self);
  }
  if (!was_full) spdlog::warn("the disk is full: {} is free", format_bytes(*free));
  mark_.set(*self, *free);
}

}  // namespace harrow
