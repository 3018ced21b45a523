#include "schedule/allocator/expected_starts.h"

#include <utility>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Nodes that share processors all slow down alike, so jobs end in the order of their work per node.
class Future {
 public:
  explicit Future(const Capacity& capacity) : capacity_(capacity) {}

  void start(const Applicant& job, std::size_t nodes, Seconds takes) {
    endings_.emplace(work_per_node_ + takes, Holding{job.need(), nodes});
    needed_ += job.need();
    busy_ += nodes;
  }

  // Returns how far from the present that is.
  Seconds wait_for_room(const Applicant& job) {
    const std::size_t open = capacity_.live() - capacity_.spares_beside(job) -
                             (job.takes_full_nodes ? 0 : capacity_.full_disks());
    const std::size_t busy = capacity_.waits_for_processors(job) ? capacity_.busy_limit() : open;
    while (!endings_.empty() && (needed_ + job.need() > open || needed_ >= busy)) end_a_job();
    return elapsed_;
  }

 private:
  struct Holding {
    std::size_t need = 0;
    std::size_t nodes = 0;
  };

  void end_a_job() {
    const auto ending = endings_.extract(endings_.begin());
    const double crowding = std::max(1.0, std::min(busy_, capacity_.live()) / capacity_.at_once());
    elapsed_ += crowding * (ending.key() - std::exchange(work_per_node_, ending.key()));
    needed_ -= ending.mapped().need;
    busy_ -= ending.mapped().nodes;
  }

  const Capacity& capacity_;
  std::multimap<Seconds, Holding> endings_;
  Seconds work_per_node_{};
  Seconds elapsed_{};
  std::size_t needed_ = 0;
  std::size_t busy_ = 0;
};

// The slack grows with the whole wait, so a job's estimate is written only a few times.
void revise(Applicant& job, WallTime start) {
  const Seconds slack =
      std::max(kQuickWork, kExpectedStartSlack * (start - job.entry->accepted_at));
  std::optional<WallTime>& expected = job.loan.expected_start;
  if (!expected || std::chrono::abs(start - *expected) > slack) expected = start;
}

}  // namespace

void estimate_starts(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now) {
  Future future(capacity);
  for (const Applicant& job : jobs) {
    if (job.target > 0) future.start(job, std::max(job.held(), job.need()), job.time_left());
  }
  for (Applicant& job : jobs) {
    if (job.running() || job.stranded()) {
      job.loan.expected_start.reset();
    } else if (job.target > 0) {
      revise(job, now + kRegroupTime);
    } else {
      revise(job, now + future.wait_for_room(job));
      future.start(job, job.need(), job.time_on(job.need()));
    }
  }
}

}  // namespace harrow::schedule
