#include "cli/local_cluster.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/cores.h"
#include "base/error.h"
#include "cli/cluster_folder.h"
#include "cli/tunables.h"
#include "node/config.h"
#include "node/machine.h"
#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {
namespace {

constexpr char kRejoinFlag[] = "--rejoin";

bool is_free(const Address& address) {
  try {
    const HttpServer probe({.address = address});
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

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
  const std::size_t threads = nodes.size() * up.threads;
  const bool fill = threads <= cores.size() && threads > kBoundShareOfCores * cores.size();
  if (up.unbound || !fill || usable_cores() < cores.size()) return;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const auto own = std::span(cores).subspan(i * up.threads, up.threads);
    CommandLine& command = nodes[i].command;
    command.insert(std::ranges::find(command, kRejoinFlag),
                   {"--bind", fmt::to_string(fmt::join(own, ","))});
  }
}

CommandLine node_command(const UpCommand& up, const ClusterFolder& folder, const LocalNode& node,
                         std::span<const std::string> voters) {
  CommandLine command{own_program(), "node"};
  const auto add = [&command](const char* flag, const auto& value) {
    command.insert(command.end(), {flag, fmt::format("{}", value)});
  };
  add("--id", node.id);
  add("--address", node.address);
  add("--voters", fmt::to_string(fmt::join(voters, ",")));
  add("--data", node.data);
  add("--memory", up.memory);
  add("--threads", up.threads);
  if (up.checkpoint_seconds) add("--checkpoint-seconds", *up.checkpoint_seconds);
  if (up.disk) add("--disk", *up.disk);
  if (up.queue_limit) add("--queue-limit", *up.queue_limit);
  if (up.cores) add("--cores", *up.cores);
  if (up.pinned.core_flops) add("--core-flops", *up.pinned.core_flops);
  if (up.pinned.network) add("--network-rate", *up.pinned.network);
  if (up.pinned.disk) add("--disk-rate", *up.pinned.disk);
  if (up.tls) {
    add("--certificates", folder.certificates().path.string());
  } else {
    add("--secret-file", folder.secret_file().string());
    add("--admin-token-file", folder.token_file().string());
  }
  add("--log", node.log);
  add("--pid-file", node.pid_file);
  command.push_back(kRejoinFlag);
  return command;
}

std::vector<LocalNode> describe_nodes(const UpCommand& up, const ClusterFolder& folder) {
  const std::vector<std::string> addresses = choose_addresses(*up.nodes);
  const auto voters = std::span(addresses).first(std::min(addresses.size(), kLeastNodes));
  const std::size_t digits = std::to_string(addresses.size() - 1).size();
  std::vector<LocalNode> nodes;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const std::string id = fmt::format("n{:0{}}", i, digits);
    const Path home = folder.nodes_folder() / id;
    LocalNode node{id, addresses[i], i < voters.size(), home / "data", home / "pid", home / "log"};
    node.command = node_command(up, folder, node, voters);
    nodes.push_back(std::move(node));
  }
  bind_to_cores(up, nodes);
  return nodes;
}

std::string last_line(const Path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// Starts some nodes, and returns once each has said that it is ready.
class Launch {
 public:
  explicit Launch(const ClusterFolder& folder)
      : client_({.token = read_secret(folder.token_file()), .trust = folder.trust()}) {}

  void start(const LocalNode& node) {
    started_.emplace(start_detached(node.command, node.log), node);
  }

  void wait_until_ready() {
    for (const auto& entry : started_) {
      const LocalNode& node = entry.second;
      retry("node " + node.id, [&] { get(node, "/v1/health"); });
    }
    retry("the ledger", [&] { check_voters(); });
  }

  // So that the first job has a prediction, and the survey an idle host. A cluster works without.
  void wait_for_rates() {
    for (const auto start = Clock::now(); Clock::now() - start < kSurveyPatience;) {
      if (has_rates()) return;
      std::this_thread::sleep_for(kSurveyPollPeriod);
    }
  }

 private:
  bool has_rates() try {
    const auto reply = nlohmann::json::parse(get(started_.begin()->second, "/v1/nodes"));
    const auto& rates = reply.at("nodes").at(0).at("rates");
    return rates.contains("flops_per_core") && rates.contains("network_bytes_per_node");
  } catch (const Unavailable&) {
    return false;
  }

  void retry(const std::string& subject, const std::function<void()>& check) const {
    while (true) {
      try {
        return check();
      } catch (const Unavailable& error) {
        check_none_ended();
        if (Clock::now() - began_ > kStartPatience) {
          throw Unavailable("{} is not ready after {} s: {}", subject, kStartPatience.count(),
                            error.what());
        }
      }
      std::this_thread::sleep_for(kProcessPollPeriod);
    }
  }

  std::string get(const LocalNode& node, const std::string& target) {
    HttpResult result = client_.send({.to = Address::parse(node.address), .target = target});
    result.check();
    return std::move(result.body);
  }

  void check_voters() {
    const auto reply = nlohmann::json::parse(get(started_.begin()->second, "/v1/nodes"));
    std::size_t voters = 0;
    for (const auto& node : reply.at("nodes")) voters += node.at("voter") == true;
    if (voters < std::min(started_.size(), kLeastNodes)) {
      throw Unavailable("it has only {} voters", voters);
    }
  }

  void check_none_ended() const {
    const auto ended = started_.find(::waitpid(-1, nullptr, WNOHANG));
    if (ended == started_.end()) return;
    const LocalNode& node = ended->second;
    throw Unavailable("node {} ended as it started: {}", node.id, last_line(node.log));
  }

  HttpClient client_;
  const Clock::time_point began_ = Clock::now();
  std::map<pid_t, LocalNode> started_;
};

bool has_word(const CommandLine& command, std::string_view word) {
  return std::ranges::find(command, word) != command.end();
}

// A node or an etcd member whose data is in `folder`, and not an editor that has a log open.
bool works_in(const CommandLine& command, const Path& folder) {
  const bool is_node = command.size() > 1 && command[1] == "node" && has_word(command, "--data");
  const bool is_etcd = Path(command[0]).filename() == "etcd";
  const std::string inside = folder.string() + "/";
  return (is_node || is_etcd) && std::ranges::any_of(command, [&](const std::string& word) {
           return word.starts_with(inside) || word.starts_with("--data-dir=" + inside);
         });
}

void stop_nodes(const ClusterFolder& folder, const std::vector<LocalNode>& nodes) {
  // Founders go last, so that the others can still tell the ledger that they leave.
  std::vector<std::string> founders;
  for (const LocalNode& node : nodes) {
    if (node.voter) founders.push_back(node.data);
  }
  const auto is_ours = [&](const CommandLine& command) {
    return works_in(command, folder.nodes_folder());
  };
  const auto goes_first = [&](const CommandLine& command) {
    return is_ours(command) && has_word(command, "node") &&
           std::ranges::find_first_of(command, founders) == command.end();
  };
  end_processes(goes_first, kStopGrace);
  end_processes(is_ours, kStopGrace);
}

void stop_parent_watch(const ClusterFolder& folder) {
  const auto is_watch = [&](const CommandLine& command) {
    return has_word(command, "down") && has_word(command, "--after") &&
           has_word(command, folder.path().string());
  };
  end_processes(is_watch, kStopGrace);
}

void start_parent_watch(const ClusterFolder& folder, pid_t parent) {
  start_detached({own_program(), "down", "--dir", folder.path(), "--after", std::to_string(parent)},
                 "/dev/null");
}

std::vector<LocalNode> create_cluster(const UpCommand& up, const ClusterFolder& folder) {
  if (folder.holds_cluster()) {
    throw Refused("{} holds a cluster already; start it without --nodes, or take it down first",
                  folder.path().string());
  }
  check_memory_cap(up.memory);
  std::vector<LocalNode> nodes = describe_nodes(up, folder);
  folder.create(nodes, up.tls ? Scheme::kTls : Scheme::kPlain);
  for (LocalNode& node : nodes) std::erase(node.command, kRejoinFlag);
  return nodes;
}

std::vector<LocalNode> reopen_cluster(const ClusterFolder& folder) {
  std::vector<LocalNode> nodes = folder.read_nodes();
  for (const LocalNode& node : nodes) {
    if (!is_free(Address::parse(node.address))) {
      throw Refused("{} is in use, so node {} seems to be up already", node.address, node.id);
    }
  }
  return nodes;
}

}  // namespace

ExitCode UpCommand::run() const {
  // One session for all nodes, apart from the terminal's. Linux shares the processors between
  // sessions before it looks at niceness, so with a session each, computing would starve etcd.
  continue_in_new_session();
  const ClusterFolder cluster(folder);
  const std::vector<LocalNode> members =
      nodes ? create_cluster(*this, cluster) : reopen_cluster(cluster);
  try {
    if (parent) start_parent_watch(cluster, *parent);
    Launch launch(cluster);
    for (const LocalNode& node : members) launch.start(node);
    launch.wait_until_ready();
    if (members.size() >= kLeastNodes) launch.wait_for_rates();
  } catch (const std::exception&) {
    DownCommand{.folder = folder, .keep_data = !nodes}.run();
    throw;
  }

  if (format == Format::kJson) {
    fmt::print("{}", read_file(cluster.description_file()));
  } else {
    fmt::print("{} nodes are ready, the first at {}. To use them:\n  export HARROW_DIR={}\n",
               members.size(), members.front().address, cluster.path().string());
    fmt::print("To watch them, open {}://{}/ and paste the token from {}\n",
               cluster.trust() ? "https" : "http", members.back().address,
               cluster.token_file().string());
  }
  return ExitCode::kSuccess;
}

ExitCode DownCommand::run() const {
  const ClusterFolder cluster(folder);
  // Read before the wait, since the parent may take the folder with it.
  const std::vector<LocalNode> nodes = cluster.read_nodes();
  if (after) wait_for_exit(*after);
  stop_nodes(cluster, nodes);
  stop_parent_watch(cluster);  // Last, so that it finishes the work if this is interrupted.
  if (!keep_data) cluster.remove();
  return ExitCode::kSuccess;
}

}  // namespace harrow
