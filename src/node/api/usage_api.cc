#include "node/api/usage_api.h"

#include <mutex>
#include <ranges>

#include "base/counters.h"
#include "node/api/json_forms.h"
#include "node/tunables.h"
#include "schedule/usage.h"

namespace harrow {
namespace {

std::set<NodeId> nodes_named(std::string_view list) {
  std::set<NodeId> ids;
  for (const auto name : std::views::split(list, ',')) {
    ids.insert({std::string(name.begin(), name.end())});
    if (ids.size() > kUsageNodes) throw Refused("ask for at most {} nodes at once", kUsageNodes);
  }
  return ids;
}

HttpResponse ask_nodes(const NodeParts& parts, const std::set<NodeId>& ids) {
  const std::vector<Peer> peers = peers_of(find_live_nodes(parts.ledger, ids));
  std::vector<Address> addresses;
  for (const Peer& peer : peers) addresses.push_back(peer.address);
  const auto answers = call_all(parts.client, addresses, ReadUsage{}, {.timeout = kUsagePatience});

  nlohmann::json list = nlohmann::json::array();
  for (std::size_t i = 0; i < peers.size(); ++i) {
    if (const std::optional<Usage>& usage = answers[i].reply) {
      list.push_back({{"id", peers[i].id.value},
                      {"memory_used", usage->memory_used},
                      {"disk_free", usage->disk_free}});
    }
  }
  return json_response({{"usage", list}});
}

}  // namespace

void serve_usage(const NodeParts& parts) {
  serve<ReadUsage>(parts.server, Lane::kDisk, [&parts](const ReadUsage&) {
    return Usage{private_memory(), parts.disk.available()};
  });
}

HttpResponse answer_usage_request(const NodeParts& parts, const HttpRequest& request) {
  static std::mutex asking;
  const std::set<NodeId> ids = nodes_named(request.parameter("nodes"));
  const std::unique_lock turn(asking, std::try_to_lock);
  if (!turn) throw HttpError(429, "this node is asking for another client");
  return ask_nodes(parts, ids);
}

}  // namespace harrow
