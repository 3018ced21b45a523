#include "wire/gang/tcp_transport.h"

#include <pthread.h>
#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <condition_variable>
#include <thread>

#include "base/vitals/duty.h"
#include "wire/gang/channel.h"
#include "wire/watcher.h"

namespace harrow::wire {
namespace {

// The calling thread keeps its share of the processor, and still takes a free core at once. But on
// a busy host it no longer interrupts the computing for each packet: it waits for the end of a time
// slice, and then serves every link that has become ready. This only tunes, so it may fail.
void wake_without_interrupting() {
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
}

struct Link {
  Link(boost::asio::io_context& loop, ProvenLink proven)
      : socket(std::move(proven.socket)),
        watcher(loop, socket),
        in(Direction::kIn, proven.receive_key),
        out(Direction::kOut, proven.send_key) {}

  Channel& channel(Direction direction) { return direction == Direction::kIn ? in : out; }

  // Guards the rest, and is held whenever the caller's buffers are touched. A channel that is not
  // idle always has a wait pending on the loop.
  std::mutex mutex;
  Socket socket;
  Watcher watcher;
  Channel in;
  Channel out;
};

class TcpTransport : public Transport {
 public:
  TcpTransport(const GangSpec& spec, std::vector<ProvenLink> links, std::stop_token stop)
      : spec_(spec), links_(links.size()) {
    for (Rank peer = 0; peer < size(); ++peer) {
      if (peer != rank()) links_[peer] = std::make_unique<Link>(loop_, std::move(links[peer]));
    }
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "gang");
      wake_without_interrupting();
      const vitals::Duty duty;
      const auto keep_running = boost::asio::make_work_guard(loop_);
      loop_.run();
    });
    on_stop_.emplace(std::move(stop), [this] { abort(); });
  }

  ~TcpTransport() override {
    on_stop_.reset();
    loop_.stop();
    thread_.join();
  }

  Rank rank() const override { return spec_.rank; }
  Rank size() const override { return spec_.members.size(); }

  void send(Rank to, Buffers buffers, Ticket ticket) override {
    advance(to, Direction::kOut, Posting{std::move(buffers), ticket});
  }

  void receive(Rank from, Buffers buffers, Ticket ticket) override {
    advance(from, Direction::kIn, Posting{std::move(buffers), ticket});
  }

  std::vector<Ticket> poll() override {
    const std::lock_guard lock(mutex_);
    return take_completed();
  }

  std::vector<Ticket> wait() override {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return broken_ || !completed_.empty(); });
    return take_completed();
  }

  void abort() override { break_up(GangBroken("the gang was aborted")); }

 private:
  struct Posting {
    Buffers buffers;
    Ticket ticket;
  };

  // Without a posting, this is the pending wait's turn.
  void advance(Rank peer, Direction direction, std::optional<Posting> posting) {
    HARROW_CHECK(peer < size() && peer != rank());
    std::vector<Ticket> completed;
    try {
      Link& link = *links_[peer];
      const std::lock_guard lock(link.mutex);
      if (!link.watcher.watching()) return;
      Channel& channel = link.channel(direction);
      const bool waits_in_line = posting && !channel.idle();
      if (posting) channel.post(std::move(posting->buffers), posting->ticket);
      if (waits_in_line) return;
      channel.advance(link.socket, completed);
      report(completed);
      if (channel.idle()) return;
      link.watcher.when_ready(direction, [=, this] { advance(peer, direction, std::nullopt); });
    } catch (const std::exception& error) {
      GangBroken reason = lost_link(peer, spec_.members[peer], error.what());
      reason.damaged = dynamic_cast<const Corrupt*>(&error) != nullptr;
      break_up(reason);
    }
  }

  void report(const std::vector<Ticket>& tickets) {
    if (tickets.empty()) return;
    {
      const std::lock_guard lock(mutex_);
      completed_.insert(completed_.end(), tickets.begin(), tickets.end());
    }
    changed_.notify_all();
  }

  // Closing every link tells the others at once. It comes before the caller hears of the failure,
  // since the caller may then free its buffers.
  void break_up(const GangBroken& reason) {
    const std::lock_guard only_one(breaking_);
    for (const auto& link : links_) {
      if (!link) continue;
      const std::lock_guard lock(link->mutex);
      link->watcher.stop();
      link->socket = {};
      link->in.clear();
      link->out.clear();
    }
    const std::lock_guard lock(mutex_);
    if (!broken_) broken_ = reason;
    changed_.notify_all();
  }

  std::vector<Ticket> take_completed() {
    if (broken_) throw *broken_;
    return std::exchange(completed_, {});
  }

  const GangSpec spec_;
  boost::asio::io_context loop_{1};
  std::vector<std::unique_ptr<Link>> links_;  // By rank.

  // Locks are taken in this order: breaking_, a link's, mutex_.
  std::mutex breaking_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Ticket> completed_;
  std::optional<GangBroken> broken_;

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
