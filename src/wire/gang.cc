#include "wire/gang.h"

#include <algorithm>

#include "wire/gang/member_transport.h"
#include "wire/tunables.h"

namespace harrow {

Bytes link_buffer_bytes(Rank gang_size, Bytes memory_cap) {
  if (gang_size <= 1) return 0;
  const Bytes buffers = 2 * (gang_size - 1);
  const Bytes each = std::clamp(memory_cap / wire::kCapPerSocketMemory / buffers,
                                wire::kLeastLinkBuffer, wire::kAmpleLinkBuffer);
  return std::max(wire::kGangSocketMemory / buffers, each);
}

Bytes gang_socket_bytes(Rank gang_size, Bytes memory_cap) {
  return 2 * (gang_size - 1) * link_buffer_bytes(gang_size, memory_cap);
}

GangPort::GangPort(HttpServer& server, LinkPolicy policy)
    : own_ip_(server.address().ip),
      lobby_(std::make_unique<wire::Lobby>(
          wire::Signer(server.cluster_secret(), policy.encrypted || server.speaks_only_tls()
                                                    ? wire::Protection::kEncryption
                                                    : wire::Protection::kChecksum))) {
  if (!policy.host.empty()) host_ = wire::host_identity(policy.host);
  server.divert(wire::kGangFirstByte, [this](Socket socket) { lobby_->admit(std::move(socket)); });
}

GangPort::~GangPort() = default;

std::unique_ptr<Transport> GangPort::form(const GangSpec& spec, Seconds timeout,
                                          std::stop_token stop) {
  auto presence = host_ ? std::make_unique<wire::HostPresence>(*host_) : nullptr;
  if (is_wide(spec.members.size())) {
    auto linker = std::make_unique<wire::Linker>(spec, own_ip_, *lobby_, presence.get());
    auto links = linker->link_to_rank_0(timeout, stop);
    return wire::make_transport(spec, std::move(links), stop, std::move(presence),
                                std::move(linker));
  }
  auto links = wire::link_up(spec, own_ip_, *lobby_, timeout, stop, presence.get());
  return wire::make_transport(spec, std::move(links), stop, std::move(presence));
}

}  // namespace harrow
