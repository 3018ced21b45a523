#include "store/roll_call.h"

#include "store/transfer/routes.h"
#include "store/tunables.h"
#include "wire/call.h"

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

void answer_roll_calls(HttpServer& server, const NodeId& self) {
  serve<AreYouThere>(server, Lane::kQuick, [self](const AreYouThere& question) {
    store::check_addressee(question.node, self);
    return Done{};
  });
}

}  // namespace harrow
