#include "wire/tls/session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/checksum.h"
#include "base/error.h"
#include "wire/tls/pem.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

// OpenSSL keeps errors by thread, and one left there would be blamed on another connection.
[[noreturn]] void fail() {
  ERR_clear_error();
  throw Unavailable("the TLS connection has ended");
}

}  // namespace

TlsContext::TlsContext(const Credentials& credentials, const std::string& cluster_secret)
    : peer_key_(peer_key(cluster_secret, credentials.ip)),
      context_(SSL_CTX_new(TLS_server_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  const Certificate certificate = read_certificate(credentials.certificate);
  const Key key = read_key(credentials.key);
  HARROW_CHECK(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1);
  HARROW_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  // Otherwise a stranger could choose a group that costs a hundred times as much.
  HARROW_CHECK(SSL_CTX_set1_groups_list(context, kKeyExchanges) == 1);
  HARROW_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Otherwise a stream of records without data would keep one read from ever returning.
  SSL_CTX_clear_mode(context, SSL_MODE_AUTO_RETRY);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  accept_peer_key(context, peer_key_);
}

TlsContext::TlsContext(const ClientIdentity& identity, std::string_view protocol)
    : context_(SSL_CTX_new(TLS_client_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  HARROW_CHECK(identity.apply_to(context));
  HARROW_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);  // As etcd 3.4.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_read_ahead(context, 1);
  std::vector<unsigned char> offer(protocol.begin(), protocol.end());
  offer.insert(offer.begin(), protocol.size());
  HARROW_CHECK(SSL_CTX_set_alpn_protos(context, offer.data(), offer.size()) == 0);
}

TlsSession::TlsSession(const TlsContext& context, Socket& socket)
    : socket_(socket), ssl_(SSL_new(context.context_.get()), SSL_free) {
  static BIO_METHOD* const kThroughSession = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_read(method, on_read);
    BIO_meth_set_write(method, on_write);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int order, long, void*) -> long { return order == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = ssl_ ? BIO_new(kThroughSession) : nullptr;
  if (!bio) fail();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_accept_state(ssl_.get());
}

TlsSession::TlsSession(const TlsContext& context, Socket& socket, const std::string& server_ip)
    : TlsSession(context, socket) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), server_ip.c_str()) != 1) fail();
  SSL_set_connect_state(ssl_.get());
}

bool TlsSession::is_established() const {
  return SSL_is_init_finished(ssl_.get());
}

std::size_t TlsSession::read(std::span<std::byte> into) {
  ERR_clear_error();
  const bool was_shaking_hands = !SSL_is_init_finished(ssl_.get());
  std::size_t total = 0;
  for (std::size_t count = 0; total < into.size(); total += count) {
    if (SSL_read_ex(ssl_.get(), into.data() + total, into.size() - total, &count) == 1) continue;
    // After some data, a failure waits for the next read, which meets it again.
    if (total == 0 && SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ) fail();
    ERR_clear_error();
    break;
  }
  if (was_shaking_hands && SSL_is_init_finished(ssl_.get())) socket_.acknowledge();
  return total;
}

std::size_t TlsSession::write(std::span<const std::byte> from) {
  if (has_unsent()) return 0;
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), from.data(), std::min(from.size(), kTlsRecord), &count) != 1) fail();
  return count;
}

bool TlsSession::has_unread() const {
  return SSL_pending(ssl_.get()) > 0;
}

bool TlsSession::send_some() {
  const std::size_t count = socket_.write(bytes_of(unsent_));
  unsent_.erase(0, count);
  if (unsent_.empty()) unsent_.shrink_to_fit();
  return count > 0;
}

void TlsSession::say_goodbye() {
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

int TlsSession::on_read(BIO* bio, char* into, int size) try {
  TlsSession& self = *static_cast<TlsSession*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  const auto room = std::as_writable_bytes(std::span(into, size));
  const std::size_t count = self.socket_.read(room);
  if (count == 0) BIO_set_retry_read(bio);
  const bool welcome = !SSL_is_server(self.ssl_.get()) || self.is_established() ||
                       self.guard_.allows(room.first(count));
  return count > 0 && welcome ? count : -1;
} catch (const std::exception&) {
  return -1;
}

// It never asks OpenSSL to try again, which would oblige our caller to offer the same bytes again.
int TlsSession::on_write(BIO* bio, const char* from, int size) try {
  TlsSession& self = *static_cast<TlsSession*>(BIO_get_data(bio));
  if (self.unsent_.size() > 2 * kTlsRecord) return -1;
  std::string_view rest(from, size);
  if (!self.has_unsent()) rest.remove_prefix(self.socket_.write(bytes_of(rest)));
  self.unsent_ += rest;
  return size;
} catch (const std::exception&) {
  return -1;
}

}  // namespace harrow::wire
