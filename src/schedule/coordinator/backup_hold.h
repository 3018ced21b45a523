// What a backup has asked of a job: a fresh checkpoint from each gang, and that the checkpoints
// which it is copying keep their shards. It lapses unless the backup renews it.
#pragma once

#include "schedule/coordinator/gang.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// The error with which a coordinator answers a SaveRequest that it could not fulfil.
inline constexpr char kSaveHasFailed[] = "a gang has tried to save, and failed";

class BackupHold {
 public:
  void renew(const SaveRequest& request, const std::map<Epoch, Gang>& gangs, Seconds now) {
    if (request.number != request_.number) {
      asked_at_ = now;
      steps_.clear();
      for (const auto& [epoch, gang] : gangs) steps_[epoch] = gang.step;
    }
    request_ = request;
    until_ = now + kBackupHoldTime;
  }

  // Whether the gang has work from before the request that it has not tried to save.
  bool awaits(const Gang& gang, Seconds now) const {
    return now < until_ && gang.has_task() && !gang.duplicate &&
           std::max(gang.assigned_at, gang.captured_at) < asked_at_;
  }

  // The step that the gang had reached when it was asked, if it still has that task.
  std::optional<std::uint64_t> step_to_save(const Gang& gang) const {
    if (!gang.has_task() || gang.duplicate || gang.assigned_at >= asked_at_) return std::nullopt;
    const auto found = steps_.find(gang.epoch);
    return found == steps_.end() ? std::nullopt : std::optional(found->second);
  }

  std::vector<CheckpointId> kept(Seconds now) const {
    return now < until_ ? request_.keep : std::vector<CheckpointId>{};
  }

 private:
  SaveRequest request_;
  Seconds asked_at_{};
  Seconds until_{};
  std::map<Epoch, std::uint64_t> steps_;
};

}  // namespace harrow::schedule
