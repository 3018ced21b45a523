// What a server's connections share: the event loop, the lanes, the routes and the budgets.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <mutex>
#include <set>
#include <unordered_map>

#include "base/deadline.h"
#include "wire/server/budget.h"
#include "wire/server/expendables.h"
#include "wire/server/handshake_limiter.h"
#include "wire/server/router.h"
#include "wire/server/thread_lane.h"
#include "wire/tls/session.h"
#include "wire/tunables.h"

namespace harrow::wire {

// The users who are sending this server an upload. Each may send one at a time, so that a user with
// many stalled connections holds no more of its memory and disk than a user with one.
// For any number of threads. It must outlive its places.
class Uploaders {
 public:
  // Held while the user's body arrives.
  using Place = std::shared_ptr<const std::string>;

  // Null if the user has a place already.
  Place enter(const std::string& user) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = users_.insert(user);
    if (!is_new) return nullptr;
    return Place(&*entry, [this, entry](const std::string*) {
      const std::lock_guard lock(mutex_);
      users_.erase(entry);
    });
  }

 private:
  std::mutex mutex_;
  std::set<std::string> users_;
};

class Connection;

// The way to the event loop from other threads. Deferred replies keep it beyond the server's end.
class Mailbox {
 public:
  explicit Mailbox(boost::asio::io_context& loop) : loop_(&loop) {}

  void post(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    if (loop_) boost::asio::post(*loop_, std::move(task));
  }

  void close() {
    const std::lock_guard lock(mutex_);
    loop_ = nullptr;
  }

 private:
  std::mutex mutex_;
  boost::asio::io_context* loop_;
};

struct ServerCore {
  ThreadLane& lane(Lane kind) {
    return kind == Lane::kQuick ? quick : kind == Lane::kDisk ? disk : slow;
  }

  bool speaks_only_tls() const { return tls && options.plain_http == PlainHttp::kRefused; }

  std::size_t connection_limit() const {
    return std::min(options.connections, speaks_only_tls() ? kMaxTlsConnections : kMaxConnections);
  }

  // A client is charged at least this for a request or a reply, so that the clients' budget also
  // leaves half of the connections to other nodes.
  Bytes least_charge(const Party& party) const {
    return party.kind == Party::kPeers ? 0 : 2 * kClientsBudget / connection_limit();
  }

  // Admits waiting handshakes after `delay`, and again and again for as long as any client waits.
  void admit_handshakes(Seconds delay = Seconds(0)) {
    if (!handshakes.has_queue()) return;
    handshake_timer.expires_at(deadline_after(delay));
    handshake_timer.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled)
        admit_handshakes(handshakes.admit_one(Clock::now()) ? Seconds(0) : kHandshakeQueuePeriod);
    });
  }

  HttpServerOptions options;
  std::optional<TlsContext> tls;
  Router router;
  std::map<std::byte, HttpServer::SocketHandler> diversions;

  std::shared_ptr<MessageBudget> budget = std::make_shared<MessageBudget>();
  Uploaders uploaders;

  boost::asio::io_context loop{1};
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>(loop);
  ThreadLane quick{"http-quick", kQuickThreads};
  ThreadLane disk{"http-disk", kDiskThreads + options.more_disk_threads};
  ThreadLane slow{"http-slow", kSlowThreads, kReservedSlowThreads};
  ThreadLane transfer{"http-transfer", kTransferThreads + options.more_disk_threads};

  // For the loop's thread alone.
  Expendables expendable;
  // Those of them that keep a TLS session for another request.
  std::list<Connection*> resting_peers;
  std::list<Connection*> resting_users;
  HandshakeLimiter handshakes;
  boost::asio::steady_timer handshake_timer{loop};
  std::unordered_map<Connection*, std::shared_ptr<Connection>> connections;
};

}  // namespace harrow::wire
