// Keeps one user's downloads from filling a node's disk. A node that is asked for a result that it
// does not hold fetches a copy, and that stays for some minutes, for a client that has to resume.
//
// A user's copies may take no more of the disk than they leave free, but any one is allowed.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "store/blob_store.h"

namespace harrow {

// For any number of threads.
class ResultCopies {
 public:
  ResultCopies(BlobStore& blobs, Disk& disk) : blobs_(blobs), disk_(disk) {}

  // As BlobStore::fetch(). Throws Unavailable if the user has no room for another copy.
  Path fetch(const std::string& user, const Blob& result, const std::vector<Peer>& holders,
             std::stop_token stop);

 private:
  struct Copy {
    Blob blob;
    Clock::time_point fetched_at;
  };

  bool is_here(const Blob& blob) const;
  void require_room(std::deque<Copy>& copies, Bytes size) const;

  BlobStore& blobs_;
  Disk& disk_;
  std::mutex mutex_;
  std::map<std::string, std::deque<Copy>> by_user_;  // The oldest first.
};

}  // namespace harrow
