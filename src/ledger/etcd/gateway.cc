#include "ledger/etcd/gateway.h"

#include "base/error.h"
#include "ledger/etcd/switchboard.h"
#include "ledger/tunables.h"

namespace harrow {

Gateway::Gateway(Credentials credentials) : credentials_(std::move(credentials)) {
  HARROW_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

Gateway::~Gateway() = default;

GatewayReply Gateway::send(const GatewayRequest& request) {
  auto& idle = request.line == Line::kReserved ? reserved_ : idle_;
  std::unique_ptr<Switchboard> board;
  if (std::lock_guard lock(mutex_); !idle.empty()) {
    board = std::move(idle.back());
    idle.pop_back();
  }
  if (!board) board = std::make_unique<Switchboard>(identity_);
  GatewayReply reply = board->send(request);
  if (std::lock_guard lock(mutex_); idle.size() < kIdleConnections) {
    idle.push_back(std::move(board));
  }
  return reply;
}

}  // namespace harrow
