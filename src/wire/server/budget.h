// Shares out the memory for requests being served and replies being sent, so that nobody can take
// what another needs:
// - Clients together get kClientsBudget at most, and the rest is always there for other nodes.
// - kAdministratorsReserve is always there for the administrator.
// - One user always leaves a part of the users' room to the others.
// - When that room runs short, a user who asks for some recalls shares of the user who holds most,
//   if that is more than their own. So each of N users can always get about 1/N of it.
// - A reply that its party has no room for may still be held, outside the budget, but only one at a
//   time for each kind of party. So a reply of any size gets through.
//
// Strangers get none of it: see expendables.h. For any number of threads.
#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "base/units.h"

namespace harrow::wire {

// On whose behalf a request is served.
struct Party {
  enum Kind { kPeers, kAdministrator, kUser };

  Kind kind = kPeers;
  std::string user;  // Only with kUser.

  auto operator<=>(const Party&) const = default;
};

class BudgetShare;

class MessageBudget {
 private:
  friend class BudgetShare;

  Bytes room_for(const Party& party) const;
  Bytes held_by(const Party& party) const;
  bool has_room(const Party& party, Bytes amount) const;
  // The shares that are to make way for this request. Stop them once the mutex is released.
  std::vector<std::stop_source> choose_recalls(const Party& party, Bytes amount);

  std::mutex mutex_;
  std::array<Bytes, 3> by_kind_{};
  std::map<std::string, Bytes> by_user_;  // None is zero.
  std::list<BudgetShare*> recallable_;    // The newest first.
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

  // The token stops if another user needs the room, and the holder should then end soon. Once only.
  std::stop_token allow_recall();

 private:
  friend class MessageBudget;

  const std::shared_ptr<MessageBudget> budget_;
  const Party party_;
  Bytes held_ = 0;
  bool is_extra_reply_ = false;
  std::stop_source recall_{std::nostopstate};
};

}  // namespace harrow::wire
