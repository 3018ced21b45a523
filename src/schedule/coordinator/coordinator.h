// One job's coordinator: it forms gangs from the nodes lent to it, hands them tasks, and commits
// what they finish. It does no I/O and reads no clock: events go in, and actions come out.
//
// A *task* is one range of slices, in one run. Each is at any moment pending, assigned to one gang
// (and perhaps a duplicate), or finished. A gang that breaks is never repaired: its task goes to a
// new gang, with a new epoch, from the newest checkpoint.
//
// The methods are in eight files:
//   coordinator.cc  the other events, and what is committed when
//   reports.cc      members' reports, and the orders in reply
//   staffing.cc     forming, growing and retiring gangs
//   saving.cc       when a gang saves
//   rebalancing.cc  slow members
//   duplicates.cc   gangs that lag at the end, or are late to resume
//   recovery.cc     noticing failures, and doing what fault_policy.h decides
//   health.cc       gangs that hardly get on
// shell/ runs it on a node.
#pragma once

#include <functional>

#include "schedule/coordinator/absent_holders.h"
#include "schedule/coordinator/backup_hold.h"
#include "schedule/coordinator/bad_links.h"
#include "schedule/coordinator/checkpoint_policy.h"
#include "schedule/coordinator/fault_policy.h"
#include "schedule/coordinator/job_book.h"
#include "schedule/coordinator/speeds.h"
#include "schedule/coordinator/weights.h"

namespace harrow::schedule {

struct CoordinatorSettings {
  NodeRef self;
  std::string address;
  std::optional<Seconds> checkpoint_interval;
  WallTime clock_origin{};  // The wall time at which the events' clock read zero.
  std::size_t cluster_size = 0;
};

struct Message {
  Borrowed to;
  JoinRequest join_request;
  bool has_reported = false;  // In this gang: see schedule/eviction.h.
};

enum class SendFailure { kRefused, kUnanswered };

struct Actions {
  std::vector<Message> messages;     // Tell of those that fail: on_unreachable.
  std::optional<Transaction> write;  // Tell its outcome: on_written. No other comes until then.
  std::vector<Discard> discards;
  bool test_own_links = false;  // To witnesses. Tell the result: on_own_links_tested.
};

// Files whose holders are away.
struct Missing {
  std::optional<std::string> input;  // The key of the network's record, or the plan's.
  std::vector<Manifest> checkpoints;
  std::vector<std::uint64_t> sums;  // By task.
};

class Coordinator {
 public:
  Coordinator(const Claim& claim, CoordinatorSettings settings, Seconds now);

  void on_loan(const Loan& loan, Revision revision, Seconds now);
  Order on_report(const Report& report, Seconds now);
  void on_unreachable(const Message& message, SendFailure failure, Seconds now);
  void on_written(const Outcome& outcome, Seconds now);
  void on_own_links_tested(const std::vector<LinkTime>& links, Seconds now);
  bool on_save_request(const SaveRequest& request, Seconds now);
  void on_failure_rate(double of_a_node) { checkpoints_.note_failure_rate(of_a_node); }
  void on_tick(Seconds now);  // Every kTickInterval.
  // Dismisses its gangs, and is over.
  void on_relieved();

  Actions take_actions();

  // Look for these every kLookForHoldersInterval, and tell of those that are found.
  Missing missing(Seconds now) const;
  void on_input_back(Seconds now);
  void on_checkpoint_back(const CheckpointId& checkpoint, Seconds now);
  void on_sum_back(std::uint64_t task, Seconds now);
  void on_sum_gone(std::uint64_t task, Seconds now);  // On the word of all its holders.

  // It was relieved or deposed, or the job has ended or fallen back. Only its last actions remain.
  bool over() const { return over_; }

 private:
  // coordinator.cc
  void end_job(JobState state, std::string reason, std::optional<JobResult> result);
  void fall_back();
  bool has_concluded() const { return end_ || falling_back_; }
  void write_within(Seconds delay);
  void write_if_due();
  Snapshot snapshot();
  GangStatus status_of(const Gang& gang) const;
  std::uint64_t steps_done() const;
  double work_done() const;
  std::map<std::uint64_t, double> done_by_run(double invariant_amount, double slice_amount,
                                              double Headway::*measure) const;
  WallTime wall_time() const { return settings_.clock_origin + now_; }

  // reports.cc
  void note_step(Gang& gang, std::uint64_t step);
  void note_capture(Gang& gang, Rank rank, const Capture& capture);
  void note_finished(Gang& gang, const Finished& finished);
  void add_run(std::uint32_t run);
  void add_tasks(std::uint32_t run, const TaskSet& done);
  Order order_for(const Gang& gang, const Report& report) const;
  std::optional<Borrowed> relay_for(const Gang& gang, Rank rank) const;

  // saving.cc
  Seconds checkpoint_interval(const Gang& gang) const;
  void add_saving(const Gang& gang, Order& order) const;
  void note_leaving(Gang& gang, Rank rank);

  // staffing.cc
  void staff();
  Gang& form_gang(std::span<const Borrowed> members);
  void assign(Gang& gang);
  void assign_task(Gang& gang, std::uint64_t task);
  void mark_retiring(std::span<const Borrowed> idle);
  void stop_overdue_gangs();
  Seconds recall_limit(const Gang& gang) const;
  void drop_members_that_cannot_save();
  std::size_t members_worth_dropping(const Gang& gang) const;
  void disband(Epoch epoch);
  void disband_all();
  void ask_member(const Gang& gang, Rank rank, JoinRequest::Purpose purpose);
  void update_demand();
  Rank nodes_wanted() const;
  std::vector<NodeId> nodes_in_use() const;
  std::vector<Borrowed> idle_nodes() const;
  bool has_work_to_give() const;
  bool all_committed() const { return book_.all_committed(shape_.tasks()); }
  bool worth_growing(const Gang& gang, std::size_t size) const;
  bool has_recalled_member(const Gang& gang) const;
  bool is_recalled(const NodeRef& node) const;
  std::uint64_t invariant_slot(std::uint64_t task) const;
  const Manifest* checkpoint_in(std::uint64_t slot) const;  // The furthest that is within reach.
  const Manifest* resume_point(std::uint64_t task) const;
  std::uint64_t saved_step(std::uint64_t task) const;  // Zero without a checkpoint.

  // rebalancing.cc
  void sort_by_fitness(std::vector<Borrowed>& nodes) const;
  std::vector<MemberCapacity> capacities_of(std::span<const Borrowed> nodes) const;
  std::size_t count_slow_members(const Gang& gang) const;
  bool worth_rebalancing(const Gang& gang, std::span<const Borrowed> spares) const;
  std::size_t spares_worth_asking_for(const Gang& gang) const;
  bool worth_changing_to(const Gang& gang, const std::vector<MemberCapacity>& capacities) const;
  std::uint64_t invariant_steps_at_stake(const Gang& gang) const;
  bool should_rebalance(Gang& gang, std::span<const Borrowed> spares);
  void log_slow_members(const Gang& gang) const;

  // duplicates.cc
  void note_pace(Gang& gang);
  double work_of_run(const Gang& gang) const;
  bool should_have_resumed(const Gang& gang) const;
  bool worth_racing(const Gang& gang) const;
  std::vector<Rank> members_that_delay_resuming(const Gang& gang) const;
  void drop_members_that_delay_resuming();
  bool worth_duplicating(const Gang& gang, Seconds pace) const;
  std::vector<Epoch> laggards(Seconds pace) const;
  void assign_duplicate(Gang& gang, Epoch laggard);
  bool help_a_laggard(Gang& gang);
  std::span<const Borrowed> form_duplicates(std::span<const Borrowed> idle);
  void end_duplicates_in_the_way();
  void end_a_race_to_resume();
  void take_over_from(const Gang& late, Gang& winner);
  void note_outrun(const Gang& loser);
  Gang* twin_of(const Gang& gang);
  void end_twin_of(const Gang& winner);
  bool hand_over_to_duplicate(const Gang& ended);

  // recovery.cc
  void check_gangs();
  void check_members(Gang& gang);
  void mark_lost_loans();
  void drop_member_with_slow_disk(Gang& gang, GangMember& member);
  void open_inquiry(Gang& gang);
  void close_inquiry(Epoch epoch);
  void give_up_checkpoint(const Manifest& manifest);
  void make_room_for(std::uint64_t slot, const Position& position);
  void set_checkpoint_aside(const Manifest& manifest);
  void set_sums_aside(const std::vector<std::uint64_t>& tasks);
  bool awaiting_holders() const { return absent_.waiting(now_); }
  void exclude_deposed(const Loan& loan);
  enum class Doubt { kOnlyItself, kAlsoLostMembers };
  void resign(Doubt doubt);
  void note_work_saved(const Gang& gang);
  bool resting() const { return faults_.resting(now_); }

  // health.cc
  void check_health();
  void drop_a_holdout();
  void drop_an_overrunner();
  void take_pace(Gang& gang);
  double least_pace() const;
  void note_link_test(Gang& gang, Rank rank, const LinkTest& test);
  void conclude_link_test(Gang& gang);
  enum class Spares { kTrusted, kAny };
  bool can_do_without(const Gang& gang, const std::function<bool(const GangMember&)>& unfit,
                      Spares spares = Spares::kTrusted) const;
  void note_held_up(Seconds already);
  void test_own_links();
  std::string hindrance() const;

  const JobId job_;
  const Epoch epoch_;
  const Digest plan_;
  JobShape shape_;  // With the further runs so far.
  const CoordinatorSettings settings_;
  Seconds now_;
  Seconds ticked_at_;
  Actions actions_;
  bool over_ = false;

  // The nodes, and the work.
  Loan loan_;
  Revision loan_revision_ = 0;
  std::map<Epoch, Gang> gangs_;
  std::uint64_t gangs_formed_ = 0;
  TaskSet pending_;
  std::map<std::uint64_t, std::uint64_t> slices_finished_;       // By run, committed or not.
  std::map<std::uint64_t, std::uint64_t> invariant_steps_done_;  // By run: the most of any gang.
  CheckpointPolicy checkpoints_;
  BackupHold backup_;

  // Slow members and gangs.
  Speeds speeds_;
  unsigned times_rebalanced_ = 0;
  std::deque<Seconds> paces_;  // For a step, in the latest ranges to finish.
  Seconds usual_pace_{};

  // What goes to the ledger, and when.
  JobBook book_;
  // Checkpoints that have left the ledger. Each keeps its shards while a gang is reading it.
  std::vector<Discard> superseded_;
  Progress progress_;
  Demand demand_;
  std::optional<JobEnd> end_;
  const std::optional<Fallback> fallback_;
  bool falling_back_ = false;
  Seconds write_due_;
  Seconds formed_at_;  // Of the newest gang.
  Seconds staffing_due_{};
  Seconds write_not_before_{};
  Seconds wrote_at_;
  bool writing_ = false;

  // Failures.
  FaultPolicy faults_;
  std::optional<WallTime> held_up_since_;  // See Demand.
  unsigned suspects_tried_ = 0;            // In place of slow members, since work was saved.
  unsigned holdouts_ = 0;
  unsigned overruns_ = 0;
  Seconds link_test_due_{};
  Seconds own_link_test_due_{};
  AbsentHolders absent_;
  std::set<std::uint64_t> interrupted_;  // Tasks that have not advanced since a failure.
};

}  // namespace harrow::schedule
