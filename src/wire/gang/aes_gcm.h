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

class AesGcm {
 public:
  // They give the same bytes. OpenSSL's runs anywhere, but before its version 3.1 it uses none of
  // the wide AES instructions. Intel's IPsec library does, on any x86-64 processor that has them.
  static const AesGcm& portable();
  static const AesGcm& fastest();

  virtual Tag encrypt(const GcmRecord& record, Stretches content,
                      std::span<std::byte> into) const = 0;
  // In place. Returns whether the tag fits.
  [[nodiscard]] virtual bool decrypt(const GcmRecord& record, Stretches content, Tag tag) const = 0;

 protected:
  ~AesGcm() = default;
};

}  // namespace harrow::wire
