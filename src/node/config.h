// What a node is told when it starts.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/ids.h"
#include "plan/rates.h"
#include "wire/address.h"
#include "wire/http.h"
#include "wire/tls/trust.h"

namespace harrow {

// A cluster has this many voters, and refuses jobs with fewer nodes.
inline constexpr std::size_t kLeastNodes = 5;

inline constexpr std::uint16_t kDefaultPort = 7411;

// Unfinished jobs, beyond which submissions must wait. Each takes the allocator 4.5 KiB.
inline constexpr unsigned kDefaultQueueLimit = 1000;

// A job of up to so many flops, a tenth of a second's work, is contracted by the node that gets it.
inline constexpr double kDefaultInstantFlops = 1e9;

struct NodeConfig {
  NodeId id;
  std::string host;  // Nodes with the same one fail together.
  std::string rack;  // So do those with the same one of these, unless it is empty.
  Address address;   // As others reach it.
  Address listen;
  bool tcp_only = false;          // Even to the nodes of its own host.
  std::vector<Address> founders;  // The first voters.
  std::vector<Address> contacts;  // Other nodes that know who the voters are.
  bool may_found = true;
  bool starts_closed = false;

  Path data;
  Bytes disk_budget = 0;
  Bytes memory_cap = 0;
  unsigned threads = 1;
  unsigned host_cores = 1;
  std::vector<unsigned> bound_cores;  // For its work in gangs. Empty for any.
  std::optional<Seconds> checkpoint_interval;
  std::size_t queue_limit = kDefaultQueueLimit;
  double instant_flops = kDefaultInstantFlops;
  Rates pinned;  // Those that it knows take the place of measured ones.

  std::string secret;
  std::string admin_token;
  // Without these the node serves only plain HTTP, and so only on loopback.
  std::optional<Credentials> credentials;
  PlainHttp plain_http = PlainHttp::kRefused;
  // With it, all that the node sends to other nodes is encrypted. It needs credentials too.
  std::shared_ptr<const Trust> trust;

  // Is told why, from another thread, if the cluster has another format. Must not block.
  std::function<void(std::string)> turned_away = [](const std::string&) {};
};

// What the node spends on TLS with its peers, out of the memory that it holds back from gangs.
Bytes tls_memory(const NodeConfig& config);
// The same for any node of this cap that has TLS.
Bytes tls_memory(Bytes cap);

// These throw Refused, or Unavailable if no name server answers.
Address parse_node_address(const std::string& text, std::uint16_t default_port = kDefaultPort);
std::vector<Address> parse_node_addresses(const std::vector<std::string>& texts);
// Leaves out, with a warning, the names that stand for no address now: a host may have been
// retired. Throws only if one is malformed, or if `required` and no name is left.
std::vector<Address> resolve_node_addresses(const std::vector<std::string>& texts,
                                            bool required = true);
std::string read_secret(const Path& file);
void check_memory_cap(Bytes cap);

}  // namespace harrow
