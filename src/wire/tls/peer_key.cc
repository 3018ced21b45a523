#include "wire/tls/peer_key.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "base/error.h"

namespace harrow::wire {
namespace {

const Digest& key_of(SSL* connection) {
  return *static_cast<const Digest*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
}

// It goes in the clear.
Digest name_of(const Digest& key) {
  return digest(std::as_bytes(std::span(key.bytes)));
}

// Null if memory has run out, which leaves the handshake to certificates.
SSL_SESSION* session_for(SSL* connection) {
  constexpr std::array<std::uint8_t, 2> kAes128GcmSha256{0x13, 0x01};
  const auto& key = key_of(connection).bytes;
  SSL_SESSION* session = SSL_SESSION_new();
  if (session && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

int on_offer(SSL* connection, const EVP_MD*, const std::uint8_t** name, std::size_t* size,
             SSL_SESSION** session) {
  thread_local Digest kept;  // OpenSSL copies it as soon as this returns.
  kept = name_of(key_of(connection));
  *name = kept.bytes.data();
  *size = kept.bytes.size();
  *session = session_for(connection);
  return 1;
}

int on_offered(SSL* connection, const std::uint8_t* name, std::size_t size, SSL_SESSION** session) {
  const bool is_ours = std::ranges::equal(std::span(name, size), name_of(key_of(connection)).bytes);
  *session = is_ours ? session_for(connection) : nullptr;
  return 1;
}

}  // namespace

Digest peer_key(const std::string& secret, const std::string& ip) {
  return digest(bytes_of(fmt::format("Harrow peer key\n{}\n{}", ip, secret)));
}

void offer_peer_key(SSL_CTX* client, const Digest& key) {
  SSL_CTX_set_app_data(client, const_cast<Digest*>(&key));
  SSL_CTX_set_psk_use_session_callback(client, on_offer);
}

void accept_peer_key(SSL_CTX* server, const Digest& key) {
  SSL_CTX_set_app_data(server, const_cast<Digest*>(&key));
  SSL_CTX_set_psk_find_session_callback(server, on_offered);
}

}  // namespace harrow::wire
