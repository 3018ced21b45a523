#include "wire/server/sending.h"

#include <algorithm>
#include <array>

#include "wire/http_client.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

bool send_text(OutgoingReply& reply, Stream& stream) {
  const std::size_t count = stream.write(bytes_of(reply.text).subspan(reply.text_sent));
  reply.text_sent += count;
  return count > 0;
}

bool send_padding(OutgoingReply& reply, Stream& stream) {
  static constexpr std::array<std::byte, kTlsRecord> kZeros{};
  const Bytes size = std::min<Bytes>(reply.end - reply.offset, kZeros.size());
  const std::size_t count = stream.write(std::span(kZeros).first(size));
  reply.offset += count;
  return count > 0;
}

bool send_file(OutgoingReply& reply, Stream& stream) {
  const std::size_t count = stream.write(*reply.file, reply.offset, reply.end - reply.offset);
  reply.offset += count;
  return count > 0;
}

// The last byte waits for the verdict, and then goes as text so that it is not read again.
bool send_checked_file(OutgoingReply& reply, Stream& stream) {
  std::array<std::byte, kTransferBuffer> buffer;
  const Bytes left = reply.end - reply.offset;
  const auto part = std::span(buffer).first(std::clamp<Bytes>(left - 1, 1, buffer.size()));
  reply.file ? reply.file->read(reply.offset, part) : reply.source->read(reply.offset, part);
  const std::size_t count = left > 1 ? stream.write(part) : 1;
  reply.sent->add(part.first(count));
  reply.offset += count;
  if (left > 1) return count > 0;

  if (reply.sent->finish() != reply.expected) throw Corrupt("a file was damaged while being sent");
  reply.text += static_cast<char>(part[0]);
  return true;
}

}  // namespace

bool is_sent(const OutgoingReply& reply, const Stream& stream) {
  return reply.text_sent >= reply.text.size() && reply.offset >= reply.end && !stream.has_unsent();
}

bool send_some(OutgoingReply& reply, Stream& stream) {
  if (stream.has_unsent()) return stream.send_some();
  if (reply.text_sent < reply.text.size()) return send_text(reply, stream);
  if (!reply.file && !reply.source) return send_padding(reply, stream);
  stream.limit_bytes_in_flight();
  return reply.expected ? send_checked_file(reply, stream) : send_file(reply, stream);
}

}  // namespace harrow::wire
