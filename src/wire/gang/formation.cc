#include "wire/gang/formation.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "wire/gang/sizing.h"
#include "wire/tunables.h"
#include "wire/watcher.h"

namespace harrow::wire {
namespace {

constexpr std::uint8_t kReached = 0xC3, kNotReached = 0x3C;

// One side of a handshake under way.
struct Attempt {
  Attempt(boost::asio::io_context& loop, Rank peer, Socket connected, const Hello& hello)
      : peer(peer), socket(std::move(connected)), watcher(loop, socket), hello(hello) {}

  // A new socket always has room for these few bytes.
  template <typename Message>
  void say(const Message& message) {
    if (socket.write(std::as_bytes(std::span(&message, 1))) != sizeof message) {
      throw Unavailable("the connection takes no data");
    }
  }

  // Whether all of it has come.
  template <typename Message>
  bool hear(Message& message) {
    heard += socket.read(std::as_writable_bytes(std::span(&message, 1)).subspan(heard));
    if (heard < sizeof message) return false;
    heard = 0;
    return true;
  }

  Rank peer;
  Socket socket;
  Watcher watcher;
  Hello hello;
  Answer answer;
  Proof proof;
  std::optional<Neighbour> neighbour;
  std::size_t heard = 0;
};

class Formation {
 public:
  Formation(const GangSpec& spec, const std::string& own_ip, Lobby& lobby,
            const HostPresence* presence)
      : spec_(spec),
        presence_(presence),
        own_ip_(own_ip),
        lobby_(lobby),
        signer_(lobby.signer()),
        member_(name_of(spec), spec.rank),
        links_(spec.members.size()),
        unlinked_(spec.members.size() - 1) {
    lobby_.expect(member_, [this] { boost::asio::post(loop_, [this] { answer_visitors(); }); });
  }

  ~Formation() { lobby_.stop_expecting(member_); }

  std::vector<ProvenLink> run(Seconds timeout, std::stop_token stop) {
    const auto patience = std::chrono::duration_cast<Clock::duration>(timeout);
    const auto keep_running = boost::asio::make_work_guard(loop_);
    const std::stop_callback on_stop(stop, [this] { loop_.stop(); });
    for (Rank peer = spec_.rank + 1; peer < links_.size(); ++peer) dial(peer, 0);
    answer_visitors();
    while (unlinked_ > 0 && loop_.run_one_until(linked_at_ + patience) > 0) {
    }
    if (stop.stop_requested()) throw GangBroken("the gang was stopped while it formed");
    if (unlinked_ > 0) throw timed_out(timeout);
    return std::move(links_);
  }

 private:
  using Step = void (Formation::*)(Attempt&);

  void dial(Rank peer, std::uint8_t stream) {
    const Digest host = presence_ && stream == 0 ? presence_->host() : Digest{};
    try {
      Attempt& attempt = begin(
          peer, Socket::connect(own_ip_, spec_.members[peer]),
          signer_.hello(member_.first, spec_.rank, peer, stream, streams_wanted(spec_), host));
      when_ready(attempt, Direction::kOut, &Formation::say_hello);
    } catch (const Unavailable& error) {
      throw lost_link(peer, spec_.members[peer], error);
    }
  }

  void say_hello(Attempt& attempt) {
    attempt.say(attempt.hello);
    when_ready(attempt, Direction::kIn, &Formation::hear_answer);
  }

  void hear_answer(Attempt& attempt) {
    if (!attempt.hear(attempt.answer)) {
      return when_ready(attempt, Direction::kIn, &Formation::hear_answer);
    }
    if (!signer_.genuine(attempt.hello, attempt.answer)) throw Unavailable("its answer is false");
    if (attempt.answer.card) attempt.neighbour = Neighbour::reach(attempt.answer.card);
    const HostCard card = attempt.neighbour ? presence_->card() : HostCard{};
    attempt.say(signer_.proof(attempt.hello, attempt.answer, card));
    card ? when_ready(attempt, Direction::kIn, &Formation::hear_whether_reached)
         : complete_dialled(attempt);
  }

  void hear_whether_reached(Attempt& attempt) {
    std::uint8_t reached = 0;
    if (!attempt.hear(reached)) {
      return when_ready(attempt, Direction::kIn, &Formation::hear_whether_reached);
    }
    if (reached != kReached && reached != kNotReached) throw Unavailable("its answer is damaged");
    if (reached == kNotReached) attempt.neighbour.reset();
    complete_dialled(attempt);
  }

  void complete_dialled(Attempt& attempt) {
    complete(attempt);
    if (attempt.hello.stream > 0) return;
    for (std::uint8_t next = 1; next < attempt.answer.streams; ++next) dial(attempt.peer, next);
  }

  void answer_visitors() {
    for (Visitor& visitor : lobby_.take(member_)) {
      if (visitor.hello.dialler >= spec_.rank || is_answered(visitor.hello)) continue;
      take_step(begin(visitor.hello.dialler, std::move(visitor.socket), visitor.hello),
                &Formation::say_answer);
    }
  }

  bool is_answered(const Hello& hello) const {
    const auto repeats = [&](const Attempt& other) { return other.hello.nonce == hello.nonce; };
    return std::ranges::any_of(attempts_, repeats);
  }

  void say_answer(Attempt& attempt) {
    const unsigned streams =
        std::min<unsigned>(attempt.hello.streams_wanted, streams_wanted(spec_));
    const bool shares_host = presence_ && attempt.hello.host == presence_->host();
    attempt.answer =
        signer_.answer(attempt.hello, streams, shares_host ? presence_->card() : HostCard{});
    attempt.say(attempt.answer);
    when_ready(attempt, Direction::kIn, &Formation::hear_proof);
  }

  void hear_proof(Attempt& attempt) {
    if (!attempt.hear(attempt.proof)) {
      return when_ready(attempt, Direction::kIn, &Formation::hear_proof);
    }
    if (!signer_.genuine(attempt.hello, attempt.answer, attempt.proof)) {
      throw Unavailable("its proof is false");
    }
    if (attempt.proof.card) {
      attempt.neighbour = Neighbour::reach(attempt.proof.card);
      attempt.say(attempt.neighbour ? kReached : kNotReached);
    }
    complete(attempt);
  }

  Attempt& begin(Rank peer, Socket socket, const Hello& hello) {
    socket.limit_buffers(stream_buffer_bytes(spec_));
    socket.limit_backoff(kLongestLinkBackoff);
    return attempts_.emplace_back(loop_, peer, std::move(socket), hello);
  }

  void when_ready(Attempt& attempt, Direction direction, Step step) {
    attempt.watcher.when_ready(direction, [this, &attempt, step] { take_step(attempt, step); });
  }

  // A visitor that fails may be an impostor, so the real one can still come.
  void take_step(Attempt& attempt, Step step) {
    try {
      (this->*step)(attempt);
    } catch (const Unavailable& error) {
      const Rank peer = attempt.peer;
      if (peer > spec_.rank) throw lost_link(peer, spec_.members[peer], error);
      attempts_.remove_if([&](const Attempt& other) { return &other == &attempt; });
    }
  }

  void complete(Attempt& attempt) {
    ProvenLink& link = links_[attempt.peer];
    if (link.empty()) link.resize(attempt.answer.streams);
    const std::size_t stream = attempt.hello.stream;
    if (stream >= link.size() || is_open(link[stream])) throw Unavailable("it is linked already");
    attempt.watcher.stop();
    link[stream] = {std::move(attempt.socket),
                    signer_.seal_key(attempt.hello, attempt.answer, spec_.rank),
                    signer_.seal_key(attempt.hello, attempt.answer, attempt.peer),
                    std::move(attempt.neighbour)};
    if (linked(attempt.peer)) --unlinked_;
    linked_at_ = Clock::now();
  }

  static bool is_open(const ProvenStream& stream) { return stream.socket.descriptor() >= 0; }
  bool linked(Rank peer) const {
    return !links_[peer].empty() && std::ranges::all_of(links_[peer], is_open);
  }

  GangNotFormed timed_out(Seconds timeout) const {
    std::vector<Rank> missing;
    for (Rank peer = 0; peer < links_.size(); ++peer) {
      if (peer != spec_.rank && !linked(peer)) missing.push_back(peer);
    }
    GangNotFormed error("{} of {} members did not join within {:.3g} s, the first at {}",
                        missing.size(), links_.size(), timeout.count(),
                        spec_.members[missing.front()].text());
    error.peer = missing.front();
    error.missing = std::move(missing);
    return error;
  }

  const GangSpec& spec_;
  const HostPresence* const presence_;
  const std::string& own_ip_;
  Lobby& lobby_;
  const Signer& signer_;
  const Lobby::Member member_;
  boost::asio::io_context loop_{1};
  std::list<Attempt> attempts_;
  std::vector<ProvenLink> links_;
  std::size_t unlinked_;
  // The timeout runs from the last link that was made: a wide gang on busy hosts is slow, not
  // broken.
  Clock::time_point linked_at_ = Clock::now();
};

}  // namespace

std::vector<ProvenLink> link_up(const GangSpec& spec, const std::string& own_ip, Lobby& lobby,
                                Seconds timeout, std::stop_token stop,
                                const HostPresence* presence) {
  HARROW_CHECK(spec.rank < spec.members.size());
  try {
    return Formation(spec, own_ip, lobby, presence).run(timeout, std::move(stop));
  } catch (const boost::system::system_error& error) {
    throw GangBroken("this node cannot join a gang: {}", error.what());
  }
}

GangBroken lost_link(Rank peer, const Address& address, const std::exception& cause) {
  GangBroken error("the link to member {} at {} failed: {}", peer, address.text(), cause.what());
  error.damaged = dynamic_cast<const Corrupt*>(&cause) != nullptr;
  error.peer = peer;
  return error;
}

}  // namespace harrow::wire
