#include "schedule/allocator/reasons.h"

#include <cmath>

#include "schedule/allocator/offers.h"

namespace harrow::schedule {
namespace {

std::string shortage(const Applicant& job, const Capacity& capacity) {
  const std::string_view or_anew =
      !has_outgrown(job, capacity) ? ", or you can submit it anew, to try a plan for these"
      : job.demand().started       ? ""
                                   : ", or look for a plan for these as its turn comes near";
  const JobShape& shape = job.entry->shape;
  if (capacity.disks_matter_to(job) && capacity.usable_by(job) == 0) {
    return fmt::format(
        "it needs a node with a disk of {} and {} of memory for computing, but none of the {} "
        "live nodes{} has that; it will go on when there is one",
        format_bytes(job.least_disk()), format_bytes(shape.member_bytes), capacity.live(),
        job.demand().excluded.empty() ? "" : ", but for those that have just failed it,");
  }
  if (capacity.caps_differ() && capacity.usable_by(job) > 0 && job.needs_gang()) {
    return fmt::format(
        "it needs {} with {} of memory each for computing, or more that are smaller, but "
        "only {} of the {} live nodes can serve it, with room for {:.0f}% of it; it will go on "
        "when there are enough{}",
        format_count(shape.min_nodes, "node"), format_bytes(shape.member_bytes),
        capacity.usable_by(job), capacity.live(), std::floor(100 * capacity.fraction_held(job)),
        or_anew);
  }
  const std::size_t large_enough = capacity.with_memory_for(job);
  const std::size_t failing = large_enough - capacity.usable_by(job);
  std::string present =
      large_enough == capacity.live()
          ? fmt::format("{} {} alive", large_enough, large_enough == 1 ? "node is" : "nodes are")
          : fmt::format("{} of the {} live nodes have that", large_enough, capacity.live());
  if (failing > 0) present += fmt::format(", and {} of those have just failed it", failing);
  return fmt::format(
      "it needs {} with {} of memory{} for computing, but only {}; it will go on when there are "
      "enough{}",
      format_count(job.need(), "node"), format_bytes(shape.member_bytes),
      job.need() > 1 ? " each" : "", present, or_anew);
}

std::string waiting_for(const Applicant& job, const std::string& what) {
  return (job.preempted() ? "it has made way for another job, and is waiting for "
                          : "waiting for ") +
         what;
}

}  // namespace

std::string why_stranded(const Applicant& job, const Capacity& capacity) {
  if (job.demand().lacks_input) {
    return "its network or plan is missing; it will go on if a copy comes back, and otherwise you "
           "must cancel it and submit it again";
  }
  if (job.loan.paused) return shortage(job, capacity);
  if (!job.demand().resting) return job.lack_of_disk;
  // It also rests just before and after a change of plan.
  if (job.demand().excluded.empty() && job.demand().suspects.empty()) {
    return fmt::format("it has stopped for the moment, and will go on by itself, on at least {}",
                       format_count(job.need(), "node"));
  }
  return fmt::format("it needs {}, but one after another has failed it; it will try again",
                     format_count(job.need(), "node"));
}

std::string waiting_for_its_turn(const Applicant& job, const Capacity& capacity) {
  const std::size_t closed = job.takes_full_nodes ? 0 : capacity.full_disks();
  return waiting_for(
      job, fmt::format("its turn at {}{}", format_count(job.need(), "node"),
                       closed > 0 ? fmt::format(", while {} have full disks", closed) : ""));
}

std::string waiting_for_processors(const Capacity& capacity) {
  return fmt::format("waiting for processors: {} computing nodes keep them all busy",
                     capacity.busy_limit());
}

std::string moving_off_a_drain(const Applicant& job) {
  return fmt::format("it is moving off node {}, which is being drained", job.loan.coordinator->id);
}

std::string waiting_for_a_recall(const Applicant& job) {
  return waiting_for(job, fmt::format("{} that it can use, which other jobs hold",
                                      format_count(job.need(), "node")));
}

}  // namespace harrow::schedule
