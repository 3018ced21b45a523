#include "cli/planning_notice.h"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>

#include "cli/tunables.h"

namespace harrow {
namespace {

// python/harrow/planning_notice.py knows the first two words.
void wait_and_tell(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, kPlanningNoticeTime, [] { return false; });
  if (stop.stop_requested()) return;
  fmt::print(stderr,
             "still planning after {:.0f} s: unless you set its seconds, the search for an order "
             "may take a tenth of the job's time, up to 5 minutes\n",
             kPlanningNoticeTime.count());
}

}  // namespace

PlanningNotice::PlanningNotice() : timer_(wait_and_tell) {}

}  // namespace harrow
