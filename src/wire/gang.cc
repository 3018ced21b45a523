#include "wire/gang.h"

#include "wire/gang/tcp_transport.h"

namespace harrow {

GangPort::GangPort(HttpServer& server)
    : own_ip_(server.address().ip), lobby_(std::make_unique<wire::Lobby>(server.cluster_secret())) {
  server.divert(wire::kGangFirstByte, [this](Socket socket) { lobby_->admit(std::move(socket)); });
}

GangPort::~GangPort() = default;

std::unique_ptr<Transport> GangPort::form(const GangSpec& spec, Seconds timeout,
                                          std::stop_token stop) {
  return wire::make_tcp_transport(spec, wire::link_up(spec, own_ip_, *lobby_, timeout, stop), stop);
}

}  // namespace harrow
