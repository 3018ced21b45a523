// A folder of scratch files that only this process can see, and that cannot outlast it.
//
// Its files lie in memory up to a budget, and beyond that in one file with no name. Only the
// functions of base/file.h know its paths, which the system would refuse.
#pragma once

#include <memory>
#include <shared_mutex>
#include <vector>

#include "base/file.h"

namespace harrow {

class ScratchSpace;

class ScratchVolume {
 public:
  // What exceeds `memory` goes to the disk of `folder`.
  ScratchVolume(const Path& folder, Bytes memory);
  ScratchVolume(const ScratchVolume&) = delete;
  ScratchVolume& operator=(const ScratchVolume&) = delete;
  ~ScratchVolume();

  const Path& path() const { return path_; }
  const Path& disk() const { return disk_; }
  Bytes free_bytes() const { return std::filesystem::space(disk_).available; }

 private:
  Path disk_;
  Path path_;
};

// The bytes of one file. Several threads may use different parts of it at once.
class ScratchContent {
 public:
  explicit ScratchContent(std::shared_ptr<ScratchSpace> space);
  ScratchContent(const ScratchContent&) = delete;
  ScratchContent& operator=(const ScratchContent&) = delete;
  ~ScratchContent();

  // False if the file ends too soon.
  bool read(Bytes offset, std::span<std::byte> into) const;
  void write(Bytes offset, std::span<const std::byte> from);
  void resize(Bytes size);
  Bytes size() const;

 private:
  struct Chunk;

  void make_room(Chunk& chunk, Bytes size, bool is_first);
  void release(Chunk& chunk);

  const std::shared_ptr<ScratchSpace> space_;
  mutable std::shared_mutex mutex_;  // Guards the rest.
  std::vector<Chunk> chunks_;
  Bytes size_ = 0;
};

// For base/file.cc.
namespace scratch {

bool holds(const Path& path);
// Null if there is no such file.
std::shared_ptr<ScratchContent> find(const Path& path);
std::shared_ptr<ScratchContent> create(const Path& path);
void rename(const Path& from, const Path& to);
Path new_folder(const Path& parent);
void remove_folder(const Path& folder);

}  // namespace scratch
}  // namespace harrow
