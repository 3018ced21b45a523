#include "base/checksum.h"

#include <openssl/evp.h>
#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks AVX2 or AVX-512 at run time.
#endif

#include <charconv>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/vector_state.h"

namespace harrow {

Checksum checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
  const VectorStateGuard guard;
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

ChecksumStream::ChecksumStream(std::uint64_t seed)
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  HARROW_CHECK(state_ && XXH3_64bits_reset_withSeed(state_.get(), seed) == XXH_OK);
}

void ChecksumStream::add(std::span<const std::byte> bytes) {
  const VectorStateGuard guard;
  hang_detection::in_portions(bytes.size(), [&](auto first, auto count) {
    XXH3_64bits_update(state_.get(), bytes.data() + first, count);
  });
}

Checksum ChecksumStream::finish() const {
  return XXH3_64bits_digest(state_.get());
}

std::string Digest::hex() const {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Digest Digest::from_hex(std::string_view text) {
  Digest result;
  if (text.size() != 2 * result.bytes.size() ||
      text.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    throw Corrupt("'{:.80}' is not a SHA-256 digest", text);
  }
  for (std::size_t i = 0; i < result.bytes.size(); ++i) {
    std::from_chars(text.data() + 2 * i, text.data() + 2 * i + 2, result.bytes[i], 16);
  }
  return result;
}

Digest digest(std::span<const std::byte> bytes) {
  DigestStream stream;
  stream.add(bytes);
  return stream.finish();
}

DigestStream::DigestStream() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  HARROW_CHECK(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

void DigestStream::add(std::span<const std::byte> bytes) {
  HARROW_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

Digest DigestStream::finish() {
  Digest result;
  HARROW_CHECK(EVP_DigestFinal_ex(context_.get(), result.bytes.data(), nullptr) == 1);
  return result;
}

}  // namespace harrow
