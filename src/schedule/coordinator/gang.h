// A gang, as its coordinator knows it from the members' reports.
#pragma once

#include <set>
#include <vector>

#include "schedule/messages.h"

namespace harrow::schedule {

struct GangMember {
  Borrowed borrowed;
  std::optional<std::uint64_t> nonce;  // Once it has reported.
  Seconds heard_at{};
  std::optional<Seconds> heard_by_peer_at;
  Seconds waiting{};
  Waits waits;
  double overrun = 0;
  Seconds worked{}, waited{};  // In this assignment: see Gang::sample_effort.
  std::optional<Bytes> bytes_restored;
  Saving saving = Saving::kUnable;
  JobCosts costs;  // As far as they have been added to the job's.
  BlockWork block_work;
  BlockWork before_spell;  // See speeds.h.
  std::optional<Headway> headway;
  std::optional<Capture> capture;
  std::optional<Failure> failure;
  bool cannot_save = false;  // Its disk would not take its part of the last checkpoint.
  bool lost = false;         // Silent or unreachable.
  // Troubles that the job puts up with.
  bool disk_crawls = false;
  std::string bad_link;

  bool has_bad_link() const { return !bad_link.empty(); }
  // What a member's running totals have gained since the last ones.
  JobCosts account(const JobCosts& totals);
};

// How a gang is getting on: see gang_monitor.h.
struct Health {
  Seconds window_began{};  // Of the time over which its pace is being taken.
  JobCosts before_window;
  unsigned looks = 0;       // In that time,
  unsigned idle_looks = 0;  // and those that found all its members waiting.

  // As of the last window.
  bool ailing = false;  // Its pace has collapsed, or its checkpoint is late.
  Seconds collapsed_for{};
  Seconds idle_for{};
  Seconds still_for{};  // With no progress at all.

  // The tests of its links.
  std::uint64_t tests = 0;
  unsigned vain_tests = 0;  // Since it was last well.
  Seconds test_due{};
  bool network_was_slow = false;      // At the last test, with no link to blame.
  std::optional<Seconds> fast_since;  // When a test of this idle spell first found fast links.
  std::optional<Seconds> testing_since;
  std::set<NodeId> testers;  // If only these are to test, to confirm what the last test found.
  std::set<Rank> answered;
  std::vector<LinkTime> links;
};

struct Gang {
  Epoch epoch;
  Revision loan = 0;
  std::vector<GangMember> members;  // By rank.
  Weights weights;                  // With which it began.
  bool has_newest_votes = false;    // No member is of format 9, which votes otherwise.
  bool deals_itself = false;        // See execute/dealing/dealer.h.
  Weights dealt;                    // Its latest, once rank 0 has said that it does,
  Weights dealt_at_capture;         // and those of the checkpoint that is coming in.
  std::uint64_t reviews = 0;
  std::vector<double> reviewed_costs;  // From the latest, until Speeds has taken them.
  Seconds formed_at{};
  Seconds asked_to_join_at{};

  Assignment assignment;
  Seconds assigned_at{};
  std::uint64_t first_step = 0;
  std::uint64_t step = 0;
  std::uint64_t last_step = 0;
  double own_checkpoint = 0;    // In steps: the last that it saved, or else its starting_point().
  double within_long_step = 0;  // Likewise: how far all its members are in a long step.
  Seconds stepped_at{};
  std::optional<std::uint64_t> resumed_at;
  std::optional<WallTime> resumed_time;
  bool all_have_begun = false;
  bool duplicate = false;        // Another gang has the same task, and had it first.
  bool duplicated = false;       // Its task has been given to a duplicate.
  bool races_to_resume = false;  // As a duplicate, it is needed only until one of the two has.

  std::uint64_t steps_worked = 0;  // In all its assignments.
  Seconds last_pace{};             // For a step, in the last one that it finished.
  Seconds spell_began{};
  Seconds time_on_blocks{};  // Of its busiest member.
  std::optional<Seconds> unbalanced_since;
  bool rebalancing = false;

  std::uint64_t checkpoints = 0;   // Those that every member has reported on.
  std::vector<Rank> without_disk;  // See Order.
  std::vector<Rank> leaving;       // The members whose nodes are about to stop.
  Seconds captured_at{};           // When the last of those checkpoints began, saved or not.
  Seconds saving_since{};          // When the first member that has reported its capture began it.
  bool retiring = false;           // It ends at a checkpoint, to be formed anew.
  Seconds retiring_since{};
  double steps_to_save = 0;  // Before it retires: those it had done when told to, or at a notice.
  unsigned vain_saves = 0;   // Since it was told to.
  std::optional<Seconds> broken_at;
  Seconds saved_at{};       // Of its last checkpoint, or else when it was given its assignment.
  Seconds unsaved_since{};  // Its work up to then is saved, or is another gang's to save.
  bool leaves_saving_to_another = false;  // Of the work that all slices share: see saving.cc.
  Seconds held_up{};                      // The longest Capture::held_up of its latest checkpoint.
  std::optional<Seconds> awaited_since;   // By another job, for its recalled members.
  Health health;

  Rank size() const { return members.size(); }
  bool has_task() const { return assignment.kind == Assignment::Kind::kTask; }
  std::vector<Borrowed> nodes() const;
  const Weights& present_weights() const { return dealt.empty() ? weights : dealt; }
  bool is_even() const;
  std::vector<float> shares() const;  // None if it is even.

  // The mean of its members' headway in its task, as far as they have reported any. So it moves as
  // long as any of them works.
  Headway headway() const;

  // It is still forming, or reading its checkpoint, and has computed nothing of this assignment.
  bool is_starting() const { return has_task() && headway().steps <= starting_point(); }

  Bytes checkpoint_bytes() const;  // Of the one that its assignment starts from.

  // Counts the time since a member's last report as work or as waiting, by what it is doing now.
  // Nothing counts until all have the job's inputs, which only a newcomer has to fetch.
  void sample_effort(GangMember& member, Seconds interval);
  // How long each member has worked on its assignment, for each byte that it has restored.
  std::vector<double> restore_costs(Bytes sum_bytes) const;
  // The one or two members that are still restoring, and have taken several times as long as any
  // other. So there are none where all are slow, or where all wait for the network.
  std::vector<Rank> slow_to_restore(Bytes sum_bytes) const;

  // Whether it has yet to get as far as this checkpoint of its task.
  bool is_behind(const Manifest& saved) const {
    if (!saved.position.within.begun()) return step < saved.step;
    return std::max(headway().steps, starting_point()) < saved.step + saved.steps_within;
  }

  // In steps, with the part of a long operation that its checkpoint holds.
  double starting_point() const {
    return first_step + (assignment.resume_from ? assignment.resume_from->steps_within : 0);
  }

  // For its assignment, at the pace so far. Zero until there is a pace.
  Seconds time_left(Seconds now) const;

  // Whether its assignment starts from this checkpoint, and a member may not have read it all yet.
  bool reads(const CheckpointId& checkpoint) const;

  JobCosts costs() const;  // Of all its members.

  bool stalled(Seconds limit) const;
  // Whether every member was waiting at its last report, and one of them for this long.
  bool all_wait(Seconds longest) const;
  // The member that has begun to compute, and waits for nobody, while all the others have waited
  // this long. Never rank 0, or one without a disk, which have work that the others do not.
  std::optional<Rank> holdout(Seconds limit) const;
  // The member, of any rank, whose overrun is above this while all the others only wait. So it is
  // not spending its processor time on moving bytes to or from them.
  std::optional<Rank> overrunner(double limit) const;
  // Whether every member has said how it failed, or cannot.
  bool all_accounted_for() const;
  // Some members have saved their parts of a checkpoint, and others not yet.
  bool is_saving() const;
  // Whether it would save its work if it were left alone: a save is under way, or it is finishing
  // the block in hand and has not tried in vain already. The monitor finds a gang that is stuck.
  bool save_advances() const;

  // Of an assembly that has failed: see Failure.
  std::vector<std::uint64_t> sums_out_of_reach() const;

  // Takes note of a member's capture. Returns all of them, by rank, once they are in.
  std::vector<Capture> add_capture(Rank rank, const Capture& capture);
};

}  // namespace harrow::schedule
