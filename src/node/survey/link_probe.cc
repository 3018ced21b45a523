#include "node/survey/link_probe.h"

#include <deque>
namespace harrow::survey {
namespace {

// Each link and direction has one message under way. Its first byte says whether it is the last.
class Streams {
 public:
  Streams(Transport& transport, Bytes message_bytes, int mode)
      : transport_(transport),
        message_bytes_(message_bytes),
        memory_(transport.size() * message_bytes),
        last_(2 * transport.size()), mode_(mode) {}

  // Messages under way use our memory.
  ~Streams() {
    if (open_ > 0) transport_.abort();
  }

  void start() {
    const Rank n = transport_.size(), me = transport_.rank();
    for (Ticket ticket = 0; ticket < last_.size(); ++ticket) {
      if (ticket / 2 == transport_.rank()) continue;
      if (mode_ == 1 && ticket / 2 != (ticket % 2 ? me + 1 : me + n - 1) % n) continue;
      ++open_;
      post(ticket);
    }
  }

  // Returns how many messages have completed.
  std::size_t advance(const std::vector<Transport::Ticket>& completed) {
    for (const Ticket ticket : completed) {
      if (last_[ticket] == std::byte{0}) {
        post(ticket);
      } else {
        --open_;
      }
    }
    return completed.size();
  }

  void finish() {
    finishing_ = true;
    while (open_ > 0) advance(transport_.wait());
  }
  bool open() const { return open_ > 0; }

 private:
  using Ticket = Transport::Ticket;  // Twice the peer's rank, and 1 for a send.

  void post(Ticket ticket) {
    const Rank peer = ticket / 2;
    const auto message = [&](Rank slot) -> Transport::Buffers {
      return {{&last_[ticket], 1}, {&memory_[slot * message_bytes_], message_bytes_}};
    };
    if (ticket % 2 == 0) return transport_.receive(peer, message(peer), ticket);
    last_[ticket] = std::byte{finishing_};
    transport_.send(peer, message(transport_.rank()), ticket);
  }

  Transport& transport_;
  const Bytes message_bytes_;
  std::vector<std::byte> memory_;  // By rank: what it sends.
  std::vector<std::byte> last_;    // By ticket.
  std::size_t open_ = 0;
  bool finishing_ = false;
  int mode_;
};

Traffic lockstep(Transport& t, Bytes message, Seconds duration, const std::function<void()>& work, int depth) {
  std::vector<std::byte> memory(t.size() * message), last(t.size());
  const auto start = Clock::now();
  std::optional<Clock::time_point> from;
  double rounds = 0;
  while (last[0] == std::byte{0}) {
    if (!from && Clock::now() - start > duration) from = Clock::now();
    last[t.rank()] = std::byte{Clock::now() - start > 2 * duration};
    for (int d = 0; d < depth; ++d) for (Rank k = 1; k < t.size(); ++k) {
      Rank p = (t.rank() + k) % t.size();
      t.receive(p, {{&last[p], 1}, {&memory[p * message], message}}, 0);
    }
    for (int d = 0; d < depth; ++d) {
     if (work) work();
     for (Rank k = 1; k < t.size(); ++k) {
      Rank p = (t.rank() + k) % t.size();
      t.send(p, {{&last[t.rank()], 1}, {&memory[t.rank() * message], message}}, 0);
     }
    }
    for (std::size_t done = 0; done < 2 * depth * (t.size() - 1);) done += t.wait().size();
    if (from) rounds += depth;
  }
  const double s = Seconds(Clock::now() - from.value_or(start)).count();
  return {rounds * message * (t.size() - 1) / s, rounds / s};
}

}  // namespace

void meet(Transport& transport) {
  Streams streams(transport, 1, 0);
  streams.start();
  streams.finish();
}

Traffic stream(Transport& transport, Bytes buffer_bytes, Seconds duration,
               const std::function<void()>& work, int mode) {
  const Bytes message_bytes = buffer_bytes / transport.size();
  if (mode >= 2) return lockstep(transport, message_bytes, duration, work, mode - 1);
  Streams streams(transport, message_bytes, mode);
  const auto keep_streaming = [&] {
    const auto start = Clock::now();
    double messages = 0, turns = 0;
    for (; Clock::now() - start < duration; ++turns) {
      if (work) work();
      messages += streams.advance(work ? transport.poll() : transport.wait());
    }
    const double seconds = Seconds(Clock::now() - start).count();
    return Traffic{messages / 2 * message_bytes / seconds, work ? turns / seconds : 0};
  };
  streams.start();
  keep_streaming();
  const Traffic traffic = keep_streaming();
  streams.finish();
  return traffic;
}

}  // namespace harrow::survey
