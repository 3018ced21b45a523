// Asks nodes directly whether they are there. The ledger's list of live nodes errs both ways: a
// killed node stays on it until its lease ends, and a healthy one may drop off it for a moment.
#pragma once

#include <optional>
#include <stop_token>
#include <vector>

#include "wire/call.h"

namespace harrow {

// Those that stay silent are in neither list.
struct RollCall {
  std::vector<Peer> present;
  std::vector<Peer> dead;  // Their ports refuse connections.
};

// Takes about a second at most, for each 64 that are silent.
RollCall call_roll(HttpClient& client, const std::vector<Peer>& peers, std::stop_token stop = {});

// Its reply is as long as the request. See schedule/link_test.h.
inline constexpr char kEchoRoute[] = "/cluster/echo";

// A roll call that also fails if the link passes no full packets.
HttpCall large_echo(const Peer& peer, Seconds timeout);

// Tells a node that is silent because it works on a large file from one that is gone.
class Absences {
 public:
  explicit Absences(HttpClient& client) : client_(client) {}

  // Call this often for each request that is waited for. Returns for how long `peer` has answered
  // no roll call, but at most the request's silence.
  Seconds of(const Peer& peer, Seconds silence);

 private:
  struct Called {
    NodeId id;
    Clock::time_point heard_at;  // Or when its silence was noticed.
    Clock::time_point asked_at;
    bool in_flight = false;
  };

  HttpClient& client_;
  std::optional<HttpBatch> batch_;  // Made when first needed.
  std::vector<Called> called_;      // By tag.
};

// Sends calls[i] to peers[i], and waits for each only while its node answers roll calls.
std::vector<HttpResult> send_while_present(HttpClient& client, const std::vector<Peer>& peers,
                                           std::vector<HttpCall> calls, std::stop_token stop);

template <typename Reply>
struct Answer {
  std::optional<Reply> reply;
  bool is_error = false;  // The node is there, and says that it cannot tell.
};

// For a call that has a node read a file through.
template <typename Request>
auto ask_while_present(HttpClient& client, const std::vector<Peer>& peers,
                       const std::vector<Request>& questions, const CallOptions& options) {
  std::vector<HttpCall> calls;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    calls.push_back(make_call(peers[i].address, questions[i], options.timeout));
  }
  std::vector<Answer<typename Request::Reply>> replies;
  for (const auto& result : send_while_present(client, peers, std::move(calls), options.stop)) {
    try {
      replies.push_back({.reply = read_reply<Request>(result)});
    } catch (const Error&) {
      replies.push_back({.is_error = !result.failure && !result.unverified});
    }
  }
  return replies;
}

// Before server.start().
void answer_roll_calls(HttpServer& server, const NodeId& self);

}  // namespace harrow
