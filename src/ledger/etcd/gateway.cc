#include "ledger/etcd/gateway.h"

#include "ledger/etcd/connection_pool.h"
#include "ledger/tunables.h"

namespace harrow {

Gateway::Gateway(Credentials credentials)
    : credentials_(std::move(credentials)),
      shared_(kIdleConnections),
      reserved_(kIdleConnections) {}

Gateway::~Gateway() = default;

GatewayReply Gateway::send(const GatewayRequest& request) {
  auto& idle = request.connections == Connections::kReserved ? reserved_ : shared_;
  std::unique_ptr<ConnectionPool> connections = idle.take(identity_);
  GatewayReply reply = connections->send(request);
  idle.give_back(std::move(connections));
  return reply;
}

}  // namespace harrow
