// A cluster does one backup or restore at a time. The turn is a key under a lease of its own, so it
// ends with the work or with its node, and so does whatever else is put under that lease. It also
// lapses once the work is told to stop, since that may hang in a file system.
#pragma once

#include <thread>

#include "ledger/ledger.h"

namespace harrow::backup {

class Turn {
 public:
  // Waits for it. Throws Unavailable, also when stopped.
  Turn(Ledger& ledger, const std::stop_token& stop);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  LeaseId lease() const { return lease_; }
  Revision began() const { return began_; }
  Condition held() const;
  static Condition held_by_nobody();
  // Throws Unavailable, with nothing changed, if the turn has ended.
  void commit(Transaction change = {}) const;

 private:
  Ledger& ledger_;
  const LeaseId lease_;
  Revision began_ = 0;
  std::jthread renewer_;
};

}  // namespace harrow::backup
