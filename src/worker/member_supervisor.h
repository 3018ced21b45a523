// The executor's supervisor on a node. It passes progress to the mailbox, says when a checkpoint
// is due, and has each capture protected on other threads while computing goes on.
#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "base/priority.h"
#include "execute/executor.h"
#include "plan/work_scale.h"
#include "schedule/files/job_files.h"
#include "schedule/node_parts.h"
#include "schedule/tunables.h"
#include "store/folders.h"
#include "worker/core_waits.h"
#include "worker/mailbox.h"
#include "worker/saving_turn.h"
#include "worker/speed_limit.h"

namespace harrow::schedule {

// A member of format 9 may pack a phase's held output while its capture reads that, and not notice.
// Such a checkpoint cannot be read, and would replace a good one.
bool older_members_could_damage(const Plan& plan, const Position& position, std::uint32_t format);

class MemberSupervisor : public Supervisor {
 public:
  MemberSupervisor(const NodeParts& parts, const JoinRequest& join_request, const GangSetup& setup,
                   const Plan& plan, Mailbox& mailbox, PriorityKeeper& service,
                   std::stop_token stop);

  void begin(const Assignment& assignment);

  // Counts the rest of the assignment as done, and abandons a checkpoint that served only it.
  void end();

  // Adds what is new in them to the node's counters. Their peak is what the process holds now.
  JobCosts count_costs(const ExecutionStats& so_far);

  void reached(const Position& position, const ExecutionStats& so_far) override;
  void part_way(const Position& position, double share, const ExecutionStats& so_far) override;
  void check_alive() override;
  Wish checkpoint_wish(const Position& position) override;
  Seconds patience_for_a_place() override { return std::min(patience_, kMostTimeBetweenPlaces); }
  Wish overdue_checkpoint_wish(const Position& position) override;
  Seconds least_stage_time(const Position& position) override;
  std::size_t count_sections(Bytes checkpoint_size) override;
  std::vector<File> capture_files(std::span<const Bytes> section_sizes) override;
  bool files_have_room() override { return lack_of_room_.empty(); }
  void captured(const Position& position, std::unique_ptr<CaptureImage> image) override;

  // The gang's blocks now lie by these weights.
  void dealt(const Weights& weights);

 private:
  std::uint64_t step_at(const Position& position) const;
  Position end_of_task() const;
  double work_at(const Position& position) const;
  void move_to(const Position& position, double share_of_next);
  void report_headway(const ExecutionStats& so_far);
  Wish wish_by_the_clock(const Position& position);
  bool owes_work() const;
  Seconds work_left() const;
  bool is_due(const Position& position, Seconds interval) const;
  bool is_due_while_narrow(const Position& position, Seconds interval);
  bool is_narrow(const Position& position);
  bool narrow_place_is_near(const Position& position);
  double bytes_to_save(const Position& position, bool within);
  bool is_small_enough(const Position& position);
  bool is_worth_saving(const Position& position);
  Seconds time_to_save(const Position& position, bool within);
  bool lacks_planned_room() const;
  Bytes room_wanted(Bytes shards) const;
  void protect(Capture capture, std::unique_ptr<CaptureImage> image,
               std::shared_ptr<SavingTurn> saving, Clock::time_point began,
               std::stop_source abandon);
  void stand_still_for_last_save();
  Bytes surplus_of_shards() const;
  std::vector<File> files_without_room(std::span<const Bytes> section_sizes);
  void send_sections(Capture& capture, CaptureImage& image, SavingTurn& saving,
                     std::stop_token stop) const;
  std::vector<Peer> with_room(std::vector<Peer> peers) const;

  const NodeParts& parts_;
  const JoinRequest& join_request_;
  const GangSetup& setup_;
  Weights dealt_;  // None unless the gang deals its blocks.
  const Plan& plan_;
  Mailbox& mailbox_;
  const std::stop_token stop_;
  const WorkScale work_;
  SpeedLimit speed_limit_;

  std::uint64_t task_ = 0;
  bool saves_invariants_ = false;
  // Completing the step after this one shows that the job has resumed, so it is reported at once.
  std::optional<std::uint64_t> awaited_step_;
  Clock::time_point sampled_at_;
  Clock::time_point headway_sampled_at_;
  Headway headway_;
  double work_run_ = 0;         // By the gang, since it began.
  Clock::time_point saved_at_;  // When the assignment, or the last capture, began.
  Clock::time_point began_at_;  // This assignment.
  Clock::time_point
      narrow_saved_at_;  // Like `saved_at_`, for one at most half as wide as the last.
  double last_saved_bytes_ = 0;
  double work_at_start_ = 0;
  bool is_restoring_ = false;
  bool has_captured_ = false;         // In this assignment.
  bool has_stood_still_ = false;      // For a save, since it was told to stop.
  std::atomic<Seconds> last_cost_{};  // Of saving this member's part, if that succeeded.
  std::atomic<Seconds> earlier_cost_{};
  // How long saves have stopped its work in all: now, at `saved_at_`, and at `began_at_`.
  Seconds stopped_{}, stopped_when_saved_{}, stopped_when_begun_{};
  std::uint64_t captures_ = 0;
  bool skipped_ = false;  // The last checkpoint that was due.
  // For checkpoints at places that the plan has not marked.
  Seconds patience_ = kLeastPatienceForAPlace;
  // kOversized is where more is live than is_small_enough() allows.
  enum class Place { kMarked, kUnmarked, kOversized };
  Place place_ = Place::kMarked;        // The last that it was asked about.
  bool unmarked_places_fit_ = true;     // Those between operations, as far as it has tried.
  std::vector<double> saved_elements_;  // By operation, once one has been overdue.
  // The last that the gang wrote or resumed from, and what a member holds of it on average.
  struct KeptCheckpoint {
    CheckpointId id;
    Bytes mean_shard_bytes = 0;
  };
  std::optional<KeptCheckpoint> kept_;
  // From capture_files() to captured().
  std::deque<store::Discarder> unused_files_;
  std::optional<File> room_for_shards_;
  std::shared_ptr<SavingTurn> saving_;
  std::string lack_of_room_;
  JobCosts counted_;
  CoreWaits core_waits_;
  // Saving needs little of a processor, and must not wait for it behind the work that it saves.
  PriorityKeeper& service_;
  // Stops the saving of the current checkpoint. It is empty if other ranges could use that one.
  std::stop_source abandon_{std::nostopstate};
  std::jthread protector_;
};

}  // namespace harrow::schedule
