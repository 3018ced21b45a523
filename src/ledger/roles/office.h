// One node's candidacy for an elected role (election.h). A holder can keep its lease and still be
// unable to do the work, with a full disk or a bad link. So a holder whose work fails steps aside,
// and lets another node try.
#pragma once

#include <functional>

#include "ledger/roles/election.h"

namespace harrow {

// For one thread. Whatever asks the ledger throws Unavailable.
class Office {
 public:
  // `self` is this node while it is registered. It stands only while it is `eligible`.
  Office(Ledger& ledger, std::string role, std::function<std::optional<LiveNode>()> self,
         std::function<bool()> eligible)
      : ledger_(ledger),
        role_(std::move(role)),
        self_(std::move(self)),
        eligible_(std::move(eligible)) {}

  // Stands for the role if it is vacant. Returns whether this node has it.
  bool hold();

  // Whether this node still has the tenure that `hold` last found. It does not ask the ledger, so
  // it may be out of date.
  bool held() const;

  // Resigns, and does not stand for a while. A node that resigned lately and was elected again
  // stays in office, since evidently no other can do better. Returns whether it resigned.
  bool step_aside();

  const Tenure& tenure() const { return tenure_.value(); }
  // Holds in the ledger as long as that tenure.
  Condition fence() const { return harrow::fence(tenure()); }

 private:
  Ledger& ledger_;
  const std::string role_;
  const std::function<std::optional<LiveNode>()> self_;
  const std::function<bool()> eligible_;
  std::optional<Tenure> tenure_;
  std::optional<Clock::time_point> resigned_at_;
  std::optional<Clock::time_point> stood_at_;
};

}  // namespace harrow
