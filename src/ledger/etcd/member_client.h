// Questions and orders for one particular etcd member. All but `probe` and `log_syncs` throw
// Unavailable.
#pragma once

#include "ledger/etcd/gateway.h"
#include "ledger/etcd/member_messages.h"

namespace harrow {

struct Probe {
  std::optional<MemberStatus> status;
  bool refused = false;  // Nothing listens, which silence alone would not prove.
};

// The syncs of a member's log since it started.
struct LogSyncs {
  double count = 0;
  Seconds time{};
};

class MemberClient {
 public:
  MemberClient(Gateway& gateway, Address node) : gateway_(gateway), node_(std::move(node)) {}

  Probe probe();
  std::optional<LogSyncs> log_syncs();
  Members members();
  // Of what is on its disk now. Throws Unavailable if it has compacted up to `revision`.
  ContentHash hash(Revision revision);

  // Returns the members, with the new one. `learner.id` is ignored.
  Members add_learner(const Member& learner);
  // Fails until it has caught up.
  void promote(MemberId id);
  void remove(MemberId id);
  // Changes only its peer URL.
  void update(const Member& member);
  // Only the leader can.
  void hand_over(MemberId successor);
  // Gives its database's free pages back to the file system.
  void defragment();

 private:
  std::string order(std::string_view path, std::string body);
  std::string body_of(GatewayReply reply) const;

  Gateway& gateway_;
  Address node_;
};

}  // namespace harrow
