// A member's snapshots on its own disk. Only this gang can read them: see plan/backward/remaking.h.
//
// Each block is a record: its pieces' magnitudes, a checksum, and then their elements. The file is
// never synced, and is of no use once its task has ended.
#pragma once

#include <unordered_map>

#include "execute/context.h"
#include "plan/layout/placement.h"

namespace harrow {

class SnapshotFile {
 public:
  // The file need not exist.
  SnapshotFile(Context& context, const Path& path);

  // Throws Unavailable if the disk fails, or has damaged the snapshot.
  void execute(const Copy& copy, std::uint64_t slice);

 private:
  void write(ValueId on_disk, Share& share, std::uint64_t slice);
  void read(ValueId on_disk, Share& share, std::uint64_t slice);
  Bytes offset_of(ValueId on_disk, const Share& share, std::uint64_t block) const;
  void count_block(const Share& share);

  Context& context_;
  const layout::DiskPlaces places_;
  File file_;
  const std::uint64_t identity_;
};

}  // namespace harrow
