// Questions and orders for one particular etcd member. All but `probe` and `log_syncs` throw
// Unavailable.
#pragma once

#include <map>

#include "ledger/etcd/gateway.h"
#include "ledger/etcd/member_messages.h"
#include "ledger/ledger.h"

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

  Probe probe(Bytes padding = 0);
  // Whether a call to the port for peers is answered or refused, and not just lost.
  bool peer_port_responds();
  // Whether a call to that port, of this size each way, is neither answered nor refused in time.
  bool peer_port_loses(Bytes size);
  std::optional<LogSyncs> log_syncs();
  // The size at which it raises its alarm for lack of space, if it ever does.
  std::optional<Bytes> quota();
  Members members();
  Page read_page(const PageRequest& request, Seconds timeout);
  // Of what is on its disk now. Throws Unavailable if it has compacted up to `revision`.
  ContentHash hash(Revision revision, Seconds timeout = kOrderTimeout);
  // Once it has applied all that has committed; or if `local`, which is all that a learner can do,
  // from what it has now.
  std::optional<Entry> entry(const std::string& key, bool local = false);
  // Whether any entry fails its checksum. It reads them all, however long that takes.
  bool holds_damaged_entry(std::stop_token stop);

  // Returns the members, with the new one. `learner.id` is ignored.
  Members add_learner(const Member& learner);
  // Fails until it has caught up.
  void promote(MemberId id);
  void remove(MemberId id);
  // Changes only its peer URL.
  void update(const Member& member);
  // Only the leader can.
  void hand_over(MemberId successor);
  // Makes this follower stand for election, which ends its leader's term without that one's help.
  void campaign(const MemberStatus& own);
  // In the name of another member. Its log must hold the very entry that has committed there.
  void tell_committed(const MemberStatus& own, MemberId sender, LogIndex committed);
  // Gives its database's free pages back to the file system.
  void defragment();
  // These two concern all members.
  void compact(Revision revision);
  void end_space_alarms();

 private:
  // Those whose names begin with `prefix`, by the rest of their names. Empty if it does not answer.
  std::map<std::string, double> metrics(std::string_view prefix);
  void send_as_peer(const MemberStatus& own, std::string message);
  std::string ask(RpcRequest request);
  std::string order(std::string_view path, std::string body);
  std::string body_of(GatewayReply reply) const;

  Gateway& gateway_;
  Address node_;
};

}  // namespace harrow
