// Checksums detect damage and are fast (XXH3). Digests name content and resist forgery (SHA-256).
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

struct XXH3_state_s;
struct evp_md_ctx_st;

namespace harrow {

using Checksum = std::uint64_t;

Checksum checksum(std::span<const std::byte> bytes, std::uint64_t seed = 0);

// The checksum of bytes that come in parts. It does not depend on where they are cut.
class ChecksumStream {
 public:
  explicit ChecksumStream(std::uint64_t seed = 0);
  void add(std::span<const std::byte> bytes);
  Checksum finish() const;

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

struct Digest {
  std::array<std::uint8_t, 32> bytes{};

  std::string hex() const;
  // Throws Corrupt unless `text` is 64 lower-case hex digits.
  static Digest from_hex(std::string_view text);

  auto operator<=>(const Digest&) const = default;
};

Digest digest(std::span<const std::byte> bytes);

class DigestStream {
 public:
  DigestStream();
  void add(std::span<const std::byte> bytes);
  Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

inline std::span<const std::byte> bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}

}  // namespace harrow
