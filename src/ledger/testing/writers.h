// A load of writes that remembers each verdict, to hold the ledger to it afterwards.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "ledger/ledger.h"

namespace harrow {

class Writers {
 public:
  explicit Writers(Ledger& ledger);

  // Waits for `count` more writes to be acknowledged. False if they never are.
  bool progress(std::size_t count = 20);

  // Stops, and returns the keys that break their verdict: acknowledged but missing or at another
  // revision, or not sent but present.
  std::vector<std::string> broken_promises();

 private:
  void write(std::stop_token stop);

  Ledger& ledger_;
  std::atomic<std::size_t> started_ = 0;
  std::atomic<std::size_t> acknowledged_ = 0;
  std::mutex mutex_;
  std::map<std::string, Revision> expected_;  // 0 for those that must be absent.
  std::vector<std::jthread> threads_;
};

}  // namespace harrow
