// A job's checkpoints and sums: when to save, where a gang resumes, which are out of reach, and
// when their shards may go.
#pragma once

#include "schedule/coordinator/absent_holders.h"
#include "schedule/coordinator/backup_hold.h"
#include "schedule/coordinator/checkpoint_policy.h"
#include "schedule/coordinator/coordinated_job.h"
#include "schedule/coordinator/job_book.h"

namespace harrow::schedule {

// Files whose holders are away.
struct Missing {
  std::optional<std::string> input;  // The key of the network's record, or the plan's.
  std::vector<Manifest> checkpoints;
  std::vector<std::uint64_t> sums;  // By task.
};

enum class SaveState { kSaving, kSaved, kFailed };

class SavedWork {
 public:
  SavedWork(CoordinatedJob& job, JobBook& book)
      : job_(job), book_(book), policy_(job.shape, job.settings.checkpoint_interval) {}

  // When to save: see saving.cc.
  CheckpointPolicy& policy() { return policy_; }
  const CheckpointPolicy& policy() const { return policy_; }
  Seconds checkpoint_interval(const Gang& gang) const;
  void choose_savers();  // Whenever the gangs may have changed or advanced.
  bool is_overdue(const Gang& gang) const;
  void add_saving(const Gang& gang, Order& order) const;
  SaveState answer(const SaveRequest& request);

  // Where to resume.
  std::uint64_t invariant_slot(std::uint64_t task) const;
  const Manifest* checkpoint_in(std::uint64_t slot) const;  // The furthest that is within reach.
  const Manifest* resume_point(std::uint64_t task) const;
  std::uint64_t saved_step(std::uint64_t task) const;  // Zero without a checkpoint.
  // Whether a checkpoint holds work that no gang has read yet, which the tally leaves out.
  bool has_work_to_restore() const;

  // What is out of reach.
  AbsentHolders& absent() { return absent_; }
  const AbsentHolders& absent() const { return absent_; }
  bool awaiting_holders() const { return absent_.waiting(job_.now); }
  Missing missing(Seconds now) const;
  void set_checkpoint_aside(const Manifest& manifest);
  void note_work_saved();

  // What may go.
  void give_up_checkpoint(const Manifest& manifest);
  void make_room_for(std::uint64_t slot, const Position& position);
  // By gangs or a backup. These keep their shards, though they may have left the ledger.
  std::set<std::pair<Epoch, std::uint64_t>> being_read() const;
  std::vector<Discard> take_discards();

 private:
  CoordinatedJob& job_;
  JobBook& book_;
  CheckpointPolicy policy_;
  BackupHold backup_;
  AbsentHolders absent_;
  std::vector<Discard> superseded_;
};

}  // namespace harrow::schedule
