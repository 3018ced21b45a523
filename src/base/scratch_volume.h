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

  // See scratch::reserve_memory().
  std::span<std::byte> reserve_memory(Bytes size);
  // Empties the file, and hands over the mapping that held all of it, which is then the caller's to
  // unmap. If there is none, the span is empty and the file stays.
  std::span<std::byte> take_memory();

 private:
  struct Chunk;

  void make_room(Chunk& chunk, Bytes size, bool is_first);
  void release(Chunk& chunk);
  void unmap();

  const std::shared_ptr<ScratchSpace> space_;
  mutable std::shared_mutex mutex_;  // Guards the rest.
  std::span<std::byte> mapping_;     // Of the first bytes. Their chunks stay empty.
  std::vector<Chunk> chunks_;
  Bytes size_ = 0;
};

namespace scratch {

bool holds(const Path& path);
// Null if there is no such file.
std::shared_ptr<ScratchContent> find(const Path& path);
std::shared_ptr<ScratchContent> create(const Path& path);
// Gives an empty file one zeroed mapping for its first bytes, without changing its size. Within
// that size, threads then write at once. The span is empty if the file is a real one, or memory is
// short.
std::span<std::byte> reserve_memory(const File& file, Bytes size);
void rename(const Path& from, const Path& to);
Path new_folder(const Path& parent);
void remove_folder(const Path& folder);

}  // namespace scratch
}  // namespace harrow
