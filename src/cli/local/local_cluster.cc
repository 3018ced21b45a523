#include "cli/local/local_cluster.h"

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "base/own_folder.h"
#include "cli/local/cluster_folder.h"
#include "cli/local/launch.h"
#include "cli/local/new_nodes.h"
#include "cli/local/unclaimed_work.h"
#include "cli/tunables.h"
#include "ledger/roster.h"
#include "ledger/voters/birthmark.h"
#include "node/config.h"

namespace harrow {
namespace {

bool has_word(const CommandLine& command, std::string_view word) {
  return std::ranges::find(command, word) != command.end();
}

// A node or an etcd member whose data is in `folder`, and not an editor that has a log open. If
// the folder has been renamed, only their open files tell.
bool works_in(pid_t process, const CommandLine& command, const Path& folder) {
  const bool is_node = command.size() > 1 && command[1] == "node" && has_word(command, "--data");
  const bool is_etcd = Path(command[0]).filename() == "etcd";
  const std::string inside = folder.string() + "/";
  const auto names_it = [&](const std::string& word) {
    return word.starts_with(inside) || word.starts_with("--data-dir=" + inside);
  };
  return (is_node || is_etcd) &&
         (std::ranges::any_of(command, names_it) || has_file_open_in(process, folder));
}

void stop_nodes(const ClusterFolder& folder, const std::vector<LocalNode>& nodes) {
  // Founders go last, so that the others can still tell the ledger that they leave.
  std::vector<std::string> founders;
  for (const LocalNode& node : nodes) {
    if (node.voter) founders.push_back(node.data);
  }
  const auto is_ours = [&](pid_t process, const CommandLine& command) {
    return works_in(process, command, folder.nodes_folder());
  };
  const auto goes_first = [&](pid_t process, const CommandLine& command) {
    return is_ours(process, command) && has_word(command, "node") &&
           std::ranges::find_first_of(command, founders) == command.end();
  };
  // With no node left to hand over to, they are told to stop at once.
  end_processes(goes_first, SIGINT, kStopGrace);
  end_processes(is_ours, SIGINT, kStopGrace);
}

void stop_parent_watch(const ClusterFolder& folder) {
  const auto is_watch = [&](pid_t, const CommandLine& command) {
    return has_word(command, "down") && has_word(command, "--after") &&
           has_word(command, folder.path().string());
  };
  end_processes(is_watch, SIGTERM, kStopGrace);
}

void start_parent_watch(const ClusterFolder& folder, pid_t parent) {
  start_detached({own_program(), "down", "--discard", "--dir", folder.path(), "--after",
                  std::to_string(parent)},
                 "/dev/null");
}

std::vector<LocalNode> create_cluster(const UpCommand& up, const ClusterFolder& folder) {
  if (folder.holds_cluster()) {
    throw Refused("{} holds a cluster already; start it without --nodes, or take it down first",
                  folder.path().string());
  }
  check_memory_cap(up.resources.memory);
  if (up.racks > up.nodes) throw Refused("{} nodes cannot fill {} racks", *up.nodes, *up.racks);
  std::vector<LocalNode> nodes = describe_nodes(up, folder);
  folder.create(nodes, up.allow_http ? Scheme::kPlain : Scheme::kTls);
  for (LocalNode& node : nodes) std::erase(node.command, kRejoinFlag);
  return nodes;
}

std::vector<LocalNode> reopen_cluster(const UpCommand& up, const ClusterFolder& folder) {
  check_not_planted(folder.description_file());  // We are about to run the commands in it.
  std::vector<LocalNode> nodes = folder.read_nodes();
  check_racks_of_kept_nodes(up, nodes);
  for (const LocalNode& node : nodes) {
    check_flags_of_kept_node(up, folder, node);
    if (!is_free(Address::parse(node.address))) {
      throw Refused("{} is in use, so node {} seems to be up already", node.address, node.id);
    }
  }
  folder.adopt();
  nodes = folder.read_nodes();
  for (LocalNode& node : nodes) {
    node.command.at(0) = own_program();  // The one that made the folder may have gone.
    std::filesystem::create_directories(Path(node.log).parent_path());
    // A cluster that is too small to take jobs has none to lose, and would not start from a copy.
    const Path ledger = Path(node.data) / "ledger";
    const Roster roster = RosterKeeper(ledger / "roster").get().value_or(Roster{});
    if (nodes.size() < kLeastNodes && !roster.has_grown()) remove(ledger / kBirthmarkFile);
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
      nodes ? create_cluster(*this, cluster) : reopen_cluster(*this, cluster);
  try {
    if (parent) start_parent_watch(cluster, *parent);
    Launch launch(cluster);
    for (const LocalNode& node : members) launch.start(node);
    launch.wait_until_ready();
    if (members.size() >= kLeastNodes) launch.wait_for_rates();
  } catch (const std::exception&) {
    DownCommand{.folder = folder, .keep_data = !nodes, .discard = nodes.has_value()}.run();
    throw;
  }

  if (format == Format::kJson) {
    fmt::print("{}", read_file(cluster.description_file()));
  } else {
    fmt::print("{} nodes are ready, the first at {}. To use them:\n  export HARROW_DIR={}\n",
               members.size(), members.front().address, cluster.path().string());
    const Path authority = cluster.certificates().authority_file();
    fmt::print("To watch them, open {}://{}/ and paste the token from {}\n",
               exists(authority) ? "https" : "http", members.back().address,
               cluster.token_file().string());
    if (exists(authority))
      fmt::print("Browsers and curl verify them with {}\n", authority.string());
  }
  return ExitCode::kSuccess;
}

ExitCode DownCommand::run() const {
  const ClusterFolder cluster(folder);
  // Read before the wait, since the parent may take the folder with it.
  const std::vector<LocalNode> nodes = cluster.read_nodes();
  if (after) wait_for_exit(*after);
  const bool replaced =
      cluster.holds_cluster() && cluster.read_nodes().at(0).address != nodes.at(0).address;
  if (replaced) return ExitCode::kSuccess;
  // Or a parent that ends with its nodes would have the data removed.
  if (!discard) stop_parent_watch(cluster);
  stop_nodes(cluster, nodes);
  stop_parent_watch(cluster);  // Last, so that it finishes the work if this is interrupted.
  if (keep_data) return ExitCode::kSuccess;
  if (const auto reason = discard ? std::nullopt : reason_to_keep(nodes)) {
    fmt::print(
        "The cluster is stopped, but its data is kept, since {0}.\n"
        "To start it again: harrow up --dir {1}\n"
        "To remove it all:  harrow down --discard --dir {1}\n",
        *reason, cluster.path().string());
  } else {
    cluster.remove();
  }
  return ExitCode::kSuccess;
}

}  // namespace harrow
