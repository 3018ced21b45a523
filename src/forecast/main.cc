// forecast SCENARIO.json: plans and simulates a night, and prints what became of each job as JSON.
// bench/forecast writes the scenario, and reads the answer.
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/version.h"
#include "forecast/night.h"
#include "network/network_file.h"

namespace harrow::forecast {
namespace {

using nlohmann::json;

std::optional<Seconds> optional_seconds(const json& value) {
  return value.is_null() ? std::nullopt : std::optional(Seconds(value.get<double>()));
}

Hardware parse_hardware(const json& given) {
  Hardware hardware{.nodes = given.at("nodes"),
                    .hosts = given.at("hosts"),
                    .memory = given.at("memory"),
                    .threads = given.at("threads"),
                    .host_cores = given.at("host_cores"),
                    .rates = {},
                    .rack_hosts = given.value("rack_hosts", 0u),
                    .oversubscription = given.value("oversubscription", 1.0)};
  for (const json& host : given.at("rates")) {
    Rates& rates = hardware.rates.emplace_back();
    for (const auto& [name, rate] : kRateFields) rates.*rate = host.value(name, 0.0);
  }
  return hardware;
}

Arrival parse_arrival(const json& job) {
  Arrival arrival{job.at("name"), job.at("owner"), Seconds(job.at("at")),
                  read_structure(job.at("network").get<std::string>())};
  arrival.options.budget = optional_seconds(job.at("budget"));
  if (!job.at("path").is_null()) arrival.options.path = job.at("path").get<SsaPath>();
  if (job.contains("values")) arrival.values = job.at("values").get<std::string>();
  return arrival;
}

Scenario parse_scenario(const json& given) {
  Scenario scenario{.hardware = parse_hardware(given.at("hardware")),
                    .failures = {optional_seconds(given.at("failure_seconds")),
                                 Seconds(given.at("repair_seconds")), given.at("seed")},
                    .planning_time = Seconds(given.at("planning_seconds")),
                    .checkpoint_interval = optional_seconds(given.at("checkpoint_seconds")),
                    .stride = Seconds(given.at("stride"))};
  for (const json& job : given.at("jobs")) scenario.arrivals.push_back(parse_arrival(job));
  return scenario;
}

json plan_json(const Plan& plan) {
  const Prediction& prediction = plan.prediction;
  return {{"flops", prediction.flops},
          {"width", prediction.width},
          {"slices", plan.slices},
          {"runs", plan.checks.first_runs},
          {"min_nodes", plan.min_nodes},
          {"gang_size", plan.gang_size},
          {"bytes_sent", prediction.bytes_sent},
          {"checkpoint_bytes", prediction.checkpoint_bytes},
          {"work_seconds", prediction.work.count()},
          {"alone_seconds", prediction.time.count()},
          {"resume_seconds", prediction.resume_time.count()}};
}

json job_json(const Arrival& arrival, const PlannedJob& job, const JobOutcome& outcome) {
  if (!job.refusal.empty()) return {{"name", arrival.name}, {"refusal", job.refusal}};
  const Account& account = outcome.account;
  json resumes = json::array();
  for (const Seconds time : outcome.resume_times) resumes.push_back(time.count());
  return {{"name", arrival.name},
          {"plan", plan_json(job.plan)},
          {"submitted", arrival.at.count()},
          {"started", outcome.started_at.value().count()},
          {"answered", outcome.done_at.value().count()},
          {"most_nodes", outcome.most_nodes},
          {"gangs", account.gangs},
          {"checkpoints", account.checkpoints},
          {"resume_seconds", resumes},
          {"node_seconds",
           {{"working", account.working.count()},
            {"lost_to_failures", account.lost_to_failures.count()},
            {"lost_to_regrouping", account.lost_to_regrouping.count()},
            {"checkpointing", account.checkpointing.count()},
            {"starting", account.starting.count()}}}};
}

json forecast_json(const json& given) {
  const Scenario scenario = parse_scenario(given);
  const std::vector<PlannedJob> planned =
      plan_jobs(scenario, given.at("planning_threads"), given.at("plan_cache").get<std::string>());
  const NightOutcome night = forecast_night(scenario, planned);
  json jobs = json::array();
  for (std::size_t job = 0; job < planned.size(); ++job) {
    jobs.push_back(job_json(scenario.arrivals[job], planned[job], night.jobs[job]));
  }
  return {{"seconds", night.length.count()},
          {"failures", night.failures},
          {"longest_allocation_seconds", night.longest_allocation.count()},
          {"jobs", jobs}};
}

}  // namespace
}  // namespace harrow::forecast

int main(int count, char** words) try {
  if (count != 2) throw std::invalid_argument("usage: forecast SCENARIO.json");
  spdlog::set_level(spdlog::level::err);
  harrow::raise_active_format(harrow::own_version().format);
  const auto scenario = nlohmann::json::parse(harrow::read_file(words[1]));
  fmt::print("{}\n", harrow::forecast::forecast_json(scenario).dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
