// What protects the records on one direction of a stream. Each segment of one ends in a *tag*,
// which depends on its content, on its place and on the stream's key. So the receiver notices a
// record that was changed, repeated, skipped, or taken from another stream.
#pragma once

#include "base/checksum.h"
#include "base/units.h"
#include "wire/gang/aes_gcm.h"

namespace harrow::wire {

enum class Protection : std::uint8_t {
  kChecksum,    // XXH3. It finds damage and strays, which is all that loopback can bring.
  kEncryption,  // AES-GCM. It also defeats one who can read and rewrite the connection.
};

struct SealKey {
  Protection protection = Protection::kChecksum;
  Digest secret;
};

class Seal {
 public:
  explicit Seal(const SealKey& key) : key_(key) {}

  bool encrypts() const { return key_.protection == Protection::kEncryption; }

  Bytes segment_size() const;

  // Before each record. `head` goes with it in the clear.
  void begin_record(std::uint64_t head);

  // If it encrypts, it fills `encrypted`, which is as long as the content. It may be repeated for
  // the same content, and then gives the same bytes.
  Tag close(std::uint8_t segment, Stretches content, std::span<std::byte> encrypted) const;
  // Decrypts in place. Returns whether the segment is genuine.
  [[nodiscard]] bool open(std::uint8_t segment, Stretches content, const Tag& tag) const;

 private:
  Tag checksum_of(Stretches content) const;
  GcmRecord for_gcm(std::uint8_t segment) const;

  SealKey key_;
  std::uint64_t number_ = 0;
  std::uint64_t head_ = 0;
};

}  // namespace harrow::wire
