// Files, read and written by offset and never mapped. Failures of the disk, a full one included,
// throw Unavailable and name the path. Reading past the end throws Corrupt.
//
// A path may also lie in a ScratchVolume, which std::filesystem does not know.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/units.h"

namespace harrow {

using Path = std::filesystem::path;

class ScratchContent;

class File {
 public:
  static File open(const Path& path);       // For reading.
  static File reopen(const Path& path);     // For reading and writing.
  static File create(const Path& path);     // Empty, for reading and writing, by the owner alone.
  static File unnamed(const Path& folder);  // Like create(), but it is gone once closed.

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  void read(Bytes offset, std::span<std::byte> into) const;
  void write(Bytes offset, std::span<const std::byte> from);
  void resize(Bytes size);
  // Takes the room for these bytes from the file system now, and grows the file to hold them.
  void allocate(Bytes offset, Bytes size);
  void sync();
  Bytes size() const;

  const Path& path() const { return path_; }
  int descriptor() const { return descriptor_; }

 private:
  File() = default;
  File(Path path, int flags);

  void follow_stream(Bytes begin, Bytes end);

  Path path_;
  int descriptor_ = -1;
  std::shared_ptr<ScratchContent> scratch_;  // In place of a descriptor.
  Bytes streamed_ = 0;                       // So far it has been written in order, from its start.
};

// Lets a process decide when its writes go to the disk. Called on the writer's thread with each
// whole MiB of a file that is written in order. It may block, and throw Unavailable.
using WriteBehind = void (*)(const File& file, Bytes offset, Bytes size);
void set_write_behind(WriteBehind function);

std::string read_file(const Path& path);

bool file_exists(const Path& path);
// These two replace `to`, and sync nothing.
void move_file(const Path& from, const Path& to);
void duplicate_file(const Path& from, const Path& to);

// Gives a written file its final name, such that both survive a power loss.
void publish(File& file, const Path& final_path);

// Replaces `path` as a whole, durably.
void write_file_durably(const Path& path, std::string_view content);

void sync_folder(const Path& folder);

// A new folder inside `parent`, removed with its content when this object ends.
class TemporaryFolder {
 public:
  explicit TemporaryFolder(const Path& parent = std::filesystem::temp_directory_path());
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder();

  const Path& path() const { return path_; }

 private:
  Path path_;
};

}  // namespace harrow
