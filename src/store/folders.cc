#include "store/folders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/error.h"

namespace harrow::store {

namespace fs = std::filesystem;

namespace {

std::vector<Path> read_folder(const Path& folder, std::error_code& error) {
  std::vector<Path> entries;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

}  // namespace

bool is_safe_name(std::string_view name) {
  constexpr std::size_t kLongest = 64;
  const auto safe = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
  return !name.empty() && name.size() <= kLongest && std::ranges::all_of(name, safe);
}

const std::string& checked_name(const JobId& job) {
  if (!is_safe_name(job.value)) throw Refused("'{:.80}' is not a job's id", job.value);
  return job.value;
}

void make_folder(const Path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) throw Unavailable("cannot make {}: {}", folder.string(), error.message());
}

bool make_folder_if_disk_allows(const Path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error) return true;
  if (std::ranges::count(std::array{ENOSPC, EDQUOT, EROFS, EIO}, error.value()) == 0) {
    throw Unavailable("cannot make {}: {}", folder.string(), error.message());
  }
  spdlog::warn("{} is not made yet: {}", folder.string(), error.message());
  return false;
}

void move_file(const Path& from, const Path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) throw Unavailable("cannot create {}: {}", to.string(), error.message());
}

void sync_way_to(const Path& file, const Path& root) {
  Path folder = root;
  for (const Path& name : file.lexically_relative(root)) {
    sync_folder(folder);
    folder /= name;
  }
}

void DurableFolders::make(const Path& folder) {
  const std::lock_guard lock(mutex_);
  if (std::error_code ignored; fs::is_directory(folder, ignored)) return;
  reachable_.erase(folder);
  make_folder(folder);
}

std::size_t DurableFolders::sync(const Path& folder) {
  constexpr std::size_t kMostRemembered = 64;
  sync_folder(folder);
  const std::lock_guard lock(mutex_);
  if (reachable_.contains(folder)) return 1;
  sync_way_to(folder, root_);
  if (reachable_.size() == kMostRemembered) reachable_.clear();
  reachable_.insert(folder);
  const Path way = folder.lexically_relative(root_);
  return 1 + std::ranges::distance(way);
}

std::vector<Path> entries_of(const Path& folder) {
  std::error_code error;
  std::vector<Path> entries = read_folder(folder, error);
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw Unavailable("cannot list {}: {}", folder.string(), error.message());
  }
  return entries;
}

Bytes size_of(const Path& path) {
  std::error_code error;
  const Bytes size = fs::file_size(path, error);
  if (!error) return size;
  Bytes total = 0;
  for (const Path& entry : read_folder(path, error)) total += size_of(entry);
  return total;
}

Seconds age_of(const Path& path) {
  std::error_code error;
  const auto written = fs::last_write_time(path, error);
  if (error) return {};
  const auto now = fs::file_time_type::clock::now();
  if (written <= now) return now - written;
  fs::last_write_time(path, now,
                      error);  // The clock was set back. Else it would not age till then.
  return {};
}

void discard(const Path& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

}  // namespace harrow::store
