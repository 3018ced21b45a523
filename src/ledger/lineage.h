// Tells a ledger that descends from the one which this node knew from one that retired voters have
// restarted (docs/ledger.md). Such a ledger has never heard of the later jobs, so nothing may be
// deleted on its word. It has not heard of the later members either, and that gives it away.
#pragma once

#include "ledger/roster.h"

namespace harrow {

// For one thread.
class Lineage {
 public:
  // `file` holds the roster of the last check. Unlike a RosterKeeper's, it follows no other
  // history.
  explicit Lineage(Path file) : file_(std::move(file)) {}

  // Throws Unavailable unless the ledger has had all of that roster's members, or an operator has
  // recovered it since. Also throws while it is growing, as one failure could then undo its word.
  void check(Ledger& ledger);

 private:
  void follow(Ledger& ledger);
  void load();

  const Path file_;
  std::optional<Roster> known_;
  bool warned_ = false;
};

}  // namespace harrow
