// Keys that say what a node is busy with. Each stands under the node's lease, and must not outlive
// the work that it speaks of, although the lease does.
//
// A write to the ledger can be lost, or arrive long after its sender gave up. So a mark is removed
// again and again until the ledger confirms that, also if it was never confirmed to be set. And a
// removal advances the node's *fence*, a key whose revision each setting names, so that no setting
// that is still on its way can land after it.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "ledger/nodes/membership.h"

namespace harrow {

// For one thread at a time.
class Marks {
 public:
  explicit Marks(Ledger& ledger);

  Ledger& ledger() const { return ledger_; }

  // False if the lease has ended, or the ledger did not confirm it. Remove it in either case.
  // `lasting` is written with it, and stays.
  bool set(const LiveNode& self, const std::string& key, const std::string& value,
           std::vector<Put> lasting = {});

  // Tries once, and goes on in the background if need be.
  void remove(const NodeId& self, const std::string& key);

 private:
  void repeat_removals(std::stop_token stop);

  Ledger& ledger_;
  Revision fence_ = 0;  // As last seen.
  std::mutex mutex_;
  std::condition_variable_any more_;
  std::deque<Transaction> unconfirmed_;
  std::jthread repeater_;
};

}  // namespace harrow
