// Makes room to plan a network that no node can plan beside its gang.
//
// Such a submission is not yet a job, so the allocator would never hear of it, and one running job
// could keep it out for as long as that lasts. So the node says in the ledger that it is wanted.
// The allocator then recalls it from its job, and lends it to nobody, until the mark is gone.
//
// That must not let a user stop the jobs of others. So each user has one such node at a time, and
// then none for as long again, or for a minute.
#pragma once

#include <optional>
#include <stop_token>

#include "node/accept/marks.h"
#include "schedule/gang_memory.h"
#include "wire/http_server.h"

namespace harrow {

// Whether so many nodes are free to plan in `memory` that a client will soon find one.
bool many_could_plan(Ledger& ledger, Bytes memory);

class NodeRecall {
 public:
  // Throws a 429 if it is not this user's turn.
  NodeRecall(Marks& marks, const std::optional<LiveNode>& self, const Caller& caller);
  NodeRecall(const NodeRecall&) = delete;
  ~NodeRecall();

  // Until the node has no gang. False if it is stopped first, or has waited too long in all.
  bool wait_for(GangMemory& memory, std::stop_token stop) const;

 private:
  bool is_users_turn() const;
  void withdraw();

  Marks& marks_;
  const std::string user_;
  NodeId self_;
  const Clock::time_point began_ = Clock::now();
};

}  // namespace harrow
