#include "node/survey/surveyor.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/rest.h"
#include "ledger/jobs/status.h"
#include "node/survey/probes.h"
#include "node/survey/tunables.h"
#include "wire/tunables.h"

namespace harrow::survey {

Surveyor::Surveyor(const NodeParts& parts, const LiveNodes& live)
    : parts_(parts), live_(live), thread_([this](std::stop_token stop) { run(stop); }) {}

void Surveyor::run(std::stop_token stop) {
  std::weak_ptr<const LiveNodes::Snapshot> seen;
  Seconds pause = kSettlingTime, paused{};
  while (rest(kSettlingTime, stop)) {
    const auto live = live_.snapshot();
    if (live != seen.lock()) {
      seen = live;
      pause = kSettlingTime;
      continue;
    }
    if (!live || (paused += kSettlingTime) < pause) continue;
    paused = {};
    pause = std::min(2 * pause, kLongestPause);
    try {
      if (survey_some(*live, stop)) pause = kSettlingTime;
    } catch (const std::exception& error) {
      spdlog::debug("the survey must wait: {}", error.what());
    }
  }
}

// False if there was nothing to do.
bool Surveyor::survey_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const HostRates known = read_host_rates(parts_.ledger);
  if (choose_group(live, known, {}, wall_now()).empty()) return false;
  const Group group = choose_group(live, known, busy_hosts(live), wall_now());
  if (group.empty()) return false;
  const auto began = Clock::now();
  const HostRates records = summarize(group, survey(group, stop), wall_now());
  if (live_.snapshot().get() != &live) throw Unavailable("nodes came or went meanwhile");
  write_host_rates(parts_.ledger, records);
  spdlog::info("measured the rates of {} nodes on {} hosts in {:.1f} s", group.size(),
               records.size(), Seconds(Clock::now() - began).count());
  return true;
}

std::set<std::string> Surveyor::busy_hosts(const LiveNodes::Snapshot& live) const {
  std::set<std::string> hosts;
  for (const auto& [id, jobs] : read_jobs_by_node(parts_.ledger)) {
    if (const auto node = live.find(id); node != live.end()) {
      hosts.insert(node->second.profile.host);
    }
  }
  return hosts;
}

std::vector<Rates> Surveyor::survey(const Group& group, std::stop_token stop) const {
  const bool one_host = group.front()->host == group.back()->host;
  Survey survey{.name = "survey-" + random_hex(8),
                .link_time = one_host ? kLoopbackTime : kNetworkTime,
                .most_load = one_host ? kMostLoopbackLoad : kMostNetworkLoad};
  if (!one_host) survey.meeting_time = kMeetingTime;
  for (const NodeProfile* node : group) survey.members.push_back(Address::parse(node->address));
  const auto part_of = [&](std::size_t rank) {
    Survey part = survey;
    part.rank = rank;
    part.times_disk = rank == 0 || group[rank]->host != group[rank - 1]->host;
    return part;
  };
  // No member answers before all have been called.
  static_assert(kGroupSize <= std::min(wire::kFanOut, wire::kTlsCallsAtOnce));
  std::vector<Rates> measured;
  for (const auto& peer :
       call_each(parts_.client, survey.members, part_of, {kMemberTimeout, stop})) {
    if (!peer.reply) throw Unavailable("node {}: {}", group[measured.size()]->id, peer.error);
    measured.push_back(*peer.reply);
  }
  return measured;
}

}  // namespace harrow::survey
