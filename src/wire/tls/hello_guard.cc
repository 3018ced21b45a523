#include "wire/tls/hello_guard.h"

#include "wire/tunables.h"

namespace harrow::wire {
namespace {

constexpr Bytes kRecordHead = 5;
constexpr Bytes kMessageHead = 4;
constexpr std::uint8_t kHandshakeRecord = 22;

}  // namespace

bool HelloGuard::allows(std::span<const std::byte> bytes) {
  total_ += bytes.size();
  if (total_ > kHandshakeLimit) return false;
  for (const std::byte byte : bytes) {
    if (position_ < head_.size()) head_[position_] = std::to_integer<std::uint8_t>(byte);
    if (++position_ < kRecordHead) continue;
    // This also turns away the hello of SSL 2, whose records have another head.
    if (head_[0] & 0x80) return false;
    if (head_[0] == kHandshakeRecord) {
      if (record_size() < kMessageHead) return false;
      if (position_ == head_.size() && kMessageHead + message_size() != record_size()) return false;
    }
    if (position_ == kRecordHead + record_size()) position_ = 0;
  }
  return true;
}

}  // namespace harrow::wire
