// One thread's connections to the ledger's members, at most a few to each.
//
// Cancelling a request closes its connection, and the member drops the work that it has done. The
// next request then needs a TLS handshake, which costs several times as much as the request, just
// when the member is overloaded. So a request that has timed out may instead be left to finish,
// with its reply ignored ("unheard"). The next such request to the same member waits for that one,
// which also keeps a node from piling requests on a member that is behind.
#pragma once

#include <list>
#include <memory>

#include "ledger/etcd/gateway.h"
#include "wire/curl.h"

namespace harrow {

class ConnectionPool {
 public:
  explicit ConnectionPool(const ClientIdentity& identity);
  ~ConnectionPool();

  GatewayReply send(const GatewayRequest& request);

 private:
  class Transfer;

  // False if the member has not finished the earlier request in the time allowed for this one.
  bool await_turn(const GatewayRequest& request);
  // Moves all transfers on. It comes before any look at the clock: the reply may have come in time
  // to a thread that was kept from the processor.
  void advance();
  // False if the time is up, or the request was stopped.
  bool wait_until(Clock::time_point deadline, const std::stop_token& stop);

  const ClientIdentity& identity_;
  wire::CurlConnections connections_;
  std::unique_ptr<Transfer> current_;
  std::list<std::unique_ptr<Transfer>> unheard_;
};

}  // namespace harrow
