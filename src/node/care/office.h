// The caretaker's role, from one voter's side. A holder that keeps its lease may still be unfit,
// with a full disk or cut off from the other nodes, so one whose work fails lets another try.
#pragma once

#include "ledger/election.h"
#include "schedule/node_parts.h"

namespace harrow {

// For one thread. All throw Unavailable.
class Office {
 public:
  explicit Office(const NodeParts& parts) : parts_(parts) {}

  // Stands for the role if it is vacant. Returns whether this node has it.
  bool hold();

  // Resigns, and does not stand for a while. If it has done so lately, the others did no better,
  // and it stays. Returns whether it resigned.
  bool step_aside();

  // Holds in the ledger as long as the tenure that `hold` last found.
  Condition fence() const { return harrow::fence(tenure_.value()); }

 private:
  const NodeParts& parts_;
  std::optional<Tenure> tenure_;
  std::optional<Clock::time_point> resigned_at_;
};

}  // namespace harrow
