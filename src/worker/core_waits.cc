#include "worker/core_waits.h"

#include <algorithm>
#include <utility>

#include "base/cores.h"

namespace harrow::schedule {
namespace {

Seconds gain(Seconds& last, Seconds now) {
  return now - std::exchange(last, now);
}

}  // namespace

Seconds CoreWaits::sample(const ExecutionStats& so_far) {
  const CoreTimes times = core_times();
  const Seconds running = gain(running_, times.running);
  const Seconds queued = gain(queued_, times.queued);
  const Seconds computing = gain(computing_, so_far.computing);
  const Seconds on_blocks = gain(on_blocks_, so_far.block_work.time);
  // The kernel's figure also has the delays in waking from a wait for peers.
  const Seconds lost = std::min(queued, computing - running);
  if (lost > Seconds{0}) total_ += lost * (on_blocks / computing);
  return total_;
}

}  // namespace harrow::schedule
