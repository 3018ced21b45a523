// Serves many requests by one read of the ledger, so that a crowd that polls costs the ledger no
// more than one client on each node does. Users take turns for the places in a read.
//
// A read serves only requests that arrived before it began. So each answer is still linearizable,
// and progress never goes back.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "ledger/ledger.h"
#include "wire/server/thread_lane.h"

namespace harrow {

// For any number of threads.
class SharedReads {
 public:
  struct Request {
    std::vector<std::string> keys;
    // Gets a ledger that has those keys at hand. It must not wait, since others come after it.
    std::function<void(Ledger&)> answer;
    // Gets what the read, or `answer`, has thrown.
    std::function<void(const std::exception&)> fail;
  };

  explicit SharedReads(Ledger& ledger) : ledger_(ledger) {}

  void add(const std::string& user, Request request);

 private:
  struct Batch {
    std::vector<Request> requests;
    std::set<std::string> keys;
  };

  void serve();
  Batch take(std::size_t enough_keys);

  Ledger& ledger_;
  std::mutex mutex_;                                    // Guards these three.
  std::map<std::string, std::deque<Request>> waiting_;  // By user. None is empty.
  std::string last_served_;
  bool serving_ = false;
  wire::ThreadLane thread_{"statuses", 1};
};

}  // namespace harrow
