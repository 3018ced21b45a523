#include "wire/server/stream.h"

#include "wire/tunables.h"

namespace harrow::wire {

void Stream::begin_tls(const TlsContext& context) {
  tls_ = std::make_unique<TlsSession>(context, socket_);
}

std::size_t Stream::read(std::span<std::byte> into) {
  return tls_ ? tls_->read(into) : socket_.read(into);
}

std::size_t Stream::write(std::span<const std::byte> from) {
  return tls_ ? tls_->write(from) : socket_.write(from);
}

std::size_t Stream::write(const File& file, Bytes offset, Bytes size) {
  if (!tls_) return socket_.write(file, offset, size);
  std::array<std::byte, kTlsRecord> buffer;
  const auto part = std::span(buffer).first(std::min(size, kTlsRecord));
  file.read(offset, part);
  return tls_->write(part);
}

void Stream::limit_bytes_in_flight() {
  if (limiter_) return limiter_->adjust_if_due();
  limiter_ =
      std::make_unique<SendLimiter>(std::vector{socket_.descriptor()}, kLargestHttpSendWindow);
}

void Stream::finish_writing() {
  if (tls_) tls_->say_goodbye();
  tls_.reset();
  socket_.finish_writing();
}

void Stream::close() {
  tls_.reset();
  limiter_.reset();
  socket_ = {};
}

}  // namespace harrow::wire
