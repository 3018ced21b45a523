// Reads this node's copies through in the background, to find rot. Every holder does so for itself,
// when the repairer asks whether it still has them.
//
// The repairer says which copies are due. But a disk that has spoilt one copy has often spoilt
// many, and so may one that was switched off. So after a bad read, and after a start, all are due.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "store/blob_store.h"

namespace harrow::store {

// For any number of threads.
class Scrubber {
 public:
  using FileTime = std::filesystem::file_time_type;

  // `is_good` reads a copy from the disk, and marks its file as just written if it is good.
  explicit Scrubber(std::function<bool(const Blob&)> is_good) : is_good_(std::move(is_good)) {}

  // Whether a copy that was last written or read then should be read, due or not.
  bool distrusts(FileTime written) const;

  // Does not wait. It is passed over if too many are waiting, or if it failed only lately.
  void read_soon(const Blob& blob);

  bool failed_last_read(const Blob& blob) const;
  // The copy has been replaced or removed.
  void forget(const Blob& blob);

 private:
  void work(std::stop_token stop);
  bool read(const Blob& blob) const;

  const std::function<bool(const Blob&)> is_good_;
  mutable std::mutex mutex_;  // Guards all below.
  FileTime distrusted_before_ = FileTime::clock::now();
  std::set<Blob> waiting_;                    // With the one that is being read.
  std::map<Blob, Clock::time_point> failed_;  // When each was last read.
  std::jthread thread_;                       // It runs while any are waiting.
};

}  // namespace harrow::store
