// How long a node goes on handing over after SIGTERM.
#pragma once

#include <atomic>
#include <optional>

#include "base/units.h"
#include "schedule/tunables.h"

namespace harrow {

// A grace that the operator has set is kept exactly, since the node may be killed when it ends.
// Otherwise it follows the saves, whose time no setting could know.
class Grace {
 public:
  // For all that is no save and no move of files, such as a ledger that does not answer.
  static constexpr Seconds kPatience{25};

  Grace(std::optional<double> seconds, Clock::time_point notice)
      : seconds_(seconds), notice_(notice), data_moved_at_(notice) {}

  Seconds longest() const { return seconds_ ? Seconds(*seconds_) : schedule::kLongestGrace; }

  // From any thread.
  void note_data_moves(Clock::time_point now) { data_moved_at_ = now; }

  bool is_over(Clock::time_point now) const {
    return now - notice_ >= longest() || (!seconds_ && now - data_moved_at_.load() >= kPatience);
  }

 private:
  const std::optional<double> seconds_;
  const Clock::time_point notice_;
  std::atomic<Clock::time_point> data_moved_at_;
};

}  // namespace harrow
