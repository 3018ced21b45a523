#include "cli/doctor/doctor_command.h"

#include <algorithm>

#include "base/error.h"
#include "cli/cluster_folder.h"
#include "cli/doctor/host_checks.h"
#include "cli/doctor/peer_checks.h"
#include "node/api/json_forms.h"
#include "node/config.h"

namespace harrow {
namespace {

using namespace doctor;

const char* name_of(Health health) {
  return health == Health::kOk ? "ok" : health == Health::kWarning ? "warning" : "fault";
}

NodeCommand settings_of(const ClusterFolder& cluster) {
  NodeCommand node{.data = cluster.nodes_folder(),
                   .secret_file = cluster.secret_file(),
                   .admin_token_file = cluster.token_file()};
  for (const LocalNode& member : cluster.read_nodes()) {
    if (member.voter) node.voters.push_back(member.address);
  }
  return node;
}

Findings examine_peers(const NodeCommand& node) try {
  std::vector<Address> known = parse_node_addresses(node.voters);
  std::ranges::copy(parse_node_addresses(node.contacts), std::back_inserter(known));
  HttpClient client({.token = read_secret(node.secret_file)});
  return check_peers(client, known);
} catch (const std::exception& error) {
  return {{"peers", Health::kFault, error.what(), "correct `voters`, `contacts` or `secret-file`"}};
}

Findings examine(const NodeCommand& node) {
  Findings findings{check_vector_instructions(), check_blas(), check_descriptors(), check_etcd()};
  if (node.memory > 0) findings.push_back(check_memory(node.memory));
  if (!node.data.empty()) findings.push_back(check_disk(node.data, node.disk, node.memory));
  for (const Path& file : {node.secret_file, node.admin_token_file}) {
    if (!file.empty()) findings.push_back(check_secret(file));
  }
  if (!node.voters.empty()) std::ranges::move(examine_peers(node), std::back_inserter(findings));
  return findings;
}

void print_text(const Findings& findings) {
  for (const Finding& finding : findings) {
    fmt::print("{:8} {:12} {}\n", name_of(finding.health), finding.check, finding.found);
    if (!finding.remedy.empty()) fmt::print("{:21} -> {}\n", "", finding.remedy);
  }
}

void print_json(const Findings& findings) {
  nlohmann::json list;
  for (const Finding& finding : findings) {
    list.push_back({{"check", finding.check},
                    {"health", name_of(finding.health)},
                    {"found", finding.found},
                    {"remedy", finding.remedy}});
  }
  fmt::print("{}\n", to_text({{"findings", list}}));
}

}  // namespace

ExitCode DoctorCommand::run() const {
  const Findings findings = examine(folder.empty() ? node : settings_of(ClusterFolder(folder)));
  format == Format::kJson ? print_json(findings) : print_text(findings);
  std::fflush(stdout);
  const auto fault = std::ranges::find(findings, Health::kFault, &Finding::health);
  if (fault != findings.end()) throw Error("the check of {} found a fault", fault->check);
  return ExitCode::kSuccess;
}

}  // namespace harrow
