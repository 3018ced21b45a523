// Room on the store's file system that this process holds for the archive's files. Another program
// may fill the disk, and a job can be cancelled or deleted only if that is archived.
#pragma once

#include <mutex>
#include <optional>

#include "base/file.h"

namespace harrow::store {

// For any number of threads. It does what the disk allows, and throws nothing.
class SpareRoom {
 public:
  explicit SpareRoom(Path folder) : folder_(std::move(folder)) { make_room_for(0); }

  // Gives up enough for a file of this size if the disk is full. Otherwise takes back what it gave.
  void make_room_for(Bytes size);

 private:
  const Path folder_;
  std::mutex mutex_;
  std::optional<File> file_;  // It has no name, so it counts against no budget.
};

}  // namespace harrow::store
