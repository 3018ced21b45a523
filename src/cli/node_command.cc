#include "cli/node_command.h"

#include <fcntl.h>
#include <signal.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <fstream>
#include <future>
#include <thread>

#include "base/error.h"
#include "base/machine/machine.h"
#include "base/own_folder.h"
#include "base/version.h"
#include "cli/certificates.h"
#include "cli/grace.h"
#include "cli/tunables.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/etcd_trial.h"
#include "ledger/etcd/member.h"
#include "node/crash_trace.h"
#include "node/folder_format.h"
#include "node/node.h"
#include "wire/distance.h"
#include "wire/socket.h"
#include "worker/speed_limit.h"

namespace harrow {
namespace {

// Debian resolves a machine's own name to 127.0.1.1, which would strand the node without a word.
void check_reachable(const NodeConfig& config) {
  if (config.address.is_loopback() &&
      !std::ranges::all_of(config.founders, &Address::is_loopback)) {
    throw Refused(
        "--address stands for {} here, which other hosts cannot reach; give an IP address",
        config.address.ip);
  }
}

// The ledger would refuse these too, but only in a node that has taken its folder.
void check_addresses(const NodeConfig& config) {
  etcd_addresses(config.address);
  for (const Address& founder : config.founders) etcd_addresses(founder);
}

// Besides its address: what a user is likely to type, also through a tunnel.
std::vector<std::string> aliases_of(const NodeCommand& command, Reach reach) {
  std::vector<std::string> aliases = command.aliases;
  const std::string as_given = command.address.substr(0, command.address.find(':'));
  for (const std::string& name : {as_given, command.host, host_name()}) {
    if (reach == Reach::kAnywhere && is_host_name(name)) aliases.push_back(name);
  }
  aliases.insert(aliases.end(), {"localhost", "127.0.0.1"});
  return aliases;
}

void set_up_tls(const NodeCommand& command, NodeConfig& config) {
  const CertificateFolder folder{command.certificates};
  read_trust(folder.authority_file());  // For its complaint, which is the clearest.
  folder.check_privacy();
  config.secret = read_secret(folder.secret_file());
  config.admin_token = read_secret(folder.token_file());
  config.trust = std::make_shared<Trust>(read_file(folder.authority_file()), config.secret);
  const Reach reach = config.trust->reach();
  config.credentials =
      http_credentials(config.secret, config.address.ip, aliases_of(command, reach));
  if (config.trust->vouches_for(*config.credentials)) return;
  if (reach == Reach::kLoopback && (!config.address.is_loopback() || !command.aliases.empty())) {
    throw Refused("{} is good only for loopback; remove it, and run `harrow certificates {}`",
                  folder.authority_file().string(), folder.path.string());
  }
  throw Refused("{} was not made from {}; copy the whole folder again",
                folder.authority_file().string(), folder.secret_file().string());
}

void set_up_plain(const NodeCommand& command, NodeConfig& config) {
  for (const Address& address : {config.listen, config.address}) {
    if (address.is_loopback()) continue;
    throw Refused(
        "listening on {} needs TLS: run `harrow certificates DIR` once, and give every node "
        "--certificates DIR",
        address.ip);
  }
  if (command.secret_file.empty() || command.admin_token_file.empty()) {
    throw Refused(
        "a node needs --certificates, or on loopback --secret-file and --admin-token-file");
  }
  check_not_planted(command.secret_file);
  check_not_planted(command.admin_token_file);
  config.secret = read_secret(command.secret_file);
  config.admin_token = read_secret(command.admin_token_file);
  if (!command.https && !command.resources.tcp_only) return;
  config.credentials =
      http_credentials(config.secret, config.address.ip, aliases_of(command, Reach::kLoopback));
  config.plain_http = PlainHttp::kAfterHello;
  if (command.resources.tcp_only) {
    config.trust = std::make_shared<Trust>(config.credentials->authority, config.secret);
  }
}

void check_listed_once(const std::vector<std::string>& texts) {
  for (const std::string& text : texts) {
    if (std::ranges::count(texts, text) > 1) throw Refused("{} is listed twice", text);
  }
}

// A name may have gone with its host, be unknown while that is off, or have passed to another host
// of the list. A node that has been in a cluster has its roster to go by, and a new one needs only
// one node to ask. But founding takes them all.
void find_founders(const NodeCommand& command, NodeConfig& config) {
  check_listed_once(command.voters);
  check_listed_once(command.contacts);
  const bool has_roster = std::filesystem::exists(config.data / "ledger" / "roster");
  config.contacts = resolve_node_addresses(command.contacts, false);
  config.founders = resolve_node_addresses(command.voters, !has_roster && config.contacts.empty());
  if (config.founders.size() == command.voters.size()) return;
  if (config.may_found && !has_roster && std::ranges::count(config.founders, config.address) > 0) {
    try {
      std::vector<std::string> resolved;
      for (const Address& voter : parse_node_addresses(command.voters)) {
        resolved.push_back(voter.text());
      }
      check_listed_once(resolved);
    } catch (const Refused& error) {
      throw Refused("{}; correct --voters, or add --rejoin if the cluster exists", error.what());
    }
  }
  config.may_found = false;
  if (config.founders.empty()) config.founders = {config.address};
}

NodeConfig make_config(const NodeCommand& command) {
  const NodeResources& resources = command.resources;
  const Bytes memory_cap = within_group_limit(resources.memory);
  check_memory_cap(memory_cap);
  const Address address = parse_node_address(command.address);
  NodeConfig config{
      .id = {command.id},
      .host = command.host,
      .rack = command.rack,
      .address = address,
      .listen = command.listen.empty() ? address : parse_node_address(command.listen, address.port),
      .tcp_only = resources.tcp_only,
      .may_found = !command.rejoin,
      .starts_closed = command.closed,
      .data = std::filesystem::absolute(command.data),
      .disk_budget = resources.disk.value_or(UINT64_MAX),
      .memory_cap = memory_cap,
      .threads = resources.threads,
      .host_cores = command.cores,
      .bound_cores = command.bind,
      .pinned = resources.pinned.rates()};
  if (resources.checkpoint_seconds) {
    config.checkpoint_interval = Seconds(*resources.checkpoint_seconds);
  }
  // A pace is set so that small jobs last.
  config.instant_flops =
      resources.instant_flops.value_or(resources.max_flops ? 0 : kDefaultInstantFlops);
  if (resources.queue_limit) config.queue_limit = *resources.queue_limit;
  find_founders(command, config);
  check_reachable(config);
  check_addresses(config);
  command.certificates.empty() ? set_up_plain(command, config) : set_up_tls(command, config);
  return config;
}

// A node that has just been killed holds its folder and port until its last thread has ended.
constexpr Seconds kFolderLockWait{10};

// Two nodes on one folder would pass for two copies of everything in it.
File lock_folder(const Path& data) {
  make_private_folder(data);  // Other users of the machine are strangers too.
  File folder = File::open(data);
  const auto deadline = Clock::now() + kFolderLockWait;
  while (::flock(folder.descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (Clock::now() >= deadline) throw Refused("another node is running on {}", data.string());
    std::this_thread::sleep_for(kFolderLockWait / 200);
  }
  return folder;
}

// The lock does not show that the port is free: the folder may be a new one.
void await_port(const Address& address) {
  const auto deadline = Clock::now() + kFolderLockWait;
  while (Socket::is_taken(address) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kFolderLockWait / 200);
  }
}

// Takes over both streams, so that what libraries and crashes print is kept too.
void redirect_output(const Path& log) {
  const int file = ::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (file < 0) throw Unavailable("cannot write to {}: {}", log.string(), std::strerror(errno));
  ::dup2(file, STDOUT_FILENO);
  ::dup2(file, STDERR_FILENO);
  ::close(file);
}

// The data folder is made before the log is opened, so the log may lie in it.
void check_writable(const Path& log, const Path& data) {
  namespace fs = std::filesystem;
  if (fs::is_directory(log)) throw Refused("{} is a folder", log.string());
  Path written = log;
  if (!fs::exists(log)) {
    const Path file = fs::is_symlink(log) ? log.parent_path() / fs::read_symlink(log) : log;
    written = fs::weakly_canonical(fs::absolute(file)).parent_path() / "";
    const bool is_to_be_made =
        (fs::weakly_canonical(data) / "").string().starts_with(written.string());
    if (is_to_be_made && !fs::exists(written)) return;
  }
  if (::access(written.c_str(), W_OK) == 0) return;
  throw Unavailable("cannot write to {}: {}", log.string(), std::strerror(errno));
}

void rotate_if_large(const Path& log) {
  std::error_code failure;
  if (std::filesystem::file_size(log, failure) < kLogLimit || failure) return;
  try {
    std::filesystem::rename(log, log.string() + ".previous");
    redirect_output(log);
  } catch (const std::exception& error) {
    spdlog::warn("the log could not be set aside: {}", error.what());
  }
}

// Before any thread starts, so that all inherit the mask and only run() sees these.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// Returns the signal.
int tend_log_until(const sigset_t& signals, const Path& log) {
  const timespec interval{.tv_sec = kLogCheckInterval.count()};
  while (true) {
    if (!log.empty()) rotate_if_large(log);
    if (const int signal = sigtimedwait(&signals, nullptr, &interval); signal > 0) return signal;
  }
}

void stop_at_once() {
  ::kill(::getpid(), SIGINT);
}

// A second SIGTERM changes nothing, since a batch system and a script may each send one.
// `failed` is final once the node has ended.
void hand_over_within(std::optional<double> seconds, Node& node, std::atomic<bool>& failed) {
  const auto grace = std::make_shared<Grace>(seconds, Clock::now());
  spdlog::info("handing over, for up to {} s", grace->longest().count());
  node.hand_over([grace] { grace->note_data_moves(Clock::now()); },
                 [&failed](bool succeeded) {
                   failed = !succeeded;
                   stop_at_once();
                 });
  sigset_t interrupt;
  sigemptyset(&interrupt);
  sigaddset(&interrupt, SIGINT);
  const timespec tick{.tv_nsec = 50'000'000};
  while (!grace->is_over(Clock::now()) && sigtimedwait(&interrupt, nullptr, &tick) < 0) {
  }
}

}  // namespace

void NodeCommand::check() const {
  const NodeConfig config = make_config(*this);
  check_not_planted(config.data);
  check_folder(config.data, config.id);
  if (!log.empty()) check_writable(log, config.data);
}

ExitCode NodeCommand::run() const {
  tame_allocator();
  const sigset_t stop_signals = block_stop_signals();
  NodeConfig config = make_config(*this);
  wire::loopback_counts_as_far = resources.tcp_only;
  if (resources.max_flops) {
    schedule::max_flops_per_second = *resources.max_flops * resources.threads;
  }
  find_etcd();  // Any node may be made a voter, and by then a refusal would harm the cluster.
  const File lock = lock_folder(config.data);
  await_port(config.listen);
  require_fit_etcd(config.address, config.data);
  if (!log.empty()) redirect_output(log);
  if (!pid_file.empty()) std::ofstream(pid_file) << ::getpid() << '\n';
  start_log(config.id, log_format);
  trace_crashes();
  claim_folder(config.data, config.id);

  std::promise<std::string> refusal;
  std::future<std::string> refused = refusal.get_future();
  config.turned_away = [&refusal](std::string reason) {
    refusal.set_value(std::move(reason));
    stop_at_once();
  };
  std::atomic<bool> hand_over_failed = false;
  std::optional<Node> node(config);
  spdlog::info("started at {} with {} and {} compute threads, as Harrow {}", config.address.text(),
               format_bytes(config.memory_cap), config.threads, own_version().text());
  if (tend_log_until(stop_signals, log) == SIGTERM && grace_seconds != 0.0) {
    hand_over_within(grace_seconds, *node, hand_over_failed);
  }
  if (refused.wait_for(Seconds::zero()) == std::future_status::ready) {
    throw Incompatible("{}", refused.get());
  }
  spdlog::info("stopping");
  node.reset();
  return hand_over_failed ? ExitCode::kUnavailable : ExitCode::kSuccess;
}

}  // namespace harrow
