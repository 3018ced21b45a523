#include "node/care/echo_test.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rest.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"

namespace harrow {

EchoTest::EchoTest(const NodeParts& parts, const LiveNodes& live)
    : parts_(parts), thread_([this, &live](std::stop_token stop) {
        while (rest(kHolderEchoPeriod, stop)) {
          try {
            if (const auto nodes = live.snapshot()) test_some(*nodes, stop);
          } catch (const std::exception& error) {
            spdlog::debug("testing the links of holders: {}", error.what());
          }
        }
      }) {}

// If half of them miss it, the fault may as well be this node's, or the whole network's.
void EchoTest::test_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const std::vector<Peer> peers = choose(live);
  if (peers.empty()) return;
  const std::vector<HttpResult> answers = parts_.client.send_all(
      peers.size(), [&](std::size_t i) { return large_echo(peers[i], schedule::kEchoLimit); },
      stop);
  const auto is_missed = [](const HttpResult& answer) { return answer.failure != nullptr; };
  const bool telling = 2 * std::ranges::count_if(answers, is_missed) < std::ssize(answers);
  vain_tests_ = telling ? 0 : vain_tests_ + 1;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    if (!is_missed(answers[i])) {
      misses_.erase(peers[i].id);
    } else if (telling) {
      ++misses_[peers[i].id];
    }
  }
  report(live);
}

void EchoTest::report(const LiveNodes::Snapshot& live) {
  for (const auto& [id, node] : live) {
    const bool misses = misses_.contains(id) && misses_.at(id) >= kMissedEchoes;
    if (misses != node.profile.misses_echoes) set_misses_echoes(parts_.ledger, node, misses);
  }
}

// Those that missed the last one, and some others in turn.
std::vector<Peer> EchoTest::choose(const LiveNodes::Snapshot& live) {
  std::erase_if(misses_, [&](const auto& one) { return !live.contains(one.first); });
  for (const auto& [id, node] : live) {
    // An earlier repairer's report stands until the node answers.
    if (node.profile.misses_echoes) misses_.try_emplace(id, kMissedEchoes);
    if (node.profile.standing != Standing::kSound) next_round_ = {};
  }
  std::vector<Peer> peers;
  for (const auto& [id, misses] : misses_) peers.push_back(peer_of(live.at(id).profile));
  if (untested_.empty() && (!misses_.empty() || vain_tests_ > 0 || Clock::now() >= next_round_)) {
    for (const Peer& peer : store::in_random_order(peers_of(live))) untested_.push_back(peer.id);
    next_round_ = Clock::now() + std::chrono::duration_cast<Clock::duration>(kScrubPeriod);
  }
  // The last few of a round would be too few to judge by.
  const std::size_t left =
      untested_.size() < 2 * kHolderEchoes ? 0 : untested_.size() - kHolderEchoes;
  for (; untested_.size() > left; untested_.pop_back()) {
    const NodeId& id = untested_.back();
    if (live.contains(id) && !misses_.contains(id)) peers.push_back(peer_of(live.at(id).profile));
  }
  return peers;
}

}  // namespace harrow
