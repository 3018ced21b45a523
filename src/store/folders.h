// Small things that both stores do with folders, which may vanish under them at any moment.
#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/ids.h"

namespace harrow::store {

bool is_safe_name(std::string_view name);
// Throws Refused unless the id is safe as part of a file's name.
const std::string& checked_name(const JobId& job);

// These throw Unavailable.
void make_folder(const Path& folder);  // With its parents.
void move_file(const Path& from, const Path& to);
void sync_way_to(const Path& file, const Path& root);  // Syncs each folder from `root` down.

// Folders below a root that each take many durable files. The way to a folder is synced once, and
// not for each file. For any number of threads.
class DurableFolders {
 public:
  explicit DurableFolders(Path root) : root_(std::move(root)) {}

  // Before a file is put there. The folder may have been removed since it was last made.
  void make(const Path& folder);
  // Afterwards. The names of its files then survive a power loss. Returns the number of syncs.
  std::size_t sync(const Path& folder);

 private:
  const Path root_;
  std::mutex mutex_;
  std::set<Path> reachable_;  // Some of those whose ways were synced since they were made.
};

// For a node's start, which a full or failing disk must not prevent: the ledger may be waiting for
// it. Returns false then, and throws Unavailable only for what the operator must put right.
bool make_folder_if_disk_allows(const Path& folder);

// A missing folder is empty. Throws Unavailable if it cannot be read.
std::vector<Path> entries_of(const Path& folder);

// These take what is missing, or cannot be read, as empty.
Bytes size_of(const Path& path);   // Of a file, or of all that is in a folder.
Seconds age_of(const Path& path);  // One that is dated in the future is dated now instead.
void discard(const Path& path);

// Discards its path when it ends.
class Discarder {
 public:
  explicit Discarder(Path path) : path_(std::move(path)) {}
  Discarder(const Discarder&) = delete;
  Discarder& operator=(const Discarder&) = delete;
  ~Discarder() { discard(path_); }

  void spare() { path_.clear(); }

 private:
  Path path_;
};

}  // namespace harrow::store
