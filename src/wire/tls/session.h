// One end of TLS 1.3 on one socket that never blocks. The handshake is part of the first
// reads. Whatever the other end sends, a session holds a bounded amount of memory.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "wire/socket.h"
#include "wire/tls/credentials.h"
#include "wire/tls/hello_guard.h"
#include "wire/tls/peer_key.h"
#include "wire/tls/trust.h"

struct bio_st;
struct ssl_st;
struct ssl_ctx_st;

namespace harrow::wire {

// Every TLS connection begins with it.
inline constexpr std::byte kTlsFirstByte{0x16};

// One end's certificate, key and settings.
class TlsContext {
 public:
  // A server's.
  TlsContext(const Credentials& credentials, const std::string& cluster_secret);
  // A client's, which asks its servers to speak `protocol`.
  TlsContext(const ClientIdentity& identity, std::string_view protocol);
  TlsContext(const TlsContext&) = delete;

 private:
  friend class TlsSession;
  const Digest peer_key_{};
  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
};

// For one thread at a time. Must not move. Reading and writing are as on a Socket.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, Socket& socket);
  // A client's. The server's certificate must be for `server_ip`.
  TlsSession(const TlsContext& context, Socket& socket, const std::string& server_ip);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  std::size_t read(std::span<std::byte> into);
  // Takes at most a record, and may keep back what the socket has no room for.
  std::size_t write(std::span<const std::byte> from);

  bool is_established() const;
  // Whether input is here already, of which the socket knows nothing.
  bool has_unread() const;
  bool has_unsent() const { return !unsent_.empty(); }
  // Whether any of that went.
  bool send_some();

  // Tells the other end that nothing was cut off, if the socket has room.
  void say_goodbye();

 private:
  static int on_read(bio_st* bio, char* into, int size);
  static int on_write(bio_st* bio, const char* from, int size);

  Socket& socket_;
  HelloGuard guard_;
  std::string unsent_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace harrow::wire
