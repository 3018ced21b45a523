// What a coordinator and the members of its gangs say to each other.
//
// A member sends its whole state in each Report, and the Order in reply says all that it should
// do. So any message may be lost, doubled or late, and the next one puts things right. A
// JoinRequest only makes a member report now.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "execute/executor.h"
#include "execute/inheritance.h"
#include "ledger/jobs/records.h"
#include "store/capture_store.h"
#include "wire/call.h"

namespace harrow::schedule {

// A gang's epoch is its coordinator's, followed by a serial number.
inline constexpr unsigned kGangSerialBits = 24;

inline Epoch coordinator_epoch_of(Epoch gang) {
  return {gang.value >> kGangSerialBits};
}

// A checkpoint, as the ledger holds it.
struct Manifest {
  static constexpr std::size_t kFirstFields = 9;

  Digest plan;
  CheckpointId id;
  Position position;
  std::uint64_t step = 0;
  // By rank, and then by section, of which all have as many. Repair changes them, in the ledger
  // alone.
  std::vector<CapturePlacement> captures;
  std::uint64_t slot = 0;   // See coordinator/claim.h.
  Weights weights;          // Of the gang that took it.
  double steps_within = 0;  // As in a Capture.
  // One that repair found too many holders to lack, until it is read again. No drain waits then.
  std::optional<Rank> lost_capture;
  std::optional<Inheritance> inheritance;  // If it was taken under an earlier plan.
};

struct JoinRequest {
  static constexpr char kName[] = "join-request";
  using Reply = Done;

  // kJoin asks a node to join, and to leave any gang of an older loan. kReport only asks a node
  // that is already in the gang to report now.
  enum class Purpose { kJoin, kReport };

  Purpose purpose = Purpose::kJoin;
  JobId job;
  Epoch gang;
  Rank rank = 0;
  Revision loan = 0;  // When the node was last seen lent to this job.
  NodeRef coordinator;
  std::string address;  // The coordinator's.

  bool outranks(const JoinRequest& other) const {
    return std::tie(loan, gang) > std::tie(other.loan, other.gang);
  }
};

struct GangSetup {
  static constexpr std::size_t kFirstFields = 5;

  Digest plan;
  std::vector<Borrowed> members;  // By rank.
  Weights weights;
  std::optional<Borrowed> relay;  // Another of the job's nodes, to fetch the job's inputs from.
  Bytes usual_memory = 0;         // Of a member. It holds no more until it has read the plan.
  std::uint64_t key_offset = 0;   // See Following.
  // Unless it is 0, the gang deals its blocks again as it goes (execute/dealing/dealer.h), and a
  // member may take so much memory for a larger share.
  Bytes memory_for_dealing = 0;
  bool looks_early = false;  // See execute/lookout.h.
};

// One piece of work. Rank 0 gets it, and passes it on to the gang.
struct Assignment {
  enum class Kind { kNone, kTask, kAssembly };

  std::uint64_t serial = 0;  // Among this gang's, from 1.
  Kind kind = Kind::kNone;
  std::uint64_t task = 0;                   // See JobShape::tasks.
  std::vector<std::uint32_t> further_runs;  // For the assembly: see Progress.
  std::optional<Manifest> resume_from;
  std::optional<std::uint64_t> resumed_at;  // Its first step, if a failure had cut the task short.
  bool saves_invariants = false;  // Only format 8 withholds it. Now the Order's interval decides.
  bool holds_invariants = false;  // From its last assignment.
  bool strict_audits = false;     // See FaultPolicy::trusts_audits().
};

struct Order {
  bool dismissed = true;
  std::optional<GangSetup> setup;        // Until the member has one.
  std::optional<Assignment> assignment;  // Until rank 0 has it.
  Seconds checkpoint_interval{};         // Zero asks for one at the next place that suits.
  Seconds report_interval{};
  bool in_haste = false;  // That checkpoint is waited for, and does not wait for a marked place.
  std::uint64_t link_test = 0;  // The number of the test that is under way, if any is.
  // The few members whose disks are full. They send their captures from memory, and hold no shards.
  std::vector<Rank> without_disk;
  std::vector<Rank> leaving;  // Their nodes are about to stop, so they are sent no shards.
  std::uint64_t checkpoints_wanted = 0;  // One is due while the gang has taken fewer.
};

// From a backup to a job's coordinator, which forgets it unless it is repeated. The reply says
// whether every gang has saved, or failed to, since this number first came.
struct SaveRequest {
  static constexpr char kName[] = "save-request";
  using Reply = bool;

  JobId job;
  std::uint64_t number = 0;
  std::vector<CheckpointId> keep;  // They keep their shards, though they be superseded.
};

// One member's part of a checkpoint.
struct Capture {
  std::uint64_t number = 0;  // Among the gang's checkpoints, from 1.
  std::uint64_t task = 0;
  Position position;
  std::uint64_t step = 0;
  // None if it was not taken. One that could not be protected has no holders.
  std::vector<CapturePlacement> sections;
  Seconds cost{};
  Seconds held_up{};        // The part of that in which its work stood still for a slow disk.
  bool unwritten = false;   // The member's own disk would not take it.
  std::string trouble;      // Why it is not saved, unless that was another member's doing.
  double steps_within = 0;  // Beyond `step`: an unfinished operation's, counted in proportion.

  // At a place that the plan has not marked, such a capture does not count as unwritten.
  bool found_no_room() const { return unwritten || (sections.empty() && !trouble.empty()); }

  bool saved() const {
    const auto lost = [](const CapturePlacement& section) { return section.holders.empty(); };
    return !sections.empty() && std::ranges::none_of(sections, lost);
  }
};

// How far a member is through a task, counting the part of an operation that it is in the middle
// of.
struct Headway {
  std::uint64_t task = 0;
  double steps = 0;
  double work = 0;  // See plan/work_scale.h.
};

struct Finished {
  static constexpr std::size_t kFirstFields = 5;

  std::uint64_t serial = 0;
  Content sum = Content();          // Of a task.
  std::optional<JobResult> result;  // Of the assembly.
  std::vector<JobCosts> costs;      // By rank, since the gang began.
  std::uint32_t next_run = 0;       // Of an assembly with no result: the run that it needs,
  std::vector<std::uint64_t> sums_to_repeat;  // or else the tasks whose sums it does not trust.
};

struct Failure {
  static constexpr std::size_t kFirstFields = 6;

  enum class Kind {
    kGangBroken,     // Another member's doing, or a link's.
    kOwn,            // This node's disk, or what it could not reach. Another node may do better.
    kCheckpoint,     // The checkpoint to resume from is gone, on its holders' word.
    kHoldersAway,    // Too many of them have left the cluster, and may return.
    kRestore,        // This member could not read it, but another may.
    kSum,            // It could not fetch a committed sum, but another may.
    kSpinning,       // Its work is far past the processor time that the plan allows for.
    kDeterministic,  // Any node would fail in the same way.
    kInput,          // No live holder has the job's network, or its plan.
    kLost,           // These two are only the coordinator's findings: members are silent,
    kCutLinks,       // or cannot reach each other.
  };

  Kind kind = Kind::kGangBroken;
  std::string message;
  // Those that this member could not reach to form the gang, or whose bytes reached it damaged.
  std::vector<Rank> unlinked;
  // With kSum: that sum's task, and then those whose sums have no other holders that live.
  std::vector<std::uint64_t> sums_out_of_reach;
  std::string missing_input;   // With kInput: the key of its record.
  bool miscalculated = false;  // With kOwn: its work failed an audit.
  bool outdated_plan = false;  // With kOwn: see migration/older_plans.h.
  bool unreadable = false;     // With kCheckpoint: its bytes came, and are not those captured.
};

// How long a link took for a test's bytes, or would have at its pace. See link_test.h.
struct LinkTime {
  NodeId from;
  NodeId to;  // The same node shows how much of that time is the host's load.
  Seconds time{};
  bool dead = false;  // Not even the first message came back.
};

struct LinkTest {
  std::uint64_t number = 0;
  std::vector<LinkTime> links;
};

// Whether a member's work would be saved if its gang were told to stop, and were left alone.
enum class Saving {
  kUnable,    // It is still forming, or reading its checkpoint. Format 9 says nothing else.
  kReady,     // It would try once the block in hand is finished.
  kUnderWay,  // It is taking or sending a capture.
};

struct Report {
  static constexpr char kName[] = "report";
  static constexpr std::size_t kFirstFields = 21;
  using Reply = Order;

  JobId job;
  Epoch gang;
  Rank rank = 0;
  // Differs each time that a node joins. One that joins twice has lost what it held.
  std::uint64_t nonce = 0;
  bool has_setup = false;
  std::uint64_t serial = 0;  // Of the newest assignment that it has.
  std::uint64_t step = 0;    // Within that assignment.
  Seconds waiting{};         // For its peers, with no byte from any, up to now.
  std::vector<Rank> heard;   // The peers from which bytes have come since its last report.
  JobCosts costs;            // Since the gang began.
  Waits waits;               // Likewise.
  BlockWork block_work;      // Likewise.
  std::optional<Capture> capture;
  std::optional<Finished> finished;
  std::optional<Failure> failure;
  bool disk_crawls = false;  // Work has long been waiting for it, and got little done.
  std::optional<Headway> headway;
  std::optional<LinkTest> link_test;
  double overrun = 0;    // Of the piece of work in hand: see base/hang_detection/symptoms.h.
  bool leaving = false;  // Its node is about to stop.
  std::optional<Bytes> bytes_restored;  // So far, while it reads its checkpoint.
  Saving saving = Saving::kUnable;
  // From rank 0 of a gang that deals its blocks: its weights now, and at `capture`; and by rank,
  // the time for a flop at the latest of so many reviews.
  Weights weights;
  Weights weights_of_capture;
  std::uint64_t reviews = 0;
  std::vector<double> reviewed_costs;
};

}  // namespace harrow::schedule
