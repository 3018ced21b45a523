#include "cli/local/new_nodes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/cores.h"
#include "base/error.h"
#include "base/machine/machine.h"
#include "cli/tunables.h"
#include "node/config.h"
#include "wire/http_server.h"

namespace harrow {
namespace {

// Consecutive loopback addresses and one port, all drawn at random, so that clusters started at
// the same moment do not meet. The port is below those that the system gives to connections.
std::vector<std::string> choose_addresses(unsigned count) {
  constexpr unsigned kNodesPerSubnet = 250;
  constexpr int kAttempts = 20;
  std::random_device random;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const unsigned second = 1 + random() % 254;
    const unsigned third = random() % (256 - count / kNodesPerSubnet);
    const std::uint16_t port = 10000 + random() % 20000;
    std::vector<std::string> addresses;
    for (unsigned i = 0; i < count; ++i) {
      addresses.push_back(fmt::format("127.{}.{}.{}:{}", second, third + i / kNodesPerSubnet,
                                      1 + i % kNodesPerSubnet, port));
    }
    if (is_free(Address::parse(addresses.front()))) return addresses;
  }
  throw Unavailable("cannot listen on any of {} loopback addresses in 127.0.0.0/8", kAttempts);
}

// Where the nodes' threads nearly fill the host, the system often wakes two of them on one core,
// and the whole gang waits for those. With fewer threads it finds room; with more they must share
// anyway.
void bind_to_cores(const UpCommand& up, std::vector<LocalNode>& nodes) {
  const std::vector<unsigned> cores = allowed_cores();
  const std::size_t threads = nodes.size() * up.resources.threads;
  const bool fill = threads <= cores.size() && threads > kBoundShareOfCores * cores.size();
  if (up.unbound || !fill || usable_cores() < cores.size()) return;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const auto own = std::span(cores).subspan(i * up.resources.threads, up.resources.threads);
    CommandLine& command = nodes[i].command;
    command.insert(std::ranges::find(command, kRejoinFlag),
                   {"--bind", fmt::to_string(fmt::join(own, ","))});
  }
}

CommandLine node_command(const UpCommand& up, const ClusterFolder& folder, const LocalNode& node,
                         std::span<const std::string> voters) {
  const NodeResources& resources = up.resources;
  CommandLine command{own_program(), "node"};
  const auto add = [&command](const char* flag, const auto& value) {
    command.insert(command.end(), {flag, fmt::format("{}", value)});
  };
  add("--id", node.id);
  add("--address", node.address);
  add("--voters", fmt::to_string(fmt::join(voters, ",")));
  add("--data", node.data);
  add("--memory", resources.memory);
  add("--threads", resources.threads);
  if (resources.checkpoint_seconds) add("--checkpoint-seconds", *resources.checkpoint_seconds);
  if (resources.disk) add("--disk", *resources.disk);
  if (resources.instant_flops) add("--instant-flops", *resources.instant_flops);
  if (resources.queue_limit) add("--queue-limit", *resources.queue_limit);
  if (resources.max_flops) add("--max-flops", *resources.max_flops);
  if (up.cores) add("--cores", *up.cores);
  if (resources.pinned.core_flops) add("--core-flops", *resources.pinned.core_flops);
  if (resources.pinned.network) add("--network-rate", *resources.pinned.network);
  if (resources.pinned.disk) add("--disk-rate", *resources.pinned.disk);
  if (up.tls) {
    add("--certificates", folder.certificates().path.string());
  } else {
    add("--secret-file", folder.secret_file().string());
    add("--admin-token-file", folder.token_file().string());
    if (!up.allow_http) command.emplace_back("--https");
  }
  if (resources.tcp_only) command.emplace_back("--tcp-only");
  add("--log", node.log);
  add("--pid-file", node.pid_file);
  command.push_back(kRejoinFlag);
  return command;
}

std::optional<std::string> value_of(const std::string& flag, const CommandLine& command) {
  const auto found = std::ranges::find(command, flag);
  if (found == command.end()) return std::nullopt;
  return found + 1 == command.end() || found[1].starts_with("--") ? "" : found[1];
}

std::size_t rack_of(std::size_t node, const UpCommand& up) {
  return node * up.racks.value_or(1) / *up.nodes;
}

// The first node of each rack, then the second of each, and so on.
std::vector<std::string> choose_voters(const UpCommand& up,
                                       const std::vector<std::string>& addresses) {
  const std::size_t racks = up.racks.value_or(1);
  std::vector<std::string> voters;
  for (std::size_t turn = 0; voters.size() < std::min(addresses.size(), kLeastNodes); ++turn) {
    const std::size_t node = divide_up(turn % racks * addresses.size(), racks) + turn / racks;
    if (rack_of(node, up) == turn % racks) voters.push_back(addresses[node]);
  }
  return voters;
}

}  // namespace

void check_racks_of_kept_nodes(const UpCommand& up, const std::vector<LocalNode>& nodes) {
  std::set<std::optional<std::string>> racks;
  for (const LocalNode& node : nodes) racks.insert(value_of("--rack", node.command));
  if (up.racks.value_or(racks.size()) == racks.size()) return;
  throw Refused("the cluster keeps the racks that it was made with; leave out --racks {}",
                *up.racks);
}

void check_flags_of_kept_node(const UpCommand& up, const ClusterFolder& folder,
                              const LocalNode& node) {
  const CommandLine wanted = node_command(up, folder, node, {});
  for (const std::string& flag : up.given_flags) {
    const std::string own = flag == "--tls"          ? "--certificates"
                            : flag == "--allow-http" ? "--https"
                            : flag == "--no-bind"    ? "--bind"
                                                     : flag;
    if (value_of(own, wanted) == value_of(own, node.command)) continue;
    throw Refused(
        "the cluster in {} keeps the settings that it was made with, and {} differs from them; "
        "leave that out, or make a new cluster with --nodes in another folder",
        folder.path().string(), flag);
  }
}

bool is_free(const Address& address) {
  try {
    const HttpServer probe({.address = address});
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

std::vector<LocalNode> describe_nodes(const UpCommand& up, const ClusterFolder& folder) {
  const std::vector<std::string> addresses = choose_addresses(*up.nodes);
  const std::vector<std::string> voters = choose_voters(up, addresses);
  const std::size_t digits = std::to_string(addresses.size() - 1).size();
  std::vector<LocalNode> nodes;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const std::string id = fmt::format("n{:0{}}", i, digits);
    const Path home = folder.nodes_folder() / id;
    const bool votes = std::ranges::count(voters, addresses[i]) > 0;
    LocalNode node{id, addresses[i], votes, home / "data", home / "pid", home / "log"};
    node.command = node_command(up, folder, node, voters);
    if (up.racks) {
      node.command.insert(std::ranges::find(node.command, kRejoinFlag),
                          {"--rack", fmt::format("rack{}", rack_of(i, up))});
    }
    nodes.push_back(std::move(node));
  }
  bind_to_cores(up, nodes);
  return nodes;
}

}  // namespace harrow
