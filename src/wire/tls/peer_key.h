// A cheap TLS handshake between nodes. A checkpoint takes each member to dozens of others, more
// than it can keep connections to, and reading and checking a certificate is most of a handshake's
// cost.
//
// Each node has a key that follows from the cluster's secret and from its address, so knowing it
// proves just what the certificate would. Another node offers it as a pre-shared key of TLS 1.3,
// still with a fresh key exchange. A server that has another key ignores it, and shows its
// certificate.
#pragma once

#include <string>

#include "base/checksum.h"

struct ssl_ctx_st;

namespace harrow::wire {

Digest peer_key(const std::string& secret, const std::string& ip);

// The key must last for as long as the context shakes hands.
void offer_peer_key(ssl_ctx_st* client, const Digest& key);
void accept_peer_key(ssl_ctx_st* server, const Digest& key);

}  // namespace harrow::wire
