#include "ledger/etcd/rpc.h"

#include <algorithm>

#include "base/deadline.h"
#include "ledger/etcd/rpc_connection.h"
#include "wire/http_client.h"

namespace harrow {
namespace {

using Kind = RpcRequest::Kind;

bool waits_its_turn(const RpcRequest& request) {
  return request.kind == Kind::kRead || request.kind == Kind::kRenewal;
}

RpcReply late(Fate fate) {
  return {.fate = fate, .message = "it did not answer in time", .timed_out = true};
}

RpcReply hear_watch(RpcConnection& connection, const RpcRequest& request,
                    Clock::time_point deadline) {
  while (const auto reply = connection.hear(std::min(deadline, deadline_after(kLongestSilence)))) {
    if (!reply->ok() || !request.take_message(reply->message)) return *reply;
  }
  return late(Fate::kUnanswered);
}

}  // namespace

RpcClient::RpcClient(const ClientIdentity& identity)
    : own_ip_(identity.ip()), tls_(identity, "h2") {}

RpcClient::~RpcClient() = default;

RpcReply RpcClient::call(const RpcRequest& request) {
  const auto deadline = deadline_after(request.timeout);
  while (!request.stop.stop_requested()) {
    std::unique_ptr<RpcConnection> connection = take(request);
    const bool is_new = !connection;
    RpcReply reply = late(Fate::kNotSent);
    try {
      if (is_new) connection = std::make_unique<RpcConnection>(tls_, own_ip_, request.to);
      const std::stop_callback interrupt(request.stop, [&] { connection->cut(); });
      const auto ready_by = is_new ? deadline_after(request.connect_timeout) : deadline;
      if (connection->await_vacancy(std::min(deadline, ready_by))) {
        reply = late(Fate::kUnanswered);
        connection->say(request);
        if (request.kind == Kind::kWatch) return hear_watch(*connection, request, deadline);
        reply = connection->hear(deadline).value_or(reply);
      } else if (connection->is_hopeless()) {
        continue;
      }
    } catch (const ConnectionRefused& error) {
      return {.fate = Fate::kRefused, .message = error.what()};
    } catch (const RpcConnection::Broken& error) {
      // The member may only have closed an idle connection.
      const bool may_repeat = reply.fate == Fate::kNotSent || request.kind != Kind::kWrite;
      if (!is_new && may_repeat) continue;
      return {.fate = reply.fate, .message = error.what()};
    }
    if (!request.stop.stop_requested()) give_back(request, std::move(connection));
    return reply;
  }
  return {.message = "the call was stopped"};
}

std::unique_ptr<RpcConnection> RpcClient::take(const RpcRequest& request) {
  if (request.kind == Kind::kWatch) return nullptr;
  const auto serves = [&](const Idle& idle) {
    return idle.to == request.to && idle.renews == (request.kind == Kind::kRenewal) &&
           (waits_its_turn(request) || idle.connection->is_vacant());
  };
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(idle_, serves);
  if (found == idle_.end()) return nullptr;
  std::unique_ptr<RpcConnection> taken = std::move(found->connection);
  idle_.erase(found);
  return taken;
}

// Those that a burst has left over are closed in time.
void RpcClient::give_back(const RpcRequest& request, std::unique_ptr<RpcConnection> connection) {
  if (!connection->is_vacant() && !waits_its_turn(request)) return;
  Idle newest{request.to, request.kind == Kind::kRenewal, Clock::now(), std::move(connection)};
  const std::lock_guard lock(mutex_);
  idle_.remove_if([&](const Idle& other) {
    return other.to == newest.to && other.renews == newest.renews &&
           newest.since - other.since > kSpareConnectionTime;
  });
  idle_.push_front(std::move(newest));
  if (idle_.size() <= kIdleRpcConnections) return;
  // That of the last renewal stays, however many others are used.
  const auto renewing = std::ranges::find_if(idle_, &Idle::renews);
  idle_.erase(std::prev(idle_.end(), renewing == std::prev(idle_.end()) ? 2 : 1));
}

}  // namespace harrow
