#include "cli/doctor/doctor_command.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "cli/doctor/host_checks.h"
#include "cli/doctor/peer_checks.h"
#include "cli/local/cluster_folder.h"
#include "node/api/json_forms.h"
#include "node/config.h"

namespace harrow {
namespace {

using namespace doctor;

const char* name_of(Health health) {
  return health == Health::kOk ? "ok" : health == Health::kWarning ? "warning" : "fault";
}

void append(Findings& findings, const Findings& more) {
  findings.insert(findings.end(), more.begin(), more.end());
}

std::optional<Bytes> size_given_to(const LocalNode& node, std::string_view name) {
  const auto flag = std::ranges::find(node.command, name);
  return node.command.end() - flag > 1 ? std::optional(parse_bytes(flag[1])) : std::nullopt;
}

Findings examine_local_cluster(const ClusterFolder& cluster) {
  std::vector<Address> founders, others;
  Findings disks;
  for (const LocalNode& node : cluster.read_nodes()) {
    (node.voter ? founders : others).push_back(Address::parse(node.address));
    disks.push_back(check_disk(node.data, size_given_to(node, "--disk"),
                               size_given_to(node, "--memory").value_or(0)));
  }
  Findings findings;
  if (!disks.empty()) findings.push_back(std::ranges::max(disks, {}, &Finding::health));
  const HttpClientOptions access{.token = read_secret(cluster.secret_file()),
                                 .trust = cluster.trust()};
  append(findings, check_peers(access, founders, others, {}));
  return findings;
}

HttpClientOptions access_of(const NodeCommand& node) {
  if (node.certificates.empty()) return {.token = read_secret(node.secret_file)};
  const CertificateFolder folder{node.certificates};
  return {.token = read_secret(folder.secret_file()), .trust = read_trust(folder.authority_file())};
}

// A running node holds its folder's lock.
bool may_be_running(const Path& data) {
  if (data.empty()) return true;
  const int folder = ::open(data.c_str(), O_RDONLY | O_CLOEXEC);
  if (folder < 0) return errno != ENOENT;
  const bool is_locked = ::flock(folder, LOCK_SH | LOCK_NB) != 0;
  ::close(folder);
  return is_locked;
}

// The probe shares its port and does not listen, so it keeps no node from starting.
void check_own_address(const Address& address, const Path& data) {
  sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(address.port)};
  if (::inet_pton(AF_INET, address.ip.c_str(), &local.sin_addr) != 1) return;
  const int probe = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int yes = 1;
  ::setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const int error = ::bind(probe, reinterpret_cast<sockaddr*>(&local), sizeof local) ? errno : 0;
  ::close(probe);
  if (error == EADDRNOTAVAIL) {
    throw Refused("this host does not have the address {} to listen on", address.ip);
  }
  if (error == EADDRINUSE && !may_be_running(data)) {
    throw Refused("another program listens at {}; end it, or choose another port", address.text());
  }
}

Findings examine_settings_and_peers(const DoctorCommand& command) try {
  const NodeCommand& node = command.node;
  if (node.voters.empty()) throw Refused("'voters' is not set");
  if (command.has_file && node.data.empty()) throw Refused("'data' is not set");
  node.check();
  const Address own = parse_node_address(node.address);
  check_own_address(node.listen.empty() ? own : parse_node_address(node.listen, own.port),
                    node.data);
  const std::vector<Address> founders = resolve_node_addresses(node.voters, false);
  const std::vector<Address> contacts = resolve_node_addresses(node.contacts, false);
  const HttpClientOptions access = access_of(node);
  require_privacy(access, founders);
  require_privacy(access, contacts);
  const ClusterId stamp =
      node.data.empty() ? ClusterId{} : ClusterStamp(node.data / "cluster").get();
  Findings findings{{"settings", Health::kOk, "a node would start with them"}};
  append(findings, check_peers(access, founders, contacts, stamp));
  return findings;
} catch (const std::exception& error) {
  return {{"settings", Health::kFault, error.what(), "a node cannot start until this is mended"}};
}

Findings examine(const DoctorCommand& command) {
  const NodeCommand& node = command.node;
  const NodeResources& resources = node.resources;
  Findings findings{check_vector_instructions(), check_blas(), check_descriptors(), check_etcd()};
  if (resources.memory > 0) findings.push_back(check_memory(resources.memory));
  if (!node.data.empty()) {
    findings.push_back(check_disk(node.data, resources.disk, resources.memory));
  }
  if (command.has_file || !node.voters.empty()) {
    append(findings, examine_settings_and_peers(command));
  }
  if (!command.folder.empty()) {
    append(findings, examine_local_cluster(ClusterFolder(command.folder)));
  }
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
  const Findings findings = examine(*this);
  format == Format::kJson ? print_json(findings) : print_text(findings);
  std::fflush(stdout);
  const auto fault = std::ranges::find(findings, Health::kFault, &Finding::health);
  if (fault != findings.end()) throw Error("the check of {} found a fault", fault->check);
  return ExitCode::kSuccess;
}

}  // namespace harrow
