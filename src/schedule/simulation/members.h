// A model of gang members. They speak the real protocol, but their computing is a counter that
// advances while the whole gang is present, awake and linked.
#pragma once

#include "schedule/messages.h"
#include "schedule/simulation/checker.h"
#include "schedule/simulation/world.h"

namespace harrow::simulation {

// How a simulated job behaves, beside its shape.
struct Nature {
  double steps_per_node_second = 1;
  bool poisoned = false;           // Its last task always fails.
  bool spins = false;              // It does so by spinning, on one member.
  std::uint32_t further_runs = 0;  // That its accuracy needs.
  bool saves = true;               // Otherwise each range is one long operation.
  Seconds restore_time{};          // Of a checkpoint, on sound nodes.
  bool restores_in_step = false;   // It is computed again, with exchanges, rather than read.
  Bytes capture_bytes = 1;
  double invariant_speed = 1;  // Its invariant steps are this many times as fast as the others.
  Seconds slow_save{};         // Its last member takes this much longer to save than the others.
  bool in_doubt = false;       // The result of its first plan is inexact.
  std::optional<JobShape> second_plan;  // What a planner then finds, if anything.
  std::optional<Following> following;
  bool can_go_on = true;  // A plan for another cluster is found that keeps its work,
  Rank fewest_nodes = 1;  // but none of any kind for fewer nodes than this.
  bool planners_are_silent = false;
  Seconds block_time{};  // It can save only this often.
};

class Members {
 public:
  using Answer = std::function<schedule::Order(MachineNumber, const schedule::Report&)>;

  // `answer` is the coordinators' side of a report.
  Members(World& world, Ledger& ledger, const Checker& checker,
          const std::map<JobId, Nature>& natures, Answer answer);

  void on_join_request(MachineNumber machine, const schedule::JoinRequest& join_request);
  void on_death(MachineNumber machine) { enlistments_.erase(machine); }
  // As when too many of their holders lose their disks.
  void lose_checkpoints() { stored_.clear(); }
  // The holders of all that there are now stay away for this long.
  void hide_checkpoints(Seconds time) {
    for (auto& [id, stored] : stored_) stored.away_until = world_.now() + time;
  }
  bool holders_away(const CheckpointId& checkpoint) const {
    const auto stored = stored_.find(checkpoint);
    return stored != stored_.end() && stored->second.away_until > world_.now();
  }
  // Holders lose shards of the saves that have over a second to go. Some of those are lost at once,
  // and the others are worn for this long, and then repaired or lost.
  void wear_unfinished_saves(Seconds time);
  schedule::Healths healths_of(const std::vector<schedule::Manifest>& manifests) const;
  void hide_inputs(const JobId& job, Seconds time) { inputs_back_at_[job] = world_.now() + time; }
  bool inputs_missing(const JobId& job) const {
    return inputs_back_at_.contains(job) && inputs_back_at_.at(job) > world_.now();
  }
  // Only those that are open now.
  void spoil_connections();
  // The disks take a further checkpoint only while they hold fewer than so many.
  void limit_checkpoints(std::size_t count) { room_for_checkpoints_ = count; }
  void on_discard(const CheckpointId& checkpoint) { stored_.erase(checkpoint); }

 private:
  struct Enlistment {
    schedule::JoinRequest join_request;
    schedule::Report report;
    schedule::Order order;
    std::optional<schedule::Assignment> assignment;
    Seconds joined_at{};
    Seconds answered_at{};
    std::vector<MachineNumber> gang;
    std::uint64_t link_tests = 0;
    Seconds saving_until{};
    std::uint64_t round = 0;  // Of its reports; an answer to an earlier one comes too late.
  };

  struct Gang {
    std::vector<MachineNumber> members;
    std::vector<std::uint64_t> nonces;  // Of those that have come to form it; otherwise 0.
    Weights weights;
    Seconds began_at{};
    Seconds assigned_at{};
    bool formed = false;
    Seconds moved_at{};
    std::uint64_t serial = 0;  // Of the assignment in hand, or last finished.
    bool working = false;
    double step = 0;
    bool holds_invariants = false;
    std::uint64_t checkpoints = 0;
    Seconds saved_at{};               // In the future during a slow save.
    Link connections = Link::kSound;  // Its own, whatever new ones would be.
  };
  struct Stored {
    std::uint64_t task = 0;
    Weights weights;
    Seconds away_until{};
    Seconds saving_until{};
    bool worn = false;
  };
  using GangName = std::pair<JobId, Epoch>;

  // members.cc
  void report(MachineNumber machine);
  void leave_dead_coordinator(MachineNumber machine);
  void report_after(MachineNumber machine, Seconds delay);
  void on_order(MachineNumber machine, const schedule::Report& report,
                const schedule::Order& order);
  Enlistment* enlisted(MachineNumber machine, std::uint64_t nonce);

  // gangs.cc
  void come_to_form(MachineNumber machine, const schedule::GangSetup& setup);
  void advance(const GangName& name);
  bool hold_together(Gang& gang);
  std::vector<Rank> unlinked(const Gang& gang, Rank rank) const;
  Link worst_link(const Gang& gang) const;
  bool can_spread(MachineNumber machine) const;
  bool disk_holds(const Gang& gang, Bytes size) const;
  void begin(Gang& gang, Enlistment& leader);
  void check_rooms(const Gang& gang, const JobShape& shape) const;
  double work_on_blocks(const Gang& gang);
  bool restore(const Gang& gang, const Nature& nature, std::uint64_t task);
  void compute(Gang& gang, Enlistment& leader);
  void take_checkpoint(Gang& gang, const Enlistment& leader);
  void fail(Gang& gang, Rank culprit, schedule::Failure::Kind kind);
  std::optional<Rank> damaging_member(const Gang& gang) const;
  Enlistment* member(const Gang& gang, Rank rank);

  World& world_;
  Ledger& ledger_;
  const Checker& checker_;
  const std::map<JobId, Nature>& natures_;
  const Answer answer_;
  std::map<MachineNumber, Enlistment> enlistments_;
  std::map<GangName, Gang> gangs_;
  std::map<CheckpointId, Stored> stored_;
  std::map<JobId, Seconds> inputs_back_at_;
  std::size_t room_for_checkpoints_ = SIZE_MAX;
  std::uint64_t nonces_ = 0;
};

}  // namespace harrow::simulation
