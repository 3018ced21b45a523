// The store's folder on this node, and the budget that everything in it shares.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/checksum.h"
#include "base/file.h"

namespace harrow {

namespace store {
class DiskQueue;
}

// A store takes a file's checksum when it reads the file, and the disk may have damaged it before
// that. So the store then calls this, in which the file's writer compares the file with what it
// wrote, and throws Corrupt if they differ.
using WritersCheck = std::function<void(const File&)>;

WritersCheck has_checksum(Checksum expected);

// Applies `check` to these very bytes. A second read of their file could give others.
void check_bytes(std::string_view bytes, const WritersCheck& check);

// Makes the next read of this file come from the disk, and not from the page cache, where a good
// copy may hide a rotten one.
void forget_cached(const File& file);

// What is free on the file system that holds `folder`, apart from the ledger's reserve.
Bytes free_on_file_system(const Path& folder);

// Of a disk with this budget, what is closed to files that can be recomputed.
Bytes essential_reserve(Bytes budget);

// For any number of threads.
class Disk {
 public:
  // Creates the folder, and clears the scratch files that an earlier process left.
  // `cluster` is any text that only the nodes of one cluster share.
  Disk(Path folder, Bytes budget, std::string_view cluster = "");

  const Path& folder() const { return folder_; }

  // The queue of this name in which the cluster's nodes on this file system take turns.
  store::DiskQueue& queue(std::string_view name) const;

  // An unused name on this disk, for an upload, a sum or a capture. The caller removes the file,
  // or gives it to a store.
  Path scratch_path();

  // What can be recomputed may not take the last of the budget. A file's only copy off the voters
  // may go beyond the budget, though not into the file system's reserve.
  enum class Need { kEssential, kRecomputable, kBeyondBudget };

  // A name for a file of `size` bytes, or the file itself. Both throw Unavailable, with the
  // figures, if there is no room. Only the file holds its room against other processes.
  Path reserve_scratch(Bytes size, Need need = Need::kEssential);
  File create_scratch(Bytes size, Need need = Need::kEssential);

  // Throws Unavailable unless a recomputable file of `size` bytes could be written now, even if
  // `writers` nodes on this file system ask for as much. Where that is in doubt, returns a file
  // that holds the room, so that each of them sees what the others have taken.
  std::optional<File> prove_room(Bytes size, std::size_t writers);

  // For a file whose sender cannot be trusted to finish it: room is taken only as the bytes arrive,
  // and never more than it leaves free for others. Both throw Unavailable, with the figures.
  File create_upload(Bytes announced);
  void grow_upload(Bytes written, Bytes more);

  // What is left of the budget, or of the file system if that is less. Walks the folder.
  Bytes available() const;
  // The same, or nothing if that is at least `enough`. A disk that plainly has room is not walked.
  std::optional<Bytes> available_if_below(Bytes enough);

 private:
  // Under the lock.
  void take_room(Bytes size, Need need);
  void require_room(Bytes size, Bytes reserve);

  void allocate(File& file, Bytes size, Need need) const;
  Bytes kept_from(Need need) const;

  const Path folder_;
  const Bytes budget_;
  const std::uint64_t queue_set_;
  std::atomic<std::uint64_t> next_name_ = 0;
  std::mutex mutex_;
  Bytes room_ = 0;  // At the last measurement, less what was handed out since.
  Clock::time_point measured_at_;
};

}  // namespace harrow
