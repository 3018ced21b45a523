#include "ledger/testing/test_cluster.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <numeric>

#include "ledger/etcd/member_client.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"
#include "ledger/voters/birthmark.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kVoters = 5;

// In a process group of its own.
pid_t spawn(std::vector<std::string> words, const Path& log) {
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, 1, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, 1, 2);
  posix_spawnattr_t options;
  posix_spawnattr_init(&options);
  posix_spawnattr_setflags(&options, POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, arguments[0], &files, &options, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&options);
  HARROW_CHECK(error == 0);
  return pid;
}

}  // namespace

TestCluster::TestCluster(std::vector<std::string> hosts)
    : hosts_(std::move(hosts)), addresses_(random_loopback_addresses(hosts_.size())) {}

TestCluster::~TestCluster() {
  kill(all());
}

void TestCluster::start(const Nodes& nodes) {
  const Path program = fs::read_symlink("/proc/self/exe").replace_filename("ledger_test_node");
  for (const std::size_t node : nodes) {
    HARROW_CHECK(!running_.contains(node));
    std::vector<std::string> words = {program, folder(node), hosts_[node], address(node).text()};
    for (std::size_t founder = 0; founder < kVoters; ++founder) {
      words.push_back(address(founder).text());
    }
    running_[node] = spawn(words, folder(node) += ".log");
  }
}

void TestCluster::kill(const Nodes& nodes) {
  for (const std::size_t node : nodes) {
    if (running_.contains(node)) ::kill(running_[node], SIGKILL);
  }
  for (const std::size_t node : nodes) {
    if (const auto ended = running_.extract(node)) waitpid(ended.mapped(), nullptr, 0);
    HARROW_CHECK(eventually([&] { return MemberClient(gateway_, address(node)).probe().refused; }));
  }
}

void TestCluster::signal(std::size_t node, int number) {
  ::kill(-running_.at(node), number);
}

void TestCluster::signal_node_alone(std::size_t node, int number) {
  ::kill(running_.at(node), number);
}

void TestCluster::wipe(std::size_t node) {
  fs::remove_all(folder(node));
}

// A process that was sent SIGSTOP still ends the system calls that it is in, which may rename
// files.
void TestCluster::save_disk(std::size_t node) {
  for (int tries_left = 5;; --tries_left) {
    fs::remove_all(folder(node) += ".saved");
    try {
      return fs::copy(folder(node), folder(node) += ".saved", fs::copy_options::recursive);
    } catch (const fs::filesystem_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory || tries_left == 0) throw;
    }
  }
}

void TestCluster::roll_back(std::size_t node) {
  put_back_copy(node);
  fs::remove(folder(node) / kBirthmarkFile);
}

void TestCluster::put_back_copy(std::size_t node) {
  wipe(node);
  fs::rename(folder(node) += ".saved", folder(node));
}

TestCluster::Nodes TestCluster::all() const {
  Nodes nodes(hosts_.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

TestCluster::Nodes TestCluster::settle() {
  std::optional<Nodes> voters;
  if (!eventually([&] { return (voters = settled_voters()).has_value(); })) {
    throw Error("the voters did not settle\n{}", logs());
  }
  return *voters;
}

std::optional<TestCluster::Nodes> TestCluster::settled_voters() {
  const auto entry = ledger_.get(kRosterKey);
  if (!entry) return std::nullopt;
  const auto roster = decode<Roster>(entry->value);
  Nodes voters;
  for (const Member& member : roster.members) {
    const std::size_t node = std::ranges::find(addresses_, member.node) - addresses_.begin();
    const auto status = MemberClient(gateway_, member.node).probe().status;
    if (member.learner || !status || status->id != member.id) return std::nullopt;
    voters.insert(status->leads() ? voters.begin() : voters.end(), node);
  }
  const bool settled = voters.size() == kVoters && address(voters[0]) == roster.leader;
  return settled ? std::optional(voters) : std::nullopt;
}

VoterReport TestCluster::report(std::size_t node) {
  return call(client_, address(node), AskReport{});
}

std::string TestCluster::diagnosis(std::size_t node) {
  return call(client_, address(node), AskRoster{}).diagnosis;
}

std::string TestCluster::logs() const {
  std::string text;
  for (const std::size_t node : all()) {
    for (const Path& log : {folder(node) += ".log", folder(node) / "member" / "etcd.log"}) {
      if (!fs::exists(log)) continue;
      const std::string lines = read_file(log);
      text += fmt::format("---- {} {}\n{}", address(node).text(), log.string(),
                          lines.substr(lines.size() - std::min(lines.size(), 4 * KiB)));
    }
  }
  return text;
}

}  // namespace harrow
