// The message authentication code: eight bytes that end each stripe on one direction of a stream.
// They depend on the stripe's content, on its sequence number and on the stream's key. So the
// receiver notices a stripe that was changed, repeated, skipped, or taken from another stream.
#pragma once

#include <memory>
#include <optional>

#include "base/checksum.h"

struct evp_cipher_ctx_st;

namespace harrow::wire {

enum class MacKind {
  kChecksum,  // XXH3. It finds damage and strays, which is all that loopback can bring.
  kGmac,      // AES-GMAC. It also defeats one who can read and rewrite the connection.
};

struct MacKey {
  MacKind kind = MacKind::kChecksum;
  Digest secret;
};

class Mac {
 public:
  explicit Mac(const MacKey& key);

  void begin_message();
  void add(std::span<const std::byte> bytes);
  // Once for each message.
  std::uint64_t finish();

 private:
  std::uint64_t number_ = 0;
  std::uint64_t seed_ = 0;
  std::optional<ChecksumStream> checksum_;
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> gmac_;
};

}  // namespace harrow::wire
