#include "schedule/link_test.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "schedule/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"

namespace harrow::schedule {
namespace {

struct TimeYourLinks {
  static constexpr char kName[] = "time-your-links";
  using Reply = std::vector<LinkTime>;

  std::vector<Borrowed> peers;
};

// Sends each peer one echo after another, and all the peers theirs side by side.
class Echoes {
 public:
  Echoes(HttpClient& client, const NodeId& self, const std::vector<Peer>& peers,
         std::stop_token stop)
      : self_(self), peers_(peers), batch_(client, std::move(stop)), echoed_(peers.size()) {}

  std::vector<LinkTime> run() {
    for (std::size_t peer = 0; peer < peers_.size(); ++peer) send(peer, store::kLargeEchoBytes);
    while (batch_.in_flight() > 0) {
      if (const auto finished = batch_.next(kEchoLimit)) settle(finished->tag, finished->result);
    }
    return std::move(links_);
  }

 private:
  static constexpr Bytes kTotal = store::kLargeEchoBytes + kEchoes * kEchoBytes;

  Seconds spent() const { return Clock::now() - began_; }

  void send(std::size_t peer, Bytes size) {
    const auto zeros = [](Bytes, std::span<std::byte> into) {
      std::ranges::fill(into, std::byte{});
    };
    batch_.start(peer, {.to = peers_[peer].address,
                        .method = "POST",
                        .target = kEchoRoute,
                        .source = BodySource{size, zeros},
                        .sink = [this, peer](auto bytes) { echoed_[peer] += bytes.size(); },
                        .timeout = std::max(kEchoLimit - spent(), kCallRetryInterval)});
  }

  void settle(std::size_t peer, const HttpResult& result) {
    if (result.ok() && echoed_[peer] < kTotal && spent() < kEchoLimit)
      return send(peer, kEchoBytes);
    if (is_refusal(result)) return;
    const bool dead = echoed_[peer] < store::kLargeEchoBytes;
    const Seconds time = result.ok() ? spent() : std::max(spent(), kEchoLimit);
    // By echoes, and not by bytes: behind a long queue, a small one takes as long as a large one.
    const double echoes =
        dead ? 0.5 : 1 + static_cast<double>(echoed_[peer] - store::kLargeEchoBytes) / kEchoBytes;
    const double share = echoes / (1 + kEchoes);
    links_.push_back({self_, peers_[peer].id, time / share, dead});
  }

  // The link has carried that answer, but nothing can be timed.
  static bool is_refusal(const HttpResult& result) {
    if (!result.failure) return !result.ok();
    try {
      std::rethrow_exception(result.failure);
    } catch (const ConnectionRefused&) {
      return true;
    } catch (const std::exception&) {
      return false;
    }
  }

  const NodeId& self_;
  const std::vector<Peer>& peers_;
  HttpBatch batch_;
  std::vector<Bytes> echoed_;
  std::vector<LinkTime> links_;
  const Clock::time_point began_ = Clock::now();
};

NodeProfile own_profile(const NodeParts& parts) {
  const auto self = parts.self();
  if (!self) throw Unavailable("it has lost its place in the cluster");
  return self->profile;
}

std::vector<Peer> those_of(const std::vector<Peer>& peers, const std::vector<LinkTime>& links,
                           bool (*wanted)(const LinkTime&)) {
  std::vector<Peer> found;
  std::ranges::copy_if(peers, std::back_inserter(found), [&](const Peer& peer) {
    const auto link = std::ranges::find(links, peer.id, &LinkTime::to);
    return link != links.end() && wanted(*link);
  });
  return found;
}

bool is_slow(const LinkTime& link) {
  return link.time >= kSlowLink;
}

// A moment's bad luck, such as a pause of either end, does not count. Nor does a moment's good luck
// in reaching itself, which is what would excuse the others.
void try_slow_ones_again(const NodeParts& parts, const NodeId& self, const std::vector<Peer>& peers,
                         std::vector<LinkTime>& links, std::stop_token stop) {
  std::vector<Peer> slow = those_of(peers, links, is_slow);
  if (slow.empty()) return;
  const auto itself = std::ranges::find(peers, self, &Peer::id);
  if (slow.back().id != self && std::ranges::count(links, self, &LinkTime::to) > 0)
    slow.push_back(*itself);
  const std::vector<LinkTime> second = Echoes(parts.client, self, slow, stop).run();
  for (const Peer& peer : slow) {
    const auto first = std::ranges::find(links, peer.id, &LinkTime::to);
    const auto again = std::ranges::find(second, peer.id, &LinkTime::to);
    if (again == second.end()) {
      links.erase(first);
    } else if ((again->time < first->time) != (peer.id == self)) {
      *first = *again;
    }
  }
}

std::vector<LinkTime> ask_witnesses(const NodeParts& parts, const std::vector<Peer>& asked,
                                    const std::vector<Peer>& witnesses, std::stop_token stop) {
  std::vector<Address> addresses;
  for (const Peer& peer : asked) addresses.push_back(peer.address);
  const auto request = [&](std::size_t i) {
    TimeYourLinks others;
    for (const Peer& peer : witnesses) {
      if (peer.id == asked[i].id) continue;
      const NodeRef node{peer.id};
      others.peers.push_back({node, peer.host, peer.address.text()});
    }
    return others;
  };
  std::vector<LinkTime> links;
  for (const auto& answer :
       call_each(parts.client, addresses, request, {kEchoLimit + kCallTimeout, stop})) {
    if (answer.reply) links.insert(links.end(), answer.reply->begin(), answer.reply->end());
  }
  return links;
}

}  // namespace

void answer_link_tests(const NodeParts& parts) {
  // All members of a gang may test their links to the one that they wait for.
  parts.server.route(
      {.method = "POST", .path = kEchoRoute, .body_limit = kEchoBytes, .drops_body = true},
      [&parts](const HttpRequest& request) {
        // Or it would be waited for as if it worked: see Absences.
        if (std::string ailment = parts.ailment(); !ailment.empty())
          return HttpResponse::error(503, ailment);
        return HttpResponse{.content_type = kBinaryType,
                            .padding = request.content_length.value_or(0)};
      });
  serve<TimeYourLinks>(parts.server, Lane::kSlow, [&parts](const TimeYourLinks& request) {
    std::vector<Peer> peers;
    for (const Borrowed& one : request.peers) {
      if (peers.size() < kWitnesses) peers.push_back(peer_of(one));
    }
    const NodeId self = own_profile(parts).id;
    return Echoes(parts.client, self, peers, {}).run();
  });
}

std::vector<Peer> choose_witnesses(const NodeParts& parts, std::span<const Borrowed> gang) {
  std::vector<Peer> peers;
  try {
    std::set<NodeId> involved{own_profile(parts).id};
    for (const Borrowed& member : gang) involved.insert(member.node.id);
    for (Peer& peer : store::in_random_order(sample_peers(parts.ledger))) {
      if (peers.size() < kWitnesses && !involved.contains(peer.id))
        peers.push_back(std::move(peer));
    }
  } catch (const Unavailable& error) {
    spdlog::debug("choosing witnesses: {}", error.what());
  }
  return peers;
}

std::vector<LinkTime> test_links(const NodeParts& parts, std::vector<Peer> peers,
                                 const std::vector<Peer>& witnesses, std::stop_token stop) {
  const NodeProfile self = own_profile(parts);
  peers.insert(peers.end(), witnesses.begin(), witnesses.end());
  peers.push_back(peer_of(self));
  std::vector<LinkTime> links = Echoes(parts.client, self.id, peers, stop).run();
  try_slow_ones_again(parts, self.id, peers, links, stop);
  if (those_of(witnesses, links, is_slow).size() <= kFaultyNodes) return links;

  const std::vector<Peer> asked =
      those_of(witnesses, links, [](const LinkTime& link) { return is_slow(link) && !link.dead; });
  std::ranges::move(ask_witnesses(parts, asked, witnesses, stop), std::back_inserter(links));
  return links;
}

}  // namespace harrow::schedule
