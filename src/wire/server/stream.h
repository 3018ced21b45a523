// A connection's bytes: those of its socket, or those inside TLS on it.
#pragma once

#include "wire/pacing/send_limiter.h"
#include "wire/tls/session.h"

namespace harrow::wire {

// Must not move. Reading and writing are as on a Socket.
class Stream {
 public:
  explicit Stream(Socket socket) : socket_(std::move(socket)) {}

  Socket& socket() { return socket_; }

  void begin_tls(const TlsContext& context);
  bool is_secure() const { return tls_ != nullptr; }

  std::size_t read(std::span<std::byte> into);
  std::size_t write(std::span<const std::byte> from);
  std::size_t write(const File& file, Bytes offset, Bytes size);

  // Before each write of a bulky body.
  void limit_bytes_in_flight();

  // See TlsSession. A plain stream has neither.
  bool has_unread() const { return tls_ && tls_->has_unread(); }
  bool has_unsent() const { return tls_ && tls_->has_unsent(); }
  bool send_some() { return tls_->send_some(); }

  // Ends TLS too, so what is read afterwards is fit only to be discarded.
  void finish_writing();
  void close();

 private:
  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  std::unique_ptr<SendLimiter> limiter_;
};

}  // namespace harrow::wire
