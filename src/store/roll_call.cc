#include "store/roll_call.h"

#include <algorithm>
#include <set>

#include "store/transfer/routes.h"
#include "store/tunables.h"

namespace harrow {
namespace {

struct AreYouThere {
  static constexpr char kName[] = "are-you-there";
  using Reply = Done;

  NodeId node;
};

}  // namespace

RollCall call_roll(HttpClient& client, const std::vector<Peer>& peers, std::stop_token stop) {
  const auto question = [&](std::size_t i) {
    return make_call(peers[i].address, AreYouThere{peers[i].id}, store::kRollCallTimeout);
  };
  const std::vector<HttpResult> answers = client.send_all(peers.size(), question, stop);
  RollCall roll;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    try {
      answers[i].check();
      roll.present.push_back(peers[i]);
    } catch (const ConnectionRefused&) {
      roll.dead.push_back(peers[i]);
    } catch (const Error&) {
      continue;
    }
  }
  return roll;
}

HttpCall large_echo(const Peer& peer, Seconds timeout) {
  return {.to = peer.address,
          .method = "POST",
          .target = kEchoRoute,
          .body = std::string(store::kLargeEchoBytes, '\0'),
          .timeout = timeout};
}

Seconds Absences::of(const Peer& peer, Seconds silence) {
  if (silence < store::kRollCallInterval) return {};
  const auto now = Clock::now();
  if (!batch_) batch_.emplace(client_);
  while (batch_->in_flight() > 0) {
    const auto finished = batch_->next(Seconds{});
    if (!finished) break;
    called_[finished->tag].in_flight = false;
    // A node that has found itself hung answers with 503.
    if (!finished->result.failure && finished->result.status != 503)
      called_[finished->tag].heard_at = now;
  }
  const std::size_t tag = std::ranges::find(called_, peer.id, &Called::id) - called_.begin();
  if (tag == called_.size()) called_.push_back({peer.id, now});
  Called& called = called_[tag];
  if (!called.in_flight && now - called.asked_at >= store::kRollCallInterval) {
    batch_->start(tag, large_echo(peer, store::kGiveUpAfter));
    called.asked_at = now;
    called.in_flight = true;
  }
  return std::min<Seconds>(silence, now - called.heard_at);
}

std::vector<HttpResult> send_while_present(HttpClient& client, const std::vector<Peer>& peers,
                                           std::vector<HttpCall> calls, std::stop_token stop) {
  const HttpResult absent{.failure = std::make_exception_ptr(Unavailable("it is absent"))};
  std::vector<HttpResult> results(calls.size(), absent);
  HttpBatch batch(client, std::move(stop));
  Absences absences(client);
  std::set<std::size_t> awaited;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    batch.start(i, std::move(calls[i]));
    awaited.insert(i);
  }
  while (!awaited.empty()) {
    if (auto finished = batch.next(store::kSilenceCheckInterval)) {
      results[finished->tag] = std::move(finished->result);
      awaited.erase(finished->tag);
      continue;
    }
    std::erase_if(awaited, [&](std::size_t i) {
      if (absences.of(peers[i], batch.silence(i)) < store::kOutOfReachAfter) return false;
      batch.cancel(i);
      return true;
    });
  }
  return results;
}

void answer_roll_calls(HttpServer& server, const NodeId& self) {
  serve<AreYouThere>(server, Lane::kQuick, [self](const AreYouThere& question) {
    store::check_addressee(question.node, self);
    return Done{};
  });
}

}  // namespace harrow
