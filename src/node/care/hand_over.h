// What a node does with the notice that SIGTERM gives it: it drains itself (drain.h). Its gang
// saves and goes on elsewhere, and other nodes take its shards, copies, offices and vote. The mark
// ends with the process, so a node that comes back serves again.
//
// It goes on trying until it is stopped, unless it has evidence of one of two things:
//   - the nodes that stay have all that it held, and are a quorum of the ledger; or
//   - no node stays, and every gang has saved. The disks then keep what they have.
// It succeeds only if, besides, no job that it worked for has lost work meanwhile.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <stop_token>

#include "ledger/roster.h"
#include "schedule/node_parts.h"
#include "schedule/notice_cost.h"

namespace harrow {

// Whether a leaving voter need not wait for a successor: all nodes that stay vote already, and they
// are a quorum.
bool vote_can_lapse(const Members& members, const std::vector<Address>& staying);

class HandOver {
 public:
  enum class Stage {
    kStaying,
    kLeaving,
    kStoppingWithAll,  // It knows that no node stays, and that every gang has saved.
  };

  // Adds its route, so before server.start(). `unguarded` takes writes while the ledger is growing,
  // too. `roster` gives the newest that this node has heard of.
  HandOver(const NodeParts& parts, Peer self, Ledger& unguarded, std::function<Roster()> roster);

  // Call it every second or so, from the start.
  void follow_roster();

  // False if it was stopped first, or could not save its work. The log then says what is left.
  // `data_moves` is called about every second while it waits for a save, or for its files to move.
  bool run(const std::function<void()>& data_moves, const std::stop_token& stop);

 private:
  using Duties = std::vector<std::string>;

  // Of the nodes that were asked. Those whose ports refuse connections are in no list.
  struct Answers {
    std::vector<Address> staying, leaving, stopping_with_all, silent;
  };

  Answers ask(const std::vector<Address>& nodes, const std::stop_token& stop) const;
  std::vector<Address> lately_in_service() const;
  void give_notice();
  Duties what_is_left(const std::stop_token& stop);
  Duties what_a_voter_has_left(const Members& members, const std::stop_token& stop);
  Duties stop_with_all(const std::stop_token& stop);
  Duties read_duties();
  Duties await_all_saves();
  void look_last_at_work();
  void let_all_know(const std::stop_token& stop);
  bool holds_nothing() const;
  bool all_stop_without_ledger(const std::stop_token& stop) const;

  const NodeParts& parts_;
  const Peer self_;
  Ledger& unguarded_;
  const std::function<Roster()> roster_;
  std::atomic<Stage> stage_ = Stage::kStaying;
  mutable std::mutex mutex_;
  std::map<Address, Clock::time_point> in_roster_at_;  // Guarded by it.
  std::optional<Incarnation> gave_notice_as_;
  bool has_told_of_silence_ = false;
  bool has_tried_ = false;
  bool has_had_lease_ = false;  // Since the signal.
  bool has_unsaved_work_ = false;
  bool waits_for_data_ = false;  // As of the last look.
  schedule::NoticeCost cost_{self_.id};
};

}  // namespace harrow
