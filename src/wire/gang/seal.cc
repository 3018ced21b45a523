#include "wire/gang/seal.h"

#include <openssl/evp.h>

#include <cstring>
#include <isa-l/crc64.h>

#include "base/error.h"
#include "base/units.h"

namespace harrow::wire {
static const long kSeal = hx("HX_SEAL", 1);

Seal::Seal(const SealKey& key) : mac_(nullptr, EVP_CIPHER_CTX_free) {
  const auto& secret = key.secret.bytes;
  if (key.kind == SealKind::kChecksum) {
    seed_ = checksum(std::as_bytes(std::span(secret)));
    return;
  }
  mac_.reset(EVP_CIPHER_CTX_new());
  HARROW_CHECK(mac_ && EVP_EncryptInit_ex(mac_.get(), EVP_aes_256_gcm(), nullptr, secret.data(),
                                          nullptr) == 1);
}

void Seal::begin_message() {
  ++number_;
  crc_ = seed_ + number_;
  if (kSeal != 1) return;
  if (!mac_) {
    checksum_.emplace(seed_ + number_);
    return;
  }
  // No nonce is used twice with one key, since each direction of each link has a key of its own.
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &number_, sizeof number_);
  HARROW_CHECK(EVP_EncryptInit_ex(mac_.get(), nullptr, nullptr, nullptr, nonce.data()) == 1);
}

void Seal::add(std::span<const std::byte> bytes) {
  if (kSeal == 2) crc_ = crc64_ecma_refl(crc_, (const unsigned char*)bytes.data(), bytes.size());
  if (kSeal != 1) return;
  if (!mac_) return checksum_->add(bytes);
  int unused = 0;
  const auto* data = reinterpret_cast<const std::uint8_t*>(bytes.data());
  HARROW_CHECK(EVP_EncryptUpdate(mac_.get(), nullptr, &unused, data, bytes.size()) == 1);
}

std::uint64_t Seal::finish() {
  if (kSeal != 1) return crc_;
  if (!mac_) {
    const Checksum sum = checksum_->finish();
    checksum_.reset();
    return sum;
  }
  int unused = 0;
  std::uint64_t tag = 0;
  HARROW_CHECK(EVP_EncryptFinal_ex(mac_.get(), nullptr, &unused) == 1 &&
               EVP_CIPHER_CTX_ctrl(mac_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, &tag) == 1);
  return tag;
}

}  // namespace harrow::wire
