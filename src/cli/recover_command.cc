#include "cli/recover_command.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "cli/local/cluster_folder.h"
#include "cli/recovery_doubts.h"
#include "node/config.h"

namespace harrow {

ExitCode RecoverCommand::run() const {
  std::vector<std::string> nodes;
  for (const Address& address : resolve_node_addresses(addresses)) nodes.push_back(address.text());
  Path secret_path = secret_file;
  HttpClientOptions access;
  if (!certificates.empty()) {
    secret_path = CertificateFolder{certificates}.secret_file();
    access.trust = read_trust(CertificateFolder{certificates}.authority_file());
  }
  if (!folder.empty()) {
    const ClusterFolder cluster(folder);
    for (const LocalNode& node : cluster.read_nodes()) nodes.push_back(node.address);
    secret_path = cluster.secret_file();
    access.trust = cluster.trust();
  }
  if (nodes.empty() || secret_path.empty()) {
    throw Refused("name a cluster with --dir, or with --address and --certificates");
  }

  access.token = read_secret(secret_path);
  require_privacy(access, parse_node_addresses(nodes));
  MeantCluster meant{.founders = resolve_node_addresses(founders, false),
                     .contacts = resolve_node_addresses(contacts, false)};
  if (!node_folder.empty()) meant.stamp = ClusterStamp(node_folder / "cluster").get();
  RecoveryPlan plan = plan_recovery(nodes, access, meant);
  HttpClient client(keeping_to(plan.cluster, access));
  Testimonies testimonies = ask_for_testimonies(client, plan);
  // A node that takes no part may not find the new ledger in time to put back what it holds.
  const std::size_t named = nodes.size();
  for (const auto& [node, testimony] : testimonies) {
    if (!plan.reports.contains(node)) nodes.push_back(node.text());
  }
  if (nodes.size() > named) {
    plan = plan_recovery(nodes, access, meant);
    testimonies = ask_for_testimonies(client, plan);
  }
  fmt::print("{}\n{}\n", plan.findings, plan.risk);
  if (!accept_the_risk) throw Refused("nothing was changed; to go on, add --accept-the-risk");
  fmt::print("The ledger {} {}. It takes changes once four nodes vote.\n",
             plan.anew ? "has been rebuilt from the nodes' disks, at" : "continues from the log of",
             force_recovery(plan, access));
  const std::vector<std::string> doubts = doubts_after(client, plan, testimonies);
  if (doubts.empty()) return ExitCode::kSuccess;
  print_failure(fmt::format("{}; start the nodes that are off, and they put back what they hold",
                            fmt::join(doubts, "; ")));
  return ExitCode::kFailure;
}

}  // namespace harrow
