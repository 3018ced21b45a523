#include "wire/gang/aes_gcm.h"

#include <openssl/evp.h>

#include <memory>

#include "base/error.h"

namespace harrow::wire {
namespace {

enum Way : std::uint8_t { kDecrypt, kEncrypt };

// One context for each thread, and not for each of a thousand links: setting its key takes less
// than encrypting 2 KiB.
EVP_CIPHER_CTX* begin(const GcmRecord& record, Way way) {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> own(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = own.get();
  HARROW_CHECK(context != nullptr);
  const EVP_CIPHER* cipher = EVP_CIPHER_CTX_get0_cipher(context) ? nullptr : EVP_aes_128_gcm();
  int unused = 0;
  HARROW_CHECK(
      EVP_CipherInit_ex(context, cipher, nullptr, record.key.data(), record.nonce.data(), way) ==
          1 &&
      EVP_CipherUpdate(context, nullptr, &unused, record.head.data(), sizeof record.head) == 1);
  return context;
}

void transform(EVP_CIPHER_CTX* context, std::span<const std::byte> from, std::byte* to) {
  int unused = 0;
  HARROW_CHECK(EVP_CipherUpdate(context, reinterpret_cast<std::uint8_t*>(to), &unused,
                                reinterpret_cast<const std::uint8_t*>(from.data()),
                                static_cast<int>(from.size())) == 1);
}

}  // namespace

Tag gcm_encrypt(const GcmRecord& record, Stretches content, std::span<std::byte> into) {
  EVP_CIPHER_CTX* const context = begin(record, kEncrypt);
  for (const std::span<std::byte> stretch : content) {
    transform(context, stretch, into.data());
    into = into.subspan(stretch.size());
  }
  int unused = 0;
  Tag tag{};
  HARROW_CHECK(EVP_CipherFinal_ex(context, nullptr, &unused) == 1 &&
               EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag.data()) == 1);
  return tag;
}

bool gcm_decrypt(const GcmRecord& record, Stretches content, Tag tag) {
  EVP_CIPHER_CTX* const context = begin(record, kDecrypt);
  for (const std::span<std::byte> stretch : content) transform(context, stretch, stretch.data());
  int unused = 0;
  HARROW_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, sizeof tag, tag.data()) == 1);
  return EVP_CipherFinal_ex(context, nullptr, &unused) == 1;
}

}  // namespace harrow::wire
