#include "wire/gang/tcp_transport.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/vitals/duty.h"
#include "wire/gang/channel.h"
#include "wire/gang/readiness.h"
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
    if (link.socket.descriptor() >= 0) descriptors.push_back(link.socket.descriptor());
  }
  return descriptors;
}

struct Link {
  Link(ProvenLink proven, Bytes callers_limit)
      : descriptor(proven.socket.descriptor()),
        callers_limit(callers_limit),
        socket(std::move(proven.socket)),
        in(Direction::kIn, proven.receive_key),
        out(Direction::kOut, proven.send_key) {}

  bool next_is_callers() const { return !in.idle() && in.next_size() <= callers_limit; }

  const int descriptor;  // The socket's, for a glance without the lock.
  const Bytes callers_limit;
  std::atomic<bool> caller_reads = false;

  // Guards the rest, and is held whenever the caller's buffers are touched. A channel that is not
  // idle is watched by the sentry, unless the caller reads it.
  std::mutex mutex;
  Socket socket;
  Channel in;
  Channel out;
  Directions watched;
};

class TcpTransport : public Transport {
 public:
  TcpTransport(const GangSpec& spec, std::vector<ProvenLink> links, std::stop_token stop)
      : spec_(spec),
        links_(links.size()),
        limiter_(descriptors_of(links), link_buffer_bytes(size(), spec.memory_cap)) {
    for (Rank peer = 0; peer < size(); ++peer) {
      if (peer == rank()) continue;
      links_[peer] = std::make_unique<Link>(std::move(links[peer]), callers_limit(spec, peer));
    }
    thread_ = std::thread([this] { move_in_background(); });
    on_stop_.emplace(std::move(stop), [this] { abort(); });
  }

  ~TcpTransport() override {
    on_stop_.reset();
    sentry_.dismiss();
    thread_.join();
  }

  Rank rank() const override { return spec_.rank; }
  Rank size() const override { return spec_.members.size(); }

  void send(Rank to, Buffers buffers, Ticket ticket) override {
    attend(to, [&](Link& link, std::vector<Ticket>& completed) {
      const bool first_in_line = link.out.idle();
      link.out.post(std::move(buffers), ticket);
      if (first_in_line) link.out.advance(link.socket, completed);
    });
  }

  void receive(Rank from, Buffers buffers, Ticket ticket) override {
    attend(from, [&](Link& link, std::vector<Ticket>& completed) {
      const bool first_in_line = link.in.idle();
      link.in.post(std::move(buffers), ticket);
      if (first_in_line && !link.next_is_callers()) link.in.advance(link.socket, completed);
    });
  }

  std::vector<Ticket> poll() override {
    read_small_messages(Glance::Patience::kNone);
    const std::lock_guard lock(mutex_);
    return take_completed();
  }

  std::vector<Ticket> wait() override {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      if (broken_ || !completed_.empty()) return take_completed();
      caller_sleeps_ = true;
      lock.unlock();
      read_small_messages(Glance::Patience::kUntilReady);
    }
  }

  Clock::time_point heard_at(Rank peer) const override {
    return peer == rank() ? Clock::time_point{} : links_[peer]->in.moved_at();
  }

  void abort() override { break_up(GangBroken("the gang was aborted")); }

 private:
  void read_small_messages(Glance::Patience patience) {
    for (Rank peer = 0; peer < size(); ++peer) {
      const Link* link = links_[peer].get();
      if (link && link->caller_reads) glance_.add(peer, link->descriptor);
    }
    const std::vector<Rank> ready = glance_.take_ready(patience);
    caller_sleeps_ = false;
    for (const Rank peer : ready) {
      attend(peer, [](Link& link, std::vector<Ticket>& completed) {
        link.in.advance(link.socket, completed);
      });
    }
  }

  void move_in_background() {
    pthread_setname_np(pthread_self(), "gang");
    wake_without_interrupting();
    const vitals::Duty duty;
    const auto patience =
        limiter_.has_connections() ? std::optional(kSendWindowPeriod) : std::nullopt;
    while (const auto alerts = sentry_.sleep(patience)) {
      if (patience) limit_bytes_in_flight();
      for (const Sentry::Alert& alert : *alerts) {
        attend(alert.peer, [&](Link& link, std::vector<Ticket>& completed) {
          const Directions watched = std::exchange(link.watched, {});
          if (watched.in && alert.ready.in) link.in.advance(link.socket, completed);
          if (watched.out && alert.ready.out) link.out.advance(link.socket, completed);
        });
      }
    }
  }

  void limit_bytes_in_flight() {
    const std::lock_guard sockets_stay(breaking_);
    if (!closed_) limiter_.adjust_if_due();
  }

  // Acts on a link, and then decides who moves what is left.
  template <typename Action>
  void attend(Rank peer, Action action) {
    HARROW_CHECK(peer < size() && peer != rank());
    try {
      Link& link = *links_[peer];
      const std::lock_guard lock(link.mutex);
      if (link.socket.descriptor() < 0) return;
      std::vector<Ticket> completed;
      action(link, completed);
      link.caller_reads = link.next_is_callers();
      const Directions wanted{.in = !link.in.idle() && !link.caller_reads, .out = !link.out.idle()};
      if (std::exchange(link.watched, wanted) != wanted) {
        sentry_.watch(peer, link.descriptor, wanted);
      }
      report(completed);
    } catch (const std::exception& error) {
      GangBroken reason = lost_link(peer, spec_.members[peer], error.what());
      reason.damaged = dynamic_cast<const Corrupt*>(&error) != nullptr;
      break_up(reason);
    }
  }

  // Only a completion can hand a link to a caller that sleeps, so this also makes it look again.
  void report(const std::vector<Ticket>& tickets) {
    if (tickets.empty()) return;
    const std::lock_guard lock(mutex_);
    completed_.insert(completed_.end(), tickets.begin(), tickets.end());
    if (caller_sleeps_.exchange(false)) glance_.interrupt();
  }

  // Closing every link tells the others at once. It comes before the caller hears of the failure,
  // since the caller may then free its buffers.
  void break_up(const GangBroken& reason) {
    const std::lock_guard only_one(breaking_);
    closed_ = true;
    for (const auto& link : links_) {
      if (!link) continue;
      const std::lock_guard lock(link->mutex);
      link->caller_reads = false;
      link->socket = {};
      link->in.clear();
      link->out.clear();
    }
    const std::lock_guard lock(mutex_);
    if (!broken_) broken_ = reason;
    glance_.interrupt();
  }

  std::vector<Ticket> take_completed() {
    if (broken_) throw *broken_;
    return std::exchange(completed_, {});
  }

  const GangSpec spec_;
  std::vector<std::unique_ptr<Link>> links_;  // By rank.
  Glance glance_;                             // The caller's.
  Sentry sentry_;                             // The thread's.
  SendLimiter limiter_;                       // Likewise.

  // Locks are taken in this order: breaking_, a link's, mutex_.
  std::mutex breaking_;
  bool closed_ = false;
  std::mutex mutex_;
  std::vector<Ticket> completed_;
  std::optional<GangBroken> broken_;
  std::atomic<bool> caller_sleeps_ = false;  // Set under mutex_, so that no completion is missed.

  std::thread thread_;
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
