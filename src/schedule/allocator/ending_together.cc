#include "schedule/allocator/ending_together.h"

#include <ranges>

#include "schedule/likely_work.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

std::size_t next_useful_size(const Applicant& job) {
  return job.demand().in_use.size() + job.demand().least_growth;
}

// Without the nodes that it has been lent, if they are too few for it to put to work.
std::size_t working_size(const Applicant& job) {
  if (job.demand().least_growth == 0 || job.held() >= next_useful_size(job)) return job.held();
  return std::clamp(job.demand().in_use.size(), job.need(), job.held());
}

// Only a job that runs steadily can do without: any other may need nodes to get going.
bool claims_its_share(const Applicant& job, Seconds slack) {
  return job.demand().least_growth == 0 || job.quick() || job.recovering() ||
         job.held() < job.demand().in_use.size() ||
         saved_by_its_share(job, working_size(job)) > slack;
}

struct Taker {
  const Applicant* job = nullptr;
  std::size_t* size = nullptr;
  std::size_t size_before = 0;

  Seconds time_left() const { return likely_work(job->demand()) / *size; }
  Seconds time_before() const { return likely_work(job->demand()) / size_before; }
  bool is_full() const { return *size >= job->most(); }
  bool grows() const { return *size > size_before; }
  bool grows_in_vain() const { return grows() && *size < next_useful_size(*job); }
};

// One by one, to the job that would then end last. If some would get too few to put to work, the
// shortest of them leaves its nodes to the others, and so on. Returns false if all have done so.
bool give_to_the_last(std::vector<Taker> takers, std::size_t nodes) {
  while (true) {
    for (; nodes > 0; --nodes) {
      auto open = takers | std::views::filter(std::not_fn(&Taker::is_full));
      if (open.empty()) break;
      ++*std::ranges::max_element(open, {}, &Taker::time_left)->size;
    }
    auto vain = takers | std::views::filter(&Taker::grows_in_vain);
    if (vain.empty()) return std::ranges::any_of(takers, &Taker::grows);
    const auto shortest = std::ranges::min_element(vain, {}, &Taker::time_before).base();
    nodes = *shortest->size - shortest->size_before;
    *shortest->size = shortest->size_before;
    takers.erase(shortest);
  }
}

}  // namespace

bool is_settled(const Applicant& job) {
  const std::optional<WallTime>& spared = job.loan.spared_a_node_at;
  return job.target > 0 && !job.recovering() && job.loan.recalled.empty() &&
         (!spared || job.now - *spared >= kQueuePatience);
}

Seconds saved_by_its_share(const Applicant& job, std::size_t size) {
  if (job.demand().least_growth > 0 && job.target < next_useful_size(job)) return {};
  return likely_work(job.demand()) * (1.0 / size - 1.0 / job.target);
}

std::vector<std::size_t> sizes_to_end_together(const std::vector<Applicant>& jobs) {
  Seconds slack = Seconds::max();
  std::vector<std::size_t> shares;
  for (const Applicant& job : jobs) {
    if (job.running() && !job.quick()) slack = std::min(slack, job.worth_of_regrouping());
    shares.push_back(job.running() ? std::max(job.held(), job.target) : job.target);
  }
  std::vector<std::size_t> sizes = shares;
  std::vector<Taker> takers;
  std::size_t shared = 0, taken = 0;
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    const Applicant& job = jobs[i];
    if (!job.running()) continue;
    if (!claims_its_share(job, slack)) sizes[i] = working_size(job);
    if (is_settled(job) && !job.quick()) takers.push_back({&job, &sizes[i], sizes[i]});
    shared += job.target;
    taken += sizes[i];
  }
  // Nodes that no job would put to work wait in their loans, for the end of a run or a failure.
  return taken >= shared || give_to_the_last(takers, shared - taken) ? sizes : shares;
}

}  // namespace harrow::schedule
