// What the ledger holds about a job. See docs/formats/jobs.md for the keys and who writes each.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/element.h"
#include "base/ids.h"
#include "base/units.h"
#include "ledger/jobs/following.h"
#include "ledger/nodes/membership.h"
#include "plan/checks.h"
#include "plan/constraints.h"

namespace harrow {

// Since 1970. It is shown to users and ages the queue; safety never rests on it.
using WallTime = Seconds;

inline WallTime wall_now() {
  return std::chrono::system_clock::now().time_since_epoch();
}

struct BlobRecord {
  Digest digest;
  Bytes size = 0;
  std::vector<NodeId> holders;

  bool operator==(const BlobRecord&) const = default;
};

// A sum or a result: in the ledger itself if it is small, and otherwise a blob.
struct Content {
  static constexpr std::size_t kFirstFields = 3;

  std::string bytes;
  std::optional<BlobRecord> blob;
  std::uint64_t fingerprint = 0;  // Of a sum, as it left memory: see execute/range_sum.h.
  bool vouched_for = false;  // Of a sum that format 7 could get wrong: no such node had a part.
};

// How large a part of a job's blocks a node has memory for: see schedule/rooms.h.
struct Rooms {
  std::uint64_t whole = 1 << 16;  // A multiple of `blocks`.
  std::uint64_t blocks = 1 << 8;  // Into which most of the work is cut.
  // For a node whose gang may use at least so many bytes.
  std::map<Bytes, std::uint64_t> by_allowance{{0, whole}};

  bool operator==(const Rooms&) const = default;
};

// All that scheduling knows of a plan. Made by shape_of() in schedule/job_shape.h.
struct JobShape {
  static constexpr std::size_t kFirstFields = 20;

  std::uint64_t slices = 1;
  std::uint64_t slices_per_range = 1;
  std::uint64_t invariant_steps = 0;
  std::uint64_t slice_steps = 0;
  std::uint32_t runs = 1;  // Of the whole network: the answer, and those that check it.
  Rank min_nodes = 1;      // That hold it. Where caps differ, of the largest nodes.
  Rank gang_size = 1;
  Bytes member_bytes = 0;  // The most that a member of any of its gangs needs.
  Seconds work{};          // Predicted, if one node did all runs.
  Bytes checkpoint_bytes = 0;
  Bytes peak_node_bytes = 0;  // The memory bound for an even gang of `gang_size`.
  Seconds resume_time{};      // Predicted, for a gang of usual_nodes().
  Seconds remake_time{};      // The part of that which computes snapshots again.
  double invariant_work = 0;  // As a share of one run: see plan/work_scale.h.
  double unused = 1;          // It keeps the place of a field of format 8.
  // Of the disks' free room, the most that its sums take. 0 if the ledger holds them.
  double share_of_disks = 0;
  Rooms rooms = Rooms();
  // Sizes at which a gang sends much less than at those next to them, because they divide the
  // blocks.
  std::vector<Rank> aligned_sizes;
  Bytes sum_bytes = 0;     // Of the first range, which its gang's rank 0 writes to its disk.
  Bytes result_bytes = 0;  // The node that adds up the sums needs room for it two to four times.
  // So many resume it within the promised time. It is only a wish, and 1 if `min_nodes` do as well.
  // Format 8 left it at 0: see schedule/stored_shapes.h.
  Rank nodes_to_resume = 0;
  // Each gang of a run repeats its invariant steps, so more than this many would gain next to
  // nothing. 0 sets no limit.
  std::uint64_t gangs_per_run = 0;
  bool has_chosen_size = false;  // The user has given a `gang_size`.

  // The fewest that it runs on, unless nodes are short.
  Rank usual_nodes() const { return std::max(min_nodes, nodes_to_resume); }
  std::uint64_t ranges() const { return divide_up(slices, slices_per_range); }
  // A task is one range in one run, and has the number run * ranges() + range. Runs keep their
  // numbers in the plan, so those that were not needed leave gaps.
  std::uint64_t tasks() const { return ranges() * runs; }
  std::uint64_t steps() const;  // It stops at 2^62, which no job reaches.

  double work_of_runs() const { return runs; }  // Work is counted in runs.

  // The shape once so many runs have been added, because the first ones left the accuracy in doubt.
  JobShape with_further_runs(std::uint32_t further) const;

  bool operator==(const JobShape&) const = default;
};

// The job itself is its upload, which is kept as a blob, byte for byte with its options. Every plan
// is made from that. This is what a planner needs beside it.
struct StoredSubmission {
  Checksum checksum = 0;  // Of the upload as it arrived.
  bool by_administrator = false;
  std::uint32_t plans = 1;      // That the job has had, with the present one.
  PlanConstraints constraints;  // Of the present plan.
  // Those of the next, if this one leaves the accuracy in doubt. Without them its result is final.
  std::optional<PlanConstraints> if_in_doubt;
  FormerCluster accepted_by;           // With the nodes that were away.
  std::optional<Following> following;  // None if the user has chosen the size of its gang.
  std::string why_not_wide;        // If it needed a plan in wide numbers, and none could be made.
  bool may_hide_rounding = false;  // See Submission.

  bool operator==(const StoredSubmission&) const = default;
};

// A job's request for another plan: see replanning.h.
struct PlanNeed {
  enum class Cause {
    kDoubt,     // All runs were made, and the result would be inexact.
    kOutdated,  // This release does not run its plan: see migration/older_plans.h.
    kShrunk,    // It no longer fits its cluster.
    kStranded,  // The same. Only format 9 writes it, for a job that it would begin again.
    kGrown,     // It could use more nodes than its plan does.
  };

  Cause cause = Cause::kDoubt;
  PlanConstraints constraints;  // All of them, also those that the present plan has.
  ClusterSize cluster;          // That it follows. It then has the present plan's constraints.

  bool follows_cluster() const { return cause != Cause::kDoubt && cause != Cause::kOutdated; }

  bool operator==(const PlanNeed&) const = default;
};

// What the outputs of a job are. It is unknown for a job that format 9 or older has accepted.
enum class ResultKind : std::uint8_t {
  kUnknown,
  kValue,
  kEnvironments,
  kReadings,
  kMeans,  // Readings with a legend, which says how they give the answer.
  kEigenvalues,
};

// Written at acceptance, and changed only with the job's plan.
struct JobRecord {
  static constexpr std::size_t kFirstFields = 11;

  JobId id;  // Has no '/'.
  std::string owner;
  std::string name;
  std::int32_t priority = 0;  // Among the owner's own jobs; the greatest goes first.
  double tolerance = 1e-10;
  JobShape shape = JobShape();
  WallTime submitted_at{};
  WallTime accepted_at{};
  Seconds planning_time{};
  // To run, alone on the cluster and without failures. None if its rates were not yet known.
  std::optional<Seconds> predicted_time;
  std::string disk_warning;  // Empty unless its checkpoints were not expected to fit the disks.
  // Ids give the order only of jobs with the same origin. A restore into a cluster that has jobs
  // already sets it, to the time of its backup in milliseconds.
  std::uint64_t origin = 0;
  // None for an instant job, and for one that was accepted before the cluster had format 9.
  std::optional<StoredSubmission> submission;
  std::optional<double> log2_atol;  // None if it has no `atol`, or an older release accepted it.
  ResultKind result_kind = ResultKind::kUnknown;
  bool is_part = false;  // Its client makes an answer of it, so its own value is not that answer.
};

// What a job that has no StoredSubmission goes on with, if its first plan leaves a doubt.
struct Fallback {
  JobRecord record;  // Differs only in what it says of the plan.
  Digest plan;
};

// What a job has done under its earlier plans. Its progress and its totals go on from there.
struct FirstAttempt {
  static constexpr std::size_t kFirstFields = 4;

  std::uint32_t runs = 0;
  std::uint64_t tasks = 0;
  std::uint64_t slices = 0;
  std::uint64_t steps = 0;
  double fraction = 0;

  bool operator==(const FirstAttempt&) const = default;
};

// One of the plans of a job that follows its cluster, and how far its saved work has come.
struct Attempt {
  Digest plan;
  JobShape shape = JobShape();  // These five are as in its job's record.
  std::optional<Seconds> predicted_time;
  std::string disk_warning;
  Following following;
  std::optional<PlanConstraints> if_in_doubt;
  std::vector<std::uint32_t> further_runs;  // These two are as in Progress.
  std::uint64_t first_task = 0;
  double share_left = 1;

  JobShape whole_shape() const { return shape.with_further_runs(further_runs.size()); }
  Seconds time_left() const;  // On the nodes that it was made for.
  bool has_overtaken(const Attempt& other) const;

  bool operator==(const Attempt&) const = default;
};

// Work that was lost to failures is counted too.
struct JobCosts {
  double flops = 0;
  Bytes bytes_sent = 0;
  Bytes checkpoint_bytes = 0;
  Bytes peak_node_bytes = 0;  // The most private memory that a member was seen to hold.
  Seconds computing{};        // These three are summed over members.
  Seconds waiting{};
  Seconds checkpointing{};
  double work = 0;  // What that time has bought, in runs of the job: see plan/work_scale.h.

  void add(const JobCosts& more);

  bool operator==(const JobCosts&) const = default;
};

// The gangs of a job that have broken since it last ran steadily.
struct Breaks {
  std::uint64_t count = 0;
  WallTime first_at{};
  WallTime last_at{};
  std::string last_cause;

  void add(std::string cause, WallTime now);
  // A sentence for the job's status, or nothing while they could be plain bad luck.
  std::string complaint() const;

  bool operator==(const Breaks&) const = default;
};

// The high-water marks. Only the job's coordinator writes them, and the end of a `need`.
struct Progress {
  static constexpr std::size_t kFirstFields = 20;

  Epoch epoch;                 // Of that coordinator.
  std::uint64_t sequence = 0;  // Of this write, among that coordinator's.
  std::uint64_t slices_done = 0;
  std::uint64_t steps_done = 0;
  std::vector<std::uint32_t> further_runs;  // Those of the plan that a doubt has called for.
  std::uint64_t recoveries = 0;
  JobCosts costs;
  std::optional<WallTime> started_at;
  std::string trouble;      // Why a job that has its nodes cannot go on; otherwise empty.
  std::uint64_t spins = 0;  // Members found spinning. Their nodes withdraw, so coordinators change.
  Breaks breaks = Breaks();
  std::string unsaved;       // Why its last checkpoint was not saved; otherwise empty.
  double fraction_done = 0;  // Of its predicted time.
  double work_left = 0;      // In runs of the job. Unlike the others, a failure sets it back.
  FirstAttempt first_attempt;
  Seconds lost_to_recalls{};  // The time of gangs that were stopped unsaved, since work was saved.
  std::set<NodeId> unused_nodes;  // Stored fields stay in their places.
  std::string hindrance;          // Why a gang that runs is hardly getting on; otherwise empty.
  Epoch newest_gang;              // Those up to it that are not listed have ended.
  // The checkpoints that gangs are restoring, each by the gang that took it and its number.
  std::set<std::pair<Epoch, std::uint64_t>> being_read;
  std::optional<PlanNeed> need;  // While there is one, `trouble` says why it is not yet met.
  FollowingHistory following;
  std::vector<Attempt> kept;  // Its other plans, whose work the present one has not overtaken.
  // The marks of checkpoints whose records failed their own checksums: see coordinator/claim.h. A
  // backup must not take its copy of one for work that the cluster has lost.
  std::set<std::uint64_t> unreadable;

  // What clients see, if so many of the present plan's are done.
  std::uint64_t slices_shown(const JobShape& shape, std::uint64_t slices) const;
  std::uint64_t steps_shown(std::uint64_t steps) const;

  bool operator==(const Progress&) const = default;
};

// How one member of a gang has waited for the others. If all wait mostly for one member, and that
// one hardly waits, it is slow. If they wait for few peers at a time, too few links are busy.
struct Waits {
  float seconds = 0;
  float peers = 0;  // That it was waiting for at once, on average.
  Rank mostly_for = 0;
  float seconds_for_it = 0;  // Each wait is shared equally among its peers.

  bool operator==(const Waits&) const = default;
};

// Steps are counted within the gang's range, after the invariant ones. For a job of one range that
// is the scale of `steps_done`, unless it has followed its cluster.
struct GangStatus {
  Epoch epoch;
  std::vector<NodeId> members;
  std::uint64_t range = 0;  // Its task: each run's ranges are numbered after those of the last.
  std::uint64_t current_step = 0;
  std::uint64_t checkpoint_step = 0;  // Where a successor would start.
  // If it took up work that a failure had cut short: the step that it started from, and when it
  // had completed one more.
  std::optional<std::uint64_t> resumed_at;
  std::optional<WallTime> resumed_time;
  std::vector<Waits> waits;   // By rank, since the gang began. None in a gang of one.
  std::vector<float> shares;  // Of the blocks, by rank. None if they are equal.
  bool duplicate = false;     // It runs the range of a gang that lags.
  // Steps beyond those three, within a long operation. Only what a checkpoint holds is counted.
  double current_within = 0, checkpoint_within = 0, resumed_within = 0;
  std::uint64_t checkpoints = 0;  // So many of its own have been committed or given up.

  bool operator==(const GangStatus&) const = default;
};

enum class JobState { kQueued, kRunning, kPaused, kDone, kFailed, kCancelled };

// "queued", "running", ...
std::string_view name_of(JobState state);

struct JobResult {
  std::vector<std::uint64_t> shape;
  std::int64_t exp2 = 0;
  Accuracy accuracy;
  Content mantissa;  // Row-major.
  ElementType element = ElementType::kComplex128;
  // So many follow the mantissa: see docs/formats/environments.md. `accuracy` is then the worst.
  std::uint64_t environments = 0;
  // The mantissa again if the shape is empty, since environments may make a blob of that.
  std::optional<Complex> number;
};

// Written once.
struct JobEnd {
  JobState state = JobState::kFailed;
  std::string reason;
  WallTime ended_at{};
  std::optional<JobResult> result;
};

struct NodeRef {
  NodeId id;
  Incarnation incarnation;

  auto operator<=>(const NodeRef&) const = default;
};

inline NodeRef ref_of(const LiveNode& node) {
  return {node.profile.id, node.incarnation};
}

// What a coordinator asks of the allocator.
struct Demand {
  static constexpr std::size_t kFirstFields = 14;

  Rank wanted = 0;  // The most nodes that the job can use.
  Seconds remaining_work{};
  bool started = false;
  bool resting = false;  // Node after node has failed it. It wants none until it tries again.
  std::uint64_t loan_number = 0;  // Of the newest loan with a recall that it has seen.
  std::vector<NodeId> in_use;     // The members of its gangs, sorted.
  std::vector<NodeRef> excluded;  // Nodes that have failed it lately.
  // Set when the coordinator seems cut off, and asks for a successor on another node. It is the
  // Loan::placement that it gives up.
  std::optional<std::uint64_t> resigned_placement;
  std::vector<NodeRef> unused_nodes;  // Stored fields stay in their places.
  // Nodes that have failed it, and may do so again, though their exclusion is over or will be. The
  // latest is last.
  std::vector<NodeRef> suspects;
  // When a failure first held it up, until it gets on again. That can be long before it is noticed.
  std::optional<WallTime> held_up_since;
  Bytes least_disk = 0;  // A node with a smaller disk is of no use for the work that is left.
  std::optional<WallTime> saved_in_stint;  // The Loan::running_since of a trial that saved work.
  bool lacks_input = false;   // It rests because no live holder has its network, or its plan.
  bool restoring = false;     // A gang that replaces a broken one has yet to compute anything.
  bool awaits_plan = false;   // It rests because it has stopped for another plan.
  std::vector<Attempt> kept;  // As in Progress.
  // Since format 10: see coordinator/growth.h. Fewer further nodes than this, beside those in use,
  // would stand idle. It is 0 if the job has no gang, or needs nodes in the place of others.
  Rank least_growth = 0;
  Seconds remaining_at_its_pace{};  // Like `remaining_work`, but measured. 0 until it is.

  bool operator==(const Demand&) const = default;
};

// Exists from acceptance to the job's end. It is all that the allocator reads of a job.
struct QueueEntry {
  static constexpr std::size_t kFirstFields = 5;

  std::string owner;
  std::int32_t priority = 0;
  WallTime accepted_at{};
  JobShape shape;
  Demand demand;
  std::optional<Following> following;  // As in StoredSubmission.
};

struct Borrowed {
  static constexpr std::size_t kFirstFields = 4;

  NodeRef node = NodeRef();
  std::string host;
  std::string address;
  Bytes memory_cap = 0;
  std::string rack;

  bool operator==(const Borrowed&) const = default;
};

// Whether a job was stopped for another. Any value but kNone means that it was.
enum class Yield {
  kNone,
  kPreempted,
  kForAMissingNode,  // That job had lost one to a failure, a drain or planning.
  kForDisk,          // That job had its room on the disks back: see allocator/sum_shares.h.
};

// Who is waiting for a job's recalled nodes, which decides how long their gangs may take to stop.
enum class Haste { kNobody, kWaitingJob, kStruckJob };

// The allocator's answer. Only it writes this.
struct Loan {
  static constexpr std::size_t kFirstFields = 22;

  std::uint64_t number = 0;  // Rises with each write.
  std::optional<NodeRef> coordinator;
  std::uint64_t placement = 0;  // The loan's number when that coordinator was placed.
  std::vector<Borrowed> nodes;
  std::vector<NodeRef> recalled;           // To be given back at the next range or checkpoint.
  bool paused = false;                     // Too few usable nodes are alive for it.
  std::string reason;                      // Why it has no nodes,
  std::optional<WallTime> expected_start;  // and when it should get them.
  std::optional<WallTime> running_since;
  WallTime stopped_at{};              // When it last ceased to run.
  Yield yield = Yield::kNone;         // Until it runs again.
  std::optional<JobId> preempted_by;  // Likewise.
  std::optional<JobId> unused_job;    // Stored fields stay in their places.
  // It last ran with a suspect, and saved no work, so it keeps its `yield`.
  bool on_trial = false;
  std::set<NodeRef> unused_nodes;
  bool could_leave_suspects = false;  // It has some, though the sound nodes could hold it.
  bool resumed = false;               // It was last given nodes after a failure.
  bool displaced = false;  // It was stopped by a drain, or for planning, and has not run since.
  std::optional<WallTime> recovering_since;  // As Demand::held_up_since, by the allocator's clock.
  std::optional<WallTime> spared_a_node_at;  // The last time that one was recalled for planning.
  Haste haste = Haste::kNobody;
  // Coordinators that were replaced because they committed nothing, each with the placement of its
  // successor.
  std::map<NodeRef, std::uint64_t> deposed;
  Seconds ran_for{};  // Before `running_since`.
  // It waits for the disk room of a job that is held up, so its turn may never come.
  bool behind_held_up_job = false;
  ClusterSize offer;  // If a plan for that might serve the job better: see allocator/offers.h.
  // With kStruckJob: that job would not resume in time if it waited any longer for a save.
  bool waiter_is_out_of_time = false;
  // Of a job that has not begun: since when it has had this offer, and when its last turn at having
  // a coordinator began. See allocator/coordinator_places.h.
  std::optional<WallTime> offered_at;
  WallTime turn_at{};
  std::set<Digest> fitting_plans;  // Those of Demand::kept that the live nodes would hold.

  // The nodes that may be computing for the job: those lent, and those not yet given back.
  std::set<NodeId> nodes_out() const;

  bool operator==(const Loan&) const = default;
};

}  // namespace harrow
