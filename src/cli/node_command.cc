#include "cli/node_command.h"

#include <fcntl.h>
#include <signal.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "cli/cluster_folder.h"
#include "ledger/voters/recovery.h"
#include "node/machine.h"
#include "node/node.h"

namespace harrow {
namespace {

std::vector<Address> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) addresses.push_back(parse_node_address(text));
  return addresses;
}

// Debian resolves a machine's own name to 127.0.1.1, which would strand the node without a word.
void check_reachable(const NodeConfig& config) {
  const auto is_loopback = [](const Address& address) {
    return address.ip.starts_with("127.") || address.ip == "::1";
  };
  if (is_loopback(config.address) && !std::ranges::all_of(config.founders, is_loopback)) {
    throw Refused(
        "--address stands for {} here, which other hosts cannot reach; give an IP address",
        config.address.ip);
  }
}

NodeConfig make_config(const NodeCommand& command) {
  check_memory_cap(command.memory);
  const Address address = parse_node_address(command.address);
  NodeConfig config{
      .id = {command.id},
      .host = command.host,
      .address = address,
      .listen = command.listen.empty() ? address : parse_node_address(command.listen, address.port),
      .founders = parse_addresses(command.voters),
      .contacts = parse_addresses(command.contacts),
      .may_found = !command.rejoin,
      .data = std::filesystem::absolute(command.data),
      .disk_budget = command.disk.value_or(UINT64_MAX),
      .memory_cap = command.memory,
      .threads = command.threads,
      .host_cores = command.cores,
      .bound_cores = command.bind,
      .pinned = command.pinned.rates(),
      .secret = read_secret(command.secret_file),
      .admin_token = read_secret(command.admin_token_file)};
  if (command.checkpoint_seconds) config.checkpoint_interval = Seconds(*command.checkpoint_seconds);
  if (command.queue_limit) config.queue_limit = *command.queue_limit;
  check_reachable(config);
  return config;
}

// Two nodes on one folder would pass for two copies of everything in it.
File lock_folder(const Path& data) {
  std::filesystem::create_directories(data);
  File folder = File::open(data);
  if (::flock(folder.descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Refused("another node is running on {}", data.string());
  }
  return folder;
}

// Takes over both streams, so that what libraries and crashes print is kept too.
void redirect_output(const Path& log) {
  const int file = ::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (file < 0) throw Unavailable("cannot write to {}: {}", log.string(), std::strerror(errno));
  ::dup2(file, STDOUT_FILENO);
  ::dup2(file, STDERR_FILENO);
  ::close(file);
}

// Before any thread starts, so that all inherit the mask and only sigwait sees these.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace

ExitCode NodeCommand::run() const {
  tame_allocator();
  const sigset_t stop_signals = block_stop_signals();
  const NodeConfig config = make_config(*this);
  const File lock = lock_folder(config.data);
  if (!log.empty()) redirect_output(log);
  if (!pid_file.empty()) std::ofstream(pid_file) << ::getpid() << '\n';
  spdlog::set_pattern(fmt::format("%Y-%m-%d %H:%M:%S.%e %l {} %v", id));
  spdlog::cfg::load_env_levels();

  const Node node(config);
  spdlog::info("started at {} with {} and {} compute threads", config.address.text(),
               format_bytes(memory), threads);
  int signal = 0;
  sigwait(&stop_signals, &signal);
  spdlog::info("stopping");
  return ExitCode::kSuccess;
}

ExitCode RecoverCommand::run() const {
  std::vector<std::string> nodes;
  for (const Address& address : parse_addresses(addresses)) nodes.push_back(address.text());
  Path secret_path = secret_file;
  if (!folder.empty()) {
    const ClusterFolder cluster(folder);
    for (const LocalNode& node : cluster.read_nodes()) nodes.push_back(node.address);
    secret_path = cluster.secret_file();
  }
  if (nodes.empty() || secret_path.empty()) {
    throw Refused("name a cluster with --dir, or with --address and --secret-file");
  }

  const std::string secret = read_secret(secret_path);
  const RecoveryPlan plan = plan_recovery(nodes, secret);
  fmt::print("{}\n{}\n", plan.findings, plan.risk);
  if (!accept_the_risk) throw Refused("nothing was changed; to go on, add --accept-the-risk");
  force_recovery(plan, secret);
  fmt::print("The ledger continues from the log of {}.\n", plan.survivor);
  return ExitCode::kSuccess;
}

}  // namespace harrow
