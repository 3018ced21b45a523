// Watches the records of a TLS handshake. OpenSSL would set aside 170 KiB for a hello that merely
// claims to be long, so a hello must be short, and whole in one record, as every client sends it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/units.h"

namespace harrow::wire {

class HelloGuard {
 public:
  // Takes the bytes that a client sends, in order and cut anywhere.
  bool allows(std::span<const std::byte> bytes);

 private:
  Bytes record_size() const { return head_[3] << 8 | head_[4]; }
  Bytes message_size() const { return head_[6] << 16 | head_[7] << 8 | head_[8]; }

  std::array<std::uint8_t, 9> head_{};  // Of the current record, and of the message in it.
  Bytes position_ = 0;                  // In that record.
  Bytes total_ = 0;
};

}  // namespace harrow::wire
