#include "ledger/cluster_stamp.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace harrow {
namespace {

constexpr char kClusterHeader[] = "harrow-cluster";
constexpr char kClusterComplaint[] = "different clusters";
constexpr std::string_view kBeforeOwnCluster = "the node that was called belongs to cluster ";

}  // namespace

std::string text_of(ClusterId cluster) {
  return cluster.value == 0 ? "none" : fmt::format("{:016x}", cluster.value);
}

ClusterStamp::ClusterStamp(Path file) : file_(std::move(file)) {
  try {
    id_ = decode<ClusterId>(read_file(file_)).value;
  } catch (const Error& error) {
    spdlog::debug("this folder belongs to no cluster yet: {}", error.what());
  }
}

void ClusterStamp::set(ClusterId cluster) {
  std::lock_guard lock(setting_);
  if (is_set()) return;
  try {
    write_file_durably(file_, encode(cluster));
  } catch (const Unavailable& error) {
    spdlog::warn("this folder's cluster is not recorded: {}", error.what());
  }
  id_ = cluster.value;
  spdlog::info("this folder now belongs to cluster {}", text_of(cluster));
}

std::string ClusterStamp::text() const {
  return text_of(get());
}

HttpHeaders ClusterStamp::headers() const {
  return {{kClusterHeader, text()}};
}

void ClusterStamp::check_caller(const HttpRequest& request) const {
  const auto caller = request.headers.find(kClusterHeader);
  if (!is_set() || caller == request.headers.end() || caller->second == text_of(get())) return;
  throw Unavailable("{}: {}{}, and its caller to {:.16}", kClusterComplaint, kBeforeOwnCluster,
                    text_of(get()), caller->second);
}

void ClusterStamp::check_peer(const HttpRequest& request) const {
  const auto caller = request.headers.find(kClusterHeader);
  if (caller != request.headers.end() && caller->second != text_of({})) check_caller(request);
}

bool is_cluster_complaint(std::string_view error) {
  return error.starts_with(kClusterComplaint);
}

HttpHeaders headers_of_no_cluster() {
  return {{kClusterHeader, text_of({})}};
}

std::string cluster_that_complains(std::string_view error) {
  const std::size_t at = error.find(kBeforeOwnCluster);
  if (!is_cluster_complaint(error) || at == error.npos) return "";
  error.remove_prefix(at + kBeforeOwnCluster.size());
  return std::string(error.substr(0, error.find(',')));
}

HttpClientOptions keeping_to(ClusterId cluster, HttpClientOptions access) {
  access.headers = [cluster] { return HttpHeaders{{kClusterHeader, text_of(cluster)}}; };
  return access;
}

std::map<Address, ClusterReply> ask_for_clusters(const HttpClientOptions& access,
                                                 const std::vector<Address>& nodes,
                                                 Seconds timeout) {
  HttpClient client(access);
  const auto answers = call_all(client, nodes, AskCluster{}, {timeout});
  std::map<Address, ClusterReply> replies;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const auto& reply = answers[i].reply;
    if (reply && reply->cluster != ClusterId{}) replies[nodes[i]] = *reply;
  }
  return replies;
}

std::optional<ClusterId> choose_cluster(const std::map<Address, ClusterReply>& replies,
                                        const std::vector<Address>& founders,
                                        const std::set<Address>& contacts, ClusterId if_tied) {
  struct Evidence {
    std::size_t same_founders = 0, contacts = 0, founders = 0;
    bool wins_a_tie = false;
    auto operator<=>(const Evidence&) const = default;
  };
  const auto is_founder = [&](const Address& node) {
    return std::ranges::count(founders, node) > 0;
  };
  std::map<ClusterId, Evidence> clusters;
  for (const auto& [node, reply] : replies) {
    if (reply.cluster.value == 0) continue;
    const std::size_t shared = std::ranges::count_if(reply.founders, is_founder);
    Evidence& evidence = clusters[reply.cluster];
    evidence.same_founders += 2 * shared > std::max(founders.size(), reply.founders.size());
    evidence.contacts += contacts.contains(node);
    evidence.founders += is_founder(node);
    evidence.wins_a_tie = reply.cluster == if_tied;
  }
  const auto best = std::ranges::max_element(clusters, {}, [](auto& one) { return one.second; });
  if (best == clusters.end()) return std::nullopt;
  const Evidence& evidence = best->second;
  if (evidence.same_founders + evidence.contacts == 0 && 2 * evidence.founders <= founders.size()) {
    return std::nullopt;
  }
  return best->first;
}

void check_stamp_with_founders(const HttpClientOptions& access,
                               const std::vector<Address>& founders,
                               const std::vector<Address>& contacts, ClusterId stamp,
                               IfBothFit if_both_fit, Seconds timeout) {
  std::vector<Address> known = founders;
  known.insert(known.end(), contacts.begin(), contacts.end());
  const std::map<Address, ClusterReply> replies = ask_for_clusters(access, known, timeout);
  std::map<Address, ClusterReply> own, others;
  for (const auto& [node, reply] : replies) (reply.cluster == stamp ? own : others)[node] = reply;
  if (!choose_cluster(others, founders, {})) return;
  const std::set<Address> named(contacts.begin(), contacts.end());
  if (choose_cluster(own, founders, named)) {
    const bool one_has_moved = others.size() == 1 && own.size() > 1;
    const bool fits_best =
        one_has_moved || choose_cluster(replies, founders, named, stamp) == stamp;
    if (fits_best && if_both_fit == IfBothFit::kGoByTheStamp) return;
    throw Unavailable(
        "the file fits different clusters, one at {} and one at {}; name only nodes of the one "
        "that you mean, with --address and no --config",
        own.begin()->first.text(), others.begin()->first.text());
  }
  throw Unavailable(
      "the file's `data` and `voters` belong to different clusters; run this on a host of the "
      "cluster that you mean, or name one of its nodes with --address and no --config");
}

}  // namespace harrow
