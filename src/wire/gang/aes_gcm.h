// AES-128-GCM on content that lies in several stretches of memory. For any thread.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace harrow::wire {

using Stretches = std::span<const std::span<std::byte>>;
using Tag = std::array<std::uint8_t, 16>;

struct GcmRecord {
  std::array<std::uint8_t, 16> key{};
  std::array<std::uint8_t, 12> nonce{};
  std::array<std::uint8_t, 8> head{};  // Authenticated, but not encrypted.
};

Tag gcm_encrypt(const GcmRecord& record, Stretches content, std::span<std::byte> into);

// In place. Returns whether the tag fits.
[[nodiscard]] bool gcm_decrypt(const GcmRecord& record, Stretches content, Tag tag);

}  // namespace harrow::wire
