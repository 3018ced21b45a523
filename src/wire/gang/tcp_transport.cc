#include "wire/gang/tcp_transport.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/hang_detection/watched_thread.h"
#include "wire/gang/link_stream.h"
#include "wire/gang/sizing.h"
#include "wire/pacing/send_limiter.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

// The calling thread keeps its share of the processor, and still takes a free core at once. But on
// a busy host it no longer interrupts the computing for each packet: it waits for the end of a time
// slice, and then serves every link that has become ready. This only tunes, so it may fail.
void wake_without_interrupting() {
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
}

// The largest message that is left for the caller to read. Where several threads compute, all would
// wait while it does. And TCP acknowledges unread bytes late, which stalls a link that has a queue
// or small packets on its way.
Bytes callers_limit(const GangSpec& spec, Rank peer) {
  return spec.threads == 1 && spec.members[peer].is_loopback() ? kSmallMessage : 0;
}

std::vector<int> descriptors_of(const std::vector<ProvenLink>& links) {
  std::vector<int> descriptors;
  for (const ProvenLink& link : links) {
    for (const ProvenStream& stream : link) descriptors.push_back(stream.socket.descriptor());
  }
  return descriptors;
}

class TcpTransport : public Transport {
 public:
  TcpTransport(const GangSpec& spec, std::vector<ProvenLink> links, std::stop_token stop)
      : spec_(spec), limiter_(descriptors_of(links), stream_buffer_bytes(spec)) {
    for (Rank peer = 0; peer < size(); ++peer) {
      links_.push_back({.first = streams_.size(), .streams = links[peer].size()});
      for (ProvenStream& proven : links[peer]) {
        streams_.emplace_back(std::move(proven), epoll_, peers_.size(), callers_limit(spec, peer));
        peers_.push_back(peer);
      }
    }
    const std::size_t threads = std::min<std::size_t>(link_threads(spec), streams_.size());
    try {
      while (threads_.size() < threads) {
        threads_.emplace_back([this, first = threads_.empty()] { move_in_background(first); });
      }
    } catch (...) {
      epoll_.dismiss();
      throw;
    }
    on_stop_.emplace(std::move(stop), [this] { abort(); });
  }

  ~TcpTransport() override {
    on_stop_.reset();
    epoll_.dismiss();
  }

  Rank rank() const override { return spec_.rank; }
  Rank size() const override { return spec_.members.size(); }

  void send(Rank to, Buffers buffers, Ticket ticket) override {
    post(Direction::kOut, to, std::move(buffers), ticket);
  }

  void receive(Rank from, Buffers buffers, Ticket ticket) override {
    post(Direction::kIn, from, std::move(buffers), ticket);
  }

  std::vector<Ticket> poll() override {
    read_small_messages(PollSet::Patience::kNone);
    const std::lock_guard lock(mutex_);
    return take_completed();
  }

  std::vector<Ticket> wait() override {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      if (broken_ || !completed_.empty()) return take_completed();
      caller_sleeps_ = true;
      lock.unlock();
      read_small_messages(PollSet::Patience::kUntilReady);
    }
  }

  Clock::time_point heard_at(Rank peer) const override {
    Clock::time_point last;
    for (std::size_t i = 0; i < links_[peer].streams; ++i) {
      last = std::max(last, streams_[links_[peer].first + i].heard_at());
    }
    return last;
  }

  void abort() override { break_up(GangBroken("the gang was aborted")); }

 private:
  struct Link {
    std::size_t first = 0;  // Its streams are consecutive.
    std::size_t streams = 0;
    std::size_t stripes_sent = 0;  // Both ends count them, and so agree on the stream of each.
    std::size_t stripes_received = 0;
  };

  void post(Direction direction, Rank peer, Buffers buffers, Ticket ticket) {
    HARROW_CHECK(peer < size() && peer != rank());
    Link& link = links_[peer];
    Bytes size = 0;
    for (const std::span<std::byte> buffer : buffers) size += buffer.size();
    const std::size_t stripes = std::clamp<Bytes>(size / kLeastStripe, 1, link.streams);
    const auto message = std::make_shared<Message>();
    message->buffers = std::move(buffers);
    message->ticket = ticket;
    message->size = size;
    message->stripes_left = stripes;

    const bool at_once = spec_.threads == 1 || size <= kTinyMessage;
    std::size_t& count = direction == Direction::kOut ? link.stripes_sent : link.stripes_received;
    for (std::size_t i = 0; i < stripes; ++i) {
      const Bytes begin = i * size / stripes, end = (i + 1) * size / stripes;
      attend(link.first + count++ % link.streams, [&](LinkStream& stream) {
        return stream.post(direction, {message, begin, end - begin}, at_once);
      });
    }
  }

  void read_small_messages(PollSet::Patience patience) {
    for (std::size_t number = 0; number < streams_.size(); ++number) {
      const LinkStream& stream = streams_[number];
      if (stream.caller_reads()) poll_set_.add(number, stream.descriptor());
    }
    const std::vector<StreamNumber> ready = poll_set_.take_ready(patience);
    caller_sleeps_ = false;
    for (const StreamNumber number : ready) attend(number, std::mem_fn(&LinkStream::read));
  }

  void move_in_background(bool keeps_time) {
    pthread_setname_np(pthread_self(), "gang");
    wake_without_interrupting();
    const hang_detection::WatchedThread watched;
    keeps_time &= limiter_.has_connections();
    const auto patience = keeps_time ? std::optional(kSendWindowPeriod) : std::nullopt;
    // One of several threads takes only what it can serve at once, and leaves the rest to others.
    const std::size_t most_alerts = link_threads(spec_) == 1 ? Epoll::kMostAlerts : 1;
    while (const auto alerts = epoll_.sleep(most_alerts, patience)) {
      if (keeps_time) limit_bytes_in_flight();
      for (const Epoll::Alert& alert : *alerts) {
        attend(alert.stream, [&](LinkStream& stream) { return stream.serve(alert.ready); });
      }
    }
  }

  void limit_bytes_in_flight() {
    const std::lock_guard sockets_stay(breaking_);
    if (!closed_) limiter_.adjust_if_due();
  }

  // Acts on a stream, and tells the caller what came of it.
  template <typename Action>
  void attend(StreamNumber number, Action action) {
    try {
      const LinkStream::Outcome outcome = action(streams_[number]);
      if (outcome.completed.empty() && !outcome.passed_to_caller) return;
      const std::lock_guard lock(mutex_);
      completed_.insert(completed_.end(), outcome.completed.begin(), outcome.completed.end());
      if (caller_sleeps_.exchange(false)) poll_set_.interrupt();
    } catch (const std::exception& error) {
      const Rank peer = peers_[number];
      GangBroken reason = lost_link(peer, spec_.members[peer], error.what());
      reason.damaged = dynamic_cast<const Corrupt*>(&error) != nullptr;
      break_up(reason);
    }
  }

  // Closing every link tells the others at once. It comes before the caller hears of the failure,
  // since the caller may then free its buffers.
  void break_up(const GangBroken& reason) {
    const std::lock_guard only_one(breaking_);
    closed_ = true;
    for (LinkStream& stream : streams_) stream.close();
    const std::lock_guard lock(mutex_);
    if (!broken_) broken_ = reason;
    poll_set_.interrupt();
  }

  std::vector<Ticket> take_completed() {
    if (broken_) throw *broken_;
    return std::exchange(completed_, {});
  }

  const GangSpec spec_;
  PollSet poll_set_;  // The caller's.
  Epoll epoll_;       // The threads'.
  std::deque<LinkStream> streams_;
  std::vector<Rank> peers_;  // By stream.
  std::vector<Link> links_;  // By rank.

  // Locks are taken in this order: breaking_, a stream's, mutex_.
  std::mutex breaking_;
  bool closed_ = false;
  SendLimiter limiter_;
  std::mutex mutex_;
  std::vector<Ticket> completed_;
  std::optional<GangBroken> broken_;
  std::atomic<bool> caller_sleeps_ = false;  // Set under mutex_, so that no completion is missed.

  std::vector<std::jthread> threads_;
  std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

}  // namespace

std::unique_ptr<Transport> make_tcp_transport(const GangSpec& spec, std::vector<ProvenLink> links,
                                              std::stop_token stop) {
  try {
    return std::make_unique<TcpTransport>(spec, std::move(links), std::move(stop));
  } catch (const std::runtime_error& error) {
    throw GangBroken("this node is out of threads or descriptors: {}", error.what());
  }
}

}  // namespace harrow::wire
