// Shares out the memory for requests being served and replies being sent, so that nobody can take
// what another needs:
// - Clients together get kClientsBudget at most, and the rest is always there for other nodes.
// - kAdministratorsReserve is always there for the administrator.
// - One user always leaves a part of the users' room to the others.
// - A reply that its party has no room for may still be held, outside the budget, but only one at a
//   time for each kind of party. So a reply of any size gets through.
//
// Strangers get none of it: see expendables.h. For any number of threads.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/units.h"

namespace harrow::wire {

// On whose behalf a request is served.
struct Party {
  enum Kind { kPeers, kAdministrator, kUser };

  Kind kind = kPeers;
  std::string user;  // Only with kUser.

  auto operator<=>(const Party&) const = default;
};

class MessageBudget {
 private:
  friend class BudgetShare;

  bool has_room(const Party& party, Bytes amount) const;

  std::mutex mutex_;
  std::array<Bytes, 3> by_kind_{};
  std::map<std::string, Bytes> by_user_;  // None is zero.
  std::array<bool, 3> holds_extra_reply_{};
};

// One holder's part, given back when it ends. It may outlive the server.
class BudgetShare {
 public:
  BudgetShare(std::shared_ptr<MessageBudget> budget, Party party)
      : budget_(std::move(budget)), party_(std::move(party)) {}
  BudgetShare(const BudgetShare&) = delete;
  BudgetShare& operator=(const BudgetShare&) = delete;
  ~BudgetShare();

  // False if there is no room.
  bool try_add(Bytes amount);
  bool try_add_reply(Bytes amount);

 private:
  const std::shared_ptr<MessageBudget> budget_;
  const Party party_;
  Bytes held_ = 0;
  bool is_extra_reply_ = false;
};

}  // namespace harrow::wire
