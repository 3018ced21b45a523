#include "forecast/planning.h"

#include <atomic>
#include <future>

#include "base/error.h"
#include "base/random.h"
#include "network/network_file.h"
#include "node/accept/plan_cache.h"
#include "node/accept/profile.h"
#include "prepare/certified_circuits.h"
#include "prepare/prepare_job.h"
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
  const Planning planning{.search =
                              [&](const Network& network, const PlanRequest& request) {
                                if (request.path) options.path = request.path;
                                options.reserved_bytes = request.reserved_bytes;
                                return find_or_make_plan(network, site.for_search(), options,
                                                         cache);
                              },
                          .profile_for = [&](Rank gang_size) { return site.for_gang(gang_size); },
                          .rates_measured = true};
  PreparedJob job =
      prepare_job(arrival.network, std::nullopt, {.accuracy = arrival.accuracy}, planning);
  if (arrival.values) {
    const TemporaryFolder folder(arrival.values->parent_path());
    const LeafFile leaves = LeafFile::fresh(folder.path() / "leaves");
    HARROW_CHECK(unpack_network(*arrival.values, leaves).inputs == arrival.network.inputs);
    certify_if_cheaper(job, leaves, {}, planning);
  }
  const JobShape shape = shape_of(job.plan, {site.hardware().memory});
  return {.plan = std::move(job.plan), .shape = shape};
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
