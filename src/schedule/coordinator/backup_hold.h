// What a backup has asked of a job: a fresh checkpoint from each gang, and that the checkpoints
// which it is copying keep their shards. It lapses unless the backup renews it.
#pragma once

#include "schedule/coordinator/gang.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

class BackupHold {
 public:
  void renew(const SaveRequest& request, Seconds now) {
    if (request.number != request_.number) asked_at_ = now;
    request_ = request;
    until_ = now + kBackupHoldTime;
  }

  // Whether the gang has work from before the request that it has not tried to save.
  bool awaits(const Gang& gang, Seconds now) const {
    return now < until_ && gang.has_task() && !gang.duplicate &&
           std::max(gang.assigned_at, gang.captured_at) < asked_at_;
  }

  std::vector<CheckpointId> kept(Seconds now) const {
    return now < until_ ? request_.keep : std::vector<CheckpointId>{};
  }

 private:
  SaveRequest request_;
  Seconds asked_at_{};
  Seconds until_{};
};

}  // namespace harrow::schedule
