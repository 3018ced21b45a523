#include "node/api/json_forms.h"

#include <cmath>

#include "base/machine/machine.h"
#include "node/api/time_left.h"
#include "node/config.h"
#include "node/tunables.h"
#include "plan/cost/resuming.h"
#include "prepare/job_parts.h"

namespace harrow {
namespace {

using nlohmann::json;

template <typename SomeId>
json names_of(const std::vector<SomeId>& ids) {
  json names = json::array();
  for (const SomeId& id : ids) names.push_back(id.value);
  return names;
}

// A list for each figure, since a gang may have a thousand members.
json waits_json(const std::vector<Waits>& members) {
  const auto list = [&](auto figure) {
    json values = json::array();
    for (const Waits& waits : members) values.push_back(figure(waits));
    return values;
  };
  const auto rounded = [&](float Waits::*figure) {
    return list([&](const Waits& waits) { return std::round(100.0 * (waits.*figure)) / 100; });
  };
  return {{"seconds", rounded(&Waits::seconds)},
          {"peers", rounded(&Waits::peers)},
          {"mostly_for", list(std::mem_fn(&Waits::mostly_for))},
          {"seconds_for_it", rounded(&Waits::seconds_for_it)}};
}

json shares_json(const GangStatus& gang) {
  if (gang.shares.empty()) return {};
  json list = json::array();
  for (const float share : gang.shares) list.push_back(std::round(1e6 * share) / 1e6);
  return list;
}

json fractional_steps_json(const GangStatus& gang) {
  const auto sum = [](std::uint64_t steps, double within) {
    return within > 0 ? json(steps + within) : json(steps);
  };
  return {{"current_step", sum(gang.current_step, gang.current_within)},
          {"checkpoint_step", sum(gang.checkpoint_step, gang.checkpoint_within)},
          {"resumed_at", gang.resumed_at ? sum(*gang.resumed_at, gang.resumed_within) : json()}};
}

json rounded_down(const json& steps) {
  return steps.is_null() ? steps : json(steps.get<std::uint64_t>());
}

json gangs_json(std::span<const GangStatus> gangs, bool (*is_listed)(const GangStatus&)) {
  json list = json::array();
  for (const GangStatus& gang : gangs | std::views::filter(is_listed)) {
    const json steps = fractional_steps_json(gang);
    list.push_back({{"epoch", gang.epoch.value},
                    {"nodes", names_of(gang.members)},
                    {"range", gang.range},
                    {"current_step", rounded_down(steps.at("current_step"))},
                    {"checkpoint_step", rounded_down(steps.at("checkpoint_step"))},
                    {"resumed_at", rounded_down(steps.at("resumed_at"))},
                    {"fractional_steps", steps},
                    {"shares", shares_json(gang)},
                    {"waits", waits_json(gang.waits)}});
  }
  return list;
}

// What a member holds that the planner does not know of. The largest nodes keep the most sessions.
Bytes unplanned_memory(const JobShape& shape, PeerLinks links) {
  if (links == PeerLinks::kPlain) return library_memory();
  const auto& allowances = shape.rooms.by_allowance;
  const Bytes largest = allowances.empty() ? 0 : allowances.rbegin()->first;
  return library_memory() + tls_memory(largest) + kClientsTlsMemory;
}

json plan_json(const JobRecord& job, PeerLinks links) {
  const JobShape& shape = job.shape;
  const Bytes unplanned = unplanned_memory(shape, links);
  const std::optional<std::string> warning =
      job.disk_warning.empty() ? resume_warning(shape.resume_time, shape.usual_nodes())
                               : job.disk_warning;
  return {{"min_nodes", shape.min_nodes},
          {"gang_size", shape.gang_size},
          {"seconds", job.predicted_time ? json(job.predicted_time->count()) : json()},
          {"node_seconds", shape.work.count()},
          {"peak_node_bytes", shape.peak_node_bytes + unplanned},
          {"min_nodes_peak_bytes", shape.member_bytes + unplanned},
          {"resume_seconds", shape.resume_time.count()},
          {"warning", warning ? json(*warning) : json()}};
}

json rates_json(const Rates& rates) {
  json known = json::object();
  for (const auto& [name, rate] : kRateFields) {
    if (rates.*rate > 0) known[name] = rates.*rate;
  }
  return known;
}

json time_json(const std::optional<WallTime>& time) {
  return time ? json(time->count()) : json();
}

json starts_in_json(const JobStatus& job) {
  if (!job.expected_start) return {};
  return std::max(Seconds{0}, *job.expected_start - wall_now()).count();
}

json seconds_left_json(const JobStatus& job) {
  const std::optional<Seconds> left = time_left(job);
  return left ? json(left->count()) : json();
}

// The Python client of format 9 marks a part only by its name.
bool is_part(const JobRecord& job) {
  return job.is_part || job.name.ends_with(kSuffixOfPart);
}

json stored_result_json(const JobStatus& job) {
  const auto& [bytes, blob, fingerprint, vouched_for] = job.result->mantissa;
  json result = result_json(job);
  result["bytes"] = blob ? blob->size : bytes.size();
  result["sha256"] = (blob ? blob->digest : digest(bytes_of(bytes))).hex();
  const std::optional<Complex>& number = job.result->number;
  const bool is_answer = number && begins_with_value(job) && !is_part(job.record);
  result["number"] = is_answer ? json{number->real(), number->imag()} : json();
  return result;
}

}  // namespace

json job_json(const JobStatus& job, PeerLinks links, JobDetail detail) {
  const auto gangs = std::span(job.gangs).first(detail == JobDetail::kBrief ? 0 : job.gangs.size());
  const JobRecord& record = job.record;
  return {{"id", record.id.value},
          {"name", record.name},
          {"part", is_part(record)},
          {"owner", record.owner},
          {"priority", record.priority},
          {"tolerance", record.tolerance},
          {"state", name_of(job.state)},
          {"reason", job.reason},
          {"starts_in_seconds", starts_in_json(job)},
          {"seconds_left", seconds_left_json(job)},
          {"submitted_at", record.submitted_at.count()},
          {"accepted_at", record.accepted_at.count()},
          {"origin", record.origin},
          {"started_at", time_json(job.progress.started_at)},
          {"ended_at", time_json(job.ended_at)},
          {"slices_done", job.progress.slices_done},
          {"slices_total", job.progress.slices_shown(record.shape, record.shape.slices)},
          {"steps_done", job.progress.steps_done},
          {"steps_total", job.progress.steps_shown(job.shape().steps())},
          {"fraction_done", job.state == JobState::kDone ? 1 : job.progress.fraction_done},
          {"coordinator", job.coordinator ? json(job.coordinator->value) : json()},
          {"gangs", gangs_json(gangs, [](const GangStatus& gang) { return !gang.duplicate; })},
          {"duplicates", gangs_json(gangs, [](const GangStatus& gang) { return gang.duplicate; })},
          {"plan", plan_json(record, links)},
          {"stats", stats_json(job)},
          {"result", job.result ? stored_result_json(job) : json()}};
}

json node_json(const NodeStatus& node, const Rates& rates, const NodeLoad& load) {
  const NodeProfile& profile = node.profile;
  return {{"id", profile.id.value},
          {"address", profile.address},
          {"host", profile.host},
          {"rack", profile.rack.empty() ? json() : json(profile.rack)},
          {"pid", profile.pid},
          {"format", profile.format},
          {"alive", node.alive},
          {"draining", profile.draining},
          {"quarantined", node.alive && profile.standing >= Standing::kQuarantined},
          {"voter", node.voter},
          {"etcd_pid", node.voter ? json(node.etcd_pid) : json()},
          {"memory", profile.memory_cap},
          {"disk_size", profile.disk_size},
          {"disk_room",
           {{"own", profile.disk_room.own},
            {"file_system", profile.disk_room.file_system},
            {"device", profile.disk_room.device}}},
          {"disk_full", load.disk_full},
          {"threads", profile.threads},
          {"host_cores", profile.host_cores},
          {"rates", rates_json(rates)},
          {"pinned", rates_json(profile.pinned)},
          {"busy", load.busy},
          {"jobs", names_of(load.jobs)}};
}

HttpResponse json_response(const json& value) {
  return {.body = to_text(value) + "\n"};
}

}  // namespace harrow
