// The gang's transport on Gloo's TCP device.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "wire/transport.h"

namespace harrow::wire {

// Takes this member's listening address for each peer, and returns each peer's for this member.
using GlooAddresses = std::vector<std::vector<char>>;
using Rendezvous = std::function<GlooAddresses(GlooAddresses)>;

// `key` is a digest of the secret, the job and the epoch. It seeds every checksum.
std::unique_ptr<Transport> make_gloo_transport(Rank rank, Rank size, const std::string& own_ip,
                                               std::uint64_t key, const Rendezvous& rendezvous);

}  // namespace harrow::wire
