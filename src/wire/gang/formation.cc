#include "wire/gang/formation.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <thread>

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
  bool is_over = false;
  std::list<Attempt>::iterator place;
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
        linked_(spec.members.size()) {
    lobby_.expect(member_, [this] { boost::asio::post(loop_, [this] { answer_visitors(); }); });
  }

  ~Formation() { lobby_.stop_expecting(member_); }

  enum class Awaited { kAll, kThoseOfRank0 };

  std::vector<ProvenLink> run(Awaited awaited, Seconds timeout, std::stop_token stop) {
    const auto patience = std::chrono::duration_cast<Clock::duration>(timeout);
    const std::stop_callback on_stop(stop, [this] { loop_.stop(); });
    const Rank end = awaited == Awaited::kAll || spec_.rank == 0 ? links_.size() : 1;
    std::size_t unlinked = end - (spec_.rank < end);
    std::vector<ProvenLink> made(links_.size());
    // The timeout runs from the last link that was made: a gang on busy hosts is slow, not broken.
    Clock::time_point linked_at = Clock::now();
    on_link_ = [&](Rank peer, ProvenLink link) {
      made[peer] = std::move(link);
      unlinked -= peer < end;
      linked_at = Clock::now();
    };
    for (Rank peer = spec_.rank + 1; peer < end; ++peer) dial(peer, 0);
    answer_visitors();
    // What has come is read before giving up, since this thread may have waited for a core.
    while (unlinked > 0 &&
           (loop_.run_one_until(linked_at + patience) > 0 || loop_.poll_one() > 0)) {
    }
    if (stop.stop_requested()) throw GangBroken("the gang was stopped while it formed");
    if (unlinked > 0) throw timed_out(end, timeout);
    return made;
  }

  void go_on(Linker::OnLink on_link, std::stop_token stop) {
    on_link_ = std::move(on_link);
    const std::stop_callback on_stop(stop, [this] { loop_.stop(); });
    loop_.run();
  }

  void want(Rank peer) {
    if (peer > spec_.rank) boost::asio::post(loop_, [this, peer] { dial(peer, 0); });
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
    for (std::uint8_t next = 1; attempt.hello.stream == 0 && next < attempt.answer.streams;
         ++next) {
      dial(attempt.peer, next);
    }
    complete(attempt);
  }

  void answer_visitors() {
    for (Visitor& visitor : lobby_.take(member_)) {
      const Rank peer = visitor.hello.dialler;
      if (peer >= spec_.rank || linked_[peer] || is_answered(visitor.hello)) continue;
      take_step(begin(peer, std::move(visitor.socket), visitor.hello), &Formation::say_answer);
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
    const auto place = attempts_.emplace(attempts_.end(), loop_, peer, std::move(socket), hello);
    place->place = place;
    return *place;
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
      attempt.is_over = true;
    }
    if (attempt.is_over) attempts_.erase(attempt.place);
  }

  void complete(Attempt& attempt) {
    ProvenLink& link = links_[attempt.peer];
    if (link.empty()) link.resize(attempt.answer.streams);
    const std::size_t stream = attempt.hello.stream;
    if (linked_[attempt.peer] || stream >= link.size() || is_open(link[stream]))
      throw Unavailable("it is linked already");
    attempt.watcher.stop();
    link[stream] = {std::move(attempt.socket),
                    signer_.seal_key(attempt.hello, attempt.answer, spec_.rank),
                    signer_.seal_key(attempt.hello, attempt.answer, attempt.peer),
                    std::move(attempt.neighbour)};
    attempt.is_over = true;
    if (!std::ranges::all_of(link, is_open)) return;
    linked_[attempt.peer] = true;
    on_link_(attempt.peer, std::exchange(link, {}));
  }

  static bool is_open(const ProvenStream& stream) { return stream.socket.descriptor() >= 0; }

  GangNotFormed timed_out(Rank end, Seconds timeout) const {
    std::vector<Rank> missing;
    for (Rank peer = 0; peer < end; ++peer) {
      if (peer != spec_.rank && !linked_[peer]) missing.push_back(peer);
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
  const boost::asio::executor_work_guard<boost::asio::io_context::executor_type> keep_running_{
      loop_.get_executor()};
  std::list<Attempt> attempts_;
  std::vector<ProvenLink> links_;  // Until each has all its streams.
  std::vector<bool> linked_;
  Linker::OnLink on_link_;
};

}  // namespace

std::vector<ProvenLink> link_up(const GangSpec& spec, const std::string& own_ip, Lobby& lobby,
                                Seconds timeout, std::stop_token stop,
                                const HostPresence* presence) {
  HARROW_CHECK(spec.rank < spec.members.size());
  try {
    return Formation(spec, own_ip, lobby, presence)
        .run(Formation::Awaited::kAll, timeout, std::move(stop));
  } catch (const boost::system::system_error& error) {
    throw GangBroken("this node cannot join a gang: {}", error.what());
  }
}

struct Linker::Parts {
  Parts(GangSpec gang, const std::string& own_ip, Lobby& lobby, const HostPresence* presence)
      : spec(std::move(gang)), formation(spec, own_ip, lobby, presence) {}

  const GangSpec spec;
  Formation formation;
  std::jthread thread;
};

Linker::Linker(GangSpec spec, const std::string& own_ip, Lobby& lobby,
               const HostPresence* presence) try
    : parts_(std::make_unique<Parts>(std::move(spec), own_ip, lobby, presence)) {
} catch (const boost::system::system_error& error) {
  throw GangBroken("this node cannot join a gang: {}", error.what());
}

Linker::~Linker() = default;

std::vector<ProvenLink> Linker::link_to_rank_0(Seconds timeout, std::stop_token stop) try {
  return parts_->formation.run(Formation::Awaited::kThoseOfRank0, timeout, std::move(stop));
} catch (const boost::system::system_error& error) {
  throw GangBroken("this node cannot join a gang: {}", error.what());
}

void Linker::go_on(OnLink on_link, std::function<void(const GangBroken&)> on_failure) {
  parts_->thread = std::jthread([&formation = parts_->formation, on_link = std::move(on_link),
                                 on_failure = std::move(on_failure)](std::stop_token stop) {
    pthread_setname_np(pthread_self(), "linker");
    try {
      formation.go_on(on_link, std::move(stop));
    } catch (const GangBroken& error) {
      on_failure(error);
    } catch (const std::exception& error) {
      on_failure(GangBroken("this node cannot make a link: {}", error.what()));
    }
  });
}

void Linker::want(Rank peer) {
  parts_->formation.want(peer);
}

GangBroken lost_link(Rank peer, const Address& address, const std::exception& cause) {
  GangBroken error("the link to member {} at {} failed: {}", peer, address.text(), cause.what());
  error.damaged = dynamic_cast<const Corrupt*>(&cause) != nullptr;
  error.peer = peer;
  return error;
}

}  // namespace harrow::wire
