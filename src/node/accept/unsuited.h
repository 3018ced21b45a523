// This node's planner cannot take a submission, though another could, or this one later. No client
// sees that: the submission goes back into the queue, in its old place, with what was learnt.
#pragma once

#include "base/error.h"

namespace harrow {

class Unsuited : public Unavailable {
 public:
  enum class Reason {
    kBusy,         // It is planning another, of which the queue has not heard.
    kMemoryInUse,  // A gang has the memory that planning needs, or has asked for it back.
    kTooSmall,     // It has too little memory, and a larger node lives.
    kLongSearch,   // The submission asks for a longer search than its turn allows.
    kNotInstant,   // It came without a turn, and needs one.
  };

  explicit Unsuited(Reason why)
      : Unavailable("this node cannot plan the submission now"), reason(why) {}

  Reason reason;
};

}  // namespace harrow
