// One member's turn to save a capture, among all the members that share its disk. A member is sent
// about as many shards as it sends, so its own disk stands for those of its holders.
//
// On a quick disk the gang computes on meanwhile, and spills what it must. On a slow one a spill
// would take the disk from the save, and from the ledger. There the gang waits for the sending
// instead, unless that itself takes long. But a small capture is spilled only as far as the page
// cache, so its gang waits for no disk at all.
#pragma once

#include <atomic>
#include <optional>

#include "execute/capture_image.h"
#include "store/disk.h"
#include "store/disk_queue.h"
#include "store/paced_files.h"

namespace harrow::schedule {

class SavingTurn : public SpillPacer {
 public:
  explicit SavingTurn(const Disk& disk) : disk_(disk) {}

  // Before the capture is taken, with the files that it would be spilled to.
  void cache_if_small(std::span<const File> files) {
    cached_ = store::CachedFiles::admit(disk_, files);
  }

  // Waits for the turn, which lasts as long as this object. Throws Unavailable when stopped.
  store::DiskQueue::Turn& take(Bytes capture_size, const std::stop_token& stop);

  // For how long the disk has kept the member's work from the memory that it needed.
  Seconds held_up() const { return held_up_; }

  bool admit() override;

 private:
  const Disk& disk_;
  std::unique_ptr<store::CachedFiles> cached_;
  std::optional<store::DiskQueue::Turn> turn_;
  std::atomic<Clock::time_point> spills_from_ = Clock::time_point::max();
  std::atomic<Clock::time_point> first_refusal_{};
  std::atomic<Seconds> held_up_{};
};

}  // namespace harrow::schedule
