#include "wire/gang/member_transport.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/hang_detection/watched_thread.h"
#include "wire/distance.h"
#include "wire/gang/host/host_links.h"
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
  return spec.threads == 1 && is_near(spec.members[peer]) ? kSmallMessage : 0;
}

std::vector<int> descriptors_of(const std::vector<ProvenLink>& links) {
  std::vector<int> descriptors;
  for (const ProvenLink& link : links) {
    for (const ProvenStream& stream : link) descriptors.push_back(stream.socket.descriptor());
  }
  return descriptors;
}

std::unique_ptr<HostLinks> take_host_links(const GangSpec& spec,
                                           std::unique_ptr<HostPresence> presence,
                                           std::vector<ProvenLink>& links) {
  if (std::ranges::none_of(links, leads_to_neighbour)) return nullptr;
  return std::make_unique<HostLinks>(spec, std::move(presence), links);
}

class MemberTransport : public Transport {
 public:
  MemberTransport(const GangSpec& spec, std::vector<ProvenLink> links, std::stop_token stop,
                  std::unique_ptr<HostPresence> presence)
      : spec_(spec),
        host_links_(take_host_links(spec_, std::move(presence), links)),
        limiter_(descriptors_of(links), stream_buffer_bytes(spec)) {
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

  ~MemberTransport() override {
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
    serve_callers_links(PollSet::Patience::kNone);
    const std::lock_guard lock(mutex_);
    return take_completed();
  }

  std::vector<Ticket> wait() override {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      if (broken_ || !completed_.empty()) return take_completed();
      caller_sleeps_ = true;
      lock.unlock();
      serve_callers_links(PollSet::Patience::kUntilReady);
    }
  }

  Clock::time_point heard_at(Rank peer) const override {
    Clock::time_point last = host_links_ ? host_links_->heard_at(peer) : Clock::time_point();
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
    if (link.streams == 0) {
      return attend_host(
          [&] { return host_links_->post(direction, peer, std::move(buffers), ticket); });
    }
    const Bytes size = size_of(buffers);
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

  void serve_callers_links(PollSet::Patience patience) {
    const StreamNumber notes = streams_.size(), alerts = notes + 1;
    for (std::size_t number = 0; number < streams_.size(); ++number) {
      const LinkStream& stream = streams_[number];
      if (stream.caller_reads()) poll_set_.add(number, stream.descriptor());
    }
    if (host_links_) {
      poll_set_.add(notes, host_links_->notes_descriptor());
      poll_set_.add(alerts, host_links_->alerts_descriptor());
      if (host_links_->can_advance_without_news()) patience = PollSet::Patience::kNone;
    }
    std::vector<StreamNumber> ready = poll_set_.take_ready(patience);
    caller_sleeps_ = false;
    if (host_links_) {
      const HostLinks::News news{std::erase(ready, notes) > 0, std::erase(ready, alerts) > 0};
      attend_host([&] { return host_links_->advance(news); });
    }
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
      break_up(lost_link(peer, spec_.members[peer], error));
    }
  }

  // Only the caller does, so nobody has to be woken.
  template <typename Action>
  void attend_host(Action action) {
    try {
      const std::vector<Ticket> completed = action();
      const std::lock_guard lock(mutex_);
      completed_.insert(completed_.end(), completed.begin(), completed.end());
    } catch (const GangBroken& reason) {
      break_up(reason);
    }
  }

  // Closing every link tells the others at once. It comes before the caller hears of the failure,
  // since the caller may then free its buffers.
  void break_up(const GangBroken& reason) {
    const std::lock_guard only_one(breaking_);
    closed_ = true;
    if (host_links_) host_links_->close();
    for (LinkStream& stream : streams_) stream.close();
    const std::lock_guard lock(mutex_);
    if (!broken_) broken_ = reason;
    poll_set_.interrupt();
  }

  std::vector<Ticket> take_completed() {
    if (broken_) throw GangBroken(*broken_);
    return std::exchange(completed_, {});
  }

  const GangSpec spec_;
  const std::unique_ptr<HostLinks> host_links_;  // If it has any. They have no streams.
  PollSet poll_set_;                             // The caller's.
  Epoll epoll_;                                  // The threads'.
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

std::unique_ptr<Transport> make_transport(const GangSpec& spec, std::vector<ProvenLink> links,
                                          std::stop_token stop,
                                          std::unique_ptr<HostPresence> presence) {
  try {
    return std::make_unique<MemberTransport>(spec, std::move(links), std::move(stop),
                                             std::move(presence));
  } catch (const std::runtime_error& error) {
    throw GangBroken("this node is out of threads or descriptors: {}", error.what());
  }
}

}  // namespace harrow::wire
