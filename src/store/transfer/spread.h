// Puts several parts (the copies of a blob, the shards of a capture) each on a node of its own, as
// far apart as wire/placement.h can among those that answer. A node that fails is replaced at
// once. If one lags, the request is hedged: the part is also sent to a *rival* node, and the first
// to finish holds it. Nodes that are being drained come last.
#pragma once

#include <set>

#include "wire/http_client.h"

namespace harrow::store {

struct SpreadTask {
  std::size_t parts = 0;
  std::vector<Peer> candidates;  // Distinct. Among equally good hosts, earlier ones come first.
  // The request that stores `part` on `peer`, or nothing if it is there already.
  std::function<std::optional<HttpCall>(std::size_t part, const Peer& peer)> request;
  Seconds patience;       // Of silence, before the first rival. It doubles for each further one.
  Seconds give_up_after;  // Of silence from all that are trying for a part.
  // The caller can make do with this many nodes. Once they hold their parts, others that take far
  // longer, and for which no rival is left, are given up.
  std::size_t enough = SIZE_MAX;
  // If `candidates` are only a sample: all the nodes. Called at most once, when none is left to
  // try.
  std::function<std::vector<Peer>()> all_candidates = {};
  bool is_in_archive = false;
  // For a node that has refused its part: a request that succeeds if it holds the part anyway.
  std::function<HttpCall(const Peer& peer)> after_refusal = {};
};

struct SpreadResult {
  std::vector<NodeId> holders;  // By part. Empty if some part found no node.
  std::set<NodeId> failed;
  std::vector<Peer> candidates;  // In the end.
  std::string last_error = "too few nodes are live";
};

SpreadResult spread(HttpClient& client, const SpreadTask& task, std::stop_token stop);

// `first`, then the rest in a random order, each node and each address only once.
std::vector<Peer> in_random_order(std::vector<Peer> peers, const std::vector<Peer>& first = {});

}  // namespace harrow::store
