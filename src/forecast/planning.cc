#include "forecast/planning.h"

#include <atomic>
#include <future>

#include "base/error.h"
#include "base/random.h"
#include "node/accept/plan_cache.h"
#include "node/accept/profile.h"
#include "schedule/job_shape.h"

namespace harrow::forecast {
namespace {

Plan find_or_make_plan(const Network& network, const ClusterProfile& profile,
                       const PlanOptions& options, const std::optional<Path>& cache) {
  if (!cache) return make_plan(network, profile, options);
  const Path kept = *cache / plan_key(network, profile, options).hex();
  if (std::filesystem::exists(kept)) return decode_plan(read_file(kept));
  Plan plan = make_plan(network, profile, options);
  const Path fresh = *cache / random_hex(8);
  File::create(fresh).write(0, bytes_of(encode_plan(plan)));
  std::filesystem::rename(fresh, kept);
  return plan;
}

PlannedJob plan_job(const Arrival& arrival, std::size_t earlier_jobs, const Site& site,
                    const std::optional<Path>& cache) try {
  PlanOptions options = arrival.options;
  options.share = expected_share(earlier_jobs);
  Plan plan = find_or_make_plan(arrival.network, site.for_search(), options, cache);
  const ClusterProfile measured = site.for_gang(plan.gang_size);
  keep_resume_promise(plan, measured);
  JobShape shape = shape_of(plan, {site.hardware().memory});
  retime(plan, measured);
  shape.work = plan.prediction.work;
  shape.resume_time = plan.prediction.resume_time;
  return {.plan = std::move(plan), .shape = shape};
} catch (const Refused& refusal) {
  return {.refusal = refusal.what()};
}

}  // namespace

std::vector<PlannedJob> plan_jobs(const Scenario& scenario, unsigned threads,
                                  const std::optional<Path>& cache) {
  const Site site(scenario.hardware);
  std::vector<PlannedJob> jobs(scenario.arrivals.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t job = next++; job < jobs.size(); job = next++) {
      jobs[job] = plan_job(scenario.arrivals[job], job, site, cache);
    }
  };
  std::vector<std::future<void>> workers(threads);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
  return jobs;
}

}  // namespace harrow::forecast
