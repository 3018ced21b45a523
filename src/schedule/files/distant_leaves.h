// A leaf file that stays on its holders, for a member that reads only a part of it.
//
// Chunks are fetched as they are read, and kept in scratch files for as long as the disk has room.
// The pages' own checksums vouch for them. After trouble of any kind it gets a checked copy of the
// whole file, as other members do from the start.
#pragma once

#include <mutex>
#include <unordered_map>

#include "network/leaf_file.h"
#include "store/disk.h"
#include "store/folders.h"

namespace harrow::schedule {

class DistantLeaves : public LeafSource {
 public:
  // These throw Unavailable, and are called by one thread at a time.
  using FetchPart = std::function<void(Bytes offset, std::span<std::byte> into)>;
  using FetchWhole = std::function<Path()>;

  DistantLeaves(Disk& disk, Bytes size, FetchPart fetch_part, FetchWhole fetch_whole);

  Bytes size() const override { return size_; }
  void read(Bytes offset, std::span<std::byte> into, const Check& check) override;

 private:
  struct Shelf {
    File file;
    store::Discarder discarder{file.path()};
  };

  void read_chunks(Bytes offset, std::span<std::byte> into);
  void fetch(std::uint64_t chunk);

  Disk& disk_;
  const Bytes size_;
  const std::uint64_t chunks_per_shelf_;
  const FetchPart fetch_part_;
  const FetchWhole fetch_whole_;

  std::recursive_mutex mutex_;  // Guards the rest. A check may read again.
  std::vector<std::unique_ptr<Shelf>> shelves_;
  std::unordered_map<std::uint64_t, std::uint64_t> places_;  // On the shelves, by chunk.
  bool disk_is_full_ = false;
  std::optional<std::uint64_t> latest_chunk_;
  std::vector<std::byte> latest_;
  std::optional<File> whole_;
};

}  // namespace harrow::schedule
