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

class MemberTransport : public Transport {
 public:
  MemberTransport(const GangSpec& spec, std::unique_ptr<HostPresence> presence)
      : spec_(spec),
        host_links_(presence ? std::make_unique<HostLinks>(spec_, std::move(presence)) : nullptr),
        streams_per_link_(streams_wanted(spec)),
        streams_(spec.members.size() * streams_per_link_),
        links_(spec.members.size()),
        limiter_({}, stream_buffer_bytes(spec)) {}

  ~MemberTransport() override {
    on_stop_.reset();
    linker_.reset();
    epoll_.dismiss();
  }

  void start(std::vector<ProvenLink> links, std::unique_ptr<Linker> linker, std::stop_token stop) {
    linker_ = std::move(linker);
    for (Rank peer = 0; peer < size(); ++peer) {
      if (!links[peer].empty()) on_link(peer, std::move(links[peer]));
    }
    adopt_new_links();
    if (linker_) {
      const auto on_late_link = [this](Rank peer, ProvenLink link) {
        links_[peer].made_at = Clock::now();
        on_link(peer, std::move(link));
      };
      linker_->go_on(on_late_link, std::bind_front(&MemberTransport::break_up, this));
    }
    on_stop_.emplace(std::move(stop), [this] { abort(); });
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
    adopt_new_links();
    serve_callers_links(PollSet::Patience::kNone);
    const std::lock_guard lock(mutex_);
    return take_completed();
  }

  std::vector<Ticket> wait() override {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      if (broken_ || !completed_.empty()) return take_completed();
      const bool sleeps = caller_sleeps_ = new_links_.empty();
      lock.unlock();
      sleeps ? serve_callers_links(PollSet::Patience::kUntilReady) : adopt_new_links();
    }
  }

  bool is_within_host(Rank peer) const override {
    return links_[peer].is_adopted && links_[peer].streams == 0;
  }

  Clock::time_point heard_at(Rank peer) const override {
    Clock::time_point last = host_links_ ? host_links_->heard_at(peer) : Clock::time_point();
    for (std::size_t i = 0; i < links_[peer].streams; ++i) {
      last = std::max(last, streams_[peer * streams_per_link_ + i]->heard_at());
    }
    return std::max(last, links_[peer].made_at.load());
  }

  void abort() override { break_up(GangBroken("the gang was aborted")); }

 private:
  struct Posting {
    Direction direction;
    Buffers buffers;
    Ticket ticket;
  };

  // Other threads than the caller use only the first two.
  struct Link {
    std::atomic<std::size_t> streams = 0;      // Set once they exist. None within a host.
    std::atomic<Clock::time_point> made_at{};  // If after the gang formed. It is a sign of life.
    bool is_adopted = false;
    std::vector<Posting> early;    // Until then.
    std::size_t stripes_sent = 0;  // Both ends count them, and so agree on the stream of each.
    std::size_t stripes_received = 0;
  };

  // Not on the caller's thread, whose low priority new threads would inherit.
  void on_link(Rank peer, ProvenLink link) {
    for (std::size_t more = leads_to_neighbour(link) ? 0 : link.size();
         more > 0 && threads_.size() < link_threads(spec_); --more) {
      threads_.emplace_back([this, first = threads_.empty()] { move_in_background(first); });
    }
    const std::lock_guard lock(mutex_);
    if (broken_) return;
    new_links_.emplace_back(peer, std::move(link));
    if (caller_sleeps_.exchange(false)) poll_set_.interrupt();
  }

  void adopt_new_links() {
    std::unique_lock lock(mutex_);
    auto made = std::exchange(new_links_, {});
    lock.unlock();
    for (auto& [peer, proven] : made) {
      try {
        if (!adopt(peer, std::move(proven))) return;
      } catch (const Unavailable& error) {
        return break_up(lost_link(peer, spec_.members[peer], error));
      }
      links_[peer].is_adopted = true;
      for (Posting& each : std::exchange(links_[peer].early, {})) {
        post(each.direction, peer, std::move(each.buffers), each.ticket);
      }
    }
  }

  // False if the gang has broken.
  bool adopt(Rank peer, ProvenLink link) {
    const std::lock_guard stays_open(breaking_);
    if (closed_) return false;
    if (leads_to_neighbour(link)) {
      host_links_->add(peer, std::move(link.front()));
      return true;
    }
    HARROW_CHECK(link.size() <= streams_per_link_);
    for (std::size_t i = 0; i < link.size(); ++i) {
      const StreamNumber number = peer * streams_per_link_ + i;
      limiter_.add(link[i].socket.descriptor());
      streams_[number] = std::make_unique<LinkStream>(std::move(link[i]), epoll_, number,
                                                      callers_limit(spec_, peer));
      open_streams_.push_back(number);
    }
    links_[peer].streams = link.size();
    return true;
  }

  void post(Direction direction, Rank peer, Buffers buffers, Ticket ticket) {
    HARROW_CHECK(peer < size() && peer != rank());
    Link& link = links_[peer];
    if (!link.is_adopted) {
      if (link.early.empty() && linker_) linker_->want(peer);
      return link.early.push_back({direction, std::move(buffers), ticket});
    }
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
      attend(peer * streams_per_link_ + count++ % link.streams, [&](LinkStream& stream) {
        return stream.post(direction, {message, begin, end - begin}, at_once);
      });
    }
  }

  void serve_callers_links(PollSet::Patience patience) {
    const StreamNumber notes = streams_.size(), alerts = notes + 1;
    for (const StreamNumber number : open_streams_) {
      const LinkStream& stream = *streams_[number];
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
    keeps_time &= !std::ranges::all_of(spec_.members, &Address::is_loopback);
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
      const LinkStream::Outcome outcome = action(*streams_[number]);
      if (outcome.completed.empty() && !outcome.passed_to_caller) return;
      const std::lock_guard lock(mutex_);
      completed_.insert(completed_.end(), outcome.completed.begin(), outcome.completed.end());
      if (caller_sleeps_.exchange(false)) poll_set_.interrupt();
    } catch (const std::exception& error) {
      const Rank peer = number / streams_per_link_;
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
    for (const StreamNumber number : open_streams_) streams_[number]->close();
    const std::lock_guard lock(mutex_);
    new_links_.clear();
    if (!broken_) broken_ = reason;
    poll_set_.interrupt();
  }

  std::vector<Ticket> take_completed() {
    if (broken_) throw GangBroken(*broken_);
    return std::exchange(completed_, {});
  }

  const GangSpec spec_;
  const std::unique_ptr<HostLinks> host_links_;  // If it may have any. They have no streams.
  PollSet poll_set_;                             // The caller's.
  Epoll epoll_;                                  // The threads'.
  const std::size_t streams_per_link_;  // At most. Each rank has so many places in the next.
  std::vector<std::unique_ptr<LinkStream>> streams_;
  std::vector<StreamNumber> open_streams_;  // Only the caller adds any, under breaking_.
  std::vector<Link> links_;                 // By rank.

  // Locks are taken in this order: breaking_, a stream's, mutex_.
  std::mutex breaking_;
  bool closed_ = false;
  SendLimiter limiter_;
  std::mutex mutex_;
  std::vector<Ticket> completed_;
  std::vector<std::pair<Rank, ProvenLink>> new_links_;  // For the caller to adopt.
  std::optional<GangBroken> broken_;
  std::atomic<bool> caller_sleeps_ = false;  // Set under mutex_, so that no completion is missed.

  std::vector<std::jthread> threads_;
  std::unique_ptr<Linker> linker_;
  std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

}  // namespace

std::unique_ptr<Transport> make_transport(const GangSpec& spec, std::vector<ProvenLink> links,
                                          std::stop_token stop,
                                          std::unique_ptr<HostPresence> presence,
                                          std::unique_ptr<Linker> linker) {
  try {
    if (!linker && std::ranges::none_of(links, leads_to_neighbour)) presence.reset();
    auto transport = std::make_unique<MemberTransport>(spec, std::move(presence));
    transport->start(std::move(links), std::move(linker), std::move(stop));
    return transport;
  } catch (const std::runtime_error& error) {
    throw GangBroken("this node is out of threads or descriptors: {}", error.what());
  }
}

}  // namespace harrow::wire
