// The membership manager's knowledge of each member's health, gathered from the members themselves.
#pragma once

#include <map>

#include "ledger/tunables.h"
#include "ledger/voters/membership_rules.h"

namespace harrow {

class HealthCheck {
 public:
  // `deposed` is the node whose member led before this one.
  HealthCheck(Gateway& gateway, std::optional<Address> deposed,
              Seconds catch_up_allowance = kCatchUpAllowance)
      : gateway_(gateway), deposed_(std::move(deposed)), catch_up_allowance_(catch_up_allowance) {}

  // Asks each member. The caller fills in what it knows of their nodes, and from the audit.
  std::vector<MemberView> examine(const Members& members);

 private:
  struct History {
    Clock::time_point last_sound = Clock::now();  // Or first seen.
    LogIndex applied = 0;                         // When it last answered.
    bool silent = false;  // Its port neither answered nor refused, when it was last asked.
  };

  Health judge(const Member& member, const Probe& probe, History& history);

  Gateway& gateway_;
  std::optional<Address> deposed_;  // Until it has answered.
  const Seconds catch_up_allowance_;
  Bytes largest_database_ = 0;  // That any member has had.
  std::map<MemberId, History> histories_;
  LogIndex most_applied_ = 0;  // By any member, at the last examination.
};

}  // namespace harrow
