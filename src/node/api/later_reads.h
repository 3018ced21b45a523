// A view of the ledger for checking many answers that are made from one earlier read (guards.h).
// Any read that begins after that one serves them all, so equal reads are made only once.
#pragma once

#include "base/error.h"
#include "ledger/read_ahead.h"
#include "node/tunables.h"

namespace harrow {

// For one thread.
class LaterReads : public ReadAhead {
 public:
  using ReadAhead::ReadAhead;

  Outcome commit(const Transaction& transaction) override {
    HARROW_CHECK(transaction.only_reads() && transaction.conditions.empty());
    const auto known = reads_.find(transaction.reads);
    if (known != reads_.end() && Clock::now() - known->second.time < kTokenTrust) {
      return known->second.outcome;
    }
    const Clock::time_point began = Clock::now();
    const Outcome outcome = ReadAhead::commit(transaction);
    // A failure takes seconds, and is shared too.
    reads_[transaction.reads] = {outcome, outcome.committed() ? began : Clock::now()};
    return outcome;
  }

 private:
  struct Read {
    Outcome outcome;
    Clock::time_point time;
  };

  std::map<std::vector<std::string>, Read> reads_;
};

}  // namespace harrow
