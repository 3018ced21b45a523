#include "node/survey/group.h"

#include <algorithm>

#include "node/survey/tunables.h"

namespace harrow::survey {
namespace {

struct Host {
  Group crowd;
  Seconds age = Seconds::max();  // Of its record, if that is for such a crowd.
};

std::vector<Host> list_hosts(const LiveNodes::Snapshot& live, const HostRates& known, Seconds now) {
  std::map<std::string, Group> crowds;
  for (const auto& [id, node] : live) {
    const NodeProfile& profile = node.profile;
    Group& crowd = crowds[profile.host];
    // A link has two ends, even on a host of one core.
    const bool has_core = crowd.size() * profile.threads < profile.host_cores;
    if (has_core || crowd.size() < 2) crowd.push_back(&profile);
  }
  std::vector<Host> hosts;
  for (auto& [name, crowd] : crowds) {
    // Where there are several hosts, a group must cross the network.
    crowd.resize(std::min(crowd.size(), crowds.size() > 1 ? kGroupSize / 2 : kGroupSize));
    Host& host = hosts.emplace_back(std::move(crowd));
    const auto record = known.find(name);
    if (record != known.end() && record->second.crowd >= host.crowd.size()) {
      host.age = std::chrono::abs(now - record->second.measured_at);  // Clocks may be set back.
    }
  }
  return hosts;
}

}  // namespace

Group choose_group(const LiveNodes::Snapshot& live, const HostRates& known,
                   const std::set<std::string>& busy, Seconds now) {
  std::vector<Host> hosts = list_hosts(live, known, now);
  const bool one_host = hosts.size() == 1;
  std::erase_if(hosts, [&](const Host& host) { return busy.contains(host.crowd.front()->host); });
  std::ranges::stable_sort(hosts, std::greater(), &Host::age);
  if (hosts.size() < (one_host ? 1 : 2) || hosts.front().age < kSurveyPeriod) return {};

  Group group;
  for (const Host& host : hosts) {
    if (group.size() + host.crowd.size() > kGroupSize) break;
    group.insert(group.end(), host.crowd.begin(), host.crowd.end());
  }
  return group.size() > 1 ? group : Group{};
}

HostRates summarize(const Group& group, const std::vector<Rates>& measured, Seconds now) {
  std::map<std::string, std::vector<Rates>> by_host;
  for (std::size_t rank = 0; rank < group.size(); ++rank) {
    by_host[group[rank]->host].push_back(measured[rank]);
  }
  HostRates records;
  for (const auto& [host, all] : by_host) {
    records[host] = {quantile_of(all, 0.5), static_cast<std::uint32_t>(all.size()), now};
  }
  return records;
}

}  // namespace harrow::survey
