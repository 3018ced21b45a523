#include "cli/client/drain_command.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "base/error.h"
#include "cli/client/cluster_client.h"
#include "cli/tunables.h"
#include "node/config.h"

namespace harrow {
namespace {

using nlohmann::json;

std::string drain_path(const std::string& node) {
  return "/v1/nodes/" + url_escape(node) + "/drain";
}

std::vector<std::string> nodes_on(const std::string& host, ClusterClient& client) {
  std::vector<std::string> ids;
  const json reply = client.request("GET", "/v1/nodes");
  for (const json& node : reply.at("nodes")) {
    if (node.at("host") == host) ids.push_back(node.at("id"));
  }
  if (ids.empty()) throw Refused("no node is on the host {}", host);
  return ids;
}

// The cluster would refuse too, but only once the first of them had been marked.
void require_spare(const std::vector<std::string>& ids, ClusterClient& client) {
  std::set<std::string> known, staying;
  const json reply = client.request("GET", "/v1/nodes");
  for (const json& node : reply.at("nodes")) {
    const std::string id = node.at("id");
    known.insert(id);
    if (node.at("alive") == true && node.at("draining") != true) staying.insert(id);
  }
  for (auto id = ids.begin(); id != ids.end(); ++id) {
    if (!known.contains(*id)) throw Refused("there is no node {}", *id);
    staying.erase(*id);
    if (staying.size() >= kLeastNodes) continue;
    throw Refused("a cluster needs {} nodes, but without {} only {} would stay, so none is drained",
                  kLeastNodes, fmt::join(ids.begin(), id + 1, ", "), staying.size());
  }
}

std::string describe(const json& drain, Format format) {
  if (format == Format::kJson) return drain.dump();
  const std::string node = drain.at("node");
  if (drain.at("draining") != true) return fmt::format("{} is in service", node);
  if (drain.at("safe_to_stop") == true) return fmt::format("{} is safe to stop", node);
  const std::vector<std::string> duties = drain.at("duties");
  return fmt::format("{} is draining: {}", node, fmt::join(duties, "; "));
}

void follow(const std::string& node, ClusterClient& client, Format format) {
  for (std::string shown;; std::this_thread::sleep_for(kDrainPollPeriod)) {
    const json drain = client.request("GET", drain_path(node));
    if (drain.at("draining") != true) throw Error("node {} was put back in service", node);
    const std::string line = describe(drain, format);
    if (std::exchange(shown, line) != line) fmt::print("{}\n", line);
    std::fflush(stdout);
    if (drain.at("safe_to_stop") == true) return;
  }
}

}  // namespace

ExitCode DrainCommand::run() const {
  ClusterClient client(access);
  std::vector<std::string> ids = host.empty() ? std::vector<std::string>{} : nodes_on(host, client);
  ids.insert(ids.end(), nodes.begin(), nodes.end());
  if (ids.empty()) throw Refused("name the nodes to drain, or their --host");

  // All are marked first, so that duties do not go from one of them to the next.
  const bool follows = wait && !undo;
  if (!undo && ids.size() > 1) require_spare(ids, client);
  for (auto id = ids.begin(); id != ids.end(); ++id) {
    try {
      const json drain = client.request(undo ? "DELETE" : "POST", drain_path(*id));
      if (!follows) fmt::print("{}\n", describe(drain, format));
    } catch (const Error&) {
      if (follows && id != ids.begin()) {
        fmt::print(stderr, "these stay drained until --undo: {}\n",
                   fmt::join(ids.begin(), id, " "));
      }
      throw;
    }
  }
  if (!follows) return ExitCode::kSuccess;
  for (const std::string& id : ids) follow(id, client, format);
  return ExitCode::kSuccess;
}

}  // namespace harrow
