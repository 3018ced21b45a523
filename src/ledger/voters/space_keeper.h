// Keeps the ledger from filling up for good. Finished jobs never expire, so it only grows.
//
// At its own quota etcd refuses every put and every lease, and then no node can even delete a job.
// So that quota is off, and new jobs are refused at a limit of ours, where all else still works.
// Should etcd be run with a quota all the same, ours lies below it, and its alarm is dealt with.
// That quota would gain nothing over ours, so never turn it on (journal/bugs/V8-space-alarm.md).
#pragma once

#include "ledger/context.h"
#include "ledger/etcd/member_client.h"

namespace harrow {

inline constexpr char kFullKey[] = "ledger/full";  // Only while it is: the limit, in bytes.

// Throws Refused while the ledger is full, or Unavailable.
void require_room_in_ledger(Ledger& ledger);

// A duty of the membership manager's. Both functions throw Unavailable.
class SpaceKeeper {
 public:
  explicit SpaceKeeper(const LedgerContext& context)
      : context_(context), own_(context.gateway, context.node) {}

  // Frees what can be freed, and takes back etcd's alarm. etcd raises it again if need be.
  void end_alarm(const MemberStatus& own, const Members& members);

  // Says in the ledger whether it is full, and how much of it one user may hold.
  void note_fullness(const MemberStatus& own);

 private:
  const LedgerContext& context_;
  MemberClient own_;
  std::optional<Bytes> limit_;
  std::optional<bool> noted_full_;
  Bytes noted_share_ = 0;
  Clock::time_point noted_at_;
};

}  // namespace harrow
