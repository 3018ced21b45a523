// A gang that walks through its plan's operations by a timetable instead of computing them. It
// takes the real coordinator's orders, and checkpoints where and when
// worker/member_supervisor.cc would.
#pragma once

#include "forecast/timetable.h"
#include "plan/work_scale.h"
#include "schedule/messages.h"

namespace harrow::forecast {

// What became of a job's time on its nodes. Times are summed over nodes.
struct Account {
  Seconds working{};             // Computing and exchanging.
  Seconds lost_to_failures{};    // The part of that which was done again,
  Seconds lost_to_regrouping{};  // for either reason.
  Seconds checkpointing{};
  Seconds starting{};  // Forming and restoring.
  std::uint64_t gangs = 0;
  std::uint64_t checkpoints = 0;
};

class ModelGang {
 public:
  ModelGang(const Plan& plan, const Timetable& times, std::vector<NodeRef> members,
            Account& account);

  const std::vector<NodeRef>& members() const { return members_; }
  bool halted() const { return halted_; }
  // How many nodes' worth of cores it would use now.
  double demand() const;
  // Bytes a second of each member, at its full pace.
  double sending() const;
  // The share of that pace which the links between racks allow.
  void set_pace(double pace) { pace_ = pace; }

  // Works for one stride, on processors that are so many times overbooked. Returns whether it
  // completed a step that counts as resuming: see plan/cost/resuming.cc.
  bool advance(Seconds stride, double crowding);

  schedule::Report report(const JobId& job, Epoch epoch, Rank rank) const;
  // Once every member has reported. The order is rank 0's.
  void obey(const schedule::Order& order);

  // A member, or the coordinator, is gone.
  void halt() { halted_ = true; }
  void disband();

 private:
  void begin(const schedule::Assignment& assignment);
  void enter_operation();
  bool complete_operation();
  void offer_checkpoint();
  std::uint64_t step() const;
  double work() const;
  SliceRange slices() const { return plan_.range(assignment_.task % plan_.ranges()); }

  const Plan& plan_;
  const Timetable& times_;
  const std::vector<NodeRef> members_;
  Account& account_;
  const WorkScale work_;

  schedule::Assignment assignment_;
  Seconds checkpoint_interval_{};
  bool working_ = false, finished_ = false, halted_ = false;
  bool holds_invariants_ = false;
  Position position_;

  double pace_ = 1;
  Seconds age_{};
  Seconds worked_{};  // By each member, and what that has bought: see JobCosts.
  double work_run_ = 0;
  Seconds credit_{};  // Of this stride, not yet used.
  // What is left of each, in the order in which they are done.
  Seconds starting_{}, checkpointing_{}, operation_{};
  Seconds left_at_first_progress_{};  // Of that operation: see plan/cost/resuming.h.
  Seconds unsaved_{};                 // Work since the last checkpoint that counts.

  std::optional<schedule::Capture> capture_;
  std::uint64_t captures_ = 0;
  Seconds captured_at_{};
  Seconds protecting_{};  // What is left of it.
  Seconds in_capture_{};  // Of `unsaved_`.
};

}  // namespace harrow::forecast
