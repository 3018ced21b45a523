// Asks nodes directly whether they are there. The ledger's list of live nodes errs both ways: a
// killed node stays on it until its lease ends, and a healthy one may drop off it for a moment.
#pragma once

#include <stop_token>
#include <vector>

#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {

// Those that stay silent are in neither list.
struct RollCall {
  std::vector<Peer> present;
  std::vector<Peer> dead;  // Their ports refuse connections.
};

// Takes about a second at most, for each 64 that are silent.
RollCall call_roll(HttpClient& client, const std::vector<Peer>& peers, std::stop_token stop = {});

// Before server.start().
void answer_roll_calls(HttpServer& server, const NodeId& self);

}  // namespace harrow
