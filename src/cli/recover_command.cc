#include "cli/recover_command.h"

#include <ranges>

#include "base/error.h"
#include "base/rest.h"
#include "cli/local/cluster_folder.h"
#include "ledger/tunables.h"
#include "ledger/voters/recovery.h"
#include "node/archive/holdings.h"
#include "node/archive/tunables.h"
#include "node/config.h"

namespace harrow {
namespace {

constexpr LeaseId kNoNeedToWait{-1};

using Testimonies = std::map<Address, archive::Testimony>;

// A node of an earlier release has none, and is taken to have its disk and to need no waiting for.
Testimonies ask_for_testimonies(HttpClient& client, const RecoveryPlan& plan) {
  const auto answering = std::views::keys(plan.reports);
  const std::vector<Address> nodes(answering.begin(), answering.end());
  const auto answers = call_all(client, nodes, archive::AskForTestimony{}, {kDiskOrderTimeout});
  Testimonies testimonies;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (const auto& reply = answers[i].reply) {
      testimonies[nodes[i]] = *reply;
    } else if (is_unknown_call(answers[i].error)) {
      testimonies[nodes[i]] = {.has_served = true, .reviewed_under = kNoNeedToWait};
    }
  }
  return testimonies;
}

// The ledger does not wait for a node that is slow to register, but what only that one holds is
// not back until it has.
std::string doubt_about_nodes(HttpClient& client, const RecoveryPlan& plan,
                              const Testimonies& before) {
  std::string doubt = archive::doubt_from(plan.reports, before);
  if (!doubt.empty()) return doubt;
  Testimonies heard;
  const auto began = Clock::now();
  do {
    for (const auto& [node, now] : ask_for_testimonies(client, plan)) {
      if (!before.contains(node) || now.reviewed_under == LeaseId{}) continue;
      const archive::Testimony& then = before.at(node);
      if (now.reviewed_under != then.reviewed_under || now.reviewed_under == kNoNeedToWait) {
        heard[node] = then;
      }
    }
    doubt = archive::doubt_from(plan.reports, heard);
  } while (!doubt.empty() && Clock::now() - began < archive::kLateHolderPatience &&
           rest(kRetryInterval, {}));
  return doubt;
}

// What the nodes' counts show to be missing. Empty if nothing.
std::string doubt_about_counts(HttpClient& client, const RecoveryPlan& plan) {
  std::optional<std::string> missing;
  std::string failure;
  for (auto node = plan.nodes.begin(); !missing && node != plan.nodes.end(); ++node) {
    try {
      missing = call(client, Address::parse(*node), archive::AskWhatIsMissing{});
    } catch (const Error& error) {
      // Nodes of an earlier release have kept no counts.
      if (!is_unknown_call(error.what())) failure = error.what();
    }
  }
  if (missing && !missing->empty()) {
    return fmt::format("at least {} could not be restored", *missing);
  }
  if (!missing && !failure.empty()) {
    return fmt::format("no node says whether all was restored ({})", failure);
  }
  return "";
}

}  // namespace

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
  const RecoveryPlan plan = plan_recovery(nodes, access, meant);
  fmt::print("{}\n{}\n", plan.findings, plan.risk);
  if (!accept_the_risk) throw Refused("nothing was changed; to go on, add --accept-the-risk");
  HttpClient client(keeping_to(plan.cluster, access));
  const Testimonies testimonies = ask_for_testimonies(client, plan);
  fmt::print("The ledger {} {}. It takes changes once four nodes vote.\n",
             plan.anew ? "has been rebuilt from the nodes' disks, at" : "continues from the log of",
             force_recovery(plan, access));
  std::string doubt = doubt_about_counts(client, plan);
  if (doubt.empty()) doubt = doubt_about_nodes(client, plan, testimonies);
  if (doubt.empty()) return ExitCode::kSuccess;
  print_failure(doubt + "; start the nodes that are off, and they put back what they hold");
  return ExitCode::kFailure;
}

}  // namespace harrow
