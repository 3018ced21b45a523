#include "wire/gang/mac.h"

#include <openssl/evp.h>

#include <cstring>

#include "base/error.h"

namespace harrow::wire {

Mac::Mac(const MacKey& key) : gmac_(nullptr, EVP_CIPHER_CTX_free) {
  const auto& secret = key.secret.bytes;
  if (key.kind == MacKind::kChecksum) {
    seed_ = checksum(std::as_bytes(std::span(secret)));
    return;
  }
  gmac_.reset(EVP_CIPHER_CTX_new());
  HARROW_CHECK(gmac_ && EVP_EncryptInit_ex(gmac_.get(), EVP_aes_256_gcm(), nullptr, secret.data(),
                                           nullptr) == 1);
}

void Mac::begin_message() {
  ++number_;
  if (!gmac_) {
    checksum_.emplace(seed_ + number_);
    return;
  }
  // No nonce is used twice with one key, since each direction of each link has a key of its own.
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &number_, sizeof number_);
  HARROW_CHECK(EVP_EncryptInit_ex(gmac_.get(), nullptr, nullptr, nullptr, nonce.data()) == 1);
}

void Mac::add(std::span<const std::byte> bytes) {
  if (!gmac_) return checksum_->add(bytes);
  int unused = 0;
  const auto* data = reinterpret_cast<const std::uint8_t*>(bytes.data());
  HARROW_CHECK(EVP_EncryptUpdate(gmac_.get(), nullptr, &unused, data, bytes.size()) == 1);
}

std::uint64_t Mac::finish() {
  if (!gmac_) {
    const Checksum sum = checksum_->finish();
    checksum_.reset();
    return sum;
  }
  int unused = 0;
  std::uint64_t tag = 0;
  HARROW_CHECK(EVP_EncryptFinal_ex(gmac_.get(), nullptr, &unused) == 1 &&
               EVP_CIPHER_CTX_ctrl(gmac_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, &tag) == 1);
  return tag;
}

}  // namespace harrow::wire
