#include "cli/client/cluster_client.h"

#include <algorithm>
#include <random>
#include <thread>

#include "base/error.h"
#include "cli/local/cluster_folder.h"
#include "cli/tunables.h"
#include "node/config.h"

namespace harrow {
namespace {

using nlohmann::json;

constexpr Seconds kNoTimeout = std::chrono::days(7);

std::string token_of(const ClusterAccess& access) {
  if (!access.token_file.empty()) return read_secret(access.token_file);
  if (access.folder.empty()) {
    throw Refused("name a cluster with --dir, or with --address and --token-file");
  }
  const ClusterFolder folder(access.folder);
  folder.read_nodes();  // For its clearer complaint when there is no cluster.
  return read_secret(folder.token_file());
}

std::shared_ptr<const Trust> trust_of(const ClusterAccess& access) {
  const bool only_folder = !access.folder.empty() && access.addresses.empty();
  if (!access.ca_file.empty() && !only_folder) return read_trust(access.ca_file);
  return access.folder.empty() ? nullptr : ClusterFolder(access.folder).trust();
}

std::vector<Address> addresses_of(const ClusterAccess& access) {
  std::vector<Address> addresses = resolve_node_addresses(access.addresses);
  if (!addresses.empty()) return addresses;
  if (access.folder.empty()) throw Refused("name a node of the cluster with --address");
  for (const LocalNode& node : ClusterFolder(access.folder).read_nodes()) {
    addresses.push_back(Address::parse(node.address));
  }
  return addresses;
}

HttpClientOptions options_of(const ClusterAccess& access) {
  HttpClientOptions options{.token = token_of(access), .trust = trust_of(access)};
  require_privacy(options, addresses_of(access));
  return options;
}

// Throws unless another node might answer otherwise.
void throw_if_final(const HttpResult& result) {
  if (result.failure) return;
  if (result.status == 400 || result.status == 413) {
    throw Refused("{}", result.error_message());
  }
  constexpr std::array kFinal{401, 403, 404, 409, 500};
  if (std::ranges::count(kFinal, result.status) > 0) throw Error("{}", result.error_message());
}

}  // namespace

ClusterClient::ClusterClient(const ClusterAccess& access)
    : client_(options_of(access)),
      uses_tls_(trust_of(access) != nullptr),
      nodes_(addresses_of(access)),
      patience_(access.patience_seconds) {
  std::ranges::shuffle(nodes_, std::random_device());
}

void ClusterClient::discover_nodes() {
  const json reply = request("GET", "/v1/nodes");
  for (const json& node : reply.at("nodes")) {
    const Address address = Address::parse(node.at("address").get<std::string>());
    if (!uses_tls_ && !address.is_loopback()) continue;  // We have come through a tunnel.
    if (node.at("alive").get<bool>() && std::ranges::count(nodes_, address) == 0) {
      nodes_.push_back(address);
    }
  }
  std::shuffle(nodes_.begin() + 1, nodes_.end(), std::random_device());
}

json ClusterClient::request(const std::string& method, const std::string& target) {
  const auto make_call = [&] {
    return HttpCall{.method = method, .target = target, .reply_limit = 1 * GiB};
  };
  return json::parse(send(make_call).body);
}

HttpResult ClusterClient::send(const std::function<HttpCall()>& make_call,
                               const std::function<void()>& check) {
  std::optional<Clock::time_point> failing_since;
  std::vector<HttpResult> untrusted;  // In this round of the nodes.
  for (std::size_t attempts = 1;; ++attempts) {
    HttpResult result = send_while_alive(make_call());
    try {
      if (result.ok() && check) check();
    } catch (const Corrupt&) {
      result.failure = std::current_exception();
    }
    if (result.ok()) return result;
    is_untrusted(result) ? untrusted.push_back(result) : throw_if_final(result);
    // One impostor is no reason to give up. If no node serves and most seem so, our token or our
    // ca.pem is wrong.
    if (attempts % nodes_.size() == 0) {
      if (2 * untrusted.size() > nodes_.size()) {
        throw_if_final(untrusted.back());
        throw Refused("{}; check --ca-file", untrusted.back().error_message());
      }
      untrusted.clear();
    }

    if (!failing_since) failing_since = Clock::now();
    if (Clock::now() - *failing_since > patience_) {
      throw Unavailable("no node served the request in {} s; the last one tried, {}: {}",
                        patience_.count(), nodes_.front().text(), result.error_message());
    }
    std::ranges::rotate(nodes_, nodes_.begin() + 1);
    if (attempts % nodes_.size() == 0) std::this_thread::sleep_for(kRoundPause);
  }
}

HttpResult ClusterClient::send_while_alive(HttpCall call) {
  call.to = nodes_.front();
  call.timeout = kNoTimeout;
  HttpBatch batch(client_);
  batch.start(0, std::move(call));
  while (true) {
    if (auto finished = batch.next(kProbePeriod)) return std::move(finished->result);
    if (batch.silence(0) < kProbePeriod / 2) continue;
    try {
      client_.send({.to = nodes_.front(), .target = "/v1/health", .timeout = kProbePeriod});
    } catch (const Unavailable&) {
      return {.failure = std::current_exception()};
    }
  }
}

}  // namespace harrow
