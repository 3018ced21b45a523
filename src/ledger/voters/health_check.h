// The membership manager's knowledge of each member's health, gathered from the members themselves.
#pragma once

#include "ledger/voters/membership_rules.h"

namespace harrow {

class HealthCheck {
 public:
  // `deposed` is the node whose member led before this one.
  HealthCheck(Gateway& gateway, std::optional<Address> deposed)
      : gateway_(gateway), deposed_(std::move(deposed)) {}

  // Asks each member. The caller fills in each view's host.
  std::vector<MemberView> examine(const Members& members);

  // Compares the content of those that answered last time: etcd's database has no checksums. Those
  // who differ are kDiverged from the next examination on. False if none gave its hash.
  bool audit(const Members& members);

 private:
  struct History {
    Clock::time_point last_sound = Clock::now();  // Or first seen.
    std::optional<Revision> revision;             // If it answered last time.
    bool diverged = false;
    LogIndex applied = 0;  // When it last answered.
    bool stuck = false;    // It answers, but applies nothing that others have long applied.
  };

  Health judge(const Member& member, const Probe& probe, History& history);

  Gateway& gateway_;
  std::optional<Address> deposed_;  // Until it has answered.
  std::map<MemberId, History> histories_;
  LogIndex most_applied_ = 0;  // By any member, at the last examination.
};

}  // namespace harrow
